// Command isolation measures one tenant's latency while another sends expensive requests. Each load gets a new
// `logvec up` with default settings. docs/operations/tenant-isolation.md has the results.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const (
	maxNeighborLatency = 50 * time.Millisecond
	// memoryBudgetBytes is the default of a query node under `logvec up` on a machine with 16 GiB. Every role is held to it.
	memoryBudgetBytes = 2 << 30
)

var (
	binaryPath    = flag.String("logvec", "bin/logvec", "path of the binary to measure")
	loadPattern   = flag.String("loads", "", "regular expression that selects loads by name")
	serverCores   = flag.String("server-cores", "0-7", "taskset list for the cluster")
	neighborCores = flag.String("neighbor-cores", "8", "taskset list for the neighbor's client")
	duration      = flag.Duration("duration", 10*time.Second, "time for which both tenants start requests")
	isNeighbor    = flag.Bool("neighbor", false, "internal: run the neighbor that the standard input describes")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	run := measureLoads
	if *isNeighbor {
		run = runNeighbor
	}
	err := run(ctx)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "isolation:", err)
		os.Exit(1)
	}
}

func measureLoads(ctx context.Context) (err error) {
	pattern, err := regexp.Compile(*loadPattern)
	if err != nil {
		return fmt.Errorf("-loads: %w", err)
	}
	for _, selected := range loads {
		if pattern.MatchString(selected.name) && ctx.Err() == nil {
			if loadErr := measureLoad(ctx, selected); loadErr != nil {
				fmt.Printf("%s failed: %v\n", selected.name, loadErr)
				err = errors.New("a load failed")
			}
		}
	}
	return err
}

func measureLoad(ctx context.Context, selected load) error {
	server, err := startCluster(ctx)
	if err != nil {
		return err
	}
	defer server.stopCluster()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sender, neighbor := createTenant(ctx, server, "sender"), createTenant(ctx, server, "neighbor")
	memoryResults := make(chan map[string]int, 1)
	go func() { memoryResults <- server.measureMemory(ctx) }()
	expensive := selected.prepareRequest(ctx, sender)
	neighbor.addRecords(ctx, neighbor.CollectionPath, dataset{recordCount: neighborRecordCount, documentBytes: 300})
	if err := errors.Join(sender.setupErr, neighbor.setupErr); err != nil {
		return err
	}
	senderResults := make(chan summary, 1)
	go func() { senderResults <- selected.sendRequests(ctx, sender, expensive) }()
	observed, err := measureNeighbor(ctx, neighbor)
	if err != nil {
		return err
	}
	sent := <-senderResults
	cancel()
	peaks := <-memoryResults
	fmt.Printf("%s neighbor: p99=%v %v; sender: max=%v %v; peak MiB: %v\n", selected.name,
		observed.P99, observed.CountsByStatus, sent.Max, sent.CountsByStatus, peaks)
	expectedStatus := http.StatusOK
	if selected.isInvalid {
		expectedStatus = http.StatusBadRequest
	}
	switch {
	case observed.P99 > maxNeighborLatency || !observed.hasOnlyStatuses(http.StatusOK):
		return errors.New("the neighbor had an error or a high latency")
	case !sent.hasOnlyStatuses(expectedStatus, http.StatusTooManyRequests):
		return errors.New("the sender got neither an answer nor a refusal")
	case slices.Max(slices.Collect(maps.Values(peaks))) > memoryBudgetBytes>>20:
		return errors.New("a node exceeded its memory budget")
	default:
		return nil
	}
}

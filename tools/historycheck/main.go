// Command historycheck records a history of requests to Chroma's v2 HTTP API, and checks it against logvec's promises.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"
)

type options struct {
	duration, delay, auditTimeout              time.Duration
	smallCollectionCount, largeCollectionCount int
	blockCount, clientCount                    int
	laneShapes                                 string
	laneRate, abandoningClientCount            int
	laneReadDelay, readPause                   time.Duration
	timeoutShare                               float64
	lineageRowCount                            int
	recycleAge                                 time.Duration
	hasTenants, hasKeyedWrites, hasExtensions  bool
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "historycheck:", err)
	os.Exit(2)
}

func recordHistory(path string, r *recorder, settings options) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, 1<<20)
	r.encoder, r.startTime = json.NewEncoder(output), time.Now()
	w := createWorkload(r, settings)
	header := Header{StartUnixNanos: r.startTime.UnixNano(), Dimension: r.dimension, Spaces: map[string]string{}}
	header.RecycleAge = settings.recycleAge
	for _, c := range w.collections {
		header.Spaces[c.name] = c.space
	}
	if err := errors.Join(r.encoder.Encode(header), w.createCollections()); err != nil {
		return err
	}
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	w.runLoad(ctx)
	stopSignals()
	w.runAudit()
	return errors.Join(output.Flush(), file.Close())
}

func main() {
	var settings options
	r := &recorder{}
	endpoints := flag.String("endpoints", "", "comma-separated query node URLs; if empty, only check the file named by -history")
	historyPath := flag.String("history", "history.jsonl", "history file")
	timeout := flag.Duration("timeout", 100*time.Second, "client timeout of one request")
	flag.StringVar(&r.token, "token", "", "API key with write access to default_tenant")
	flag.IntVar(&r.dimension, "dimension", 64, "vector dimension")
	flag.DurationVar(&settings.duration, "duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it early")
	flag.DurationVar(&settings.delay, "delay", 15*time.Millisecond, "mean delay between two requests of one group client")
	flag.DurationVar(&settings.auditTimeout, "audit-timeout", 90*time.Second, "time for which setup and the final reads are retried")
	flag.IntVar(&settings.smallCollectionCount, "small-collections", 6, "collections with groups only")
	flag.IntVar(&settings.largeCollectionCount, "large-collections", 3, "collections with blocks; every second one also has groups")
	flag.IntVar(&settings.blockCount, "blocks", 200, "blocks of 100 records per large collection")
	flag.IntVar(&settings.clientCount, "clients", 1, "group writers, and group readers, per collection and endpoint")
	flag.StringVar(&settings.laneShapes, "lanes", "1x3000,2x80000", "lane collections, each as LANESxROWS or LANESxROWSxPADDING_BYTES")
	flag.IntVar(&settings.laneRate, "lane-rate", 4000, "records per second of one lane's writer, at most half of its rows")
	flag.DurationVar(&settings.laneReadDelay, "lane-read-delay", 40*time.Millisecond, "mean delay between two reads of one lane collection")
	flag.BoolVar(&settings.hasTenants, "tenants", true, "run the catalog, lineage, key and quota workloads, which need the admin key")
	flag.IntVar(&settings.abandoningClientCount, "abandoning-clients", 1, "clients per lane collection that disconnect during their reads")
	flag.DurationVar(&settings.readPause, "read-pause", 0, "the checked reads of a lane collection alternately stop and run for this long")
	flag.IntVar(&settings.lineageRowCount, "lineage-rows", 16000, "rows of the collection that is forked and restored")
	flag.DurationVar(&settings.recycleAge, "recycle-age", 12*time.Hour, "the cluster's --recycle-age")
	flag.BoolVar(&settings.hasKeyedWrites, "keyed", true, "send keyed writes; --idempotency-age must outlast every fault")
	flag.BoolVar(&settings.hasExtensions, "extensions", true, "send filtered counts, ordered gets, searches, patches, conditional writes, transactions and expiry times, and follow change feeds")
	flag.Float64Var(&settings.timeoutShare, "timeout-share", 0.125, "share of the groups' unkeyed writes that have a random client timeout")
	flag.DurationVar(&r.closeDelay, "close-delay", 20*time.Millisecond, "bound on the time in which a client's close reaches a node's machine; it must outlast a partition between them")
	flag.Parse()

	if *endpoints != "" {
		for endpoint := range strings.SplitSeq(*endpoints, ",") {
			if !strings.Contains(endpoint, "://") {
				endpoint = "http://" + endpoint
			}
			r.endpoints = append(r.endpoints, strings.TrimSuffix(endpoint, "/"))
		}
		dialer := &net.Dialer{Timeout: 2 * time.Second}
		r.client = &http.Client{Timeout: *timeout, Transport: &http.Transport{DialContext: dialer.DialContext, MaxIdleConnsPerHost: 256, IdleConnTimeout: 30 * time.Second}}
		if err := recordHistory(*historyPath, r, settings); err != nil {
			exitWithError(err)
		}
	}
	fmt.Fprintln(os.Stderr, "phase=check")
	header, operations, err := readHistory(*historyPath)
	if err != nil {
		exitWithError(err)
	}
	summary := checkHistory(header, operations)
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", " ")
	if err := encoder.Encode(summary); err != nil {
		exitWithError(err)
	}
	if summary.ViolationCount > 0 {
		os.Exit(1)
	}
}

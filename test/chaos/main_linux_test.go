package chaos

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"
)

var (
	seedFlag          = flag.Uint64("chaos.seed", 1, "seed of the fault schedule and the clients")
	roundCountFlag    = flag.Int("chaos.rounds", 0, "rounds of faults (default: one per kind of fault)")
	faultNamesFlag    = flag.String("chaos.faults", "", "comma-separated kinds of faults to draw from (default: all)")
	replicasFlag      = flag.Int("chaos.replicas", 3, "replication factor: 3 or 5")
	cellsFlag         = flag.Int("chaos.cells", 1, "cells of the tests with random faults")
	serversFlag       = flag.Bool("chaos.servers", false, "run each log node as a server of a cell, and each query node as a server of the pool")
	growthFlag        = flag.Int("chaos.growth", 0, "servers to which TestGrowthAndShrinkingFailNoRequest grows; at least 12")
	holdFlag          = flag.Duration("chaos.hold", 1500*time.Millisecond, "mean duration of a fault")
	thinkTimeFlag     = flag.Duration("chaos.think-time", 20*time.Millisecond, "mean pause of a history client between requests")
	dimensionFlag     = flag.Int("chaos.dimension", 32, "dimension of the history clients' vectors")
	fillerFlag        = flag.Int("chaos.filler", 8000, "records of each large collection")
	partitionRowsFlag = flag.Int("chaos.partition-rows", 1500, "--partition-rows during the fault schedule")
	benchFlag         = flag.Bool("chaos.bench", false, "also run 'logvec bench' during the faults")
	pauseFlag         = flag.Duration("chaos.compactor-pause", 0, "minimum pause of a stale compactor; if set, every step of every job class is paused")
	measureFlag       = flag.Int("chaos.measure", 0, "repetitions of the tests that assert durations, which need an idle machine")
	clockSkewFlag     = flag.Bool("chaos.clock-skew", false, "build logvec with an adjustable wall clock; this recompiles the standard library")
	raceFlag          = flag.Bool("chaos.race", false, "build logvec with the race detector")
	binaryFlag        = flag.String("chaos.binary", "", "path of the logvec binary under test (default: a build of this source)")
	previousFlag      = flag.String("chaos.previous-binary", "", "path of the last release's logvec, from which the upgrade tests start")
	belowFloorFlag    = flag.String("chaos.below-floor-binary", "", "path of the logvec of a release below version.Floor, such as 7af6b8b")
	busyDiskFlag      = flag.Int("chaos.busy-disk", 0, "MiB per second to write and sync on the nodes' disk")
	storeStallFlag    = flag.Duration("chaos.store-stall", 0, "hold the object store's traffic for this long, during half of the time")
	endpointsFlag     = flag.String("chaos.endpoints", "", "comma-separated URLs of the query nodes of TestExternalCluster")
	durationFlag      = flag.Duration("chaos.duration", time.Minute, "duration of the load of TestExternalCluster")
	artifactsFlag     = flag.String("chaos.artifacts", os.Getenv("CHAOS_ARTIFACTS"), "directory that keeps the nodes' output after a failure")
)

const (
	// namespaceVariable is set in the copy of the test binary that has its own mount namespace.
	namespaceVariable = "CHAOS_HAS_MOUNT_NAMESPACE"
	// clockVariable names a file that holds a node's wall-clock offset, as little-endian int32 seconds.
	clockVariable = "CHAOS_CLOCK_FILE"
	// coresPerCluster bounds the parallel tests. Each has about ten processes, whose traffic this one forwards.
	coresPerCluster = 4
)

var logvecPath string

func TestMain(m *testing.M) {
	// This is a default, which -parallel overrides.
	_ = flag.Set("test.parallel", fmt.Sprint(max(2, runtime.GOMAXPROCS(0)/coresPerCluster))) // Any integer is valid.
	flag.Parse()
	var err error
	if encoded := os.Getenv(compactorVariable); encoded != "" {
		err = runTestCompactor(encoded)
	} else if canMount() || !runInMountNamespace() {
		err = buildAndRunTests(m)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func canMount() bool { return os.Getenv(namespaceVariable) != "" }

// runInMountNamespace repeats this process where it can mount small file systems that vanish with it.
// It returns false if the kernel refuses the namespace.
func runInMountNamespace() bool {
	command := exec.Command(os.Args[0], os.Args[1:]...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), namespaceVariable+"=1"), os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}}, GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	if err := command.Start(); err != nil {
		fmt.Fprintln(os.Stderr, "no mount namespace, so the full-disk faults are skipped:", err)
		return false
	}
	if command.Wait() != nil {
		os.Exit(1)
	}
	return true
}

func buildAndRunTests(m *testing.M) error {
	directory, err := os.MkdirTemp("", "logvec-chaos-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	if logvecPath = cmp.Or(*binaryFlag, filepath.Join(directory, "logvec")); *binaryFlag == "" {
		if err := buildBinary(directory); err != nil {
			return err
		}
	}
	if code := m.Run(); code != 0 {
		return fmt.Errorf("tests ended with code=%d", code)
	}
	return nil
}

// buildBinary writes logvecPath, and its temporary files to directory.
func buildBinary(directory string) error {
	build := exec.Command("go", "build", "-buildvcs=false", "-o", logvecPath)
	if *raceFlag {
		build.Args = append(build.Args, "-race")
	} else {
		build.Env = append(os.Environ(), "CGO_ENABLED=0")
	}
	if *clockSkewFlag {
		overlayPath, err := writeClockOverlay(directory)
		if err != nil {
			return err
		}
		build.Args = append(build.Args, "-overlay", overlayPath)
	}
	build.Args = append(build.Args, "github.com/nerola/logvec/cmd/logvec")
	if output, err := build.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}

const clockOffsetSource = `package time

import "syscall"

var clockOffsetBytes = mapClockOffset()

func mapClockOffset() []byte {
	path, _ := syscall.Getenv("` + clockVariable + `")
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY, 0)
	data, _ := syscall.Mmap(descriptor, 0, 4, syscall.PROT_READ, syscall.MAP_SHARED)
	return data
}

func getClockOffset() int64 {
	if data := clockOffsetBytes; len(data) == 4 {
		return int64(int32(data[0]) | int32(data[1])<<8 | int32(data[2])<<16 | int32(data[3])<<24)
	}
	return 0
}
`

// writeClockOverlay returns a build overlay with which time.Now adds the offset in the file named by
// clockVariable. Go reads the clock without libc, and Linux has no namespace for the wall clock.
func writeClockOverlay(directory string) (string, error) {
	output, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOROOT: %w", err)
	}
	packagePath := filepath.Join(strings.TrimSpace(string(output)), "src", "time")
	source, err := os.ReadFile(filepath.Join(packagePath, "time.go"))
	const reading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	if err != nil || !strings.Contains(string(source), reading) {
		return "", errors.Join(err, fmt.Errorf("time.Now of %s does not start with %q", runtime.Version(), reading))
	}
	replacements := map[string]string{}
	for name, content := range map[string]string{
		"time.go": strings.Replace(string(source), reading, reading+"\tsec += getClockOffset()\n", 1), "offset.go": clockOffsetSource,
	} {
		replacements[filepath.Join(packagePath, name)] = filepath.Join(directory, name)
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	overlay, encodeErr := json.Marshal(map[string]any{"Replace": replacements})
	overlayPath := filepath.Join(directory, "overlay.json")
	return overlayPath, errors.Join(err, encodeErr, os.WriteFile(overlayPath, overlay, 0o600))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

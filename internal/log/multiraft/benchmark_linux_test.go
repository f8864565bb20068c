package multiraft

import (
	"crypto/tls"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	benchmarkInterval = 100 * time.Microsecond
	// benchmarkCommandBytes is four records of 384 dimensions.
	benchmarkCommandBytes = 6400
)

// startLoopbackCluster runs three nodes in this process, over TLS and on the disk of the temporary directory.
func startLoopbackCluster(b *testing.B, groupCount int) (*testCluster, []*testApplication) {
	network := rpc.NewTLSNetwork(createTLSConfig(b))
	c := newCluster(b, 3, 3, groupCount)
	for _, n := range c.nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			b.Fatal(err)
		}
		n.Address = listener.Addr().String()
		_ = listener.Close()
		for _, nodes := range c.groups {
			nodes[slices.IndexFunc(nodes, func(node Node) bool { return node.Name == n.Name })] = n.Node
		}
	}
	c.adjustConfig = func(config *Config) {
		config.FS, config.Directory, config.Network = vfs.Default, b.TempDir(), network
		config.WALBytes, config.CacheBytes = 512<<20, 0
	}
	c.startNodes(c.nodes...)
	b.Cleanup(c.stopAllNodes) // before the directories are removed
	c.writeToAllGroups(1, 64)
	leaders := make([]*testApplication, groupCount)
	for group := range leaders {
		_, leaders[group] = c.waitForLeader(statemachine.ShardID(group))
	}
	return c, leaders
}

func createTLSConfig(b *testing.B) *tls.Config {
	directory := b.TempDir()
	if err := credentials.Generate(directory); err != nil {
		b.Fatal(err)
	}
	config, err := credentials.LoadNodeTLS(directory)
	if err != nil {
		b.Fatal(err)
	}
	return config
}

func getCPUTime(who int) time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(who, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runOpenLoop starts b.N operations at 10,000 per second, and reports their latency and the CPU time of
// all three nodes. The pacing thread is excluded, and with it the call that submits an operation.
func runOpenLoop(b *testing.B, startOperation func(index int, done func(error))) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getNodeCPUTime := func() time.Duration { return getCPUTime(syscall.RUSAGE_SELF) - getCPUTime(syscall.RUSAGE_THREAD) }
	latencies := make([]time.Duration, b.N)
	var operations sync.WaitGroup
	operations.Add(b.N)
	b.ReportAllocs()
	b.ResetTimer()
	start, startCPUTime := time.Now(), getNodeCPUTime()
	for i := range b.N {
		if delay := time.Until(start.Add(time.Duration(i) * benchmarkInterval)); delay > 0 {
			_ = syscall.Nanosleep(new(syscall.NsecToTimespec(int64(delay))), nil) // time.Sleep would round to 1 ms
		}
		operationStart := time.Now()
		startOperation(i, func(err error) {
			if latencies[i] = time.Since(operationStart); err != nil {
				b.Error(err)
			}
			operations.Done()
		})
	}
	operations.Wait()
	b.ReportMetric(float64((getNodeCPUTime()-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[b.N/2].Microseconds()), "p50-us")
	b.ReportMetric(float64(latencies[b.N*99/100].Microseconds()), "p99-us")
}

func BenchmarkAt10000PerSecond(b *testing.B) {
	for _, mode := range []struct {
		name                string
		hasWrites, hasReads bool
	}{{"proposal", true, false}, {"read", false, true}, {"both", true, true}} {
		b.Run(mode.name, func(b *testing.B) {
			c, leaders := startLoopbackCluster(b, 16)
			runOpenLoop(b, func(index int, done func(error)) {
				if index%5000 == 0 {
					for _, leader := range leaders {
						leader.startCommand(0, 16, func(error) {})
					}
				}
				if mode.hasWrites {
					leaders[rand.IntN(len(leaders))].startCommand(c.lastCommandID.Add(1), benchmarkCommandBytes, done)
					done = func(error) {}
				}
				if mode.hasReads {
					replica := leaders[rand.IntN(len(leaders))].replica
					replica.ReadIndex(done)
				}
			})
			var frameCount, syncCount float64
			for _, n := range c.nodes {
				frameCount += n.getCounter("logvec_raft_sent_frames_total")
				syncCount += float64(n.host.session.Load().wal.GetSyncedSequence())
			}
			b.ReportMetric(frameCount/float64(b.N), "frames/op")
			b.ReportMetric(syncCount/float64(b.N), "syncs/op")
		})
	}
}

// BenchmarkIdleNode reports the CPU use of one node with 64 idle groups.
func BenchmarkIdleNode(b *testing.B) {
	c, _ := startLoopbackCluster(b, 64)
	start, startCPUTime := time.Now(), getCPUTime(syscall.RUSAGE_SELF)
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*float64(getCPUTime(syscall.RUSAGE_SELF)-startCPUTime)/float64(time.Since(start))/float64(len(c.nodes)), "percent-of-core")
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/tools/history"
)

// load is the history recorder's clients.
type load struct {
	*cluster
	recorder    *history.Recorder
	stopClients func()
	// backupID names the backup that an upgrade test takes with the previous release.
	backupID string
}

func (c *cluster) startLoad() *load { return c.startLoadWithTenants(2) }

func (c *cluster) startLoadWithTenants(tenantCount int) *load {
	return c.startRecorder(history.Config{
		Seed: *seedFlag, ThinkTime: *thinkTimeFlag, FillerCount: *fillerFlag, RecreateInterval: 10 * time.Second, TenantCount: tenantCount,
	})
}

// startRecorder sets the endpoints, the key and the dimension of config.
func (c *cluster) startRecorder(config history.Config) *load {
	config.Endpoints, config.Key, config.Dimension = c.listEndpoints(), c.adminKey, *dimensionFlag
	config.HasExactClocks, config.HasEarlierRelease = !*clockSkewFlag, c.isBelowFloor()
	recorder := history.NewRecorder(config)
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	clients.Go(func() { recorder.Run(ctx) })
	started := &load{cluster: c, recorder: recorder, stopClients: func() {
		cancel()
		clients.Wait()
	}}
	c.t.Cleanup(started.stopClients)
	return started
}

// waitForSuccesses returns after count more requests have succeeded.
func (l *load) waitForSuccesses(count int) {
	l.t.Helper()
	initial, _ := l.recorder.TakeProgress()
	l.waitUntil("requests succeed", func() error {
		if outcomes, _ := l.recorder.TakeProgress(); outcomes["success"] < initial["success"]+count {
			return fmt.Errorf("outcomes=%v, initially %v", outcomes, initial)
		}
		return nil
	})
}

// finishAndCheck stops the clients, compares the bucket with the manifests, reads everything from empty
// caches, and checks the history.
func (l *load) finishAndCheck() history.Result {
	l.stopClients()
	l.requireExactBucket()
	l.emptyQueryCaches()
	return l.checkHistory()
}

func (l *load) checkHistory() history.Result {
	ctx, cancel := context.WithTimeout(l.t.Context(), hangTimeout)
	defer cancel()
	if err := l.recorder.Audit(ctx); err != nil {
		l.t.Error(err)
	}
	result := l.recorder.Check()
	l.logEvent("checked_operations=%d outcomes=%v deletions=%v violations=%d slowest=%s",
		result.CheckedCount, result.Outcomes, result.Deletions, result.ViolationCount, result.SlowestOperation)
	if result.ViolationCount > 0 {
		l.t.Errorf("%d violations with -chaos.seed=%d:\n%s", result.ViolationCount, *seedFlag, strings.Join(result.Violations, "\n"))
	}
	return result
}

// emptyQueryCaches keeps only the log node's files of a server.
func (c *cluster) emptyQueryCaches() {
	for _, queryNode := range c.listGateways() {
		queryNode.stopProcess(syscall.SIGKILL)
		entries, _ := os.ReadDir(queryNode.getDataPath()) // A node that has just started may have no directory.
		for _, entry := range entries {
			if !slices.Contains([]string{"state", "quarantine", "log-identity.json"}, entry.Name()) {
				requireNoError(c.t, os.RemoveAll(filepath.Join(queryNode.getDataPath(), entry.Name())))
			}
		}
		queryNode.startProcess()
	}
}

func (c *cluster) scanCollections() (infos []shardproto.CollectionInfo, err error) {
	shards := shardclient.NewClient(c.log)
	err = shards.VisitShards(c.t.Context(), func(shardID statemachine.ShardID, _ func(collection.ID) bool) error {
		for after := (collection.ID{}); ; after = infos[len(infos)-1].Reference.ID {
			page, err := shards.ScanCollections(c.t.Context(), shardID, after, 1000)
			if infos = append(infos, page...); len(page) == 0 {
				return err
			}
		}
	})
	return infos, err
}

// listBlobSizes adds up the parts of each blob in the bucket.
func (c *cluster) listBlobSizes() (map[string]uint64, error) {
	objects, err := c.store.ListObjects(c.t.Context(), collection.SegmentKeyPrefix, "", math.MaxInt32)
	sizes := map[string]uint64{}
	for _, object := range objects {
		key, _, _ := strings.Cut(object.Key, ".")
		sizes[key] += uint64(object.Size)
	}
	return sizes, err
}

// requireExactBucket waits until every log is flushed and the bucket holds exactly the blobs that the
// manifests name. It adds a compactor whose orphan sweep repeats every few seconds instead of minutes.
func (c *cluster) requireExactBucket() {
	sweeper := c.startTestCompactor(testCompactorConfig{})
	defer sweeper.stopProcess(syscall.SIGKILL)
	c.waitUntil("the bucket matches the manifests", func() error {
		infos, scanErr := c.scanCollections()
		unreferenced, listErr := c.listBlobSizes()
		if err := errors.Join(scanErr, listErr); err != nil {
			return err
		}
		sizes, partitionBits := maps.Clone(unreferenced), uint8(0)
		for _, info := range infos {
			requireNoError(c.t, checkCoverage(&info))
			if info.Manifest.CompactedOffset < info.HeadOffset {
				return fmt.Errorf("collection_id=%s has compacted_offset=%d and head_offset=%d", info.Reference.ID, info.Manifest.CompactedOffset, info.HeadOffset)
			}
			for _, segment := range info.Manifest.Segments {
				key := segment.Object.FormatKey()
				if delete(unreferenced, key); sizes[key] < segment.Position+segment.Length {
					return fmt.Errorf("collection_id=%s needs segment=%+v, but its blob has size=%d", info.Reference.ID, segment, sizes[key])
				}
			}
			partitionBits = max(partitionBits, info.Manifest.PartitionBits)
		}
		if len(unreferenced) > 0 {
			return fmt.Errorf("no manifest names %v", slices.Sorted(maps.Keys(unreferenced)))
		}
		c.logEvent("the bucket matches the manifests: collections=%d blobs=%d max_partitions=%d", len(infos), len(sizes), 1<<partitionBits)
		return nil
	})
}

// checkCoverage verifies that the segments of each partition cover the compacted offsets without gap or overlap.
func checkCoverage(info *shardproto.CollectionInfo) error {
	manifest := &info.Manifest
	for prefix := range uint32(1) << manifest.PartitionBits {
		end, isContiguous := collection.Offset(0), true
		for _, segment := range manifest.SelectSegments(collection.HashRange{Prefix: prefix, Bits: manifest.PartitionBits}) {
			end, isContiguous = segment.Offsets.End, isContiguous && segment.Offsets.Start == end
		}
		if !isContiguous || end != manifest.CompactedOffset || end > info.HeadOffset {
			return fmt.Errorf("partition=%d of collection_id=%s is not covered: head_offset=%d manifest=%+v", prefix, info.Reference.ID, info.HeadOffset, manifest)
		}
	}
	return nil
}

// startBench loads the data of `logvec bench`, and then sends its traffic in consecutive runs, each of
// which ends with an audit. The returned function waits for the last run.
func (c *cluster) startBench() (finish func()) {
	runBench := func(duration time.Duration) {
		command := exec.CommandContext(c.t.Context(), logvecPath, "bench", "--scale=0.0001", "--rate=0.002", "--warmup=0", "--duration="+duration.String(),
			"--endpoint="+strings.Join(c.listEndpoints(), ","), "--state="+filepath.Join(c.directory, "bench-state"), "--json="+os.DevNull)
		command.Env = append(os.Environ(), "LOGVEC_ADMIN_KEY="+c.adminKey)
		if output, err := command.CombinedOutput(); err != nil && c.t.Context().Err() == nil {
			c.t.Errorf("logvec bench: %v\n%s", err, output)
		}
	}
	runBench(time.Second)
	ctx, cancel := context.WithCancel(c.t.Context())
	var runs sync.WaitGroup
	runs.Go(func() {
		for ctx.Err() == nil && !c.t.Failed() {
			runBench(30 * time.Second)
		}
	})
	c.t.Cleanup(runs.Wait)
	return func() {
		cancel()
		runs.Wait()
	}
}

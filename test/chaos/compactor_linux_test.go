package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/model/collection"
	roles "github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/server"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// compactorVariable makes the test binary run as a compactor. It holds a testCompactorConfig as JSON.
const compactorVariable = "CHAOS_COMPACTOR"

type pausePoint struct {
	Step  compactor.Step
	Class shardproto.JobClass
	// IsInUpload pauses inside the first PUT instead. That PUT completes after the pause and the process then
	// stops again, so only the orphan sweep can find the object.
	IsInUpload bool
}

type testCompactorConfig struct {
	Name, Directory, CredentialsPath, StoreEndpoint string
	Seeds                                           []string
	// Pause may be nil.
	Pause *pausePoint
}

func (c *cluster) startTestCompactor(config testCompactorConfig) *node {
	added := c.addNode(localcluster.RoleCompactor)
	config.Name, config.Directory, config.Seeds = added.name, added.getDataPath(), c.listSeeds()
	config.CredentialsPath, config.StoreEndpoint = c.getCredentialsPath(), c.getStoreEndpoint()
	encoded, err := json.Marshal(config)
	requireNoError(c.t, err)
	added.arguments, added.environment = os.Args[:1], []string{compactorVariable + "=" + string(encoded)}
	added.startProcess()
	return added
}

// pauseOwnProcess returns after SIGCONT. A signal to the calling thread takes effect before the call returns.
func pauseOwnProcess(message string) {
	fmt.Println(message)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGSTOP)
}

type lateUploadStore struct {
	objectstore.Store
	once sync.Once
}

func (s *lateUploadStore) PutObject(ctx context.Context, key string, data []byte) error {
	if !strings.HasPrefix(key, collection.SegmentKeyPrefix) {
		return s.Store.PutObject(ctx, key, data)
	}
	s.once.Do(func() {
		pauseOwnProcess("paused before the upload of " + key)
		for s.Store.PutObject(context.WithoutCancel(ctx), key, data) != nil {
			time.Sleep(pollInterval)
		}
		pauseOwnProcess("uploaded late")
	})
	return s.Store.PutObject(ctx, key, data)
}

// runTestCompactor runs the production compactor role until the process is killed.
func runTestCompactor(encoded string) error {
	var config testCompactorConfig
	if err := json.Unmarshal([]byte(encoded), &config); err != nil {
		return err
	}
	network, store, err := createClients(config.CredentialsPath, config.StoreEndpoint)
	if err != nil {
		return err
	}
	settings := compactor.Config{SweepInterval: 100 * time.Millisecond}
	if pause := config.Pause; pause != nil && pause.IsInUpload {
		store = &lateUploadStore{Store: store}
	} else if pause != nil {
		var once sync.Once
		settings.OnStep = func(step compactor.Step, job *shardclient.Job) {
			if step == pause.Step && job.Class == pause.Class {
				once.Do(func() { pauseOwnProcess(fmt.Sprintf("paused shard=%d epoch=%d ", job.Shard, job.Epoch)) })
			}
		}
	}
	role, err := roles.StartCompactor(context.Background(), roles.CompactorConfig{Compactor: settings, DiskCacheBytes: 256 << 20, Config: roles.Config{
		Name: config.Name, Seeds: config.Seeds, Directory: config.Directory, Network: network, Store: store,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
	}})
	if err != nil {
		return err
	}
	return role.WaitForFailure(context.Background())
}

func listPausePoints() []pausePoint {
	points := []pausePoint{{IsInUpload: true}}
	for step := range compactor.StepCommitted + 1 {
		for class := range shardproto.ClassCount {
			if *pauseFlag > 0 || int(class) == (int(step)+int(*seedFlag))%int(shardproto.ClassCount) {
				points = append(points, pausePoint{Step: step, Class: class})
			}
		}
	}
	return points
}

// waitForOutput returns the submatches of pattern in the node's output.
func (c *cluster) waitForOutput(target *node, pattern string) (matches []string) {
	c.t.Helper()
	expression := regexp.MustCompile(pattern)
	c.waitUntil(fmt.Sprintf("%s prints %q", target, pattern), func() error {
		if matches = expression.FindStringSubmatch(target.readOutput()); matches == nil {
			return errors.New(target.readOutputTail())
		}
		return nil
	})
	return matches
}

// TestStaleCompactors pauses one process at each point, and wakes all of them after their jobs were redone,
// their log was truncated and their inputs were deleted. Meanwhile some uploads fail or are cut short.
func TestStaleCompactors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, needsSeparateRoles: true, logFlags: slices.Concat(churnFlags, []string{"--wal-bytes=4MiB"})})
	clients := c.startLoad()
	points := listPausePoints()
	staleNodes, jobLabels := make([]*node, len(points)), make([]string, len(points))
	for index := range points {
		staleNodes[index] = c.startTestCompactor(testCompactorConfig{Pause: &points[index]})
		jobLabels[index] = c.waitForOutput(staleNodes[index], `paused (.*)\n`)[1]
		c.logEvent("%s is paused at %+v: %s", staleNodes[index], points[index], jobLabels[index])
	}
	pauseTime := time.Now()
	waitForReplacement := c.recordCompactionState()
	c.setStoreFaults(server.Faults{CutUploadRate: 0.5, LostReplyRate: 0.9})
	c.waitForOutput(c.startTestCompactor(testCompactorConfig{}), `msg="job failed".*request put`)
	c.setStoreFaults(server.Faults{ErrorRate: 0.2, LostReplyRate: 0.2, CutUploadRate: 0.4})
	waitForReplacement()
	time.Sleep(*pauseFlag - time.Since(pauseTime))

	c.logEvent("waking %d compactors after at least %s", len(staleNodes), time.Since(pauseTime))
	for _, staleNode := range staleNodes {
		staleNode.sendSignal(syscall.SIGCONT)
	}
	for index, point := range points {
		switch {
		case point.IsInUpload:
			c.waitForOutput(staleNodes[index], "uploaded late")
			staleNodes[index].stopProcess(syscall.SIGKILL)
		case point.Step != compactor.StepCommitted:
			failure := c.waitForOutput(staleNodes[index], `msg="job failed" `+jobLabels[index]+`(.*)\n`)[1]
			c.logEvent("%s: %s", staleNodes[index], failure)
		}
	}
	clients.waitForSuccesses(2000)
	c.setStoreFaults(server.Faults{})
	clients.finishAndCheck()
}

// recordCompactionState returns a function that waits until every collection with an unflushed record has a
// later version, every current WAL file is deleted, and three quarters of the current blobs are deleted.
func (c *cluster) recordCompactionState() (waitForReplacement func()) {
	var walPaths []string
	for _, logNode := range c.logNodes {
		paths, err := filepath.Glob(filepath.Join(logNode.getDataPath(), "*", "wal", "*"))
		if len(paths) == 0 {
			c.t.Fatalf("found no WAL file of %s: %v", logNode, err)
		}
		walPaths = append(walPaths, paths...)
	}
	var oldInfos []shardproto.CollectionInfo
	var oldBlobs map[string]uint64
	c.waitUntil("the state is read", func() error {
		var scanErr, listErr error
		oldInfos, scanErr = c.scanCollections()
		oldBlobs, listErr = c.listBlobSizes()
		return errors.Join(scanErr, listErr)
	})
	oldHeads := map[collection.ID]collection.Offset{}
	for _, info := range oldInfos {
		oldHeads[info.Reference.ID] = info.HeadOffset
	}
	return func() {
		c.waitUntil("the replacement has made the stale jobs obsolete", func() error {
			infos, scanErr := c.scanCollections()
			blobs, listErr := c.listBlobSizes()
			problems := []error{scanErr, listErr}
			for _, info := range infos {
				if info.Manifest.CompactedOffset < oldHeads[info.Reference.ID] {
					problems = append(problems, fmt.Errorf("collection_id=%s is not flushed", info.Reference.ID))
				}
			}
			for _, path := range walPaths {
				if _, err := os.Stat(path); err == nil && !strings.HasSuffix(path, ".spare") {
					problems = append(problems, fmt.Errorf("%s exists", path))
				}
			}
			maps.DeleteFunc(blobs, func(key string, _ uint64) bool { return oldBlobs[key] == 0 })
			if 4*len(blobs) > len(oldBlobs) {
				problems = append(problems, fmt.Errorf("%d of %d old blobs remain", len(blobs), len(oldBlobs)))
			}
			return errors.Join(problems...)
		})
	}
}

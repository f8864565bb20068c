package chaos

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// restartScenario has one collection on three log nodes. While absent is down, only damaged and intact store its writes.
type restartScenario struct {
	*cluster
	damaged, intact, absent *node
	path                    string
	expectedIDs             []string
}

// startRestartScenario returns with the record "first" on every node, and with absent killed.
func startRestartScenario(t *testing.T) *restartScenario {
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: []string{"--wal-bytes=16MiB"}})
	s := &restartScenario{cluster: c, damaged: c.logNodes[0], intact: c.logNodes[1], absent: c.logNodes[2]}
	s.path = c.getAPI(c.queryNodes[0]).GetOrCreateCollection(t, "restart")
	s.writeRecord("first")
	killNodes(s.absent)
	s.writeRecord("second")
	return s
}

func (s *restartScenario) writeRecord(id string) {
	s.waitUntil("a write succeeds", func() error {
		_, err := sendWrite(s.getAPI(s.queryNodes[0]), s.path, id, 1)
		return err
	})
	s.expectedIDs = append(s.expectedIDs, id)
}

// compareRecords fails the test for a wrong answer, and returns the error of a request without an answer.
func (s *restartScenario) compareRecords(ctx context.Context, queryNode *node) error {
	var answer struct{ IDs []string }
	status, err := s.getAPI(queryNode).SendRequest(ctx, http.MethodPost, s.path+"/get", nodetest.Object{}, &answer)
	if status != 0 && status != http.StatusServiceUnavailable && !slices.Equal(answer.IDs, s.expectedIDs) {
		s.t.Errorf("%s returned status=%d and ids=%v, expected ids=%v", queryNode, status, answer.IDs, s.expectedIDs)
	}
	return err
}

// requireWait reads through every query node for longer than an election takes, and requires that waiting names awaited and the remedy.
func (s *restartScenario) requireWait(waiting, awaited *node) {
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*unavailabilityLimit)
	defer cancel()
	var readers sync.WaitGroup
	for _, queryNode := range s.queryNodes {
		readers.Go(func() {
			for clock.SleepFor(ctx, pollInterval) && !s.t.Failed() {
				_ = s.compareRecords(ctx, queryNode) // The shard may have no leader.
			}
		})
	}
	readers.Wait()
	s.waitForOutput(waiting, `remedy="start `+regexp.QuoteMeta(awaited.name+" at "+awaited.formatAddress(proxyPort)))
	if waiting.checkReadiness() == nil {
		s.t.Errorf("%s is ready while it waits for %s", waiting, awaited)
	}
}

// requireRecovery compares the records, and a later write, through the old views and then from empty caches.
func (s *restartScenario) requireRecovery() {
	s.waitUntilHealthy()
	for _, prepare := range []func(){func() {}, func() { s.writeRecord("last") }, s.emptyQueryCaches} {
		prepare()
		for _, queryNode := range s.queryNodes {
			s.waitUntil("a read succeeds", func() error { return s.compareRecords(s.t.Context(), queryNode) })
		}
	}
}

// restartWithoutIntactNode first starts the majority that lacks the last writes.
func (s *restartScenario) restartWithoutIntactNode() {
	s.damaged.startProcess()
	s.absent.startProcess()
	s.requireWait(s.damaged, s.intact)
	s.intact.addressHolder.Store(nil)
	s.intact.startProcess()
	s.requireRecovery()
}

// flipLastBatchBit flips a bit of text in the WAL of target. It erases any later batch, which would expose the damage.
func flipLastBatchBit(t *testing.T, target *node, text string) {
	const batchAlignment = 512
	paths, err := filepath.Glob(filepath.Join(target.getDataPath(), "*", "wal", "*.wal"))
	requireNoError(t, err)
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		if position := bytes.Index(contents, []byte(text)); position >= 0 {
			contents[position] ^= 1
			clear(contents[(position/batchAlignment+1)*batchAlignment:])
			requireNoError(t, os.WriteFile(path, contents, 0o600))
			return
		}
	}
	t.Fatalf("no file of paths=%v contains text=%q", paths, text)
}

func TestFlippedBitInTheLastBatchLosesNoWrite(t *testing.T) {
	t.Parallel()
	s := startRestartScenario(t)
	s.writeRecord("in-the-last-batch")
	killNodes(s.damaged, s.intact)
	flipLastBatchBit(t, s.damaged, "in-the-last-batch")
	s.restartWithoutIntactNode()
}

func TestRollbackOfOneWriteRestoresNoDeletedRecord(t *testing.T) {
	t.Parallel()
	s := startRestartScenario(t)
	restore := s.copyDisk(s.damaged)
	s.getAPI(s.queryNodes[0]).RequireSuccess(t, http.MethodPost, s.path+"/delete", nodetest.Object{"ids": s.expectedIDs[:1]}, nil)
	s.expectedIDs = s.expectedIDs[1:]
	requireNoError(t, s.compareRecords(t.Context(), s.queryNodes[0]))
	killNodes(s.damaged, s.intact)
	restore()
	s.restartWithoutIntactNode()
}

// The object store is down during the writes, so that only the intact node has any record of them.
func TestReplyFromAnotherNodeConfirmsNoRestart(t *testing.T) {
	t.Parallel()
	s := startRestartScenario(t)
	time.Sleep(unavailabilityLimit) // The other nodes detect the absence.
	restartStore, restore := killNodes(s.storeNode), s.copyDisk(s.damaged)
	for index := range 50 {
		s.writeRecord(fmt.Sprint(index))
	}
	killNodes(s.damaged, s.intact)
	restore()
	restartStore()
	s.intact.addressHolder.Store(s.absent)
	s.restartWithoutIntactNode()
}

func TestEmptyNodeEndsTheWaitForADestroyedNode(t *testing.T) {
	t.Parallel()
	s := startRestartScenario(t)
	requireNoError(t, os.RemoveAll(s.absent.getDataPath()))
	killNodes(s.intact)()
	s.requireWait(s.intact, s.absent)
	s.absent.startProcess()
	s.requireRecovery()
}

func TestCrashDuringAStoreStallFailsNoRequest(t *testing.T) {
	const stallDuration = 20 * time.Second
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1})
	paths := c.createProbeCollections()[:8]
	requireNoError(t, new(c.startProbes(paths, nil)()).getError())
	stopProbes := c.startProbes(paths, nil)
	resume, restart := pauseNodes(c.storeNode), killNodes(c.logNodes[0])
	time.Sleep(stallDuration * 3 / 4) // This exceeds the deadline of a request.
	restart()
	time.Sleep(stallDuration / 4)
	result := stopProbes() // Every client needs a success during the stall.
	resume()
	c.logEvent("successes=%d longest_gap=%s", result.successCount, result.longestGap)
	requireNoError(t, result.getError())
	if *measureFlag > 0 && result.longestGap > unavailabilityLimit {
		t.Errorf("a %s had no success for %s", result.slowestProbe, result.longestGap)
	}
	c.waitUntilHealthy()
}

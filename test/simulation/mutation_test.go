package simulation

import (
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	mutationsFlag      = flag.Bool("mutations", false, "run the tests that build one binary per mutation")
	mutationSampleFlag = flag.String("mutation-sample", "", "a key, such as a commit, that selects some of the mutations; by default all run")
)

// mutationSampleCount fits two minutes on 32 cores.
const mutationSampleCount = 16

// mutation removes one safety mechanism from a file below internal. replacements holds pairs of old and new text.
type mutation struct {
	name, path   string
	replacements []string
}

var mutations = []mutation{
	// The map is shared by the replicas, so that the mutation does not make them diverge.
	{"epoch_check", "state/shard/jobs.go", []string{
		`"time"`, `"time"; "sync"`,
		"\nfunc (m *Machine) revokeJob(", "\nvar revokedJobs sync.Map\nfunc (m *Machine) revokeJob(",
		"\tm.jobs.EndJob(epoch)\n", `if job.Plan.Class != shardproto.ClassDelete {
				revokedJobs.Store([2]uint64{uint64(m.shardID), uint64(epoch)}, *job)
			}
			m.jobs.EndJob(epoch)` + "\n",
		"\tjob, err := m.jobs.RequireJob(request.Epoch)\n", `job, err := m.jobs.RequireJob(request.Epoch)
			if revoked, exists := revokedJobs.Load([2]uint64{uint64(m.shardID), uint64(request.Epoch)}); exists && err != nil {
				job, err = new(revoked.(jobs.Job)), nil
			}` + "\n",
		"\tc.RemoveTask(task)", "c.AddTask(task)\nc.RemoveTask(task)",
	}},
	{"fsync", "log/wal/writer.go", []string{"err = f.handle.SyncData()", "err = nil"}},
	{"read_barrier", "log/lognode/reads.go", []string{"if !needsBarrier {", "if true {"}},
	{"retry_deduplication", "log/lognode/deduplication.go", []string{"position, isFound := bucket.positions.findPosition(bucket.records, id); isFound", "position := 0; false"}},
	{"tombstone_rule", "engine/table/compact.go", []string{"if startOffset == 0 {", "if compaction.RetainedOffset = nil; true {"}},
	{"feed_tombstones", "engine/table/compact.go", []string{"if compaction.RetainedOffset == nil {", "if true {"}},
	{"truncation_bound", "log/multiraft/snapshot_flush.go", []string{"if !isRetained {", "if !isRetained || true {"}},

	{"sync_before_acknowledgment", "log/multiraft/replica_raft.go", []string{"r.sendAfterSync(response)", "if response.GetTo() == r.id { r.sendAfterSync(response) } else { r.sendMessage(response) }"}},
	{"steady_sync_before_acknowledgment", "log/multiraft/steady_follower.go", []string{
		"r.acknowledgeAfterSync(lastIndex)", "r.sendAcknowledgment(acknowledgment{r.leaderID, r.term, lastIndex})",
	}},
	{"sync_before_checkpoint", "log/multiraft/checkpoint.go", []string{
		"replaySequence\n\t\tif c.state.SyncedSequence, err = s.wal.Sync(s.ctx); err != nil {", "replaySequence\nif false {",
	}},
	{"directory_sync", "log/wal/file.go", []string{"return f, l.directory.Sync()", "return f, nil"}},
	{"sync_during_recovery", "log/wal/recovery.go", []string{"if err := handle.SyncData(); err != nil {", "if err := error(nil); err != nil {"}},
	{"new_incarnation", "log/multiraft/identity.go", []string{"previous := max(stored.Incarnation, s.lostIncarnation); previous != 0", "previous := stored.Incarnation; false"}},
	{"barrier_after_arrival", "query/view/view.go", []string{"arrivalNumber := v.sentNumber", "arrivalNumber := v.finishedNumber", "arrivalNumber--", ""}},
	{"barrier_shared_before_its_round", "log/logclient/attempt.go", []string{"l.sent.isRoundPending != nil {", "l.sent.isRoundPending != nil && isPending {"}},
	{"orphan_of_ended_job", "state/shard/blobs/deletions.go", []string{".jobs.FindJob(id.Epoch) == nil", ".jobs != nil"}},
	{"idempotency_key", "state/shard/append.go", []string{"err == nil && key != nil", "false"}},
	{"issue_time", "state/shard/idempotency/idempotency.go", []string{"!t.clocks[id].isValid(key.IssueTime)", "false"}},
	{"deletion_lock", "state/deletelock/table.go", []string{"if !exists {\n\t\t\tcontinue", "if true || !exists {\ncontinue"}},
	{"body_release_after_apply", "log/lognode/proposals.go", []string{
		"pending.call.ReleaseBody()", "", "l.proposals[attempt.envelope.ID] = attempt", "l.proposals[attempt.envelope.ID] = attempt; attempt.call.ReleaseBody()",
	}},
	{"expiry_before_append", "state/shard/admission/expiry.go", []string{
		"if decoded.Batch.Operation.IsDelete() {\n\t\treturn statemachine.Admission{}, nil", "if true {\nreturn statemachine.Admission{}, nil",
	}},
	{"orphan_sweep", "compactor/sweep.go", []string{"if len(objects) > 0 {", "if false {"}},
}

var clockMutations = []mutation{
	{"clock_confirmation", "log/wallclock/wallclock.go", []string{"bounds.includeRange(c.storeOrigin)", "bounds"}},
}

// preparations holds, by the name of a mutation, a harmless change of another file that sends the traffic through the mutated code.
// TestSimulation alone would miss that defect, so multiraft has TestCommitWaitsForAFollowersSyncOnBothPaths.
var preparations = map[string]mutation{
	"sync_before_acknowledgment": {path: "log/multiraft/steady_state.go", replacements: []string{"return r.handleSteadyAppend(m)", "return false"}},
	"frozen_slots_of_a_restore":  {path: "state/shard/restore.go", replacements: []string{"m.blobs.RemoveBorrowedBlobs()", "m.blobs.RemoveBorrowedBlobs(); m.DiscardSlotState()"}},
}

// writeOverlay writes the mutated files, and returns the path for "go build -overlay".
func (m mutation) writeOverlay(t *testing.T) string {
	mutatedPaths := jsonObject{}
	m.writeFile(t, mutatedPaths)
	if preparation, exists := preparations[m.name]; exists {
		preparation.writeFile(t, mutatedPaths)
	}
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(jsonObject{"Replace": mutatedPaths})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

// writeFile writes the mutated file, and adds it to mutatedPaths under the original's path.
func (m mutation) writeFile(t *testing.T, mutatedPaths jsonObject) {
	originalPath, err := filepath.Abs(filepath.Join("../../internal", m.path))
	requireNoError(t, err)
	original, err := os.ReadFile(originalPath)
	requireNoError(t, err)
	source := string(original)
	for index := 0; index < len(m.replacements); index += 2 {
		if count := strings.Count(source, m.replacements[index]); count != 1 {
			t.Fatalf("path=%s contains text=%q %d times, expected once; update the mutation", m.path, m.replacements[index], count)
		}
		source = strings.Replace(source, m.replacements[index], m.replacements[index+1], 1)
	}
	mutatedPath := filepath.Join(t.TempDir(), "mutated.go")
	requireNoError(t, os.WriteFile(mutatedPath, []byte(source), 0o600))
	mutatedPaths[originalPath] = mutatedPath
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var (
	failurePattern  = regexp.MustCompile(`(?s)seed=(\d+) failed.*?((?:violation|panic): [^\n]{0,160})`)
	runCountPattern = regexp.MustCompile(`(\d+) runs\n`)
)

func listAllMutations() []mutation {
	return slices.Concat(mutations, clockMutations, invariantMutations, moveMutations, scriptedMoveMutations, restartMutations, recoveryMutations, keyMoveMutations)
}

// selectMutations returns those of group that the flags select, and skips t if there are none. It makes t parallel.
func selectMutations(t *testing.T, group []mutation) []mutation {
	if !*mutationsFlag {
		t.Skip("run make test-mutations")
	}
	if *mutationSampleFlag != "" {
		all := listAllMutations()
		random := rand.New(rand.NewChaCha8(sha256.Sum256([]byte(*mutationSampleFlag))))
		random.Shuffle(len(all), func(left, right int) { all[left], all[right] = all[right], all[left] })
		group = slices.DeleteFunc(all[:mutationSampleCount], func(sampled mutation) bool {
			return !slices.ContainsFunc(group, func(m mutation) bool { return m.name == sampled.name })
		})
	}
	if len(group) == 0 {
		t.Skip("the sample has no mutation of this test")
	}
	t.Parallel()
	return group
}

// TestMutationsMatchTheSource keeps the list current between runs of TestMutationsAreDetected.
func TestMutationsMatchTheSource(t *testing.T) {
	for _, m := range listAllMutations() {
		t.Run(m.name, func(t *testing.T) { m.writeOverlay(t) })
	}
}

// TestMutationsAreDetected requires that TestSimulation fails without each safety mechanism.
func TestMutationsAreDetected(t *testing.T) {
	requireDetection(t, "expired-id,expiry,feed,history,keyed-write", mutations)
}

func TestClockMutationsAreDetected(t *testing.T) {
	requireDetection(t, "expiry,wrong-clocks", clockMutations)
}

// requireDetection gives every seed the same operations, which are those that reach the mutations.
func requireDetection(t *testing.T, operationNames string, mutations []mutation) {
	mutations = selectMutations(t, mutations)
	seedCount := *seedCountFlag
	if seedCount == 0 {
		seedCount = 2000
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, _ := exec.CommandContext(t.Context(), "go", "test", "-overlay", m.writeOverlay(t), "-vet=off", "-count=1", "-v", "-timeout=0",
				"-run=^TestSimulation$", ".", "-operations="+operationNames, fmt.Sprint("-seed=", *firstSeedFlag), fmt.Sprint("-seed-count=", seedCount),
				fmt.Sprint("-max-failures=", *maxFailuresFlag)).CombinedOutput()
			failures, runCount := failurePattern.FindAllSubmatch(output, -1), runCountPattern.FindSubmatch(output)
			if len(failures) == 0 || runCount == nil {
				t.Fatalf("the mutation was not detected with seed_count=%d:\n%s", seedCount, output)
			}
			t.Logf("detected in %d of %s runs", len(failures), runCount[1])
			for _, failure := range failures[:min(3, len(failures))] {
				t.Logf("seed=%s %s", failure[1], failure[2])
			}
		})
	}
}

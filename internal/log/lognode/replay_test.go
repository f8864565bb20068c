package lognode_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/fixturetest"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
)

var writesReplayedStates = flag.Bool("write-replayed-states", false, "write testdata/NAME.states; only for the source of a release")

// The expected digests are the output of this test in the source of release 8c53c575. Each covers the checkpoint keys of one
// machine after every entry, once from the empty state and once from the fixture's checkpoint.
func TestFixturesReplayToTheStatesOfTheRelease(t *testing.T) {
	paths, _ := filepath.Glob("../../../test/e2e/testdata/*.tar.zst")
	if len(paths) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, path := range paths {
		name := strings.TrimSuffix(filepath.Base(path), ".tar.zst")
		t.Run(name, func(t *testing.T) {
			directory, statesPath := t.TempDir(), filepath.Join("testdata", name+".states")
			fixturetest.ExtractArchive(t, path, directory)
			lines := replayLogNode(t, filepath.Join(directory, "log-0", "state"))
			if *writesReplayedStates {
				checkCode(t, os.WriteFile(statesPath, []byte(strings.Join(lines, "")), 0o644), errcode.OK)
			}
			stored, err := os.ReadFile(statesPath)
			checkCode(t, err, errcode.OK)
			if expected := slices.Collect(strings.Lines(string(stored))); !slices.Equal(lines, expected) {
				t.Errorf("line_count=%d, expected %d; %s lacks these lines:\n%s", len(lines), len(expected), statesPath,
					strings.Join(slices.DeleteFunc(lines, func(line string) bool { return slices.Contains(expected, line) }), ""))
			}
		})
	}
}

// storedReplica is the part of a replica's stored Raft state that a replay needs.
type storedReplica struct {
	Instance                  raftstore.InstanceID
	AppliedIndex, AppliedTerm uint64
}

func replayLogNode(t *testing.T, directory string) (lines []string) {
	fail := func(err error) { t.Errorf("directory=%s: %v", directory, err) }
	store, err := raftstore.OpenCheckpointStore(t.Context(), vfs.Default, filepath.Join(directory, "checkpoint"), slog.New(slog.DiscardHandler), fail, func() {})
	checkCode(t, err, errcode.OK)
	defer store.Close()
	var state struct {
		Replicas map[statemachine.ShardID]storedReplica
	}
	encodedState, err := store.ReadNodeState()
	checkCode(t, err, errcode.OK)
	checkCode(t, wire.Unmarshal(encodedState, &state), errcode.OK)
	logs := map[raftstore.InstanceID]*raftstore.EntryLog{}
	for _, stored := range state.Replicas {
		logs[stored.Instance] = &raftstore.EntryLog{}
	}
	config := wal.Config{FS: vfs.Default, Directory: filepath.Join(directory, "wal"), FileBytes: 1 << 20, OnSync: func() {}, OnFailure: fail}
	records, err := wal.Open(config, func(location wal.Location, prefix []byte) error {
		record, err := raftstore.DecodeRecord(prefix)
		if err != nil || record.Kind == raftstore.RecordVote || record.Kind == raftstore.RecordGeneration {
			return err
		}
		return logs[record.Instance].RecoverRecord(&record, location)
	})
	checkCode(t, err, errcode.OK)
	defer records.Close()

	for _, shardID := range slices.Sorted(maps.Keys(state.Replicas)) {
		stored := state.Replicas[shardID]
		log := logs[stored.Instance]
		const firstIndex = 2 // The initial state of a shard has the index 1.
		checkCode(t, log.FinishRecovery(firstIndex, raftgroup.Position{Term: stored.AppliedTerm, Index: stored.AppliedIndex}), errcode.OK)
		for _, startsAtCheckpoint := range []bool{false, true} {
			replica, startIndex := lognode.NewReplayedReplica(shardID, listReleasedServices()), uint64(firstIndex)
			if startsAtCheckpoint {
				keys, err := store.NewKeyIterator(stored.Instance)
				checkCode(t, err, errcode.OK)
				checkCode(t, keys.VisitAndClose(replica.LoadKey), errcode.OK)
				startIndex = stored.AppliedIndex + 1
			}
			checkCode(t, replica.FinishLoad(), errcode.OK)
			digests := keyDigests{}
			for index := startIndex; index <= log.GetLastIndex(); index++ {
				entry, err := log.ReadEntry(records, index)
				if checkCode(t, err, errcode.OK); entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0 {
					checkCode(t, replica.ApplyEntry(multiraft.Entry{Index: statemachine.RaftIndex(index), Term: entry.GetTerm(), Data: entry.Data}), errcode.OK)
					digests.addKeys(replica.Keys)
				}
			}
			for _, prefix := range slices.Sorted(maps.Keys(digests)) {
				lines = append(lines, fmt.Sprintf("shard=%d indexes=%d-%d key_prefix=%d digest=%.8x\n",
					shardID, startIndex, log.GetLastIndex(), prefix, digests[prefix].Sum(nil)))
			}
		}
	}
	return lines
}

func listReleasedServices() []statemachine.Service {
	return []statemachine.Service{
		shard.NewService(shard.Config{}), catalog.NewService(time.Hour), catalog.NewTenantService(time.Hour), usage.NewService(),
		backup.NewService(backup.ServiceConfig{}), membership.NewService(membership.ServiceConfig{}),
	}
}

// keyDigests has a running digest for each first byte of the keys.
type keyDigests map[byte]hash.Hash

// addKeys omits the deduplication table, whose results have the texts of errors.
func (d keyDigests) addKeys(keys map[string][]byte) {
	const deduplicationPrefix = 0xff
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if key[0] == deduplicationPrefix {
			continue
		}
		if d[key[0]] == nil {
			d[key[0]] = sha256.New()
		}
		d[key[0]].Write(wire.AppendBytes(wire.AppendString(nil, key), keys[key]))
	}
}

package lognode

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

type storedKeys map[string][]byte

func (keys storedKeys) SetKey(key, value []byte) { keys[string(key)] = bytes.Clone(value) }
func (keys storedKeys) DeleteKey(key []byte)     { delete(keys, string(key)) }

func loadTable(t *testing.T, keys storedKeys) *deduplicationTable {
	t.Helper()
	table := newDeduplicationTable()
	for _, key := range slices.Sorted(maps.Keys(keys)) {
		if err := table.loadChunk([]byte(key), keys[key]); err != nil {
			t.Fatal(err)
		}
	}
	return table
}

func TestDeduplicationTableIsCheckpointedIncrementallyAndExpires(t *testing.T) {
	table, keys := newDeduplicationTable(), storedKeys{}
	succeeded, failed, later := logproto.NewRequestID(), logproto.NewRequestID(), logproto.NewRequestID()
	table.recordResult(3, succeeded, []byte("result"), nil)
	table.writeChanges(keys)
	table.recordResult(3, failed, nil, errcode.Errorf(errcode.Fenced, "fenced"))
	table.recordResult(4, later, nil, nil)
	table.writeChanges(keys)
	table.writeChanges(keys)
	if len(keys) != 3 {
		t.Fatalf("checkpoints wrote %d chunks, expected 3", len(keys))
	}

	table = loadTable(t, keys)
	if recorded, _ := table.findResult(3, succeeded); recorded.status != logproto.StatusSucceeded || string(recorded.payload) != "result" {
		t.Errorf("loaded result=%+v", recorded)
	}
	recorded, _ := table.findResult(3, failed)
	if reader := wire.NewReader(recorded.payload); recorded.status != logproto.StatusFailed || errcode.ReadError(&reader).Code != errcode.Fenced {
		t.Errorf("loaded error=%+v", recorded)
	}

	table.expireBuckets(statemachine.Time(4*bucketDuration + resultRetention))
	table.writeChanges(keys)
	for _, remaining := range []*deduplicationTable{table, loadTable(t, keys)} {
		if _, isFound := remaining.findResult(4, later); !isFound || remaining.resultCount != 1 {
			t.Errorf("result_count=%d after expiry, expected only the result of bucket 4", remaining.resultCount)
		}
	}
}

// countingMachine counts the commands that it applies.
type countingMachine struct {
	statemachine.Registry
	applyCount int
}

func (*countingMachine) MarkAllKeysChanged() {}
func (*countingMachine) FinishLoad() error   { return nil }
func (*countingMachine) Read(*statemachine.Query) (statemachine.Reply, error) {
	return statemachine.Reply{}, nil
}

func (m *countingMachine) countCommand(*statemachine.Command) ([]byte, error) {
	m.applyCount++
	return nil, nil
}

func createDetachedReplica(machine *countingMachine) *replica {
	machine.AddCommand(0, version.Base, machine.countCommand)
	return &replica{node: newNode(Config{}), machines: []statemachine.Machine{1: machine}, results: newDeduplicationTable(),
		versions: statemachine.NewVersionMachine(version.Binary)}
}

func encodeEntry(now time.Duration, id logproto.RequestID) []byte {
	return appendLoggedCommand(appendShardHeader(nil, shardHeader{time: statemachine.Time(now)}), loggedCommand{id: id, service: 1, body: []byte("body")})
}

func TestRepeatedCommandIsAppliedOnceBeforeAndAfterExpiry(t *testing.T) {
	machine, id := &countingMachine{}, logproto.NewRequestID()
	replica := createDetachedReplica(machine)
	for _, now := range []time.Duration{0, time.Second, time.Hour} {
		replica.Apply(multiraft.Entry{Data: encodeEntry(now, id)})
	}
	if machine.applyCount != 1 || replica.results.resultCount != 0 {
		t.Errorf("apply_count=%d result_count=%d, expected 1 and 0", machine.applyCount, replica.results.resultCount)
	}
}

func FuzzApplyEntry(f *testing.F) {
	f.Add(encodeEntry(time.Second, logproto.RequestID{1}))
	f.Add([]byte{formatVersion})
	f.Fuzz(func(t *testing.T, data []byte) {
		machine := &countingMachine{}
		replica := createDetachedReplica(machine)
		_ = replica.applyEntryLocked(multiraft.Entry{Data: data})
		keys := storedKeys{}
		replica.results.writeChanges(keys)
		if resultCount := loadTable(t, keys).resultCount; resultCount != machine.applyCount {
			t.Errorf("result_count=%d, expected apply_count=%d", resultCount, machine.applyCount)
		}
	})
}

func FuzzLoadChunk(f *testing.F) {
	f.Add(encodeChunkKey(1, 0), append(make([]byte, 16), byte(logproto.StatusSucceeded), 1, 'x'))
	f.Add(encodeChunkKey(1, 5), []byte{1})
	f.Fuzz(func(t *testing.T, key, chunk []byte) {
		if err := newDeduplicationTable().loadChunk(key, chunk); err != nil && errcode.GetCode(err) != errcode.Corruption {
			t.Errorf("error=%v is not a corruption", err)
		}
	})
}

// createReplicaWithChunks returns a replica whose bucket 3 has two chunks in keys.
func createReplicaWithChunks(keys storedKeys) *replica {
	created := createDetachedReplica(&countingMachine{})
	for range 2 {
		created.results.recordResult(3, logproto.NewRequestID(), nil, nil)
		created.results.writeChanges(keys)
	}
	return created
}

func TestExpiryDeletesAllChunksWhetherAnImageIsStoredOrDropped(t *testing.T) {
	for _, isImageStored := range []bool{true, false} {
		keys, image := storedKeys{}, storedKeys{}
		source := createReplicaWithChunks(keys)
		source.MarkAllKeysChanged()
		source.results.writeChanges(image)
		if isImageStored {
			keys = image
		}
		if count := loadTable(t, keys).resultCount; count != 2 {
			t.Errorf("is_image_stored=%t: result_count=%d, expected 2", isImageStored, count)
		}
		source.results.expireBuckets(statemachine.Time(4*bucketDuration + resultRetention))
		if source.results.writeChanges(keys); len(keys) != 0 {
			t.Errorf("is_image_stored=%t: chunk_count=%d after the expiry, expected 0", isImageStored, len(keys))
		}
	}
}

func TestLeftoverChunkOfAnExpiredBucketIsDeleted(t *testing.T) {
	keys, table := storedKeys{}, newDeduplicationTable()
	createReplicaWithChunks(keys)
	keys.DeleteKey(encodeChunkKey(3, 0))
	table.expireBuckets(statemachine.Time(4*bucketDuration + resultRetention))
	for key, chunk := range keys {
		if err := table.loadChunk([]byte(key), chunk); err != nil {
			t.Fatal(err)
		}
	}
	if table.writeChanges(keys); len(keys) != 0 {
		t.Errorf("chunk_count=%d, expected 0", len(keys))
	}
}

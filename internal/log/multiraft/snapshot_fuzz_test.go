package multiraft

import (
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const snapshotTestGroup statemachine.ShardID = 7

// opaqueApplication accepts every key and entry, so that only this package's checks refuse a snapshot.
type opaqueApplication struct{ *testApplication }

func (opaqueApplication) LoadKey(_, _ []byte) error { return nil }
func (opaqueApplication) Apply(Entry)               {}

func encodeEntryItems(term uint64, indexes ...uint64) (items []byte) {
	for _, index := range indexes {
		entry := raftstore.NewEntry(term, index, raftpb.EntryNormal, encodeCommand(index, 16))
		items = append(appendEntryHeader(append(items, itemEntry), entry), entry.Data...)
	}
	return items
}

// snapshotInput is a snapshot in two chunks for a group of two members.
type snapshotInput struct {
	replicaID, leaderID, term, appliedIndex, appliedTerm, retainedIndex uint64
	firstItems, lastItems                                               []byte
}

// receiveSnapshot sends input to a running node, and returns the result of its last chunk. Whatever that
// is, the node must keep serving its other group, also after a restart.
func receiveSnapshot(t *testing.T, input snapshotInput) (err error) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 1, 1, 1)
		c.adjustConfig = func(config *Config) {
			newApplication := config.NewApplication
			config.NewApplication = func(r *Replica) Application {
				if r.GetGroup() == snapshotTestGroup {
					return opaqueApplication{newApplication(r).(*testApplication)}
				}
				return newApplication(r)
			}
		}
		receiver, sender := c.nodes[0], Node{Name: "sender", Address: "sender:1"}
		c.startNodes(receiver)
		c.writeToAllGroups(1, 64)
		s := receiver.host.session.Load()
		_, _ = s.snapshots.handleSnapshotChunk(input.firstItems) // as a whole body, for the header's decoder

		header := snapshotHeader{Sender: sender, Identity: s.getIdentity(), Group: snapshotTestGroup, LeaderID: input.leaderID, State: replicaState{
			Instance: raftstore.InstanceID(generateRandomID()), ReplicaID: input.replicaID, Term: input.term,
			AppliedIndex: input.appliedIndex, AppliedTerm: input.appliedTerm, RetainedIndex: input.retainedIndex,
			Config: groupConfig{NextReplicaID: max(input.replicaID, input.leaderID) + 1, Members: []member{
				{Node: receiver.Node, ReplicaID: input.replicaID, Incarnation: s.getIncarnation(), BootID: s.bootID},
				{Node: sender, ReplicaID: input.leaderID, Incarnation: s.getIncarnation()},
			}},
		}}
		for number, items := range [][]byte{input.firstItems, input.lastItems} {
			header.ChunkNumber, header.IsLast = number, number == 1
			_, err = s.snapshots.handleSnapshotChunk(append(wire.AppendBytes(nil, wire.Marshal(&header)), items...))
		}
		// A repeated first chunk must not discard the installed replica's data.
		if header.ChunkNumber, header.IsLast = 0, false; err == nil {
			if _, err := s.snapshots.handleSnapshotChunk(wire.AppendBytes(nil, wire.Marshal(&header))); err == nil {
				t.Error("an installed snapshot was staged again")
			}
		}
		for range 2 {
			time.Sleep(3 * time.Second)
			if isInstalled := receiver.getApplication(snapshotTestGroup) != nil; isInstalled != (err == nil) {
				t.Fatalf("is_installed=%t after err=%v", isInstalled, err)
			}
			c.writeToAllGroups(1, 64)
			c.stopNode(receiver)
			c.startNodes(receiver)
		}
		c.checkConvergence()
	})
	return err
}

func getValidSnapshotInputs() []snapshotInput {
	keyItem := wire.AppendBytes(wire.AppendBytes([]byte{itemKey}, binary.BigEndian.AppendUint64(nil, 0)), []byte("value"))
	return []snapshotInput{
		{2, 1, 3, 5, 2, 4, append(keyItem, encodeEntryItems(1, 4)...), encodeEntryItems(2, 5)},
		{2, 1, 3, 5, 3, 6, nil, nil},
	}
}

func TestInconsistentSnapshotIsRefused(t *testing.T) {
	for index, input := range getValidSnapshotInputs() {
		if err := receiveSnapshot(t, input); err != nil {
			t.Errorf("valid snapshot %d: %v", index, err)
		}
	}
	for name, input := range map[string]snapshotInput{
		"zero leader ID":             {2, 0, 3, 5, 3, 6, nil, nil},
		"duplicate replica ID":       {2, 2, 3, 5, 3, 6, nil, nil},
		"reserved replica ID":        {math.MaxUint64 - 1, 1, 3, 5, 3, 6, nil, nil},
		"zero term":                  {2, 1, 0, 5, 0, 6, nil, nil},
		"applied term above term":    {2, 1, 3, 5, 4, 6, nil, nil},
		"overflowing index":          {2, 1, 3, math.MaxUint64, 3, 0, nil, nil},
		"retained index above range": {2, 1, 3, 5, 3, 9, nil, nil},
		"missing entry":              {2, 1, 3, 5, 3, 4, nil, encodeEntryItems(3, 5)},
		"entry after applied index":  {2, 1, 3, 5, 3, 5, nil, encodeEntryItems(3, 5, 6)},
		"repeated entry":             {2, 1, 3, 5, 3, 5, encodeEntryItems(3, 5), encodeEntryItems(3, 5)},
		"decreasing entry term":      {2, 1, 3, 5, 2, 4, encodeEntryItems(3, 4), encodeEntryItems(2, 5)},
		"truncated item":             {2, 1, 3, 5, 3, 5, nil, encodeEntryItems(3, 5)[:9]},
	} {
		t.Run(name, func(t *testing.T) {
			if receiveSnapshot(t, input) == nil {
				t.Errorf("installed %+v, expected an error", input)
			}
		})
	}
}

func FuzzSnapshotChunks(f *testing.F) {
	for _, seed := range getValidSnapshotInputs() {
		f.Add(seed.replicaID, seed.leaderID, seed.term, seed.appliedIndex, seed.appliedTerm, seed.retainedIndex, seed.firstItems, seed.lastItems)
	}
	f.Add(uint64(2), uint64(1), uint64(3), uint64(5), uint64(3), uint64(6), wire.AppendBytes(nil, wire.Marshal(&snapshotHeader{})), []byte{})
	f.Fuzz(func(t *testing.T, replicaID, leaderID, term, appliedIndex, appliedTerm, retainedIndex uint64, firstItems, lastItems []byte) {
		_ = receiveSnapshot(t, snapshotInput{replicaID, leaderID, term, appliedIndex, appliedTerm, retainedIndex, firstItems, lastItems})
	})
}

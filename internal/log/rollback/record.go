// Package rollback detects that a majority of a shard's disks has lost committed entries, which is beyond the fault
// model of Raft and of the restart rule. docs/operations/rollback.md describes the evidence and the operator's steps.
//
// Detector (one per node) and Checker (one per replica) take events and return decisions, without I/O or a clock.
// Recorder reads and uploads the commit records.
//
// Invariants:
//
//  1. A record, a receipt and a history object name only entries that were committed in their own term. So none of
//     them stops a shard that has an intact majority. An entry with EndOfTermIndex needs a rolled-back majority too.
//  2. A restarted majority is not confirmed before its node has read the records, unless the operator overrides that.
//  3. A node confirms no replica while another of its replicas reports a loss.
//  4. Only a new history voids evidence, and only that of the accepted shards. The absence of a record does not.
package rollback

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Both kinds of objects are an encodedRecord:
//
//	commits/NODE/RANDOM          a node's record in history 0
//	commits/NODE/RANDOM.HISTORY  a node's record in a later history
//	histories/HISTORY            starts that history, with the points of the shards whose loss was not accepted
const (
	RecordKeyPrefix  = "commits/"
	historyKeyPrefix = "histories/"

	recordVersion = 1
	// historyOwner is the Record.NodeName of a history object. No node has an empty name.
	historyOwner = ""
)

// Point is a committed state of a shard.
type Point struct {
	// Entry was committed in its own term, so every log that ends at or after this position contains it.
	Entry  raftgroup.Position
	Config raftgroup.Config
	// LostEntry is the entry of a Receipt that the shard has skipped, or a result of Detector.FindLostEntry.
	// Entry may belong to the log without it.
	LostEntry raftgroup.Position `cbor:",omitzero"`
	// SyncedEntry is the latest committed entry that the node's own log had synced. Releases up to 7af6b8b omit it.
	// Entry proves nothing about that log, because it may come from a Receipt, or be unsynced.
	SyncedEntry raftgroup.Position `cbor:",omitzero"`
	// PreviousSyncedEntry is the last SyncedEntry from before the restart of a majority that precedes SyncedEntry.
	// A node with an UncheckedRestart needs it if this node has reached the object store first.
	PreviousSyncedEntry raftgroup.Position `cbor:",omitzero"`
	// VoidConfig is the last one of an earlier history. It is no evidence, and only names the disks that had replicas.
	VoidConfig raftgroup.Config `cbor:",omitzero"`

	// Only a history object has the fields below, and mergePoints omits them.
	// They cover all histories since the last accepted loss of the shard.

	// SyncedEntries has the SyncedEntry of each node, by name.
	SyncedEntries map[string]raftgroup.Position `cbor:",omitempty"`
	// RecordIDs has each Receipt.RecordID that stays valid for the shard.
	RecordIDs []uint64 `cbor:",omitempty"`
}

// GetLastConfig returns Config, or VoidConfig if the shard has recorded nothing in its history.
func (p Point) GetLastConfig() raftgroup.Config {
	if len(p.Config.Members) == 0 {
		return p.VoidConfig
	}
	return p.Config
}

// Points is the content of a record.
type Points map[statemachine.ShardID]Point

// mergePoints keeps the later entry and the newer configuration of each shard.
func (p Points) mergePoints(other Points) (isChanged bool) {
	for shard, point := range other {
		own := p[shard]
		merged := Point{
			Entry:       raftgroup.SelectLaterPosition(own.Entry, point.Entry),
			Config:      raftgroup.SelectNewerConfig(own.Config, point.Config),
			LostEntry:   cmp.Or(own.LostEntry, point.LostEntry),
			SyncedEntry: raftgroup.SelectLaterPosition(own.SyncedEntry, point.SyncedEntry),
			VoidConfig:  raftgroup.SelectNewerConfig(own.VoidConfig, point.VoidConfig),
		}
		if term := merged.SyncedEntry.Term; term >= MinRestartTermIncrease {
			merged.PreviousSyncedEntry = selectLatestUpTo(raftgroup.Position{Term: term - MinRestartTermIncrease, Index: EndOfTermIndex},
				own.SyncedEntry, own.PreviousSyncedEntry, point.SyncedEntry, point.PreviousSyncedEntry)
		}
		hasNewSyncedEntry := merged.SyncedEntry != own.SyncedEntry || merged.PreviousSyncedEntry != own.PreviousSyncedEntry
		hasNewConfig := merged.Config.GetVersion() != own.Config.GetVersion() ||
			merged.VoidConfig.GetVersion() != own.VoidConfig.GetVersion()
		if merged.Entry != own.Entry || hasNewConfig || merged.LostEntry != own.LostEntry || hasNewSyncedEntry {
			p[shard], isChanged = merged, true
		}
	}
	return isChanged
}

// encodedRecord is stored as CBOR.
type encodedRecord struct {
	Version int
	Points  cbor.RawMessage
	// ID is random, and passes to the node's later records of one history. Releases before 52382ff omit both fields,
	// and a history object of 7af6b8b has the ID 0.
	ID       uint64
	Checksum uint32
	// Salt is random in a history object. It makes the result of ReadHistorySalt unique.
	Salt uint64 `cbor:",omitempty"`
}

func (r *encodedRecord) computeChecksum() uint32 {
	return wire.ComputeChecksum(append(wire.AppendUint64(nil, r.ID), r.Points...))
}

func encodeRecord(id uint64, points Points) []byte { return encodeSaltedRecord(id, 0, points) }

func encodeSaltedRecord(id, salt uint64, points Points) []byte {
	record := encodedRecord{Version: recordVersion, Points: wire.Marshal(points), ID: id, Salt: salt}
	record.Checksum = record.computeChecksum()
	return wire.Marshal(record)
}

func decodeRecord(data []byte) (id uint64, points Points, _ error) {
	var record encodedRecord
	if err := wire.Unmarshal(data, &record); err != nil {
		return 0, nil, err
	}
	if record.Version != recordVersion {
		return 0, nil, fmt.Errorf("format version=%d, expected %d", record.Version, recordVersion)
	}
	if checksum := record.computeChecksum(); (record.ID != 0 || record.Checksum != 0) && checksum != record.Checksum {
		return 0, nil, fmt.Errorf("checksum=%#x, expected %#x", checksum, record.Checksum)
	}
	if err := wire.Unmarshal(record.Points, &points); err != nil {
		return 0, nil, err
	}
	return record.ID, points, nil
}

// Record is a listed object. A damaged one has no points.
type Record struct {
	NodeName string
	Points   Points
	// IsUnread is set while the GET is pending, and after it has failed.
	IsUnread bool

	key     string
	history statemachine.HistoryNumber
	id      uint64
}

func parseRecordKey(key string) Record {
	// A key without a numeric extension belongs to history 0.
	history, err := strconv.ParseUint(strings.TrimPrefix(path.Ext(key), "."), 10, 32)
	if err != nil {
		history = 0
	}
	nodeName := path.Dir(strings.TrimPrefix(key, RecordKeyPrefix))
	return Record{NodeName: nodeName, IsUnread: true, key: key, history: statemachine.HistoryNumber(history)}
}

func generateRecordKey(nodeName string, history statemachine.HistoryNumber) string {
	key := fmt.Sprintf("%s%s/%016x", RecordKeyPrefix, nodeName, rand.Uint64())
	if history > 0 {
		key += fmt.Sprint(".", history)
	}
	return key
}

func formatHistoryKey(history statemachine.HistoryNumber) string {
	return fmt.Sprint(historyKeyPrefix, history)
}

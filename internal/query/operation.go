package query

import (
	"cmp"
	"math"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

// The method number is the version of its message format.
const (
	methodExecute rpc.Method = 0x0401
	methodHints   rpc.Method = 0x0402
	// methodHedge is methodExecute for an operation that another node is also running.
	methodHedge rpc.Method = 0x0403
	methodPush  rpc.Method = 0x0404
	methodProbe rpc.Method = 0x0405
	// A forwardedReceipt precedes the operation of these two.
	methodExecuteWithReceipt rpc.Method = 0x0406
	methodHedgeWithReceipt   rpc.Method = 0x0407
)

// operation is a read of a collection or of some of its partitions. It has no effect, so it may be repeated on any node.
type operation struct {
	plan.Plan
	// maxUnreservedBytes is the largest result that another node may send, or 0 once memory is reserved for it.
	maxUnreservedBytes int
	// key has the zero Hashes.
	key view.Key
	// snapshot has no partitions for the whole collection. Otherwise they answer together, at its HeadOffset.
	snapshot view.PartialSnapshot
	// token, if not 0, selects an earlier snapshot than the barrier's. The operation then searches no vector.
	token mutation.ReadToken
	// isLockHeld is overload.Request.IsLockHeld of the client's request.
	isLockHeld bool
	// leasesOffset is set in a step of a slow search, whose later steps read the partitions at the same offset.
	leasesOffset bool
	// isHedge is transmitted as the RPC method.
	isHedge bool
	// isLimitShared makes a coordinator ask each node for its share of limit. It is not transmitted.
	isLimitShared bool
	// isOnSnapshot is set if the tables are valid only during the read. It is not transmitted.
	isOnSnapshot bool
	// expectedBytes, if not 0, estimates the size of the result. It is not transmitted.
	expectedBytes int
}

// answer is the result of an operation.
type answer struct {
	plan.Output
	tier Tier
	// heldRowCount is the number of live rows in the tables that were read.
	heldRowCount int
	// stageDurations is the time on the node that has sent the answer. It is zero below version.ScaleOut.
	stageDurations stages.Durations
}

// appendSnapshot appends: uvarint head offset, manifest version and batch offset; length-prefixed batches; uint8 partition
// bits, uvarint count, and per partition uvarint prefix and quiet offset.
func appendSnapshot(destination []byte, snapshot *view.PartialSnapshot) []byte {
	for _, value := range [...]uint64{uint64(snapshot.HeadOffset), uint64(snapshot.Version), uint64(snapshot.BatchOffset)} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = append(wire.AppendBytes(destination, snapshot.Batches), snapshot.PartitionBits)
	destination = wire.AppendUvarint(destination, uint64(len(snapshot.Partitions)))
	for _, partition := range snapshot.Partitions {
		destination = wire.AppendUvarint(wire.AppendUvarint(destination, uint64(partition.Prefix)), uint64(partition.QuietOffset))
	}
	return destination
}

func readOffset(reader *wire.Reader) collection.Offset {
	return collection.Offset(reader.ReadUvarint())
}

func readSnapshot(reader *wire.Reader) (snapshot view.PartialSnapshot) {
	snapshot.Snapshot = view.Snapshot{
		HeadOffset: readOffset(reader), Version: collection.ManifestVersion(reader.ReadUvarint()), BatchOffset: readOffset(reader), Batches: reader.ReadBytes(),
	}
	snapshot.PartitionBits, snapshot.Partitions = reader.ReadUint8(), make([]view.SnapshotPartition, reader.ReadCount())
	for index := range snapshot.Partitions {
		prefix := reader.ReadUvarint()
		if prefix>>snapshot.PartitionBits != 0 || (index > 0 && prefix <= uint64(snapshot.Partitions[index-1].Prefix)) {
			reader.Fail()
		}
		snapshot.Partitions[index] = view.SnapshotPartition{Prefix: uint32(prefix), QuietOffset: readOffset(reader)}
	}
	return snapshot
}

// appendLineage appends uint32 head fingerprint and instance ID, or nothing if the log did not report them. It ends a message.
func appendLineage(destination []byte, snapshot *view.Snapshot) []byte {
	if snapshot.InstanceID == 0 {
		return destination
	}
	return wire.AppendUint32(wire.AppendUint32(destination, snapshot.HeadFingerprint), snapshot.InstanceID)
}

func readLineage(reader *wire.Reader, snapshot *view.Snapshot) {
	if reader.Len() > 0 {
		snapshot.HeadFingerprint, snapshot.InstanceID = reader.ReadUint32(), reader.ReadUint32()
	}
}

// appendByteStrings appends a uvarint count and the length-prefixed values.
func appendByteStrings[T ~[]byte](destination []byte, values []T) []byte {
	destination = wire.AppendUvarint(destination, uint64(len(values)))
	for _, value := range values {
		destination = wire.AppendLarge(wire.AppendUvarint(destination, uint64(len(value))), value)
	}
	return destination
}

func readByteStrings[T ~[]byte](reader *wire.Reader) []T {
	values := make([]T, reader.ReadCount())
	for index := range values {
		values[index] = reader.ReadBytes()
	}
	return values
}

// appendOperation appends:
//
//	uint8 plan.Encoding, uint8 include, the view key, the snapshot
//	uvarints: insertion start and end, the result of encodeMemoryRules, skipCount, limit + 1
//	length-prefixed filter
//	bool has IDs, the IDs
//	uvarint count, length-prefixed float32 vectors
//	with partitions: float32 kept share and distance limit, bools has distance limit and has predecessors
//	the plan's extension
//	the lineage of the snapshot
func appendOperation(destination []byte, op *operation) []byte {
	destination = appendIncludeAndToken(append(destination, byte(op.SelectEncoding())), op.Include, op.token)
	destination = view.AppendKey(destination, &op.key)
	destination = appendSnapshot(destination, &op.snapshot)
	for _, value := range [...]uint64{
		uint64(op.InsertionOffsets.Start), uint64(op.InsertionOffsets.End), op.encodeMemoryRules(),
		uint64(op.SkipCount), uint64(op.Limit + 1),
	} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBool(wire.AppendBytes(destination, op.Filter), op.IDs != nil)
	destination = appendByteStrings(destination, op.IDs)
	destination = wire.AppendUvarint(destination, uint64(len(op.Vectors)))
	for _, vector := range op.Vectors {
		destination = wire.AppendBytes(destination, wire.CastToBytes(vector))
	}
	if hints := &op.MergeHints; len(op.snapshot.Partitions) > 0 {
		destination = wire.AppendUint32(wire.AppendUint32(destination, math.Float32bits(hints.KeptShare)), math.Float32bits(hints.DistanceLimit))
		destination = wire.AppendBool(wire.AppendBool(destination, hints.HasDistanceLimit), op.snapshot.HasPredecessors)
	}
	return appendLineage(op.AppendExtension(destination), &op.snapshot.Snapshot)
}

// These are the lowest bits of the result of encodeMemoryRules.
const lockHeldFlag, leasesOffsetFlag = 1, 2

// encodeMemoryRules returns maxUnreservedBytes, which is a multiple of 4, with the flags. A node that predates one
// reads it as part of the size, so MaxResultBytes then replaces 0.
func (op *operation) encodeMemoryRules() (encoded uint64) {
	if op.isLockHeld {
		encoded |= lockHeldFlag
	}
	if op.leasesOffset {
		encoded |= leasesOffsetFlag
	}
	if encoded == 0 {
		return uint64(op.maxUnreservedBytes)
	}
	return uint64(cmp.Or(op.maxUnreservedBytes, MaxResultBytes)) | encoded
}

func (op *operation) decodeMemoryRules(encoded uint64) {
	op.maxUnreservedBytes = int(min(encoded&^(lockHeldFlag|leasesOffsetFlag), MaxResultBytes) % MaxResultBytes)
	op.isLockHeld, op.leasesOffset = encoded&lockHeldFlag != 0, encoded&leasesOffsetFlag != 0
}

// maxRowCount caps skip counts and limits, so that their sum cannot overflow. No collection is that large.
const maxRowCount = math.MaxInt64 / 4

// decodeOperation returns an operation that aliases body.
func decodeOperation(body []byte) (operation, error) {
	reader := wire.NewReader(body)
	encoding := plan.Encoding(reader.ReadUint8())
	var op operation
	op.Include, op.token = readIncludeAndToken(&reader)
	op.key, op.snapshot = view.ReadKey(&reader), readSnapshot(&reader)
	op.InsertionOffsets = collection.OffsetRange{Start: readOffset(&reader), End: readOffset(&reader)}
	op.decodeMemoryRules(reader.ReadUvarint())
	op.SkipCount, op.Limit = int(min(reader.ReadUvarint(), maxRowCount)), int(min(reader.ReadUvarint(), maxRowCount+1))-1
	op.Filter = reader.ReadBytes()
	if hasIDs, ids := reader.ReadBool(), readByteStrings[[]byte](&reader); hasIDs {
		op.IDs = ids
	}
	op.Vectors = make([][]float32, reader.ReadCount())
	for index := range op.Vectors {
		op.Vectors[index] = wire.CastFromBytes[float32](reader.ReadBytes())
	}
	if len(op.snapshot.Partitions) > 0 {
		op.MergeHints = index.MergeHints{
			KeptShare: math.Float32frombits(reader.ReadUint32()), DistanceLimit: math.Float32frombits(reader.ReadUint32()), HasDistanceLimit: reader.ReadBool(),
		}
		op.snapshot.HasPredecessors = reader.ReadBool()
	}
	op.ReadExtension(&reader, encoding)
	readLineage(&reader, &op.snapshot.Snapshot)
	if reader.Err() != nil || reader.Len() > 0 || op.snapshot.PartitionBits > view.MaxHashBits {
		return operation{}, errcode.Errorf(errcode.Internal, "malformed query operation: encoding=%d, length=%d", encoding, len(body))
	}
	return op, nil
}

// encodeAnswer returns: uint8 tier, uvarint count, the lists, uvarint heldRowCount, a bool and if that is true the
// stageDurations as uvarint microseconds, and the summary.
func encodeAnswer(answered *answer) []byte {
	body := make([]byte, 0, answered.GetSizeBytes()+8*len(answered.Lists)+32)
	body = appendByteStrings(wire.AppendUvarint(append(body, byte(answered.tier)), uint64(answered.RowCount)), answered.Lists)
	hasStages := answered.stageDurations != stages.Durations{}
	if body = wire.AppendBool(wire.AppendUvarint(body, uint64(answered.heldRowCount)), hasStages); hasStages {
		for _, duration := range answered.stageDurations {
			body = wire.AppendUvarint(body, uint64(duration.Microseconds()))
		}
	}
	return append(body, answered.Summary...)
}

// decodeAnswer returns an answer that aliases body.
func decodeAnswer(body []byte) (answer, error) {
	reader := wire.NewReader(body)
	answered := answer{tier: Tier(reader.ReadUint8()), Output: plan.Output{RowCount: int(reader.ReadUvarint()), Lists: readByteStrings[table.Rows](&reader)}}
	answered.heldRowCount = int(min(reader.ReadUvarint(), maxRowCount))
	if reader.ReadBool() {
		for stage := range stages.Count {
			answered.stageDurations[stage] = time.Duration(min(reader.ReadUvarint(), math.MaxUint32)) * time.Microsecond
		}
	}
	if reader.Err() != nil || answered.tier >= view.TierCount {
		return answer{}, errcode.Errorf(errcode.Internal, "malformed query answer: tier=%d, length=%d", uint8(answered.tier), len(body))
	}
	answered.Summary = reader.PeekRemaining()
	return answered, nil
}

// countFullScans returns how often the operation scans the codes of all rows.
func (op *operation) countFullScans() (scanCount int) {
	for index := range op.Searches {
		for _, retriever := range op.Searches[index].Retrievers {
			if retriever.Terms == nil && len(op.Searches[index].Filter) == 0 {
				scanCount++
			}
		}
	}
	if op.IDs != nil || len(op.Filter) > 0 {
		return 0
	}
	return scanCount + len(op.Vectors)
}

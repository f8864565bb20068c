package query

import (
	"math"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/view"
)

// The method number is the version of its message format.
const (
	methodExecute rpc.Method = 0x0401
	methodHints   rpc.Method = 0x0402
	// methodHedge is methodExecute for an operation that another node is also running.
	methodHedge rpc.Method = 0x0403
)

// operationKind values are transmitted.
type operationKind uint8

const (
	kindSearch operationKind = iota + 1
	kindGet
	kindCount
	_ // The value 4 is retired.
	// kindLoad brings a view up to date, and downloads its segments.
	kindLoad
	// kindFindCandidates is the first round of a search over many nodes. limit is that of the whole search.
	kindFindCandidates
	// kindRerank is a search of each vector among its candidateIDs.
	kindRerank
)

// operation is a read of a collection or of some of its partitions. It has no effect, so it may be repeated on any node.
type operation struct {
	kind operationKind
	// key has the zero Hashes.
	key view.Key
	// partitions is empty for the whole collection. Otherwise they answer together, at snapshot.HeadOffset.
	partitions []partitionRead
	// partitionBits is the width of their prefixes. For the whole collection, it is a width that was found to be split.
	partitionBits uint8
	snapshot      view.Snapshot
	Selector
	insertionOffsets collection.OffsetRange
	vectors          [][]float32
	// candidateIDs is parallel to vectors in kindRerank.
	candidateIDs [][][]byte
	include      Include
	// limit is the result count of a search, or the limit of a get.
	skipCount, limit int
	// isHedge is transmitted as the RPC method.
	isHedge bool
}

// partitionRead is the part of an operation that concerns one partition.
type partitionRead struct {
	prefix uint32
	// quietOffset comes from view.State.GetQuietOffset.
	quietOffset collection.Offset
}

// answer is the result of an operation.
type answer struct {
	tier  Tier
	count int
	lists []table.Rows
	// candidates replaces lists for kindFindCandidates.
	candidates [][]table.Candidate
	// plan replaces all results if the collection is partitioned: the caller then asks the partitions.
	plan *scatterPlan
}

// scatterPlan is what the owner of a partitioned collection tells the coordinator of a query.
type scatterPlan struct {
	snapshot view.Snapshot
	// ownerAddresses and quietOffsets are indexed by prefix. Their length is a power of two.
	ownerAddresses []string
	quietOffsets   []collection.Offset
}

// appendSnapshot appends: uvarint head offset, manifest version and batch offset; length-prefixed batches.
func appendSnapshot(destination []byte, snapshot *view.Snapshot) []byte {
	for _, value := range [...]uint64{uint64(snapshot.HeadOffset), uint64(snapshot.Version), uint64(snapshot.BatchOffset)} {
		destination = wire.AppendUvarint(destination, value)
	}
	return wire.AppendBytes(destination, snapshot.Batches)
}

func readOffset(reader *wire.Reader) collection.Offset {
	return collection.Offset(reader.ReadUvarint())
}

func readSnapshot(reader *wire.Reader) view.Snapshot {
	return view.Snapshot{
		HeadOffset: readOffset(reader), Version: collection.ManifestVersion(reader.ReadUvarint()), BatchOffset: readOffset(reader), Batches: reader.ReadBytes(),
	}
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
		destination = wire.AppendBytes(destination, value)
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
//	uint8 kind, uint8 include, the view key, the snapshot
//	uint8 partition bits, uvarint count, and per partition uvarint prefix and quiet offset
//	uvarints: insertion start and end, a reserved 0, skipCount, limit + 1
//	length-prefixed filter
//	bool has IDs, the IDs
//	uvarint count, length-prefixed float32 vectors
//	for kindRerank, the candidate IDs of each vector
//	the lineage of the snapshot
func appendOperation(destination []byte, op *operation) []byte {
	destination = view.AppendKey(append(destination, byte(op.kind), byte(op.include)), &op.key)
	destination = wire.AppendUvarint(append(appendSnapshot(destination, &op.snapshot), op.partitionBits), uint64(len(op.partitions)))
	for _, partition := range op.partitions {
		destination = wire.AppendUvarint(wire.AppendUvarint(destination, uint64(partition.prefix)), uint64(partition.quietOffset))
	}
	for _, value := range [...]uint64{
		uint64(op.insertionOffsets.Start), uint64(op.insertionOffsets.End), 0,
		uint64(op.skipCount), uint64(op.limit + 1),
	} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBool(wire.AppendBytes(destination, op.Filter), op.IDs != nil)
	destination = appendByteStrings(destination, op.IDs)
	destination = wire.AppendUvarint(destination, uint64(len(op.vectors)))
	for _, vector := range op.vectors {
		destination = wire.AppendBytes(destination, wire.CastToBytes(vector))
	}
	for _, ids := range op.candidateIDs {
		destination = appendByteStrings(destination, ids)
	}
	return appendLineage(destination, &op.snapshot)
}

// maxRowCount caps skip counts and limits, so that their sum cannot overflow. No collection is that large.
const maxRowCount = math.MaxInt64 / 4

// decodeOperation returns an operation that aliases body.
func decodeOperation(body []byte) (operation, error) {
	reader := wire.NewReader(body)
	op := operation{
		kind: operationKind(reader.ReadUint8()), include: Include(reader.ReadUint8()), key: view.ReadKey(&reader),
		snapshot: readSnapshot(&reader), partitionBits: reader.ReadUint8(), partitions: make([]partitionRead, reader.ReadCount()),
	}
	for index := range op.partitions {
		prefix := reader.ReadUvarint()
		if op.partitions[index] = (partitionRead{uint32(prefix), readOffset(&reader)}); prefix>>op.partitionBits != 0 {
			reader.Fail()
		}
	}
	op.insertionOffsets, _ = collection.OffsetRange{Start: readOffset(&reader), End: readOffset(&reader)}, readOffset(&reader)
	op.skipCount, op.limit = int(min(reader.ReadUvarint(), maxRowCount)), int(min(reader.ReadUvarint(), maxRowCount+1))-1
	op.Filter = reader.ReadBytes()
	if hasIDs, ids := reader.ReadBool(), readByteStrings[[]byte](&reader); hasIDs {
		op.IDs = ids
	}
	op.vectors = make([][]float32, reader.ReadCount())
	for index := range op.vectors {
		op.vectors[index] = wire.CastFromBytes[float32](reader.ReadBytes())
	}
	if op.kind == kindRerank {
		for range op.vectors {
			op.candidateIDs = append(op.candidateIDs, readByteStrings[[]byte](&reader))
		}
	}
	readLineage(&reader, &op.snapshot)
	if reader.Err() != nil || reader.Len() > 0 || op.kind < kindSearch || op.kind > kindRerank || op.partitionBits > view.MaxHashBits {
		return operation{}, errcode.Errorf(errcode.Internal, "malformed query operation: kind=%d, length=%d", op.kind, len(body))
	}
	return op, nil
}

// encodeAnswer returns:
//
//	uint8 tier, uvarint count, the lists
//	uvarint count of candidate lists, each a uvarint count and per candidate its ID, float32 distance and margin
//	uvarint partition count of the plan, or 0; per partition its owner and uvarint quiet offset; the snapshot and its lineage
func encodeAnswer(answered *answer) []byte {
	body := make([]byte, 0, answered.getSizeBytes()+8*len(answered.lists)+16)
	body = appendByteStrings(wire.AppendUvarint(append(body, byte(answered.tier)), uint64(answered.count)), answered.lists)
	body = wire.AppendUvarint(body, uint64(len(answered.candidates)))
	for _, candidates := range answered.candidates {
		body = wire.AppendUvarint(body, uint64(len(candidates)))
		for _, candidate := range candidates {
			body = wire.AppendUint32(wire.AppendBytes(body, candidate.ID), math.Float32bits(candidate.Distance))
			body = wire.AppendUint32(body, math.Float32bits(candidate.Margin))
		}
	}
	plan := answered.plan
	if plan == nil {
		return append(body, 0)
	}
	body = wire.AppendUvarint(body, uint64(len(plan.ownerAddresses)))
	for prefix, address := range plan.ownerAddresses {
		body = wire.AppendUvarint(wire.AppendString(body, address), uint64(plan.quietOffsets[prefix]))
	}
	return appendLineage(appendSnapshot(body, &plan.snapshot), &plan.snapshot)
}

// decodeAnswer returns an answer that aliases body.
func decodeAnswer(body []byte) (answer, error) {
	reader := wire.NewReader(body)
	answered := answer{
		tier: Tier(reader.ReadUint8()), count: int(reader.ReadUvarint()), lists: readByteStrings[table.Rows](&reader),
		candidates: make([][]table.Candidate, reader.ReadCount()),
	}
	for listIndex := range answered.candidates {
		candidates := make([]table.Candidate, reader.ReadCount())
		for index := range candidates {
			candidates[index] = table.Candidate{
				ID: reader.ReadBytes(), Distance: math.Float32frombits(reader.ReadUint32()), Margin: math.Float32frombits(reader.ReadUint32()),
			}
		}
		answered.candidates[listIndex] = candidates
	}
	partitionCount := reader.ReadCount()
	if partitionCount > 0 {
		plan := &scatterPlan{ownerAddresses: make([]string, partitionCount), quietOffsets: make([]collection.Offset, partitionCount)}
		for prefix := range partitionCount {
			plan.ownerAddresses[prefix], plan.quietOffsets[prefix] = reader.ReadString(), readOffset(&reader)
		}
		plan.snapshot, answered.plan = readSnapshot(&reader), plan
		readLineage(&reader, &plan.snapshot)
	}
	if reader.Err() != nil || answered.tier >= view.TierCount || partitionCount&(partitionCount-1) != 0 {
		return answer{}, errcode.Errorf(errcode.Internal, "malformed query answer: tier=%d, length=%d", uint8(answered.tier), len(body))
	}
	return answered, nil
}

func (a *answer) getSizeBytes() (sizeBytes int) {
	for _, list := range a.lists {
		sizeBytes += len(list)
	}
	return sizeBytes
}

// getListCount returns the number of row or candidate lists in the operation's answer.
func (op *operation) getListCount() int {
	if op.kind == kindGet {
		return 1
	}
	return len(op.vectors)
}

package query

import (
	"math"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/rpc"
	"github.com/nerola/logvec/internal/table"
	"github.com/nerola/logvec/internal/wire"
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
	// kindCountRemoved asks how many records the delete by filter at deleteOffset removed.
	kindCountRemoved
	// kindLoad brings a view up to date, and downloads its segments.
	kindLoad
)

// operation is a read of a collection or of one partition. It has no effect, so it may be repeated on any node.
type operation struct {
	kind operationKind
	// key has the zero Hashes for the whole collection. A partition answers at snapshot.HeadOffset.
	key      view.Key
	snapshot view.Snapshot
	Selector
	insertionOffsets collection.OffsetRange
	vectors          [][]float32
	include          Include
	// limit is the result count of a search, or the limit of a get.
	skipCount, limit int
	deleteOffset     collection.Offset
	// isHedge is transmitted as the RPC method.
	isHedge bool
}

// answer is the result of an operation.
type answer struct {
	tier  Tier
	count int
	lists []table.Rows
}

// appendOperation appends:
//
//	uint8 kind, uint8 include, the view key
//	the snapshot: uvarint head offset, manifest version and batch offset; length-prefixed batches
//	uvarints: insertion start and end, deleteOffset, skipCount, limit + 1
//	length-prefixed filter
//	bool has IDs, uvarint count, length-prefixed IDs
//	uvarint count, length-prefixed float32 vectors
func appendOperation(destination []byte, op *operation) []byte {
	destination = view.AppendKey(append(destination, byte(op.kind), byte(op.include)), &op.key)
	for _, value := range [...]uint64{uint64(op.snapshot.HeadOffset), uint64(op.snapshot.Version), uint64(op.snapshot.BatchOffset)} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBytes(destination, op.snapshot.Batches)
	for _, value := range [...]uint64{
		uint64(op.insertionOffsets.Start), uint64(op.insertionOffsets.End), uint64(op.deleteOffset),
		uint64(op.skipCount), uint64(op.limit + 1),
	} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBool(wire.AppendBytes(destination, op.Filter), op.IDs != nil)
	destination = wire.AppendUvarint(destination, uint64(len(op.IDs)))
	for _, id := range op.IDs {
		destination = wire.AppendBytes(destination, id)
	}
	destination = wire.AppendUvarint(destination, uint64(len(op.vectors)))
	for _, vector := range op.vectors {
		destination = wire.AppendBytes(destination, wire.CastToBytes(vector))
	}
	return destination
}

// maxRowCount caps skip counts and limits, so that their sum cannot overflow. No collection is that large.
const maxRowCount = math.MaxInt64 / 4

// decodeOperation returns an operation that aliases body.
func decodeOperation(body []byte) (operation, error) {
	reader := wire.NewReader(body)
	readOffset := func() collection.Offset { return collection.Offset(reader.ReadUvarint()) }
	op := operation{
		kind: operationKind(reader.ReadUint8()), include: Include(reader.ReadUint8()), key: view.ReadKey(&reader),
		snapshot: view.Snapshot{
			HeadOffset: readOffset(), Version: collection.ManifestVersion(reader.ReadUvarint()), BatchOffset: readOffset(), Batches: reader.ReadBytes(),
		},
		insertionOffsets: collection.OffsetRange{Start: readOffset(), End: readOffset()},
		deleteOffset:     readOffset(),
		skipCount:        int(min(reader.ReadUvarint(), maxRowCount)), limit: int(min(reader.ReadUvarint(), maxRowCount+1)) - 1,
		Selector: Selector{Filter: reader.ReadBytes()},
	}
	if hasIDs, idCount := reader.ReadBool(), reader.ReadCount(); hasIDs {
		op.IDs = make([][]byte, idCount)
		for index := range op.IDs {
			op.IDs[index] = reader.ReadBytes()
		}
	}
	op.vectors = make([][]float32, reader.ReadCount())
	for index := range op.vectors {
		op.vectors[index] = wire.CastFromBytes[float32](reader.ReadBytes())
	}
	if reader.Err() != nil || reader.Len() > 0 || op.kind < kindSearch || op.kind > kindLoad {
		return operation{}, errcode.Errorf(errcode.Internal, "malformed query operation: kind=%d, length=%d", op.kind, len(body))
	}
	return op, nil
}

// encodeAnswer returns: uint8 tier, uvarint count, uvarint list count, length-prefixed lists.
func encodeAnswer(answered *answer) []byte {
	const maxUvarintBytes = 10
	body := make([]byte, 0, 1+(2+len(answered.lists))*maxUvarintBytes+answered.getSizeBytes())
	body = wire.AppendUvarint(append(body, byte(answered.tier)), uint64(answered.count))
	body = wire.AppendUvarint(body, uint64(len(answered.lists)))
	for _, list := range answered.lists {
		body = wire.AppendBytes(body, list)
	}
	return body
}

// decodeAnswer returns an answer that aliases body.
func decodeAnswer(body []byte) (answer, error) {
	reader := wire.NewReader(body)
	answered := answer{tier: Tier(reader.ReadUint8()), count: int(reader.ReadUvarint()), lists: make([]table.Rows, reader.ReadCount())}
	for index := range answered.lists {
		answered.lists[index] = reader.ReadBytes()
	}
	if reader.Err() != nil || answered.tier >= view.TierCount {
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

// getListCount returns the number of row lists in the operation's answer.
func (op *operation) getListCount() int {
	if op.kind == kindGet {
		return 1
	}
	return len(op.vectors)
}

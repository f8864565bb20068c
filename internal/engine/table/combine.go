package table

import (
	"bytes"
	"hash/maphash"

	"github.com/nerola/logvec/internal/engine/record"
)

// minCombinedRowBytes is the inherited size from which consecutive merges into one row are combined. Each
// merge copies the row, so without this a small request that repeats one ID would cost its record count
// times the size of the row. For a smaller row, they are combined once the group has written it. See journal/decisions/record-growth.md.
const minCombinedRowBytes = 4 << 10

// maxCombinedMetadataBytes bounds the metadata that a compaction combines at once. It shares each operand, so a
// combination is its only copy.
const maxCombinedMetadataBytes = 16 << 20

func getInheritedSize(current *record.Record) int {
	return 4*len(current.Vector) + len(current.Document) + len(current.URI) + len(current.Metadata)
}

// deferMerge combines the merge at firstIndex, whose ID is present, with the merges that follow it before any
// delete of that ID. The last of them gets the combined operand, and the others lose their effect. It returns
// false if no merge follows. With keepsHistory, each batch's result is readable, so only one batch is combined.
func (s *scratch) deferMerge(firstIndex int, keepsHistory, isCompaction bool) bool {
	if len(s.successors) == 0 {
		s.linkOperations()
	}
	first := &s.operations[firstIndex]
	var operands []*record.Record
	last, metadataBytes := first, len(first.operand.Metadata)
	for index := s.successors[firstIndex]; index != 0 && !first.isCombined; index = s.successors[index] {
		next := &s.operations[index]
		effect := record.GetEffect(next.operation, true)
		if effect == record.EffectRemove || !bytes.Equal(next.operand.ID, first.operand.ID) || (keepsHistory && next.batchOffset != first.batchOffset) {
			break
		}
		if effect == record.EffectReplace {
			if metadataBytes += len(next.operand.Metadata); isCompaction && metadataBytes > maxCombinedMetadataBytes {
				break
			}
			// An add has no effect, because the ID stays present.
			operands, last.operation, last = append(operands, &last.operand), record.OperationAdd, next
		}
	}
	if last != first {
		last.operand, last.isCombined = record.CombineOperands(append(operands, &last.operand)), true
	}
	return last != first
}

// linkOperations sets successors to the index of each operation's next one with the same hash, or 0.
func (s *scratch) linkOperations() {
	s.successors = append(s.successors, make([]int, len(s.operations))...)
	laterIndexes := make(map[uint64]int, len(s.operations))
	for index := len(s.operations) - 1; index >= 0; index-- {
		hash := maphash.Bytes(idSeed, s.operations[index].operand.ID)
		s.successors[index], laterIndexes[hash] = laterIndexes[hash], index
	}
}

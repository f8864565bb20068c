package table

import (
	"hash/maphash"

	"github.com/nerola/logvec/internal/engine/vector"
)

// prefetchReplacedRows requests the memory that the first operations will read in the newest memtable. A lookup is a chain of
// four cache misses, so this takes one step for all operations at a time.
func (v *version) prefetchReplacedRows(operations []stagedOperation) {
	const maxOperationCount, idAndMetadataBytes = 64, 128
	if len(v.parts) == v.segmentCount {
		return
	}
	m := v.parts[len(v.parts)-1].memtable
	hashes, rows := make([]uint64, 0, maxOperationCount), make([]uint32, 0, maxOperationCount)
	mask := uint64(len(m.ids.buckets) - 1)
	for index := range min(len(operations), maxOperationCount) {
		hashes = append(hashes, maphash.Bytes(idSeed, operations[index].operand.ID))
		vector.Prefetch(m.ids.buckets[hashes[index]&mask:][:1])
	}
	for _, hash := range hashes {
		if next := m.ids.buckets[hash&mask].Load(); next != 0 {
			vector.Prefetch(m.ids.entries[next-1 : next])
		}
	}
	for _, hash := range hashes {
		for row := range m.ids.iterateRows(hash, len(m.rows)) {
			rows = append(rows, row)
			vector.Prefetch(m.rows[row : row+1])
			break
		}
	}
	for _, row := range rows {
		stored := &m.rows[row]
		vector.Prefetch(m.arena[stored.block][stored.position:][:min(stored.getArenaBytes(), idAndMetadataBytes)])
	}
}

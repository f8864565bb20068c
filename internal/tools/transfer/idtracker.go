package transfer

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// ImportSummary counts the effects of the rows of an import. With SkipsExisting, RecordCount includes the records that
// the Destination already had.
type ImportSummary struct {
	// RecordCount is the number of distinct IDs that have not expired.
	RecordCount int64
	// ExpiredCount is the number of distinct IDs whose expiry time had passed when they were read.
	ExpiredCount int64
	// RepeatedCount is the number of rows with the ID of an earlier row.
	RepeatedCount int64
	// SkippedCount is the number of rows without an embedding.
	SkippedCount int64
}

func (s *ImportSummary) addSummary(other ImportSummary) {
	s.RecordCount, s.ExpiredCount = s.RecordCount+other.RecordCount, s.ExpiredCount+other.ExpiredCount
	s.RepeatedCount, s.SkippedCount = s.RepeatedCount+other.RepeatedCount, s.SkippedCount+other.SkippedCount
}

// idDigest has 96 bits, because two of a billion IDs have the same 64 bits in one import of 40.
type idDigest [12]byte

func computeIDDigest(id []byte) (digest idDigest) {
	binary.LittleEndian.PutUint64(digest[:], collection.HashRecordID(id))
	binary.LittleEndian.PutUint32(digest[8:], wire.ComputeChecksum(id))
	return digest
}

// batchRow is one record of a batch.
type batchRow struct {
	id        idDigest
	isExpired bool
	// lineIndex is its index in the chunk.
	lineIndex int
}

// idTracker has the ID of every earlier row, and whether its record has expired.
type idTracker map[idDigest]bool

// addRows returns the effects of rows. If options reject a repeated ID, it stops there, and returns that row too.
func (t idTracker) addRows(rows []batchRow, options *ImportOptions) (summary ImportSummary, rejected *batchRow) {
	countRecord := func(isExpired bool, change int64) {
		if isExpired {
			summary.ExpiredCount += change
		} else {
			summary.RecordCount += change
		}
	}
	for index, row := range rows {
		if wasExpired, isRepeated := t[row.id]; isRepeated {
			if options.RejectsRepeatedIDs {
				return summary, &rows[index]
			}
			if summary.RepeatedCount++; options.SkipsExisting && !wasExpired {
				continue
			}
			countRecord(wasExpired, -1)
		}
		t[row.id] = row.isExpired
		countRecord(row.isExpired, 1)
	}
	return summary, nil
}

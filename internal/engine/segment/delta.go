package segment

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The body of a delta segment is:
//
//	uint64 start offset
//	       the batches, as the log holds them
const deltaHeaderSize = 8

// WriteDelta writes the concatenated batches that start at startOffset as a delta segment. The caller
// sets Object, Position and Hashes of the returned entry.
func WriteDelta(output io.Writer, startOffset collection.Offset, batches []byte) (collection.Segment, error) {
	offsetCount, firstExpiry, err := measureBatches(batches)
	if err != nil {
		return collection.Segment{}, err
	}
	writer := acquireEnvelopeWriter(output)
	defer writer.releaseWriter()
	var header [deltaHeaderSize]byte
	binary.LittleEndian.PutUint64(header[:], uint64(startOffset))
	writer.writeBytes(header[:])
	writer.writeBytes(batches)
	return writer.finishSegment(collection.Segment{
		Kind:     collection.SegmentDelta,
		Offsets:  collection.OffsetRange{Start: startOffset, End: startOffset + offsetCount},
		RowCount: uint32(offsetCount), FirstExpiry: firstExpiry,
	})
}

// ReadDelta returns the batches of a delta segment whose bytes passed Verify. The result aliases data.
func ReadDelta(entry *collection.Segment, data []byte) ([]byte, error) {
	body, _, err := splitEnvelope(entry, data)
	if err != nil {
		return nil, err
	}
	if len(body) < deltaHeaderSize {
		return nil, newCorruptionError(entry, "delta body_size=%d", len(body))
	}
	startOffset, batches := collection.Offset(binary.LittleEndian.Uint64(body)), body[deltaHeaderSize:]
	offsetCount, _, err := measureBatches(batches)
	if errcode.GetCode(err) == errcode.NewerFormat {
		return nil, fmt.Errorf("object=%s position=%d: %w", entry.Object.FormatKey(), entry.Position, err)
	}
	if err != nil {
		return nil, newCorruptionError(entry, "%v", err)
	}
	if offsets := (collection.OffsetRange{Start: startOffset, End: startOffset + offsetCount}); offsets != entry.Offsets {
		return nil, newCorruptionError(entry, "offsets=%v, expected %v", offsets, entry.Offsets)
	}
	return batches, nil
}

func measureBatches(batches []byte) (offsetCount collection.Offset, firstExpiry collection.ExpirySecond, _ error) {
	for len(batches) > 0 {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil {
			return 0, 0, err
		}
		offsetCount += batch.GetOffsetCount()
		batches, firstExpiry = remaining, firstExpiry.SelectEarlier(batch.FirstExpiry)
	}
	return offsetCount, firstExpiry, nil
}

package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// copyLiveSegments writes a blob of size bytes that has segments, and zeros elsewhere. So it needs no other byte of
// the source, and copies no deleted data.
func copyLiveSegments(ctx context.Context, source objectstore.Store, segments []collection.Segment, size uint64, output *objectstore.BlobWriter) error {
	padOutput := func(position uint64) (err error) {
		for err == nil && uint64(output.GetSize()) < position {
			_, err = output.Write(zeroBytes[:min(uint64(len(zeroBytes)), position-uint64(output.GetSize()))])
		}
		return err
	}
	slices.SortFunc(segments, func(left, right collection.Segment) int { return cmp.Compare(left.Position, right.Position) })
	// data starts at dataPosition of the source.
	var data []byte
	var dataPosition uint64
	for _, entry := range segments {
		err := padOutput(entry.Position)
		for position, end := uint64(output.GetSize()), entry.Position+entry.Length; err == nil && position < end; position = uint64(output.GetSize()) {
			if position >= dataPosition+uint64(len(data)) {
				last := &segments[len(segments)-1]
				length := min(last.Position+last.Length-position, downloadChunkBytes)
				data, dataPosition = slices.Grow(data[:0], int(length))[:length], position
				// The damage may be after this segment.
				if err = objectstore.ReadBlobRange(ctx, source, entry.Object.FormatKey(), int64(position), data); verify.IsDamage(err) {
					data = data[:min(length, end-position)]
					err = objectstore.ReadBlobRange(ctx, source, entry.Object.FormatKey(), int64(position), data)
				}
			}
			if err == nil {
				_, err = output.Write(data[position-dataPosition : min(uint64(len(data)), end-dataPosition)])
			}
		}
		if err != nil {
			return markDamage(err)
		}
	}
	return padOutput(size)
}

var zeroBytes [64 << 10]byte

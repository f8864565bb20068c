package backup

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardimage"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// blobCopier fills the destination of a restore.
type blobCopier struct {
	source      objectstore.Store
	destination *restoreDestination
	// sourceBlobs has the sizes of the blobs in source. The others hold flushed tails, and are in destination.
	sourceBlobs map[collection.ObjectID]uint64
}

// copyVerifiedBlobs copies the blobs of a data shard, reads every segment back, and adds the totals to result.
func (c blobCopier) copyVerifiedBlobs(ctx context.Context, restored *shardImage, result *RestoreResult) error {
	for reusesBlobs := true; ; reusesBlobs = false {
		reusedBytes, err := c.copyBlobs(ctx, restored.collections, restored.originalBlobIDs, reusesBlobs)
		if err != nil {
			return err
		}
		report, err := verify.CheckCollections(ctx, c.destination, restored.collections.ListCollections())
		// An earlier run may have copied damage that was repaired since, or have omitted other collections.
		if err == nil && len(report.Damages) > 0 && reusedBytes > 0 {
			continue
		}
		result.CollectionCount, result.SegmentBytes = result.CollectionCount+report.CollectionCount, result.SegmentBytes+report.SegmentBytes
		result.ReusedBytes += reusedBytes
		return cmp.Or(err, markDamage(report.GetError()))
	}
}

// copyBlobs copies the blobs of the manifests of a shard. originalIDs is the result of its AdoptBlobs.
func (c blobCopier) copyBlobs(
	ctx context.Context, collections *shardimage.Image, originalIDs map[collection.ObjectID]collection.ObjectID, reusesBlobs bool,
) (reusedBytes int64, _ error) {
	segmentsByBlob := map[collection.ObjectID][]collection.Segment{}
	for _, info := range collections.ListCollections() {
		for _, entry := range info.Manifest.Segments {
			id := entry.Object
			entry.Object = cmp.Or(originalIDs[id], id)
			segmentsByBlob[id] = append(segmentsByBlob[id], entry)
		}
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(copyConcurrency)
	for id, size := range collections.ListBlobs() {
		if reusesBlobs && c.destination.earlierBlobSizes[id.FormatKey()] == int64(size) {
			reusedBytes += int64(size)
			continue
		}
		store, originalID := c.source, cmp.Or(originalIDs[id], id)
		if _, isInSource := c.sourceBlobs[originalID]; !isInSource {
			if store = c.destination; originalID == id {
				continue
			}
		}
		copies.Go(func() error {
			blob := objectstore.NewBlobWriter(ctx, c.destination, id.FormatKey())
			return cmp.Or(copyLiveSegments(ctx, store, segmentsByBlob[id], size, blob), blob.Close())
		})
	}
	return reusedBytes, copies.Wait()
}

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

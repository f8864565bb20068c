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
	source, destination objectstore.Store
	// sourceBlobs has the sizes of the blobs in source. The others hold flushed tails, and are in destination.
	sourceBlobs map[collection.ObjectID]uint64
}

// copyBlobs copies the blobs of the manifests of a shard. originalIDs is the result of its AdoptBlobs.
func (c blobCopier) copyBlobs(ctx context.Context, collections *shardimage.Image, originalIDs map[collection.ObjectID]collection.ObjectID) error {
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
	return copies.Wait()
}

// deleteShardBlobs deletes the flushed tails of a shard that the restored cluster lacks, after they were copied.
func deleteShardBlobs(ctx context.Context, destination objectstore.Store, shard uint32) error {
	keys, err := listKeys(ctx, destination, collection.FormatShardPrefix(shard))
	for index := 0; index < len(keys) && err == nil; index++ {
		err = destination.DeleteObject(ctx, keys[index])
	}
	return err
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

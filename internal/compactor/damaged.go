package compactor

import (
	"context"
	"errors"
	"fmt"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
)

// sourceKeySuffix names the object that records the former location of a damaged segment, for a repair from a replica of the
// bucket. The orphan sweep deletes it after its blob.
const sourceKeySuffix = ".source"

// moveDamagedSegments completes the failed moves out of packs whose purge is due. It copies each segment unchanged, with its
// original checksum, so reads still detect the damage.
//
// Invariant: the copy has every byte of the segment that the store holds. A response that fails the segment's checksum must
// therefore match the store's own checksum of the object.
func (r *jobRun) moveDamagedSegments(ctx context.Context) error {
	reader := objectstore.VerifiedReader{Store: r.config.Store}
	for index := range r.job.Inputs {
		input := &r.job.Inputs[index]
		if !input.IsPurgeDue || errcode.GetCode(input.Err) != errcode.Corruption {
			continue
		}
		segments, firstReplaced := (&segmentPlan{input: input, hashes: input.Hashes}).selectSegments()
		entry := segments[firstReplaced]
		data, err := reader.ReadBlobRange(ctx, entry.Object.FormatKey(), int64(entry.Position), int64(entry.Length))
		if err != nil {
			input.Err = fmt.Errorf("%w; the segment stays in its pack, because the object store does not confirm its bytes: %w", input.Err, err)
			continue
		}
		if segment.Verify(&entry, data) == nil {
			continue // The stored segment is intact, so a later attempt of the task succeeds.
		}
		if entry.Object, err = r.uploadDamagedSegment(ctx, input.ID, &entry, data); err != nil {
			return err
		}
		entry.Position, entry.Hashes = 0, input.Hashes
		r.output.Segments[index], input.Err = []collection.Segment{entry}, nil
	}
	return nil
}

// uploadDamagedSegment writes a blob of only this segment, which has no dead bytes and so keeps its key until a repair.
func (r *jobRun) uploadDamagedSegment(ctx context.Context, id collection.ID, source *collection.Segment, data []byte) (collection.ObjectID, error) {
	object := r.getObjectID(len(r.output.BlobSizes))
	r.output.BlobSizes = append(r.output.BlobSizes, source.Length)
	location := fmt.Sprintf("object=%s position=%d length=%d", source.Object.FormatKey(), source.Position, source.Length)
	blob := r.createOutputBlob(ctx, object)
	_, err := blob.Write(data)
	err = errors.Join(err, blob.Close(), uploadObserver{r.config.Store, r}.PutObject(ctx, object.FormatKey()+sourceKeySuffix, []byte(location+"\n")))
	if err != nil {
		return object, fmt.Errorf("upload damaged segment: key=%s: %w", object.FormatKey(), err)
	}
	r.config.Logger.Warn("copied a damaged segment out of a pack whose purge is due", "collection_id", id, "key", object.FormatKey(), "source", location)
	return object, nil
}

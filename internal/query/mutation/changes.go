package mutation

import (
	"context"
	"errors"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// maxChangeBytes bounds the log that is read for one changeSet. A link carries it in about a second.
const maxChangeBytes = 64 << 20

// A page of the log has the size of all previous ones within these limits, and ends with a whole batch.
const minPageBytes, maxPageBytes = 256 << 10, 16 << 20

const sliceHeaderBytes = 24

// changeSet maps each ID that a range of the log names to whether its last operation there is a write, not a delete.
type changeSet map[string]bool

// expiryMarker is no valid ID. It is in a changeSet whose range may have removed any record that has an expiry time.
const expiryMarker = ""

// visitBatches passes the batches of offsets to visit, and returns its first error. It returns errcode.StaleRead if
// the log no longer has them, or if they exceed maxBytes.
func visitBatches(
	ctx context.Context, shards *shardclient.Client, reference collection.Reference, offsets collection.OffsetRange,
	maxBytes int, visit func(*record.Batch) error,
) error {
	// The slot covers the transfer of a page and its memory. Its holder waits for nothing but the log.
	releaseSlot, hasLargeSlot := func() {}, false
	defer func() { releaseSlot() }()
	replaceSlot := func(isLarge bool) (err error) {
		releaseSlot()
		releaseSlot, err = overload.GetRequest(ctx).AcquireLogRead(ctx, isLarge)
		hasLargeSlot = isLarge
		return err
	}
	for readBytes := 0; offsets.Start < offsets.End; {
		request := shardproto.TailRequest{
			Reference: reference, Cursor: offsets.Start, EndOffset: offsets.End, MinHeadOffset: offsets.End,
			OmitManifest: true, IsHint: true, IsBulk: readBytes > 0, MaxBytes: min(max(readBytes, minPageBytes), maxPageBytes),
		}
		if readBytes == 0 {
			request.OnLargeReply = func() error { return replaceSlot(true) }
		}
		// A read keeps its large slot, so that under overload some reads finish instead of all missing their deadlines.
		if !hasLargeSlot {
			if err := replaceSlot(request.IsBulk); err != nil {
				return err
			}
		}
		tail, err := shards.ReadTail(ctx, request)
		if err != nil {
			return err
		}
		if readBytes += len(tail.Batches); tail.IsReset || readBytes > maxBytes {
			return errcode.Errorf(errcode.StaleRead, "the read token has expired: the log no longer has offset=%d", offsets.Start)
		}
		for remaining := tail.Batches; len(remaining) > 0; {
			var batch record.Batch
			if batch, remaining, err = record.ReadBatch(remaining); err == nil {
				err = visit(&batch)
			}
			if err != nil {
				return err
			}
		}
		offsets.Start = tail.Offsets.End
	}
	return nil
}

var errLoggedFilter = errors.New("the range has a logged filter")

// readChanges returns nil if the range is too long or unreadable, or has a client's logged filter, which may affect any ID.
func readChanges(ctx context.Context, shards *shardclient.Client, reference collection.Reference, offsets collection.OffsetRange) changeSet {
	changes := changeSet{}
	if visitBatches(ctx, shards, reference, offsets, maxChangeBytes, changes.addBatch) != nil {
		return nil
	}
	return changes
}

func (s changeSet) addBatch(batch *record.Batch) error {
	if filter.IsExpiry(batch.Filter) {
		s[expiryMarker] = false
	} else if batch.HasFilter() {
		return errLoggedFilter
	}
	for _, changed := range batch.IterateRecords() {
		s[string(changed.ID)] = record.GetEffect(batch.GetOperation(&changed), true) != record.EffectRemove
	}
	return nil
}

func (s changeSet) containsID(id []byte) bool {
	_, isChanged := s[string(id)]
	return isChanged
}

// estimateListBytes returns the memory of listWrittenIDs(nil).
func (s changeSet) estimateListBytes() (sizeBytes int) {
	for id, isWritten := range s {
		if isWritten {
			sizeBytes += sliceHeaderBytes + len(id)
		}
	}
	return sizeBytes
}

// listWrittenIDs returns the IDs that may be present after the range. If candidates is not nil, only those among it.
func (s changeSet) listWrittenIDs(candidates [][]byte) (ids [][]byte) {
	if candidates == nil {
		for id, isWritten := range s {
			if isWritten {
				ids = append(ids, []byte(id))
			}
		}
	}
	for _, id := range candidates {
		if s[string(id)] {
			ids = append(ids, id)
		}
	}
	return ids
}

package deletion

import (
	"context"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// maxChangeBytes bounds the log that is read for one changeSet. A link carries it in about a second.
const maxChangeBytes = 64 << 20

const sliceHeaderBytes = 24

// changeSet maps each ID that a range of the log names to whether its last operation there is a write, not a delete.
type changeSet map[string]bool

// readChanges returns nil if the range is too long or unreadable, or has a logged filter, which may affect any ID.
func readChanges(ctx context.Context, shards *shardclient.Client, reference collection.Reference, offsets collection.OffsetRange) changeSet {
	changes := changeSet{}
	for readBytes := 0; offsets.Start < offsets.End; {
		tail, err := shards.ReadTail(ctx, shardproto.TailRequest{
			Reference: reference, Cursor: offsets.Start, EndOffset: offsets.End, MinHeadOffset: offsets.End,
			OmitManifest: true, IsHint: true, IsBulk: readBytes > 0, MaxBytes: max(readBytes, 256<<10),
		})
		if readBytes += len(tail.Batches); err != nil || tail.IsReset || readBytes > maxChangeBytes || !changes.addBatches(tail.Batches) {
			return nil
		}
		offsets.Start = tail.Offsets.End
	}
	return changes
}

func (s changeSet) addBatches(batches []byte) (isListed bool) {
	for len(batches) > 0 {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil || batch.HasFilter() {
			return false
		}
		isWrite := record.GetEffect(batch.Operation, true) != record.EffectRemove
		for _, changed := range batch.IterateRecords() {
			s[string(changed.ID)] = isWrite
		}
		batches = remaining
	}
	return true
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

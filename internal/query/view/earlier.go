package view

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/excerpt"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// maxExcerptCount is the number of searches of excerpts after which a view loads. Fewer do not pay for the download.
const maxExcerptCount = 4

// LoadEarlierTable returns a new table with the view's rows before offset, for lookups, filters and changes. The caller closes it.
// It returns errcode.StaleRead once an indexed or delta segment has a later write. If the view's segments were split,
// it returns errcode.Fenced and retires the view, so that the partitions answer after the next barrier.
func (v *View) LoadEarlierTable(ctx context.Context, offset collection.Offset) (*table.Table, error) {
	var rows *table.Table
	err := v.visitLogPages(ctx, offset, func(tail *shardproto.Tail) (err error) {
		if tail.IsReset && tail.PartitionBits > v.key.Hashes.Bits {
			v.retireView()
			return v.NewSplitError(&State{PartitionBits: tail.PartitionBits})
		}
		if rows == nil {
			config := v.makeTemporaryConfig(tail)
			config.IsLookupOnly, config.KeepsDeletions = true, true
			rows = table.New(config)
		}
		if tail.IsReset {
			err = rows.ApplyManifest(ctx, tail.Manifest)
		}
		if err == nil {
			err = rows.ApplyBatches(ctx, tail.Offsets.Start, tail.Batches)
		}
		return v.ConvertTableError(err)
	})
	if err != nil && rows != nil {
		rows.Close()
		return nil, err
	}
	return rows, err
}

// HasUncachedSegment reports whether LoadEarlierTable may need the object store.
func (v *View) HasUncachedSegment(ctx context.Context) (bool, error) {
	tail, err := v.cache.config.Shards.ReadTail(ctx, shardproto.TailRequest{
		Reference: v.key.Collection, Hashes: v.key.Hashes, StartAtManifest: true, OmitManifest: true, OmitBatches: true, IsHint: true, IsBulk: true,
	})
	if err != nil || tail.Manifest == nil {
		return false, err
	}
	return slices.ContainsFunc(tail.Manifest.SelectSegments(v.key.Hashes), func(entry collection.Segment) bool {
		return !v.cache.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length))
	}), nil
}

// ReadExcerptSource returns the manifest and the log of the view before offset, and does not load it. It fails like
// LoadEarlierTable, and with segment.ErrNoExcerpt if that log is too long.
func (v *View) ReadExcerptSource(ctx context.Context, offset collection.Offset) (source excerpt.Source, err error) {
	err = v.visitLogPages(ctx, offset, func(tail *shardproto.Tail) error {
		if tail.IsReset {
			source = excerpt.Source{Config: v.makeTemporaryConfig(tail), Manifest: tail.Manifest}
		}
		if source.Manifest == nil || len(source.Batches)+len(tail.Batches) > excerpt.MaxUnindexedBytes {
			return segment.ErrNoExcerpt
		}
		source.Batches = append(source.Batches, tail.Batches...)
		return nil
	})
	return source, err
}

// RecordExcerptSearch follows a search of excerpts. From maxExcerptCount on, it loads the view in the background.
func (v *View) RecordExcerptSearch() {
	if v.excerptCount.Add(1) >= maxExcerptCount && !v.IsServing() && !v.isBarrierBusy() {
		v.startPinnedTask(func(ctx context.Context) { _, _ = v.Synchronize(ctx) }) // A later query repeats it.
	}
}

func (v *View) makeTemporaryConfig(tail *shardproto.Tail) table.Config {
	return table.Config{
		Space: tail.Space, Dimension: tail.Dimension, Hashes: v.key.Hashes,
		Fetcher:   table.CacheFetcher{Cache: v.cache.config.Blobs, IsSecondary: v.isSecondary},
		Scheduler: v.cache.config.Scheduler, Tenant: v.key.Collection.Tenant,
	}
}

// visitLogPages passes the manifest, and the pages of the log from it up to offset, to visit.
func (v *View) visitLogPages(ctx context.Context, offset collection.Offset, visit func(*shardproto.Tail) error) error {
	request := shardproto.TailRequest{
		Reference: v.key.Collection, Hashes: v.key.Hashes, StartAtManifest: true, OmitManifest: true,
		EndOffset: offset, MinHeadOffset: offset, IsHint: true, IsBulk: true, OmitBatches: offset == 0,
	}
	for request.StartAtManifest || request.Cursor < offset {
		tail, err := v.cache.config.Shards.ReadTail(ctx, request)
		if err != nil {
			return err
		}
		if tail.IsReset && tail.CompactedOffset > offset {
			return errcode.Errorf(errcode.StaleRead,
				"the read token has expired: its offset=%d is below compacted_offset=%d", offset, tail.CompactedOffset)
		}
		if tail.Offsets.End > offset {
			return errcode.Errorf(errcode.InvalidArgument, "read_token=%d is not from this collection", offset+1)
		}
		if err := visit(&tail); err != nil {
			return err
		}
		request.StartAtManifest, request.Cursor = false, tail.Offsets.End
	}
	return nil
}

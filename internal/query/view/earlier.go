package view

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// LoadEarlierTable returns a new table with the view's rows before offset, for lookups, filters and changes. The caller closes it.
// It returns errcode.StaleRead once an indexed or delta segment has a later write.
func (v *View) LoadEarlierTable(ctx context.Context, offset collection.Offset) (_ *table.Table, err error) {
	request := shardproto.TailRequest{
		Reference: v.key.Collection, Hashes: v.key.Hashes, StartAtManifest: true, OmitManifest: true,
		EndOffset: offset, MinHeadOffset: offset, IsHint: true, IsBulk: true, OmitBatches: offset == 0,
	}
	var rows *table.Table
	defer func() {
		if err != nil && rows != nil {
			rows.Close()
		}
	}()
	for rows == nil || rows.GetOffset() < offset {
		tail, err := v.cache.config.Shards.ReadTail(ctx, request)
		if err != nil {
			return nil, err
		}
		if tail.IsReset && tail.CompactedOffset > offset {
			return nil, errcode.Errorf(errcode.StaleRead,
				"the read token has expired: its offset=%d is below compacted_offset=%d", offset, tail.CompactedOffset)
		}
		if tail.Offsets.End > offset {
			return nil, errcode.Errorf(errcode.InvalidArgument, "read_token=%d is not from this collection", offset+1)
		}
		if rows == nil {
			rows = table.New(table.Config{
				Space: tail.Space, Dimension: tail.Dimension, Hashes: v.key.Hashes, IsLookupOnly: true, KeepsDeletions: true,
				Fetcher:   table.CacheFetcher{Cache: v.cache.config.Blobs, IsSecondary: v.isSecondary},
				Scheduler: v.cache.config.Scheduler, Tenant: v.key.Collection.Tenant,
			})
		}
		if tail.IsReset {
			err = rows.ApplyManifest(ctx, tail.Manifest)
		}
		if err == nil {
			err = rows.ApplyBatches(ctx, tail.Offsets.Start, tail.Batches)
		}
		if err != nil {
			return nil, v.ConvertTableError(err)
		}
		request.StartAtManifest, request.Cursor = false, tail.Offsets.End
	}
	return rows, nil
}

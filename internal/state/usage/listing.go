package usage

import (
	"context"

	"github.com/nerola/logvec/internal/platform/wire"
)

// ListRequest selects up to Limit records in key order. All its bounds are inclusive.
type ListRequest struct {
	FirstKey          Key
	LastNameHash      uint64
	FirstDay, LastDay Day
	Limit             int
}

// ListRecords reads each shard linearizably. It fails if one of the shards that the page needs is unavailable.
func (m *Meter) ListRecords(ctx context.Context, request ListRequest) (records []Record, _ error) {
	lastShardID := selectShard(m.log, request.LastNameHash)
	for shardID := selectShard(m.log, request.FirstKey.NameHash); shardID <= lastShardID && request.Limit > 0; shardID++ {
		var page []Record
		body, err := m.log.ReadBulk(ctx, getAddress(shardID, readRecords), wire.Marshal(request))
		if err == nil {
			err = wire.Unmarshal(body, &page)
		}
		if err != nil {
			return nil, err
		}
		records, request.Limit = append(records, page...), request.Limit-len(page)
	}
	return records, nil
}

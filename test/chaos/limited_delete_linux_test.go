package chaos

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// checkLimitedDeletes adds groups of records until ctx ends, and removes each group with concurrent deletes that have a
// limit. A delete that removes fewer records than its limit must leave none, and no record may be counted twice.
func (c *cluster) checkLimitedDeletes(ctx context.Context, apis []nodetest.API, path string) {
	const groupSize, limit = 100, 7
	checkedCount := 0
	for group := 0; clock.SleepFor(ctx, 3*pollInterval); group++ {
		ids, vectors := createRecords(group*groupSize, groupSize)
		filter := nodetest.Object{"group": group}
		body := nodetest.Object{"ids": ids, "embeddings": vectors, "metadatas": slices.Repeat([]nodetest.Object{filter}, groupSize)}
		if _, err := apis[group%len(apis)].SendRequest(ctx, http.MethodPost, path+"/add", body, nil); err != nil {
			continue
		}
		var deletedCount, failureCount atomic.Int64
		var clients sync.WaitGroup
		for _, api := range slices.Concat(apis, apis) {
			clients.Go(func() {
				count, remainingIDs, err := deleteUntilEmpty(ctx, api, path, filter, limit)
				if deletedCount.Add(int64(count)); err != nil {
					failureCount.Add(1)
				} else if len(remainingIDs) > 0 {
					c.t.Errorf("a delete removed fewer than limit=%d records, but left ids=%v", limit, remainingIDs)
				}
			})
		}
		clients.Wait()
		if checkedCount++; deletedCount.Load() > groupSize || deletedCount.Load() < groupSize && failureCount.Load() == 0 {
			c.t.Errorf("deletes of group=%d report deleted_count=%d, expected %d", group, deletedCount.Load(), groupSize)
		}
	}
	c.logEvent("limited_delete_groups=%d", checkedCount)
}

func deleteUntilEmpty(ctx context.Context, api nodetest.API, path string, filter nodetest.Object, limit int) (deletedCount int, remainingIDs []string, err error) {
	var answer struct {
		Deleted int
		IDs     []string
	}
	for answer.Deleted = limit; answer.Deleted == limit; deletedCount += answer.Deleted {
		if _, err := api.SendRequest(ctx, http.MethodPost, path+"/delete", nodetest.Object{"where": filter, "limit": limit}, &answer); err != nil {
			return deletedCount, nil, fmt.Errorf("delete: %w", err)
		}
	}
	_, err = api.SendRequest(ctx, http.MethodPost, path+"/get", nodetest.Object{"where": filter}, &answer)
	return deletedCount, answer.IDs, err
}

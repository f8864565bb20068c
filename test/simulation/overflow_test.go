package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// overflowBacklogRecords is the highest backlog limit that overflowBacklog exceeds.
const overflowBacklogRecords = 200

// overflowBacklog sends more concurrent writes than may wait at the backlog limit, while no flush succeeds. It runs
// once per seed. Each write has one record of its own, which shows whether it was applied.
func (f *fault) overflowBacklog() {
	const writeCount = 40
	if f.Policy.MaxBacklogRecords > overflowBacklogRecords || f.hasOverflowed.Swap(true) {
		return
	}
	var created struct{ ID string }
	if _, err := f.getAPI(f.random).SendRequest(f.ctx, http.MethodPost, nodetest.DefaultCollectionsPath, jsonObject{"name": "overflow"}, &created); err != nil {
		return
	}
	f.recordFault()
	path, statuses := nodetest.DefaultCollectionsPath+"/"+created.ID, make([]int, writeCount)
	f.store.failurePercent.Store(100)
	var writes sync.WaitGroup
	for index := range statuses {
		ids := []string{fmt.Sprint("write-", index)}
		for len(ids) <= overflowBacklogRecords/2 {
			ids = append(ids, fmt.Sprint(len(ids)))
		}
		writes.Go(func() {
			body := jsonObject{"ids": ids, "embeddings": slices.Repeat([][]int{{1, 0}}, len(ids))}
			statuses[index], _ = f.getAPI(f.random).SendRequest(f.t.Context(), http.MethodPost, path+"/upsert", body, nil)
		})
	}
	clock.SleepFor(f.ctx, f.duration)
	f.store.failurePercent.Store(0)
	writes.Wait()
	f.auditOverflow = func() error {
		var answer struct{ IDs []string }
		if _, err := f.getAPI(f.random).SendRequest(f.t.Context(), http.MethodPost, path+"/get", jsonObject{}, &answer); err != nil {
			return err
		}
		for index, status := range statuses {
			isApplied := slices.Contains(answer.IDs, fmt.Sprint("write-", index))
			if status != 0 && status != http.StatusGatewayTimeout && isApplied != (status == http.StatusOK) {
				f.reportViolation("a write at the backlog limit has status=%d and is_applied=%t", status, isApplied)
			}
		}
		return nil
	}
}

package simulation

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"
)

// A consumer of the change feed keeps a copy of the model's collection.
var _ = registerOperation(operation{
	name: "feed", percent: 50, effects: []string{"feed comparisons"}, counters: []string{"deletion in a feed"},
	startOnModel: func(m *modelClient) workload {
		feed := &feedCopy{model: m}
		return workload{stepWeight: 4, runStep: feed.compareWithModel, returnToPoint: func(recoveryPoint) error {
			feed.expiryTime = time.Time{} // The cursor stays, so the consumer also sends one of the lost period.
			return nil
		}}
	},
})

// feedCopy is what a consumer of the change feed holds.
type feedCopy struct {
	model *modelClient
	// cursor belongs to collectionID.
	cursor, collectionID string
	// expiryTime is the earliest time at which cursor may be refused.
	expiryTime time.Time
	rows       map[string]modelRow
}

// compareWithModel reads some pages, so that writes also occur between two pages, and compares the copy after the last one.
func (f *feedCopy) compareWithModel() error {
	m := f.model
	if f.collectionID != m.getCollectionID() {
		f.cursor, f.collectionID = "", m.getCollectionID()
	}
	for range 1 + m.random.IntN(4) {
		startTime := time.Now()
		if hasMore, err := f.readPage(); err != nil {
			return err
		} else if !hasMore {
			compareIDs := func(left, right modelRow) int { return cmp.Compare(left.id, right.id) }
			rows := slices.DeleteFunc(slices.SortedFunc(maps.Values(f.rows), compareIDs), func(row modelRow) bool { return isExpiringID(row.id) })
			m.cluster.counters.addCount("feed comparisons", 1)
			m.requireRows("change feed", rows, slices.SortedFunc(slices.Values(m.rows), compareIDs))
			m.compareLifetimes(slices.Collect(maps.Keys(f.rows)), startTime)
			break
		}
	}
	return nil
}

func (f *feedCopy) readPage() (hasMore bool, _ error) {
	m := f.model
	var answer struct {
		rowsAnswer
		DeletedIDs []string `json:"deleted_ids"`
		NextCursor string   `json:"next_cursor"`
		HasMore    bool     `json:"has_more"`
	}
	body, startTime := jsonObject{"cursor": f.cursor, "limit": 1 + m.random.IntN(max(m.idCount, 8)), "include": modelColumns}, time.Now()
	status, err := m.cluster.getAPI(m.random).SendRequest(context.Background(), http.MethodPost, m.path+"/changes", body, &answer)
	switch {
	case status == http.StatusGone && time.Now().After(f.expiryTime):
		f.cursor = ""
		return false, err
	case err != nil:
		return false, m.classifyError(status, err)
	case f.cursor == "":
		f.rows = map[string]modelRow{}
	}
	for index, id := range answer.IDs {
		f.rows[id] = answer.getRow(index)
	}
	for _, id := range answer.DeletedIDs {
		delete(f.rows, id)
	}
	m.cluster.counters.addCount("deletion in a feed", len(answer.DeletedIDs))
	f.cursor = answer.NextCursor
	if !answer.HasMore { // A cursor that lags can expire earlier, for the purge age.
		f.expiryTime = startTime.Add(min(time.Hour, m.cluster.Policy.PurgeAge/2))
	}
	return answer.HasMore, nil
}

package simulation

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"
)

var feedCounters = []string{"feed comparisons", "deletion in a feed", "feed page success"}

// feedCopy is what a consumer of the change feed holds.
type feedCopy struct {
	cursor string
	// expiryTime is the earliest time at which cursor may be refused.
	expiryTime time.Time
	rows       map[string]modelRow
}

// compareFeed reads some pages, so that writes also occur between two pages, and compares the copy after the last one.
func (m *modelClient) compareFeed() error {
	for range 1 + m.random.IntN(4) {
		if hasMore, err := m.readFeedPage(); err != nil {
			return err
		} else if !hasMore {
			compareIDs := func(left, right modelRow) int { return cmp.Compare(left.id, right.id) }
			m.cluster.counters.addCount("feed comparisons", 1)
			m.requireRows("change feed", slices.SortedFunc(maps.Values(m.feed.rows), compareIDs), slices.SortedFunc(slices.Values(m.rows), compareIDs))
			break
		}
	}
	return nil
}

func (m *modelClient) readFeedPage() (hasMore bool, _ error) {
	var answer struct {
		rowsAnswer
		DeletedIDs []string `json:"deleted_ids"`
		NextCursor string   `json:"next_cursor"`
		HasMore    bool     `json:"has_more"`
	}
	body, startTime := jsonObject{"cursor": m.feed.cursor, "limit": 1 + m.random.IntN(m.idCount), "include": modelColumns}, time.Now()
	status, err := m.cluster.getAPI(m.random).SendRequest(context.Background(), http.MethodPost, m.path+"/changes", body, &answer)
	switch {
	case status == http.StatusGone && time.Now().After(m.feed.expiryTime):
		m.feed.cursor = ""
		return false, err
	case status == http.StatusNotImplemented && m.cluster.HasUpgrade:
		return false, err
	case err != nil:
		return false, m.classifyError(status, err)
	case m.feed.cursor == "":
		m.feed.rows = map[string]modelRow{}
	}
	for _, row := range answer.convertToRows() {
		m.feed.rows[row.id] = row
	}
	for _, id := range answer.DeletedIDs {
		delete(m.feed.rows, id)
	}
	m.cluster.counters.addCount("deletion in a feed", len(answer.DeletedIDs))
	m.feed.cursor = answer.NextCursor
	if !answer.HasMore { // A cursor that lags can expire earlier, for the purge age.
		m.feed.expiryTime = startTime.Add(min(time.Hour, m.cluster.Policy.PurgeAge/2))
	}
	return answer.HasMore, nil
}

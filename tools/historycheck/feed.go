package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the consumers of change feeds, for the lane, lineage and expiry workloads.

const (
	maxFeedPageLength = 20000
	// maxConsumerPause spans several flushes and merges.
	maxConsumerPause = 16 * time.Second
)

// feedPage has the fields that a page of changes adds to those of a get.
type feedPage struct {
	DeletedIDs []string `json:"deleted_ids"`
	NextCursor string   `json:"next_cursor"`
	HasMore    bool     `json:"has_more"`
}

// feedCopy is a consumer's copy of one collection. The zero value starts a feed.
type feedCopy[Record any] struct {
	records map[string]Record
	cursor  string
	// currentTime is the start of the feed's first request, or of the last one that returned has_more=false.
	currentTime int64
}

func (f *feedCopy[Record]) buildRequest(limit int, include ...string) object {
	body := object{"limit": limit, "include": append([]string{}, include...)}
	if f.cursor != "" {
		body["cursor"] = f.cursor
	}
	return body
}

// applyPage stores records[i] under ids[i]. It sets o.Violation if the page exceeds o.Limit, repeats an ID or has no cursor.
func (f *feedCopy[Record]) applyPage(o *Operation, page feedPage, ids []string, records []Record) {
	allIDs := slices.Sorted(slices.Values(slices.Concat(ids, page.DeletedIDs)))
	if uniqueCount := len(slices.Compact(allIDs)); len(allIDs) > o.Limit || uniqueCount != len(allIDs) || page.NextCursor == "" {
		o.setViolation("invalid_feed_page", "id_count=%d unique_count=%d next_cursor=%q", len(allIDs), uniqueCount, page.NextCursor)
	}
	if f.cursor == "" {
		f.records = map[string]Record{}
	}
	if f.cursor == "" || !page.HasMore {
		f.currentTime = o.Start
	}
	for _, id := range page.DeletedIDs {
		delete(f.records, id)
	}
	for index, id := range ids {
		f.records[id] = records[index]
	}
	f.cursor = page.NextCursor
}

// resetAfterFailure starts the feed again after a violation or a 410, which it permits only beyond cursorAge.
func (f *feedCopy[Record]) resetAfterFailure(o *Operation, cursorAge time.Duration) {
	if lag := time.Duration(o.End - f.currentTime); o.Status == 410 {
		if o.ExpectedStatus = o.Status; lag < cursorAge || f.cursor == "" && time.Duration(o.End-o.Start) < cursorAge {
			o.setViolation("early_cursor_expiry", "cursor=%q lag=%v, expected at least %v", f.cursor, lag, cursorAge)
		}
	}
	if o.Status == 410 || o.Malformed != "" {
		*f = feedCopy[Record]{}
	}
}

// getCursorAge returns a lower bound of a cursor's validity, because --recycle-age is at most half of --purge-age.
func (w *workload) getCursorAge() time.Duration { return min(time.Hour, w.recycleAge) }

// compareLaneCopy returns "" if records has exactly the records of state for the lane laneIndex.
func compareLaneCopy(state *laneState, laneIndex int, records map[string]laneCopyRow) string {
	var rows []laneRow
	for _, row := range records {
		if row.laneIndex == laneIndex {
			rows = append(rows, row.laneRow)
		}
	}
	if mismatch := compareRecords(state, rows); mismatch != "" || len(rows) != state.rowCount {
		return fmt.Sprintf("the copy has row_count=%d, expected %d; %s", len(rows), state.rowCount, mismatch)
	}
	return ""
}

type laneCopyRow struct {
	laneRow
	laneIndex int
}

// readLaneChanges applies one page from a random endpoint, and reports whether it was the last. The records of every
// page, and the whole copy after a last page, must equal one state of each lane that was possible during the request.
func (w *workload) readLaneChanges(c *laneCollection, consumer *feedCopy[laneCopyRow]) (o *Operation, isLast bool) {
	o = w.createOperation(c.name, "lane", -1, "changes", rand.IntN(len(w.endpoints)))
	defer w.recordOperation(o)
	defer consumer.resetAfterFailure(o, w.getCursorAge())
	if o.Limit = min(maxFeedPageLength, c.rowLimit); rand.IntN(2) == 0 {
		o.Limit = selectSize(o.Limit)
	}
	include := []string{"documents", "metadatas"}
	if o.Limit < 1000 {
		include = append(include, "embeddings")
	}
	var response struct {
		laneResponse
		feedPage
	}
	oldestStates := c.getOldestStates()
	if !w.sendRequest(o, "POST", "/"+c.id+"/changes", consumer.buildRequest(o.Limit, include...), &response) {
		return o, false
	}
	candidates, rows := c.listCandidates(oldestStates), w.decodeLaneRows(c, o, response.laneResponse)
	var ids []string
	var records []laneCopyRow
	for laneIndex := range rows {
		for _, row := range rows[laneIndex] {
			ids, records = append(ids, formatLaneID(laneIndex, row.index)), append(records, laneCopyRow{row, laneIndex})
		}
	}
	consumer.applyPage(o, response.feedPage, ids, records)
	for laneIndex := 0; laneIndex < len(c.lanes) && o.Malformed == ""; laneIndex++ {
		c.lanes[laneIndex].selectStates(o, candidates[laneIndex], func(state *laneState) string {
			if response.HasMore {
				return compareRecords(state, rows[laneIndex])
			}
			return compareLaneCopy(state, laneIndex, consumer.records)
		})
	}
	return o, !response.HasMore
}

// startLaneConsumers starts one consumer that keeps up, one that pauses, and one that also starts its feed again.
func (w *workload) startLaneConsumers(ctx context.Context, c *laneCollection) {
	for index, maxPause := range []time.Duration{time.Second, maxConsumerPause, maxConsumerPause / 4} {
		consumer := &feedCopy[laneCopyRow]{}
		c.consumers = append(c.consumers, consumer)
		w.clients.Go(func() {
			for ctx.Err() == nil {
				o, isLast := w.readLaneChanges(c, consumer)
				if index == 2 && isLast && rand.IntN(4) == 0 {
					*consumer = feedCopy[laneCopyRow]{}
				}
				if !o.isSuccess() {
					time.Sleep(100 * time.Millisecond)
				} else if isLast || rand.IntN(20) == 0 {
					select {
					case <-ctx.Done():
					case <-time.After(rand.N(maxPause)):
					}
				}
			}
		})
	}
}

// drainLaneFeed reports whether it has reached a last page before the first failed request and the deadline.
func (w *workload) drainLaneFeed(c *laneCollection, consumer *feedCopy[laneCopyRow], deadline time.Time) bool {
	for {
		if o, isLast := w.readLaneChanges(c, consumer); isLast || !o.isSuccess() || time.Now().After(deadline) {
			return isLast
		}
	}
}

// verifyFeed updates the consumer of target and compares its copy. A collection with a new ID must refuse the old cursor.
func (l *lineageClient) verifyFeed(target *lineageCopy) {
	path := l.getCollectionPath(target.id) + "/changes"
	if target.consumedID != target.id {
		if target.consumer != nil && target.consumer.cursor != "" && !l.isStopped {
			o := l.settleRequest("changes", "POST", path, target.consumer.buildRequest(1), nil)
			o.ExpectedStatus = 400
			l.finishOperation(o)
		}
		target.consumedID, target.consumer = target.id, &feedCopy[Row]{}
	}
	for consumer, isLast := target.consumer, false; !isLast && !l.isStopped; {
		var response struct {
			getResponse
			feedPage
		}
		limit := 1 + rand.IntN(lineagePageLength)
		o := l.settleRequest("changes", "POST", path, consumer.buildRequest(limit, "embeddings", "documents", "metadatas"), &response)
		if o.Limit = limit; o.isSuccess() {
			if rows := l.decodeRows(o, response.getResponse); o.Malformed == "" {
				consumer.applyPage(o, response.feedPage, response.IDs, rows)
			}
			isLast = !response.HasMore
		}
		if isLast && o.Malformed == "" {
			index := slices.IndexFunc(target.rows, func(row Row) bool { return consumer.records[formatID("lineage", 0, row.Index)] != row })
			if index >= 0 || len(consumer.records) != len(target.rows) {
				o.setViolation("lineage_feed_mismatch", "row_count=%d, expected %d; first_different_row=%d", len(consumer.records), len(target.rows), index)
			}
		}
		consumer.resetAfterFailure(o, l.getCursorAge())
		l.finishOperation(o)
	}
}

// readExpiryChanges applies one page. After a last page, the presence of the record key in the copy counts as a read.
func (w *workload) readExpiryChanges(collectionID string, key int, record *expiringRecord, consumer *feedCopy[string]) {
	o := w.createOperation("expiry", "expiry", key, "changes", rand.IntN(len(w.endpoints)))
	o.Limit = maxFeedPageLength
	var response struct {
		IDs []string
		feedPage
	}
	if w.sendRequest(o, "POST", "/"+collectionID+"/changes", consumer.buildRequest(o.Limit), &response) {
		if consumer.applyPage(o, response.feedPage, response.IDs, response.IDs); !response.HasMore {
			record.observePresence(o, consumer.records[formatID(o.Workload, key, 0)] != "")
		}
	}
	consumer.resetAfterFailure(o, w.getCursorAge())
	w.recordOperation(o)
}

package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
)

// This file has the requests and checks of grouped counts, ordered gets, cursors and the search route.

const (
	// scannedBlockCount is the number of consecutive blocks, from Operation.Label, that one cursor scan selects.
	scannedBlockCount = 10
	orderedPageLength = 1500
)

type countResponse struct {
	Count  int
	Groups []struct{ Value, Count int }
}

// decodeCounts stores the group null under the value 0.
func decodeCounts(o *Operation, response countResponse) {
	o.RowCount, o.Counts = response.Count, map[int]int{}
	sum := 0
	for index, group := range response.Groups {
		if index > 0 && group.Count > response.Groups[index-1].Count || o.Counts[group.Value] != 0 {
			o.setViolation("invalid_groups", "group %d is duplicated or unsorted: %v", index, response.Groups)
		}
		o.Counts[group.Value], sum = group.Count, sum+group.Count
	}
	if o.Kind == "count_groups" && sum != response.Count {
		o.setViolation("invalid_groups", "count=%d, but the sum of the groups is %d", response.Count, sum)
	}
}

func (r *recorder) sendCount(o *Operation, collectionID string, body object) {
	var response countResponse
	if r.sendRequest(o, "POST", "/"+collectionID+"/count", body, &response) {
		decodeCounts(o, response)
	}
}

// countOrSortGroup sends a filtered count, a count by label, or a get in descending order of the label.
func (w *workload) countOrSortGroup(c *collection, endpoint int) *Operation {
	kind := []string{"count", "count_groups", "get_ordered"}[rand.IntN(3)]
	o := w.createOperation(c.name, "group", c.groups.selectKey(false), kind, endpoint)
	switch kind {
	case "count":
		o.Label = rand.Int64N(3)
		w.sendCount(o, c.id, object{"where": buildGroupFilter(o)})
	case "count_groups":
		w.sendCount(o, c.id, object{"where": buildGroupFilter(o), "group_by": "label"})
	default:
		o.Limit = 1 + rand.IntN(groupSize)
		w.sendGet(o, c.id, object{"where": buildGroupFilter(o), "order_by": []object{{"key": "label", "direction": "desc"}}, "limit": o.Limit})
	}
	return o
}

func (s *keyState) matchCounts(o *Operation) bool {
	rowCount, counts := 0, map[int]int{}
	for _, record := range s.records {
		if record.matchesLabel(o.Label) {
			rowCount++
			counts[int(record.label)]++
		}
	}
	return o.RowCount == rowCount && (o.Kind == "count" || maps.Equal(o.Counts, counts))
}

func (s *keyState) matchOrderedRows(o *Operation) bool {
	var indexes []int
	for index, rank := range s.ranks {
		if rank != 0 {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(left, right int) int {
		return cmp.Or(cmp.Compare(s.records[right].label, s.records[left].label), cmp.Compare(s.ranks[left], s.ranks[right]))
	})
	return slices.EqualFunc(indexes[:min(o.Limit, len(indexes))], o.Returned, func(index int, row Row) bool {
		return row.Index == index && convertRow(row) == s.records[index]
	})
}

// countOrScanBlocks obtains the row count of blocks from a grouped count, or from all pages of a cursor.
func (w *workload) countOrScanBlocks(c *collection, endpoint int) *Operation {
	o := w.createOperation(c.name, "block", -1, "count_groups", endpoint)
	o.Label = int64(w.selectBlock())
	where := object{"$and": []object{{"block": object{"$gte": o.Label}}, {"block": object{"$lt": o.Label + scannedBlockCount}}}}
	if rand.IntN(2) == 0 {
		w.sendCount(o, c.id, object{"where": where, "group_by": "block"})
		return o
	}
	body := object{"where": where, "order_by": []object{{"key": "block"}, {"key": "#id"}}, "cursor": "", "include": []string{}}
	o.Kind, o.Counts = "scan", map[int]int{}
	startTime, lastBlock, lastID := int64(0), -1, ""
	for o.Malformed == "" {
		var response struct {
			IDs        []string
			NextCursor string `json:"next_cursor"`
		}
		body["limit"] = blockSize/2 + rand.IntN(4*blockSize)
		isAnswered := w.sendRequest(o, "POST", "/"+c.id+"/get", body, &response)
		startTime = cmp.Or(startTime, o.Start)
		for position, id := range response.IDs {
			if position == 0 && lastBlock >= 0 && id == lastID && !slices.Contains(o.RepeatedKeys, lastBlock) {
				o.RepeatedKeys = append(o.RepeatedKeys, lastBlock)
				continue
			}
			var block, index int
			if _, err := fmt.Sscanf(id, "block-%d-%d", &block, &index); err != nil || cmp.Or(block-lastBlock, cmp.Compare(id, lastID)) <= 0 {
				o.setViolation("unsorted_results", "id=%q follows id=%q", id, lastID)
			}
			lastBlock, lastID = block, id
			o.Counts[block]++
		}
		if !isAnswered {
			return o
		}
		if response.NextCursor == "" || len(response.IDs) == 0 {
			break
		}
		body["cursor"] = response.NextCursor
	}
	o.Start = startTime
	return o
}

// checkBlockCount checks one block in the result of countOrScanBlocks. The pages of a scan can see different states.
// Ties are in insertion order, so a record that was deleted and added again follows its own cursor.
func (c *checker) checkBlockCount(o *Operation, key int, mayBeAbsent, mayBePresent bool) {
	if !mayBeAbsent && slices.Contains(o.RepeatedKeys, key) {
		c.reportViolation("unsorted_results", o, "block=%d has a repeated ID, although it was present throughout", key)
	}
	rowCount, isSelected := o.Counts[key], key >= int(o.Label) && key < int(o.Label)+scannedBlockCount
	switch mayBeAbsent, mayBePresent = mayBeAbsent || !isSelected, mayBePresent && isSelected; {
	case rowCount == 0 && mayBeAbsent, rowCount == blockSize && mayBePresent, o.Kind == "scan" && mayBeAbsent && mayBePresent:
	default:
		c.reportViolation(o.Kind+"_mismatch", o, "block=%d has row_count=%d; may_be_absent=%t may_be_present=%t", key, rowCount, mayBeAbsent, mayBePresent)
	}
}

// verifyOrderedPages follows a cursor through random endpoints.
func (l *lineageClient) verifyOrderedPages(target lineageCopy) {
	expected := slices.SortedStableFunc(slices.Values(target.rows), func(left, right Row) int { return cmp.Compare(right.Vector, left.Vector) })
	body := object{
		"order_by": []object{{"key": "vector", "direction": "desc"}}, "limit": orderedPageLength, "cursor": "",
		"include": []string{"embeddings", "documents", "metadatas"},
	}
	for offset := 0; offset < len(expected) && !l.isStopped; offset += orderedPageLength {
		var response struct {
			getResponse
			NextCursor string `json:"next_cursor"`
		}
		o := l.settleRequest("get_ordered", "POST", l.getCollectionPath(target.id)+"/get", body, &response)
		if end := min(len(expected), offset+orderedPageLength); o.isSuccess() {
			compareLineageRows(o, l.decodeRows(o, response.getResponse), expected[offset:end])
			if (response.NextCursor == "") != (end == len(expected)) {
				o.setViolation("lineage_mismatch", "next_cursor=%q after %d of %d rows", response.NextCursor, end, len(expected))
			}
		}
		body["cursor"] = response.NextCursor
		l.finishOperation(o)
	}
}

// verifyKeywordSearch searches the version of a random row. All documents have two tokens, so a BM25 score is the
// inverse document frequency.
func (l *lineageClient) verifyKeywordSearch(target lineageCopy) {
	if len(target.rows) == 0 || l.isStopped {
		return
	}
	version := target.rows[rand.IntN(len(target.rows))].Document
	var matchingIDs []string
	for _, row := range target.rows {
		if row.Document == version {
			matchingIDs = append(matchingIDs, formatID("lineage", 0, row.Index))
		}
	}
	var response struct {
		IDs    [1][]string
		Scores [1][]float64
	}
	search := object{"rank": object{"$bm25": object{"query": fmt.Sprint(version), "limit": resultCount}}, "select": object{"keys": []string{"#score"}}}
	o := l.settleRequest("search", "POST", l.getCollectionPath(target.id)+"/search", object{"searches": []object{search}}, &response)
	matchCount, expectedIDs := float64(len(matchingIDs)), matchingIDs[:min(resultCount, len(matchingIDs))]
	expectedScore := -math.Log1p((float64(len(target.rows)) - matchCount + 0.5) / (matchCount + 0.5))
	isWrongScore := func(score float64) bool { return math.Abs(score-expectedScore) > 2e-5*max(1, -expectedScore) }
	if o.isSuccess() && (!slices.Equal(response.IDs[0], expectedIDs) || len(response.Scores[0]) != len(expectedIDs) || slices.ContainsFunc(response.Scores[0], isWrongScore)) {
		o.setViolation("bm25_mismatch", "response=%v, expected ids=%v with score=%v", response, expectedIDs, expectedScore)
	}
	l.finishOperation(o)
}

package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

const (
	searchTimeout     = 15 * time.Second
	readSubsetCount   = 8
	recallSampleCount = 200
	minimumRecall     = 0.9
)

type historyKey struct {
	collection, workload string
	key                  int
}

type checker struct {
	header Header
	writes map[int64]*Operation
	byKey  map[historyKey][]*Operation

	mutex   sync.Mutex
	summary *Summary
}

func (c *checker) reportViolation(kind string, o *Operation, format string, arguments ...any) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	violation := c.summary.Violations[kind]
	if violation.Count++; len(violation.Examples) < 4 {
		encoded, _ := json.Marshal(o)
		violation.Examples = append(violation.Examples, fmt.Sprintf(format, arguments...)+": "+string(encoded))
	}
	c.summary.Violations[kind] = violation
	c.summary.ViolationCount++
}

func checkHistory(header Header, operations []*Operation) *Summary {
	slices.SortStableFunc(operations, func(a, b *Operation) int { return cmp.Compare(a.End, b.End) })
	c := &checker{header: header, writes: map[int64]*Operation{}, byKey: map[historyKey][]*Operation{}, summary: summarizeHistory(header, operations)}
	for _, o := range operations {
		if o.isWrite() {
			c.writes[o.ID] = o
		}
	}
	collectionReads := map[string][]*Operation{}
	catalogOperations, familyOperations := map[int][]*Operation{}, map[int][]*Operation{}
	for _, o := range operations {
		if applyFunctions[o.Workload] == nil {
			c.checkStatus(o)
			switch o.Workload {
			case "catalog":
				catalogOperations[o.Key] = append(catalogOperations[o.Key], o)
			case "family":
				familyOperations[o.Key] = append(familyOperations[o.Key], o)
			}
			continue
		}
		c.checkResponse(o)
		switch {
		case !o.isSuccess() && !o.isStateRejection() && (!o.isWrite() || o.isRefused()):
		case o.Key >= 0:
			c.addToKey(o)
		default:
			collectionReads[o.Collection] = append(collectionReads[o.Collection], o)
			// Each row of a search over all blocks is a read of its block.
			for _, row := range o.Returned {
				read := *o
				read.Key, read.Versions, read.Returned = row.Key, []int64{row.Vector}, nil
				c.addToKey(&read)
			}
		}
	}
	var tasks sync.WaitGroup
	semaphore := make(chan struct{}, runtime.GOMAXPROCS(0))
	startTask := func(task func()) {
		semaphore <- struct{}{}
		tasks.Go(func() { task(); <-semaphore })
	}
	for name, reads := range collectionReads {
		startTask(func() { c.checkCollectionReads(name, reads) })
	}
	for _, keyOperations := range c.byKey {
		startTask(func() { c.checkLinearizability(keyOperations) })
	}
	for _, tenantOperations := range catalogOperations {
		startTask(func() { c.checkCatalog(tenantOperations) })
	}
	for _, databaseOperations := range familyOperations {
		startTask(func() { c.checkFamily(databaseOperations) })
	}
	tasks.Wait()
	c.checkLaneRecall(operations)
	c.summary.KeyCount = len(c.byKey)
	return c.summary
}

func (c *checker) addToKey(o *Operation) {
	key := historyKey{o.Collection, o.Workload, o.Key}
	c.byKey[key] = append(c.byKey[key], o)
}

// checkResponse applies the checks that need no ordering of operations.
func (c *checker) checkResponse(o *Operation) {
	switch {
	case o.Malformed != "":
		c.reportViolation(cmp.Or(o.Violation, "corrupt_response"), o, "%s", o.Malformed)
	case o.isSuccess() || o.isStateRejection() || o.isCanceled() || o.SnapshotStart != 0 && o.Status == 412:
	case o.IsAudit:
		c.reportViolation("audit_incomplete", o, "final read failed")
	case !o.isTransientError():
		c.reportViolation("unexpected_status", o, "status=%d", o.Status)
	}
	if !o.isSuccess() {
		return
	}
	if o.Workload == "group" && o.Kind == "delete" && o.RowCount != 0 && o.RowCount != len(o.Sent) {
		c.reportViolation("deleted_count", o, "expected deleted=%d", len(o.Sent))
	}
	if o.Workload == "block" && (o.Kind == "get" || o.Kind == "delete_where") && (len(o.Versions) > 1 || (o.RowCount != 0 && o.RowCount != blockSize)) {
		c.reportViolation("partial_batch", o, "expected 0 or %d rows of one version", blockSize)
	}
	for _, version := range o.Versions {
		c.checkOrigin(o, o.Key, version)
	}
	blockVersions := map[int]int64{}
	for i, row := range o.Returned {
		for _, version := range append(row.Metadata[:], row.Vector, row.Document) {
			c.checkOrigin(o, row.Key, version)
		}
		if version, isSeen := blockVersions[row.Key]; o.Workload == "block" && isSeen && version != row.Vector {
			c.reportViolation("partial_batch", o, "block=%d has two versions", row.Key)
		}
		if blockVersions[row.Key] = row.Vector; o.Query == nil {
			continue
		}
		expected := computeDistance(c.header.Spaces[o.Collection], c.generateRowVector(*o.Query), c.generateRowVector(row))
		if math.Abs(row.Distance-expected) > 2e-5*max(1, math.Abs(expected)) {
			c.reportViolation("distance_mismatch", o, "result %d has distance=%v, expected %v", i, row.Distance, expected)
		}
		if i > 0 && row.Distance < o.Returned[i-1].Distance {
			c.reportViolation("unsorted_results", o, "result %d is nearer than its predecessor", i)
		}
	}
}

func (c *checker) generateRowVector(row Row) []float32 {
	return generateVector(row.Vector, row.Index, c.header.Dimension)
}

func (c *checker) checkOrigin(read *Operation, key int, version int64) {
	switch write := c.writes[version]; {
	case version == 0:
	case write == nil || write.Collection != read.Collection || write.Key != key || write.Start > read.End:
		c.reportViolation("unknown_version", read, "version=%d was not written to key=%d before the read ended", version, key)
	case write.isRefused():
		c.reportViolation("refused_write_visible", read, "version=%d got status=%d", version, write.Status)
	}
}

func (c *checker) checkLinearizability(operations []*Operation) {
	history := make([]porcupine.Operation, len(operations))
	for i, o := range operations {
		history[i] = porcupine.Operation{Input: o, Call: o.Start, Return: getEffectDeadline(o, operations)}
	}
	c.searchLinearization(keyModel, history, operations, false)
}

func (c *checker) searchLinearization(model porcupine.Model, history []porcupine.Operation, operations []*Operation, isReduced bool) (isValid bool) {
	switch porcupine.CheckOperationsTimeout(model, history, searchTimeout) {
	case porcupine.Ok:
		return true
	case porcupine.Unknown:
		// Many concurrent reads make the search exponential. All writes with any subset of the reads must be linearizable too.
		// Conditions need the reads of their versions.
		if !isReduced {
			c.mutex.Lock()
			c.summary.ReducedKeyCount++
			c.mutex.Unlock()
			for subset := range readSubsetCount {
				var reducedHistory []porcupine.Operation
				var reducedOperations []*Operation
				for i, o := range operations {
					if o.isWrite() || o.Kind == "get_versions" || i%readSubsetCount == subset {
						reducedHistory, reducedOperations = append(reducedHistory, history[i]), append(reducedOperations, o)
					}
				}
				if !c.searchLinearization(model, reducedHistory, reducedOperations, true) {
					return false
				}
			}
			return true
		}
		c.reportViolation("check_timeout", operations[0], "search over %d operations exceeded %v; first operation", len(operations), searchTimeout)
	case porcupine.Illegal:
		_, information := porcupine.CheckOperationsVerbose(model, history, searchTimeout)
		var longest []int
		for _, prefix := range information.PartialLinearizations()[0] {
			if len(prefix) > len(longest) {
				longest = prefix
			}
		}
		failedIndex := 0
		for failedIndex < len(operations)-1 && (slices.Contains(longest, failedIndex) || operations[failedIndex].isIndeterminate()) {
			failedIndex++
		}
		c.reportViolation("not_linearizable_"+operations[0].Workload, operations[failedIndex], "first operation outside the longest valid order")
	}
	return false
}

// blockWrite can be visible to a read only between start and supersededTime.
type blockWrite struct{ version, start, supersededTime int64 }

func listBlockWrites(operations []*Operation) (writes []blockWrite) {
	addWrite := func(version, start, effectDeadline int64) {
		write := blockWrite{version, start, math.MaxInt64}
		for _, later := range operations {
			if later.isWrite() && later.isSuccess() && later.Start > effectDeadline {
				write.supersededTime = min(write.supersededTime, later.End)
			}
		}
		writes = append(writes, write)
	}
	addWrite(0, -1, -1)
	for _, o := range operations {
		if o.Kind == "upsert" {
			addWrite(o.ID, o.Start, getEffectDeadline(o, operations))
		} else if o.isWrite() {
			addWrite(0, o.Start, getEffectDeadline(o, operations))
		}
	}
	return writes
}

// checkCollectionReads checks counts and searches against the blocks whose version is certain during each read.
func (c *checker) checkCollectionReads(name string, reads []*Operation) {
	blocks := map[int][]blockWrite{}
	for key, operations := range c.byKey {
		if key.collection == name && key.workload == "block" {
			blocks[key.key] = listBlockWrites(operations)
		}
	}
	isRandomQuery := func(o *Operation) bool { return o.Query != nil && o.Query.Vector == o.ID }
	var randomQueryCount, randomQueryIndex int
	for _, o := range reads {
		if isRandomQuery(o) {
			randomQueryCount++
		}
	}
	var recall Recall
	for _, o := range reads {
		certainVersions, minimumCount, maximumCount := map[int]int64{}, 0, 0
		for key, writes := range blocks {
			lowest, highest := int64(math.MaxInt64), int64(0)
			for _, write := range writes {
				if write.start <= o.End && write.supersededTime >= o.Start {
					lowest, highest = min(lowest, write.version), max(highest, write.version)
				}
			}
			if o.Kind == "count_groups" || o.Kind == "scan" {
				c.checkBlockCount(o, key, lowest == 0, highest != 0)
			}
			if highest != 0 {
				maximumCount += blockSize
			}
			if lowest != 0 {
				minimumCount += blockSize
			}
			if lowest != 0 && lowest == highest {
				certainVersions[key] = lowest
			}
		}
		recall.MaximumRowCount = max(recall.MaximumRowCount, minimumCount)
		switch {
		case o.Kind == "count" && o.RowCount%blockSize != 0:
			c.reportViolation("partial_batch", o, "count is not a multiple of %d", blockSize)
		case o.Kind == "count":
			if o.RowCount < minimumCount || o.RowCount > maximumCount {
				c.reportViolation("count_mismatch", o, "expected a count from %d to %d", minimumCount, maximumCount)
			}
		case o.Query == nil:
		case len(o.Returned) < min(resultCount, minimumCount):
			c.reportViolation("short_result", o, "collection has at least %d rows", minimumCount)
		case isRandomQuery(o):
			if randomQueryIndex++; minimumCount > 0 && randomQueryIndex%max(1, randomQueryCount/recallSampleCount) == 0 {
				recall.Mean, recall.QueryCount = recall.Mean+c.computeRecall(o, certainVersions), recall.QueryCount+1
			}
		case certainVersions[o.Query.Key] == o.Query.Vector:
			vector := c.generateRowVector(*o.Query)
			isNearEnough := computeDistance(c.header.Spaces[name], vector, vector) < o.Returned[len(o.Returned)-1].Distance
			if isNearEnough && !slices.ContainsFunc(o.Returned, func(row Row) bool { return row.Key == o.Query.Key && row.Index == o.Query.Index }) {
				c.reportViolation("written_vector_missing", o, "query for an acknowledged vector omitted its record")
			}
		}
	}
	if recall.Mean /= float64(max(1, recall.QueryCount)); recall.QueryCount >= 20 && recall.Mean < minimumRecall {
		c.reportViolation("low_recall", nil, "collection=%s has recall=%.3f over %d queries", name, recall.Mean, recall.QueryCount)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.summary.Recall[name] = recall
}

// computeRecall compares the result with an exact search over the certain blocks and the returned rows.
func (c *checker) computeRecall(o *Operation, certainVersions map[int]int64) float64 {
	query, space := c.generateRowVector(*o.Query), c.header.Spaces[o.Collection]
	var missedDistances []float64
	for key, version := range certainVersions {
		for index := range blockSize {
			distance := computeDistance(space, query, generateVector(version, index, c.header.Dimension))
			if distance < o.Returned[len(o.Returned)-1].Distance && !slices.ContainsFunc(o.Returned, func(row Row) bool { return row.Key == key && row.Index == index }) {
				missedDistances = append(missedDistances, distance)
			}
		}
	}
	slices.Sort(missedDistances)
	hitCount := 0
	for rank, row := range o.Returned {
		if nearerCount, _ := slices.BinarySearch(missedDistances, row.Distance); rank+nearerCount < resultCount {
			hitCount++
		}
	}
	return float64(hitCount) / resultCount
}

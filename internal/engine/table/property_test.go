package table_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
)

// loggedBatch is one batch, with the expected state after it.
type loggedBatch struct {
	offsets collection.OffsetRange
	data    []byte
	state   model
}

// scenario runs random writes, compactions and reads on one partition, and compares with the model.
type scenario struct {
	generator
	*storedCollection
	t            *testing.T
	maxBatchSize int
	// reopenInterval, if not 0, is the number of steps between two calls of ReopenSegments.
	reopenInterval int
	// log starts with an empty batch, so that every boundary is the end of an entry.
	log   []loggedBatch
	table *table.Table
	// approximateFound and approximateExpected accumulate the recall of approximate searches.
	approximateFound, approximateExpected int
}

func TestRandomOperationsMatchModel(t *testing.T) {
	for _, size := range []struct {
		name                                                   string
		seedCount, stepCount, idCount, batchSize, documentSize int
		maxWholeReadBytes                                      uint64
	}{
		{"memtable", 18, 120, 60, 8, 10, 0},
		{"segments", 18, 120, 60, 8, 10, 1000},
		{"combined merges", 12, 120, 12, 16, 9000, 1000},
		{"postings", 6, 50, 2000, 900, 100, 50_000},
		{"codes", 3, 20, 10_000, 6000, 0, 500_000},
	} {
		seedCount := size.seedCount * *seedMultiplier
		if isRaceEnabled() {
			seedCount /= 3
		}
		for seed := range seedCount {
			t.Run(fmt.Sprintf("%s/seed=%d", size.name, seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					s := &scenario{
						generator:        generator{rand.New(rand.NewPCG(uint64(seed), 1)), size.idCount, 3 + seed%14 + seed%2*size.documentSize/4, size.documentSize},
						storedCollection: newStoredCollection(), t: t, maxBatchSize: size.batchSize, log: []loggedBatch{{state: model{}}},
					}
					s.config.Space, s.config.HistoryDuration = collection.Space(seed%3), time.Duration(1-seed%2)*10*time.Second
					s.config.SetMaxWholeReadBytes(size.maxWholeReadBytes)
					s.runSteps(size.stepCount)
				})
			})
		}
	}
}

func isRaceEnabled() bool {
	information, isAvailable := debug.ReadBuildInfo()
	return isAvailable && slices.Contains(information.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func (s *scenario) runSteps(stepCount int) {
	s.table, s.segmentCache = s.loadTable(s.t), &table.SegmentCache{}
	for step := range stepCount {
		time.Sleep(time.Second)
		s.segmentCache.ReleaseIdleSegments()
		s.appendRandomBatch()
		if s.IntN(2) == 0 {
			s.compactRandomly()
		}
		switch s.IntN(24) {
		case 0:
			s.table.Close()
			s.table = s.loadTable(s.t)
		case 1, 2, 3, 4, 5, 6:
			s.applyManifest()
		default:
			s.applyLog()
		}
		if s.reopenInterval > 0 && step%s.reopenInterval == 0 {
			requireNoError(s.t, s.table.ReopenSegments(s.t.Context()))
		}
		s.checkReads()
	}
	s.table.Close()
	s.segmentCache.Close()
	if openCount := s.store.OpenFileCount.Load(); openCount != 0 {
		s.t.Errorf("open_file_count=%d after Close, expected 0", openCount)
	}
	if s.approximateFound*10 < s.approximateExpected*9 {
		s.t.Errorf("recall=%d/%d, expected at least 0.9", s.approximateFound, s.approximateExpected)
	}
}

func (s *scenario) appendRandomBatch() {
	last := &s.log[len(s.log)-1]
	batch := loggedBatch{offsets: collection.OffsetRange{Start: last.offsets.End}, state: maps.Clone(last.state)}
	operation := []record.Operation{
		record.OperationAdd, record.OperationAdd, record.OperationUpsert, record.OperationUpsert, record.OperationUpsert,
		record.OperationUpdate, record.OperationDelete, record.OperationDeleteWhere,
	}[s.IntN(8)]
	records := make([]record.Record, 1+s.IntN(s.maxBatchSize))
	for recordIndex := range records {
		records[recordIndex] = s.generateRecord(operation)
	}
	var selector table.Selector
	if operation == record.OperationDeleteWhere {
		selector.Filter = filter.NewAnd(s.generateFilter(1), s.generateFilter(0))
		if records = records[:s.IntN(2)*len(records)]; len(records) > 0 && s.IntN(2) == 0 {
			selector.Filter = nil
		}
		for _, candidate := range records {
			selector.IDs = append(selector.IDs, candidate.ID)
		}
		batch.offsets.End = batch.offsets.Start + 1
		for _, row := range batch.state.selectRows(collection.HashRange{}, &selector) {
			delete(batch.state, string(row.ID))
		}
	} else {
		batch.offsets.End = batch.offsets.Start + collection.Offset(len(records))
		for recordIndex, operand := range records {
			batch.state.writeRecord(operation, operand, batch.offsets.Start+collection.Offset(recordIndex))
		}
	}
	batch.data = appendBatch(nil, operation, selector.Filter, records...)
	s.log = append(s.log, batch)
}

// findLogIndex returns the index of the batch that ends at offset.
func (s *scenario) findLogIndex(offset collection.Offset) int {
	return slices.IndexFunc(s.log, func(batch loggedBatch) bool { return batch.offsets.End == offset })
}

// readLog returns the batches after the one at startIndex: up to the head, or up to a random boundary.
func (s *scenario) readLog(startIndex int) []byte {
	remaining := s.log[startIndex+1:]
	if s.IntN(2) == 0 {
		remaining = remaining[:s.IntN(len(remaining)+1)]
	}
	var batches []byte
	for _, batch := range remaining {
		batches = append(batches, batch.data...)
	}
	return batches
}

func (s *scenario) compactRandomly() {
	batches := s.readLog(s.findLogIndex(s.manifest.CompactedOffset))
	segmentCount := len(s.manifest.Segments)
	switch choice := s.IntN(30); {
	case choice == 0 && s.config.Hashes.Bits < 2:
		s.config.Hashes = collection.HashRange{Prefix: s.config.Hashes.Prefix<<1 | s.Uint32N(2), Bits: s.config.Hashes.Bits + 1}
		s.table.Close()
		s.table = s.loadTable(s.t)
	case choice < 8 && len(batches) > 0:
		s.flushDelta(s.t, batches)
	case choice < 20 && len(batches) > 0:
		s.flushIndexed(s.t, batches)
	case segmentCount > 0:
		startIndex := s.IntN(min(s.countIndexedSegments()+1, segmentCount))
		s.compactSegments(s.t, startIndex, startIndex+1+s.IntN(segmentCount-startIndex), nil)
	}
}

// applyManifest changes the manifest, in half of the cases while the table applies more of the log.
func (s *scenario) applyManifest() {
	if len(s.log)%3 == 0 {
		equivalent, _ := s.table.PostponeMerges(&s.manifest, func(entry *collection.Segment) bool { return entry.Checksum%4 == 0 })
		requireNoError(s.t, s.table.ApplyManifest(s.t.Context(), equivalent))
		if len(s.log)%2 == 0 {
			return
		}
	}
	if s.IntN(2) == 0 {
		requireNoError(s.t, s.table.ApplyManifest(s.t.Context(), &s.manifest))
	} else {
		result := make(chan error)
		go func() { result <- s.table.PrefetchAndApplyManifest(withFetchDelay(s.t.Context()), &s.manifest) }()
		synctest.Wait()
		s.appendRandomBatch()
		s.applyLog()
		requireNoError(s.t, <-result)
	}
	if s.table.GetOffset() < s.manifest.CompactedOffset || s.table.NeedsManifest(&s.manifest) {
		s.t.Fatalf("offset=%d needs_manifest=%v after ApplyManifest with compacted_offset=%d",
			s.table.GetOffset(), s.table.NeedsManifest(&s.manifest), s.manifest.CompactedOffset)
	}
}

func (s *scenario) applyLog() {
	appliedIndex := s.findLogIndex(s.table.GetOffset())
	startIndex := max(0, appliedIndex-s.IntN(2))
	batches := s.readLog(startIndex)
	if s.IntN(2) == 0 {
		var err error
		batches, err = record.FilterBatches(nil, batches, s.config.Hashes)
		requireNoError(s.t, err)
	}
	if s.IntN(3) == 0 {
		errInjected := errors.New("injected fetch failure")
		s.store.SetError(errInjected)
		if err := s.table.ApplyBatches(s.t.Context(), s.log[startIndex].offsets.End, batches); err != nil && !errors.Is(err, errInjected) {
			s.t.Fatal(err)
		}
		s.store.SetError(nil)
		s.checkReads()
	}
	requireNoError(s.t, s.table.ApplyBatches(s.t.Context(), s.log[startIndex].offsets.End, batches))
	clear(batches)
}

func (s *scenario) checkReads() {
	logIndex := s.findLogIndex(s.table.GetOffset())
	s.checkGet(s.log[logIndex].state, table.Selector{})
	for range 3 {
		var selector table.Selector
		if s.IntN(4) > 0 {
			selector.Filter = s.generateFilter(2)
		}
		if s.IntN(4) == 0 {
			selector.IDs = s.generateIDs()
		}
		read := &s.log[max(0, logIndex-s.IntN(4))]
		selector.AtOffset, selector.HasOffset = read.offsets.End, true
		if _, err := s.table.Count(s.t.Context(), &selector); errors.Is(err, table.ErrOffsetNotRetained) && selector.AtOffset < s.table.GetOffset() {
			read, selector.HasOffset = &s.log[logIndex], false
		}
		s.checkSearch(read.state, selector)
		if s.IntN(3) == 0 {
			offsetLimit := uint64(read.offsets.End) + 1
			selector.InsertionOffsets = collection.OffsetRange{Start: collection.Offset(s.Uint64N(offsetLimit) / 2), End: collection.Offset(s.Uint64N(offsetLimit))}
		}
		s.checkGet(read.state, selector)
	}
}

func (s *scenario) checkGet(state model, selector table.Selector) {
	expectedRows := state.selectRows(s.config.Hashes, &selector)
	if count := countRows(s.t, s.table, selector); count != len(expectedRows) {
		s.t.Fatalf("count=%d, expected %d: selector=%+v", count, len(expectedRows), selector)
	}
	request := table.GetRequest{Selector: selector, Limit: table.NoLimit, Include: includeAll}
	if s.IntN(8) > 0 {
		request.SkipCount, request.Limit = s.IntN(len(expectedRows)+2), s.IntN(40)
		expectedRows = expectedRows[min(request.SkipCount, len(expectedRows)):min(request.SkipCount+request.Limit, len(expectedRows))]
	}
	var expected table.Rows
	for rowIndex := range expectedRows {
		expected = table.AppendRow(expected, &expectedRows[rowIndex])
	}
	rows, err := s.table.Get(s.t.Context(), &request)
	requireNoError(s.t, err)
	if !bytes.Equal(rows, expected) {
		s.t.Fatalf("get returned %d rows that differ from the expected %d: request=%+v", rows.CountRows(), len(expectedRows), request)
	}
}

func (s *scenario) checkSearch(state model, selector table.Selector) {
	query := makeVector(s.Rand, s.dimension)
	request := table.SearchRequest{Selector: selector, Vectors: [][]float32{query, query}, ResultCount: s.IntN(20), IsExact: s.IntN(2) == 0, Include: includeAll}
	selected := map[string]table.Row{}
	var distances []float32
	for _, row := range state.selectRows(s.config.Hashes, &selector) {
		row.Distance = vector.ComputeDistance(s.config.Space, query, row.Vector)
		row.RankingDistance, row.HasRankingDistance = vector.ComputeRankingDistance(s.config.Space, query, row.Vector), true
		selected[string(row.ID)], distances = row, append(distances, row.Distance)
	}
	slices.Sort(distances)
	distances = distances[:min(request.ResultCount, len(distances))]
	results, err := s.table.Search(s.t.Context(), &request)
	requireNoError(s.t, err)
	if len(results) != 2 || results[0].CountRows() != len(distances) || results[1].CountRows() != len(distances) {
		s.t.Fatalf("search returned %d rows, expected %d: selector=%+v", results[0].CountRows(), len(distances), selector)
	}
	foundCount := 0
	for row := range results[1].IterateRows() {
		if expected := selected[string(row.ID)]; !bytes.Equal(table.AppendRow(nil, &row), table.AppendRow(nil, &expected)) {
			s.t.Fatalf("search returned id=%s, which is repeated, unselected or different: selector=%+v", row.ID, selector)
		}
		delete(selected, string(row.ID))
		if row.Distance <= distances[len(distances)-1] {
			foundCount++
		}
	}
	// A part reaches the row count of an approximate search, dead rows included, only with large batches.
	if !request.IsExact && s.maxBatchSize*len(s.log) >= index.MinIndexedRowCount {
		s.approximateFound, s.approximateExpected = s.approximateFound+foundCount, s.approximateExpected+len(distances)
	} else if foundCount != len(distances) {
		s.t.Fatalf("search found %d of the %d nearest rows", foundCount, len(distances))
	}
}

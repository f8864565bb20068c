package mutation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
)

// lookupReader matches the IDs that equal the text of a leaf, and counts its lookups.
type lookupReader struct {
	Reader
	mutex                                sync.Mutex // guards the fields below
	lookupCount, readCount, maxReadCount int
}

func (r *lookupReader) addReads(readCount, lookupCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readCount, r.lookupCount = r.readCount+readCount, r.lookupCount+lookupCount
	r.maxReadCount = max(r.maxReadCount, r.readCount)
}

func (r *lookupReader) ListMatches(_ context.Context, _ collection.Reference, selector Selector, _ int) (rows table.Rows, _ error) {
	r.addReads(1, len(selector.IDs))
	defer r.addReads(-1, 0)
	time.Sleep(time.Millisecond)
	root, err := filter.Decode(selector.Filter)
	if err != nil {
		return nil, err
	}
	for _, node := range append([]*filter.Filter{root}, root.Children...) {
		if slices.ContainsFunc(selector.IDs, func(id []byte) bool { return slices.Equal(id, node.Text) }) {
			rows = table.AppendRow(rows, &table.Row{Record: record.Record{ID: node.Text}})
		}
	}
	return rows, nil
}

// createStaleDeletes returns 32 deletes whose feed has one entry, at offset 0, with changeCount IDs of idLength digits.
// Delete i has matched ID i+1, and now matches ID i.
func createStaleDeletes(ctx context.Context, reader Reader, changeCount, idLength int, isFilterCheap bool) (group []*pendingDelete) {
	entry := &feedEntry{offsets: collection.OffsetRange{End: 1}, changes: changeSet{}}
	for index := range changeCount {
		entry.changes[fmt.Sprintf("%0*d", idLength, index)] = true
	}
	coordinator := NewCoordinator(nil, reader)
	for index := range 32 {
		pending := &pendingDelete{
			ctx: ctx, reader: reader, limit: table.NoLimit, maxInsertionOffset: noBound, isFilterCheap: isFilterCheap,
			selector: Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains(fmt.Appendf(nil, "%0*d", idLength, index)))},
			matches:  []match{{id: []byte("unchanged")}, {id: fmt.Appendf(nil, "%0*d", idLength, index+1)}},
		}
		defer coordinator.subscribeToChanges(pending)()
		group = append(group, pending)
	}
	group[0].feedStart.next.Store(entry)
	group[0].feed.lastEntry.Store(entry)
	return group
}

func TestGroupBoundsItsLookupsOfChangedRecords(t *testing.T) {
	const changeCount = 2000
	for _, testCase := range []struct {
		isFilterCheap                          bool
		idLength, maxLookupCount, maxReadCount int
	}{{true, 8, 2 * changeCount, 32}, {false, 1024, 32 * changeCount, maxGroupListBytes / 1024 / changeCount}} {
		synctest.Test(t, func(t *testing.T) {
			reader := &lookupReader{}
			group := createStaleDeletes(t.Context(), reader, changeCount, testCase.idLength, testCase.isFilterCheap)
			NewCoordinator(nil, reader).refreshGroup(t.Context(), group, 1)
			if reader.lookupCount > testCase.maxLookupCount || reader.maxReadCount > testCase.maxReadCount {
				t.Errorf("%+v: lookup_count=%d concurrent_read_count=%d", testCase, reader.lookupCount, reader.maxReadCount)
			}
			for index, member := range group {
				actual := map[string]int{}
				for _, row := range member.matches {
					actual[string(row.id)]++
				}
				if expected := map[string]int{"unchanged": 1, fmt.Sprintf("%0*d", testCase.idLength, index): 1}; member.err != nil || !maps.Equal(actual, expected) {
					t.Errorf("%+v: matches=%v error=%v, expected %v", testCase, actual, member.err, expected)
				}
			}
		})
	}
}

func TestFewDeletesEvaluateTheFeedAtOnce(t *testing.T) {
	const changeCount = 100
	for isFilterCheap, expectedReadCount := range map[bool]int{true: maxFeedEvaluationCount, false: 32} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			reader := &lookupReader{}
			var evaluations sync.WaitGroup
			for _, pending := range createStaleDeletes(ctx, reader, changeCount, 8, isFilterCheap) {
				evaluations.Go(func() { NewCoordinator(nil, reader).evaluateFeed(pending) })
			}
			if evaluations.Wait(); reader.maxReadCount != maxFeedEvaluationCount {
				t.Errorf("concurrent_read_count=%d, expected %d", reader.maxReadCount, maxFeedEvaluationCount)
			}
			if reader.lookupCount != expectedReadCount*changeCount {
				t.Errorf("is_filter_cheap=%t: lookup_count=%d, expected %d", isFilterCheap, reader.lookupCount, expectedReadCount*changeCount)
			}
		})
	}
}

// The deletes that wait for an evaluation slot may hold the whole share.
func TestFeedEvaluationGetsMemoryBeyondTheShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		scheduler := overload.NewScheduler(overload.Config{MemoryBytes: 1 << 30}, nil)
		var request *overload.Request
		for range 4 {
			request, _ = scheduler.AdmitRequest(ctx, reference.Tenant)
			defer request.Close()
			if err := request.ReserveMemory(ctx, 128<<20); err != nil {
				t.Fatal(err)
			}
		}
		reader := &reservingReader{resultBytes: 1 << 20}
		pending := createStaleDeletes(request.AttachTo(ctx), reader, 100, 8, false)[0]
		if NewCoordinator(nil, reader).evaluateFeed(pending); pending.err != nil || pending.validOffset != 1 {
			t.Errorf("valid_offset=%d error=%v, expected 1", pending.validOffset, pending.err)
		}
	})
}

func TestGroupSkipsCandidatesAfterTheLastMatchOfAMember(t *testing.T) {
	const recordCount, firstMatchIndex = 2000, 3
	reader := &orderedReader{isMatching: make([]bool, recordCount)}
	reader.updateRecords(firstMatchIndex, firstMatchIndex+1, true)
	group := createStaleDeletes(t.Context(), reader, recordCount, 1, true)
	for index, member := range group {
		if index > 0 {
			member.limit = 1
		}
		member.evaluateAll(0)
	}
	reader.updateRecords(0, recordCount, true)
	if NewCoordinator(nil, reader).refreshGroup(t.Context(), group, 1); reader.lookupCount > 3*recordCount {
		t.Errorf("lookup_count=%d, expected at most %d", reader.lookupCount, 3*recordCount)
	}
	for _, member := range group {
		expectedCount := firstMatchIndex + 1
		if member.limit == table.NoLimit {
			expectedCount = recordCount
		}
		if member.err != nil || len(member.matches) != expectedCount {
			t.Errorf("limit=%d: match_count=%d error=%v, expected %d", member.limit, len(member.matches), member.err, expectedCount)
		}
	}
}

func TestGroupStartsNoReadAfterItsDeadline(t *testing.T) {
	reader := &lookupReader{}
	group := createStaleDeletes(t.Context(), reader, 100, 8, false)
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if NewCoordinator(nil, reader).refreshGroup(ctx, group, 1); reader.lookupCount != 0 {
		t.Errorf("lookup_count=%d, expected 0", reader.lookupCount)
	}
	if batch, _, err := record.ReadBatch(buildBatch(group, 1, nil)); err != nil || batch.RecordCount != 0 {
		t.Errorf("record_count=%d error=%v, expected no stale match in the batch", batch.RecordCount, err)
	}
	if index := slices.IndexFunc(group, func(member *pendingDelete) bool { return !member.isDeferred }); index >= 0 {
		t.Errorf("member %d has stale matches and is not deferred", index)
	}
}

func TestDeletesByPatternsWithLiteralsShareOneLookup(t *testing.T) {
	const changeCount, idLength = 2000, 8
	synctest.Test(t, func(t *testing.T) {
		reader := &lookupReader{}
		group := createStaleDeletes(t.Context(), reader, changeCount, idLength, false)
		for index, member := range group {
			leaf, err := filter.NewDocumentRegex(fmt.Appendf(nil, "%0*d", idLength, index))
			if err != nil {
				t.Fatal(err)
			}
			member.selector.Filter = filter.AppendFilter(nil, leaf)
			member.relaxFilter()
		}
		NewCoordinator(nil, reader).refreshGroup(t.Context(), group, 1)
		for _, member := range group {
			if member.err != nil || len(member.matches) != 2 || reader.lookupCount > 2*changeCount {
				t.Fatalf("matches=%v error=%v lookup_count=%d", member.matches, member.err, reader.lookupCount)
			}
		}
	})
}

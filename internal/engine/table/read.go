package table

import (
	"cmp"
	"context"
	"math"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// Include is the set of optional fields in a result. IDs, insertion offsets and distances are always returned.
type Include uint8

// The optional fields.
const (
	IncludeVector   Include = 1 << segment.ColumnVector
	IncludeDocument Include = 1 << segment.ColumnDocument
	IncludeURI      Include = 1 << segment.ColumnURI
	IncludeMetadata Include = 1 << segment.ColumnMetadata
	// IncludeVersion is no segment.Column.
	IncludeVersion Include = 1 << 7
)

// NoLimit is the Limit that returns every selected row.
const NoLimit = -1

// SearchRequest asks for the nearest selected rows of each vector.
type SearchRequest struct {
	Selector
	Vectors     [][]float32
	ResultCount int
	// MergeHints may be disregarded.
	MergeHints index.MergeHints
	// IsExact compares every selected float32 vector, to measure recall.
	IsExact bool
	Include Include
	// MaxResultBytes limits the results of all vectors together. Zero is no limit.
	MaxResultBytes int
	// AdmitResult may be nil.
	AdmitResult AdmitResultFunc
	// WorkerSlots, if not nil, bounds the vectors that all requests search concurrently, beyond one per request.
	WorkerSlots *semaphore.Weighted
}

// GetRequest asks for one page of the selected rows.
type GetRequest struct {
	Selector
	SkipCount int
	Limit     int
	Include   Include
	// MaxResultBytes is zero for no limit.
	MaxResultBytes int
	// AdmitResult may be nil.
	AdmitResult AdmitResultFunc
}

// Count returns the number of selected rows.
func (t *Table) Count(ctx context.Context, selector *Selector) (int, error) {
	return Group{t}.Count(ctx, selector)
}

// Count is Table.Count over all tables.
func (g Group) Count(ctx context.Context, selector *Selector) (_ int, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(selector)
	if err != nil {
		return 0, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, selector)
	if err != nil {
		return 0, err
	}
	rowCount := 0
	if selector.InsertionOffsets == (collection.OffsetRange{}) {
		for partIndex := range selections {
			rowCount += selections[partIndex].countRows()
		}
		return rowCount, nil
	}
	for _, c := range v.openCursors(s, selections, selector.InsertionOffsets) {
		rowCount += c.countRowsUntil(c.end)
	}
	return rowCount, nil
}

// Get returns selected rows in ascending insertion offset.
func (t *Table) Get(ctx context.Context, request *GetRequest) (Rows, error) {
	return Group{t}.Get(ctx, request)
}

// Get is Table.Get over all tables.
func (g Group) Get(ctx context.Context, request *GetRequest) (_ Rows, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, err
	}
	defer g.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	isFound, err := v.probeEarliestRows(ctx, s, request)
	if err == nil && !isFound {
		err = v.selectPage(ctx, s, request)
	}
	if err != nil {
		return nil, err
	}
	return v.encodeLocations(ctx, s, request)
}

// encodeLocations returns the rows at s.locations, with the fields and within the limits of request.
func (v *version) encodeLocations(ctx context.Context, s *scratch, request *GetRequest) (Rows, error) {
	encoder := resultEncoder{columns: segment.Columns(request.Include), admitResult: request.AdmitResult, maxBytes: request.MaxResultBytes}
	if err := encoder.addList(ctx, v, s); err != nil {
		return nil, err
	}
	var lists [1]Rows
	err := encoder.encodeLists(ctx, v, s, lists[:])
	return lists[0], err
}

// selectPage sets s.locations to the page of request.
func (v *version) selectPage(ctx context.Context, s *scratch, request *GetRequest) error {
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil {
		return err
	}
	cursors := v.openCursors(s, selections, request.InsertionOffsets)
	skipRows(cursors, request.SkipCount, v.offset)
	limit := request.Limit
	if limit < 0 {
		limit = math.MaxInt
	}
	// A row's location is stored twice, in slices that grow by appending.
	const locationBytes, locationCost = 48, 20 * time.Nanosecond
	if limit > overload.SmallAllocationBytes/locationBytes {
		meter, rowCount := overload.GetMeter(ctx), min(limit, countSelectedRows(selections))
		if err := cmp.Or(meter.ReserveMemory(rowCount*locationBytes), meter.Charge(time.Duration(rowCount)*locationCost)); err != nil {
			return err
		}
	}
	s.locations = appendMergedRows(s.locations, cursors, limit)
	return nil
}

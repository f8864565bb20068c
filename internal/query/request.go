package query

import (
	"slices"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// Include selects the columns of returned rows. IDs and distances are always returned.
type Include = table.Include

// The optional columns of a row.
const (
	IncludeVector   = table.IncludeVector
	IncludeDocument = table.IncludeDocument
	IncludeURI      = table.IncludeURI
	IncludeMetadata = table.IncludeMetadata
	IncludeVersion  = table.IncludeVersion
)

// Tier is the slowest storage tier that an answer had to read.
type Tier = view.Tier

// The tiers, from fastest to slowest.
const (
	TierWarm = view.TierWarm
	TierDisk = view.TierDisk
	TierCold = view.TierCold
)

const (
	// NoLimit is the Limit of a request without one.
	NoLimit = table.NoLimit
	// MaxResultBytes bounds the encoded rows of one answer. A larger one is errcode.TooLarge.
	MaxResultBytes = 256 << 20
	// maxRetainedRowCount bounds the memory that a pooled Result keeps.
	maxRetainedRowCount = 1024
)

// Selector restricts a request to the records that match both fields.
type Selector = plan.Selector

// SearchRequest asks for the ResultCount nearest records of each vector.
type SearchRequest struct {
	Collection collection.Reference
	Selector
	// Vectors are finite and not empty.
	Vectors     [][]float32
	ResultCount int
	Include     Include
}

func (r *SearchRequest) makePlan() plan.Plan {
	search := plan.Plan{Selector: r.Selector, Rank: plan.Rank{Vectors: r.Vectors}, Limit: min(r.ResultCount, maxRowCount), Include: r.Include}
	if search.Vectors == nil {
		search.Vectors = [][]float32{}
	}
	return search
}

// GetRequest asks for a page of records.
type GetRequest struct {
	Collection collection.Reference
	Selector
	// Order is nil for insertion order.
	Order *table.Order
	// NeedsLastSortKey sets Result.LastSortKey. It requires an Order and a positive Limit.
	NeedsLastSortKey bool
	Offset           int
	Limit            int
	Include          Include
	// Token, if not 0, selects an earlier snapshot.
	Token mutation.ReadToken
}

// DeleteRequest removes the first Limit matches of a Selector that has a Filter.
type DeleteRequest struct {
	Collection collection.Reference
	Selector
	Limit int
	// Key, if not nil, is stored with the number of deleted records, also if that is 0.
	Key *shardproto.WriteKey
}

// Row is one returned record. Columns that were not included are nil.
type Row = table.Row

// Result receives an answer. The zero value is ready, and reusing one avoids allocations.
type Result struct {
	// Lists has one list per vector of a search, in ascending distance, or the one list of a get. It is
	// valid until the next use of the Result.
	Lists [][]Row
	// LastSortKey is the Order.After of the next page, or nil if no record follows.
	LastSortKey []byte
	Tier        Tier
	rows        []Row
}

// Reset drops the rows, and any buffer too large to keep in a pool.
func (r *Result) Reset() {
	if cap(r.rows) > maxRetainedRowCount || cap(r.Lists) > maxRetainedRowCount {
		*r = Result{}
		return
	}
	clear(r.rows)
	clear(r.Lists)
	*r = Result{Lists: r.Lists[:0], rows: r.rows[:0]}
}

func (r *Result) setAnswer(answered *answer) {
	r.Tier = answered.tier
	rowCount := 0
	for _, list := range answered.Lists {
		rowCount += list.CountRows()
	}
	r.rows = slices.Grow(r.rows, rowCount)
	for _, list := range answered.Lists {
		startIndex := len(r.rows)
		for row := range list.IterateRows() {
			r.rows = append(r.rows, row)
		}
		r.Lists = append(r.Lists, slices.Clip(r.rows[startIndex:]))
	}
}

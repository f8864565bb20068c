package text

import (
	"cmp"
	"math"
	"slices"
)

// The parameters of BM25.
const bm25K1, bm25B = 1.2, 0.75

// IndexKey selects one inverted index of a set of rows.
type IndexKey struct {
	SparseKey string
	Analyzer  Analyzer
}

// GetIndexKey returns the index that q reads.
func (q *Query) GetIndexKey() IndexKey { return IndexKey{q.SparseKey, q.Analyzer} }

// WeightedTerm is one element of a Query.
type WeightedTerm struct {
	_      struct{} `cbor:",toarray"`
	Term   Term
	Weight float64
}

// Query scores the rows that have one of its terms. A lower score is better: it is the negated BM25 score of a
// document, or 1 minus the dot product with a sparse vector.
type Query struct {
	// SparseKey is the metadata key of the sparse vectors, or empty for the documents.
	SparseKey string `cbor:"1,keyasint,omitempty"`
	// Terms are distinct, and are summed in this order.
	Terms []WeightedTerm `cbor:"2,keyasint,omitempty"`
	// MeanLength is the mean token count of all documents. ApplyStatistics sets it.
	MeanLength float64 `cbor:"3,keyasint,omitempty"`
	// Analyzer has produced Terms, and selects the index of the documents. It is 0 for sparse vectors.
	Analyzer Analyzer `cbor:"4,keyasint,omitempty"`
	// LowerCaseTerms are those of Terms that only an index of AnalyzerLowerCase may match.
	LowerCaseTerms map[Term]bool `cbor:"5,keyasint,omitempty"`
}

// AddLowerCaseTerms extends a query of AnalyzerCaseFold for text by the terms that only AnalyzerLowerCase has for it.
func (q *Query) AddLowerCaseTerms(text []byte) {
	if isASCII(text) {
		return
	}
	isListed := make(map[Term]bool, len(q.Terms))
	for _, listed := range q.Terms {
		isListed[listed.Term] = true
	}
	q.LowerCaseTerms = map[Term]bool{}
	for term := range AnalyzerLowerCase.IterateTerms(text) {
		if !isListed[term] {
			q.Terms, isListed[term], q.LowerCaseTerms[term] = append(q.Terms, WeightedTerm{Term: term, Weight: 1}), true, true
		}
	}
}

// ConvertToAnalyzer returns q for an index of analyzer. The terms keep their order, to which Statistics are parallel.
func (q *Query) ConvertToAnalyzer(analyzer Analyzer) *Query {
	if analyzer == q.Analyzer && len(q.LowerCaseTerms) == 0 {
		return q
	}
	converted := &Query{Terms: slices.Clone(q.Terms), MeanLength: q.MeanLength, Analyzer: analyzer}
	for index, listed := range converted.Terms {
		if analyzer != AnalyzerLowerCase && q.LowerCaseTerms[listed.Term] {
			converted.Terms[index].Term = ^listed.Term // The complement of a hash matches no token, except by a collision.
		}
	}
	return converted
}

// Statistics describes a set of rows. Those of disjoint sets add up.
type Statistics struct {
	RowCount   int `cbor:"1,keyasint"`
	TokenCount int `cbor:"2,keyasint"`
	// TermRowCounts is parallel to Query.Terms.
	TermRowCounts []int `cbor:"3,keyasint"`
}

// AddStatistics adds other, which is of the same Query.
func (s *Statistics) AddStatistics(other *Statistics) {
	s.RowCount, s.TokenCount = s.RowCount+other.RowCount, s.TokenCount+other.TokenCount
	for index, rowCount := range other.TermRowCounts {
		s.TermRowCounts[index] += rowCount
	}
}

// ApplyStatistics returns the query with each weight multiplied by the inverse document frequency of its term, and
// without the terms that no row has.
func (q *Query) ApplyStatistics(statistics *Statistics) *Query {
	weighted := &Query{
		SparseKey: q.SparseKey, Analyzer: q.Analyzer, LowerCaseTerms: q.LowerCaseTerms,
		MeanLength: float64(statistics.TokenCount) / float64(max(1, statistics.RowCount)),
	}
	for index, rowCount := range statistics.TermRowCounts {
		if term := q.Terms[index]; rowCount > 0 {
			term.Weight *= math.Log1p((float64(statistics.RowCount-rowCount) + 0.5) / (float64(rowCount) + 0.5))
			weighted.Terms = append(weighted.Terms, term)
		}
	}
	weighted.SortTerms()
	return weighted
}

// SortTerms puts the largest weights first, so that a Scorer can exclude most rows before it reads the frequent terms.
func (q *Query) SortTerms() {
	slices.SortFunc(q.Terms, func(left, right WeightedTerm) int {
		return cmp.Or(cmp.Compare(math.Abs(right.Weight), math.Abs(left.Weight)), cmp.Compare(left.Term, right.Term))
	})
}

// getBaseScore returns the score from which the sum over the terms is subtracted.
func (q *Query) getBaseScore() float64 {
	if q.SparseKey == "" {
		return 0
	}
	return 1
}

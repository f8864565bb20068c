package payload

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/plan"
)

// These keys name the fields of a record.
const idKey, documentKey, embeddingKey, metadataKey = "#id", "#document", "#embedding", "#metadata"

// columnKeys select the columns of a search's result, in the order of its field select.
var columnKeys = []string{documentKey, embeddingKey, metadataKey, plan.ScoreKey}

// readLevels are accepted and have no effect: every read is linearizable.
var readLevels = []string{"index_and_wal", "index_only", "index_and_bounded_wal"}

// ValidateReadLevel checks a value of read_level.
func ValidateReadLevel(level string) error {
	if !slices.Contains(readLevels, level) {
		return newInvalidError("read_level: expected one of %v, got %.40q", readLevels, level)
	}
	return nil
}

// SearchRequest is the body of a search.
type SearchRequest struct {
	Searches []plan.Search
	// selectedKeys is parallel to Searches. Each list is in the order of the response.
	selectedKeys [][]string
}

// ParseSearch decodes the body of a search. If HasSparseQuery is true, the caller must call ApplySchema.
func (p *Parser) ParseSearch(body []byte) (request SearchRequest, err error) {
	hasSearches, readLevel := false, readLevels[0]
	p.isSearch = true
	defer func() { p.isSearch = false }()
	err = p.parseBody(body, []string{"searches", "read_level"}, func(name []byte) bool {
		switch string(name) {
		case "searches":
			hasSearches = true
			for index := range p.decoder.IterateArray() {
				if index == maxSearchCount {
					p.decoder.Failf("the request exceeds the limit of %d searches", maxSearchCount)
				}
				search, selectedKeys := p.readSearch()
				request.Searches, request.selectedKeys = append(request.Searches, search), append(request.selectedKeys, selectedKeys)
			}
		case "read_level":
			readLevel = string(p.readText(maxNameLength))
		default:
			return false
		}
		return true
	})
	if err == nil && !hasSearches {
		err = newInvalidError("searches: the field is required")
	}
	return request, cmp.Or(err, ValidateReadLevel(readLevel), request.checkTotals())
}

func (r *SearchRequest) checkTotals() error {
	retrieverCount, candidateCount, filterBytes, termCount := 0, 0, 0, 0
	for _, search := range r.Searches {
		retrieverCount, filterBytes = retrieverCount+len(search.Retrievers), filterBytes+len(search.Filter)
		for _, retriever := range search.Retrievers {
			if candidateCount += retriever.Limit; retriever.Terms != nil {
				termCount += len(retriever.Terms.Terms) - len(retriever.Terms.LowerCaseTerms)
			}
		}
	}
	switch {
	case retrieverCount > maxTotalRetrieverCount:
		return newInvalidError("searches: %d $knn and $bm25 nodes exceed the limit of %d in total", retrieverCount, maxTotalRetrieverCount)
	case candidateCount > maxResultCount:
		return newInvalidError("searches: the limits of the $knn and $bm25 nodes add up to %d, above the limit of %d", candidateCount, maxResultCount)
	case termCount > maxTermCount:
		return newInvalidError("searches: the queries have %d sparse elements and distinct tokens, above the limit of %d in total", termCount, maxTermCount)
	case filterBytes > maxFilterBytes:
		return newInvalidError("searches: the filters have %d encoded bytes, above the limit of %d in total", filterBytes, maxFilterBytes)
	}
	return nil
}

func (p *Parser) readSearch() (search plan.Search, selectedKeys []string) {
	search.Limit = query.NoLimit
	p.readFields(fieldReaders{
		"filter": func() {
			search.Filter = filter.AppendFilter(nil, p.readFilter(false, 1))
			p.addArenaBytes(len(search.Filter))
		},
		"rank":     func() { p.readRank(&search) },
		"group_by": func() { search.Grouping = p.readGrouping() },
		"limit": func() {
			p.readFields(fieldReaders{
				"offset": func() { search.SkipCount = p.decoder.ReadCount(math.MaxUint32) },
				"limit":  func() { search.Limit = p.decoder.ReadCount(math.MaxUint32) },
			})
		},
		"select": func() { p.readFields(fieldReaders{"keys": func() { selectedKeys = p.readKeys(maxSelectedKeyCount) }}) },
	})
	if search.Grouping != nil && search.Expression == nil {
		p.decoder.Failf("group_by requires rank")
	}
	return search, applySelection(&search, selectedKeys)
}

// readKeys reads an array of strings, and omits repetitions.
func (p *Parser) readKeys(maxCount int) (keys []string) {
	for index := range p.decoder.IterateArray() {
		if p.addArenaBytes(elementBytes / 4); index == maxCount {
			p.decoder.Failf("the array exceeds the limit of %d keys", maxCount)
		}
		if key := string(p.readText(maxMetadataKeyBytes)); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// applySelection sets the projection of search, and returns keys in the order of the response.
func applySelection(search *plan.Search, keys []string) (orderedKeys []string) {
	for index, column := range [...]query.Include{query.IncludeDocument, query.IncludeVector, query.IncludeMetadata, 0} {
		if slices.Contains(keys, columnKeys[index]) {
			orderedKeys, search.Include = append(orderedKeys, columnKeys[index]), search.Include|column
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return slices.Contains(columnKeys, key) })
	if slices.Sort(keys); len(keys) > 0 && search.Include&query.IncludeMetadata == 0 {
		search.MetadataKeys, search.Include = keys, search.Include|query.IncludeMetadata
	}
	return append(orderedKeys, keys...)
}

// readGrouping returns nil for an object without keys and without an aggregate.
func (p *Parser) readGrouping() *plan.Grouping {
	var grouping plan.Grouping
	aggregateCount := 0
	readAggregate := func(isDescending bool) {
		grouping.IsDescending, aggregateCount = isDescending, aggregateCount+1
		p.readFields(fieldReaders{
			"keys": func() { grouping.SortKeys = p.readGroupingKeys(documentKey, embeddingKey, metadataKey) },
			"k":    func() { grouping.Limit = p.decoder.ReadCount(math.MaxUint32) },
		})
		if len(grouping.SortKeys) == 0 || grouping.Limit == 0 {
			p.decoder.Failf("expected at least one key and a positive k, got %d keys and k=%d", len(grouping.SortKeys), grouping.Limit)
		}
	}
	p.readFields(fieldReaders{
		"keys": func() { grouping.GroupKeys = p.readGroupingKeys(columnKeys...) },
		"aggregate": func() {
			p.readFields(fieldReaders{"$min_k": func() { readAggregate(false) }, "$max_k": func() { readAggregate(true) }})
		},
	})
	if len(grouping.GroupKeys) == 0 && aggregateCount == 0 {
		return nil
	}
	if len(grouping.GroupKeys) == 0 || aggregateCount != 1 {
		p.decoder.Failf("expected at least one key and one aggregate, got %d and %d", len(grouping.GroupKeys), aggregateCount)
	}
	return &grouping
}

func (p *Parser) readGroupingKeys(invalidKeys ...string) []string {
	keys := p.readKeys(maxOrderKeyCount)
	for _, key := range keys {
		if key == idKey || slices.Contains(invalidKeys, key) {
			p.decoder.Failf("expected a metadata key, got %q", key)
		}
	}
	return keys
}

// HasSparseQuery reports whether the request depends on the collection's schema.
func (r *SearchRequest) HasSparseQuery() bool {
	return slices.ContainsFunc(r.Searches, func(search plan.Search) bool { return slices.ContainsFunc(search.Retrievers, isSparseRetriever) })
}

func isSparseRetriever(retriever plan.Retriever) bool {
	return retriever.Terms != nil && retriever.Terms.SparseKey != ""
}

// ApplySchema rejects a sparse query of a key without a sparse index, and applies the settings of the others' indexes.
func (r *SearchRequest) ApplySchema(schema *Schema) error {
	for searchIndex, search := range r.Searches {
		for index, retriever := range search.Retrievers {
			if !isSparseRetriever(retriever) {
				continue
			}
			setting := schema.findIndex(retriever.Terms.SparseKey, indexSparse)
			if !setting.isEnabled {
				return newInvalidError("searches[%d].rank: the collection's schema has no enabled sparse_vector_index for key=%.40q", searchIndex, retriever.Terms.SparseKey)
			}
			search.Retrievers[index].UsesStatistics = setting.isBM25
		}
	}
	return nil
}

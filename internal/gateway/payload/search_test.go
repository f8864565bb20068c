package payload

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/query/fusion"
	"github.com/nerola/logvec/internal/query/plan"
)

func repeatElement(element string, count int) string {
	return strings.Join(slices.Repeat([]string{element}, count), ",")
}

func TestSearchLimitsAreExact(t *testing.T) {
	const node = `{"$bm25":{"query":"a"}}`
	sumNodes := func(node string, count int) string { return `{"rank":{"$sum":[` + repeatElement(node, count) + `]}}` }
	for name, test := range map[string]struct {
		limit          int
		formatSearches func(count int) string
	}{
		"searches":         {maxSearchCount, func(count int) string { return repeatElement(`{}`, count) }},
		"retrievers":       {maxRetrieverCount, func(count int) string { return sumNodes(node, count) }},
		"total retrievers": {maxTotalRetrieverCount / 8, func(count int) string { return repeatElement(sumNodes(node, 8), count) }},
		"total limits":     {10, func(count int) string { return sumNodes(`{"$knn":{"query":[1],"limit":100000}}`, count) }},
		"nodes": {maxRankNodeCount - 2, func(count int) string {
			return `{"rank":{"$sum":[` + node + "," + repeatElement(`{"$val":1}`, count) + `]}}`
		}},
		"text":          {maxQueryTextBytes, func(count int) string { return sumNodes(`{"$bm25":{"query":"`+strings.Repeat("a", count)+`"}}`, 1) }},
		"selected keys": {maxSelectedKeyCount, func(count int) string { return `{"select":{"keys":[` + repeatElement(`"a"`, count) + `]}}` }},
		"levels": {maxRankDepth - 1, func(count int) string {
			return `{"rank":` + strings.Repeat(`{"$abs":`, count) + node + strings.Repeat("}", count+1)
		}},
	} {
		for _, count := range []int{test.limit, test.limit + 1} {
			_, err := new(Parser).ParseSearch([]byte(`{"searches":[` + test.formatSearches(count) + `]}`))
			if (err == nil) != (count == test.limit) || err != nil && !strings.Contains(err.Error(), "limit") {
				t.Errorf("%s: count=%d, limit=%d, err=%v", name, count, test.limit, err)
			}
		}
	}
}

func TestGroupingRefusesTheID(t *testing.T) {
	for keys, isValid := range map[[2]string]bool{{"k", "#score"}: true, {"#id", "#score"}: false, {"k", "#id"}: false} {
		grouping := `{"keys":["` + keys[0] + `"],"aggregate":{"$min_k":{"keys":["` + keys[1] + `"],"k":1}}}`
		_, err := new(Parser).ParseSearch([]byte(`{"searches":[{"rank":{"$knn":{"query":[1]}},"group_by":` + grouping + `}]}`))
		if (err == nil) != isValid {
			t.Errorf("group_by=%s: error=%v, expected is_valid=%t", grouping, err, isValid)
		}
	}
}

// Every accepted search must run, and give valid JSON.
func FuzzParseSearch(f *testing.F) {
	f.Add(`{"searches":[{"filter":{},"limit":{"offset":1}},{"filter":{"$or":[{"#id":{"$nin":["a"]}},{"k":1}]}}],"read_level":"index_only"}`)
	f.Add(`{"searches":[{"rank":{"$div":{"right":{"$knn":{"query":[1],"default":0}},"left":{"$log":{"$key":{"key":"k"}}}}},"select":{"keys":["#score","k"]}}]}`)
	f.Add(`{"searches":[{"rank":{"$min":[{"$bm25":{"query":"é a"}},{"$knn":{"key":"k","query":{"indices":[1],"values":[2],"tokens":["a"]}}}]},` +
		`"group_by":{"keys":["k"],"aggregate":{"$max_k":{"keys":["#score"],"k":1}}}}]}`)
	runner := fusion.Runner{MaxResultBytes: query.MaxResultBytes, RunPlan: func(_ context.Context, read plan.Plan) (plan.Output, error) {
		if read.CountedTerms != nil {
			return plan.Output{Summary: wire.Marshal(text.Statistics{TermRowCounts: make([]int, len(read.CountedTerms.Terms))})}, nil
		}
		return plan.Output{Lists: []table.Rows{table.AppendRow(nil, &table.Row{})}}, nil
	}}
	f.Fuzz(func(t *testing.T, body string) {
		request, err := new(Parser).ParseSearch([]byte(body))
		if err != nil {
			return
		}
		output, err := runner.RunSearches(t.Context(), request.Searches)
		var lists [][]query.Row
		for _, rows := range output.Lists {
			lists = append(lists, slices.Collect(rows.IterateRows()))
		}
		if response := request.AppendResponse(nil, lists, 0, RenderOptions{}); err != nil || !json.Valid(response) {
			t.Errorf("err=%v, response=%s", err, response)
		}
	})
}

func FuzzStoredSchemaRoundTrips(f *testing.F) {
	f.Add(`{"defaults":{"int":{"int_inverted_index":{"enabled":false}}},"keys":{"#document":{"string":{"fts_index":{"enabled":false}}}}}`)
	f.Add(`{"keys":{"\"":{"sparse_vector":{"sparse_vector_index":{"config":{"source_key":"a","embedding_function":{"type":"known","name":"b"}}}}}}}`)
	f.Fuzz(func(t *testing.T, schema string) {
		request, err := parseCreation(`"schema":` + schema)
		if err != nil {
			return
		}
		settings, err := decodeStoredConfiguration(request.Configuration)
		if encoded := settings.encodeStoredConfiguration(); err != nil || !bytes.Equal(encoded, request.Configuration) {
			t.Errorf("configuration=%s became %s, err=%v", request.Configuration, encoded, err)
		}
		renderCollection(t, request.Configuration)
	})
}

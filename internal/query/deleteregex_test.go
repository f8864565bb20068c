package query

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// A node that was built with other Unicode tables would fold such a filter differently.
func TestPatternThatDependsOnUnicodeTablesIsNeverLogged(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 1), cluster.nodes[0]
		model.insertRows(1000)
		node.config.maxNodeResultBytes = 1000
		for _, pattern := range []string{`\w`, `\pL`, `\bdoc`, `(?si)DOC`} {
			regex, err := filter.NewDocumentRegex([]byte(pattern))
			requireNoError(t, err)
			removedCount, err := node.DeleteWhere(t.Context(), &DeleteRequest{
				Collection: model.reference, Selector: Selector{Filter: filter.AppendFilter(nil, regex)}, Limit: NoLimit,
			})
			if errcode.GetCode(err) != errcode.TooLarge {
				t.Fatalf("pattern=%s: removed_count=%d, error=%v; expected TooLarge", pattern, removedCount, err)
			}
		}
		model.checkCount(node)
	})
}

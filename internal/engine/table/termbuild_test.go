package table

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/text"
)

// restrictedBudget refuses every complete block.
type restrictedBudget struct{}

func (restrictedBudget) TryReserveIndexMemory(_, _ int64, isRestricted bool) bool {
	return isRestricted
}
func (restrictedBudget) ReleaseIndexMemory(int64) {}

// A search that reaches its deadline keeps only finished blocks. So a restricted block must end after a bounded amount of
// text, and the search that indexes the following rows must not build it again.
func TestRestrictedBlocksOfLongDocumentsAreBoundedAndBuiltOnce(t *testing.T) {
	const batchRowCount, rowTokenCount, maxTokenCount = 1100, 2000, 1_100_000
	var document bytes.Buffer
	for word := range rowTokenCount {
		fmt.Fprintf(&document, "%x ", word)
	}
	query := new(text.Query)
	for term := range query.Analyzer.IterateTerms([]byte("ab")) {
		query.Terms = append(query.Terms, text.WeightedTerm{Term: term, Weight: 1})
	}
	target := New(Config{IndexBudget: restrictedBudget{}})
	defer target.Close()
	var firstBlocks []text.Bytes
	for batchIndex := range 2 {
		batch := record.StartBatch(nil, record.OperationAdd, nil)
		for row := range batchRowCount {
			batch.AddRecord(&record.Record{ID: fmt.Appendf(nil, "%d-%d", batchIndex, row), Vector: []float32{1}, Document: document.Bytes()})
		}
		if err := target.ApplyBatches(t.Context(), target.GetOffset(), batch.FinishBatch()); err != nil {
			t.Fatal(err)
		}
		statistics, err := Group{target}.CountTerms(t.Context(), &Selector{}, query)
		if rowCount := (batchIndex + 1) * batchRowCount; err != nil || statistics.TermRowCounts[0] != rowCount || statistics.TokenCount != rowCount*rowTokenCount {
			t.Fatalf("statistics=%+v, err=%v, expected the term in row_count=%d", statistics, err, rowCount)
		}
		v, err := target.acquireVersion()
		if err != nil {
			t.Fatal(err)
		}
		blocks := v.parts[0].memtable.termIndexes.getIndex(query).blocks
		Group{target}.releaseVersion(v)
		for _, block := range blocks {
			if block.TermCount != 1 || block.TokenCount > maxTokenCount {
				t.Errorf("header=%+v, expected one term and at most token_count=%d", block.Header, maxTokenCount)
			}
		}
		firstBlocks = append(firstBlocks, blocks[0].Source.(text.Bytes))
	}
	if &firstBlocks[0][0] != &firstBlocks[1][0] {
		t.Error("the second search has built the first block again")
	}
}

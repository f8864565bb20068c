package plan

import (
	"testing"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/wire"
)

func FuzzDecodeSummary(f *testing.F) {
	f.Add(wire.Marshal(text.Statistics{TermRowCounts: []int{}}))
	f.Add(wire.AppendBool(wire.AppendBytes([]byte{7}, make([]byte, table.MinChangeKeyBytes)), true))
	f.Fuzz(func(t *testing.T, summary []byte) {
		output := Output{Summary: summary}
		if statistics, err := output.DecodeStatistics(&text.Query{}); err == nil && len(statistics.TermRowCounts) != 0 {
			t.Errorf("statistics=%+v were accepted for a query without terms", statistics)
		}
		changes, _, err := output.DecodeChanges()
		for _, change := range changes {
			if err == nil && len(change.Key) < table.MinChangeKeyBytes {
				t.Errorf("key=%x was accepted, expected at least %d bytes", change.Key, table.MinChangeKeyBytes)
			}
		}
	})
}

package payload

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/query"
)

func TestPartsGiveTheSameResponse(t *testing.T) {
	for _, scale := range []float32{1, -1e-5} { // The second gives longer text than the estimate.
		rows := make([]query.Row, 700)
		for index := range rows {
			for range 384 {
				rows[index].Vector = append(rows[index].Vector, scale*rand.Float32())
			}
		}
		lists, totalPartCount := [][]query.Row{rows, nil, rows[:3], rows[1:]}, 0
		actual := AppendQueryResponse(nil, lists, includeEmbeddings, RenderOptions{RunParts: func(partCount int, renderPart func(int)) {
			var parts sync.WaitGroup
			for index := range partCount {
				parts.Go(func() { renderPart(index) })
			}
			parts.Wait()
			totalPartCount += partCount
		}})
		if !bytes.Equal(actual, AppendQueryResponse(nil, lists, includeEmbeddings, RenderOptions{})) || totalPartCount < 4 {
			t.Errorf("scale=%v: the response of %d parts differs", scale, totalPartCount)
		}
	}
}

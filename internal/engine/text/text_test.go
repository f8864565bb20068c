package text

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func buildBlock(documents ...string) *Block {
	var builder Builder
	for _, document := range documents {
		_ = builder.AddDocument(nil, []byte(document)) // Only a Meter causes an error.
	}
	header, data := builder.FinishBlock()
	return &Block{Header: header, Source: data}
}

func FuzzSplitAtSpacesKeepsTheTerms(f *testing.F) {
	f.Add("A b, c. d:e f_ 3,5 (g) h)\n  \u0301i j\u0301 \uff9e \u200dℹ k.. " + strings.Repeat("L", 65) + " " + strings.Repeat("m", 64) + ".")
	f.Fuzz(func(t *testing.T, document string) {
		for _, analyzer := range []Analyzer{AnalyzerLowerCase, AnalyzerCaseFold} {
			expected := slices.Collect(func(yield func(Term) bool) { analyzer.segmentWords([]byte(document), nil, yield) })
			if actual := slices.Collect(analyzer.IterateTerms([]byte(document))); utf8.ValidString(document) && !slices.Equal(actual, expected) {
				t.Errorf("analyzer=%d: terms=%x, expected %x", analyzer, actual, expected)
			}
		}
	})
}

// The seeds need each width of frequencies and lengths.
func FuzzBlockKeepsFrequenciesAndLengths(f *testing.F) {
	f.Add("The CAFÉ can't e-mail 3.14! 緑茶 café")
	f.Add(strings.Repeat("a ", 256) + "b")
	f.Add(strings.Repeat("a ", 1<<16))
	f.Fuzz(func(t *testing.T, document string) {
		terms, block := slices.Collect(AnalyzerLowerCase.IterateTerms([]byte(document))), buildBlock(document, "", document)
		if len(terms) == 0 {
			return
		}
		length := float64(len(terms))
		query := &Query{Terms: []WeightedTerm{{Term: terms[0], Weight: 1}}, MeanLength: length}
		frequency := float64(len(slices.DeleteFunc(terms, func(term Term) bool { return term != query.Terms[0].Term })))
		scorer, statistics, mask := AcquireScorer(query, nil), Statistics{TermRowCounts: []int{0}}, []uint64{0b110}
		defer scorer.ReleaseScorer()
		err := scorer.AddStatistics(&statistics, block, mask)
		if err != nil || statistics.RowCount != 2 || statistics.TokenCount != len(terms) || statistics.TermRowCounts[0] != 1 {
			t.Errorf("statistics=%+v, err=%v, token_count=%d", statistics, err, len(terms))
		}
		var scores [3]float32
		err = scorer.ScoreBlock(block, mask, 0, func(row int, score float32) { scores[row] = score })
		if expected := [3]float32{2: float32(-2.2 * frequency / (frequency + 1.2))}; err != nil || scores != expected {
			t.Errorf("scores=%v, err=%v, expected %v", scores, err, expected)
		}
	})
}

// BenchmarkBuildBlock indexes documents of about 300 bytes, whose words follow Zipf's law.
func BenchmarkBuildBlock(b *testing.B) {
	random, documents := rand.New(rand.NewPCG(1, 1)), make([]string, MaxBlockRowCount)
	for index := range documents {
		for len(documents[index]) < 300 {
			word := strings.Map(func(digit rune) rune { return digit - '0' + 'a' }, fmt.Sprint(int(math.Pow(1e5, random.Float64()))))
			documents[index] += word + "th" + [...]string{" ", ". "}[random.IntN(10)/9]
		}
	}
	for b.Loop() {
		b.ReportMetric(float64(buildBlock(documents...).GetSizeBytes())/MaxBlockRowCount, "B/row")
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/MaxBlockRowCount, "ns/row")
}

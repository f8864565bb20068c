package filter

import (
	"math/rand/v2"
	"testing"
)

func generateDocumentFilter(t *testing.T, random *rand.Rand, depth int) *Filter {
	if depth > 0 && random.IntN(3) > 0 {
		children := make([]*Filter, 2+random.IntN(2))
		for index := range children {
			children[index] = generateDocumentFilter(t, random, depth-1)
		}
		return newCombination(KindAnd+Kind(random.IntN(2)), children)
	}
	fragments := []string{"a", "ab", "é", "k", ".", "^", "$", "(?i)", "|", "(ab)*", "(ab|ba)+", "(ab){0,2}", "b{2}", "(ba)?", "[ab]", `\x{FFFD}`}
	leaf, err := NewDocumentRegex([]byte(concatenateRandomly(random, fragments, 3)))
	if err != nil {
		t.Fatal(err)
	}
	if random.IntN(4) == 0 {
		leaf = NewDocumentContains([]byte(fragments[random.IntN(4)]))
	}
	if random.IntN(5) == 0 {
		return Negate(leaf)
	}
	return leaf
}

func TestRelaxedFilterMatchesASuperset(t *testing.T) {
	random, excludedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range 5000 {
		original, maxTermCount := generateDocumentFilter(t, random, 2), 1+random.IntN(6)
		relaxed := RelaxFilter(original, maxTermCount, 100)
		if relaxed == nil {
			continue
		}
		if termCount, hasRegex := InspectEncoding(AppendFilter(nil, relaxed)); termCount > maxTermCount || hasRegex {
			t.Fatalf("filter=%q has term_count=%d, expected at most %d and no pattern", AppendFilter(nil, relaxed), termCount, maxTermCount)
		}
		for range 30 {
			document := []byte(concatenateRandomly(random, []string{"a", "b", "A", "é", "É", "k", "\u212a", "\xff"}, 5))
			if random.IntN(10) == 0 {
				document = nil
			}
			if relaxed.MatchRecord(nil, document) {
				continue
			}
			if excludedCount++; original.MatchRecord(nil, document) {
				t.Fatalf("filter=%q matches document=%q, but %q does not", AppendFilter(nil, original), document, AppendFilter(nil, relaxed))
			}
		}
	}
	if excludedCount < 10_000 {
		t.Fatalf("the relaxed filters have excluded only document_count=%d", excludedCount)
	}
}

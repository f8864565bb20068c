package filter

import (
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"unicode"
)

func concatenateRandomly(random *rand.Rand, fragments []string, maxCount int) string {
	var text strings.Builder
	for range random.IntN(maxCount + 1) {
		text.WriteString(fragments[random.IntN(len(fragments))])
	}
	return text.String()
}

// compileReference returns the standard library's matcher, whose word boundaries are right only for ASCII documents.
func compileReference(t testing.TB, pattern string) *regexp.Regexp {
	translated, err := translatePattern(pattern)
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile(translated)
}

func TestDFAAgreesWithRegexp(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	patternFragments := []string{
		"a", "b", "ab", "é", ".", "^", "$", `\b`, `\B`, `\A`, `\z`, "(?i)", "(?m)", "(?s)", "|", "a*", "(a|b)+", "[^a]", `\s`, `\n`, "k", "b{2,3}", "(^a)?",
	}
	documentFragments := []string{"a", "b", "A", "é", "É", " ", "\n", "\x00", "\u212a", "—", "\xff"}
	for range 3000 {
		pattern := concatenateRandomly(random, patternFragments, 5)
		regex, err := compileRegex(pattern)
		if err != nil {
			t.Fatal(err)
		}
		automaton, reference := newLazyDFA(regex.program), compileReference(t, pattern)
		hasWordBoundary := strings.Contains(strings.ToLower(pattern), `\b`)
		for range 50 {
			document := []byte(concatenateRandomly(random, documentFragments, 8))
			expected := automaton.simulation.matchDocument(document)
			isASCII := !strings.ContainsFunc(string(document), func(value rune) bool { return value > unicode.MaxASCII })
			if (isASCII || !hasWordBoundary) && reference.Match(document) != expected {
				t.Fatalf("pattern=%q document=%q: the simulation's match=%t differs from regexp", pattern, document, expected)
			}
			if state := automaton.matchDocument(document); (state == stateMatched) != expected || regex.matchDocument(nil, document) != expected {
				t.Fatalf("pattern=%q document=%q: got state=%d, expected a match: %t", pattern, document, state, expected)
			}
		}
	}
}

func TestDFAOverflowKeepsTheAnswer(t *testing.T) {
	regex, err := compileRegex("a[ab]{14}c")
	if err != nil {
		t.Fatal(err)
	}
	random, automaton := rand.New(rand.NewPCG(1, 1)), newLazyDFA(regex.program)
	for range 500 {
		document := []byte(concatenateRandomly(random, []string{"a", "b"}, 200) + "c")
		automaton.matchDocument(document)
		if expected := len(document) >= 16 && document[len(document)-16] == 'a'; regex.matchDocument(nil, document) != expected {
			t.Fatalf("document=%q: expected a match: %t", document, expected)
		}
	}
	if len(automaton.keys) != maxDFAStateCount {
		t.Fatalf("state_count=%d, expected the limit of %d", len(automaton.keys), maxDFAStateCount)
	}
}

func BenchmarkMatchRegex(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	documents := make([][]byte, 1024)
	for index := range documents {
		documents[index] = []byte(concatenateRandomly(random, strings.Split("etaoinshrdlucf  ", ""), 400))
	}
	for _, pattern := range []string{"t[aeo]+ s[a-f]{3}n", "(?i)invoice", `\w+@\w+`, "invoice [0-9]+"} {
		regex, err := compileRegex(pattern)
		if err != nil {
			b.Fatal(err)
		}
		matchWithDFA := func(document []byte) bool { return regex.matchDocument(nil, document) }
		for name, match := range map[string]func([]byte) bool{"regexp": compileReference(b, pattern).Match, "dfa": matchWithDFA} {
			b.Run(pattern+"/"+name, func(b *testing.B) {
				for index := 0; b.Loop(); index++ {
					match(documents[index%len(documents)])
				}
			})
		}
	}
}

package filter

import (
	"slices"
	"strings"
	"testing"
)

func TestPatternWithManyClassesIsAccepted(t *testing.T) {
	for _, testCase := range []struct {
		flags, class       string
		count              int
		matched, unmatched string
	}{
		{"", `[\W_]`, 409, "_", "é"}, {"(?i)", `[^\W_]`, 340, "É", "_"}, {"", `[α-ω-_]`, 227, "-", "a"}, {"", `[[:digit:]-_]`, 157, "-", "A"},
		{"(?i)", `[\s\S]`, 340, "\n", ""}, {"(?i)", `[\w\W]`, 340, "\n", ""}, {"(?i)", `[^\S\n]a`, 100, " A", "\na"},
		{"(?i)", `\p{LC}`, 9, "\u0345", "ª"}, {"(?i)", `[1\p{LC}]`, 9, "\u0345", "2"}, {"(?i)", `\P{LC}`, 9, "ª", "\u0345"}, {"(?i)", `[\P{LC}]`, 9, "1", "ι"},
	} {
		leaf, err := NewDocumentRegex([]byte(testCase.flags + strings.Repeat(testCase.class, testCase.count)))
		isMatch := func(text string) bool { return leaf.MatchRecord(nil, []byte(strings.Repeat(text, testCase.count))) }
		if err != nil || !isMatch(testCase.matched) || isMatch(testCase.unmatched) {
			t.Errorf("case=%+v: err=%v", testCase, err)
		}
	}
}

// Earlier releases logged patterns in which \W was a list of all its ranges.
func TestNonWordClassKeepsItsRanges(t *testing.T) {
	ranges := formatComplementClass(wordClass)
	for _, pattern := range []string{`[\W]`, `(?i)[\W]`, `(?i)[^\W_]`, `[\W-a]`, `[\x00-\W]`, `[\x{0}-\W]`, "[\x00-\\W]"} {
		translated, err := translatePattern(pattern)
		if err != nil || !slices.Equal(parseClass(translated), parseClass(strings.Replace(pattern, `\W`, ranges, 1))) {
			t.Errorf("pattern=%s has other ranges than in earlier releases: err=%v", pattern, err)
		}
	}
}

package filter

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// The expected values are those of Rust's regex crate 1.13.
func TestStoredPatternHasTheMeaningOfTheRustPattern(t *testing.T) {
	for _, testCase := range []struct{ pattern, matched, unmatched string }{
		{`^\d{3, 5}$`, "1234", "1{3, 5}"}, {`\d{ 5 }`, "12345", "1{ 5 }"}, {`\d{04}`, "1234", "1{04}"}, {"a{\u00a02}", "aa", "a"},
		{`x[]-a]y`, "x-y", "x_y"}, {`[--a]`, "-", "A"}, {`[A-[]`, "[", "a"}, {`[[:digit:]-z]`, "-", "a"},
		{`^\d{2}{2}$`, "1234", "12"}, {`^a++$`, "aa", ""}, {`^a{2}?$`, "aa", ""}, {`^a{2}??$`, "", "a"}, {`(?P<é>a)`, "a", "é"},
		{`^(a{40}){30}$`, strings.Repeat("a", 1200), strings.Repeat("a", 1160)},
		{`^(a{40}){30,}$`, strings.Repeat("a", 1240), strings.Repeat("a", 1160)},
		{`^(a{1,40},){1,30}$`, strings.Repeat("a,", 30), strings.Repeat("a,", 31)},
		{`\p{Script=Greek}`, "α", "a"}, {`\p{Grek}`, "α", "a"}, {`\p{gc:Lu}`, "A", "a"}, {`\p{gc!=Lu}`, "a", "A"}, {`\p{IsLetter}`, "a", "1"},
		{`\p{Canadian_Aboriginal}`, "ᐃ", "a"}, {`\P{Cans}`, "a", "ᐃ"}, {`[1\p{Cans}]`, "ᐃ", "a"}, {`[\P{Cans}]`, "a", "ᐃ"},
	} {
		leaf, err := NewDocumentRegex([]byte(testCase.pattern))
		if err == nil {
			leaf, err = Decode(AppendFilter(nil, leaf))
		}
		if err != nil || !leaf.MatchRecord(nil, []byte(testCase.matched)) || leaf.MatchRecord(nil, []byte(testCase.unmatched)) {
			t.Errorf("pattern=%s must match %.20q and not %.20q: err=%v", testCase.pattern, testCase.matched, testCase.unmatched, err)
		}
	}
}

func TestPatternThatGoWouldReadDifferentlyIsRejected(t *testing.T) {
	for _, pattern := range []string{
		`a{,2}`, `a{`, `{a}`, `a{1, }`, `[\w-a]`, `[a-\d]`, `\p{^Lu}`, `a(?i)*`, `(?)`, `(?ii)a`, `\x{D800}`, `(?<n>a)(?<n>b)`,
		`a{01001}`, `a{2,01}`, `a{99999999999999999999}`, `((a{1000}){1000}){1000}`, `[a`, `[a-`, `a)`,
	} {
		if _, err := NewDocumentRegex([]byte(pattern)); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("pattern=%s: err=%v, expected InvalidArgument", pattern, err)
		}
	}
}

func TestPatternThatTakesSecondsToFoldIsRejected(t *testing.T) {
	for _, class := range []string{`[^b-\x{10FFFF}]`, `[B-\x{1E900}]`} {
		for pattern, isAccepted := range map[string]bool{
			strings.Repeat(class, 100): true, "(?i)" + strings.Repeat(class, 3): true, "(?i)" + strings.Repeat(class, 100): false,
		} {
			if _, err := NewDocumentRegex([]byte(pattern)); (err == nil) != isAccepted {
				t.Errorf("pattern=%.30s length=%d: err=%v, expected is_accepted=%t", pattern, len(pattern), err, isAccepted)
			}
		}
	}
}

func TestPatternLoggedByAnEarlierReleaseKeepsItsMeaning(t *testing.T) {
	for pattern, document := range map[string]string{`^\d{3, 5}$`: "1{3, 5}", `^a{,2}$`: "a{,2}", `x[]-a]y`: "x_y", `\p{^Lu}`: "a"} {
		leaf, err := Decode(AppendFilter(nil, &Filter{Kind: KindDocumentRegex, Text: []byte(pattern)}))
		if err != nil || !leaf.MatchRecord(nil, []byte(document)) {
			t.Errorf("pattern=%s must match %q: err=%v", pattern, document, err)
		}
	}
}

func TestLimitsOfTheCaseFlagEndWithItsScope(t *testing.T) {
	for prefix, isAccepted := range map[string]bool{
		"(?i:a)": true, "(?-i)": true, "(?i)(?s-i)": true, "((?i)a)": true, "(?i)(?-i:a)": false, "(?i)(?-s)": false, "(?i)(a)|": false,
	} {
		for _, suffix := range []string{strings.Repeat(`\p{LC}`, 200), strings.Repeat(`[B-\x{1E900}]`, 33)} {
			if _, err := NewDocumentRegex([]byte(prefix + suffix)); (err == nil) != isAccepted {
				t.Errorf("pattern=%.30s: err=%v, expected is_accepted=%t", prefix+suffix, err, isAccepted)
			}
		}
	}
}

func TestHyphenAfterARangeDoesNotLengthenThePattern(t *testing.T) {
	leaf, err := NewDocumentRegex([]byte(strings.Repeat("[a-z0-9-_]", 200)))
	if err != nil || !leaf.MatchRecord(nil, []byte(strings.Repeat("-_", 100))) || leaf.MatchRecord(nil, []byte(strings.Repeat("A", 200))) {
		t.Errorf("expected a match of hyphens and underscores, and none of capitals: err=%v", err)
	}
}

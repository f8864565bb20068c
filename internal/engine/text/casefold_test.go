package text

import (
	"slices"
	"strings"
	"testing"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

func listFoldedTerms(document string) []Term {
	return slices.Collect(AnalyzerCaseFold.IterateTerms([]byte(document)))
}

func TestEqualWordsHaveOneTerm(t *testing.T) {
	for _, words := range [][]string{
		{"καφες", "ΚΑΦΕΣ"}, {"Straße", "STRASSE", "STRAẞE"}, {"istanbul", "İstanbul", "I\u0307STANBUL"}, {"can't", "CAN’T"},
		{"ışık", "Işık", "IŞIK"},
		{"Köln", "KO\u0308LN"}, {"Việt", "Vie\u0302\u0323t"}, {"회의", norm.NFD.String("회의")}, {"file", "ﬁle", "ＦＩＬＥ"}, {"ガス", "ｶﾞｽ"},
		{"Rechnung", "Rech\u00adnung", "Rechnung\u200e", "\u2068Rechnung\u2069", "\ufeffRechnung"}, {"葛", "葛\U000e0100"},
		{"xii", "Ⅻ"}, {"〇"}, {"\U0002ebf0"}, {"\U00010d4a\U00010d4b"}, {"\U00011380\U00011392"},
	} {
		expected := listFoldedTerms(words[0])
		for _, word := range words {
			if terms := listFoldedTerms(word); len(terms) != 1 || !slices.Equal(terms, expected) {
				t.Errorf("word=%+q has terms=%x, expected one, that of %+q", word, terms, words[0])
			}
		}
	}
	if terms := listFoldedTerms("koln köln resume résumé и й"); len(slices.Compact(slices.Sorted(slices.Values(terms)))) != 6 {
		t.Errorf("terms=%x, expected 6 distinct ones", terms)
	}
	if terms := listFoldedTerms("— … 😀 \U0001fae9 \u200e \u3164 \u0301 \ue000"); len(terms) != 0 {
		t.Errorf("terms=%x of symbols and invisible characters, expected none", terms)
	}
}

func TestEveryCaseAndNormalFormOfALetterHasItsTerms(t *testing.T) {
	for character := range rune(0x20000) {
		if !unicode.IsLetter(character) {
			continue
		}
		word := string(character)
		expected := listFoldedTerms(word)
		for _, variant := range []string{string(unicode.ToLower(character)), string(unicode.SimpleFold(character)), norm.NFD.String(word), norm.NFC.String(word)} {
			// U+0345 is a mark that folds to a letter, so it continues the word before it.
			if terms := listFoldedTerms(variant); variant != "\u0345" && !slices.Equal(terms, expected) {
				t.Errorf("word=%+q has terms=%x, but variant=%+q has %x", word, expected, variant, terms)
			}
		}
	}
}

// Stored indexes hold the hashes of these bytes, so a change needs a new Analyzer.
func TestCaseFoldedTokensKeepTheirBytes(t *testing.T) {
	for word, expected := range map[string]string{"ΚΑΦΈΣ": "καφέσ", "KO\u0308LN": "k\u00f6ln", "Maße": "masse", "회의": "\ud68c\uc758", "\u13e3": "\uabb3", "ｶﾞ": "\u30ac"} {
		if token := string(appendCaseFolded(nil, []byte(word))); token != expected {
			t.Errorf("word=%+q has token=%+q, expected %+q", word, token, expected)
		}
	}
}

func TestCompatibilityCharacterContinuesItsWord(t *testing.T) {
	for document, queries := range map[string][]string{
		"CO₂": {"co2", "CO"}, "H₂O": {"h2o"}, "5m²": {"5m2"}, "№5": {"no5", "5"}, "５㎏": {"5kg"}, "½": {"1⁄2"}, "㈱": {"株"}, "ทำ": {norm.NFKC.String("ทำ")},
		"Acme™": {"acme", "AcmeTM"}, "Rech\u200bnung": {"Rechnung", "nung"}, "can\u200b't": {"can't"},
		strings.Repeat("字", 1365) + "CO₂": {"co2"}, strings.Repeat("é,", 4000) + "CO₂": {"co2"},
	} {
		terms := listFoldedTerms("a " + document + " b")
		for _, query := range queries {
			queryTerms := listFoldedTerms(query)
			if len(queryTerms) == 0 || slices.ContainsFunc(queryTerms, func(term Term) bool { return !slices.Contains(terms, term) }) {
				t.Errorf("document=%+.30q lacks a term of query=%+q", document, query)
			}
		}
	}
	for document, expectedCount := range map[string]int{"CO₂": 2, "a,CO₂,b": 4, "字，字。": 2, "a😀b": 2, "ﬁle": 1} {
		if terms := listFoldedTerms(document); len(terms) != expectedCount {
			t.Errorf("document=%+q has %d terms, expected %d", document, len(terms), expectedCount)
		}
	}
}

package text

import (
	"bytes"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// maxNormalizedWordBytes bounds the buffers of a normalization, which can lengthen a word 11 times.
const maxNormalizedWordBytes = 4096

// caseFolder is stateless.
var caseFolder = cases.Fold()

func isASCII(word []byte) bool {
	return !slices.ContainsFunc(word, func(character byte) bool { return character >= utf8.RuneSelf })
}

// isIgnorable reports whether character is a format character, or is otherwise invisible by default.
func isIgnorable(character rune) bool {
	const softHyphen = 0xad // It is the first one.
	return character >= softHyphen && unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// isAlphanumeric includes the numbers that are written as letters, such as U+3007. It also includes the code points that Go's
// tables do not assign yet, except in the blocks of punctuation, symbols and emoji: nearly all others become letters.
func isAlphanumeric(character rune) bool {
	if unicode.IsLetter(character) || unicode.In(character, unicode.Nd, unicode.Nl) {
		return true
	}
	isInSymbolBlock := 0x2000 <= character && character < 0x2c00 || 0x1cc00 <= character && character < 0x1d400 || 0x1f000 <= character && character < 0x20000
	return !isInSymbolBlock && unicode.Is(unicode.Cn, character)
}

// appendCaseFolded gives equal bytes to the words of a compatibility caseless match (Unicode's definition D146), whatever
// their ignorable characters. It also equates both apostrophes, and the Turkish U+0130 and U+0131 with i.
func appendCaseFolded(destination, word []byte) []byte {
	start := len(destination)
	for _, character := range string(word) {
		if character == '\u2019' {
			destination = append(destination, '\'')
		} else if character == '\u0131' {
			destination = append(destination, 'i')
		} else if !isIgnorable(character) {
			// The folding of x/text exchanges the cases of Cherokee, instead of merging them.
			destination = utf8.AppendRune(destination, unicode.ToLower(character))
		}
	}
	token := destination[start:]
	if len(token) > maxNormalizedWordBytes {
		return destination
	}
	if dottedI := []byte("i\u0307"); bytes.Contains(token, dottedI) {
		token = bytes.ReplaceAll(token, dottedI, []byte("i"))
	}
	if foldedBytes, _ := caseFolder.Span(token, true); foldedBytes < len(token) || norm.NFKC.QuickSpan(token) < len(token) {
		token = norm.NFKC.Bytes(caseFolder.Bytes(norm.NFKD.Bytes(caseFolder.Bytes(norm.NFD.Bytes(token)))))
	}
	return append(destination[:start], token...)
}

package text

import (
	"bytes"
	"unicode"

	"github.com/clipperhouse/uax29/v2/words"
	"golang.org/x/text/unicode/norm"
)

// maxChunkBytes bounds the text that is normalized at once. Only a word above maxNormalizedWordBytes makes a chunk longer.
const maxChunkBytes = 3 * maxNormalizedWordBytes

// isNormalized can return false for a text that its normalization does not change.
func isNormalized(text []byte) bool {
	return norm.NFKC.QuickSpan(text) == len(text) && !bytes.ContainsFunc(text, isIgnorable)
}

// findChunkLength returns the length of a prefix of text whose words do not depend on the rest. It ends at a space, or after
// maxNormalizedWordBytes between two words, if possible between normalized ones.
func findChunkLength(text []byte) (length int) {
	startIndex := len(text) - len(bytes.TrimLeft(text, " "))
	if spaceIndex := bytes.IndexByte(text[startIndex:min(len(text), startIndex+maxChunkBytes)], ' '); spaceIndex >= 0 {
		text = text[:startIndex+spaceIndex]
	}
	if len(text) <= maxNormalizedWordBytes {
		return len(text)
	}
	for previous := []byte(nil); length < len(text) && length < 2*maxNormalizedWordBytes; {
		wordLength, word, _ := words.SplitFunc(text[length:], true) // It has no error.
		if length >= maxNormalizedWordBytes && isNormalized(previous) && isNormalized(word) {
			break
		}
		previous, length = word, length+wordLength
	}
	return length
}

// isJoiningSeparator reports whether character ends a word, but may not after the normalization: U+200B, a superscript or
// subscript digit, a fraction, or a symbol that stands for letters.
func isJoiningSeparator(character rune) bool {
	return character == '\u200b' || unicode.In(character, unicode.No, unicode.So, unicode.Sc)
}

// yieldNormalizedWords segments the NFKC form of chunk without its ignorable characters, so that CO₂ has the term of co2. The
// words that this has joined keep their own terms too, so that acme finds Acme™. It returns false once yield does.
func yieldNormalizedWords(chunk, token []byte, yield func(Term) bool) bool {
	if len(chunk) > maxChunkBytes || isNormalized(chunk) {
		return AnalyzerCaseFold.yieldWords(chunk, token, yield)
	}
	normalized := norm.NFKC.Bytes(bytes.Map(func(character rune) rune {
		if isIgnorable(character) {
			return -1
		}
		return character
	}, chunk))
	if !bytes.ContainsFunc(chunk, isJoiningSeparator) {
		return AnalyzerCaseFold.yieldWords(normalized, token, yield)
	}
	isYielded := map[Term]bool{}
	isRunning := AnalyzerCaseFold.yieldWords(normalized, token, func(term Term) bool {
		isYielded[term] = true
		return yield(term)
	})
	for segments := words.FromBytes(chunk); isRunning && segments.Next(); {
		if word := segments.Value(); bytes.ContainsFunc(word, isAlphanumeric) {
			isRunning = AnalyzerCaseFold.yieldWords(word, token, func(term Term) bool { return isYielded[term] || yield(term) })
		}
	}
	return isRunning
}

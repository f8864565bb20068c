// Package text is an inverted index of the words of documents, or of the indices of sparse vectors, and their exact scoring.
//
// The index is a series of immutable blocks of consecutive rows. It knows no deletions: each call takes a bitmap of rows.
//
// Invariant: the score of a row depends only on that row and on the Query, and not on the block that holds the row.
package text

import (
	"bytes"
	"iter"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/clipperhouse/uax29/v2/words"
)

// Term is an index of a sparse vector, or the XXH64 of a token. Tokens with equal hashes count as one.
type Term uint64

// Analyzer is a definition of tokens. The values are transmitted.
type Analyzer uint8

const (
	// AnalyzerLowerCase lowers each code point of a word.
	AnalyzerLowerCase Analyzer = iota
	// AnalyzerCaseFold applies yieldNormalizedWords and appendCaseFolded.
	AnalyzerCaseFold
)

// GetName identifies the result of IterateTerms. A stored index with another name is disregarded, and is rewritten only for
// a new Analyzer. So add one with new rules, and with another Unicode version of Go or of uax29, which has 17.
func (a Analyzer) GetName() string { return strconv.Itoa(int(a)+1) + "/" + unicode.Version }

// IterateTerms yields the term of each token of document. A token is a word of Unicode's UAX 29 that has a letter or a
// digit, in the form that a gives it.
//
// A word never continues across a space, so the document is split at spaces first. Most pieces are ASCII letters and digits
// with at most a punctuation mark after them, and need no segmentation.
func (a Analyzer) IterateTerms(document []byte) iter.Seq[Term] {
	return func(yield func(Term) bool) {
		var token [64]byte
		for position := 0; position < len(document); {
			start, length := position, 0
			for position < len(document) && document[position] == ' ' {
				position++
			}
			for ; position < len(document) && length < len(token) && lowerAlphanumerics[document[position]] != 0; position++ {
				token[length], length = lowerAlphanumerics[document[position]], length+1
			}
			wordEnd := position
			for position < len(document) && document[position] != ' ' {
				position++
			}
			if isPlain := position == wordEnd || position == wordEnd+1 && strings.IndexByte(",.;:!?)", document[wordEnd]) >= 0; !isPlain {
				if !a.segmentWords(document[start:position], token[:0], yield) {
					return
				}
			} else if length > 0 && !yield(Term(xxhash.Sum64(token[:length]))) {
				return
			}
		}
	}
}

// lowerAlphanumerics maps an ASCII letter or digit to its lower case, and any other byte to 0.
var lowerAlphanumerics = func() (table [256]byte) {
	for character := range rune(utf8.RuneSelf) {
		if unicode.IsLetter(character) || unicode.IsDigit(character) {
			table[character] = byte(unicode.ToLower(character))
		}
	}
	return table
}()

// segmentWords is the definition of IterateTerms. It returns false once yield does.
func (a Analyzer) segmentWords(text, token []byte, yield func(Term) bool) bool {
	if a == AnalyzerLowerCase || isASCII(text) {
		return a.yieldWords(text, token, yield)
	}
	for len(text) > 0 {
		length := findChunkLength(text)
		if !yieldNormalizedWords(text[:length], token, yield) {
			return false
		}
		text = text[length:]
	}
	return true
}

// yieldWords is segmentWords for the word boundaries of text as it is.
func (a Analyzer) yieldWords(text, token []byte, yield func(Term) bool) bool {
	var hasAlphanumeric bool
	for len(text) > 0 {
		length, word, _ := words.SplitFunc(text, true) // It has no error.
		if a == AnalyzerLowerCase || isASCII(word) {
			token, hasAlphanumeric = appendLowerCase(token[:0], word)
		} else {
			token = appendCaseFolded(token[:0], word)
			hasAlphanumeric = bytes.ContainsFunc(token, isAlphanumeric)
		}
		if hasAlphanumeric && !yield(Term(xxhash.Sum64(token))) {
			return false
		}
		text = text[length:]
	}
	return true
}

func appendLowerCase(destination, word []byte) (_ []byte, hasAlphanumeric bool) {
	for index := 0; index < len(word); index++ {
		switch character := word[index]; {
		case lowerAlphanumerics[character] != 0:
			destination, hasAlphanumeric = append(destination, lowerAlphanumerics[character]), true
		case character < utf8.RuneSelf:
			destination = append(destination, character)
		default:
			decoded, width := utf8.DecodeRune(word[index:])
			hasAlphanumeric = hasAlphanumeric || unicode.IsLetter(decoded) || unicode.IsDigit(decoded)
			destination, index = utf8.AppendRune(destination, unicode.ToLower(decoded)), index+width-1
		}
	}
	return destination, hasAlphanumeric
}

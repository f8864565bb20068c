// Package text is an inverted index of the words of documents, or of the indices of sparse vectors, and their exact scoring.
//
// The index is a series of immutable blocks of consecutive rows. It knows no deletions: each call takes a bitmap of rows.
//
// Invariant: the score of a row depends only on that row and on the Query, and not on the block that holds the row.
package text

import (
	"iter"
	"unicode"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
	"github.com/clipperhouse/uax29/v2/words"
)

// Term is an index of a sparse vector, or the XXH64 of a token. Tokens with equal hashes count as one.
type Term uint64

// IterateTerms yields the term of each token of document. A token is a word of Unicode's UAX 29 that has a letter or a
// digit, in lower case.
func IterateTerms(document []byte) iter.Seq[Term] {
	return func(yield func(Term) bool) {
		var buffer [64]byte
		var hasAlphanumeric bool
		token := buffer[:0]
		for segments := words.FromBytes(document); segments.Next(); {
			if token, hasAlphanumeric = appendLowerCase(token[:0], segments.Value()); hasAlphanumeric && !yield(Term(xxhash.Sum64(token))) {
				return
			}
		}
	}
}

func appendLowerCase(destination, word []byte) (_ []byte, hasAlphanumeric bool) {
	for index := 0; index < len(word); index++ {
		switch character := word[index]; {
		case (character|0x20)-'a' < 26 || character-'0' < 10:
			destination, hasAlphanumeric = append(destination, character|0x20), true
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

package filter

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// maxShortTextBytes bounds the text that bytes.Index gets. On periodic data it takes time proportional to the
	// product of both lengths, and it cannot yield.
	maxShortTextBytes = 128
	// hashModulus is a Mersenne prime.
	hashModulus  = 1<<61 - 1
	hashByteCost = 5 * time.Nanosecond
)

// hashBase is random, so that a client cannot construct collisions.
var hashBase = 256 + rand.Uint64N(hashModulus-256)

// containsText is bytes.Contains in linear time. It searches a long text by the Rabin-Karp algorithm, and
// returns false once meter has an error.
func containsText(meter *overload.Meter, document, text []byte) bool {
	startIndex := bytes.Index(document, text[:min(len(text), maxShortTextBytes)])
	if startIndex < 0 || len(document)-startIndex < len(text) {
		return false
	}
	if document = document[startIndex:]; bytes.HasPrefix(document, text) {
		return true
	}
	var textHash, windowHash uint64
	removalFactor := uint64(hashModulus - 1)
	for index := 0; index < len(document) && meter.Charge(hashByteCost) == nil; index++ {
		if windowHash = multiplyAndAdd(windowHash, hashBase, uint64(document[index])); index < len(text) {
			textHash, removalFactor = multiplyAndAdd(textHash, hashBase, uint64(text[index])), multiplyAndAdd(removalFactor, hashBase, 0)
			continue
		}
		windowHash = multiplyAndAdd(uint64(document[index-len(text)]), removalFactor, windowHash)
		if windowHash == textHash && bytes.HasSuffix(document[:index+1], text) {
			return true
		}
	}
	return false
}

// multiplyAndAdd returns (left*right + addend) modulo hashModulus. All arguments are below hashModulus.
func multiplyAndAdd(left, right, addend uint64) uint64 {
	high, low := bits.Mul64(left, right)
	return (high<<3 + low>>61 + low&hashModulus + addend) % hashModulus
}

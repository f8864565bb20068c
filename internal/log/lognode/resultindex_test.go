package lognode

import (
	"math/rand/v2"
	"testing"

	"github.com/nerola/logvec/internal/log/logproto"
)

func TestResultIndexAgreesWithAMap(t *testing.T) {
	random, index, expected := rand.New(rand.NewPCG(1, 1)), newResultIndex(0), map[logproto.RequestID]int{}
	var records []byte
	for range 5000 {
		// IDs whose first and last bytes have the same XOR share a hash.
		id := logproto.RequestID{0: byte(random.IntN(64)), 15: byte(random.IntN(64))}
		position, isFound := index.findPosition(records, id)
		if expectedPosition, exists := expected[id]; isFound != exists || position != expectedPosition {
			t.Fatalf("id=%x: position=%d is_found=%v, expected %d and %v", id, position, isFound, expectedPosition, exists)
		}
		if !isFound {
			index.addPosition(id, len(records))
			expected[id], records = len(records), append(records, id[:]...)
		}
	}
}

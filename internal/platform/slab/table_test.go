package slab

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// The largest keyCount has colliding hashes.
func TestTableMatchesMap(t *testing.T) {
	for _, keyCount := range []int{7, 100, 400_000} {
		random, expected := rand.New(rand.NewPCG(1, uint64(keyCount))), map[int]*int{}
		table := NewTable(func(value *int) int { return *value })
		for range 3*keyCount + 10_000 {
			key := random.IntN(keyCount)
			if found := table.FindValue(key); found != expected[key] {
				t.Fatalf("key_count=%d key=%d: value=%p, expected %p", keyCount, key, found, expected[key])
			}
			if random.IntN(3) == 0 {
				table.DeleteKey(key)
				delete(expected, key)
			} else if expected[key] == nil {
				expected[key] = table.GetValue(table.AddValue(&key))
			}
		}
		lengths := []int{table.positions.GetLength(), len(slices.Collect(table.positions.IterateValues())), len(slices.Collect(table.IterateValues()))}
		if slices.Min(lengths) != len(expected) || slices.Max(lengths) != len(expected) || len(table.values) > keyCount {
			t.Errorf("key_count=%d: lengths=%v position_count=%d, expected length=%d", keyCount, lengths, len(table.values), len(expected))
		}
	}
}

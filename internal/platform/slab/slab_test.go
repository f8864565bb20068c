package slab

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestStoreKeepsStringsAndReusesSpace(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	var store Store
	var handles [1000]Handle
	var expected [len(handles)][]byte
	for range 200_000 {
		index := random.Uint64() % uint64(len(handles))
		if !bytes.Equal(store.GetBytes(handles[index]), expected[index]) {
			t.Fatalf("handle=%+v does not hold its %d bytes", handles[index], len(expected[index]))
		}
		store.RemoveBytes(handles[index])
		expected[index] = make([]byte, random.Uint64()%(maxSlotBytes+20))
		_, _ = random.Read(expected[index])
		handles[index] = store.AddBytes(expected[index])
	}
	if len(store.chunks) > 100 {
		t.Errorf("chunk_count=%d, expected at most 100 for %d strings", len(store.chunks), len(handles))
	}
}

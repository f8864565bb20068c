package slab

import (
	"strconv"
	"strings"
	"testing"
)

func TestBlocksKeepValuesInFewAllocations(t *testing.T) {
	texts, copies := make([]string, 1000), make([]*string, 1000)
	for index := range texts {
		texts[index] = strconv.Itoa(index / 2)
	}
	texts[10], texts[500] = "", strings.Repeat("x", 5000)
	allocationCount := testing.AllocsPerRun(1, func() {
		var values Blocks[string]
		var names StringBlocks
		for index, text := range texts {
			copies[index] = values.AllocateValue()
			*copies[index] = names.CopyString(text)
		}
	})
	for index, expected := range texts {
		if *copies[index] != expected {
			t.Fatalf("index=%d has text=%q, expected %q", index, *copies[index], expected)
		}
	}
	if allocationCount > 30 {
		t.Errorf("allocation_count=%g for %d values, expected at most 30", allocationCount, len(texts))
	}
}

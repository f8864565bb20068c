package shard

import "testing"

func TestGapBetweenManifestAndTailIsAViolation(t *testing.T) {
	m, _ := buildSampleMachine()
	c := m.registry.ListCollections()[0]
	m.registry.MarkCollection(c)
	if err := m.CheckInvariants(); err != nil {
		t.Fatal(err)
	}
	if c.Stored.CompactedOffset--; m.CheckLastChange() == nil {
		t.Error("the check accepts a tail that starts above the compacted offset")
	}
}

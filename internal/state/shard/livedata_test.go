package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestLiveBytesIncludeDeltaSegments(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		reference := f.createCollection(1, "tenant")
		for range 2 { // The first flush of a collection is indexed.
			f.appendRecords(reference, 100)
			time.Sleep(2 * time.Second)
			f.commitJob(f.requireJob(shardproto.ClassFlush))
		}
		segments := f.readTail(shardproto.TailRequest{Reference: reference, StartAtManifest: true}).Manifest.Segments
		if len(segments) != 2 || segments[1].Kind != collection.SegmentDelta {
			f.Fatalf("segments=%+v, expected an indexed one and a delta", segments)
		}
		totals, err := f.client.MeasureLiveData(f.Context())
		f.expectCode(err, errcode.OK)
		if liveBytes, expected := totals["tenant"].LiveBytes, segments[0].Length+segments[1].Length; liveBytes != expected {
			f.Errorf("live_bytes=%d, expected %d", liveBytes, expected)
		}
	})
}

package compactor

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/state/shard"
)

const slowPartDuration = 2 * time.Minute

// slowPartStore completes each upload above 64 KiB, including takeover probes, after slowPartDuration.
type slowPartStore struct{ objectstore.Store }

func (s slowPartStore) PutObject(ctx context.Context, key string, data []byte) error {
	if len(data) > 64<<10 && !clock.SleepFor(ctx, slowPartDuration) {
		return ctx.Err()
	}
	return s.Store.PutObject(ctx, key, data)
}

func TestSlowCompactorReleasesAnIndexedFlushOnce(t *testing.T) {
	document := make([]byte, 3<<20)
	_, _ = rand.Read(document)
	for secondary, timeout := range map[string]time.Duration{
		"fast": 2 * uploadWindow, "slow": slowPartDuration + 4*uploadWindow, "absent": slowPartDuration + uploadWindow/2,
	} {
		runWithFixture(t, shard.Config{FlushAge: time.Second, LargeBytes: 1 << 20}, func(f *fixture) {
			isOnlyCompactor := func() bool { return secondary == "absent" }
			f.startCompactor(Config{Store: slowPartStore{f.store}, IsOnlyCompactor: isOnlyCompactor})
			if store := map[string]objectstore.Store{"fast": f.store, "slow": slowPartStore{f.store}}[secondary]; store != nil {
				scopes := Scopes{1: {Default: shard.Secondary}}
				f.startCompactor(Config{Store: store, IsOnlyCompactor: isOnlyCompactor, GetScopes: func() Scopes { return scopes }})
			}
			reference := f.createCollection(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, base64.StdEncoding.EncodeToString(document)))
			f.waitUntil(timeout, "the tail is flushed with secondary="+secondary, func() bool { return f.describeCollection(reference).CompactedOffset > 0 })
		})
	}
}

func TestSuccessiveMergesAreEachReleasedOnce(t *testing.T) {
	released := releasedTasks{releaseTimes: map[taskIdentity]time.Time{}}
	for _, attempt := range []struct {
		inputEpoch    collection.FencingEpoch
		endOffset     collection.Offset
		shouldRelease bool
	}{{1, 10, true}, {1, 20, false}, {2, 20, true}} {
		input := shard.Input{
			Task:     shard.Task{Kind: shard.TaskMerge, Offsets: collection.OffsetRange{End: attempt.endOffset}},
			Manifest: collection.Manifest{Segments: []collection.Segment{{Object: collection.ObjectID{Epoch: attempt.inputEpoch}}}},
		}
		if isReleased := released.recordFirstRelease([]shard.Input{input}); isReleased != attempt.shouldRelease {
			t.Errorf("attempt=%+v: is_released=%t", attempt, isReleased)
		}
	}
}

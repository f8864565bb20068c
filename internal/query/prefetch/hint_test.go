package prefetch

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/view"
)

func createHint(number byte, byteCount int) Hint {
	return Hint{Kind: HintWrite, Key: view.Key{Collection: collection.Reference{Tenant: "tenant", ID: collection.ID{number}}}, ByteCount: byteCount}
}

func FuzzDecodeHints(f *testing.F) {
	f.Add(appendHint(appendHint(nil, new(createHint(1, 5))), new(createHint(2, 0))))
	f.Fuzz(func(t *testing.T, message []byte) {
		DecodeHints(message, func(hint Hint) {
			var decoded []Hint
			DecodeHints(appendHint(nil, &hint), func(hint Hint) { decoded = append(decoded, hint) })
			if !slices.Equal(decoded, []Hint{hint}) {
				t.Errorf("hint %+v changed to %+v", hint, decoded)
			}
		})
	})
}

func TestSenderLimitsAndBatchesHints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var messages [][]int
		sender := NewSender(func(_ string, message []byte, _ bool) {
			var byteCounts []int
			DecodeHints(message, func(hint Hint) { byteCounts = append(byteCounts, hint.ByteCount) })
			messages = append(messages, byteCounts)
		})
		go sender.RunSender(t.Context())
		for _, hint := range []Hint{createHint(1, 1), createHint(1, 2), createHint(2, 3), createHint(1, urgentByteCount)} {
			if sender.AdmitHint(&hint) {
				sender.EnqueueHint("owner", &hint)
			}
			synctest.Wait()
		}
		time.Sleep(sendInterval)
		synctest.Wait()
		if expected := [][]int{{1}, {3, urgentByteCount + 2}}; !slices.EqualFunc(messages, expected, slices.Equal) {
			t.Errorf("messages = %v, expected %v", messages, expected)
		}
	})
}

func TestSchedulerLimitsLoadsAndForgetsIdleViews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refreshes := make(chan Hint, 100)
		scheduler := NewScheduler(SchedulerConfig{
			LoadRate:       10,
			MaxLoadCount:   100,
			RefreshView:    func(_ context.Context, hint Hint) { refreshes <- hint },
			GetBarrierTime: func(key view.Key) (time.Time, bool) { return time.Now(), key.Collection.ID[0] == 0 },
			StartTask:      func(task func(context.Context)) bool { go task(t.Context()); return true },
		})
		go scheduler.RunScheduler(t.Context())
		for number := range byte(50) {
			scheduler.AddHint(createHint(number, 1))
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		// Queries keep view 0 current, and only 10 of the 49 absent views are within the rate.
		if len(refreshes) != 10 || len(scheduler.entries) != 0 {
			t.Errorf("%d refreshes and %d remaining entries, expected 10 and 0", len(refreshes), len(scheduler.entries))
		}
	})
}

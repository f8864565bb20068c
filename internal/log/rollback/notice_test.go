package rollback

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

type reportingHost struct{ Host }

func (reportingHost) NeedsStoredNotice() bool { return true }

// runWithReportingNode passes a function that ends the node, and one that checks the notice after delay.
func runWithReportingNode(t *testing.T, test func(store objectstore.Store, stopNode func(), checkNotice func(delay time.Duration, expected error))) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go NewRecorder(RecorderConfig{Store: store, Host: reportingHost{}}).runNotices(ctx)
		test(store, cancel, func(delay time.Duration, expected error) {
			time.Sleep(delay)
			if err := CheckStoredNotice(t.Context(), store); !errors.Is(err, expected) {
				t.Errorf("error=%v after delay=%s, expected %v", err, delay, expected)
			}
		})
	})
}

func TestStoredNoticeOfADeadNodeExpires(t *testing.T) {
	runWithReportingNode(t, func(_ objectstore.Store, stopNode func(), checkNotice func(time.Duration, error)) {
		checkNotice(time.Hour+time.Second, ErrRollbackReported)
		stopNode()
		checkNotice(noticeDuration-time.Minute, ErrRollbackReported)
		checkNotice(time.Minute, nil)
	})
}

func TestRunningNodeRenewsItsStoredNoticeForOneDay(t *testing.T) {
	runWithReportingNode(t, func(_ objectstore.Store, _ func(), checkNotice func(time.Duration, error)) {
		checkNotice(24*time.Hour, ErrRollbackReported)
		checkNotice(noticeDuration, nil)
	})
}

func TestNewHistoryVoidsTheStoredNoticesOfEarlierOnes(t *testing.T) {
	runWithReportingNode(t, func(store objectstore.Store, _ func(), checkNotice func(time.Duration, error)) {
		checkNotice(time.Second, ErrRollbackReported)
		if _, err := StartHistory(context.WithoutCancel(t.Context()), store, slog.New(slog.DiscardHandler), AcceptAllLosses); err != nil {
			t.Error(err)
		}
		checkNotice(2*noticeRenewalInterval, nil)
	})
}

func FuzzStoredNoticeExpires(f *testing.F) {
	for _, data := range []string{"1800000000", "1800000599", "9223372036854775807", "-1", ""} {
		f.Add([]byte(data))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		const nowSeconds = 1_800_000_000
		if isNoticeCurrent(data, nowSeconds) && isNoticeCurrent(data, nowSeconds+int64(2*noticeDuration/time.Second)) {
			t.Errorf("data=%q lasts for over twice noticeDuration", data)
		}
	})
}

package rollback

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A stored notice stops the deletions of nodes that the reporting node cannot call. All reporting nodes overwrite one
// object, histories/HISTORY.notice, with the store's Unix time in decimal. So no node's clock affects its expiry.
const (
	noticeRenewalInterval = time.Minute
	// maxNoticeRenewalCount lets a node that was removed but keeps running delay the purge by about a day at most.
	maxNoticeRenewalCount = int(24 * time.Hour / noticeRenewalInterval)
)

// ErrRollbackReported is the result of CheckStoredNotice while a notice lasts.
var ErrRollbackReported = errors.New("deletions of objects are suspended, because a log node reports a rollback; see docs/operations/rollback.md")

func formatNoticeKey(history statemachine.HistoryNumber) string {
	return formatHistoryKey(history) + ".notice"
}

// StoreNotice suspends deletions for noticeDuration, or until a later history starts.
func StoreNotice(ctx context.Context, store objectstore.Store, history statemachine.HistoryNumber) error {
	now, err := store.ReadTime(ctx)
	if err != nil {
		return err
	}
	return store.PutObject(ctx, formatNoticeKey(history), strconv.AppendInt(nil, now.UnixSeconds, 10))
}

// CheckStoredNotice must return nil before a batch of deletions. Without a notice it makes one listing.
func CheckStoredNotice(ctx context.Context, store objectstore.Store) error {
	objects, err := store.ListObjects(ctx, historyKeyPrefix, "", math.MaxInt16)
	key := formatNoticeKey(findLatestHistory(parseHistoryKeys(objects)))
	if err != nil || !slices.ContainsFunc(objects, func(object objectstore.Object) bool { return object.Key == key }) {
		return err
	}
	data, err := store.GetObject(ctx, key)
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return fmt.Errorf("read rollback notice: key=%q: %w", key, err)
	}
	now, err := store.ReadTime(ctx)
	if err == nil && isNoticeCurrent(data, now.UnixSeconds) {
		return ErrRollbackReported
	}
	return err
}

// isNoticeCurrent is false for damaged data and for a time far after nowSeconds, which would otherwise never expire.
func isNoticeCurrent(data []byte, nowSeconds int64) bool {
	const durationSeconds = int64(noticeDuration / time.Second)
	noticeSeconds, err := strconv.ParseInt(string(data), 10, 64)
	return err == nil && noticeSeconds > nowSeconds-durationSeconds && noticeSeconds < nowSeconds+durationSeconds
}

// runNotices stores a notice while Host.NeedsStoredNotice, until ctx ends.
func (r *Recorder) runNotices(ctx context.Context) {
	for renewalCount := 0; clock.SleepFor(ctx, UploadInterval); {
		if !r.config.Host.NeedsStoredNotice() {
			renewalCount = 0
		} else if renewalCount < maxNoticeRenewalCount && StoreNotice(ctx, r.config.Store, r.config.History) == nil {
			renewalCount++
			clock.SleepFor(ctx, noticeRenewalInterval-UploadInterval)
		}
	}
}

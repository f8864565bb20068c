package table

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const userPollInterval = time.Millisecond

// ReopenSegments closes the files of the segments and opens them again, which frees the retired ones. The folded rows
// stay. Other calls return ErrClosed meanwhile, and after an error. It must not overlap ApplyManifest.
//
// Running reads finish on the replaced files. It waits for them only if the new files do not fit beside those, and for the reads
// that precede the previous call, so that a table has at most two sets of files.
func (t *Table) ReopenSegments(ctx context.Context) (err error) {
	if err := waitForZero(ctx, &t.replacedSegmentCount); err != nil {
		return err
	}
	locked, err := t.lockWriter(ctx)
	if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			t.Close()
		}
		<-t.writerSlot
	}()
	defer pagefault.Recover(pagefault.Enable(), &err)
	for _, p := range locked.getSegmentParts() {
		p.segment.replacedCount = &t.replacedSegmentCount
		t.replacedSegmentCount.Add(1)
	}
	t.releaseVersion(locked)
	if !t.current.CompareAndSwap(locked, nil) {
		return ErrClosed
	}
	releaseSegments(locked.getSegmentParts())

	t.releaseLeasedVersions(nil)
	hasRunningReads := t.userCount.Load() > 0
	if err := t.publishReopenedVersion(ctx, locked.cloneVersion()); !hasRunningReads || !errors.Is(err, blobcache.ErrFull) {
		return err
	}
	if err := waitForZero(ctx, &t.userCount); err != nil {
		return err
	}
	return t.publishReopenedVersion(ctx, locked.cloneVersion())
}

func waitForZero(ctx context.Context, counter *atomic.Int32) error {
	for counter.Load() > 0 {
		if !clock.SleepFor(ctx, userPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// publishReopenedVersion replaces the segments of next, which may be closed, and makes it the current version.
func (t *Table) publishReopenedVersion(ctx context.Context, next *version) error {
	load := segmentLoad{parts: make([]part, next.segmentCount)}
	defer releaseSegments(load.parts)
	for _, p := range next.getSegmentParts() {
		load.indexed = append(load.indexed, p.segment.entry)
	}
	isLargeTable := next.hasLargeSegments()
	if err := load.loadSegments(ctx, &t.config, func(ctx context.Context, s *openSegment) (err error) {
		if s.GetRowCount() > 0 {
			err = s.prepareSearch(ctx, isLargeTable)
		}
		return err
	}); err != nil {
		return err
	}
	for partIndex, opened := range load.parts {
		opened.segment.isShared, next.parts[partIndex].segment = next.parts[partIndex].segment.isShared, opened.segment
	}
	if err := next.rebindDeferredValues(); err != nil {
		return err
	}
	retainSegments(load.parts)
	if t.current.Store(next); t.IsClosed() {
		return ErrClosed
	}
	return nil
}

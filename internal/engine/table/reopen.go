package table

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	// groupShrinkFactor divides the size of a group whose blocks did not fit the disk cache.
	groupShrinkFactor = 16
	userPollInterval  = time.Millisecond
)

// ReopenSegments closes the files of the segments and opens them again, which frees the retired ones. The folded rows
// stay, so a log whose updates read more blocks than the disk cache holds is folded in several steps. Other calls
// return ErrClosed meanwhile, and after an error. It must not overlap ApplyManifest.
func (t *Table) ReopenSegments(ctx context.Context) (err error) {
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
	next := locked.cloneVersion()
	t.releaseVersion(locked)
	if !t.current.CompareAndSwap(locked, nil) {
		return ErrClosed
	}
	releaseSegments(locked.getSegmentParts())
	for t.userCount.Load() > 0 {
		if !clock.SleepFor(ctx, userPollInterval) {
			return ctx.Err()
		}
	}
	if t.config.groupDivisor == 0 || t.reopenOffset == locked.offset {
		t.config.groupDivisor = min(groupShrinkFactor*max(1, t.config.groupDivisor), maxGroupOperationCount)
	}
	t.reopenOffset, t.hasFilledDiskCache = locked.offset, true

	load := segmentLoad{parts: make([]part, next.segmentCount)}
	defer releaseSegments(load.parts)
	for _, p := range next.getSegmentParts() {
		load.indexed = append(load.indexed, p.segment.entry)
	}
	if err := load.loadSegments(ctx, &t.config, func(ctx context.Context, s *openSegment) (err error) {
		if s.GetRowCount() > 0 {
			s.vectors, s.vectorMemoryBytes, err = s.OpenVectors(ctx)
		}
		return err
	}); err != nil {
		return err
	}
	for partIndex, opened := range load.parts {
		opened.segment.isShared, next.parts[partIndex].segment = next.parts[partIndex].segment.isShared, opened.segment
	}
	startEpoch := segment.StartEpoch()
	if err := next.rebindLargeValues(ctx, t.hasFilledDiskCache); err != nil {
		return err
	}
	verifyUsedBlocks(load.parts, startEpoch)
	retainSegments(load.parts)
	if t.current.Store(next); t.IsClosed() {
		return ErrClosed
	}
	return nil
}

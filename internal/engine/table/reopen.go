package table

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	// maxCopiedValueBytes is the size of a block. A smaller value takes less space on the heap than in the disk cache.
	maxCopiedValueBytes = 16 << 10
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
	func() {
		defer t.releaseVersion(locked)
		next.copySmallAliases()
	}()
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
	t.reopenOffset = locked.offset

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
	if err := next.rebindLargeValues(ctx); err != nil {
		return err
	}
	retainSegments(load.parts)
	if t.current.Store(next); t.IsClosed() {
		return ErrClosed
	}
	return nil
}

// copySmallAliases moves the vectors and metadata of up to maxCopiedValueBytes that alias a segment to the heap.
func (v *version) copySmallAliases() {
	for partIndex := v.segmentCount; partIndex < len(v.parts); partIndex++ {
		p := &v.parts[partIndex]
		copied, isReadable := *p.memtable, p.getReadablePredicate()
		p.memtable, copied.largeValues = &copied, slices.Clone(copied.largeValues)
		for index := range copied.largeValues {
			if value := &copied.largeValues[index]; value.source != nil && len(value.data) <= maxCopiedValueBytes && isReadable(value.row) &&
				!slices.Contains(textColumns[:], value.column) {
				value.reverifyData()
				value.data, value.source = bytes.Clone(value.data), nil
				copied.largeValueBytes += len(value.data)
			}
		}
		copied.rebindVectors(v.dimension)
	}
}

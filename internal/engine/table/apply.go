package table

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/panics"
)

// maxGroupOperationCount ends a group of batches. A group shares one round of fetches and one publication.
const maxGroupOperationCount = 8192

// operationCost estimates the time to fold one record, and foldedBytesPerNanosecond the rate of its values.
const operationCost, foldedBytesPerNanosecond = 500 * time.Nanosecond, 2

// stagedOperation is one validated record of a batch.
type stagedOperation struct {
	operand   record.Record
	operation record.Operation
	offset    collection.Offset
	// batchOffset identifies the batch.
	batchOffset collection.Offset
	hash        uint64
	// segmentRow is the live row that a segment had for the ID before the group, if isInSegment.
	segmentRow  rowLocation
	isInSegment bool
	// isCombined is set once operand includes earlier merges.
	isCombined bool
	// replacedIndex locates segmentRow in scratch.replacedRows, if the operation is a merge.
	replacedIndex int32
}

// ApplyBatches folds concatenated batches, the first at startOffset. Batches that are already applied
// are skipped, and a gap is an error. After an error the table is at a batch boundary, and the call can
// be repeated. batches is not retained.
func (t *Table) ApplyBatches(ctx context.Context, startOffset collection.Offset, batches []byte) error {
	for len(batches) > 0 || startOffset > t.GetOffset() {
		locked, err := t.lockWriter(ctx)
		if err != nil {
			return err
		}
		if batches, err = skipAppliedBatches(batches, startOffset, locked.offset); err != nil || len(batches) == 0 {
			t.unlockWriter(locked)
			return err
		}
		startOffset = locked.offset
		if first, remaining, readErr := record.ReadBatch(batches); readErr == nil && first.HasFilter() {
			err = t.foldFilterDetached(ctx, locked, batches[:len(batches)-len(remaining)])
		} else if remaining, err = t.foldGroup(ctx, locked, batches); len(remaining) == 0 {
			return err
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// foldGroup publishes a non-empty prefix of batches, unlocks the writer, and returns the other batches.
func (t *Table) foldGroup(ctx context.Context, locked *version, batches []byte) (remaining []byte, err error) {
	defer t.unlockWriter(locked)
	defer t.closeAfterPageFault(&err)
	defer pagefault.Recover(pagefault.Enable(), &err)
	t.releaseDeadVectors(locked)
	next := locked.cloneVersion()
	if remaining, err = next.applyGroup(ctx, &t.config, batches); err != nil {
		return nil, err
	}
	return remaining, t.publishVersion(locked, next)
}

// closeAfterPageFault keeps other writers from a table whose change was interrupted at an arbitrary point.
func (t *Table) closeAfterPageFault(err *error) {
	if errors.Is(*err, pagefault.ErrUnreadable) || errors.Is(*err, panics.ErrRecovered) {
		t.Close()
	}
}

// SkipOffsets advances the table to the end of offsets if it is within them. The log must have no operation on
// the table's hash range there, and both ends must be batch boundaries.
func (t *Table) SkipOffsets(ctx context.Context, offsets collection.OffsetRange) (err error) {
	isWithin := func(offset collection.Offset) bool { return offsets.Start <= offset && offset < offsets.End }
	if !isWithin(t.GetOffset()) {
		return nil
	}
	locked, err := t.lockWriter(ctx)
	if err != nil {
		return err
	}
	defer t.unlockWriter(locked)
	defer t.closeAfterPageFault(&err)
	defer pagefault.Recover(pagefault.Enable(), &err)
	if !isWithin(locked.offset) {
		return nil
	}
	next := locked.cloneVersion()
	next.offset = offsets.End
	return t.publishVersion(locked, next)
}

// skipAppliedBatches returns the batches from tableOffset on.
func skipAppliedBatches(batches []byte, startOffset, tableOffset collection.Offset) ([]byte, error) {
	offset := startOffset
	for offset < tableOffset && len(batches) > 0 {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil {
			return nil, err
		}
		offset, batches = offset+batch.GetOffsetCount(), remaining
	}
	if offset > tableOffset {
		return nil, errcode.Errorf(errcode.Internal, "apply batches: start_offset=%d has no batch boundary at table_offset=%d", startOffset, tableOffset)
	}
	return batches, nil
}

// applyGroup applies a non-empty prefix of batches and returns the rest. After an error it has appended
// nothing to the arrays that v shares.
func (v *version) applyGroup(ctx context.Context, config *Config, batches []byte) ([]byte, error) {
	s := acquireScratch()
	defer s.releaseScratch()
	var meter *overload.Meter
	var slice *overload.TimeSlice
	if v.isCompaction {
		slice = overload.GetTimeSlice(ctx)
	}
	if config.Scheduler != nil {
		meter = v.selectFoldMeter(s, batches)
		meter.StartUninterruptible(ctx, config.Scheduler, config.Tenant)
		ctx = meter
		defer meter.Stop()
	}
	endOffset, groupBatches, inheritedBytes := v.offset, batches, 0
	for len(batches) > 0 && len(s.operations) < maxGroupOperationCount {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil {
			return nil, err
		}
		if batch.HasFilter() {
			if endOffset == v.offset {
				return remaining, v.applyDeleteWhere(ctx, config, s, &batch)
			}
			break
		}
		_ = meter.Charge(time.Duration(batch.RecordCount) * operationCost >> config.Hashes.Bits) // This Meter never fails.
		slice.YieldIfDue()
		if err := v.stageBatch(config, s, &batch, endOffset); err != nil {
			return nil, err
		}
		if endOffset == v.offset && record.GetEffect(batch.Operation, false) == record.EffectInsert {
			v.expectedRowCount = len(s.operations) // Later batches may repeat these IDs.
		}
		endOffset, batches = endOffset+batch.GetOffsetCount(), remaining
	}
	v.prefetchReplacedRows(s.operations)
	v.locateReplacedRows(s)
	if err := v.readReplacedRows(ctx, s); err != nil {
		return nil, err
	}
	for index := range s.operations {
		// With history, merges of different batches are not combined, so the group ends early to reclaim their copies.
		if staged := &s.operations[index]; inheritedBytes >= deadByteCheckInterval && config.HistoryDuration > 0 &&
			staged.batchOffset != s.operations[index-1].batchOffset {
			// The staged batches were decoded before, so this cannot fail.
			batches, _ = skipAppliedBatches(groupBatches, v.offset, staged.batchOffset)
			endOffset = staged.batchOffset
			break
		}
		slice.YieldIfDue()
		rowBytes := v.applyOperation(config, s, index)
		inheritedBytes += rowBytes
		_ = meter.Charge(operationCost + time.Duration((rowBytes+getInheritedSize(&s.operations[index].operand))/foldedBytesPerNanosecond))
	}
	v.expectedRowCount = 0
	v.offset = endOffset
	return batches, nil
}

func (v *version) stageBatch(config *Config, s *scratch, batch *record.Batch, startOffset collection.Offset) error {
	if v.dimension == 0 {
		v.dimension = batch.Dimension // A write of only expired records sets it without a vector.
	}
	var err error
	stageRecord := func(recordIndex int, operand record.Record) bool {
		offset, operation := batch.GetRecordOffset(startOffset, recordIndex), batch.GetOperation(&operand)
		if operand.Vector != nil || record.GetEffect(operation, false) == record.EffectInsert {
			if err = v.adoptDimension(len(operand.Vector)); err != nil {
				err = fmt.Errorf("apply record: offset=%d: %w", offset, err)
				return false
			}
		}
		if hash := collection.HashRecordID(operand.ID); config.Hashes.ContainsHash(hash) {
			s.operations = append(s.operations, stagedOperation{
				operand: operand, operation: operation, offset: offset, batchOffset: startOffset, hash: hash,
			})
		}
		return true
	}
	if indexed := config.indexedBatches[startOffset]; indexed != nil {
		indexed.IterateRange(config.Hashes)(stageRecord)
	} else {
		batch.IterateRecords()(stageRecord)
	}
	return err
}

// applyOperation returns the bytes that it inherited from a replaced row.
func (v *version) applyOperation(config *Config, s *scratch, operationIndex int) int {
	staged := &s.operations[operationIndex]
	location, isPresent := staged.segmentRow, staged.isInSegment
	if !isPresent || v.parts[location.partIndex].dead.containsRow(location.row) {
		location, isPresent = v.findLiveRow(staged.hash, staged.operand.ID, v.segmentCount, len(v.parts))
	}
	var current record.Record
	var inherited inheritance
	insertionOffset, inheritedBytes := staged.offset, 0
	switch record.GetEffect(staged.operation, isPresent) {
	case record.EffectNone:
		return 0
	case record.EffectRemove:
		v.deleteRow(config, location, staged.operand.ID, staged.offset)
		return 0
	case record.EffectReplace:
		p := &v.parts[location.partIndex]
		insertionOffset = p.getInsertionOffset(location.row)
		if p.memtable != nil {
			inheritedBytes = p.memtable.measureInheritedValues(location.row, &staged.operand, v.dimension)
		} else {
			inheritedBytes = s.replacedRows[staged.replacedIndex].measureInheritedValues(&staged.operand)
		}
		isRepeated := p.memtable != nil && p.memtable.rows[location.row].writeOffset >= v.offset
		if (isRepeated || inheritedBytes >= minCombinedRowBytes) &&
			s.deferMerge(operationIndex, config.HistoryDuration > 0, v.isCompaction) {
			return 0
		}
		if p.memtable != nil {
			current, inherited = p.inheritValues(location.row, &staged.operand, v)
		} else {
			current, inherited = s.replacedRows[staged.replacedIndex].inheritValues(&staged.operand, v)
		}
		p.removeRow(location.row, staged.offset, config.HistoryDuration > 0)
	case record.EffectInsert:
	}
	merged := record.MergeRecord(&current, &staged.operand, s.metadata)
	if merged.Metadata != nil {
		s.metadata = merged.Metadata
	}
	v.appendRow(config.Space, &merged, &inherited, insertionOffset, staged.offset)
	return inheritedBytes
}

func (v *version) deleteRow(config *Config, location rowLocation, id []byte, offset collection.Offset) {
	p := &v.parts[location.partIndex]
	p.removeRow(location.row, offset, config.HistoryDuration > 0)
	v.logDeletion(offset, id)
}

// selectFoldMeter allocates a Meter only for a group that reads segments or has a filter. Detached work may retain that one.
func (v *version) selectFoldMeter(s *scratch, batches []byte) *overload.Meter {
	if first, _, err := record.ReadBatch(batches); v.segmentCount == 0 && err == nil && !first.HasFilter() {
		return &s.foldMeter
	}
	return new(overload.Meter)
}

package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/query/plan"
)

const (
	// resultCopyCount counts a result, and either its RPC reply and frame or its decoded rows.
	resultCopyCount = 3
	// searchRowBytes is the memory of a search for each row that it is to return.
	searchRowBytes = 64
	// A read that took maxRepeatedWork sends its result even without a reservation, because a repetition could miss the
	// deadline. The Meter's slots bound the rate of such reads.
	maxRepeatedWork = time.Second
	// A hedge ends after maxHedgedWork, because the read's own cost then explains its delay. If the first node is silent,
	// its call fails after rpc.DefaultSilenceTimeout, and the read is repeated without this limit.
	maxHedgedWork = 50 * time.Millisecond

	// These estimate the time to decode a filter, to look up an ID and to encode a result.
	filterByteCost = 20 * time.Nanosecond
	idLookupCost   = 300 * time.Nanosecond
	resultByteCost = time.Nanosecond

	reservationMessage = "result_bytes=%d needs a reservation"
)

// GetScheduler returns the accounting of this node's requests.
func (s *Service) GetScheduler() *overload.Scheduler { return s.scheduler }

// GetRecorder returns the recent costs of this node's tenants and collections.
func (s *Service) GetRecorder() *accounting.Recorder { return &s.executor.recorder }

// readWithReservation calls read, which runs op. If another node has a large result, that node only reports its size.
// read is then called again once the request has reserved the memory. op.expectedBytes avoids that repetition.
func readWithReservation(ctx context.Context, op *operation, read func() (answer, error)) (answer, error) {
	request := overload.GetRequest(ctx)
	if op.isLockHeld = request.IsLockHeld(); op.expectedBytes > 0 {
		if err := request.ReserveMemory(ctx, resultCopyCount*op.expectedBytes); err != nil {
			return answer{}, err
		}
		return read()
	}
	if request != nil {
		op.maxUnreservedBytes = overload.SmallAllocationBytes
	}
	answered, err := read()
	if errcode.GetCode(err) != errcode.ReservationRequired {
		return answered, err
	}
	var sizeBytes int
	coded, _ := errors.AsType[*errcode.Error](err)
	if _, err := fmt.Sscanf(coded.Message, reservationMessage, &sizeBytes); err != nil {
		return answer{}, fmt.Errorf("parse reply=%q: %w", coded.Message, err)
	}
	if err := request.ReserveMemory(ctx, resultCopyCount*sizeBytes); err != nil {
		return answer{}, err
	}
	op.maxUnreservedBytes = 0
	answered, err = read()
	if deadline, _ := ctx.Deadline(); err != nil && !time.Now().Before(deadline) {
		// The first read has shown that the collection is available.
		err = errcode.Errorf(errcode.Overloaded, "the request reached its deadline before its result_bytes=%d arrived; send fewer large requests of tenant %q at once",
			sizeBytes, op.key.Collection.Tenant)
	}
	return answered, err
}

// admitAndExecuteOperation runs another node's operation.
func (e *executor) admitAndExecuteOperation(ctx context.Context, op *operation) (answer, error) {
	request, err := e.scheduler.AdmitForwardedRequest(ctx, op.key.Collection.Tenant)
	if err != nil {
		return answer{}, err
	}
	defer request.Close()
	if op.isLockHeld {
		defer request.BeginLockedStep()()
	}
	answered, err := e.executeOperation(request.AttachTo(ctx), op)
	e.recorder.RecordForwardedWork(op.key.Collection, request.GetCPUTime())
	return answered, err
}

// meteredRead charges the CPU time and the memory of one read of tables.
type meteredRead struct {
	overload.Meter
	op     *operation
	input  plan.Input
	bypass segment.BypassContext
	// onlyTable is the array of input.Tables for an unpartitioned collection.
	onlyTable [1]*table.Table
	startTime time.Time
	// admissionErr is the last error of admitResult.
	admissionErr error
	// patternBytes is the memory that prepareRead has reserved for regular expressions.
	patternBytes int
}

func (e *executor) startMeteredRead(ctx context.Context, op *operation) *meteredRead {
	read := &meteredRead{op: op, startTime: time.Now()}
	read.Start(ctx, e.scheduler, op.key.Collection.Tenant)
	if op.isHedge {
		read.LimitTime(maxHedgedWork)
	}
	return read
}

// finishRead stops the Meter and releases the memory of the patterns, because the request may next wait for a read
// that needs it: that of another delete, or of a partition on another node.
func (r *meteredRead) finishRead() {
	r.Stop()
	if r.patternBytes > 0 {
		overload.GetRequest(r.Context).ReleaseMemory(r.patternBytes)
	}
}

// prepareRead charges what the operation itself determines, and decodes its filter. rowCount is that of the tables.
func (r *meteredRead) prepareRead(rowCount int) (*filter.Filter, error) {
	op := r.op
	searchBytes := len(op.Vectors) * min(op.Limit, rowCount) * searchRowBytes
	defer func() { r.patternBytes = max(0, r.GetReservedBytes()-searchBytes) }()
	if err := r.ReserveMemory(searchBytes + filter.EstimateRegexBytes(op.Filter)); err != nil {
		return nil, err
	}
	if err := r.Charge(time.Duration(len(op.Filter))*filterByteCost + time.Duration(len(op.IDs))*idLookupCost); err != nil {
		return nil, err
	}
	decoded, err := filter.Decode(op.Filter)
	if err != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "decode filter: %v", err)
	}
	return decoded, decoded.CompileLargePrograms(&r.Meter)
}

// admitResult is a table.AdmitResultFunc.
func (r *meteredRead) admitResult(sizeBytes int) error {
	op := r.op
	if op.maxUnreservedBytes > 0 && sizeBytes > op.maxUnreservedBytes && overload.GetRequest(&r.Meter).IsForwarded() && r.isRepeatable() {
		if len(op.snapshot.Partitions) > 0 {
			sizeBytes = min(MaxResultBytes, sizeBytes<<op.snapshot.PartitionBits/len(op.snapshot.Partitions))
		}
		r.admissionErr = errcode.Errorf(errcode.ReservationRequired, reservationMessage, sizeBytes)
	} else if r.admissionErr = r.ReserveMemory(resultCopyCount * sizeBytes); r.admissionErr == nil {
		r.admissionErr = r.Charge(time.Duration(sizeBytes) * resultByteCost)
	}
	return r.admissionErr
}

// isRepeatable reports whether the read is cheap, and its deadline leaves twice the time that it took. Waits for slots
// and memory do not count, because an overload would then exempt every result from its reservation.
func (r *meteredRead) isRepeatable() bool {
	duration := time.Since(r.startTime) - r.GetQueueTime()
	deadline, hasDeadline := r.Deadline()
	return r.GetUsedTime() < maxRepeatedWork && (!hasDeadline || duration < max(maxRepeatedWork, time.Until(deadline)/2))
}

// isRefused reports whether the read ended for a reason other than its tables.
func (r *meteredRead) isRefused() bool { return r.admissionErr != nil || r.GetError() != nil }

package query

import (
	"cmp"
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/admission"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// An operation that reads less than scanUnitBytes of a view takes well under a millisecond, and is not
	// queued. Each further scanUnitBytes costs unitsPerScan, and each core has unitsPerCore.
	scanUnitBytes = 16 << 20
	unitsPerCore  = 64
	unitsPerScan  = 4
	// A search of one vector costs at most maxSharedScanCost, because concurrent searches share one pass on
	// the Searcher's bounded workers. Other scans occupy their own goroutine, and at most half of the cores.
	maxSharedScanCost = 1
	maxScanCost       = 2 * unitsPerCore
	// rowReadBytes is the cost of returning one row, in bytes of a scan.
	rowReadBytes       = 16 << 10
	maxScanQueueLength = 2048
	scanQueueTimeout   = 2 * time.Second
	// The scan cost does not know the size of rows, so the results being encoded have their own limit. The
	// gateway accounts for a result from then on. One below resultUnitBytes is not queued.
	resultUnitBytes  = 1 << 20
	maxEncodingBytes = 2 * MaxResultBytes
)

func newScanLimiter() *admission.Limiter {
	return admission.NewLimiter(admission.LimiterConfig{
		Name: "large scans", Capacity: unitsPerCore * runtime.GOMAXPROCS(0),
		MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

func newResultLimiter() *admission.Limiter {
	return admission.NewLimiter(admission.LimiterConfig{
		Name: "large results", Capacity: maxEncodingBytes / resultUnitBytes,
		MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// estimateScanCost returns the admission cost of op on a table of tableBytes, or 0 if it is cheap.
func estimateScanCost(op *operation, tableBytes int64) int {
	scannedBytes, returnedBytes := tableBytes, tableBytes
	if op.IDs != nil {
		scannedBytes = min(tableBytes, int64(len(op.IDs))*rowReadBytes)
		returnedBytes = scannedBytes
	} else if len(op.vectors) == 0 && len(op.Filter) == 0 {
		scannedBytes = 0
	}
	if op.limit != NoLimit {
		returnedBytes = min(returnedBytes, int64(min(op.limit, MaxResultBytes))*rowReadBytes)
	}
	cost := unitsPerScan * int((scannedBytes+returnedBytes)*int64(max(1, len(op.vectors)))/scanUnitBytes)
	if len(op.vectors) == 1 && returnedBytes < scanUnitBytes {
		return min(cost, maxSharedScanCost)
	}
	return min(cost, maxScanCost)
}

// readTables answers op from tables, which belong to views.
func (s *Service) readTables(ctx context.Context, views []*view.View, tables table.Group, op *operation) (answered answer, err error) {
	selector := table.Selector{
		IDs: op.IDs, InsertionOffsets: op.insertionOffsets, AtOffset: op.snapshot.HeadOffset, HasOffset: len(op.partitions) > 0,
	}
	var tableBytes int64
	for _, rows := range tables {
		tableBytes += rows.GetMemoryBytes()
	}
	if selector.Filter, err = filter.Decode(op.Filter); err != nil {
		return answer{}, errcode.Errorf(errcode.InvalidArgument, "decode filter: %v", err)
	}
	if cost := estimateScanCost(op, tableBytes); cost > 0 {
		release, err := s.scanLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, cost)
		if err != nil {
			return answer{}, err
		}
		defer release()
	}
	// Partitions may return four times their even share, which bounds the coordinator's memory. Named rows may all be on one node.
	maxResultBytes := cmp.Or(s.config.maxNodeResultBytes, MaxResultBytes)
	if len(op.partitions) > 0 && op.IDs == nil {
		maxResultBytes = min(maxResultBytes, max(maxResultBytes/8, 4*maxResultBytes*len(op.partitions)>>op.partitionBits))
	}
	tenantName, isResultRefused := op.key.Collection.Tenant, false
	admitResult := func(sizeBytes int) (func(), error) {
		if sizeBytes < resultUnitBytes {
			return func() {}, nil
		}
		release, err := s.resultLimiter.AcquireCapacity(ctx, tenantName, sizeBytes/resultUnitBytes)
		isResultRefused = err != nil
		return release, err
	}
	search := table.SearchRequest{
		Selector: selector, Vectors: op.vectors, ResultCount: op.limit, Include: op.include,
		MaxResultBytes: maxResultBytes, AdmitResult: admitResult,
	}
	switch op.kind {
	case kindSearch:
		answered.lists, err = tables.Search(ctx, &search)
	case kindGet:
		answered.lists = make([]table.Rows, 1)
		answered.lists[0], err = tables.Get(ctx, &table.GetRequest{
			Selector: selector, SkipCount: op.skipCount, Limit: op.limit, Include: op.include,
			MaxResultBytes: maxResultBytes, AdmitResult: admitResult,
		})
	case kindCount:
		answered.count, err = tables.Count(ctx, &selector)
	}
	if isResultRefused {
		return answer{}, err // ConvertTableError would evict a view, which does not help.
	}
	if err != nil {
		return answer{}, convertTableError(views, err)
	}
	if op.kind == kindSearch {
		s.sampleRecall(tables[rand.IntN(len(tables))], &search)
	}
	return answered, nil
}

// convertTableError is View.ConvertTableError for an error that any of views may have caused.
func convertTableError(views []*view.View, err error) error {
	if errcode.GetCode(err) != errcode.Overloaded { // One eviction is enough.
		for _, cached := range views[1:] {
			_ = cached.ConvertTableError(err)
		}
	}
	return views[0].ConvertTableError(err)
}

package query

import (
	"cmp"
	"context"
	"errors"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/view"
)

// tokenFlag, in the include byte of an encoded operation, says that a uvarint token follows that byte.
const tokenFlag = 1 << 6

func appendIncludeAndToken(destination []byte, include Include, token mutation.ReadToken) []byte {
	if token == 0 {
		return append(destination, byte(include))
	}
	return wire.AppendUvarint(append(destination, byte(include|tokenFlag)), uint64(token))
}

func readIncludeAndToken(reader *wire.Reader) (Include, mutation.ReadToken) {
	include := Include(reader.ReadUint8())
	if include&tokenFlag == 0 {
		return include, 0
	}
	return include &^ tokenFlag, mutation.ReadToken(reader.ReadUvarint())
}

// newEarlierTableLimiter bounds the memory of the tables that no view owns.
func newEarlierTableLimiter(scheduler *overload.Scheduler) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: "reads of earlier snapshots", Capacity: 8, MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// newUncachedTableLimiter leaves two slots of newEarlierTableLimiter to the tables that need no object store.
func newUncachedTableLimiter(scheduler *overload.Scheduler) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: "downloads of earlier snapshots", Capacity: 6, MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// acquireDownloadSlot waits for uncachedTableLimiter if the disk cache lacks a segment of views.
func (e *executor) acquireDownloadSlot(ctx context.Context, views []*view.View, tenant string) (release func(), _ error) {
	for _, cached := range views {
		if isUncached, err := cached.HasUncachedSegment(ctx); err != nil {
			return nil, err
		} else if isUncached {
			return e.uncachedTableLimiter.AcquireCapacity(ctx, tenant, 1)
		}
	}
	return func() {}, nil
}

// readAtToken is readTables that also serves a token below the history of tables, and changes whose deletions a small
// table has dropped. It then loads the rows again, from the segments and the log.
func (e *executor) readAtToken(
	ctx context.Context, views []*view.View, tables table.Group, op *operation,
) (answer, error) {
	answered, err := e.readTables(ctx, views, tables, op)
	var offset collection.Offset
	switch {
	case op.token != 0 && errcode.GetCode(err) == errcode.Truncated:
		offset = op.token.GetOffset()
	case errors.Is(err, table.ErrDeletionsNotRetained):
		offset = cmp.Or(op.snapshot.HeadOffset, tables[0].GetOffset())
	default:
		return answered, err
	}
	releaseDownloadSlot, err := e.acquireDownloadSlot(ctx, views, op.key.Collection.Tenant)
	if err != nil {
		return answer{}, err
	}
	defer releaseDownloadSlot()
	release, err := e.earlierTableLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, 1)
	if err != nil {
		return answer{}, err
	}
	defer release()
	earlierTables := make(table.Group, len(views))
	for index, cached := range views {
		earlierTables[index], err = cached.LoadEarlierTable(ctx, offset)
		if op.token == 0 && errcode.GetCode(err) == errcode.StaleRead {
			return answer{}, errcode.Errorf(errcode.Truncated, "read changes: a flush has passed offset=%d", offset)
		} else if err != nil {
			return answer{}, err
		}
		defer earlierTables[index].Close()
	}
	return e.readTables(ctx, views, earlierTables, op)
}

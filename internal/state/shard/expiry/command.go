package expiry

import (
	"math"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A logged CommandExpireRecords is the batch of the delete, the collection ID, and the batch's float64 Unix time.

func encodeDeleteBatch(unixSeconds float64) []byte {
	builder := record.StartBatch(nil, record.OperationDeleteWhere, filter.EncodeExpiry(unixSeconds))
	return builder.FinishBatch()
}

var deleteBatchBytes = len(encodeDeleteBatch(0))

// EncodeCommand returns the body that removes the records of a collection that have expired at the shard time now.
func (t *Table) EncodeCommand(id collection.ID, now statemachine.Time) []byte {
	unixSeconds := t.GetExpiredSeconds(now)
	return wire.AppendUint64(append(encodeDeleteBatch(unixSeconds), id[:]...), math.Float64bits(unixSeconds))
}

// Command is a decoded result of EncodeCommand. Its Append lacks the target.
type Command struct {
	registry.Append
	ID          collection.ID
	unixSeconds float64
}

// DecodeCommand returns a Command that aliases body.
func DecodeCommand(body []byte) (Command, error) {
	batch, trailer, err := record.ReadBatch(body)
	reader := wire.NewReader(trailer)
	command := Command{
		Append: registry.Append{Batch: batch, BatchLength: len(body) - len(trailer)},
		ID:     shardproto.ReadID(&reader), unixSeconds: math.Float64frombits(reader.ReadUint64()),
	}
	if err != nil || reader.Err() != nil || batch.Operation != record.OperationDeleteWhere {
		return Command{}, errcode.Errorf(errcode.InvalidArgument, "expire records: malformed command of %d bytes", len(body))
	}
	return command, nil
}

// AcceptCommand reports whether the batch of command must be appended to its target, and then schedules the next one.
// It refuses a command that a concurrent one or a correction of the clock has preceded.
func (t *Table) AcceptCommand(command *Command, now statemachine.Time) bool {
	next := command.Target.Stored.NextExpiry
	isAccepted := next != 0 && float64(next) <= command.unixSeconds && command.unixSeconds <= t.GetExpiredSeconds(now)
	if isAccepted {
		// Only a read or a merge finds the next expiry time. Without either, the leader would repeat this command.
		if float64(next) <= t.getOverdueSeconds(now) {
			schedule := command.Target.GetSchedule()
			schedule.HasIdleExpiry = true
			command.Target.SetSchedule(schedule)
		}
		t.setNextExpiry(command.Target, collection.RoundExpiryTime(command.unixSeconds+minInterval.Seconds()))
	}
	return isAccepted
}

package catalog

// A replacement is a fork, followed by the permanent removal of its source. Every restore from the recycle bin is one.
// A backup whose catalog and data shard are on different sides of a replacement has neither collection. So a backup
// starts again if a replacement began and ended during its checkpoints. Only its progress depends on the pause of forks.

import (
	"context"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// ForkPause makes the current leaders refuse forks and restores for Duration. It replaces the pause with the same ID.
type ForkPause struct {
	ID       uint64        `cbor:"1,keyasint,omitempty"`
	Duration time.Duration `cbor:"2,keyasint,omitempty"`
	// NameDuration is the time for which they delay name changes. Earlier releases ignore it.
	NameDuration time.Duration `cbor:"3,keyasint,omitempty"`
}

// pauseTable has the end time of each pause by its ID.
type pauseTable map[uint64]statemachine.Time

func (t *pauseTable) setDuration(pauseID uint64, duration time.Duration, now statemachine.Time) {
	maps.DeleteFunc(*t, func(id uint64, endTime statemachine.Time) bool { return id == pauseID || endTime <= now })
	if duration > 0 {
		if *t == nil {
			*t = pauseTable{}
		}
		(*t)[pauseID] = now + statemachine.Time(duration)
	}
}

func (t *pauseTable) isActive(now statemachine.Time) bool {
	for _, endTime := range *t {
		if now < endTime {
			return true
		}
	}
	return false
}

// forkPauses is not stored, and only reads and admission use it.
type forkPauses struct {
	mutex        sync.Mutex
	forks, names pauseTable
	// nameStartTime and nameEndTime delimit the latest series of name pauses.
	nameStartTime, nameEndTime statemachine.Time
}

func (p *forkPauses) setPause(pause ForkPause, now statemachine.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.forks.setDuration(pause.ID, pause.Duration, now)
	p.setNamePause(pause, now)
}

func (p *forkPauses) checkCommand(command *statemachine.Command) error {
	switch command.Kind {
	case commandForkCollection, commandRestoreCollection, commandRestoreDatabase, commandRestorePage:
	default:
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.forks.isActive(command.Time) {
		return errcode.Errorf(errcode.Overloaded, "forks and restores are paused until a running backup ends")
	}
	return nil
}

// replacementMark is the reply to readReplacementMark.
type replacementMark struct {
	// ExecutedBefore exceeds only the sequences of forks that their data shards have.
	ExecutedBefore intentSequence `cbor:"1,keyasint,omitempty"`
	// LatestReplacement is machine.latestReplacement.
	LatestReplacement intentSequence `cbor:"2,keyasint,omitempty"`
	// NameVersion is machine.nameVersion. Earlier releases omit it.
	NameVersion uint64 `cbor:"3,keyasint,omitempty"`
}

func (m *machine) getReplacementMark() replacementMark {
	mark := replacementMark{ExecutedBefore: m.nextIntent, LatestReplacement: m.latestReplacement, NameVersion: m.nameVersion}
	m.intents.Scan(func(sequence intentSequence, unfinished *intent) bool {
		if unfinished.Kind == intentForkCollection {
			mark.ExecutedBefore = sequence
		}
		return unfinished.Kind != intentForkCollection
	})
	return mark
}

// recordRestore gives a completed restore a sequence of its own.
func (m *machine) recordRestore() {
	m.latestReplacement = m.nextIntent
	m.nextIntent++
}

// ReplacementMarks has the position of each catalog, by shard ID - 1.
type ReplacementMarks []replacementMark

// HasReplacementSince reports whether a replacement began after earlier, and ended before marks.
func (marks ReplacementMarks) HasReplacementSince(earlier ReplacementMarks) bool {
	for index, mark := range marks {
		if mark.LatestReplacement > 0 && mark.LatestReplacement >= earlier[index].ExecutedBefore {
			return true
		}
	}
	return false
}

// ReadReplacementMarks reads every catalog, and sets pause on its leader.
func ReadReplacementMarks(ctx context.Context, log statemachine.Client, pause ForkPause) (ReplacementMarks, error) {
	marks := make(ReplacementMarks, log.GetShardCount())
	var group errgroup.Group
	group.SetLimit(intentConcurrency)
	for index := range marks {
		group.Go(func() error {
			shardID := statemachine.ShardID(index + 1)
			result, err := sendRequest(ctx, log.Read, shardID, readReplacementMark, &request{Pause: pause})
			marks[index] = result.ReplacementMark
			return err
		})
	}
	return marks, group.Wait()
}

package deletelock

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// A client that crashes between lock and commit blocks writes for at most initialTimeout plus resolveInterval.
	initialTimeout  = time.Second
	resolveInterval = 500 * time.Millisecond
	// The timeout doubles up to maxTimeout after each abort, so that a deletion also succeeds on a slow cluster.
	maxTimeout = 4 * time.Second
	// resolveConcurrency bounds the resolutions of one participant. Each may wait for another coordinator.
	resolveConcurrency = 1024
)

// Participant is a machine with a Table.
type Participant struct {
	Shard   statemachine.ShardID
	Service statemachine.ServiceID
}

func (p Participant) getAddress(kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: p.Shard, Service: p.Service, Kind: kind}
}

// RunDeletion calls attempt, which performs steps 1 to 3, until it returns anything but errcode.Fenced.
// All attempts share one deadline.
func RunDeletion(ctx context.Context, attempt func(ctx context.Context, lockTimeout time.Duration) error) error {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for lockTimeout := initialTimeout; ; lockTimeout = min(2*lockTimeout, maxTimeout) {
		if err := attempt(ctx, lockTimeout); errcode.GetCode(err) != errcode.Fenced {
			return err
		}
	}
}

// AcquireLock is step 2 for one participant.
func AcquireLock(ctx context.Context, log statemachine.Client, participant Participant, lock Lock) error {
	_, err := log.Propose(ctx, participant.getAddress(CommandLock), wire.Marshal(lock))
	return ConvertLockError(err)
}

// ConvertLockError replaces the errcode.UnknownOutcome of a CommandLock, because a lock alone deletes nothing.
func ConvertLockError(err error) error {
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return errcode.Errorf(errcode.Unavailable, "nothing was changed, because a data shard did not confirm its lock before the request's deadline")
	}
	return err
}

// ReleaseLock removes the target's lock up to lock.Epoch. Its deletion must be aborted or finished.
func ReleaseLock(ctx context.Context, log statemachine.Client, participant Participant, lock Lock) error {
	_, err := log.Propose(ctx, participant.getAddress(CommandUnlock), wire.Marshal(lock))
	return err
}

// AbortFunc makes the coordinator refuse the epoch of lock. It returns nil only if no committed deletion of the
// target is unfinished. It is idempotent, and safe at any later time.
type AbortFunc func(ctx context.Context, lock Lock) error

// RunResolver resolves the expired locks of participant until ctx ends. The next poll repeats whatever fails.
func RunResolver(ctx context.Context, log statemachine.Client, participant Participant, abort AbortFunc) {
	var runningTargets sync.Map
	var resolutions errgroup.Group
	resolutions.SetLimit(resolveConcurrency)
	for clock.SleepUntilNextPoll(ctx, resolveInterval) {
		var locks []Lock
		if body, err := log.ReadHint(ctx, participant.getAddress(ReadExpired), nil); err != nil || wire.Unmarshal(body, &locks) != nil {
			continue
		}
		for _, lock := range locks {
			if _, isRunning := runningTargets.LoadOrStore(lock.Target, nil); isRunning {
				continue
			}
			resolutions.Go(func() error {
				defer runningTargets.Delete(lock.Target)
				if abort(ctx, lock) == nil {
					_ = ReleaseLock(ctx, log, participant, lock)
				}
				return nil
			})
		}
	}
	_ = resolutions.Wait()
}

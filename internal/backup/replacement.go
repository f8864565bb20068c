package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// maxForkPauseCount allows for leader changes, each of which ends a pause on its shard.
	maxForkPauseCount = 3
	// minForkPause plus twice the duration of the previous attempt bounds the pause of a caller that crashes.
	minForkPause            = 10 * time.Second
	replacementPollInterval = 100 * time.Millisecond
)

var errConcurrentReplacement = errcode.Errorf(errcode.Unavailable,
	"a fork or a restore from the recycle bin replaced a collection during the checkpoints")

// commitBackupBetweenReplacements repeats commitBackup after errConcurrentReplacement, with forks and restores paused.
// It also repeats it after errConcurrentMove and errUnpinnedReplica.
func (c Cluster) commitBackupBetweenReplacements(
	ctx context.Context, base *Manifest, retention time.Duration, isScheduled bool,
) (manifest Manifest, err error) {
	pause := catalog.ForkPause{ID: rand.Uint64()}
	for range 1 + maxForkPauseCount {
		startTime := time.Now()
		manifest, err = c.commitBackup(ctx, base, retention, isScheduled, pause)
		if errors.Is(err, errConcurrentMove) || errors.Is(err, errUnpinnedReplica) {
			continue
		}
		if !errors.Is(err, errConcurrentReplacement) {
			break
		}
		pause.Duration = minForkPause + 2*time.Since(startTime)
		c.waitForUnfinishedReplacements(ctx, pause)
	}
	if pause.Duration > 0 {
		pause.Duration = 0
		_, _ = catalog.ReadReplacementMarks(context.WithoutCancel(ctx), c.Log, pause) // Otherwise the pause expires.
	}
	return manifest, err
}

// waitForUnfinishedReplacements sets pause, and waits until the leaders have executed the forks that would fail the next
// attempt too. That attempt reports any error.
func (c Cluster) waitForUnfinishedReplacements(ctx context.Context, pause catalog.ForkPause) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	for {
		marks, err := catalog.ReadReplacementMarks(ctx, c.Log, pause)
		if err != nil || !marks.HasReplacementSince(marks) || !clock.SleepFor(ctx, replacementPollInterval) {
			return
		}
	}
}

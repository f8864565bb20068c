package compactor

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/state/shard"
)

// An upload that makes progress does not time out, so a compactor with a slow link releases the job for a faster one. It releases
// each task only once, so the task still completes if all compactors are slow.
const (
	// A compactor is slow if it completes less than minUploadWindowBytes within uploadWindow, while a large upload is pending.
	uploadWindow         = 20 * time.Second
	minUploadWindowBytes = 2 * objectstore.PartBytes
)

var errUploadsSlow = errors.New("job released for another compactor, because this compactor's uploads are slow")

// taskIdentity is equal for all attempts at a task, also if later writes extend its range.
type taskIdentity struct {
	id          collection.ID
	hashes      collection.HashRange
	startOffset collection.Offset
	// firstObject holds the first input segment, and distinguishes successive merges. It is zero for a flush.
	firstObject collection.ObjectID
}

func getTaskIdentity(input *shard.Input) taskIdentity {
	identity := taskIdentity{id: input.ID, hashes: input.Hashes, startOffset: input.Offsets.Start}
	for _, segment := range input.Manifest.SelectSegments(input.Hashes) {
		if segment.Offsets.Start == input.Offsets.Start {
			identity.firstObject = segment.Object
		}
	}
	return identity
}

// releasedTasks holds the tasks that a compactor has released within mergeTimeout.
type releasedTasks struct {
	mutex        sync.Mutex // guards releaseTimes
	releaseTimes map[taskIdentity]time.Time
}

// recordFirstRelease records the tasks of inputs. It returns false instead if one of them was already released.
func (r *releasedTasks) recordFirstRelease(inputs []shard.Input) bool {
	identities := make([]taskIdentity, len(inputs))
	for index := range inputs {
		identities[index] = getTaskIdentity(&inputs[index])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(identities, func(identity taskIdentity) bool { return !r.releaseTimes[identity].IsZero() }) {
		return false
	}
	maps.DeleteFunc(r.releaseTimes, func(_ taskIdentity, releaseTime time.Time) bool { return time.Since(releaseTime) > mergeTimeout })
	for _, identity := range identities {
		r.releaseTimes[identity] = time.Now()
	}
	return true
}

// watchUploadRate runs until ctx, the context of a queued or running upload, ends.
func (r *jobRun) watchUploadRate(ctx context.Context) {
	for {
		initialBytes := r.uploads.completedBytes.Load()
		if !clock.SleepFor(ctx, uploadWindow) {
			return
		}
		// A release discards work, so it requires another compactor that is known to exist.
		if r.uploads.completedBytes.Load()-initialBytes < minUploadWindowBytes && r.config.IsOnlyCompactor != nil && r.hasOtherCompactor() {
			break
		}
	}
	r.releaseDecision.Do(func() {
		if r.releasedTasks.recordFirstRelease(r.job.Inputs) {
			r.storeSuspension.recordFailure(maxSuspension, r.job.LeaseDuration)
			r.abort(errUploadsSlow)
		}
	})
}

package history

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// A burst races more requests than a long history could: it has a new group that no other client uses, so its check
// has at most a few hundred thousand states.
const (
	burstWriteCount, burstReadCount = 6, 6
	// The mean pause between bursts is minBurstInterval plus thinkTimesPerBurst times Config.ThinkTime.
	minBurstInterval   = 100 * time.Millisecond
	thinkTimesPerBurst = 20
)

// getBurstGroupIndex is negative, so that the records of bursts differ from those of other groups.
func getBurstGroupIndex(burstIndex int) int { return -1 - burstIndex }

func (r *Recorder) runBursts(ctx context.Context, random *rand.Rand) {
	for clock.SleepFor(ctx, time.Duration(2*random.Float64()*float64(minBurstInterval+thinkTimesPerBurst*r.config.ThinkTime))) {
		if name := r.names[random.IntN(len(r.names))]; name.shape != shapeSingleGroup {
			r.sendBurst(random, name)
		}
	}
}

// sendBurst sends concurrent requests through all endpoints to the latest collection of name, if it has one.
func (r *Recorder) sendBurst(random *rand.Rand, name *collectionName) {
	collection, group := name.getLatestIncarnation(), &operationLog{}
	if collection == nil {
		return
	}
	name.mutex.Lock()
	groupIndex := getBurstGroupIndex(len(collection.bursts))
	collection.bursts = append(collection.bursts, group)
	name.mutex.Unlock()
	var requests sync.WaitGroup
	for writeCount, readCount := 0, 0; writeCount+readCount < burstWriteCount+burstReadCount; {
		op, endpoint := r.createOperation(random, name.shape), r.selectEndpoint(random)
		switch {
		case op.kind.isRecordWrite() && writeCount < burstWriteCount:
			writeCount++
		case !op.kind.isRecordWrite() && readCount < burstReadCount:
			readCount++
		default:
			continue
		}
		requests.Go(func() {
			r.recordOperation(group, op, func() error { return r.sendOperation(endpoint, collection.path, groupIndex, op) })
		})
	}
	requests.Wait()
}

package compactor

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

type pollCountingLog struct {
	statemachine.Client
	pollCount atomic.Int64
}

func (l *pollCountingLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	l.pollCount.Add(1)
	return l.Client.ReadHint(ctx, address, body)
}

func TestCompactorAsksOnlyTheShardsOfItsScopes(t *testing.T) {
	runWithFixture(t, shard.Config{}, func(f *fixture) {
		var scopes atomic.Pointer[Scopes]
		scopes.Store(&Scopes{1: {}})
		log, reference := &pollCountingLog{Client: f.cluster}, f.createCollection(0)
		f.startCompactor(Config{Log: log, GetScopes: func() Scopes { return *scopes.Load() }})
		for round, assigned := range []Scopes{{}, {1: {}}, {}, {1: {Default: shardproto.Secondary}}} {
			scopes.Store(&assigned)
			time.Sleep(2 * scopeInterval)
			log.pollCount.Store(0)
			f.appendBatch(reference, makeBatch(record.OperationAdd, round, 1, "document"))
			time.Sleep(90 * time.Second)
			description, isAssigned := f.describeCollection(reference), len(assigned) > 0
			if (description.CompactedOffset == description.HeadOffset) != isAssigned || (log.pollCount.Load() > 0) != isAssigned {
				f.Fatalf("round=%d: description=%+v, poll_count=%d", round, description, log.pollCount.Load())
			}
		}
	})
}

func TestPackFlushEvaluatesNoLoggedFilter(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 10, "document"))
		deletion := record.StartBatch(nil, record.OperationDeleteWhere, filter.AppendFilter(nil, filter.NewDocumentContains([]byte("document"))))
		f.appendBatch(reference, deletion.FinishBatch())
		time.Sleep(2 * time.Second)
		if segments := f.getManifest(reference).Segments; len(segments) != 1 || segments[0].Kind != collection.SegmentDelta {
			f.Fatalf("segments=%+v, expected one delta", segments)
		}
		f.waitUntilIndexed(time.Minute, reference)
		f.expectRowCount(reference, 0)
	})
}

func TestMergeRateSpreadsAPackMerge(t *testing.T) {
	const collectionCount, documentBytes = 20, 10_000
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		var startTime time.Time
		var duration atomic.Int64
		f.startCompactor(Config{MergeRate: 2 * documentBytes, OnStep: func(step Step, job *shardclient.Job) {
			if job.Class == shardproto.ClassPackMerge && step == StepRead {
				startTime = time.Now()
			} else if job.Class == shardproto.ClassPackMerge && step == StepUploaded {
				duration.Store(int64(time.Since(startTime)))
			}
		}})
		for round := range 2 {
			for number := range collectionCount {
				f.appendBatch(f.createCollection(number), makeBatch(record.OperationAdd, round, 1, strings.Repeat("x", documentBytes)))
			}
			time.Sleep(2 * time.Second)
		}
		f.waitUntilIndexed(time.Minute, f.createCollection(0))
		if seconds := time.Duration(duration.Load()).Seconds(); seconds < collectionCount || seconds > collectionCount+1 {
			f.Errorf("the merge took %.1f s of virtual time, expected %d", seconds, collectionCount)
		}
	})
}

package compactor

// After an undetected rollback a shard issues epochs again, and so object keys.

import (
	"bytes"
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestUploadOverwritesNoObjectOfAnotherJob(t *testing.T) {
	runWithFixture(t, shard.Config{FlushAge: time.Second}, func(f *fixture) {
		key, content := collection.ObjectID{Shard: 1, Epoch: 1}.FormatKey()+".000000", []byte("the segment of another job")
		f.expectSuccess(f.store.PutObject(f.Context(), key, content))
		f.startCompactor(Config{})
		reference := f.createCollection(0)
		f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, "document"))
		f.waitUntilIndexed(30*time.Second, reference)
		f.expectRowCount(reference, 1)
		if stored, err := f.store.GetObject(f.Context(), key); err != nil || !bytes.Equal(stored, content) {
			f.Errorf("key=%s has content=%q and error=%v, expected %q", key, stored, err, content)
		}
	})
}

// stoppableLog refuses every command once isStopped is set, as a shard does that a receipt has shown to be rolled back.
type stoppableLog struct {
	statemachine.Client
	isStopped *atomic.Bool
}

func (l stoppableLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if l.isStopped.Load() {
		return nil, errcode.Errorf(errcode.Unavailable, "the shard is stopped")
	}
	return l.Client.Propose(ctx, address, body)
}

func TestDeletionJobStopsWithoutItsShard(t *testing.T) {
	for _, isRequestRunning := range []bool{false, true} {
		runWithFixture(t, shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay}, func(f *fixture) {
			log := stoppableLog{f.cluster, new(atomic.Bool)}
			var isArmed atomic.Bool
			f.startCompactor(Config{Log: log, OnStep: func(step Step, job *shardclient.Job) {
				if step == StepRead && job.Class == shardproto.ClassDelete && isArmed.Load() && !isRequestRunning {
					log.isStopped.Store(true)
				}
			}})
			deleted := f.createCollection(0)
			f.appendBatch(deleted, makeBatch(record.OperationAdd, 0, 1, "document"))
			f.waitUntilIndexed(5*time.Second, deleted)
			time.Sleep(5 * time.Second)
			liveKey := f.getManifest(deleted).Segments[0].Object.FormatKey()
			f.store.SetInterceptor(func(ctx context.Context, method objectstore.Method, key string, execute func() error) error {
				if method == objectstore.MethodDelete && strings.HasPrefix(key, liveKey) && isRequestRunning {
					log.isStopped.Store(true)
					if !clock.SleepFor(ctx, 30*time.Second) { // The client repeats the request during an outage.
						return ctx.Err()
					}
				}
				return execute()
			})
			isArmed.Store(true)
			f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
			time.Sleep(time.Minute)
			if objects, err := f.store.ListObjects(f.Context(), liveKey, "", 1); len(objects) == 0 || !log.isStopped.Load() {
				f.Errorf("is_request_running=%t: objects=%v is_stopped=%t error=%v, expected the object", isRequestRunning, objects, log.isStopped.Load(), err)
			}
		})
	}
}

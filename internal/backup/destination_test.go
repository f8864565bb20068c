package backup_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// startSourceWithTails returns a cluster with segments and uncompacted records, and its backup.
func startSourceWithTails(t *testing.T) (*testCluster, *backup.Manifest) {
	source := startCluster(t, nil, backup.Policy{})
	for index := range 4 {
		source.writeRecords(fmt.Sprint("notes-", index), 0, 10, "first")
	}
	time.Sleep(2 * time.Second)
	source.ShutDownNode("compactor-0")
	source.writeRecords("notes-0", 5, 15, "unflushed")
	return source, new(source.createBackup(time.Hour))
}

func countObjects(t *testing.T, store objectstore.Store) int {
	objects, err := store.ListObjects(t.Context(), "", "", 1000)
	requireNoError(t, err)
	return len(objects)
}

// interruptRestore leaves a restore that has failed at its first key file of the last shard.
func interruptRestore(t *testing.T, source objectstore.Store, manifest *backup.Manifest) *objectstore.Memory {
	destination := objectstore.NewMemory()
	destination.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
		if strings.HasPrefix(key, "restore/keys/0003") {
			return errors.New("injected")
		}
		return execute()
	})
	if _, err := backup.Restore(t.Context(), source, destination, manifest, backup.FailOnDamage); !strings.Contains(fmt.Sprint(err), "injected") {
		t.Fatalf("error = %v, expected the injected one", err)
	}
	destination.SetInterceptor(nil)
	return destination
}

func TestRepeatedRestoreCopiesNoBlobTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, manifest := startSourceWithTails(t)
		contents, destination := source.readDatabase(), interruptRestore(t, source.Store, manifest)
		destination.SetInterceptor(func(ctx context.Context, method objectstore.Method, key string, execute func() error) error {
			if _, err := source.Store.GetObject(ctx, key); err == nil && method == objectstore.MethodPut {
				t.Errorf("key=%s was copied again", key)
			}
			return execute()
		})
		result, err := backup.Restore(t.Context(), source.Store, destination, manifest, backup.FailOnDamage)
		if err != nil || result.ReusedBytes == 0 {
			t.Fatalf("result=%+v error=%v", result, err)
		}
		if _, err = backup.Restore(t.Context(), source.Store, destination, manifest, backup.FailOnDamage); !strings.Contains(fmt.Sprint(err), "has a complete restore") {
			t.Fatalf("repetition of the complete restore: error = %v, expected a refusal", err)
		}
		destination.SetInterceptor(nil)
		startCluster(t, destination, backup.Policy{}).requireDatabase(contents)
		if _, err = backup.Restore(t.Context(), source.Store, destination, manifest, backup.FailOnDamage); errcode.GetCode(err) != errcode.AlreadyExists {
			t.Fatalf("restore into the running cluster: error = %v", err)
		}
	})
}

// The first run is paused before each of its requests in turn, and continues after a second run has finished.
func TestPausedRunLeavesItsRepetitionIntact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, manifest := startSourceWithTails(t)
		for pauseIndex := int64(1); ; pauseIndex++ {
			destination, resumed, firstResult := objectstore.NewMemory(), make(chan struct{}), make(chan error, 1)
			var requestCount atomic.Int64
			destination.SetInterceptor(func(_ context.Context, _ objectstore.Method, _ string, execute func() error) error {
				if requestCount.Add(1) == pauseIndex {
					<-resumed
				}
				return execute()
			})
			go func() {
				_, err := backup.Restore(t.Context(), source.Store, destination, manifest, backup.FailOnDamage)
				firstResult <- err
			}()
			if synctest.Wait(); len(firstResult) > 0 {
				requireNoError(t, <-firstResult)
				return
			}
			_, err := backup.Restore(t.Context(), source.Store, destination, manifest, backup.FailOnDamage)
			requireNoError(t, err)
			objects, _ := destination.ListObjects(t.Context(), "", "", 1000)
			expected := map[string]string{}
			for _, object := range objects {
				data, _ := destination.GetObject(t.Context(), object.Key)
				expected[object.Key] = string(data)
			}
			close(resumed)
			if <-firstResult == nil {
				t.Errorf("pause_index=%d: the paused run returned no error", pauseIndex)
			}
			for key, content := range expected {
				if data, err := destination.GetObject(t.Context(), key); err != nil || string(data) != content {
					t.Errorf("pause_index=%d: the paused run has changed key=%s: error = %v", pauseIndex, key, err)
				}
			}
			requireNoError(t, loadInitialKeys(t.Context(), destination))
		}
	})
}

func TestRepeatedRestoreReplacesDamagedCopiesAndLeavesNoOtherObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, manifest := startSourceWithTails(t)
		contents, key := source.readDatabase(), source.listKeys(collection.SegmentKeyPrefix)[0]
		destination, reference := interruptRestore(t, source.Store, manifest), objectstore.NewMemory()
		data, err := destination.GetObject(t.Context(), key)
		requireNoError(t, errors.Join(err, destination.PutObject(t.Context(), key, make([]byte, len(data)))))
		for _, store := range []objectstore.Store{destination, reference} {
			_, err = backup.Restore(t.Context(), source.Store, store, manifest, backup.FailOnDamage)
			requireNoError(t, err)
		}
		if actual, expected := countObjects(t, destination), countObjects(t, reference); actual != expected {
			t.Errorf("object_count=%d, expected %d", actual, expected)
		}
		startCluster(t, destination, backup.Policy{}).requireDatabase(contents)
	})
}

func TestRestoreResumesOnlyItsOwnEarlierRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, manifest := startSourceWithTails(t)
		other := startCluster(t, nil, backup.Policy{})
		otherManifest := other.createBackup(time.Hour)
		otherManifest.StartTime = manifest.StartTime
		requireRefusal := func(source, destination objectstore.Store, manifest *backup.Manifest, expected string) {
			t.Helper()
			objectCount := countObjects(t, destination)
			_, err := backup.Restore(t.Context(), source, destination, manifest, backup.FailOnDamage)
			if !strings.Contains(fmt.Sprint(err), expected) || countObjects(t, destination) != objectCount {
				t.Errorf("error = %v, expected %s and no change", err, expected)
			}
		}
		destination := interruptRestore(t, source.Store, manifest)
		requireRefusal(other.Store, destination, &otherManifest, "another backup")
		requireRefusal(source.Store, destination, new(source.createBackup(time.Hour)), "another backup")
		requireRefusal(source.Store, objectstore.NewStriped(destination, destination), manifest, "other endpoints")
		requireNoError(t, destination.PutObject(t.Context(), "identity/endpoints/0000", nil))
		requireRefusal(source.Store, destination, manifest, "has key=identity/endpoints/0000")
	})
}

func TestBackupOutlastsTransientErrorsOfTheLogNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, endTime := objectstore.NewMemory(), time.Now().Add(time.Minute)
		cluster := startCluster(t, store, backup.Policy{})
		store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
			if strings.HasPrefix(key, "backups/checkpoints/") && time.Now().Before(endTime) {
				return errcode.Errorf(errcode.Unavailable, "transient store error: SlowDown")
			}
			return execute()
		})
		retries := objectstore.LongRetries{Timeout: 5 * time.Second, Report: func(error) {}}
		if _, err := cluster.backups.CreateBackupWithRetries(t.Context(), time.Hour, retries); !objectstore.IsTransient(err) {
			t.Fatalf("error = %v, expected the store's after timeout=%s", err, retries.Timeout)
		}
		retries.Timeout = 10 * time.Minute
		_, err := cluster.backups.CreateBackupWithRetries(t.Context(), time.Hour, retries)
		requireNoError(t, err)
	})
}

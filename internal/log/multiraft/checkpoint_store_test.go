package multiraft

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// Every start replaces Pebble's manifest. A power loss may keep any subset of the unsynced directory entries.
func TestCheckpointSurvivesPowerLossAtEveryStepOfARestart(t *testing.T) {
	const path, imagesPerStep = "checkpoint", 8
	openStore := func(disk vfs.FS) *checkpointStore {
		store, err := openCheckpointStore(t.Context(), disk, path, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }, nil)
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	commitGeneration := func(disk vfs.FS, generation uint64) {
		store := openStore(disk)
		defer store.close()
		if err := store.commitBatch(store.newBatch(), &nodeState{Version: nodeStateVersion, Generation: generation}); err != nil {
			t.Fatal(err)
		}
	}
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	if err := atomicfile.CreateDirectory(disk, path); err != nil {
		t.Fatal(err)
	}
	commitGeneration(disk, 1)
	var mutex sync.Mutex // guards images and random
	var images []vfs.FS
	commitGeneration(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for count := 0; count < imagesPerStep && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; count++ {
			images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), 2)
	for index, image := range images {
		store := openStore(image)
		state, err := store.loadNodeState()
		if store.close(); err != nil || state.Generation == 0 {
			t.Fatalf("step=%d: generation=%d error=%v, expected generation 1 or 2", index/imagesPerStep, state.Generation, err)
		}
	}
}

func TestDamageSuspendsACompactionUntilTheSessionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		store, err := openCheckpointStore(ctx, vfs.NewMem(), "checkpoint", slog.New(slog.DiscardHandler), cancel, nil)
		if err != nil {
			t.Fatal(err)
		}
		defer store.close()
		batch := store.newBatch()
		batch.selectInstance(1)
		batch.SetKey([]byte("key"), nil)
		if err := store.commitBatch(batch, new(newNodeState())); err != nil {
			t.Fatal(err)
		}
		store.damage.Load().recordError(errcode.Errorf(errcode.Corruption, "damaged table"))
		result := make(chan error)
		go func() { result <- store.compactAllKeys() }()
		time.Sleep(time.Second)
		cancel(nil)
		if err := <-result; !errors.Is(err, context.Canceled) {
			t.Errorf("error=%v, expected a canceled compaction", err)
		}
		// Pebble panics if this grants the canceled compaction.
		store.damage.Store(&damageRecord{})
		store.scheduler.wakeSignal.send()
		synctest.Wait()
	})
}

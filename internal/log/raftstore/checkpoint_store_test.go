package raftstore

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// Every start replaces Pebble's manifest. A power loss may keep any subset of the unsynced directory entries.
func TestCheckpointSurvivesPowerLossAtEveryStepOfARestart(t *testing.T) {
	const path, imagesPerStep = "checkpoint", 8
	openStore := func(disk vfs.FS) *CheckpointStore {
		store, err := OpenCheckpointStore(t.Context(), disk, path, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }, func() {})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	commitGeneration := func(disk vfs.FS, generation byte) {
		store := openStore(disk)
		defer store.Close()
		if err := store.CommitBatch(store.NewBatch(), []byte{generation}); err != nil {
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
		state, err := store.ReadNodeState()
		if store.Close(); err != nil || len(state) != 1 {
			t.Fatalf("step=%d: generation=%d error=%v, expected generation 1 or 2", index/imagesPerStep, state, err)
		}
	}
}

func TestDamageSuspendsACompactionUntilTheSessionEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancelCause(t.Context())
		store, err := OpenCheckpointStore(ctx, vfs.NewMem(), "checkpoint", slog.New(slog.DiscardHandler), cancel, func() {})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		batch := store.NewBatch()
		batch.SelectInstance(1)
		batch.SetKey([]byte("key"), nil)
		if err := store.CommitBatch(batch, nil); err != nil {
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
		store.scheduler.requestGrant()
		synctest.Wait()
	})
}

func TestVerificationFindsDamageInTablesThatNoLoadReads(t *testing.T) {
	const directory = "/checkpoint"
	disk := waltest.NewDisk()
	openStore := func() *CheckpointStore {
		store, err := OpenCheckpointStore(t.Context(), disk, directory, slog.New(slog.DiscardHandler), func(error) {}, func() {})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	store := openStore()
	if err := store.db.Set([]byte("unread"), []byte("value"), pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	if err := store.db.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := store.VerifyTables(); err != nil {
		t.Fatalf("intact store: %v", err)
	}
	store.Close()
	for path := range disk.ReadFiles(directory) {
		if strings.HasSuffix(path, ".sst") {
			disk.FlipBit(t, path, 0)
		}
	}
	store = openStore()
	defer store.Close()
	if err := store.VerifyTables(); errcode.GetCode(err) != errcode.Corruption {
		t.Fatalf("damaged store: error is %v, expected corruption", err)
	}
}

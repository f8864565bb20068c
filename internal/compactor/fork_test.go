package compactor

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

var purgeConfig = shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PurgeAge: 5 * time.Minute}

func (f *fixture) forkCollection(source collection.Reference, number int) collection.Reference {
	fork := source
	binary.BigEndian.PutUint64(fork.ID[8:], uint64(number+1))
	spec := shardproto.ForkSpec{CollectionSpec: shardproto.CollectionSpec{Reference: fork}, Source: source.ID}
	f.expectSuccess(f.client.ForkCollections(f.Context(), []shardproto.ForkSpec{spec}))
	return fork
}

func (f *fixture) hideCollection(reference collection.Reference) {
	f.expectSuccess(f.client.HideCollection(f.Context(), shardproto.DeleteIntent{ID: reference.ID}))
}

func (f *fixture) createWithDocument(number int, document string) collection.Reference {
	reference := f.createCollection(number)
	f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 1, document))
	return reference
}

// createPackNeighbor keeps the next pack mostly live, so that only the purge age causes its rewrite.
func (f *fixture) createPackNeighbor(number int) collection.Reference {
	reference := f.createCollection(number)
	f.appendBatch(reference, makeBatch(record.OperationAdd, 0, 200, strings.Repeat("x", 200)))
	return reference
}

func (f *fixture) expectSecretStored(isExpected bool) {
	f.Helper()
	if f.isTextStored("secret") != isExpected {
		f.Fatalf("is_stored=%t, expected %t", !isExpected, isExpected)
	}
}

func TestSharedRangesHideNoDeadBytes(t *testing.T) {
	runWithFixture(t, purgeConfig, func(f *fixture) {
		f.startCompactor(Config{PollInterval: time.Second})
		neighbor, parent := f.createPackNeighbor(0), f.createWithDocument(1, "secret")
		time.Sleep(time.Minute)
		neighborFork, fork := f.forkCollection(neighbor, 2), f.forkCollection(parent, 3)
		f.cluster.Restart()
		f.expectSuccess(f.client.DeleteCollection(f.Context(), parent.ID))
		time.Sleep(purgeConfig.PurgeAge)
		f.expectRowCount(fork, 1)
		f.expectSecretStored(true)
		f.expectSuccess(f.client.DeleteCollection(f.Context(), fork.ID))
		time.Sleep(purgeConfig.PurgeAge)
		f.expectSecretStored(false)
		f.expectRowCount(neighbor, 200)
		f.expectRowCount(neighborFork, 200)
	})
}

func TestRowsDeletedBeforeAForkLeaveWithinPurgeAge(t *testing.T) {
	config := purgeConfig
	config.LargeBytes = 1 << 10
	runWithFixture(t, config, func(f *fixture) {
		f.startCompactor(Config{PollInterval: time.Second})
		parent := f.createWithDocument(0, "secret")
		f.appendBatch(parent, makeBatch(record.OperationAdd, 1, 2000, "public"))
		time.Sleep(time.Minute)
		f.appendBatch(parent, makeBatch(record.OperationDelete, 0, 1, ""))
		time.Sleep(config.PurgeAge / 2)
		f.expectSecretStored(true)
		fork := f.forkCollection(parent, 1)
		time.Sleep(config.PurgeAge / 2)
		f.expectSecretStored(false)
		f.expectRowCount(fork, 2000)
	})
}

func TestHiddenCollectionIsFlushedAndLeavesWithinPurgeAgeOfItsDeletion(t *testing.T) {
	runWithFixture(t, purgeConfig, func(f *fixture) {
		f.createPackNeighbor(0)
		hidden := f.createWithDocument(1, "secret")
		f.hideCollection(hidden)
		f.startCompactor(Config{PollInterval: time.Second})
		time.Sleep(purgeConfig.PurgeAge / 2)
		f.expectSecretStored(true)
		f.cluster.Restart()
		f.cluster.Truncate()
		if entryCount := f.cluster.GetEntryCount(); entryCount > 0 {
			f.Fatalf("entry_count=%d is still retained", entryCount)
		}
		f.expectSuccess(f.client.DeleteCollection(f.Context(), hidden.ID))
		time.Sleep(purgeConfig.PurgeAge / 2)
		f.expectSecretStored(false)
	})
}

func TestRejectedOutputOfAHiddenCollectionLeavesWithinPurgeAgeOfItsDeletion(t *testing.T) {
	runWithFixture(t, purgeConfig, func(f *fixture) {
		f.createPackNeighbor(0)
		hidden := f.createWithDocument(1, "secret")
		f.hideCollection(hidden)
		time.Sleep(purgeConfig.PurgeAge / 2)
		f.startCompactor(Config{PollInterval: time.Second, OnStep: func(step Step, _ *shardclient.Job) {
			if step == StepCommitted-1 {
				f.expectSuccess(f.client.DeleteCollection(f.Context(), hidden.ID))
			}
		}})
		time.Sleep(purgeConfig.PurgeAge / 10)
		f.expectSecretStored(true)
		time.Sleep(purgeConfig.PurgeAge * 4 / 10)
		f.expectSecretStored(false)
	})
}

func TestForkRetainsTheChunksOfItsTail(t *testing.T) {
	runWithFixture(t, purgeConfig, func(f *fixture) {
		parent := f.createCollection(0)
		f.appendBatch(parent, makeBatch(record.OperationAdd, 0, 9, strings.Repeat("x", 1<<20)))
		fork := f.forkCollection(parent, 1)
		f.expectSuccess(f.client.DeleteCollection(f.Context(), parent.ID))
		f.cluster.Restart()
		f.cluster.Truncate()
		f.expectRowCount(fork, 9)
		f.startCompactor(Config{})
		f.waitUntilIndexed(time.Minute, fork)
		f.expectRowCount(fork, 9)
	})
}

func TestFeedRemovesASharedRangeWithItsLastReference(t *testing.T) {
	runWithFixture(t, purgeConfig, func(f *fixture) {
		f.startCompactor(Config{})
		parent := f.createWithDocument(0, "text")
		f.waitUntilIndexed(time.Minute, parent)
		for expectedCount, deleted := range []collection.Reference{parent, f.forkCollection(parent, 1)} {
			f.expectSuccess(f.client.DeleteCollection(f.Context(), deleted.ID))
			removedCount := 0
			_, err := f.client.ReadSegmentFeed(f.Context(), 1, 0, shardclient.SegmentVisitor{
				VisitChange:      func(change *shardclient.SegmentChange) { removedCount += len(change.Removed) },
				VisitDeletedBlob: func(collection.ObjectID) {},
			})
			if err != nil || removedCount != expectedCount {
				f.Fatalf("removed_count=%d, expected %d; error = %v", removedCount, expectedCount, err)
			}
		}
	})
}

// Families split, merge and lose members independently, without a deletion delay. Every read has empty caches.
func TestRandomForksMatchModel(t *testing.T) {
	for seed := range uint64(*seedCount / 2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := shard.Config{
				FlushAge: 200 * time.Millisecond, DeletionDelay: shard.NoDelay, PurgeAge: 20 * time.Second,
				LeaseDuration: time.Second, MaxBacklogRecords: 400, PartitionRows: 40, LargeBytes: 1 << (12 + seed%4),
			}
			runWithFixture(t, config, func(f *fixture) { runRandomForks(f, seed, config) })
		})
	}
}

func runRandomForks(f *fixture, seed uint64, config shard.Config) {
	random := rand.New(rand.NewPCG(seed, 1))
	faults := &faultInjector{random: rand.New(rand.NewPCG(seed, 2)), putKeys: map[string]bool{}}
	faults.isEnabled.Store(seed%2 == 1)
	faults.installFaults(f)
	f.startCompactor(Config{OnStep: faults.pauseJob, SweepInterval: 100 * time.Millisecond})
	models := make([]*modelCollection, 3)
	for index := range models {
		models[index] = &modelCollection{reference: f.createCollection(index), idCount: 300, rows: map[string]modelRow{}}
	}
	hasForkedPartitions := false
	for number := len(models); number < 400; number++ {
		switch model, draw := models[random.IntN(len(models))], random.IntN(100); {
		case draw < 60:
			model.writeRandomBatch(f, random)
		case draw < 80:
			time.Sleep(time.Duration(random.ExpFloat64() * float64(150*time.Millisecond)))
		case draw < 86:
			model.compareWithStorage(f)
		case draw < 92:
			f.cluster.Restart()
			f.cluster.Truncate()
		default:
			// If replaced is model, this is a restore.
			replaced := models[random.IntN(len(models))]
			hasForkedPartitions = hasForkedPartitions || f.getManifest(model.reference).PartitionBits > 0
			f.hideCollection(replaced.reference)
			fork := f.forkCollection(model.reference, number)
			f.expectSuccess(f.client.DeleteCollection(f.Context(), replaced.reference.ID))
			replaced.reference, replaced.rows = fork, maps.Clone(model.rows)
		}
	}
	if !hasForkedPartitions {
		f.Error("no fork had partitions")
	}
	faults.isEnabled.Store(false)
	for _, model := range models {
		time.Sleep(config.PurgeAge)
		model.compareWithStorage(f)
		f.expectSuccess(f.client.DeleteCollection(f.Context(), model.reference.ID))
	}
	faults.lateUploads.Wait()
	f.waitUntil(config.PurgeAge, "the store is empty", func() bool { return len(f.listObjects()) == 0 })
}

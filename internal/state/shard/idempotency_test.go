package shard

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/idempotency"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const defaultIdempotencyAge = 10 * time.Minute

func makeWriteKey(reference collection.Reference, name string, issueTime shardproto.IssueTime) *shardproto.WriteKey {
	return &shardproto.WriteKey{
		Hash: shardproto.HashKey(reference.ID, []byte(name)), IssueTime: issueTime,
		WriteResult: shardproto.WriteResult{RequestHash: 7, RecordCount: 3},
	}
}

func (f *fixture) appendWithKey(reference collection.Reference, name string, issueTime shardproto.IssueTime) error {
	options := shardclient.AppendOptions{Key: makeWriteKey(reference, name, issueTime)}
	_, err := f.client.AppendWithOptions(f.Context(), reference, makeBatch(record.OperationUpsert, 1, 2), options)
	return err
}

func (f *fixture) cancelKey(reference collection.Reference, name string) (shardproto.KeyStatus, error) {
	return f.client.CancelKey(f.Context(), reference, shardproto.HashKey(reference.ID, []byte(name)))
}

func (f *fixture) requireHeadOffset(reference collection.Reference, expected collection.Offset) {
	f.Helper()
	if headOffset := f.describeCollection(reference).HeadOffset; headOffset != expected {
		f.Fatalf("head_offset=%d, expected %d", headOffset, expected)
	}
}

func TestWriteWithAnIssueTimeIsNeverAppliedLate(t *testing.T) {
	for _, hasOtherKeys := range []bool{false, true} {
		runWithFixture(t, Config{}, func(f *fixture) {
			reference := f.createCollection(1, "a")
			issueTime := requireResult(f.client.CreateIssueTime(f.Context(), reference))
			time.Sleep(defaultIdempotencyAge - time.Second)
			f.expectCode(f.appendWithKey(reference, "applied", issueTime), errcode.OK)
			requireResult(f.cancelKey(reference, "canceled"))
			for minute := 1; minute <= 25; minute++ {
				time.Sleep(time.Minute)
				f.cluster.Restart()
				if hasOtherKeys || minute > 20 {
					requireResult(f.client.CreateIssueTime(f.Context(), reference))
				}
				expected := errcode.AlreadyExists
				if minute > 10 {
					expected = errcode.Expired
				}
				f.expectCode(f.appendWithKey(reference, "applied", issueTime), expected)
				f.expectCode(f.appendWithKey(reference, "canceled", issueTime), expected)
			}
			f.requireHeadOffset(reference, 1)
		})
	}
}

// Admit cannot see a key whose command is still in flight.
func TestApplyRefusesAKeyThatWasStoredAfterAdmission(t *testing.T) {
	m, appended := createMachineWithCollection(t)
	reference := makeSpec(1, "tenant").Reference
	key := makeWriteKey(reference, "key", shardproto.IssueTime{})
	appended.Body = shardproto.AppendKeySuffix(appended.Body, key, appended.Kind)
	appended.Kind = shardproto.CommandAppendKeyed
	requireResult(m.Apply(appended))
	_, err := m.Apply(appended)
	headOffset := m.registry.FindVisible(reference.ID).Stored.HeadOffset
	if errcode.GetCode(err) != errcode.AlreadyExists || headOffset != 1 {
		t.Errorf("error=%v head_offset=%d, expected AlreadyExists and 1", err, headOffset)
	}
}

func TestOnlyTheLastChunkStoresTheKey(t *testing.T) {
	runWithFixture(t, Config{MaxBacklogRecords: 10_000_000}, func(f *fixture) {
		reference, batch, chunkCount := f.createCollection(1, "a"), makeChunkedBatch(), 0
		f.cluster.SetInterceptor(func(
			_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error),
		) ([]byte, error) {
			if isCommand && address.Kind == shardproto.CommandAppendKeyed {
				chunkCount++
				if chunkCount == 3 {
					requireResult(f.cancelKey(reference, "canceled"))
				}
			}
			return execute()
		})
		appendChunks := func(name string) error {
			options := shardclient.AppendOptions{Key: makeWriteKey(reference, name, shardproto.IssueTime{})}
			_, err := f.client.AppendWithOptions(f.Context(), reference, batch, options)
			return err
		}
		f.expectCode(appendChunks("canceled"), errcode.AlreadyExists)
		f.requireHeadOffset(reference, 0)
		f.expectCode(appendChunks("applied"), errcode.OK)
		f.expectCode(appendChunks("applied"), errcode.AlreadyExists)
		tail := f.readTail(shardproto.TailRequest{Reference: reference})
		if !bytes.Equal(tail.Batches, batch) || tail.Offsets.End != tail.HeadOffset || chunkCount != 7 {
			t.Errorf("tail_bytes=%d offsets=%v head_offset=%d chunk_count=%d, expected one batch of %d bytes and 7 chunks",
				len(tail.Batches), tail.Offsets, tail.HeadOffset, chunkCount, len(batch))
		}
	})
}

func TestKeyLimitAffectsOnlyNewKeysOfOneTenant(t *testing.T) {
	const maxKeyCount = 200
	runWithFixture(t, Config{MaxTenantIdempotencyKeys: maxKeyCount}, func(f *fixture) {
		var noIssueTime shardproto.IssueTime
		reference := f.createCollection(1, "a")
		for index := range maxKeyCount {
			f.expectCode(f.appendWithKey(reference, fmt.Sprint(index), noIssueTime), errcode.OK)
			time.Sleep(time.Second)
		}
		f.cluster.Restart()
		f.expectCode(f.appendWithKey(f.createCollection(2, "a"), "new", noIssueTime), errcode.Overloaded)
		f.expectCode(f.appendWithKey(reference, "0", noIssueTime), errcode.AlreadyExists)
		f.expectCode(f.appendWithKey(f.createCollection(3, "b"), "new", noIssueTime), errcode.OK)
		f.appendRecords(reference, 1)
		for index := range maxKeyCount / 10 {
			requireResult(f.cancelKey(reference, fmt.Sprint("canceled-", index)))
		}
		_, err := f.cancelKey(reference, "new")
		f.expectCode(err, errcode.Overloaded)

		time.Sleep(defaultIdempotencyAge - maxKeyCount/2*time.Second)
		f.cluster.Restart()
		f.expectCode(f.appendWithKey(reference, "0", noIssueTime), errcode.OK)
		f.expectCode(f.appendWithKey(reference, "101", noIssueTime), errcode.AlreadyExists)
	})
}

func TestKeysLeaveTheCheckpointWithinPurgeAgeAndEnterNoBackup(t *testing.T) {
	const purgeAge = time.Minute
	driver, keys := &machineDriver{Machine: requireResult(loadMachine(Config{PurgeAge: purgeAge}, nil))}, storedKeys{}
	driver.createCollection(1, "a")
	request := shardproto.KeyRequest{Reference: makeSpec(1, "a").Reference}
	request.Key = *makeWriteKey(request.Reference, "key", shardproto.IssueTime{})
	driver.applyCommand(shardproto.CommandStoreKey, wire.Marshal(request))
	for _, expectedCount := range []int{1, 0} {
		driver.WriteChanges(keys)
		matchCount := 0
		for key, value := range keys {
			if bytes.Contains(value, request.Key.Hash[:]) {
				matchCount++
				if checkpoint.IsBackupKey([]byte(key)) {
					t.Errorf("key=%x is part of a backup", key)
				}
			}
		}
		if matchCount != expectedCount {
			t.Errorf("%d values have the key's hash at time=%v, expected %d", matchCount, driver.now, expectedCount)
		}
		driver.now += statemachine.Time(purgeAge / 3)
		plan := requireResult(driver.planMaintenance(shardproto.Empty{}, &statemachine.Query{Time: driver.now}))
		if plan.IsDue {
			driver.applyCommand(shardproto.CommandMaintain, wire.Marshal(plan.Maintenance))
		}
	}
}

// BenchmarkStoreKey fills a table of the size that one tenant may have.
func BenchmarkStoreKey(b *testing.B) {
	const keyCount = 250_000
	driver, getReference := createIdleCollections(1, 1)
	c := driver.registry.FindVisible(getReference(0).ID)
	emptyBytes := measureHeapBytes()
	var table *idempotency.Table
	for b.Loop() {
		table = idempotency.NewTable(driver.config, driver.registry)
		var key shardproto.WriteKey
		for index := range uint64(keyCount) {
			binary.LittleEndian.PutUint64(key.Hash[:], index)
			if err := table.CheckKey(c, &key); err != nil {
				b.Fatal(err)
			}
			table.AddKey(c, &key, &statemachine.Command{})
		}
		table.WriteChanges(discardedKeys{})
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
	b.ReportMetric((measureHeapBytes()-emptyBytes)/keyCount, "heap-bytes/key")
	runtime.KeepAlive(table)
}

package view

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
)

// insertExpiring logs a record as the gateway of an earlier release does, also if it has expired.
func (f *fixture) insertExpiring(id string, lifetime time.Duration) {
	f.t.Helper()
	f.insertExpiringDocument(id, nil, lifetime)
}

func (f *fixture) insertExpiringDocument(id string, document []byte, lifetime time.Duration) {
	f.t.Helper()
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{1}, Document: document})
	batch, err := record.ActivateExpiry(builder.FinishBatch(), record.TTL{DefaultTime: record.AppendIntValue(nil, time.Now().Add(lifetime).Unix())})
	f.requireNoError(err)
	_, err = f.shards.AppendWithOptions(f.t.Context(), f.reference, batch, shardclient.AppendOptions{IsChecked: true})
	f.requireNoError(err)
}

func TestReadsLogOnlyExpiriesThatRemoveARecord(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		ids := []string{"first", "second", "third"}
		for index, id := range ids {
			f.insertExpiring(id, time.Duration(1+4*index)*time.Second)
		}
		headOffset := f.synchronizeRoot().HeadOffset
		for range ids {
			for range 4 {
				time.Sleep(time.Second)
				f.synchronizeRoot()
			}
			state := f.synchronizeRoot()
			ids, headOffset = ids[1:], headOffset+1
			if f.requireIDs(table.Group{state.Table}, ids...); state.HeadOffset != headOffset {
				t.Fatalf("head_offset=%d with ids=%v, expected %d", state.HeadOffset, ids, headOffset)
			}
		}
	})
}

// followExpiringCollection inserts two records, of which one expires. It then calls LoadPartitions for 10 s at the interval
// of a standby, and returns the number of logged expiries.
func (f *fixture) followExpiringCollection(partitionBits uint8, isEvicted bool) (expiryCount int) {
	f.t.Helper()
	config := testShardConfig
	config.PurgeAge = 24 * time.Hour // The leader logs no expiry by itself.
	f.replaceLogWithConfig(config)
	f.insertExpiring("kept", time.Hour)
	f.insertExpiring("expired", time.Second)
	const writeCount = 2
	key := Key{Collection: f.reference}
	for range 5 {
		time.Sleep(2 * time.Second)
		if isEvicted {
			for _, partition := range key.ListPartitions(partitionBits) {
				f.cache.RemoveView(partition)
			}
		}
		headOffset, err := f.cache.LoadPartitions(f.t.Context(), key, partitionBits)
		f.requireNoError(err)
		expiryCount = int(headOffset) - writeCount
	}
	return expiryCount
}

func TestLoadsOfEvictedPartitionsLogNoExpiry(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		if expiryCount := f.followExpiringCollection(1, true); expiryCount != 0 {
			t.Errorf("expiry_count=%d, expected 0", expiryCount)
		}
		f.requireIDs(f.advanceHalves(), "kept")
	})
}

func TestStandbyOfARootViewLogsOneExpiryPerExpiryTime(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		if expiryCount := f.followExpiringCollection(0, false); expiryCount != 1 {
			t.Errorf("expiry_count=%d, expected 1", expiryCount)
		}
		f.requireIDs(table.Group{f.synchronizeRoot().Table}, "kept")
	})
}

// advancedLog has a follower that calls beforeRead first.
type advancedLog struct {
	*switchedLog
	beforeRead func()
}

func (l *advancedLog) ReadFollower(
	ctx context.Context, address statemachine.Address, body []byte, _ statemachine.FollowerOptions,
) ([]byte, error) {
	l.beforeRead()
	return l.Read(ctx, address, body)
}

func TestViewTakesNoRecordBeyondItsBarrierFromAFollower(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		f.insertExpiring("kept", time.Hour)
		log, config := &advancedLog{&f.log, func() { f.insertExpiring("expired", -time.Minute) }}, f.cache.config
		config.Shards, config.HasLocalFollower = shardclient.NewClient(log), func(collection.ID) bool { return true }
		f.cache = NewCache(config)
		t.Cleanup(f.cache.Close)
		f.requireIDs(table.Group{f.synchronizeRoot().Table}, "kept")
	})
}

// delayedPageLog delays each page after the first one of a barrier by a second.
type delayedPageLog struct{ *switchedLog }

func (l delayedPageLog) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	time.Sleep(time.Second)
	return l.switchedLog.ReadBulkHint(ctx, address, body)
}

func TestReadBesideTheNextBarrierSeesNoExpiredRecord(t *testing.T) {
	checkReadBetweenPages(t, -time.Minute, table.ErrOffsetNotRetained)
}

func TestReadBesideTheNextBarrierSeesAnUnexpiredRecord(t *testing.T) {
	checkReadBetweenPages(t, time.Hour, nil)
}

// checkReadBetweenPages reads a table while a barrier has folded only its first page, which has a record with lifetime.
func checkReadBetweenPages(t *testing.T, lifetime time.Duration, expectedErr error) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		config := f.cache.config
		config.Shards = shardclient.NewClient(delayedPageLog{&f.log})
		f.cache = NewCache(config)
		t.Cleanup(f.cache.Close)
		f.insertExpiring("first", time.Hour)
		tables := table.Group{f.synchronizeRoot().Table}
		f.insertExpiringDocument("large", make([]byte, firstPageBytes), lifetime)
		f.insertExpiring("last", time.Hour)
		barrierDone := make(chan struct{})
		go func() {
			defer close(barrierDone)
			f.synchronizeRoot()
		}()
		time.Sleep(500 * time.Millisecond)
		synctest.Wait()
		if rowCount := tables[0].GetRowCount(); rowCount != 2 {
			t.Errorf("row_count=%d, expected 2 after the first page", rowCount)
		}
		if _, err := tables.Get(t.Context(), &table.GetRequest{Limit: table.NoLimit}); !errors.Is(err, expectedErr) {
			t.Errorf("lifetime=%v: error=%v between the pages, expected %v", lifetime, err, expectedErr)
		}
		if <-barrierDone; expectedErr != nil {
			f.requireIDs(tables, "first", "last")
		}
	})
}

package table_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// requireAllocationBelow covers the whole process, so its callers are not parallel.
func requireAllocationBelow(t *testing.T, maxBytes uint64, run func()) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > maxBytes {
		t.Errorf("allocated_bytes=%d, expected at most %d", allocatedBytes, maxBytes)
	}
}

func makeOperand(id string, fields ...record.Field) record.Record {
	return record.Record{ID: []byte(id), Metadata: record.AppendMetadata(nil, fields)}
}

func loadOneRow(t *testing.T, dimension int) *table.Table {
	rows := newStoredCollection().loadTable(t)
	applyAtEnd(t, rows, appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte("a"), Vector: make([]float32, dimension)}))
	return rows
}

func TestRepeatedUpdatesDoNotCopyASmallRowEachTime(t *testing.T) {
	const dimension, updateCount = 1000, 20_000
	rows, update := loadOneRow(t, dimension), makeOperand("a", record.Field{Key: []byte("n"), Value: makeInt(1)})
	batch := appendBatch(nil, record.OperationUpdate, nil, slices.Repeat([]record.Record{update}, updateCount)...)
	requireAllocationBelow(t, updateCount*4*dimension/2, func() { applyAtEnd(t, rows, batch) })
}

func TestCombinedMetadataTakesMemoryInProportionToItsBatch(t *testing.T) {
	fields := make([]record.Field, 1000)
	for index := range fields {
		fields[index] = record.Field{Key: fmt.Append(nil, index), Value: record.AppendBoolValue(nil, true)}
	}
	rows, batch := loadOneRow(t, 1024), appendBatch(nil, record.OperationUpdate, nil, slices.Repeat([]record.Record{makeOperand("a", fields...)}, 300)...)
	requireAllocationBelow(t, 8*uint64(len(batch)), func() { applyAtEnd(t, rows, batch) })
}

func TestGrownMetadataIsNotCopied(t *testing.T) {
	const valueBytes, keyCount = 1 << 20, 40
	rows, value := loadOneRow(t, 1), makeString(strings.Repeat("x", valueBytes))
	updateKey := func(key string, value record.Value) {
		applyAtEnd(t, rows, appendBatch(nil, record.OperationUpdate, nil, makeOperand("a", record.Field{Key: []byte(key), Value: value})))
	}
	for index := range keyCount {
		updateKey(fmt.Sprint("key", index), value)
	}
	requireAllocationBelow(t, 4*valueBytes, func() {
		for index := range 20 {
			updateKey("n", makeInt(index))
			if rowCount := countRows(t, rows, table.Selector{Filter: filter.NewEquals([]byte("n"), makeInt(index))}); rowCount != 1 {
				t.Fatalf("n=%d: row_count=%d, expected 1", index, rowCount)
			}
		}
		request := table.GetRequest{Limit: 1, Include: table.IncludeMetadata, MaxResultBytes: valueBytes}
		if _, err := rows.Get(t.Context(), &request); errcode.GetCode(err) != errcode.TooLarge {
			t.Errorf("err=%v, expected TooLarge", err)
		}
	})
}

// generateCollidingIDs returns IDs of two XXH64 stripes. The second stripe resets the only lane in which the first ones differ.
func generateCollidingIDs(t *testing.T, count int) (ids [][]byte) {
	const prime1, prime2, inversePrime2 = 11400714785074694791, 14029467366897019727, 839798700976720815
	for number := range uint64(count) {
		id := make([]byte, 64)
		binary.LittleEndian.PutUint64(id[16:], number)
		binary.LittleEndian.PutUint64(id[48:], -bits.RotateLeft64(number*prime2, 31)*prime1*inversePrime2)
		ids = append(ids, id)
	}
	if collection.HashRecordID(ids[0]) != collection.HashRecordID(ids[count-1]) {
		t.Fatal("the generated IDs have different hashes")
	}
	return ids
}

// The quadratic cost was several hundred times that of ordinary IDs, so the limit leaves room for a busy machine.
func TestCollidingIDsCostAboutAsMuchAsOthers(t *testing.T) {
	const idCount = 20_000
	measureDuration := func(ids [][]byte) time.Duration {
		records := make([]record.Record, len(ids))
		for index, id := range ids {
			records[index] = record.Record{ID: id, Vector: []float32{1}}
		}
		startTime, stored := time.Now(), newStoredCollection()
		stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records[:idCount*3/4]...))
		batches := appendBatch(nil, record.OperationUpsert, nil, records[idCount/2:]...)
		stored.flushIndexed(t, appendBatch(batches, record.OperationDelete, nil, records[:idCount/4]...))
		rows := stored.loadTable(t)
		for _, selector := range []table.Selector{{}, {IDs: ids}, {IDs: ids[idCount/4:]}} {
			if rowCount := countRows(t, rows, selector); rowCount != idCount*3/4 {
				t.Errorf("id_count=%d: row_count=%d, expected %d", len(selector.IDs), rowCount, idCount*3/4)
			}
		}
		return time.Since(startTime)
	}
	collidingIDs, ordinaryIDs := generateCollidingIDs(t, idCount), make([][]byte, idCount)
	for index, id := range collidingIDs {
		ordinaryIDs[index] = bytes.Repeat(id[:32], 2)
	}
	if ordinary, colliding := measureDuration(ordinaryIDs), measureDuration(collidingIDs); colliding > 30*ordinary+3*time.Second {
		t.Errorf("colliding IDs took %v, and ordinary IDs %v", colliding, ordinary)
	}
}

// Integers above 2^62 share a sort key in groups of 1,024, as do strings with one hash.
func TestPostingsWithOneSortKeyAreConfirmedOnce(t *testing.T) {
	const rowCount = 5000
	records, values := make([]record.Record, rowCount), make([]record.Value, rowCount)
	for index := range records {
		values[index] = makeInt(1<<62 + index)
		records[index] = makeOperand(fmt.Sprint(index), record.Field{Key: []byte("n"), Value: values[index]})
		records[index].Vector = []float32{1}
	}
	stored := newStoredCollection()
	stored.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, records...))
	rows, selector := stored.loadTable(t), table.Selector{Filter: filter.NewEquals([]byte("n"), values[1:]...)}
	requireAllocationBelow(t, rowCount<<10, func() {
		if matchCount := countRows(t, rows, selector); matchCount != rowCount-1 {
			t.Errorf("match_count=%d, expected %d", matchCount, rowCount-1)
		}
	})
}

func TestResultHoldsTheOnlyCopyOfGrownMetadata(t *testing.T) {
	const valueBytes, keyCount = 1 << 20, 8
	rows, fields := loadOneRow(t, 1), make([]record.Field, keyCount)
	for index := range fields {
		fields[index] = record.Field{Key: fmt.Append(nil, "key", index), Value: makeString(strings.Repeat("x", valueBytes))}
		applyAtEnd(t, rows, appendBatch(nil, record.OperationUpdate, nil, makeOperand("a", fields[index])))
	}
	expected := record.AppendMetadata(nil, fields)
	requireAllocationBelow(t, (keyCount+2)*valueBytes, func() {
		result, err := rows.Get(t.Context(), &table.GetRequest{Limit: 1, Include: table.IncludeMetadata})
		if err != nil || !bytes.HasSuffix(result, expected) {
			t.Errorf("err=%v result_bytes=%d, expected a row with the merged metadata of %d bytes", err, len(result), len(expected))
		}
	})
}

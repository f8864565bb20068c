package record_test

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func createMetadata(values map[string]record.Value) record.Metadata {
	var fields []record.Field
	for key, value := range values {
		fields = append(fields, record.Field{Key: []byte(key), Value: value})
	}
	return record.AppendMetadata(nil, fields)
}

func createBatch(records []record.Record) []byte {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index := range records {
		builder.AddRecord(&records[index])
	}
	return builder.FinishBatch()
}

func TestMergeKeepsAbsentFieldsAndRemovesNullKeys(t *testing.T) {
	one, two, null := record.AppendIntValue(nil, 1), record.AppendFloatValue(nil, 2), record.AppendNullValue(nil)
	current := record.Record{
		ID: []byte("a"), Vector: []float32{1}, Document: []byte("old"), URI: []byte("uri"),
		Metadata: createMetadata(map[string]record.Value{"kept": one, "replaced": one, "removed": one}),
	}
	operand := record.Record{
		ID: []byte("a"), Document: []byte{},
		Metadata: createMetadata(map[string]record.Value{"added": two, "replaced": two, "removed": null, "unknown": null}),
	}
	expected := record.Record{
		ID: []byte("a"), Vector: []float32{1}, Document: []byte{}, URI: []byte("uri"),
		Metadata: createMetadata(map[string]record.Value{"added": two, "kept": one, "replaced": two}),
	}
	if merged := record.MergeRecord(&current, &operand, nil); !reflect.DeepEqual(merged, expected) {
		t.Fatalf("merged record is %+v, expected %+v", merged, expected)
	}
	operand.Metadata = createMetadata(map[string]record.Value{"removed": null})
	if merged := record.MergeRecord(&record.Record{}, &operand, nil); merged.Metadata != nil {
		t.Fatalf("an insert kept a null value: %v", merged.Metadata)
	}
}

func TestFilteredBatchesPartitionRecordsAndKeepIndexes(t *testing.T) {
	var records []record.Record
	for index := range 50 {
		records = append(records, record.Record{ID: fmt.Append(nil, index), Vector: []float32{float32(index), 1}, Document: []byte{}})
	}
	seenCount := 0
	for prefix := range uint32(4) {
		hashes := collection.HashRange{Prefix: prefix, Bits: 2}
		filtered, err := record.FilterBatches(nil, createBatch(records), hashes)
		if err != nil {
			t.Fatal(err)
		}
		batch, remaining, err := record.ReadBatch(filtered)
		if err != nil || len(remaining) != 0 || batch.GetOffsetCount() != 50 || batch.Dimension != 2 {
			t.Fatalf("filtered batch is %+v, error %v", batch, err)
		}
		for index, decoded := range batch.IterateRecords() {
			if seenCount++; !reflect.DeepEqual(decoded, records[index]) || !hashes.ContainsHash(collection.HashRecordID(decoded.ID)) {
				t.Fatalf("record %d of prefix %d is %+v", index, prefix, decoded)
			}
		}
	}
	if seenCount != len(records) {
		t.Fatalf("partitions hold %d of %d records", seenCount, len(records))
	}
}

func FuzzReadBatch(f *testing.F) {
	valid := createBatch([]record.Record{{ID: []byte("a"), Vector: []float32{1}, Metadata: createMetadata(map[string]record.Value{"k": record.AppendBoolValue(nil, true)})}})
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, remaining, err := record.ReadBatch(data)
		if err != nil {
			if errcode.GetCode(err) != errcode.Corruption {
				t.Fatalf("error %v is not classified as corruption", err)
			}
			return
		}
		if len(remaining) >= len(data) || !bytes.HasSuffix(data, remaining) {
			t.Fatalf("%d of %d bytes remain", len(remaining), len(data))
		}
		for _, decoded := range batch.IterateRecords() {
			record.MergeRecord(&decoded, &decoded, nil)
		}
	})
}

func TestIndexedBatchesAgreeWithFilteredBatches(t *testing.T) {
	var data []byte
	for _, recordCount := range []int{40, 1} {
		builder := record.StartBatch(data, record.OperationUpsert, nil)
		for index := range recordCount {
			builder.AddRecord(&record.Record{ID: fmt.Append(nil, "id", index), Vector: []float32{float32(index)}})
		}
		data = builder.FinishBatch()
	}
	batches, err := record.IndexBatches(data)
	if err != nil || len(batches) != 2 {
		t.Fatalf("batch_count=%d, error=%v, expected 2 batches", len(batches), err)
	}
	for _, indexed := range batches {
		for prefix := range uint32(4) {
			hashes := collection.HashRange{Prefix: prefix, Bits: 2}
			filtered, _ := record.FilterBatches(nil, indexed.Data, hashes)
			expected, _, _ := record.ReadBatch(filtered)
			if !reflect.DeepEqual(maps.Collect(indexed.IterateRange(hashes)), maps.Collect(expected.IterateRecords())) {
				t.Errorf("prefix=%d: the records differ from those of the filtered batch", prefix)
			}
		}
		expected, _ := record.SelectRecords(nil, indexed.Data, func(uint64) bool { return false })
		if removed, err := record.RemoveRecords(nil, indexed.Data); err != nil || !bytes.Equal(removed, expected) {
			t.Errorf("RemoveRecords returned %x and error=%v, expected %x", removed, err, expected)
		}
	}
}

func TestSplitBatchEqualsFilterBatches(t *testing.T) {
	builder := record.StartBatch(nil, record.OperationUpsert, nil)
	for index := range 40 {
		builder.AddRecord(&record.Record{ID: fmt.Append(nil, "id", index), Vector: []float32{float32(index)}})
	}
	batch := builder.FinishBatch()
	for _, bits := range []uint8{0, 1, 3, 7} {
		partitions, err := record.SplitBatch(batch, bits)
		if err != nil || len(partitions) != 1<<bits {
			t.Fatalf("bits=%d: %d partitions, error = %v", bits, len(partitions), err)
		}
		for prefix, partition := range partitions {
			if expected, _ := record.FilterBatches(nil, batch, collection.HashRange{Prefix: uint32(prefix), Bits: bits}); !bytes.Equal(partition, expected) {
				t.Errorf("bits=%d, prefix=%d: the partition differs from the filtered batch", bits, prefix)
			}
		}
	}
}

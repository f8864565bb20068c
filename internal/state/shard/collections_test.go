package shard

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

func TestDelayedCreateCannotRestoreDeletedCollection(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 3)
		f.createCollection(1, "a")
		if head := f.describeCollection(reference).HeadOffset; head != 3 {
			f.Fatalf("head_offset=%d after a repeated create, expected 3", head)
		}
		neverCreated := makeSpec(2, "a")
		f.expectCode(f.client.DeleteCollection(f.Context(), reference.ID), errcode.OK)
		f.expectCode(f.client.DeleteCollection(f.Context(), neverCreated.Reference.ID), errcode.OK)
		f.cluster.Restart()
		f.expectCode(f.client.CreateCollection(f.Context(), makeSpec(1, "a")), errcode.NotFound)
		f.expectCode(f.client.CreateCollection(f.Context(), neverCreated), errcode.NotFound)
		_, err := f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: reference})
		f.expectCode(err, errcode.NotFound)
	})
}

func TestOtherTenantOrDatabaseSeesNoCollection(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		id := f.createCollection(1, "a").ID
		for _, reference := range []collection.Reference{{Tenant: "b", Database: "database", ID: id}, {Tenant: "a", Database: "other", ID: id}} {
			_, err := f.client.Append(f.Context(), reference, makeBatch(record.OperationAdd, 1, 2))
			f.expectCode(err, errcode.NotFound)
			_, err = f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: reference})
			f.expectCode(err, errcode.NotFound)
			if f.describeCollection(reference).Exists {
				f.Fatalf("reference=%+v exists", reference)
			}
		}
	})
}

func TestFirstVectorFixesDimension(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		_, err := f.client.Append(f.Context(), reference, makeBatch(record.OperationDelete, 1, 0))
		f.expectCode(err, errcode.OK)
		f.appendRecords(reference, 1)
		f.cluster.Restart()
		_, err = f.client.Append(f.Context(), reference, makeBatch(record.OperationAdd, 1, 3))
		f.expectCode(err, errcode.InvalidArgument)
		for _, phrase := range []string{"Collection expecting embedding with dimension of 2, got 3", "dimension mismatch"} {
			if !strings.Contains(err.Error(), phrase) {
				f.Fatalf("error=%q lacks %q", err, phrase)
			}
		}
		if description := f.describeCollection(reference); description.HeadOffset != 2 || description.Dimension != 2 {
			f.Fatalf("description=%+v, expected head offset 2 and dimension 2", description)
		}
	})
}

func TestDeleteDatabaseHidesAtOnceAndRemovesIncrementally(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		for number := 1; number <= 2*maxMaintenanceRemovals+10; number++ {
			f.appendRecords(f.createCollection(number, "a"), 1)
		}
		other := f.createCollection(1_000_000, "b")
		f.expectCode(f.client.DeleteDatabase(f.Context(), makeSpec(1, "a").DatabaseID), errcode.OK)
		f.cluster.Restart()
		page, err := f.client.ScanCollections(f.Context(), 1, collection.ID{}, 10)
		if err != nil || len(page) != 1 || page[0].Reference != other {
			f.Fatalf("page=%+v, error=%v, expected only the other tenant's collection", page, err)
		}
		time.Sleep(time.Second)
		f.cluster.Restart()
		f.expectCode(f.client.CreateCollection(f.Context(), makeSpec(2_000_000, "a")), errcode.NotFound)
		usage, err := f.client.GetTenantUsage(f.Context(), "a")
		if expected := (shardproto.Usage{RecordsWritten: 2*maxMaintenanceRemovals + 10}); err != nil || usage != expected {
			f.Fatalf("usage=%+v, error=%v, expected %+v", usage, err, expected)
		}
		if f.cluster.Truncate(); f.cluster.GetEntryCount() != 0 {
			f.Fatalf("the deleted database retains entry_count=%d", f.cluster.GetEntryCount())
		}
	})
}

func TestScanVisitsEveryCollectionOnce(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		for _, number := range []int{5, 3, 1, 4, 2} {
			f.createCollection(number, "a")
		}
		var after collection.ID
		var numbers []byte
		for range 4 {
			page, err := f.client.ScanCollections(f.Context(), 1, after, 2)
			f.expectCode(err, errcode.OK)
			for _, info := range page {
				after = info.Reference.ID
				numbers = append(numbers, after[15])
			}
		}
		if !bytes.Equal(numbers, []byte{1, 2, 3, 4, 5}) {
			f.Fatalf("numbers=%v, expected 1 to 5", numbers)
		}
	})
}

func TestReadTailPagesAndFilters(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		for range 3 {
			f.appendRecords(reference, 10)
		}
		f.cluster.Restart()
		batch := makeBatch(record.OperationUpsert, 10, 2)
		hashes := collection.HashRange{Prefix: 1, Bits: 1}
		filtered, _ := record.FilterBatches(nil, batch, hashes)
		for _, test := range []struct {
			request  shardproto.TailRequest
			expected []byte
			end      collection.Offset
		}{
			{shardproto.TailRequest{}, slices.Repeat(batch, 3), 30},
			{shardproto.TailRequest{Cursor: 30}, nil, 30},
			{shardproto.TailRequest{Cursor: 10, MaxBytes: 1}, batch, 20},
			{shardproto.TailRequest{EndOffset: 20}, slices.Repeat(batch, 2), 20},
			{shardproto.TailRequest{Cursor: 20, EndOffset: 10}, nil, 20},
			{shardproto.TailRequest{Cursor: 10, OmitBatches: true}, nil, 10},
			{shardproto.TailRequest{Cursor: 10, Hashes: hashes}, slices.Repeat(filtered, 2), 30},
		} {
			test.request.Reference = reference
			tail := f.readTail(test.request)
			if expected := (collection.OffsetRange{Start: test.request.Cursor, End: test.end}); tail.Offsets != expected ||
				tail.HeadOffset != 30 || tail.IsReset || !bytes.Equal(tail.Batches, test.expected) {
				f.Fatalf("request=%+v: offsets=%+v with %d bytes, expected %+v with %d", test.request, tail.Offsets, len(tail.Batches), expected, len(test.expected))
			}
		}
		_, err := f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: reference, Cursor: 5})
		f.expectCode(err, errcode.InvalidArgument)
		_, err = f.client.ReadTail(f.Context(), shardproto.TailRequest{Reference: reference, Cursor: 31})
		f.expectCode(err, errcode.Unavailable)
	})
}

// A read below the start of the log must never return later records as if they followed the cursor.
func TestReadBelowTruncationResetsToManifest(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reference := f.createCollection(1, "a")
		f.appendRecords(reference, 2)
		f.appendRecords(reference, 2)
		time.Sleep(time.Minute)
		f.commitJob(f.requireJob(shardproto.ClassFlush))
		f.appendRecords(reference, 2)
		request := shardproto.TailRequest{Reference: reference, Cursor: 2, KnownVersion: 2}
		if tail := f.readTail(request); tail.IsReset || tail.Manifest != nil || tail.Offsets != (collection.OffsetRange{Start: 2, End: 6}) {
			f.Fatalf("tail=%+v, expected the compacted batch from the log", tail)
		}
		f.cluster.Truncate()
		for range 2 { // Before and after maintenance frees the locations.
			tail := f.readTail(request)
			if !tail.IsReset || tail.Manifest.CompactedOffset != 4 || len(tail.Manifest.Segments) != 1 || tail.Offsets != (collection.OffsetRange{Start: 4, End: 6}) {
				f.Fatalf("tail=%+v, expected a reset to offset 4", tail)
			}
			time.Sleep(time.Second)
		}
	})
}

package view

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func containsBytes(directory string, marker []byte) (isFound bool) {
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path)
		isFound = isFound || bytes.Contains(data, marker)
		return nil
	})
	return isFound
}

func TestDeletedRecordLeavesTheDiskCachesOfAnIdleCollection(t *testing.T) {
	for name, deleteRecord := range map[string]func(*fixture, []byte){
		"record": func(f *fixture, id []byte) { f.appendRecords(record.OperationDelete, record.Record{ID: id}) },
		"collection": func(f *fixture, _ []byte) {
			f.requireNoError(f.shards.DeleteCollection(f.t.Context(), f.reference.ID))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCacheTest(t, 0, func(t *testing.T, f *fixture) {
				deleted := f.insertMappedSegment()[0]
				f.synchronizeRoot()
				time.Sleep(time.Second)
				marker := deleted.Document[:26]
				if !containsBytes(f.cacheDirectory, marker) {
					t.Fatal("the disk cache lacks the record before its deletion")
				}
				deleteRecord(f, deleted.ID)
				time.Sleep(testShardConfig.PurgeAge)
				for _, directory := range []string{f.cacheDirectory, f.compactorDirectory} {
					if containsBytes(directory, marker) {
						t.Errorf("directory=%s holds the deleted record after purge_age=%v", directory, testShardConfig.PurgeAge)
					}
				}
			})
		})
	}
}

func TestEvictionKeepsPinnedAndRepeatedlyQueriedViews(t *testing.T) {
	const budgetBytes = 20 * viewOverheadBytes
	runCacheTest(t, budgetBytes, func(t *testing.T, f *fixture) {
		makeKey := func(number byte) Key { return Key{Collection: collection.Reference{ID: collection.ID{number}}} }
		queryView := func(number byte) {
			view, _ := f.cache.AcquireQueriedView(makeKey(number), time.Now())
			view.Release()
		}
		defer f.cache.AcquireView(makeKey(0)).Release()
		queryView(1)
		for number := range byte(200) {
			queryView(1 + number)
		}
		for number, isExpected := range []bool{true, true, false} {
			if _, isResident := f.cache.GetBarrierTime(makeKey(byte(number))); isResident != isExpected {
				t.Errorf("view %d: is_resident = %v, expected %v", number, isResident, isExpected)
			}
		}
		if usedBytes := f.cache.GetUsage().MemoryBytes; usedBytes > budgetBytes {
			t.Errorf("memory_bytes = %d, expected at most %d", usedBytes, budgetBytes)
		}
	})
}

func TestKeyOfAnotherTenantGetsNoTableAndLeavesNoView(t *testing.T) {
	runCacheTest(t, 0, func(t *testing.T, f *fixture) {
		f.insertIDs("a")
		f.synchronizeRoot()
		key := Key{Collection: f.reference}
		key.Collection.Tenant = "other"
		view := f.cache.AcquireView(key)
		defer view.Release()
		if state, err := view.Synchronize(t.Context()); errcode.GetCode(err) != errcode.NotFound || state.Table != nil {
			t.Errorf("error = %v, expected NotFound and no table", err)
		}
		if viewCount := f.cache.GetUsage().ViewCount; viewCount != 1 {
			t.Errorf("view_count = %d, expected 1", viewCount)
		}
	})
}

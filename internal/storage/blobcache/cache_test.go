package blobcache_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var object = collection.ObjectID{Epoch: 7, Shard: 3, Sequence: 1}

type fixture struct {
	*testing.T
	config   blobcache.Config
	cache    *blobcache.Cache
	blob     []byte
	getCount atomic.Int64
	// firstGetDelay delays the first GET, and getDelay every GET.
	firstGetDelay time.Duration
	getDelay      atomic.Int64
}

func createFixture(t *testing.T, capacityBytes int64) *fixture {
	store := objectstore.NewMemory()
	f := &fixture{T: t, blob: make([]byte, 10<<20), config: blobcache.Config{Directory: t.TempDir(), CapacityBytes: capacityBytes, Store: store}}
	_, _ = rand.Read(f.blob)
	writer := objectstore.NewBlobWriter(t.Context(), store, object.FormatKey())
	_, err := writer.Write(f.blob)
	f.requireSuccess(errors.Join(err, writer.Close()))
	store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
		delay := time.Millisecond + time.Duration(f.getDelay.Load())
		if f.getCount.Add(1) == 1 {
			delay += f.firstGetDelay
		}
		select {
		case <-time.After(delay):
			return execute()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	f.reopenCache()
	t.Cleanup(func() { f.requireSuccess(f.cache.Close()) })
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) reopenCache() {
	if f.cache != nil {
		f.requireSuccess(f.cache.Close())
	}
	var err error
	f.cache, err = blobcache.Open(f.config)
	f.requireSuccess(err)
}

func (f *fixture) readRange(position, length int64) {
	expected := f.blob[position:][:length]
	data, err := f.cache.ReadRange(f.Context(), object, position, length, func(data []byte) error {
		if !bytes.Equal(data, expected) {
			return errors.New("checksum mismatch")
		}
		return nil
	})
	if err != nil || !bytes.Equal(data, expected) {
		f.Errorf("range at position=%d is wrong: %v", position, err)
	}
}

func (f *fixture) requireGetCount(expected int64) {
	f.Helper()
	if count := f.getCount.Load(); count != expected {
		f.Fatalf("object store received %d GETs, expected %d", count, expected)
	}
}

func (f *fixture) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(f.config.Directory, "*", pattern))
	f.requireSuccess(err)
	return paths
}

func TestRangeIsFetchedOnceAndRepairedAfterDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		var readers sync.WaitGroup
		for range 20 {
			readers.Go(func() { f.readRange(100, 5000) })
		}
		readers.Wait()
		f.reopenCache()
		f.readRange(100, 5000)
		f.requireGetCount(1)
		f.requireSuccess(os.WriteFile(f.listFiles("*.ranges")[0], make([]byte, 5000), 0o600))
		f.readRange(100, 5000)
		f.readRange(100, 5000)
		f.requireGetCount(2)
	})
}

func TestSlowRequestIsHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		f.firstGetDelay = 5 * time.Second
		start := time.Now()
		f.readRange(0, 100)
		if elapsed := time.Since(start); elapsed > 100*time.Millisecond {
			t.Fatalf("read took %s of virtual time", elapsed)
		}
		f.requireGetCount(2)
	})
}

func TestOverloadedStoreGetsNoHedgesUntilItRecovers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		f.getDelay.Store(int64(time.Second))
		const readCount = 200
		var readers sync.WaitGroup
		for index := range int64(readCount) {
			readers.Go(func() { f.readRange(100*index, 100) })
			time.Sleep(5 * time.Millisecond)
		}
		readers.Wait()
		if hedgeCount := f.getCount.Swap(0) - readCount; hedgeCount > readCount/10 {
			t.Fatalf("hedge_count=%d, expected at most %d", hedgeCount, readCount/10)
		}
		time.Sleep(time.Minute)
		f.getDelay.Store(0)
		f.firstGetDelay = 20 * time.Second
		f.readRange(1<<20, 100)
		f.requireGetCount(2)
	})
}

func TestFillPausesForAWholeBurstOfLoads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		f.getDelay.Store(int64(8 * time.Second))
		var requests sync.WaitGroup
		requests.Go(func() { f.readRange(0, 2<<20) })
		time.Sleep(time.Second)
		loadGetCount := f.getCount.Load()
		requests.Go(func() {
			if err := f.cache.FetchFile(f.cache.WithPacing(t.Context()), object, 4<<20, 1<<20); err != nil {
				t.Error(err)
			}
		})
		defer requests.Wait()
		time.Sleep(6 * time.Second)
		f.requireGetCount(loadGetCount)
	})
}

func TestEvictionKeepsUsedRangeAndDeletionRemovesAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 1<<20)
		for index := range int64(500) {
			f.readRange(index*10_000, 10_000)
			f.readRange(0, 10_000)
		}
		f.requireGetCount(500)
		if usedBytes, capacityBytes := f.cache.GetUsage(); usedBytes > capacityBytes || f.cache.ContainsRange(object, 10_000, 10_000) {
			t.Fatalf("nothing was evicted: used_bytes=%d", usedBytes)
		}
		f.cache.RemoveObject(object)
		f.readRange(0, 10_000)
		if paths := f.listFiles("*"); len(paths) != 0 {
			t.Fatalf("files remain after RemoveObject: %v", paths)
		}
	})
}

func TestFileFetchesLazilySurvivesReopeningAndIsPinned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const position, length = 1000, 9<<20 + 17
		f := createFixture(t, 12<<20)
		file, err := f.cache.OpenFile(object, position, length)
		f.requireSuccess(err)
		f.requireSuccess(file.FetchRange(t.Context(), 3<<20, 100))
		f.requireGetCount(1)
		f.requireSuccess(errors.Join(file.FetchAll(t.Context()), file.Close()))
		getCount := f.getCount.Load()

		f.reopenCache()
		file, err = f.cache.OpenFile(object, position, length)
		f.requireSuccess(err)
		file.DiscardRange(length-1, 1)
		f.requireSuccess(file.FetchAll(t.Context()))
		f.requireGetCount(getCount + 1)

		other, err := f.cache.OpenFile(object, 0, length)
		f.requireSuccess(err)
		if err := other.FetchAll(t.Context()); errcode.GetCode(err) != errcode.Overloaded {
			t.Fatalf("fetch beyond the capacity returned %v", err)
		}
		if !bytes.Equal(file.GetBytes(), f.blob[position:][:length]) {
			t.Fatal("mapped bytes differ from the blob")
		}
		f.requireSuccess(file.Close())
		f.requireSuccess(errors.Join(other.FetchAll(t.Context()), other.Close()))
	})
}

func TestSparseFilesDoNotPreventDownloads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 12<<20)
		sparse, err := f.cache.OpenFile(object, 0, 9<<20)
		f.requireSuccess(err)
		file, err := f.cache.OpenFile(object, 1000, 9<<20)
		f.requireSuccess(err)
		if err := file.FetchAll(t.Context()); !errors.Is(err, blobcache.ErrFull) {
			t.Fatalf("error=%v beside a file that may be fetched whole, expected %v", err, blobcache.ErrFull)
		}
		sparse.MarkSparse()
		f.requireSuccess(errors.Join(file.FetchAll(t.Context()), file.Close(), sparse.Close()))
	})
}

func TestSparseFileLeavesAFullCacheWhenItIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 10<<20)
		file, err := f.cache.OpenFile(object, 1000, 9<<20)
		f.requireSuccess(err)
		f.requireSuccess(file.FetchAll(t.Context()))
		for _, test := range []struct {
			fetchedBytes, expectedBytes int64
		}{{256 << 10, 256 << 10}, {768 << 10, 0}} {
			sparse, err := f.cache.OpenFile(object, 0, 9<<20)
			f.requireSuccess(err)
			sparse.MarkSparse()
			f.requireSuccess(sparse.FetchRange(t.Context(), 0, test.fetchedBytes))
			shouldClose := f.cache.ShouldCloseSparseFiles()
			f.requireSuccess(sparse.Close())
			if usedBytes, _ := f.cache.GetUsage(); usedBytes != 9<<20+test.expectedBytes || shouldClose != (test.expectedBytes == 0) {
				t.Errorf("%+v: used_bytes=%d, should_close=%t", test, usedBytes, shouldClose)
			}
		}
		f.requireSuccess(file.Close())
	})
}

func TestRunIsFetchedOnceAndRemovedSegmentsAreErased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		var run collection.SegmentRun
		for index := range uint64(4) {
			run = append(run, collection.Segment{Object: object, Position: 100 + index*10_000, Length: 10_000 - index})
		}
		f.requireSuccess(f.cache.FetchRun(t.Context(), run, func(*collection.Segment, []byte) error { return nil }))
		f.cache.RemoveSegments(run[:1])
		f.reopenCache()
		sweep := f.cache.BeginSweep(object.Shard)
		sweep.KeepSegment(&run[1])
		sweep.KeepSegment(&run[3])
		sweep.FinishSweep()
		stored, err := os.ReadFile(f.listFiles("*.ranges")[0])
		f.requireSuccess(err)
		for index, entry := range run {
			position, length, isExpected := int64(entry.Position), int64(entry.Length), index%2 == 1
			for _, part := range [][]byte{f.blob[position:][:16], f.blob[position+length-16:][:16]} {
				if bytes.Contains(stored, part) != isExpected || f.cache.ContainsRange(object, position, length) != isExpected {
					t.Errorf("presence of segment %d is not %t", index, isExpected)
				}
			}
			if isExpected {
				f.readRange(position, length)
			}
		}
		f.requireGetCount(1)
	})
}

func TestSecondaryCopiesAreEvictedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 1 << 20
		f := createFixture(t, 4*length+length/2)
		f.readRange(0, length)
		f.readRange(length, length)
		f.readRange(2*length, length)
		f.requireSuccess(f.cache.FetchFile(t.Context(), object, 3*length, length))
		f.cache.SetSecondary(object, length, length, true)
		f.cache.SetSecondary(object, length, length, false)
		f.cache.SetSecondary(object, 2*length, length, true)
		f.cache.SetSecondary(object, 3*length, length, true)
		if occupancy := f.cache.GetOccupancy(); occupancy.PrimaryBytes/length != 2 || occupancy.OpenSecondaryBytes != 0 {
			t.Fatalf("occupancy = %+v, expected two primary ranges", occupancy)
		}
		f.readRange(4*length, length)
		f.readRange(5*length, length)
		for index, isExpected := range []bool{true, true, false, false, true, true} {
			if f.cache.ContainsRange(object, int64(index)*length, length) != isExpected {
				t.Errorf("presence of segment %d is not %t", index, isExpected)
			}
		}
		if usedBytes, _ := f.cache.GetUsage(); f.cache.GetOccupancy().PrimaryBytes != usedBytes {
			t.Errorf("occupancy = %+v, expected used_bytes=%d as primary", f.cache.GetOccupancy(), usedBytes)
		}
	})
}

func TestRowCostsOneBlockAndDownloadReadsAcrossIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		file, err := f.cache.OpenFile(object, 0, 8<<20)
		f.requireSuccess(err)
		for index := range int64(64) {
			f.requireSuccess(file.FetchRange(t.Context(), index<<17, 1536))
		}
		if usedBytes, _ := f.cache.GetUsage(); usedBytes != 64*16<<10 {
			t.Fatalf("used_bytes=%d for 64 rows, expected 16 KiB each", usedBytes)
		}
		f.requireSuccess(file.FetchAll(t.Context()))
		if f.requireGetCount(64 + 2); !bytes.Equal(file.GetBytes(), f.blob[:8<<20]) {
			t.Fatal("mapped bytes differ from the blob")
		}
		f.requireSuccess(file.Close())
	})
}

func TestDownloadPausesForALoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createFixture(t, 0)
		f.firstGetDelay = 500 * time.Millisecond
		file, err := f.cache.OpenFile(object, 0, 8<<20)
		f.requireSuccess(err)
		var fetches errgroup.Group
		fetches.Go(func() error { return file.FetchRange(t.Context(), 0, 4<<20) })
		synctest.Wait()
		fetches.Go(func() error { return file.FetchAll(t.Context()) })
		time.Sleep(f.firstGetDelay)
		f.requireGetCount(1)
		f.requireSuccess(errors.Join(fetches.Wait(), file.Close()))
		f.requireGetCount(2)
	})
}

func TestBlobCopyStoresExactlyTheEndedSegments(t *testing.T) {
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			f, random := createFixture(t, 0), mathrand.New(mathrand.NewPCG(seed, 0))
			blobCopy := f.cache.NewBlobCopy(object)
			isStored := map[[2]int64]bool{}
			for position := int64(0); position < int64(len(f.blob)); {
				length, mode := min(int64(len(f.blob))-position, 1+random.Int64N(1<<(14+random.IntN(10)))), random.IntN(5)
				if mode > 0 {
					blobCopy.BeginSegment(position)
				}
				for chunk := range slices.Chunk(f.blob[position:][:length], 1+random.IntN(1<<20)) {
					blobCopy.AppendBytes(chunk)
				}
				if mode == 1 {
					blobCopy.DiscardSegment()
				}
				blobCopy.EndSegment(length <= 3<<20)
				isStored[[2]int64{position, length}] = mode > 1
				position += length
			}
			blobCopy.Close()
			f.reopenCache()
			for key, isExpected := range isStored {
				switch position, length := key[0], key[1]; {
				case f.cache.ContainsRange(object, position, length) != isExpected:
					t.Fatalf("seed=%d: presence of range=%v is not %t", seed, key, isExpected)
				case isExpected && length <= 3<<20:
					f.readRange(position, length)
				case isExpected:
					file, err := f.cache.OpenFile(object, position, length)
					if f.requireSuccess(err); !bytes.Equal(file.GetBytes(), f.blob[position:][:length]) {
						t.Fatalf("seed=%d: range=%v differs from the blob", seed, key)
					}
					f.requireSuccess(file.Close())
				}
			}
			f.requireGetCount(0)
		})
	}
}

func TestReaderDoesNotWaitForADownloadOfItsBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length = 4 << 20
		f := createFixture(t, 0)
		f.firstGetDelay = 5 * time.Second
		file, err := f.cache.OpenFile(object, 0, length)
		f.requireSuccess(err)
		var download errgroup.Group
		download.Go(func() error { return file.FetchAll(t.Context()) })
		synctest.Wait()
		f.requireSuccess(file.FetchRange(t.Context(), 1<<20, 100))
		if f.getCount.Load() != 2 {
			t.Errorf("get_count=%d, expected the reader's own GET", f.getCount.Load())
		}
		f.requireSuccess(download.Wait())
		if usedBytes, _ := f.cache.GetUsage(); usedBytes != length || !bytes.Equal(file.GetBytes(), f.blob[:length]) {
			t.Errorf("used_bytes=%d, expected %d and the blob's bytes", usedBytes, length)
		}
		f.requireSuccess(file.Close())
	})
}

func TestCacheShrinksWhileOtherFilesFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const totalBytes, reservedBytes = 20 << 20, 2 << 20
		f := createFixture(t, 8<<20)
		var otherBytes atomic.Int64
		var opened atomic.Pointer[blobcache.Cache]
		f.config.ReadDiskSpace = func(string) (blobcache.DiskSpace, error) {
			var usedBytes int64
			if cache := opened.Load(); cache != nil {
				usedBytes, _ = cache.GetUsage()
			}
			return blobcache.DiskSpace{AvailableBytes: totalBytes - otherBytes.Load() - usedBytes, TotalBytes: totalBytes}, nil
		}
		f.reopenCache()
		opened.Store(f.cache)
		for _, otherMebibytes := range []int64{0, 12, 15, 0} {
			otherBytes.Store(otherMebibytes << 20)
			expectedBytes := min(8<<20, totalBytes-reservedBytes-otherBytes.Load())
			time.Sleep(1500 * time.Millisecond)
			idleBytes, _ := f.cache.GetUsage()
			for index := range int64(20) {
				f.readRange(index<<19, 1<<19)
			}
			if usedBytes, _ := f.cache.GetUsage(); max(idleBytes, usedBytes) > expectedBytes || usedBytes < expectedBytes-1<<20 {
				t.Fatalf("other_bytes=%d: used_bytes=%d before the reads and %d after, expected about %d", otherBytes.Load(), idleBytes, usedBytes, expectedBytes)
			}
		}
	})
}

// Opening a FIFO for writing blocks until it has a reader, like a write to a stalled disk.
func TestReaderDoesNotWaitForAStalledDisk(t *testing.T) {
	f := createFixture(t, 0)
	path := filepath.Join(f.config.Directory, "blobs-v2", "3-7-1.ranges")
	f.requireSuccess(syscall.Mkfifo(path, 0o600))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, readErr := f.cache.ReadRange(ctx, object, 0, 100, func([]byte) error { return nil })
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	f.requireSuccess(err)
	f.requireSuccess(errors.Join(readErr, f.cache.Close(), reader.Close()))
}

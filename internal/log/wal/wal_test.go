package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

const testFileBytes = 64 << 10

// openLog returns the log in the root directory of disk, and the locations of its records.
func openLog(t *testing.T, disk *waltest.Disk, onFailure func(error)) (*Log, []Location, error) {
	var locations []Location
	l, err := Open(Config{FS: disk, Directory: "/", FileBytes: testFileBytes, OnFailure: onFailure},
		func(location Location, _ []byte) error {
			locations = append(locations, location)
			return nil
		})
	if err == nil {
		t.Cleanup(l.Close)
	}
	return l, locations, err
}

func mustOpenLog(t *testing.T, disk *waltest.Disk) (*Log, []Location) {
	t.Helper()
	l, locations, err := openLog(t, disk, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	return l, locations
}

func mustSync(t *testing.T, l *Log) {
	t.Helper()
	if _, err := l.Sync(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func generateRecord(random *rand.Rand, length int) []byte {
	record := make([]byte, length)
	for i := range record {
		record[i] = byte(random.Uint32())
	}
	return record
}

func appendRecord(l *Log, record []byte) (Location, Sequence) {
	return l.Append(record[:1], record[1:])
}

func TestRangedReadsMatchRecords(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	l, _ := mustOpenLog(t, waltest.NewDisk())
	for _, length := range []int{1, 4095, 4096, 4097, 8192, 30000, 3 * testFileBytes} {
		record := generateRecord(random, length)
		location, _ := appendRecord(l, record)
		mustSync(t, l)
		for range 200 {
			start := random.IntN(length)
			end := min(length, start+random.IntN(10000))
			actual, err := l.AppendRange([]byte("x"), location, start, end-start)
			if err != nil || !bytes.Equal(actual, append([]byte("x"), record[start:end]...)) {
				t.Fatalf("record_length=%d start=%d end=%d: wrong bytes, error=%v", length, start, end, err)
			}
		}
		if _, err := l.AppendRange(nil, location, 1, length); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("read past the end: error=%v", err)
		}
	}
}

func TestRecordsAppendedDuringASyncShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		disk.SyncDelay.Store(int64(time.Second))
		l, _ := mustOpenLog(t, disk)
		for range 100 {
			appendRecord(l, []byte("record"))
			l.Flush()
			time.Sleep(time.Millisecond)
		}
		if sequence, err := l.Sync(t.Context()); sequence != 2 || err != nil {
			t.Fatalf("sequence=%d error=%v, expected 2 batches", sequence, err)
		}
	})
}

func TestPowerLossKeepsEverySyncedRecord(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { runPowerLossRounds(t, rand.New(rand.NewPCG(seed, 0))) })
		})
	}
}

func runPowerLossRounds(t *testing.T, random *rand.Rand) {
	disk := waltest.NewDisk()
	disk.SyncDelay.Store(int64(time.Millisecond))
	records, sequences := map[Location][]byte{}, map[Location]Sequence{}
	var syncedSequence Sequence
	var firstFile FileNumber
	for range 8 {
		l, locations := mustOpenLog(t, disk)
		if l.GetSyncedSequence() < syncedSequence {
			t.Fatalf("recovered sequence=%d is below synced sequence=%d", l.GetSyncedSequence(), syncedSequence)
		}
		for _, location := range locations {
			if actual, err := l.AppendRange(nil, location, 0, int(location.Length)); !bytes.Equal(actual, records[location]) {
				t.Fatalf("location=%v has wrong bytes, error=%v", location, err)
			}
		}
		for location, sequence := range sequences {
			if !slices.Contains(locations, location) {
				if sequence <= syncedSequence && location.File >= firstFile {
					t.Fatalf("synced record at location=%v is lost", location)
				}
				delete(sequences, location)
			}
		}
		for range 1 + random.IntN(300) {
			record := generateRecord(random, 1+random.IntN(1<<random.IntN(15)))
			location, sequence := appendRecord(l, record)
			records[location], sequences[location] = record, sequence
			l.Flush()
			time.Sleep(time.Duration(random.IntN(1500)) * time.Microsecond)
			if random.IntN(30) == 0 && l.GetSyncedFile() > 0 {
				firstFile = l.GetSyncedFile() - 1
				if err := l.DeleteFilesBefore(firstFile); err != nil {
					t.Fatal(err)
				}
			}
		}
		syncedSequence = l.GetSyncedSequence()
		disk = disk.CloneAfterPowerLoss(random, random.IntN(101))
	}
}

func TestBitFlipIsCorruptionOrLowersTheSequenceRange(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	disk := waltest.NewDisk()
	l, _ := mustOpenLog(t, disk)
	var locations []Location
	for range 40 {
		location, _ := appendRecord(l, generateRecord(random, 5000))
		locations = append(locations, location)
		mustSync(t, l)
	}
	paths := slices.Sorted(maps.Keys(disk.ReadFiles("/")))
	for i, location := range locations {
		// The offsets are in the batch header, the record length, the first chunk and the second chunk.
		for _, offset := range []int{-10, -4, 0, 4500} {
			damaged := disk.CloneAfterPowerLoss(nil, 0)
			damaged.FlipBit(t, paths[location.File-1], int(location.Offset)+offset)
			recovered, _, err := openLog(t, damaged, nil)
			if i == len(locations)-1 {
				if err != nil || recovered.GetSyncedSequence() != 39 {
					t.Errorf("last batch, offset=%d: error=%v, expected a torn write", offset, err)
				}
			} else if errcode.GetCode(err) != errcode.Corruption {
				t.Errorf("batch=%d offset=%d: error=%v, expected corruption", i, offset, err)
			}
		}
	}
	disk.FlipBit(t, paths[0], int(locations[0].Offset)+4500)
	if _, err := l.AppendRange(nil, locations[0], 4200, 10); errcode.GetCode(err) != errcode.Corruption {
		t.Errorf("read of a damaged chunk: error=%v", err)
	}
}

func TestFailedSyncStopsTheLog(t *testing.T) {
	disk := waltest.NewDisk()
	failures := make(chan error, 1)
	l, _, _ := openLog(t, disk, func(err error) { failures <- err })
	disk.FailsSync.Store(true)
	appendRecord(l, []byte("record"))
	l.Flush()
	if err := <-failures; !errors.Is(err, syscall.EIO) {
		t.Fatalf("failure=%v", err)
	}
	disk.FailsSync.Store(false)
	if _, err := l.Sync(t.Context()); !errors.Is(err, syscall.EIO) || l.GetSyncedSequence() != 0 {
		t.Fatalf("error=%v sequence=%d, expected no retry", err, l.GetSyncedSequence())
	}
}

func TestFullDiskDelaysWritesUntilSpaceReturns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		l, _ := mustOpenLog(t, disk)
		disk.IsFull.Store(true)
		location, _ := appendRecord(l, []byte("record"))
		l.Flush()
		time.Sleep(time.Minute)
		if !l.IsFull() || l.IsSynced(location) {
			t.Fatalf("is_full=%t is_synced=%t", l.IsFull(), l.IsSynced(location))
		}
		disk.IsFull.Store(false)
		mustSync(t, l)
		if actual, err := l.AppendRange(nil, location, 0, 6); string(actual) != "record" || l.IsFull() {
			t.Fatalf("record=%q error=%v is_full=%t", actual, err, l.IsFull())
		}
	})
}

func TestRecycledFilesLoseTheirOldRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := waltest.NewDisk()
		l, _ := mustOpenLog(t, disk)
		var location Location
		for range 50 {
			location, _ = appendRecord(l, bytes.Repeat([]byte("deleted "), 500))
			mustSync(t, l)
		}
		for range 2 { // the second round writes to a recycled file
			l.Rotate()
			appendRecord(l, []byte("retained"))
			mustSync(t, l)
			if err := l.DeleteFilesBefore(l.GetSyncedFile()); err != nil {
				t.Fatal(err)
			}
		}
		if _, err := l.AppendRange(nil, location, 0, 1); errcode.GetCode(err) != errcode.Truncated {
			t.Errorf("read of a deleted record: error=%v", err)
		}
		findPaths := func(text string) (paths []string) {
			for path, contents := range disk.ReadFiles("/") {
				if bytes.Contains(contents, []byte(text)) {
					paths = append(paths, path)
				}
			}
			return paths
		}
		if !slices.ContainsFunc(findPaths("deleted"), func(path string) bool { return strings.HasSuffix(path, ".wal") }) {
			t.Fatal("no file was recycled")
		}
		time.Sleep(2 * spareLifetime)
		if len(findPaths("deleted")) != 0 || len(findPaths("retained")) != 1 {
			t.Fatalf("deleted records are in %v, the retained one in %v", findPaths("deleted"), findPaths("retained"))
		}
	})
}

func TestOnlySmallBatchesGetAZeroedSpare(t *testing.T) {
	for batchBytes, expectsSpare := range map[int]bool{4 << 10: true, maxPreallocationBatchBytes + 1: false} {
		synctest.Test(t, func(t *testing.T) {
			l, err := Open(Config{FS: waltest.NewDisk(), Directory: "/", FileBytes: 20 << 20}, nil)
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			for range preallocationBatchCount {
				appendRecord(l, make([]byte, batchBytes))
				mustSync(t, l)
			}
			synctest.Wait()
			if spareCount := l.GetSpareCount(); (spareCount > 0) != expectsSpare {
				t.Errorf("batch_bytes=%d: spare_count=%d", batchBytes, spareCount)
			}
		})
	}
}

func FuzzRecoverBatches(f *testing.F) {
	b := &batch{sequence: 1, end: batchHeaderBytes + 11, prefixes: []byte("a"), records: []pendingRecord{{1, []byte("bc")}}}
	f.Add(encodeBatch(nil, b, 0))
	f.Fuzz(func(t *testing.T, contents []byte) {
		_ = new(Log).recoverBatches(&file{}, contents, func(location Location, _ []byte) error {
			if int(location.Offset)+getChunkedSize(int(location.Length)) > len(contents) {
				t.Errorf("location=%v exceeds file_length=%d", location, len(contents))
			}
			return nil
		})
	})
}

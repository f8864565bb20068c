package blobcache_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// BenchmarkLogSyncBesideCopies times a log's syncs while the cache stores a pack of 48 MiB per second. Run it with -benchtime 1x.
func BenchmarkLogSyncBesideCopies(b *testing.B) {
	const packBytes, logBytes, warmupDuration, measuredDuration = 48 << 20, 64 << 20, 11 * time.Second, 15 * time.Second
	data := make([]byte, 64<<10)
	cache, openErr := blobcache.Open(blobcache.Config{Directory: b.TempDir()})
	logFile, createErr := os.Create(filepath.Join(b.TempDir(), "log"))
	_, writeErr := logFile.Write(make([]byte, logBytes))
	if err := errors.Join(openErr, createErr, writeErr, logFile.Sync()); err != nil {
		b.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(b.Context(), warmupDuration+measuredDuration)
	defer cancel()
	var copies sync.WaitGroup
	var pack collection.ObjectID
	copies.Go(func() {
		clock.RunPeriodically(ctx, time.Second, func(context.Context) {
			pack.Epoch++
			blobCopy := cache.NewBlobCopy(pack)
			defer blobCopy.Close()
			for position := 0; position < packBytes; position += len(data) {
				blobCopy.BeginSegment(int64(position))
				blobCopy.AppendBytes(data)
				blobCopy.EndSegment(true)
			}
		})
	})
	time.Sleep(warmupDuration)
	var durations []time.Duration
	clock.RunPeriodically(ctx, 2*time.Millisecond, func(context.Context) {
		startTime := time.Now()
		_, err := logFile.WriteAt(data, int64(len(durations)*len(data)%logBytes))
		writeErr = errors.Join(writeErr, err, unix.Fdatasync(int(logFile.Fd())))
		durations = append(durations, time.Since(startTime))
	})
	copies.Wait()
	if err := errors.Join(writeErr, logFile.Close(), cache.Close()); err != nil {
		b.Fatal(err)
	}
	slices.Sort(durations)
	for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999} {
		b.ReportMetric(durations[len(durations)*permille/1000].Seconds()*1000, unit)
	}
}

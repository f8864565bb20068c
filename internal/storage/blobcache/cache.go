// Package blobcache keeps immutable blob ranges on a local disk, in front of the object store.
//
// The small ranges of a blob share one sparse file, and each large segment is a sparse memory-mapped
// file. Nothing is synced: the cache survives a restart, and readers verify checksums, so damage after a
// crash costs only a fetch. A range leaves the disk when it is evicted, or when the caller removes it.
package blobcache

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Defaults of Config.
const (
	DefaultCapacityBytes    = 16 << 30
	DefaultFetchConcurrency = 512
)

// maxOverflowBytes of memory, and at most the capacity, hold the blocks that readers need while open files fill the disk.
const maxOverflowBytes = 128 << 20

// ErrFull reports that nothing can be evicted.
var ErrFull = &errcode.Error{Code: errcode.Overloaded, RetryAfter: time.Second, Message: "the disk cache is too small for the segments in use; raise --disk-cache-bytes"}

// formatDirectoryName carries the version of the layout. The cache is disposable, so a new version starts empty.
const formatDirectoryName = "blobs-v2"

// Config configures a Cache.
type Config struct {
	// Directory holds the cache. If it is empty, small ranges are not cached and files are on the heap.
	Directory     string
	CapacityBytes int64
	// ReadDiskSpace, if not nil, makes the cache shrink while its file system is almost full, because a log may share it.
	ReadDiskSpace func(directory string) (DiskSpace, error)
	// FetchConcurrency limits the requests for small ranges, hedges included.
	FetchConcurrency int
	Store            objectstore.Store
	// Controller paces downloads. The default is one for this cache alone.
	Controller *overload.Controller
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// rangeKey identifies the bytes of one segment.
type rangeKey struct {
	object           collection.ObjectID
	position, length int64
}

// Cache is safe for concurrent use.
type Cache struct {
	config       Config
	directory    string
	ctx          context.Context
	cancel       context.CancelFunc
	goroutines   sync.WaitGroup
	rangeFetches singleflight.Group
	fetcher      *hedgedFetcher
	progress     *progressTracker
	// bulkRequests limits the part-sized requests of files, and so their buffers.
	bulkRequests   *semaphore.Weighted
	deferredStores *semaphore.Weighted
	sparseFetches  *semaphore.Weighted
	writebacks     chan writebackRequest
	reads          *prometheus.CounterVec

	pinBudget pinBudget
	// residentSlot makes MakeResident read one range at a time.
	residentSlot chan struct{}
	packLocks    [packLockCount]sync.Mutex

	mutex                    sync.Mutex // guards the fields below, and the accounting fields of sharedFile
	usedBytes, overflowBytes int64
	// residentBytes is the size of the ranges that MakeResident has accepted.
	residentBytes int64
	// retiredFileCount counts the retired files that are still open.
	retiredFileCount int
	// capacityBytes is at most config.CapacityBytes.
	capacityBytes int64
	hasShrunk     bool
	// claimedBytes is the sum of the unreleased claims of TryClaimSpace.
	claimedBytes int64
	// diskFullTime is when a reader last got ErrFull because of the disk.
	diskFullTime    time.Time
	readerErrorTime time.Time
	// packs holds the small ranges of each blob. No inner map is empty.
	packs         map[collection.ObjectID]map[span]rangeState
	rangeCount    int
	evictionQueue []queuedRange
	lastSequence  uint32
	// erasures are removed ranges that are still on the disk.
	erasures       map[collection.ObjectID][]span
	deletedObjects map[collection.ObjectID]struct{}
	deletionQueue  []deletedObject
	files          map[rangeKey]*sharedFile
	// secondaryRanges is a subset of packs, and secondaryFiles of files.
	secondaryRanges     map[rangeKey]struct{}
	secondaryRangeBytes int64
	secondaryFiles      map[rangeKey]*sharedFile
}

// Open loads what Directory holds from an earlier run.
func Open(config Config) (*Cache, error) {
	if config.CapacityBytes == 0 {
		config.CapacityBytes = DefaultCapacityBytes
	}
	if config.FetchConcurrency == 0 {
		config.FetchConcurrency = DefaultFetchConcurrency
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.Controller == nil {
		config.Controller = overload.NewController(overload.Config{}, nil)
	}
	metrics := promauto.With(config.Registerer)
	progress := &progressTracker{Store: config.Store}
	config.Store = progress
	cache := &Cache{
		config: config, progress: progress, capacityBytes: config.CapacityBytes, fetcher: newHedgedFetcher(config, metrics), bulkRequests: semaphore.NewWeighted(bulkRequestLimit),
		deferredStores: semaphore.NewWeighted(maxDeferredStoreBytes),
		sparseFetches:  semaphore.NewWeighted(int64(sparseFetchesPerCore * max(4, runtime.GOMAXPROCS(0)))),
		packs:          map[collection.ObjectID]map[span]rangeState{}, erasures: map[collection.ObjectID][]span{},
		deletedObjects: map[collection.ObjectID]struct{}{}, files: map[rangeKey]*sharedFile{},
		secondaryRanges: map[rangeKey]struct{}{}, secondaryFiles: map[rangeKey]*sharedFile{},
		reads: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "logvec_blob_cache_reads_total", Help: "Reads of small ranges, by source.",
		}, []string{"source"}),
	}
	// Prometheus cannot see the first increment of a series that does not start at zero.
	cache.reads.WithLabelValues("disk")
	cache.reads.WithLabelValues("object_store")
	cache.ctx, cache.cancel = context.WithCancel(context.Background())
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_blob_cache_bytes", Help: "Bytes in the disk cache."}, func() float64 {
		usedBytes, _ := cache.GetUsage()
		return float64(usedBytes)
	})
	if config.Directory == "" {
		return cache, nil
	}
	cache.directory = filepath.Join(config.Directory, formatDirectoryName)
	if err := errors.Join(cache.removeUnusableFiles(), os.MkdirAll(cache.directory, 0o700), cache.loadPacks(), cache.loadSharedFiles()); err != nil {
		return nil, errors.Join(fmt.Errorf("open blob cache directory=%s: %w", config.Directory, err), cache.Close())
	}
	cache.writebacks = make(chan writebackRequest, writebackQueueLength)
	cache.goroutines.Go(cache.runWriteback)
	if config.ReadDiskSpace != nil {
		cache.fitToFreeSpace(cache.ctx)
		cache.goroutines.Go(func() { clock.RunPeriodically(cache.ctx, freeSpaceInterval, cache.fitToFreeSpace) })
	}
	return cache, nil
}

func (c *Cache) removeUnusableFiles() error {
	// The directory's own name is not part of the patterns, which are constant and so cannot fail.
	paths, _ := fs.Glob(os.DirFS(c.config.Directory), "blobs-v*")
	partialPaths, err := fs.Glob(os.DirFS(c.config.Directory), formatDirectoryName+"/"+partialFilePattern)
	for _, path := range append(paths, partialPaths...) {
		if path != formatDirectoryName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.config.Directory, path)))
		}
	}
	return err
}

// Close stops background work. Every File must be closed first.
func (c *Cache) Close() error {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
	return nil
}

// GetUsage returns the bytes on disk and their limit, which is zero without a directory.
func (c *Cache) GetUsage() (usedBytes, capacityBytes int64) {
	if c.config.Directory == "" {
		return 0, 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes, c.capacityBytes
}

// ContainsRange reports whether the disk holds the range, from ReadRange, or the file, from OpenFile.
func (c *Cache) ContainsRange(object collection.ObjectID, position, length int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := rangeKey{object, position, length}
	file := c.files[key]
	return c.hasRangeLocked(key) || file != nil && file.storedBytes >= length
}

func (c *Cache) reserveBytes(byteCount int64) error {
	defer c.eraseRemovedRanges()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.reserveBytesLocked(byteCount)
}

// reserveBytesLocked accounts for byteCount more bytes, evicting what is needed. It fails if open files fill the cache.
func (c *Cache) reserveBytesLocked(byteCount int64) error {
	for c.usedBytes+byteCount > c.capacityBytes {
		if c.evictSecondaryLocked() {
			continue
		}
		oldestFile := findOldestClosedFile(c.files)
		switch {
		case oldestFile != nil && (c.rangeCount == 0 || oldestFile.closedAt.UnixNano() < c.evictionQueue[0].queueTime):
			c.removeSharedFileLocked(oldestFile)
		case c.rangeCount > 0:
			for rangeCount := c.rangeCount; c.rangeCount == rangeCount; {
				c.advanceEvictionLocked()
			}
		default:
			return fmt.Errorf("%w: used_bytes=%d capacity_bytes=%d", ErrFull, c.usedBytes, c.capacityBytes)
		}
	}
	c.usedBytes += byteCount
	return nil
}

// removePathsLocked unlinks paths at once, so that their names can be reused, and frees their blocks in the background.
func (c *Cache) removePathsLocked(paths ...string) {
	for _, path := range paths {
		file, openErr := os.Open(path)
		if err := os.Remove(path); err != nil {
			c.config.Logger.Warn("cannot remove cache file", "error", err)
		}
		if openErr == nil {
			c.goroutines.Go(func() { _ = file.Close() })
		}
	}
}

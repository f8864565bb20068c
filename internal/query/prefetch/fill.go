package prefetch

import (
	"context"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/blobcache"
	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/segment"
	"github.com/nerola/logvec/internal/shard"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// A pass reads scanPageSize manifests every scanPageInterval: 3 million collections take 10 minutes.
	scanPageSize     = 512
	scanPageInterval = 100 * time.Millisecond
	fillConcurrency  = 32
	// A segment counts as one more fetch per fetchUnitBytes: 200 fetches per second are at most 50 MiB/s.
	fetchUnitBytes = 256 << 10
	// passInterval is the pause between passes. A change of the node set ends it within nodeSetPollInterval.
	passInterval        = 10 * time.Minute
	nodeSetPollInterval = 10 * time.Second
	// maxFillUsage is the share of the disk cache above which a fill would only evict what queries have read.
	maxFillUsage = 0.8
)

// FillerConfig holds the dependencies of a Filler.
type FillerConfig struct {
	Shards *shard.Client
	Blobs  *blobcache.Cache
	Router *routing.Router
	// FetchRate is the limit of segments fetched per second.
	FetchRate int
	Logger    *slog.Logger
}

// Filler copies the segments of the collections and partitions that this node owns to the disk cache.
type Filler struct {
	config    FillerConfig
	fetchRate *rate.Limiter
}

// NewFiller returns a Filler that works during RunFiller.
func NewFiller(config FillerConfig) *Filler {
	return &Filler{config: config, fetchRate: rate.NewLimiter(rate.Limit(config.FetchRate), fillConcurrency)}
}

// RunFiller scans all collections after a start, after a change of the node set, and periodically, until ctx is canceled.
func (f *Filler) RunFiller(ctx context.Context) {
	var nodeSetVersion uint64
	var nextPassTime time.Time
	for WaitForDuration(ctx, nodeSetPollInterval) {
		version := f.config.Router.GetNodeSetVersion()
		if version == nodeSetVersion && time.Now().Before(nextPassTime) {
			continue
		}
		for shardIndex := range f.config.Shards.GetShardCount() {
			if err := f.fillShard(ctx, statemachine.ShardID(shardIndex+1)); err != nil && ctx.Err() == nil {
				f.config.Logger.Warn("disk cache fill failed", "shard", shardIndex+1, "error", err)
			}
		}
		nodeSetVersion, nextPassTime = version, time.Now().Add(passInterval)
	}
}

func (f *Filler) hasSpace(sizeBytes int64) bool {
	usedBytes, capacityBytes := f.config.Blobs.GetUsage()
	return float64(usedBytes+sizeBytes) < maxFillUsage*float64(capacityBytes)
}

func (f *Filler) fillShard(ctx context.Context, shardID statemachine.ShardID) error {
	var fetches errgroup.Group
	fetches.SetLimit(fillConcurrency)
	defer func() { _ = fetches.Wait() }()
	for after := (collection.ID{}); f.hasSpace(0) && WaitForDuration(ctx, scanPageInterval); {
		page, err := f.config.Shards.ScanCollections(ctx, shardID, after, scanPageSize)
		if err != nil || len(page) == 0 {
			return err
		}
		for index := range page {
			if err := f.fillCollection(ctx, &page[index], &fetches); err != nil {
				return err
			}
		}
		after = page[len(page)-1].Reference.ID
	}
	return nil
}

// fillCollection ignores failed fetches, because a merge may have deleted the object since the scan.
func (f *Filler) fillCollection(ctx context.Context, info *shard.CollectionInfo, fetches *errgroup.Group) error {
	manifest := &info.Manifest
	for prefix, route := range f.config.Router.PlacePartitions(info.Reference.ID, manifest.PartitionBits).Routes {
		if !route.Owner.IsLocal {
			continue
		}
		for _, entry := range manifest.SelectSegments(collection.HashRange{Prefix: uint32(prefix), Bits: manifest.PartitionBits}) {
			length := int64(entry.Length)
			if f.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), length) || !f.hasSpace(length) {
				continue
			}
			for range 1 + length/fetchUnitBytes {
				if err := f.fetchRate.Wait(ctx); err != nil {
					return err
				}
			}
			fetches.Go(func() error { return f.fetchSegment(ctx, &entry) })
		}
	}
	return nil
}

// fetchSegment stores a segment in the form in which a table reads it.
func (f *Filler) fetchSegment(ctx context.Context, entry *collection.Segment) error {
	position, length := int64(entry.Position), int64(entry.Length)
	if segment.IsSmall(entry) {
		_, err := f.config.Blobs.ReadRange(ctx, entry.Object, position, length, func(data []byte) error { return segment.Verify(entry, data) })
		return err
	}
	return f.config.Blobs.FetchFile(ctx, entry.Object, position, length)
}

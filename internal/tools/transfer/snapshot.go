package transfer

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// maxPageBytes bounds the pages of all partitions together, unless single records are larger.
	maxPageBytes = 64 << 20
	// pageRowCount is shared by all partitions, down to minPageRowCount each.
	pageRowCount, minPageRowCount = 16384, 256
	// maxMergedBytes ends a page of merged rows.
	maxMergedBytes = 2 << 20
	// partitionConcurrency bounds the partitions that are loaded at once.
	partitionConcurrency    = 8
	maxSnapshotAttemptCount = 3
)

// Snapshot is one collection at one log offset.
type Snapshot struct {
	Space    collection.Space
	Offset   collection.Offset
	RowCount int64
	// SettingsText is the result of EncodeSettings. The caller sets it, because only the catalog has the settings.
	SettingsText string

	partitions  []*table.Table
	releaseHold func()
}

var errCollectionMoved = errcode.Errorf(errcode.Unavailable, "the collection moved to another shard during its export")

// OpenSnapshot takes one read barrier, and downloads its segments and its tail. Meanwhile it holds the blobs of the
// whole shard, at most until timeout. It starts again if it fails after the hold's lease has expired, as during a long pause,
// or if the collection has moved.
func OpenSnapshot(ctx context.Context, cluster backup.Cluster, fetcher table.Fetcher, reference collection.Reference, timeout time.Duration) (*Snapshot, error) {
	for attemptCount := 1; ; attemptCount++ {
		snapshot := &Snapshot{}
		hold, err := snapshot.downloadCollection(ctx, cluster, fetcher, reference, timeout)
		if err == nil {
			snapshot.releaseHold() // Close repeats it, in case it fails.
			return snapshot, nil
		}
		isExpired := errors.Is(err, errCollectionMoved) || hold.IsExpired(ctx)
		if snapshot.Close(); !isExpired || attemptCount == maxSnapshotAttemptCount {
			return nil, err
		}
	}
}

// LoadSnapshot downloads the segments of tail, which has a manifest and ends at its head. The caller keeps them in the store.
func LoadSnapshot(ctx context.Context, fetcher table.Fetcher, tail *shardproto.Tail) (*Snapshot, error) {
	snapshot := &Snapshot{Space: tail.Space, Offset: tail.HeadOffset, releaseHold: func() {}}
	if err := snapshot.loadPartitions(ctx, fetcher, tail, []shardproto.Tail{*tail}); err != nil {
		snapshot.Close()
		return nil, err
	}
	return snapshot, nil
}

// RunWithFetcher passes a fetcher whose files are in a directory in TMPDIR, and removes that afterwards.
func RunWithFetcher(store objectstore.Store, directoryPrefix string, run func(table.Fetcher) error) error {
	directory, err := os.MkdirTemp("", directoryPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	// The segments of a snapshot stay open, so nothing could be evicted.
	cache, err := blobcache.Open(blobcache.Config{Directory: directory, CapacityBytes: 1 << 50, Store: store})
	if err != nil {
		return err
	}
	defer func() { _ = cache.Close() }() // It is disposable.
	return run(table.CacheFetcher{Cache: cache})
}

func (s *Snapshot) downloadCollection(
	ctx context.Context, cluster backup.Cluster, fetcher table.Fetcher, reference collection.Reference, timeout time.Duration,
) (hold backup.Hold, err error) {
	shards := shardclient.NewClient(cluster.Log)
	var tails []shardproto.Tail
	s.releaseHold = func() {}
	run, err := shards.FindCurrentRun(ctx, reference.ID)
	if err != nil {
		return hold, err
	}
	s.releaseHold, err = cluster.HoldShard(ctx, run.Owner, timeout, func(opened backup.Hold) (err error) {
		hold = opened
		tails, err = readLog(ctx, shards, hold, reference)
		// The hold covers only the manifests of its own shard.
		finalRun, runErr := shards.FindCurrentRun(ctx, reference.ID)
		if runErr == nil && finalRun.Epoch != run.Epoch {
			return errCollectionMoved
		}
		return cmp.Or(err, runErr)
	})
	if err != nil {
		return hold, err
	}
	s.Space, s.Offset = tails[0].Space, tails[0].HeadOffset
	return hold, s.loadPartitions(ctx, fetcher, &tails[0], tails)
}

// eagerFetcher downloads and verifies each file whole when it is opened.
type eagerFetcher struct {
	table.Fetcher
	ctx      context.Context
	segments []collection.Segment
	// verifications is parallel to segments. The partitions of a split open the same file.
	verifications []sync.Once
	// rangeReads has one function per range, because every partition reads every delta segment.
	rangeReads *sync.Map
}

func (f eagerFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	type rangeKey struct {
		object           collection.ObjectID
		position, length int64
	}
	read, _ := f.rangeReads.LoadOrStore(rangeKey{object, position, length},
		sync.OnceValues(func() ([]byte, error) { return f.Fetcher.ReadRange(ctx, object, position, length, verify) }))
	return read.(func() ([]byte, error))()
}

func (f eagerFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.Fetcher.OpenFile(object, position, length)
	if err != nil {
		return nil, err
	}
	index := slices.IndexFunc(f.segments, func(entry collection.Segment) bool {
		return entry.Object == object && int64(entry.Position) == position
	})
	readRange := func(start int64, destination []byte) error {
		err := file.FetchRange(f.ctx, start, int64(len(destination)))
		if err == nil {
			copy(destination, file.GetBytes()[start:])
		}
		return err
	}
	f.verifications[index].Do(func() {
		// A response can be corrupt although the object is intact.
		if err = segment.VerifyRanges(&f.segments[index], readRange); errcode.GetCode(err) == errcode.Corruption {
			file.DiscardRange(0, length)
			err = segment.VerifyRanges(&f.segments[index], readRange)
		}
		// Damage of the object fails the export only if it reads that block.
		if errcode.GetCode(err) == errcode.Corruption {
			err = file.FetchRange(f.ctx, 0, length)
		}
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// tailPageBytes bounds one read of the log. Tests lower it.
var tailPageBytes = 32 << 20

// readLog returns the pages from a manifest to the head. The first is the barrier.
func readLog(ctx context.Context, shards *shardclient.Client, hold backup.Hold, reference collection.Reference) (pages []shardproto.Tail, err error) {
	// The first read has no records, so that no transfer precedes the pin. It is the barrier only of an empty tail.
	request := shardproto.TailRequest{Reference: reference, StartAtManifest: true, OmitManifest: true, OmitBatches: true}
	barrier, err := shards.ReadTail(ctx, request)
	if err != nil || barrier.Offsets.End >= barrier.HeadOffset {
		return []shardproto.Tail{barrier}, err
	}
	// A hold keeps only blobs, so a deletion can remove the tail between two reads. A replica's pinned checkpoint then has it.
	// A concurrent upload of a checkpoint covers a pin that ends early.
	pinned, pinErr := hold.PinCheckpoint(ctx)
	if pinErr == nil {
		defer pinned.Close(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	var upload sync.WaitGroup
	defer upload.Wait()
	defer cancel()
	var checkpoint backup.Checkpoint
	var uploadErr error
	request.MaxBytes, request.IsBulk, request.OmitBatches = tailPageBytes, true, false
	if barrier, err = shards.ReadTail(ctx, request); err == nil {
		if barrier.Offsets.End < barrier.HeadOffset {
			upload.Go(func() { checkpoint, uploadErr = hold.WriteCheckpoint(ctx) })
		}
		if pages, err = readRemainingPages(ctx, shards, request, barrier); err == nil {
			return pages, nil
		}
	}
	readCopiedPages := func(copied *shardclient.Client) error {
		barrier, err := copied.ReadTail(ctx, request)
		if err == nil {
			pages, err = readRemainingPages(ctx, copied, request, barrier)
		}
		return err
	}
	if pinErr == nil {
		if pinErr = pinned.ReadCopy(ctx, readCopiedPages); pinErr == nil {
			return pages, nil
		}
	}
	if upload.Wait(); uploadErr != nil || checkpoint.BackupID == 0 {
		return nil, errors.Join(err, pinErr, uploadErr)
	}
	err = hold.ReadCopy(ctx, checkpoint, readCopiedPages)
	return pages, err
}

// readRemainingPages returns barrier and the pages up to its head. If the log has meanwhile dropped a page, that reply
// is a later barrier, and the read starts again from it.
func readRemainingPages(ctx context.Context, shards *shardclient.Client, request shardproto.TailRequest, barrier shardproto.Tail) ([]shardproto.Tail, error) {
	pages := []shardproto.Tail{barrier}
	for pages[len(pages)-1].Offsets.End < pages[0].HeadOffset {
		request.StartAtManifest, request.Cursor, request.EndOffset = false, pages[len(pages)-1].Offsets.End, pages[0].HeadOffset
		page, err := shards.ReadTail(ctx, request)
		if err != nil {
			return nil, err
		}
		if page.IsReset {
			pages = nil
		}
		pages = append(pages, page)
	}
	return pages, nil
}

func (s *Snapshot) loadPartitions(ctx context.Context, fetcher table.Fetcher, barrier *shardproto.Tail, tails []shardproto.Tail) error {
	s.partitions = make([]*table.Table, 1<<barrier.PartitionBits)
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(partitionConcurrency)
	var rangeReads sync.Map
	defer rangeReads.Clear()
	fetcher = eagerFetcher{fetcher, ctx, barrier.Manifest.Segments, make([]sync.Once, len(barrier.Manifest.Segments)), &rangeReads}
	for index := range s.partitions {
		loads.Go(func() (err error) {
			hashes := collection.HashRange{Prefix: uint32(index), Bits: barrier.PartitionBits}
			config := table.Config{Space: barrier.Space, Dimension: barrier.Dimension, Hashes: hashes, Fetcher: fetcher}
			s.partitions[index], err = table.Load(ctx, config, barrier.Manifest)
			for page := 0; page < len(tails) && err == nil; page++ {
				err = s.partitions[index].ApplyBatches(ctx, tails[page].Offsets.Start, tails[page].Batches)
			}
			return err
		})
	}
	if err := loads.Wait(); err != nil {
		return err
	}
	for _, partition := range s.partitions {
		s.RowCount += int64(partition.GetRowCount())
	}
	return nil
}

// Close releases the tables and the hold.
func (s *Snapshot) Close() {
	for _, partition := range s.partitions {
		if partition != nil {
			partition.Close()
		}
	}
	s.releaseHold()
}

// readPartition sends the rows of one partition in insertion order, and closes pages at their end.
func (s *Snapshot) readPartition(ctx context.Context, partition *table.Table, pages chan<- []table.Row) error {
	maxLimit := max(pageRowCount/len(s.partitions), minPageRowCount)
	request := table.GetRequest{Limit: maxLimit, Include: table.IncludeVector | table.IncludeDocument | table.IncludeURI | table.IncludeMetadata}
	for {
		if request.MaxResultBytes = maxPageBytes / len(s.partitions); request.Limit == 1 {
			request.MaxResultBytes = 0
		}
		encoded, err := partition.Get(ctx, &request)
		if errcode.GetCode(err) == errcode.TooLarge {
			request.Limit /= 2
			continue
		} else if err != nil {
			return err
		} else if len(encoded) == 0 {
			close(pages)
			return nil
		}
		rows := make([]table.Row, 0, request.Limit)
		for row := range encoded.IterateRows() {
			rows = append(rows, row)
		}
		select {
		case pages <- rows:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		request.InsertionOffsets.Start = rows[len(rows)-1].InsertionOffset + 1
		if len(encoded) < maxPageBytes/len(s.partitions)/4 {
			request.Limit = min(2*request.Limit, maxLimit)
		}
	}
}

// ReadPages emits all rows in insertion order, with their stored metadata. Each partition fetches its next page meanwhile.
func (s *Snapshot) ReadPages(ctx context.Context, emit func([]table.Row) error) error {
	readers, ctx := errgroup.WithContext(ctx)
	cursors := make([]*partitionCursor, len(s.partitions))
	for index, partition := range s.partitions {
		cursor := &partitionCursor{pages: make(chan []table.Row)}
		cursors[index] = cursor
		readers.Go(func() error { return s.readPartition(ctx, partition, cursor.pages) })
	}
	readers.Go(func() error { return mergePartitions(ctx, cursors, emit) })
	return readers.Wait()
}

type partitionCursor struct {
	pages   chan []table.Row
	rows    []table.Row
	isEnded bool
}

func mergePartitions(ctx context.Context, cursors []*partitionCursor, emit func([]table.Row) error) error {
	var page []table.Row
	for pageBytes := 0; ; {
		var first *partitionCursor
		for _, cursor := range cursors {
			if len(cursor.rows) == 0 && !cursor.isEnded {
				select {
				case cursor.rows = <-cursor.pages:
					cursor.isEnded = cursor.rows == nil
				case <-ctx.Done():
					return context.Cause(ctx)
				}
			}
			if !cursor.isEnded && (first == nil || cursor.rows[0].InsertionOffset < first.rows[0].InsertionOffset) {
				first = cursor
			}
		}
		if first == nil {
			return emit(page)
		}
		row := first.rows[0]
		page, first.rows = append(page, row), first.rows[1:]
		if pageBytes += len(row.ID) + 4*len(row.Vector) + len(row.Document) + len(row.URI) + len(row.Metadata); pageBytes >= maxMergedBytes {
			if err := emit(page); err != nil {
				return err
			}
			page, pageBytes = nil, 0
		}
	}
}

package table

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// Fetcher reads segment bytes. It is called from several goroutines.
type Fetcher interface {
	// ReadRange returns a byte range that passed verify. The table may keep the bytes, and never modifies them.
	ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error)
	// OpenFile opens a byte range that is fetched on demand.
	OpenFile(object collection.ObjectID, position, length int64) (File, error)
}

// LocalFetcher is a Fetcher that can tell which ranges it reads without a request to the object store.
// Those are read on the calling goroutine, which saves a small load most of its CPU time.
type LocalFetcher interface {
	Fetcher
	ContainsRange(object collection.ObjectID, position, length int64) bool
}

// File is a large segment.
type File interface {
	segment.Source
	Close() error
}

// CacheFetcher is the Fetcher of a blobcache.
type CacheFetcher struct {
	Cache *blobcache.Cache
	// IsSecondary, if not nil, reports whether another node owns the segments, so that the cache evicts them first.
	IsSecondary func() bool
	// IsPartial, if not nil, reports whether downloads omit the vectors, the documents and the text indexes.
	IsPartial func() bool
}

func (f CacheFetcher) markSecondary(object collection.ObjectID, position, length int64) {
	if f.IsSecondary != nil && f.IsSecondary() {
		f.Cache.SetSecondary(object, position, length, true)
	}
}

// ReadRange implements Fetcher.
func (f CacheFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	defer f.markSecondary(object, position, length)
	return f.Cache.ReadRange(ctx, object, position, length, verify)
}

// ContainsRange implements LocalFetcher.
func (f CacheFetcher) ContainsRange(object collection.ObjectID, position, length int64) bool {
	return f.Cache.ContainsRange(object, position, length)
}

// OpenFile implements Fetcher.
func (f CacheFetcher) OpenFile(object collection.ObjectID, position, length int64) (File, error) {
	file, err := f.Cache.OpenFile(object, position, length)
	if err != nil {
		return nil, err
	}
	file.SetPartialCondition(f.IsPartial)
	f.markSecondary(object, position, length)
	return file, nil
}

// maxConcurrentLoads exceeds the segment count of a partition, so that a load takes one round.
const maxConcurrentLoads = 128

// maxWholeLookupBytes is the size above which a segment is mapped if only its IDs, about 2% of it, are needed.
const maxWholeLookupBytes = 1 << 20

// openSegment is an indexed segment shared by versions. Its file is closed with the last reference.
type openSegment struct {
	*segment.Indexed
	entry          collection.Segment
	file           File
	referenceCount atomic.Int64
	// replacedCount, if not nil, is decremented after the last reference. It is set while a reference is held.
	replacedCount *atomic.Int32
	// vectors is set if the segment was opened for search and has rows.
	vectors           index.Part
	vectorMemoryBytes int64
	// isShared is set for a mapped segment from before a split, whose pages the other half uses too.
	isShared bool
	// keyColumns is built once filterCount reaches keyColumnFilterCount.
	keyColumns  atomic.Pointer[segmentKeyColumns]
	filterCount atomic.Int32
	termIndexes termIndexCache
	// needsTextIndex is set once a read has scanned or indexed the documents, because the segment lacks a text index.
	needsTextIndex atomic.Bool
	// expiringRows is set by the first expiry that finds no postings.
	expiringRows atomic.Pointer[[]expiringRow]
}

// prepareSearch sets s.vectors. The segment must have rows.
func (s *openSegment) prepareSearch(ctx context.Context, isLargeTable bool) (err error) {
	s.vectors, s.vectorMemoryBytes, err = s.OpenVectors(ctx)
	if set := s.vectors.Set; set != nil && isLargeTable {
		s.vectorMemoryBytes -= set.GetMemorySize()
		set.AllowApproximation()
		s.vectorMemoryBytes += set.GetMemorySize()
	}
	return err
}

func (s *openSegment) holdsEntry(entry *collection.Segment) bool {
	return s.entry.Object == entry.Object && s.entry.Position == entry.Position && s.entry.Checksum == entry.Checksum
}

// markObsolete tells a cached file that no later manifest needs it.
func (s *openSegment) markObsolete() {
	if file, isCached := s.file.(*blobcache.File); isCached {
		file.MarkObsolete()
	}
}

// isObsolete reports whether the disk cache waits for the segment to be closed, to erase it.
func (s *openSegment) isObsolete() bool {
	file, isCached := s.file.(*blobcache.File)
	return isCached && file.IsObsolete()
}

// HasObsoleteSegment reports whether the table keeps a segment on the disk that a newer manifest has dropped.
func (t *Table) HasObsoleteSegment() bool {
	v := t.current.Load()
	return v != nil && slices.ContainsFunc(v.getSegmentParts(), func(p part) bool { return p.segment.isObsolete() })
}

// HasUncachedSegment reports whether a fold may have to read the object store for the rows that it replaces.
func (t *Table) HasUncachedSegment() bool {
	v := t.current.Load()
	fetcher, isLocal := t.config.Fetcher.(LocalFetcher)
	return v != nil && slices.ContainsFunc(v.getSegmentParts(), func(p part) bool {
		entry := &p.segment.entry
		return p.segment.file != nil && (!isLocal || !fetcher.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)))
	})
}

// HasDeletedSegment reports whether the table keeps a segment on the disk that has left the object store.
func (t *Table) HasDeletedSegment() bool {
	v := t.current.Load()
	return v != nil && slices.ContainsFunc(v.getSegmentParts(), func(p part) bool {
		file, isCached := p.segment.file.(*blobcache.File)
		return isCached && file.IsDeleted()
	})
}

// retainReference fails if the last reference has been released.
func (s *openSegment) retainReference() bool {
	for {
		count := s.referenceCount.Load()
		if count == 0 {
			return false
		}
		if s.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (s *openSegment) releaseReference() {
	if s.referenceCount.Add(-1) != 0 {
		return
	}
	if s.file != nil {
		_ = s.file.Close() // The file is a read-only cache entry: a failure loses nothing.
	}
	if s.replacedCount != nil {
		s.replacedCount.Add(-1)
	}
}

// retainSegments adds a reference to the segment of every part, or of none.
func retainSegments(parts []part) bool {
	for partIndex := range parts {
		if !parts[partIndex].segment.retainReference() {
			releaseSegments(parts[:partIndex])
			return false
		}
	}
	return true
}

func releaseSegments(parts []part) {
	for partIndex := range parts {
		if s := parts[partIndex].segment; s != nil {
			s.releaseReference()
		}
	}
}

// isLocalEntry reports whether entry takes less time to read than a goroutine takes to start.
func isLocalEntry(fetcher Fetcher, entry *collection.Segment) bool {
	const maxInlineSize = 1 << 20
	local, isLocalFetcher := fetcher.(LocalFetcher)
	return isLocalFetcher && entry.Length <= maxInlineSize && local.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length))
}

// ReadSmallSegment returns the verified bytes of an entry for which segment.IsSmall is true.
func ReadSmallSegment(ctx context.Context, fetcher Fetcher, entry *collection.Segment) ([]byte, error) {
	return fetcher.ReadRange(ctx, entry.Object, int64(entry.Position), int64(entry.Length),
		func(data []byte) error { return segment.Verify(entry, data) })
}

func readDelta(ctx context.Context, fetcher Fetcher, entry *collection.Segment) ([]byte, error) {
	data, err := ReadSmallSegment(ctx, fetcher, entry)
	if err != nil {
		return nil, err
	}
	return segment.ReadDelta(entry, data)
}

// openIndexed returns the segment with one reference.
func openIndexed(ctx context.Context, config *Config, entry *collection.Segment, isLookupOnly bool) (*openSegment, error) {
	s := &openSegment{entry: *entry}
	s.referenceCount.Store(1)
	var err error
	if config.isReadWhole(entry) && (!isLookupOnly || entry.Length <= maxWholeLookupBytes) {
		var data []byte
		if data, err = ReadSmallSegment(ctx, config.Fetcher, entry); err == nil {
			s.Indexed, err = segment.OpenBytes(entry, data)
		}
	} else {
		var file File
		if file, err = config.Fetcher.OpenFile(entry.Object, int64(entry.Position), int64(entry.Length)); err == nil {
			if cached, isCached := file.(*blobcache.File); isCached && isLookupOnly {
				cached.MarkSparse()
			}
			s.file = file
			s.Indexed, err = segment.OpenSource(ctx, entry, file)
		}
	}
	if err != nil {
		s.releaseReference()
		return nil, err
	}
	return s, nil
}

// segmentLoad is one round of fetches.
type segmentLoad struct {
	indexed, deltas []collection.Segment
	// parts is parallel to indexed. loadSegments fills those without a segment, and the caller releases them all.
	parts []part
	// deltaBatches is parallel to deltas.
	deltaBatches [][]byte
	// lookupOnlyCount is the number of oldest segments in which a compaction only finds IDs.
	lookupOnlyCount int
}

func (l *segmentLoad) getEntry(entryIndex int) *collection.Segment {
	if entryIndex < len(l.indexed) {
		return &l.indexed[entryIndex]
	}
	return &l.deltas[entryIndex-len(l.indexed)]
}

// loadSegments reads the deltas, and opens the missing indexed segments and passes each to prepare.
// Entries that are not local are fetched in parallel.
func (l *segmentLoad) loadSegments(ctx context.Context, config *Config, prepare func(context.Context, *openSegment) error) error {
	l.deltaBatches = make([][]byte, len(l.deltas))
	var remoteIndexes []int
	for entryIndex := range len(l.indexed) + len(l.deltas) {
		switch {
		case entryIndex < len(l.parts) && l.parts[entryIndex].segment != nil:
		case !isLocalEntry(config.Fetcher, l.getEntry(entryIndex)):
			remoteIndexes = append(remoteIndexes, entryIndex)
		default:
			if err := l.loadEntry(ctx, config, entryIndex, prepare); err != nil {
				return err
			}
		}
	}
	switch len(remoteIndexes) {
	case 0:
		return nil
	case 1:
		return l.loadEntry(ctx, config, remoteIndexes[0], prepare)
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentLoads)
	for _, entryIndex := range remoteIndexes {
		group.Go(func() error { return l.loadEntry(groupContext, config, entryIndex, prepare) })
	}
	return group.Wait()
}

func (l *segmentLoad) loadEntry(ctx context.Context, config *Config, entryIndex int, prepare func(context.Context, *openSegment) error) (err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	entry := l.getEntry(entryIndex)
	if entry.Kind == collection.SegmentDelta {
		l.deltaBatches[entryIndex-len(l.indexed)], err = readDelta(ctx, config.Fetcher, entry)
		return wrapLoadError(entry, err)
	}
	s, err := openIndexed(ctx, config, entry, entryIndex < l.lookupOnlyCount)
	if err == nil {
		l.parts[entryIndex] = part{segment: s, rowCount: s.GetRowCount()}
		err = prepare(ctx, s)
	}
	return wrapLoadError(entry, err)
}

func wrapLoadError(entry *collection.Segment, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("load segment: object=%s offsets=%v: %w", entry.Object.FormatKey(), entry.Offsets, err)
}

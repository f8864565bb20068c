package segment

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
)

// These sections only save scans.
const (
	sectionTextPostings       sectionType = 10
	sectionSparsePostings     sectionType = 12
	sectionOverflowPostings   sectionType = 14
	sectionDocumentSignatures sectionType = 16
)

// optionalSection is a typed section that is loaded by its first use.
type optionalSection struct {
	kind sectionType
	extent
	parameters []byte
	// loaderSlot makes concurrent first uses verify the section once.
	loaderSlot chan struct{}
	loaded     atomic.Pointer[sectionBytes]
}

func (d *directory) addOptionalSection(kind sectionType, location extent, parameters []byte) {
	d.optionalSections = append(d.optionalSections, &optionalSection{
		kind: kind, extent: location, parameters: slices.Clone(parameters), loaderSlot: make(chan struct{}, 1),
	})
}

// writeOptionalSection adds the bytes that writeContent writes as a section, with the parameters that it returns.
func (w *indexedWriter) writeOptionalSection(kind sectionType, writeContent func() []byte) {
	w.output.alignBody(8)
	position := w.output.bodySize
	parameters := writeContent()
	w.directory.addOptionalSection(kind, extent{position, w.output.bodySize - position}, parameters)
}

// needsStoredIndex reports whether column is too large to index at its first search.
func (d *directory) needsStoredIndex(column Column) bool {
	if d.rowCount < index.MinIndexedRowCount { // A smaller segment is downloaded whole, and copied into a memtable.
		return d.columns[column].values.length >= maxSmallSize
	}
	return d.columns[column].values.length >= collection.MinTextIndexBytes
}

// LacksTextIndex reports whether the documents are large enough for a text index, and the segment has none.
func (s *Indexed) LacksTextIndex() bool {
	return !s.HasSignatures() && s.MayStoreTextIndex()
}

// MayStoreTextIndex reports whether the documents are large enough for a text index.
func (s *Indexed) MayStoreTextIndex() bool { return s.directory.needsStoredIndex(ColumnDocument) }

// writeTextSections follows writePostings.
func (w *indexedWriter) writeTextSections(ctx context.Context) error {
	if !w.contents.allowsTextSections() {
		return nil
	}
	if w.contents.IndexesText && w.directory.needsStoredIndex(ColumnDocument) {
		w.writeOptionalSection(sectionTextPostings, func() []byte { return w.writeTermBlocks(ctx, "") })
		w.writeOptionalSection(sectionDocumentSignatures, func() []byte { return w.writeSignatures(ctx) })
	}
	for _, key := range w.sparseKeys {
		if w.directory.needsStoredIndex(ColumnMetadata) {
			w.writeOptionalSection(sectionSparsePostings, func() []byte { return w.writeTermBlocks(ctx, key) })
		}
	}
	return ctx.Err()
}

// sectionBytes is a loaded range of a body.
type sectionBytes struct {
	// unverified may be read directly only if mappedFile is nil.
	unverified []byte
	mappedFile *blockFile
	position   int
}

// ReadBytes implements text.Source.
func (b *sectionBytes) ReadBytes(buffer *[]byte, position, length int) []byte {
	if data := b.unverified[position : position+length]; b.mappedFile == nil {
		return data
	}
	*buffer = b.mappedFile.readLoaded(*buffer, extent{b.position + position, length})
	return *buffer
}

// loadBytes loads section into the disk cache. It returns nil if that is full.
func (f *blockFile) loadBytes(ctx context.Context, section extent) (*sectionBytes, error) {
	if !f.hasExtent(section) {
		if isFull, err := fetchUnlessFull(ctx, func() error { return f.fetchExtents(ctx, section) }); err != nil || isFull {
			return nil, err
		}
	}
	loaded := &sectionBytes{unverified: f.getUnverifiedBytes(section), position: section.position}
	if f.isMapped {
		loaded.mappedFile = f
	}
	return loaded, f.loadSections(ctx, section)
}

// loadIfSpaceRemains is loadBytes, but does not start a fetch that would fill the disk cache.
func (f *blockFile) loadIfSpaceRemains(ctx context.Context, section extent) (*sectionBytes, error) {
	if source, isCached := f.source.(cachedSource); isCached && !f.hasExtent(section) {
		release, isClaimed := source.TryClaimSpace(int64(section.length))
		if !isClaimed {
			if c := getBypassContext(ctx); c != nil {
				cmp.Or(c.root, c).hasRemoteSection.Store(true)
			}
			return nil, nil
		}
		defer release()
	}
	return f.loadBytes(ctx, section)
}

// acquireSlot locks slot, a channel with a capacity of 1.
func acquireSlot(ctx context.Context, slot chan struct{}) (release func(), _ error) {
	select {
	case slot <- struct{}{}:
		return func() { <-slot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// loadOptionalSection returns nil if the disk cache is full. The caller then downloads the ranges that it needs.
func (s *Indexed) loadOptionalSection(ctx context.Context, section *optionalSection) (*sectionBytes, error) {
	if loaded := section.loaded.Load(); loaded != nil {
		return loaded, nil
	}
	release, err := acquireSlot(ctx, section.loaderSlot)
	if err != nil {
		return nil, err
	}
	defer release()
	if section.loaded.Load() == nil {
		loaded, err := s.file.loadIfSpaceRemains(ctx, section.extent)
		if err != nil {
			return nil, err
		}
		section.loaded.Store(loaded)
	}
	return section.loaded.Load(), nil
}

// preloadOptionalSections loads the cached sections of the types that earlier has loaded.
func (s *Indexed) preloadOptionalSections(ctx context.Context, earlier *Indexed) error {
	for _, section := range s.directory.optionalSections {
		isUsed := func(other *optionalSection) bool { return other.kind == section.kind && other.loaded.Load() != nil }
		if !slices.ContainsFunc(earlier.directory.optionalSections, isUsed) || !s.file.hasExtent(section.extent) {
			continue
		}
		if _, err := s.loadOptionalSection(ctx, section); err != nil {
			return err
		}
	}
	return nil
}

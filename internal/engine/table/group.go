package table

import (
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// Group reads one or more tables of disjoint hash ranges of one collection as a single table. With several
// tables, each Selector must have an offset.
type Group []*Table

var unionPool = sync.Pool{New: func() any { return new(version) }}

// acquireVersion returns the union of the tables' current versions, which can only be read. The caller
// passes it to releaseVersion.
func (g Group) acquireVersion(selector *Selector) (*version, error) {
	if len(g) == 1 {
		v, err := g[0].acquireVersionFor(selector)
		if err == nil && v.isHidden && !selector.HasOffset {
			g[0].releaseVersion(v)
			return nil, ErrOffsetNotRetained
		}
		return v, err
	}
	union, members := unionPool.Get().(*version), make([]*version, 0, len(g))
	for _, t := range g {
		v, err := t.acquireVersionFor(selector)
		if err == nil {
			members = append(members, v)
			union.addSegmentParts(t, v.getSegmentParts())
			union.offset, union.historyOffset = max(union.offset, v.offset), max(union.historyOffset, v.historyOffset)
			union.dimension = max(union.dimension, v.dimension)
			if !selector.HasOffset || selector.AtOffset > v.offset {
				err = errcode.Errorf(errcode.Internal, "read of %d tables: has_offset=%t, read_offset=%d, table_offset=%d",
					len(g), selector.HasOffset, selector.AtOffset, v.offset)
			}
		}
		if err != nil {
			g[:len(members)].releaseVersion(union)
			return nil, err
		}
	}
	union.deletionLogOffset = union.offset // A union has no deletion log.
	for index, v := range members {
		union.addParts(g[index], v.getMemtableParts())
	}
	return union, nil
}

// addSegmentParts adds a segment from before a split only once, however many tables share it.
func (v *version) addSegmentParts(t *Table, parts []part) {
	for index := range parts {
		p, partIndex := &parts[index], -1
		entry := &p.segment.entry
		if entry.Hashes != t.config.Hashes || p.segment.isShared {
			partIndex = slices.IndexFunc(v.parts, func(other part) bool { return other.segment.holdsEntry(entry) })
		}
		if partIndex < 0 {
			v.addParts(t, parts[index:index+1])
			v.segmentCount++
			continue
		}
		if v.sharers == nil {
			v.sharers = map[int][]*part{}
		}
		if v.sharers[partIndex] == nil {
			v.sharers[partIndex] = []*part{new(v.parts[partIndex])}
		}
		v.sharers[partIndex], v.partHashes[partIndex] = append(v.sharers[partIndex], p), collection.HashRange{}
	}
}

func (v *version) addParts(t *Table, parts []part) {
	v.parts = append(v.parts, parts...)
	for range parts {
		v.partHashes = append(v.partHashes, t.config.Hashes)
	}
}

func (g Group) releaseVersion(v *version) {
	for _, t := range g {
		t.userCount.Add(-1)
	}
	releaseSegments(v.getSegmentParts())
	if v.partHashes != nil {
		for _, sharers := range v.sharers {
			for _, p := range sharers[1:] {
				p.segment.releaseReference()
			}
		}
		*v = version{parts: resetSlice(v.parts), partHashes: v.partHashes[:0]}
		unionPool.Put(v)
	}
}

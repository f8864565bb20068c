package segment

import (
	"cmp"
	"context"
	"encoding/binary"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/overload"
)

// maxPassPostingCount bounds the postings that one pass over the metadata holds to 128 MiB, unless a
// single field has more.
const maxPassPostingCount = 8 << 20

// A field with more than maxPassPostingCount postings and more than maxPostingsPerRow on average is not indexed, so that
// long arrays cannot take three times their size in memory. Filters on it read the metadata.
const maxPostingsPerRow = 16

// posting is the unit of sorting. valueCheck is a second, randomly seeded hash that detects different
// values with one sort key.
type posting struct {
	sortKey         uint64
	row, valueCheck uint32
}

type fieldBuilder struct {
	postingCount int
	// postings is nil outside the pass that collects the field.
	postings []posting
}

// maxCountedFieldCount bounds the fields among which the most frequent ones get their own section.
const maxCountedFieldCount = 1 << 16

// expiryFieldName always gets its own section, because each expiry evaluates a range on it.
const expiryFieldName = string(rune(classNumber)) + record.HiddenExpiryKey

// planFields returns the fields to write, by name.
func (w *indexedWriter) planFields() map[string]*fieldBuilder {
	builders, overflow := map[string]*fieldBuilder{}, &fieldBuilder{}
	w.visitFieldValues(func(name []byte, _ uint32, _ record.Value) {
		builder := builders[string(name)]
		if builder == nil && (len(builders) < maxCountedFieldCount || string(name) == expiryFieldName) && len(name) <= maxFieldKeySize {
			builder = &fieldBuilder{}
			builders[string(name)] = builder
		}
		cmp.Or(builder, overflow).postingCount++
	})
	fieldCount, maxPostingCount := 0, max(maxPassPostingCount, maxPostingsPerRow*w.directory.rowCount)
	names := slices.SortedFunc(maps.Keys(builders), func(left, right string) int {
		return cmp.Or(builders[right].postingCount-builders[left].postingCount, cmp.Compare(left, right))
	})
	if index := slices.Index(names, expiryFieldName); index > 0 {
		names = slices.Insert(slices.Delete(names, index, index+1), 0, expiryFieldName)
	}
	for _, name := range names {
		if postingCount := builders[name].postingCount; fieldCount == maxFieldCount || postingCount > maxPostingCount {
			overflow.postingCount += postingCount
			delete(builders, name)
		} else {
			fieldCount++
		}
	}
	w.directory.hasAllFields = overflow.postingCount == 0
	if !w.directory.hasAllFields && overflow.postingCount <= maxPostingCount && w.contents.allowsTextSections() {
		builders[overflowFieldName] = overflow
	}
	return builders
}

// writePostings writes a section for each field, in as few passes as maxPassPostingCount allows.
func (w *indexedWriter) writePostings(ctx context.Context) error {
	builders := w.planFields()
	overflow := builders[overflowFieldName]
	seed := maphash.MakeSeed()
	var canonical record.Value
	var sortBuffer []posting
	for names := slices.Sorted(maps.Keys(builders)); len(names) > 0 && overload.YieldProcessor(ctx) == nil; {
		passFieldCount := allocatePass(builders, names)
		w.visitFieldValues(func(name []byte, row uint32, value record.Value) {
			builder, class := cmp.Or(builders[string(name)], overflow), fieldClass(name[0])
			switch {
			case builder == nil || builder.postings == nil:
				return
			case builder == overflow:
				canonical, class = appendOverflowValue(canonical[:0], class, name[1:], value), classOverflow
			default:
				canonical = filter.AppendCanonicalValue(canonical[:0], value)
			}
			builder.postings = append(builder.postings, posting{computeSortKey(class, canonical), row, uint32(maphash.Bytes(seed, canonical))})
		})
		for _, name := range names[:passFieldCount] {
			postings := builders[name].postings
			sortBuffer = slices.Grow(sortBuffer[:0], len(postings))
			w.writeField(name, sortPostings(postings, sortBuffer[:len(postings)]))
			builders[name].postings = nil
		}
		names = names[passFieldCount:]
	}
	return ctx.Err()
}

// allocatePass allocates the postings of a prefix of names, and returns its length.
func allocatePass(builders map[string]*fieldBuilder, names []string) int {
	postingCount := 0
	for nameIndex, name := range names {
		builder := builders[name]
		if postingCount += builder.postingCount; nameIndex > 0 && postingCount > maxPassPostingCount {
			return nameIndex
		}
		builder.postings = make([]posting, 0, builder.postingCount)
	}
	return len(names)
}

// visitFieldValues calls visit for every scalar and array element, in row order. name is reused. It also collects sparseKeys.
func (w *indexedWriter) visitFieldValues(visit func(name []byte, row uint32, value record.Value)) {
	var name []byte
	visitField := func(row uint32, key []byte, value record.Value) {
		if value.GetType() == record.TypeSparseVector {
			if len(w.sparseKeys) < maxSparseSectionCount && !slices.Contains(w.sparseKeys, string(key)) {
				w.sparseKeys = append(w.sparseKeys, string(key))
			}
			return
		}
		name = append(append(name[:0], byte(classifyScalar(value))), key...)
		if value.GetType() != record.TypeArray {
			visit(name, row, value)
			return
		}
		name[0] = byte(classElement)
		for element := range value.IterateElements() {
			visit(name, row, element)
		}
	}
	for row := range uint32(w.directory.rowCount) {
		metadata := w.getMetadata(row)
		if len(metadata.Patches) > 0 {
			for key, value := range metadata.IterateFields() {
				visitField(row, key, value)
			}
			continue
		}
		// This iterator allocates nothing.
		for key, value := range metadata.Base.IterateFields() {
			visitField(row, key, value)
		}
	}
}

func (w *indexedWriter) writeField(name string, postings []posting) {
	w.covering.offerField(name, postings, w.directory.rowCount)
	w.output.alignBody(8)
	field := fieldSection{name: name, postings: extent{w.output.bodySize, postingSize * len(postings)}}
	var encoded [8]byte
	for index, current := range postings {
		if index > 0 && current.sortKey == postings[index-1].sortKey && current.valueCheck != postings[index-1].valueCheck {
			field.hasCollisions = true
		}
		w.output.writeBytes(binary.LittleEndian.AppendUint64(encoded[:0], current.sortKey))
	}
	for _, current := range postings {
		w.output.writeBytes(binary.LittleEndian.AppendUint32(encoded[:0], current.row))
	}
	w.directory.fields = append(w.directory.fields, field)
}

// sortPostings is a stable radix sort by sort key. It returns postings or buffer, which has the same length.
func sortPostings(postings, buffer []posting) []posting {
	var differingBits uint64
	for _, current := range postings {
		differingBits |= current.sortKey ^ postings[0].sortKey
	}
	for shift := 0; shift < 64; shift += 8 {
		if byte(differingBits>>shift) == 0 {
			continue
		}
		var starts [256]int
		for index := range postings {
			starts[byte(postings[index].sortKey>>shift)]++
		}
		total := 0
		for digit, count := range starts {
			starts[digit], total = total, total+count
		}
		for _, current := range postings {
			start := &starts[byte(current.sortKey>>shift)]
			buffer[*start] = current
			*start++
		}
		postings, buffer = buffer, postings
	}
	return postings
}

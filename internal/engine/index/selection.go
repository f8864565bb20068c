package index

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// partitionByDistance moves the rows whose distance is at most limit to the front, and returns their number.
//
//go:norace
func partitionByDistance(rows []scoredRow, limit float64) (count int) {
	for index := range rows {
		if rows[index].distance <= limit {
			rows[index], rows[count] = rows[count], rows[index]
			count++
		}
	}
	return count
}

// selectNearestRows moves the count nearest rows to the front, in linear expected time (quickselect).
//
//go:norace
func selectNearestRows(rows []scoredRow, count int) {
	var random rand.PCG
	for 0 < count && count < len(rows) {
		pivot, low, high := rows[random.Uint64()%uint64(len(rows))].distance, 0, len(rows)-1
		for low <= high {
			for rows[low].distance < pivot {
				low++
			}
			for rows[high].distance > pivot {
				high--
			}
			if low <= high {
				rows[low], rows[high] = rows[high], rows[low]
				low, high = low+1, high-1
			}
		}
		if count <= high {
			rows = rows[:high+1]
		} else {
			rows, count = rows[low:], count-low
		}
	}
}

// locationSorter holds the buffers of a bucket sort, which takes a fifth of the time of slices.SortFunc for a few thousand rows.
type locationSorter struct {
	locations  []uint64
	bucketEnds []uint32
}

// sortByLocation orders rows as compareLocations does, and sets their distances to 0.
//
//go:norace
func (s *locationSorter) sortByLocation(rows []scoredRow) {
	var partBits, rowBits uint32
	for _, row := range rows {
		partBits, rowBits = partBits|uint32(row.partIndex), rowBits|row.row
	}
	rowWidth, bucketWidth := uint(bits.Len32(rowBits)), bits.Len(uint(len(rows)))
	shift := uint(max(0, bits.Len32(partBits)+int(rowWidth)-bucketWidth))
	s.locations, s.bucketEnds = resizeSlice(s.locations, len(rows)), resizeSlice(s.bucketEnds, 1<<bucketWidth+1)
	locations, ends := s.locations, s.bucketEnds
	clear(ends)
	for _, row := range rows {
		ends[(uint64(row.partIndex)<<rowWidth|uint64(row.row))>>shift+1]++
	}
	for bucket := 1; bucket < len(ends); bucket++ {
		ends[bucket] += ends[bucket-1]
	}
	for _, row := range rows {
		location := uint64(row.partIndex)<<rowWidth | uint64(row.row)
		locations[ends[location>>shift]] = location
		ends[location>>shift]++
	}
	var start uint32
	for _, end := range ends {
		if end-start > 1 {
			slices.Sort(locations[start:end])
		}
		start = end
	}
	for index, location := range locations {
		rows[index] = scoredRow{partIndex: int32(location >> rowWidth), row: uint32(location & (1<<rowWidth - 1))}
	}
}

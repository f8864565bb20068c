package index

import "cmp"

// scoredRow is a row of a part with a distance, or a bound on its distance.
type scoredRow struct {
	distance  float64
	partIndex int32
	row       uint32
}

func compareDistances(a, b scoredRow) int {
	switch {
	case a.distance < b.distance:
		return -1
	case a.distance > b.distance:
		return 1
	}
	return 0
}

//go:norace
func compareLocations(a, b scoredRow) int {
	return cmp.Compare(int64(a.partIndex)<<32|int64(a.row), int64(b.partIndex)<<32|int64(b.row))
}

// nearestRows retains the capacity first rows in the order of compareRows, in a max-heap.
type nearestRows struct {
	rows     []scoredRow
	capacity int
	// limit is the largest retained distance once the heap is full. Before, it is an exclusive bound.
	limit float64
	// omittedDistance is the distance of the last row that was evicted, or rejected at limit.
	omittedDistance float64
	// parts orders rows at equal distance. If it is nil, their order is arbitrary.
	parts []Part
}

func (h *nearestRows) reset(capacity int) {
	h.rows, h.capacity, h.limit, h.omittedDistance = h.rows[:0], capacity, infinity, infinity
}

// hasOmittedTie reports whether the heap is full, and has omitted a row at the distance of its last one.
func (h *nearestRows) hasOmittedTie() bool {
	return len(h.rows) == h.capacity && h.omittedDistance == h.limit
}

// compareRows orders rows by distance, and then by insertion.
func (h *nearestRows) compareRows(a, b scoredRow) int {
	if a.distance != b.distance {
		return compareDistances(a, b)
	}
	return h.compareInsertions(a, b)
}

// isBefore reports whether compareRows is negative.
func (h *nearestRows) isBefore(a, b scoredRow) bool {
	if a.distance != b.distance {
		return a.distance < b.distance
	}
	return h.compareInsertions(a, b) < 0
}

func (h *nearestRows) compareInsertions(a, b scoredRow) int {
	if h.parts == nil {
		return 0
	}
	left, right := h.parts[a.partIndex].Insertions, h.parts[b.partIndex].Insertions
	if left == nil || a.partIndex == b.partIndex && left.IsInInsertionOrder() {
		return compareLocations(a, b)
	}
	return cmp.Compare(left.GetInsertionOffset(a.row), right.GetInsertionOffset(b.row))
}

// acceptsRow reports whether addRow would retain row.
func (h *nearestRows) acceptsRow(row scoredRow) bool {
	if row.distance != h.limit {
		return row.distance < h.limit
	}
	return len(h.rows) == h.capacity && h.compareInsertions(row, h.rows[0]) < 0
}

func (h *nearestRows) addRow(row scoredRow) {
	if row.distance <= h.limit {
		h.insertRow(row)
	}
}

// mergeRows adds those of the distinct rows that the heap does not hold.
func (h *nearestRows) mergeRows(rows []scoredRow) {
	isRetained := make(map[scoredRow]bool, len(h.rows))
	for _, row := range h.rows {
		isRetained[row] = true
	}
	for _, row := range rows {
		if !isRetained[row] {
			h.addRow(row)
		}
	}
}

func (h *nearestRows) insertRow(row scoredRow) {
	if row.distance == h.limit && !h.acceptsRow(row) {
		h.omittedDistance = h.limit
		return
	}
	if len(h.rows) < h.capacity {
		index := len(h.rows)
		h.rows = append(h.rows, row)
		for ; index > 0 && h.isBefore(h.rows[(index-1)/2], row); index = (index - 1) / 2 {
			h.rows[index] = h.rows[(index-1)/2]
		}
		h.rows[index] = row
	} else {
		rows, index := h.rows, 0
		h.omittedDistance = h.limit
		for child := 1; child < len(rows); child = 2*index + 1 {
			if child+1 < len(rows) && h.isBefore(rows[child], rows[child+1]) {
				child++
			}
			if !h.isBefore(row, rows[child]) {
				break
			}
			rows[index], index = rows[child], child
		}
		rows[index] = row
	}
	if len(h.rows) == h.capacity {
		h.limit = h.rows[0].distance
	}
}

package index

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

// nearestRows retains the capacity rows of smallest distance, in a max-heap.
type nearestRows struct {
	rows     []scoredRow
	capacity int
	// limit is the largest retained distance once the heap is full, and +Inf before.
	limit float64
}

func (h *nearestRows) reset(capacity int) {
	h.rows, h.capacity, h.limit = h.rows[:0], capacity, infinity
}

func (h *nearestRows) addRow(row scoredRow) {
	if row.distance < h.limit {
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
	if len(h.rows) < h.capacity {
		index := len(h.rows)
		h.rows = append(h.rows, row)
		for ; index > 0 && h.rows[(index-1)/2].distance < row.distance; index = (index - 1) / 2 {
			h.rows[index] = h.rows[(index-1)/2]
		}
		h.rows[index] = row
	} else {
		rows, index := h.rows, 0
		for child := 1; child < len(rows); child = 2*index + 1 {
			if child+1 < len(rows) && rows[child+1].distance > rows[child].distance {
				child++
			}
			if rows[child].distance <= row.distance {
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

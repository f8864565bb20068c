package index

import "math/rand/v2"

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

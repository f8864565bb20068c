package chaos

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

const (
	modelDimension = 64
	// modelIDCount records of modelDocumentBytes make a write of four chunks.
	modelIDCount, modelDocumentBytes = 6000, 2000
	modelTagCount                    = 7
)

// modelRow identifies a record's contents: all its fields derive from the write that made it.
type modelRow struct{ writer, index, sequence int32 }

func (r modelRow) formatID() string { return fmt.Sprint(r.writer, "-", r.index) }
func (r modelRow) getTag() int32    { return (r.index + r.sequence) % modelTagCount }

func (r modelRow) createDocument() string {
	text := fmt.Sprintf("%4d %5d %8d ", r.writer, r.index, r.sequence)
	return strings.Repeat(text, modelDocumentBytes/len(text))
}

func (r modelRow) createVector() []float32 {
	random := rand.New(rand.NewPCG(uint64(r.writer)<<32|uint64(r.index), uint64(r.sequence)))
	vector := make([]float32, modelDimension)
	for index := range vector {
		vector[index] = float32(random.IntN(2001) - 1000)
	}
	return vector
}

func (r modelRow) computeDistance(query []float32) (distance float64) {
	for index, component := range r.createVector() {
		distance += math.Pow(float64(component-query[index]), 2)
	}
	return distance
}

// modelSnapshot is one writer's records after one of its writes, in insertion order. It is immutable.
type modelSnapshot []modelRow

func (s modelSnapshot) upsertRows(rows []modelRow) modelSnapshot {
	next, positions := slices.Clone(s), make(map[int32]int, len(s))
	for position, row := range s {
		positions[row.index] = position
	}
	for _, row := range rows {
		if position, exists := positions[row.index]; exists {
			next[position] = row
		} else {
			next = append(next, row)
		}
	}
	return next
}

func (s modelSnapshot) selectRows(isSelected func(modelRow) bool) modelSnapshot {
	return slices.DeleteFunc(slices.Clone(s), func(row modelRow) bool { return !isSelected(row) })
}

func (s modelSnapshot) containsRows(rows []modelRow) bool {
	return !slices.ContainsFunc(rows, func(row modelRow) bool { return !slices.Contains(s, row) })
}

// countNearestRows returns how many of rows are among the len(rows) records nearest to query.
func (s modelSnapshot) countNearestRows(rows []modelRow, query []float32) int {
	distances := make(map[modelRow]float64, len(s))
	for _, row := range s {
		distances[row] = row.computeDistance(query)
	}
	sorted := slices.SortedFunc(slices.Values(s), func(left, right modelRow) int { return cmp.Compare(distances[left], distances[right]) })
	return len(modelSnapshot(sorted[:len(rows)]).selectRows(func(row modelRow) bool { return slices.Contains(rows, row) }))
}

// writerHistory holds the snapshots of one sequential writer.
type writerHistory struct {
	mutex sync.Mutex // guards the fields below
	// snapshots has an element per write that was sent. That of a rejected write is replaced by its predecessor.
	snapshots         []modelSnapshot
	acknowledgedIndex int
}

func (h *writerHistory) getAcknowledged() (index int, snapshot modelSnapshot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.acknowledgedIndex, h.snapshots[h.acknowledgedIndex]
}

func (h *writerHistory) startWrite(next modelSnapshot) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.snapshots = append(h.snapshots, next)
}

func (h *writerHistory) finishWrite(isApplied bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.acknowledgedIndex++; !isApplied {
		h.snapshots[h.acknowledgedIndex] = h.snapshots[h.acknowledgedIndex-1]
	}
}

// listSnapshots returns what a read that began at the acknowledged startIndex may have seen.
func (h *writerHistory) listSnapshots(startIndex int) []modelSnapshot {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.snapshots[startIndex:])
}

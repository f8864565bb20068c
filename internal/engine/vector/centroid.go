package vector

import "math"

const (
	panelCentroidCount = 32
	panelGroupRowCount = 6
	// panelBatchRowCount rows stay in the L2 cache while every panel is multiplied with them.
	panelBatchRowCount = 16 * panelGroupRowCount
)

// CentroidMatrix holds centroids in the layout of the nearest-centroid kernel: panels of 32 centroids,
// each a line of halved squared norms followed by one line per component.
type CentroidMatrix struct {
	dimension, centroidCount int
	panels                   []float32
}

// NewCentroidMatrix copies the row-major centroids.
func NewCentroidMatrix(centroids []float32, dimension int) *CentroidMatrix {
	centroidCount := len(centroids) / dimension
	paddedCount := (centroidCount + panelCentroidCount - 1) &^ (panelCentroidCount - 1)
	panels := make([]float32, paddedCount*(dimension+1))
	for index := range paddedCount {
		column := panels[index/panelCentroidCount*panelCentroidCount*(dimension+1)+index%panelCentroidCount:]
		if index >= centroidCount {
			column[0] = float32(math.Inf(1))
			continue
		}
		centroid := centroids[index*dimension:][:dimension]
		column[0] = ComputeDotProduct(centroid, centroid) / 2
		for component, value := range centroid {
			column[(component+1)*panelCentroidCount] = value
		}
	}
	return &CentroidMatrix{dimension, centroidCount, panels}
}

// AssignRows sets nearest[i] to the index of the centroid nearest to row i of the row-major rows. It
// compares |c|^2/2 - row.c in float32, so centroids within that rounding error tie.
func (m *CentroidMatrix) AssignRows(nearest []uint32, rows []float32) {
	checkLength(len(rows), len(nearest)*m.dimension)
	for len(nearest) > 0 {
		count := min(len(nearest), panelBatchRowCount)
		batch := rows[:count*m.dimension]
		if remainder := count % panelGroupRowCount; remainder > 0 {
			batch = append(batch[:len(batch):len(batch)], make([]float32, (panelGroupRowCount-remainder)*m.dimension)...)
		}
		m.assignBatch(nearest[:count], batch)
		nearest, rows = nearest[count:], rows[count*m.dimension:]
	}
}

func (m *CentroidMatrix) assignBatch(nearest []uint32, rows []float32) {
	var bestScores, bestPanels [panelBatchRowCount * panelCentroidCount]float32
	for index := range bestScores {
		bestScores[index] = float32(math.Inf(1))
	}
	panelLength := panelCentroidCount * (m.dimension + 1)
	for panelIndex := range len(m.panels) / panelLength {
		panel := m.panels[panelIndex*panelLength:][:panelLength]
		for row := 0; row < len(nearest); row += panelGroupRowCount {
			scores, panels, group := bestScores[row*panelCentroidCount:], bestPanels[row*panelCentroidCount:], rows[row*m.dimension:]
			switch activeInstructionSet {
			case avx512:
				searchPanelAVX512(&scores[0], &panels[0], &group[0], &panel[0], m.dimension, float32(panelIndex))
			case avx2:
				searchPanelAVX2(&scores[0], &panels[0], &group[0], &panel[0], m.dimension, float32(panelIndex))
			case portable, neon:
				searchPanel(scores, panels, group, panel, m.dimension, float32(panelIndex))
			}
		}
	}
	for row := range nearest {
		scores, bestLane := bestScores[row*panelCentroidCount:][:panelCentroidCount], 0
		for lane, score := range scores {
			if score < scores[bestLane] {
				bestLane = lane
			}
		}
		nearest[row] = uint32(min(int(bestPanels[row*panelCentroidCount+bestLane])*panelCentroidCount+bestLane, m.centroidCount-1))
	}
}

func scorePanel(row, panel []float32) (scores [panelCentroidCount]float32) {
	if usesNEON() {
		scorePanelNEON(&scores[0], &row[0], &panel[0], len(row))
		return scores
	}
	scores = [panelCentroidCount]float32(panel)
	for component, value := range row {
		for lane, centroidValue := range (*[panelCentroidCount]float32)(panel[(component+1)*panelCentroidCount:]) {
			scores[lane] -= value * centroidValue
		}
	}
	return scores
}

func searchPanel(bestScores, bestPanels, rows, panel []float32, dimension int, panelIndex float32) {
	for row := range panelGroupRowCount {
		for lane, score := range scorePanel(rows[row*dimension:][:dimension], panel) {
			if index := row*panelCentroidCount + lane; score < bestScores[index] {
				bestScores[index], bestPanels[index] = score, panelIndex
			}
		}
	}
}

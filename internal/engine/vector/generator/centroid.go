package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const (
	panelBytes         = 32 * 4 // one float32 for each centroid of a panel
	panelGroupRowCount = 6      // 12 accumulators leave 4 of AVX2's 16 registers
)

// generatePanelSearch generates a matrix multiplication of 6 rows by one panel that keeps, per row and
// lane, the lowest score and the panel that it came from.
func generatePanelSearch(set instructionSet) {
	declareFunction("searchPanel"+set.name,
		"func(bestScores, bestPanels, rows, panel *float32, dimension int, panelIndex float32)")
	bestScores, bestPanels := loadParameter("bestScores"), loadParameter("bestPanels")
	rowStride := loadParameter("dimension")
	SHLQ(U8(2), rowStride)
	for start := 0; start < panelBytes; start += 2 * set.registerBytes {
		panel, firstRows, lastRows := loadParameter("panel"), loadParameter("rows"), GP64()
		LEAQ(Mem{Base: firstRows, Index: rowStride, Scale: 2}, lastRows)
		ADDQ(rowStride, lastRows)
		var scores [panelGroupRowCount][2]VecVirtual
		for row := range scores {
			for column := range scores[row] {
				scores[row][column] = set.newRegister()
				VMOVUPS(formAddress(panel, start+column*set.registerBytes), scores[row][column])
			}
		}
		emitLoop(fmt.Sprint("component", start), loadParameter("dimension"), 1, func() {
			advancePointers(panelBytes, panel)
			components := []VecVirtual{set.newRegister(), set.newRegister()}
			for column, component := range components {
				VMOVUPS(formAddress(panel, start+column*set.registerBytes), component)
			}
			for row := range scores {
				address, value := formAddress([]Register{firstRows, lastRows}[row/3], 0), set.newRegister()
				if row%3 > 0 {
					address = address.Idx(rowStride, uint8(row%3))
				}
				VBROADCASTSS(address, value)
				for column, component := range components {
					VFNMADD231PS(component, value, scores[row][column])
				}
			}
			advancePointers(4, firstRows, lastRows)
		})
		panelIndex := set.broadcastParameter("panelIndex")
		for row := range scores {
			for column, score := range scores[row] {
				displacement := row*panelBytes + start + column*set.registerBytes
				bestScore, bestPanel := formAddress(bestScores, displacement), formAddress(bestPanels, displacement)
				if set.registerBytes == 64 {
					isLower := K()
					VCMPPS(U8(compareLess), bestScore, score, isLower)
					VMOVUPS(panelIndex, isLower, bestPanel)
				} else {
					isLower, merged := YMM(), YMM()
					VCMPPS(U8(compareLess), bestScore, score, isLower)
					VMOVUPS(bestPanel, merged)
					VBLENDVPS(isLower, panelIndex, merged, merged)
					VMOVUPS(merged, bestPanel)
				}
				VMINPS(bestScore, score, score)
				VMOVUPS(score, bestScore)
			}
		}
	}
	emitReturn()
}

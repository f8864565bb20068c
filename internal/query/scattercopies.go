package query

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/plan"
)

// rankingRoundBytes ends a round of lists whose vectors are read, because those count against MaxResultBytes.
const rankingRoundBytes = 8 << 20

// tiedRow is a row of a merged list that has the distance of another row.
type tiedRow struct {
	table.Row
	listIndex int
}

// addMissedCopies adds to lists the copies of their duplicated vectors that a node's scan has missed, so that each
// list has the earliest ones. Only the coordinator can do that, because a node may have missed all of its copies.
// Without a tie it calls no node.
func (s *scatter) addMissedCopies(ctx context.Context, op *operation, lists []table.Rows) error {
	var tiedRows []tiedRow
	for listIndex, rows := range lists {
		tiedRows = s.appendTiedRows(tiedRows, op.Vectors[listIndex], rows, listIndex)
	}
	if len(tiedRows) == 0 {
		return nil
	}
	var detector index.CopyDetector
	listIndex := 0
	for chunk := range slices.Chunk(tiedRows, max(1, rankingRoundBytes/(4*len(op.Vectors[0])))) {
		var encoded table.Rows
		for index := range chunk {
			encoded = table.AppendRow(encoded, &chunk[index].Row)
		}
		withVectors, err := s.readFields(ctx, &operation{key: op.key, Plan: plan.Plan{Include: IncludeVector}}, encoded)
		if err != nil {
			return err
		}
		var selected []tiedRow
		for row := range withVectors.IterateRows() {
			if chunk[0].listIndex != listIndex {
				detector, listIndex = index.CopyDetector{}, chunk[0].listIndex
			}
			if detector.AddVector(row.Vector, row.Mark == index.MarkOmittedTie) {
				selected = append(selected, tiedRow{row, listIndex})
			}
			chunk = chunk[1:]
		}
		for originals := range slices.Chunk(selected, max(1, rankingRoundBytes/maxCopyRowBytes/op.Limit)) {
			if err := s.mergeCopies(ctx, op, originals, lists); err != nil {
				return err
			}
		}
	}
	return nil
}

// maxCopyRowBytes estimates the size of a row without fields, with a long ID.
const maxCopyRowBytes = 256

// appendTiedRows appends the tied rows of a list, without their fields.
func (s *scatter) appendTiedRows(destination []tiedRow, query []float32, list table.Rows, listIndex int) []tiedRow {
	appendRow := func(row table.Row) {
		if index.CanMissCopies(s.state.Space, query, row.RankingDistance) {
			row.Record = record.Record{ID: row.ID}
			destination = append(destination, tiedRow{row, listIndex})
		}
	}
	var previous table.Row
	isPreviousTied := false
	for row := range list.IterateRows() {
		isTied := previous.HasRankingDistance && previous.RankingDistance == row.RankingDistance
		if isTied || isPreviousTied {
			appendRow(previous)
		}
		previous, isPreviousTied = row, isTied || row.Mark == index.MarkOmittedTie
	}
	if isPreviousTied {
		appendRow(previous)
	}
	return destination
}

// mergeCopies asks all nodes for the copies of the vectors of originals, and merges them into lists.
func (s *scatter) mergeCopies(ctx context.Context, op *operation, originals []tiedRow, lists []table.Rows) error {
	lookup := *op
	lookup.Include, lookup.MergeHints, lookup.Vectors = 0, index.CopyLookupHints, nil
	for index := range originals {
		lookup.Vectors = append(lookup.Vectors, originals[index].Vector)
	}
	answers, err := s.gatherAnswers(ctx, &lookup)
	copyLists, err := mergeAnswers(ctx, &lookup, answers, 0, err)
	for index := 0; index < len(originals) && err == nil; index++ {
		list := &lists[originals[index].listIndex]
		if missed := selectMissedCopies(&originals[index].Row, copyLists[index], *list, op.Limit); len(missed) > 0 {
			missed, err = s.readFields(ctx, op, missed)
			*list = table.MergeByDistance([]table.Rows{*list, missed}, op.Limit)
		}
	}
	return err
}

// selectMissedCopies returns the copies that list lacks although they precede its row number limit. They get the
// distances of original.
func selectMissedCopies(original *table.Row, copies, list table.Rows, limit int) (missed table.Rows) {
	isListed, lastRow := map[collection.Offset]bool{}, getLastRow(list, limit)
	for row := range list.IterateRows() {
		if row.RankingDistance == original.RankingDistance {
			isListed[row.InsertionOffset] = true
		}
	}
	for row := range copies.IterateRows() {
		row.Distance, row.RankingDistance = original.Distance, original.RankingDistance
		if row.Mark == index.MarkCopy && !isListed[row.InsertionOffset] && table.CompareByDistance(&row, &lastRow) < 0 {
			missed = table.AppendRow(missed, &row)
		}
	}
	return missed
}

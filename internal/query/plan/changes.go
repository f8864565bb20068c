package plan

import (
	"bytes"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The summary of changeStage is the uvarint offset of the read, and per change its length-prefixed key and IsDeletion.
var changeStage = stage{readTables: readChanges, mergeOutputs: mergeChanges}

func appendChange(summary []byte, change table.Change) []byte {
	return wire.AppendBool(wire.AppendBytes(summary, change.Key), change.IsDeletion)
}

// DecodeChanges returns the summary of a plan with ChangesAfter.
func (o *Output) DecodeChanges() (changes []table.Change, readOffset collection.Offset, _ error) {
	reader := wire.NewReader(o.Summary)
	for readOffset = collection.Offset(reader.ReadUvarint()); reader.Len() > 0; {
		change := table.Change{Key: reader.ReadBytes(), IsDeletion: reader.ReadBool()}
		if changes = append(changes, change); len(change.Key) < table.MinChangeKeyBytes {
			reader.Fail()
		}
	}
	return changes, readOffset, reader.Err()
}

func readChanges(ctx context.Context, p *Plan, input *Input) (Output, error) {
	rows, changes, readOffset, err := input.Tables.GetChanges(ctx, new(p.makeGetRequest(input)), p.ChangesAfter)
	if err != nil {
		return Output{}, err
	}
	output := Output{Lists: []table.Rows{rows}, Summary: wire.AppendUvarint(nil, uint64(readOffset))}
	for _, change := range changes {
		output.Summary = appendChange(output.Summary, change)
	}
	return output, input.AdmitResult(len(output.Summary))
}

func mergeChanges(p *Plan, outputs []Output, _ int) (Output, error) {
	type changedRow struct {
		table.Change
		row table.Rows
	}
	var candidates []changedRow
	merged := Output{Lists: make([]table.Rows, 1)}
	for index := range outputs {
		changes, readOffset, err := outputs[index].DecodeChanges()
		if err != nil {
			return Output{}, err
		}
		merged.Summary = wire.AppendUvarint(merged.Summary[:0], uint64(readOffset)) // All outputs have the same one (I10).
		rows := outputs[index].Lists[0]
		for _, change := range changes {
			candidate := changedRow{Change: change}
			if !change.IsDeletion {
				candidate.row, rows = rows.CutFirstRow()
			}
			candidates = append(candidates, candidate)
		}
	}
	slices.SortFunc(candidates, func(left, right changedRow) int { return bytes.Compare(left.Key, right.Key) })
	for _, candidate := range candidates[:min(len(candidates), p.Limit)] {
		merged.Lists[0], merged.Summary = append(merged.Lists[0], candidate.row...), appendChange(merged.Summary, candidate.Change)
	}
	return merged, nil
}

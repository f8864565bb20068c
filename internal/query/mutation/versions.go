package mutation

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// AbsentVersion is the expected version of a record that must not exist.
const AbsentVersion table.RowVersion = 0

// Precondition says that the record ID has not been written or deleted since it had Version.
type Precondition struct {
	ID      []byte
	Version table.RowVersion
}

// WriteIfVersions appends batch if all preconditions hold, and otherwise returns errcode.Conflict.
func (c *Coordinator) WriteIfVersions(
	ctx context.Context, target Target, batch []byte, preconditions []Precondition,
) error {
	readOffset, err := c.readHeadOffset(ctx, target.Collection, true)
	if err != nil {
		return err
	}
	selector := Selector{IDs: make([][]byte, len(preconditions)), Include: table.IncludeVersion}
	for index, precondition := range preconditions {
		selector.IDs[index] = precondition.ID
	}
	_, err = c.commitRequest(ctx, target, readOffset, func(ctx context.Context, _ *round) (conditionalWrite, error) {
		rows, err := c.reader.ListMatches(ctx, target.Collection, selector, table.NoLimit)
		if err == nil {
			err = checkPreconditions(preconditions, rows)
		}
		return conditionalWrite{batch: batch, conflictKeys: appendIDKeys(nil, selector.IDs), key: target.Key}, err
	})
	return err
}

func checkPreconditions(preconditions []Precondition, rows table.Rows) error {
	versions := make(map[string]table.RowVersion, len(preconditions))
	for row := range rows.IterateRows() {
		versions[string(row.ID)] = row.Version
	}
	for _, expected := range preconditions {
		// A node that has a row of an earlier release in its tail reports a lower version than the row's segment does.
		current := versions[string(expected.ID)]
		if current > expected.Version || current == AbsentVersion && expected.Version != AbsentVersion {
			return errcode.Errorf(errcode.Conflict, "conditional write conflict: record %.60q has version=%d, expected %d",
				expected.ID, current, expected.Version)
		}
	}
	return nil
}

package mutation

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// AbsentVersion is the expected version of a record that must not exist.
const AbsentVersion table.RowVersion = 0

// Precondition says that the record ID has not been written or deleted since it had Version, a result of Codec.EncodeVersion.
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
		if err != nil {
			return conditionalWrite{}, err
		}
		// This read follows that of the rows, so that no version of an earlier history is compared with rows of a later one.
		codec, err := c.ReadCodec(ctx, target.Collection)
		if err == nil {
			err = checkPreconditions(preconditions, rows, &codec)
		}
		return conditionalWrite{batch: batch, conflictKeys: appendIDKeys(nil, selector.IDs), key: target.Key}, err
	})
	return err
}

func checkPreconditions(preconditions []Precondition, rows table.Rows, codec *Codec) error {
	versions := make(map[string]table.RowVersion, len(preconditions))
	for row := range rows.IterateRows() {
		versions[string(row.ID)] = codec.EncodeVersion(row.Version)
	}
	for _, expected := range preconditions {
		if current := versions[string(expected.ID)]; current != expected.Version {
			return errcode.Errorf(errcode.Conflict, "conditional write conflict: record %.60q has version=%d, expected %d",
				expected.ID, current, expected.Version)
		}
	}
	return nil
}

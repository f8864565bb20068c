package mutation

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// ReadToken names the snapshot of a collection before an offset. It is that offset plus 1, so 0 is no token.
type ReadToken uint64

// GetOffset returns the first offset that the snapshot of a token other than 0 lacks.
func (t ReadToken) GetOffset() collection.Offset { return collection.Offset(t - 1) }

// CheckIssued returns errcode.InvalidArgument if the token is beyond headOffset.
func (t ReadToken) CheckIssued(headOffset collection.Offset) error {
	if t.GetOffset() <= headOffset {
		return nil
	}
	return errcode.Errorf(errcode.InvalidArgument, "read_token=%d is above the collection's latest, %d", t, headOffset+1)
}

// CreateReadToken returns the token of a snapshot that has every acknowledged write.
func (c *Coordinator) CreateReadToken(ctx context.Context, reference collection.Reference) (ReadToken, error) {
	headOffset, err := c.readHeadOffset(ctx, reference, false)
	return ReadToken(headOffset + 1), err
}

// Transaction is a batch that depends on the records IDs in the snapshot of Token.
type Transaction struct {
	Token EncodedToken
	// IDs includes those of Batch.
	IDs [][]byte
	// Batch is nil without operations.
	Batch []byte
}

// errTransactionConflict has the message by which Chroma's clients recognize it.
var errTransactionConflict = errcode.Errorf(errcode.Conflict, "conditional write conflict")

// CommitTransaction appends the batch, if there is one. It returns errcode.Conflict if one of the IDs was written after the token, and
// errcode.StaleRead if the log no longer tells.
func (c *Coordinator) CommitTransaction(
	ctx context.Context, target Target, transaction *Transaction,
) (collection.OffsetRange, error) {
	codec, err := c.ReadCodec(ctx, target.Collection)
	if err != nil {
		return collection.OffsetRange{}, err
	}
	validToken, err := codec.DecodeToken(transaction.Token)
	if err != nil {
		return collection.OffsetRange{}, err
	}
	computeWrite := func(ctx context.Context, current *round) (conditionalWrite, error) {
		if current.isPrepared {
			err := c.requireSameHistory(ctx, target.Collection, &codec, transaction.Token)
			if err = cmp.Or(err, validToken.CheckIssued(current.ReadOffset)); err != nil {
				return conditionalWrite{}, err
			}
		}
		if err := c.requireUnchanged(ctx, target.Collection, transaction.IDs, validToken, current.ReadOffset); err != nil {
			return conditionalWrite{}, err
		}
		validToken = ReadToken(current.ReadOffset + 1)
		keys := appendIDKeys(nil, transaction.IDs)
		return conditionalWrite{batch: transaction.Batch, conflictKeys: keys, key: target.Key}, nil
	}
	readOffset := validToken.GetOffset()
	var batch record.Batch
	if transaction.Batch != nil {
		batch, _, err = record.ReadBatch(transaction.Batch)
	}
	if err == nil && (transaction.Batch == nil || batch.Operation.IsDelete()) {
		// The shard admits a delete before a due expiry, which may remove one of the IDs. A barrier logs it first.
		readOffset, err = c.readHeadOffset(ctx, target.Collection, false)
	}
	if err != nil {
		return collection.OffsetRange{}, err
	}
	if transaction.Batch == nil {
		return collection.OffsetRange{}, c.validateReads(ctx, target.Collection, transaction.IDs, validToken, readOffset)
	}
	return c.commitRequest(ctx, target, readOffset, computeWrite)
}

// validateReads is requireUnchanged for a transaction without an append, whose condition would cover the later writes.
func (c *Coordinator) validateReads(
	ctx context.Context, reference collection.Reference, ids [][]byte, token ReadToken, endOffset collection.Offset,
) error {
	hasFilter, err := c.requireUnnamed(ctx, reference, ids, collection.OffsetRange{Start: token.GetOffset(), End: endOffset})
	if err != nil || !hasFilter {
		return err
	}
	if err := c.requireUnremoved(ctx, reference, ids, token); err != nil {
		return err
	}
	// That read may have seen a removed record that was added again after endOffset.
	headOffset, err := c.readHeadOffset(ctx, reference, false)
	if err == nil {
		_, err = c.requireUnnamed(ctx, reference, ids, collection.OffsetRange{Start: endOffset, End: headOffset})
	}
	return err
}

// requireSameHistory returns errcode.StaleRead if a loss was accepted since codec has decoded token.
func (c *Coordinator) requireSameHistory(ctx context.Context, reference collection.Reference, codec *Codec, token EncodedToken) error {
	current, err := c.ReadCodec(ctx, reference)
	if err == nil && current.historyKey != codec.historyKey {
		return newForeignTokenError(token)
	}
	return err
}

// requireUnchanged returns an error if a batch between token and endOffset names or removes one of ids.
func (c *Coordinator) requireUnchanged(
	ctx context.Context, reference collection.Reference, ids [][]byte, token ReadToken, endOffset collection.Offset,
) error {
	hasFilter, err := c.requireUnnamed(ctx, reference, ids, collection.OffsetRange{Start: token.GetOffset(), End: endOffset})
	if err != nil || !hasFilter {
		return err
	}
	return c.requireUnremoved(ctx, reference, ids, token)
}

// requireUnnamed returns an error if a batch of offsets names one of ids, and reports whether one has a filter.
func (c *Coordinator) requireUnnamed(
	ctx context.Context, reference collection.Reference, ids [][]byte, offsets collection.OffsetRange,
) (hasFilter bool, err error) {
	if offsets.Start == offsets.End {
		return false, nil
	}
	isWatched := make(map[string]bool, len(ids))
	for _, id := range ids {
		isWatched[string(id)] = true
	}
	err = visitBatches(ctx, c.shards, reference, offsets, math.MaxInt, func(batch *record.Batch) error {
		hasFilter = hasFilter || batch.HasFilter()
		for _, operand := range batch.IterateRecords() {
			if isWatched[string(operand.ID)] {
				return errTransactionConflict
			}
		}
		return nil
	})
	return hasFilter, err
}

// requireUnremoved returns an error if one of ids is absent, but was present in the snapshot of token.
func (c *Coordinator) requireUnremoved(
	ctx context.Context, reference collection.Reference, ids [][]byte, token ReadToken,
) error {
	if len(ids) == 0 { // A Selector without IDs matches every record.
		return nil
	}
	rows, err := c.reader.ListMatches(ctx, reference, Selector{IDs: ids}, table.NoLimit)
	isPresent := map[string]bool{}
	for row := range rows.IterateRows() {
		isPresent[string(row.ID)] = true
	}
	absentIDs := slices.DeleteFunc(slices.Clone(ids), func(id []byte) bool { return isPresent[string(id)] })
	if err != nil || len(absentIDs) == 0 {
		return err
	}
	if rows, err = c.reader.ListMatches(ctx, reference, Selector{IDs: absentIDs, Token: token}, 1); len(rows) > 0 {
		return errTransactionConflict
	}
	return err
}

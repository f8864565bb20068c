package gateway

import (
	"context"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query"
)

// checkMergedSizes rejects an upsert or update that would change a record's metadata, and leave it above
// record.MaxMetadataBytes without shrinking it. It reads the records, so the shard requires it only for a
// collection in which compaction has found such a record. See journal/decisions/record-growth.md.
func (g *Gateway) checkMergedSizes(ctx context.Context, reference collection.Reference, encodedBatch []byte) error {
	batch, _, err := record.ReadBatch(encodedBatch)
	if err != nil || !batch.Operation.CanMerge() {
		return err
	}
	request := query.GetRequest{Collection: reference, Limit: query.NoLimit, Include: query.IncludeMetadata}
	operandsByID := map[string][]*record.Record{}
	for _, operand := range batch.IterateRecords() {
		if batch.GetOperation(&operand) == record.OperationAdd {
			continue
		}
		operands := operandsByID[string(operand.ID)]
		if operands == nil {
			request.IDs = append(request.IDs, operand.ID)
		}
		operandsByID[string(operand.ID)] = append(operands, &operand)
	}
	if len(request.IDs) == 0 {
		return nil
	}
	var result query.Result
	if err := g.config.Queries.Get(ctx, &request, &result); errcode.GetCode(err) == errcode.TooLarge {
		return errcode.Errorf(errcode.TooLarge, "the stored metadata of these records exceeds %d bytes in total; "+
			"send smaller batches, and delete each record with more than %d bytes of it", query.MaxResultBytes, record.MaxMetadataBytes)
	} else if err != nil {
		return err
	}
	for _, current := range result.Lists[0] {
		operand := record.CombineOperands(operandsByID[string(current.ID)])
		if err := checkMergedSize(&current.Record, operand.Metadata); err != nil {
			return err
		}
	}
	return nil
}

// checkMergedSize does not build the merged metadata, for which the request has reserved no memory.
func checkMergedSize(current *record.Record, patch record.Metadata) error {
	merged := record.PatchedMetadata{Base: current.Metadata, Patches: []record.Metadata{patch}}
	if sizeBytes := merged.GetSize(); sizeBytes > record.MaxMetadataBytes && sizeBytes >= len(current.Metadata) && !merged.IsEqual(current.Metadata) {
		return errcode.Errorf(errcode.TooLarge, "the merged metadata of record %.60q would have %d bytes, which exceeds the limit of %d; "+
			"remove keys by setting them to null, or delete the record", current.ID, sizeBytes, record.MaxMetadataBytes)
	}
	return nil
}

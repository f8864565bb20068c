package record

// Operation is the kind of a batch. The values are stored.
type Operation uint8

const (
	// OperationAdd inserts absent records and ignores present ones.
	OperationAdd Operation = iota + 1
	// OperationUpsert inserts absent records and merges into present ones.
	OperationUpsert
	// OperationUpdate merges into present records and ignores absent ones.
	OperationUpdate
	// OperationDelete removes records by ID.
	OperationDelete
	// OperationDeleteWhere takes one offset. Without a filter it removes the listed records. With one it removes the
	// records that match at the batch's offset, and if the batch lists records, only those IDs are candidates.
	OperationDeleteWhere
	// OperationTransaction applies each record with its own Record.Operation.
	OperationTransaction
)

// IsDelete reports whether a batch of the operation only removes records.
func (o Operation) IsDelete() bool { return o == OperationDelete || o == OperationDeleteWhere }

// CanMerge reports whether a batch of the operation can merge a record into a stored one.
func (o Operation) CanMerge() bool {
	return o == OperationUpsert || o == OperationUpdate || o == OperationTransaction
}

// Effect is what one operation does to one record ID.
type Effect uint8

const (
	// EffectNone leaves the ID as it was.
	EffectNone Effect = iota
	// EffectInsert creates a row, whose insertion offset is the operation's offset.
	EffectInsert
	// EffectReplace replaces the row, which keeps its insertion offset.
	EffectReplace
	// EffectRemove deletes the row.
	EffectRemove
)

// GetEffect returns the effect of operation on an ID that is present or absent. For
// OperationDeleteWhere, isPresent also means that the row matches the filter.
func GetEffect(operation Operation, isPresent bool) Effect {
	switch {
	case !isPresent && (operation == OperationAdd || operation == OperationUpsert):
		return EffectInsert
	case !isPresent || operation == OperationAdd:
		return EffectNone
	case operation == OperationUpsert || operation == OperationUpdate:
		return EffectReplace
	default:
		return EffectRemove
	}
}

// MergeRecord returns the row that results from writing operand over current, which is the zero Record
// for an insert. Only the fields of current that operand lacks, and its metadata, are read. The result
// aliases both arguments, and its metadata is appended to metadataBuffer[:0].
func MergeRecord(current, operand *Record, metadataBuffer []byte) Record {
	merged := *operand
	if merged.Vector == nil {
		merged.Vector = current.Vector
	}
	if merged.Document == nil {
		merged.Document = current.Document
	}
	if merged.URI == nil {
		merged.URI = current.URI
	}
	merged.Metadata = mergeMetadata(metadataBuffer[:0], current.Metadata, operand.Metadata, false)
	return merged
}

// CombineOperands returns one operand whose merge equals merging operands in order. They have one ID. The result aliases them.
func CombineOperands(operands []*Record) Record {
	var combined Record
	patches := make([]Metadata, len(operands))
	for index, operand := range operands {
		// A merge would drop the null values, which the combined operand must keep.
		withoutMetadata := *operand
		patches[index], withoutMetadata.Metadata = operand.Metadata, nil
		combined = MergeRecord(&combined, &withoutMetadata, nil)
	}
	combined.Metadata = combinePatches(patches)
	return combined
}

// combinePatches returns one patch with the effect of all, in order. It is a merge sort, so it holds at most twice their size.
func combinePatches(patches []Metadata) Metadata {
	switch len(patches) {
	case 0:
		return nil
	case 1:
		return patches[0]
	}
	return mergeMetadata(nil, combinePatches(patches[:len(patches)/2]), combinePatches(patches[len(patches)/2:]), true)
}

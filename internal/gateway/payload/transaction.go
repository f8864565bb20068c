package payload

import (
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/query/mutation"
)

var (
	snapshotGetFieldNames = append(slices.Clip(getFieldNames), readTokenName)
	commitFieldNames      = []string{readTokenName, "read_ids", "operations"}
	operationFieldNames   = []string{"operation", "payload"}
	// operationNames is indexed by record.Operation less 1.
	operationNames = []string{"add", "upsert", "update", "delete"}
)

func (p *Parser) readToken() mutation.EncodedToken {
	token := p.decoder.ReadCount(maxSafeInteger)
	if token == 0 {
		p.decoder.Failf("expected a token of at least 1, got 0")
	}
	return mutation.EncodedToken(token)
}

// ParseSnapshotGet decodes the body of a transaction's get.
func (p *Parser) ParseSnapshotGet(body []byte) (Selection, error) {
	return p.parseGet(body, snapshotGetFieldNames)
}

// AppendTokenField appends the RenderOptions.ExtraFields of a selection that has a token.
func (s *Selection) AppendTokenField(destination []byte) []byte {
	if s.Token == 0 {
		return destination
	}
	return strconv.AppendUint(append(destination, `,"`+readTokenName+`":`...), uint64(s.Token), 10)
}

// Commit is the body of a transaction's commit. Its Token is 0 if it is unconditional.
type Commit struct {
	mutation.Transaction
	RecordCount int
}

// ParseCommit decodes the body of a transaction's commit. Its batch is nil without records, and is otherwise followed
// by spareCapacity bytes of capacity.
func (p *Parser) ParseCommit(body []byte, spareCapacity int) (commit Commit, _ error) {
	dimension, hasOperations, sentIDCount := 0, false, 0
	err := p.parseBody(body, commitFieldNames, func(name []byte) bool {
		switch string(name) {
		case readTokenName:
			commit.Token = p.readToken()
		case "read_ids":
			_, sentIDCount = p.readSelectorIDs()
		case "operations":
			hasOperations = true
			for index := range p.decoder.IterateArray() {
				if p.checkRecordIndex(index) {
					p.readOperation(&dimension)
				}
			}
		default:
			return false
		}
		return true
	})
	switch {
	case err != nil:
		return commit, err
	case !hasOperations:
		return commit, newInvalidError("operations: the field is required")
	case commit.Token == 0 && sentIDCount > 0:
		return commit, newInvalidError("read_ids: requires a %s", readTokenName)
	}
	hasOnlyDeletes := true
	for index := range p.records {
		p.ids = append(p.ids, p.records[index].ID)
		hasOnlyDeletes = hasOnlyDeletes && p.records[index].Operation == record.OperationDelete
	}
	commit.IDs, commit.RecordCount = p.ids, len(p.records)
	if !hasOnlyDeletes {
		getRecord := func(index int) record.Record { return p.records[index] }
		commit.Batch, err = p.encodeBatch(record.OperationTransaction, len(p.records), spareCapacity, getRecord)
	} else { // Deletes have higher limits in admission.
		commit.Batch, err = p.EncodeDelete(p.ids[len(p.ids)-len(p.records):], spareCapacity)
	}
	return commit, err
}

// readOperation appends the records of one element of operations.
func (p *Parser) readOperation(dimension *int) {
	// The payload may precede the operation, so it is read by the rules of an update, which accept the most.
	columns, operation := newColumnReader(p, record.OperationUpdate, len(p.records)), record.Operation(0)
	p.readRequestObject(operationFieldNames, func(name []byte) bool {
		switch string(name) {
		case "operation":
			text := p.decoder.ReadString()
			if operation = record.Operation(slices.Index(operationNames, string(text)) + 1); operation == 0 {
				p.decoder.Failf("expected %s, got %.40q", FormatAlternatives(operationNames), text)
			}
		case "payload":
			p.readRequestObject(columnNames[:], func(name []byte) bool { return columns.readField(name, dimension) })
		default:
			return false
		}
		return true
	})
	if columns.operation = operation; operation == 0 {
		p.decoder.Failf("operation: the field is required")
	} else if err := columns.checkLengths(); err != nil {
		p.decoder.Fail(err)
	}
	for index := columns.firstIndex; index < len(p.records) && !p.decoder.HasFailed(); index++ {
		p.records[index].Operation = operation
		if problem := findOperandProblem(&p.records[index]); problem != "" {
			p.decoder.Failf("record %.60q of the %s %s", p.records[index].ID, operationNames[operation-1], problem)
		}
	}
}

// findOperandProblem applies the rules of operand.Operation that an update lacks. It returns "" if they hold.
func findOperandProblem(operand *record.Record) string {
	if operand.Vector == nil && record.GetEffect(operand.Operation, false) == record.EffectInsert {
		return "has no embedding"
	}
	hasValues := operand.Vector != nil || operand.Document != nil || operand.URI != nil || operand.Metadata != nil
	if operand.Operation == record.OperationDelete && hasValues {
		return "has values besides its ID"
	}
	for key, value := range operand.Metadata.IterateFields() {
		isExpiry := record.IsExpiryKey(key) || string(key) == record.LiteralNullKey
		if operand.Operation == record.OperationAdd && value.GetType() == record.TypeNull && !isExpiry {
			return "has a null metadata value"
		}
	}
	return ""
}

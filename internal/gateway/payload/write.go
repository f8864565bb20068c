package payload

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/wire"
)

type writeColumn int

const (
	columnIDs writeColumn = iota
	columnEmbeddings
	columnDocuments
	columnURIs
	columnMetadatas
)

var columnNames = [...]string{"ids", "embeddings", "documents", "uris", "metadatas"}

var versionedColumnNames = append(columnNames[:], ifVersionsName)

// ParseWrite decodes the body of an add, upsert or update into a record batch, followed by
// spareCapacity bytes of capacity. It returns nil for a request without records. It sets the result of GetPreconditions.
func (p *Parser) ParseWrite(body []byte, operation record.Operation, spareCapacity int) ([]byte, error) {
	columns, validNames := newColumnReader(p, operation, 0), versionedColumnNames
	if operation == record.OperationAdd {
		validNames = columnNames[:]
	}
	dimension := 0
	err := p.parseBody(body, validNames, func(name []byte) bool {
		return columns.readField(name, &dimension) || operation != record.OperationAdd && p.readVersionsField(name)
	})
	if err == nil {
		err = columns.checkLengths()
	}
	if err == nil {
		err = p.bindPreconditions(len(p.records), func(index int) []byte { return p.records[index].ID })
	}
	if err != nil {
		return nil, err
	}
	return p.encodeBatch(operation, len(p.records), spareCapacity, func(index int) record.Record { return p.records[index] })
}

const absentColumn = -1

// columnReader appends the records of one write to those of its parser.
type columnReader struct {
	parser     *Parser
	operation  record.Operation
	firstIndex int
	lengths    [len(columnNames)]int
}

func newColumnReader(p *Parser, operation record.Operation, firstIndex int) columnReader {
	columns := columnReader{parser: p, operation: operation, firstIndex: firstIndex}
	for column := range columns.lengths {
		columns.lengths[column] = absentColumn
	}
	return columns
}

// readField returns false unless name is that of a column.
func (r *columnReader) readField(name []byte, dimension *int) bool {
	column := slices.Index(columnNames[:], string(name))
	if column >= 0 {
		r.lengths[column] = r.parser.readColumn(writeColumn(column), r.operation, r.firstIndex, dimension)
	}
	return column >= 0
}

func (r *columnReader) checkLengths() error {
	needsVectors, idCount := record.GetEffect(r.operation, false) == record.EffectInsert, r.lengths[columnIDs]
	for column, length := range r.lengths {
		isRequired := writeColumn(column) == columnIDs || (writeColumn(column) == columnEmbeddings && needsVectors)
		if length == absentColumn && isRequired {
			return newInvalidError("%s: the field is required", columnNames[column])
		}
		if length != absentColumn && length != idCount {
			return newInvalidError("%s: has %d elements, but ids has %d", columnNames[column], length, idCount)
		}
	}
	return nil
}

// readColumn stores each element of an array in the record at firstIndex plus its index, and returns the length.
func (p *Parser) readColumn(column writeColumn, operation record.Operation, firstIndex int, dimension *int) int {
	isNullable := column != columnIDs && (column != columnEmbeddings || operation == record.OperationUpdate)
	length := 0
	for index := range p.decoder.IterateArray() {
		if index += firstIndex; !p.checkRecordIndex(index) {
			break
		}
		if length++; index == len(p.records) {
			if len(p.records) == cap(p.records) {
				// Doubling leaves less garbage than the growth of append.
				p.records = slices.Grow(p.records, min(length, maxRecordCount-index))
			}
			p.records = append(p.records, record.Record{})
		}
		switch target := &p.records[index]; {
		case isNullable && p.decoder.SkipNull():
		case column == columnIDs:
			target.ID = p.readID()
		case column == columnEmbeddings:
			target.Vector = p.readVector(dimension)
		case column == columnDocuments:
			target.Document = p.readText(maxDocumentBytes)
		case column == columnURIs:
			target.URI = p.readText(maxURIBytes)
		default:
			target.Metadata = p.readMetadata(metadataRules{
				allowsNull: operation != record.OperationAdd, allowsArray: true, reservedKey: record.ExpiresAtKey,
			})
		}
	}
	return length
}

func (p *Parser) readID() []byte {
	id := p.readText(maxIDBytes)
	if len(id) == 0 {
		p.decoder.Failf("an ID must not be empty")
	}
	return id
}

// EncodeDelete returns the batch that deletes ids, followed by spareCapacity bytes of capacity.
func (p *Parser) EncodeDelete(ids [][]byte, spareCapacity int) ([]byte, error) {
	return p.encodeBatch(record.OperationDelete, len(ids), spareCapacity, func(index int) record.Record { return record.Record{ID: ids[index]} })
}

func (p *Parser) encodeBatch(operation record.Operation, recordCount, spareCapacity int, getRecord func(index int) record.Record) ([]byte, error) {
	// maxFramingBytes covers the header of a batch, or the flags and lengths of a record.
	const maxFramingBytes = 20
	if recordCount == 0 {
		return nil, nil
	}
	sizeBytes := maxFramingBytes
	for index := range recordCount {
		operand := getRecord(index)
		sizeBytes += maxFramingBytes + len(operand.ID) + 4*len(operand.Vector) + len(operand.Document) + len(operand.URI) + len(operand.Metadata)
	}
	if sizeBytes-(recordCount+1)*maxFramingBytes > MaxBatchBytes {
		return nil, newBatchSizeError()
	}
	builder := record.StartBatch(wire.GrowBytes(p.batch[:0], sizeBytes+spareCapacity), operation, nil)
	for index := range recordCount {
		operand := getRecord(index)
		builder.AddRecord(&operand)
		if err := p.Meter.Charge(stringCost + time.Duration(sizeBytes/recordCount)*textByteCost); err != nil {
			return nil, err
		}
	}
	p.batch = builder.FinishBatch()
	return p.batch, nil
}

// OnlyRemovesKeys reports whether the records of the last ParseWrite or ParseCommit have only IDs and metadata values that are null.
func (p *Parser) OnlyRemovesKeys() bool {
	for index := range p.records {
		operand := &p.records[index]
		if operand.Vector != nil || operand.Document != nil || operand.URI != nil || !operand.Metadata.HasOnlyNulls() {
			return false
		}
	}
	return true
}

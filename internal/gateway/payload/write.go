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

// ParseWrite decodes the body of an add, upsert or update into a record batch, followed by
// spareCapacity bytes of capacity. It returns nil for a request without records.
func (p *Parser) ParseWrite(body []byte, operation record.Operation, spareCapacity int) ([]byte, error) {
	const absent = -1
	lengths := [len(columnNames)]int{absent, absent, absent, absent, absent}
	dimension := 0
	err := p.parseBody(body, columnNames[:], func(name []byte) bool {
		column := slices.Index(columnNames[:], string(name))
		if column >= 0 {
			lengths[column] = p.readColumn(writeColumn(column), operation, &dimension)
		}
		return column >= 0
	})
	if err != nil {
		return nil, err
	}
	for column, length := range lengths {
		isRequired := writeColumn(column) == columnIDs || (writeColumn(column) == columnEmbeddings && operation != record.OperationUpdate)
		if length == absent && isRequired {
			return nil, newInvalidError("%s: the field is required", columnNames[column])
		}
		if length != absent && length != lengths[columnIDs] {
			return nil, newInvalidError("%s: has %d elements, but ids has %d", columnNames[column], length, lengths[columnIDs])
		}
	}
	return p.encodeBatch(operation, len(p.records), spareCapacity, func(index int) record.Record { return p.records[index] })
}

// readColumn stores each element of an array in the record at its index, and returns the length.
func (p *Parser) readColumn(column writeColumn, operation record.Operation, dimension *int) int {
	isNullable := column != columnIDs && (column != columnEmbeddings || operation == record.OperationUpdate)
	length := 0
	for index := range p.decoder.IterateArray() {
		if !p.checkRecordIndex(index) {
			break
		}
		if length++; length > len(p.records) {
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
			target.Metadata = p.readMetadata(metadataRules{allowsNull: operation != record.OperationAdd, allowsArray: true})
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

package payload

import (
	"bytes"
	"slices"
	"strings"

	"github.com/segmentio/asm/base64"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/platform/wire"
)

// LineFields names the fields of a record in JSON Lines, in the order of a write's columns: ID, embedding,
// document, URI and metadata.
type LineFields [len(columnNames)]string

// DefaultLineFields are the names that AppendLine writes.
var DefaultLineFields = LineFields{"id", "embedding", "document", "uri", "metadata"}

// lineMetadataRules accept empty arrays and NaN, which data frame libraries write for an absent value.
var lineMetadataRules = metadataRules{allowsNull: true, allowsArray: true, hasDataFrameNulls: true, isMerged: true}

// MaxLineDimension is the limit of a write on the dimension.
const MaxLineDimension = maxDimension

// LineHooks has the parts of ParseLine that depend on an import's options.
type LineHooks struct {
	// ReadVector consumes an embedding that is not an array. It returns 1 to MaxLineDimension finite numbers, or fails decoder.
	ReadVector func(decoder *jsoncodec.Decoder) []float32
	// VisitOther receives each other field that is not null, with its JSON text, and may reject it.
	VisitOther func(name, value []byte) error
	// AllowsNoVector accepts a record whose embedding is missing, null or empty.
	AllowsNoVector bool
}

// ParseLine decodes one record by the rules of an upsert, except that an integer ID becomes its text, that NaN is null,
// that the metadata may be a string of JSON, and that it may be that of several upserts. hooks may be nil for a line
// in the form of AppendLine.
func (p *Parser) ParseLine(line []byte, fields *LineFields, hooks *LineHooks) (parsed record.Record, _ error) {
	allowsNoVector := hooks != nil && hooks.AllowsNoVector
	err := p.parseBody(line, fields[:], func(name []byte) bool {
		if p.decoder.SkipNaN() {
			return true
		}
		switch writeColumn(slices.Index(fields[:], string(name))) {
		case columnIDs:
			parsed.ID = p.readLineID()
		case columnEmbeddings:
			if hooks != nil && p.decoder.PeekKind() != jsoncodec.KindArray {
				parsed.Vector = hooks.ReadVector(&p.decoder)
			} else if !allowsNoVector || !p.decoder.SkipEmptyArray() {
				parsed.Vector = p.readVector(new(int))
			}
		case columnDocuments:
			parsed.Document = p.readText(maxDocumentBytes)
		case columnURIs:
			parsed.URI = p.readText(maxURIBytes)
		case columnMetadatas:
			p.decoder.ReadQuotedOrPlain('{', func() { parsed.Metadata = p.readMetadata(lineMetadataRules) })
		default:
			if err := hooks.VisitOther(name, p.decoder.SkipValueWithNaN()); err != nil {
				p.decoder.Fail(err)
			}
		}
		return true
	})
	switch {
	case err != nil:
	case parsed.ID == nil:
		err = newInvalidError("%s: the field is missing or null", fields[columnIDs])
	case parsed.Vector == nil && !allowsNoVector:
		err = newInvalidError("%s: the field is missing or null", fields[columnEmbeddings])
	}
	return parsed, err
}

func (p *Parser) readLineID() []byte {
	if p.decoder.PeekKind() != jsoncodec.KindNumber {
		return p.readID()
	}
	text, isInteger := p.decoder.ReadNumber()
	if !isInteger || len(text) > maxIDBytes {
		p.decoder.Failf("expected a string or an integer, got %.40s", text)
	}
	return text
}

// ParseMetadata decodes the metadata object of a record.
func (p *Parser) ParseMetadata(text []byte) (record.Metadata, error) {
	p.decoder.Reset(text)
	p.resetArenas()
	metadata := p.readMetadata(lineMetadataRules)
	return metadata, p.decoder.Finish()
}

// AppendMetadata appends a JSON object without the null values, or null if no value remains.
func AppendMetadata(destination []byte, metadata record.Metadata) []byte {
	return appendMetadata(destination, metadata)
}

// AppendLine appends a record as one line of JSON Lines, which ParseLine decodes to the same bits.
func AppendLine(destination []byte, row *record.Record) []byte {
	destination = jsoncodec.AppendString(append(destination, `{"id":`...), row.ID)
	destination = jsoncodec.AppendVector(append(destination, `,"embedding":`...), row.Vector)
	if row.Document != nil {
		destination = jsoncodec.AppendString(append(destination, `,"document":`...), row.Document)
	}
	if row.URI != nil {
		destination = jsoncodec.AppendString(append(destination, `,"uri":`...), row.URI)
	}
	if len(row.Metadata) > 0 {
		destination = appendMetadata(append(destination, `,"metadata":`...), row.Metadata)
	}
	return append(destination, "}\n"...)
}

// AppendBase64Vector appends a vector as a JSON string.
func AppendBase64Vector(destination []byte, vector []float32) []byte {
	start, length := len(destination)+1, base64.StdEncoding.EncodedLen(4*len(vector))
	destination = slices.Grow(append(destination, '"'), length+1)[:start+length]
	base64.StdEncoding.Encode(destination[start:], wire.CastToBytes(vector))
	return append(destination, '"')
}

// CheckReservedKeys returns the error that a write would get for the keys of metadata with reservedPrefix. ParseLine accepts
// them, because it also reads stored records.
func (p *Parser) CheckReservedKeys(metadata record.Metadata) error {
	if !bytes.Contains(metadata, []byte(reservedPrefix)) {
		return nil
	}
	p.decoder.Reset(nil)
	for key, value := range metadata.IterateFields() {
		if bytes.HasPrefix(key, []byte(reservedPrefix)) {
			p.fields = p.fields[:0]
			if p.checkReservedField(key, value, record.ExpiresAtKey); p.decoder.HasFailed() {
				return newInvalidError("%.80s: %s", key, strings.TrimPrefix(p.decoder.Finish().Error(), "request body: "))
			}
		}
	}
	return nil
}

// MaxLineCount bounds the lines of one request. The rest of maxRecordCount is for the parts of the records that AddRecord splits.
const MaxLineCount = maxRecordCount / 2

// WriteBuilder encodes the body of an add or an upsert. The zero value is empty.
type WriteBuilder struct {
	// IgnoresTTL keeps the collection's TTL from applying to the records that have no expiry time.
	IgnoresTTL bool
	columns    [len(columnNames)][]byte
}

// ReserveBytes makes room for embeddings of that encoded size.
func (b *WriteBuilder) ReserveBytes(sizeBytes int) {
	b.columns[columnEmbeddings] = slices.Grow(b.columns[columnEmbeddings], sizeBytes)
}

// maxExpiryBytes bounds the field that AddRecord repeats in each part of a record.
const maxExpiryBytes = 64

// FitsOneRecord reports whether AddRecord never splits a record with metadata.
func FitsOneRecord(metadata record.Metadata) bool {
	keyCount := 0
	for range metadata.IterateFields() {
		keyCount++
	}
	return keyCount < maxMetadataKeyCount && len(metadata) <= record.MaxMetadataBytes-maxExpiryBytes
}

// AddRecord copies operand, without the null values of its metadata. Metadata above the limits of one written record
// becomes several records of the same ID, which an upsert merges.
func (b *WriteBuilder) AddRecord(operand *record.Record) {
	// Every part needs the expiry time, because an upsert without it applies the TTL.
	var expiry record.Metadata
	if value := operand.Metadata.FindValue([]byte(record.ExpiresAtKey)); value != nil {
		expiry = record.AppendMetadata(nil, []record.Field{{Key: []byte(record.ExpiresAtKey), Value: value}})
	}
	maxKeyCount, maxBytes := maxMetadataKeyCount, record.MaxMetadataBytes
	if expiry != nil || b.IgnoresTTL {
		maxKeyCount, maxBytes = maxKeyCount-1, maxBytes-maxExpiryBytes
	}
	for part, remaining := *operand, operand.Metadata; ; part.Document, part.URI = nil, nil {
		length, reader := 0, wire.NewReader(remaining)
		for keyCount := 0; keyCount < maxKeyCount && reader.Len() > 0; keyCount++ {
			if _, _ = reader.ReadBytes(), reader.ReadBytes(); len(remaining)-reader.Len() > maxBytes && length > 0 {
				break
			}
			length = len(remaining) - reader.Len()
		}
		part.Metadata, remaining = remaining[:length], remaining[length:]
		if expiry != nil {
			part.Metadata = record.CombineMetadata(nil, part.Metadata, expiry)
		}
		if b.appendColumns(&part); len(remaining) == 0 {
			return
		}
	}
}

func (b *WriteBuilder) appendColumns(operand *record.Record) {
	columns := &b.columns
	columns[columnIDs] = append(jsoncodec.AppendString(columns[columnIDs], operand.ID), ',')
	columns[columnEmbeddings] = append(AppendBase64Vector(columns[columnEmbeddings], operand.Vector), ',')
	columns[columnDocuments] = append(appendNullableString(columns[columnDocuments], operand.Document), ',')
	columns[columnURIs] = append(appendNullableString(columns[columnURIs], operand.URI), ',')
	metadatas := appendMetadata(columns[columnMetadatas], operand.Metadata)
	if b.IgnoresTTL && operand.Metadata.FindValue([]byte(record.ExpiresAtKey)).GetType() == record.TypeNull &&
		operand.Metadata.FindValue([]byte(literalExpiryKey)).GetType() == record.TypeNull {
		if prefix, isEmpty := bytes.CutSuffix(metadatas, []byte("null")); isEmpty {
			metadatas = append(prefix, '{')
		} else {
			metadatas[len(metadatas)-1] = ','
		}
		metadatas = append(metadatas, `"`+literalExpiryKey+`":null}`...)
	}
	columns[columnMetadatas] = append(metadatas, ',')
}

// FinishBody returns the body, and empties the builder.
func (b *WriteBuilder) FinishBody() []byte {
	sizeBytes := 128
	for _, column := range b.columns {
		sizeBytes += len(column)
	}
	body, separator := make([]byte, 0, sizeBytes), byte('{')
	for index, column := range b.columns {
		body = append(append(append(body, separator, '"'), columnNames[index]...), `":[`...)
		body, separator, b.columns[index] = closeArray(append(body, column...)), ',', column[:0]
	}
	return append(body, '}')
}

// Package payload converts between the JSON bodies of the Chroma v2 API and logvec's types.
//
// Invariant: a request that parses without an error is completely valid, except for its dimension,
// which only the collection knows. No operation that this package encodes can fail when it is folded.
package payload

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/mutation"
)

// Parser decodes request bodies into buffers that it reuses. A result aliases the Parser and the
// body, and is valid until the next Parse call. The zero value is ready.
type Parser struct {
	// Meter is charged for the work of each parse. It may be nil.
	Meter *overload.Meter
	// HasJavaScriptNumbers says that the sender has only float64, which it prints as an integer below 1e21.
	HasJavaScriptNumbers bool

	decoder    jsoncodec.Decoder
	fieldNames [][]byte
	// omitsInvalidSettings is set for a stored configuration, which an earlier release may have accepted.
	omitsInvalidSettings bool

	records []record.Record
	ids     [][]byte
	vectors [][]float32
	// hasReservedKey is set if some metadata has the reservedKey of its rules.
	hasReservedKey bool
	hasNullExpiry  bool
	hasFalseExpiry bool
	// preconditions is nil without the field if_versions.
	preconditions []mutation.Precondition
	// These arenas only grow during a parse, so earlier slices of them stay valid.
	vectorArena   []float32
	metadataArena []byte
	// arenaBytes counts the values in all chunks of both arenas.
	arenaBytes int

	// Scratch space for one metadata object or one filter leaf.
	fields     []record.Field
	values     []record.Value
	valueArena []byte

	// isSearch allows the filters {} and #id.
	isSearch      bool
	indexUses     []indexUse
	filterSize    filterSize
	encodedFilter []byte
	batch         []byte
}

// maxFieldCount bounds the top-level fields, which are compared with each other.
const maxFieldCount = 64

// parseBody calls readField for each top-level field that is not null. readField consumes the value,
// or returns false for an unknown field, which is an error that lists validNames.
func (p *Parser) parseBody(body []byte, validNames []string, readField func(name []byte) bool) error {
	p.decoder.Reset(body)
	p.fieldNames, p.records, p.ids, p.vectors = p.fieldNames[:0], p.records[:0], p.ids[:0], p.vectors[:0]
	p.values, p.encodedFilter, p.batch, p.filterSize = p.values[:0], p.encodedFilter[:0], p.batch[:0], filterSize{}
	clear(p.indexUses)
	p.indexUses = p.indexUses[:0]
	p.resetArenas()
	p.chargeWork(time.Duration(len(body)) * textByteCost)
	p.preconditions, p.hasReservedKey, p.hasNullExpiry, p.hasFalseExpiry = nil, false, false, false
	p.readRequestObject(validNames, readField)
	if cap(p.valueArena) > maxRetainedScratchBytes {
		p.valueArena = nil
	}
	return p.decoder.Finish()
}

// readRequestObject reads an object as parseBody does.
func (p *Parser) readRequestObject(validNames []string, readField func(name []byte) bool) {
	firstIndex := len(p.fieldNames)
	for name := range p.decoder.IterateObject() {
		switch {
		case slices.ContainsFunc(p.fieldNames[firstIndex:], func(earlier []byte) bool { return bytes.Equal(earlier, name) }):
			p.decoder.Failf("the field occurs twice")
		case len(p.fieldNames)-firstIndex == maxFieldCount:
			p.decoder.Failf("the request has more than %d fields", maxFieldCount)
		case !p.decoder.SkipNull() && !readField(name):
			explanation := ""
			if string(name) == "query_texts" {
				explanation = "; the server has no embedding model, so the client must embed the texts"
			}
			p.decoder.Failf("unknown field; expected %s%s", FormatAlternatives(validNames), explanation)
		}
		p.fieldNames = append(p.fieldNames, name)
	}
	p.fieldNames = p.fieldNames[:firstIndex]
}

// FormatAlternatives lists names for an error message, as in "a, b or c".
func FormatAlternatives(names []string) string {
	switch lastIndex := len(names) - 1; lastIndex {
	case -1:
		return "none"
	case 0:
		return names[0]
	default:
		return strings.Join(names[:lastIndex], ", ") + " or " + names[lastIndex]
	}
}

// These estimate the time to decode and encode each element of a request.
const (
	stringCost    = 50 * time.Nanosecond
	textByteCost  = time.Nanosecond
	arenaByteCost = 2 * time.Nanosecond
)

func (p *Parser) chargeWork(estimate time.Duration) {
	if err := p.Meter.Charge(estimate); err != nil {
		p.decoder.Fail(err)
	}
}

func (p *Parser) resetArenas() {
	p.vectorArena, p.metadataArena, p.arenaBytes = p.vectorArena[:0], p.metadataArena[:0], 0
}

// readText reads a string of at most maxBytes.
func (p *Parser) readText(maxBytes int) []byte {
	text := p.decoder.ReadString()
	if p.chargeWork(stringCost + time.Duration(len(text))*textByteCost); len(text) > maxBytes {
		p.decoder.Failf("the length %d of %.40q exceeds the limit of %d bytes", len(text), text, maxBytes)
	}
	return text
}

// readVector reads an embedding in either encoding. All embeddings of a request have one dimension.
func (p *Parser) readVector(dimension *int) []float32 {
	p.vectorArena = jsoncodec.ContinueArena(p.vectorArena)
	startIndex := len(p.vectorArena)
	if p.decoder.PeekKind() == jsoncodec.KindString {
		p.vectorArena = p.decoder.ReadBase64Vector(p.vectorArena, maxDimension)
	} else {
		p.vectorArena = p.decoder.ReadNumberVector(p.vectorArena, maxDimension)
	}
	vector := slices.Clip(p.vectorArena[startIndex:])
	if *dimension == 0 {
		*dimension = len(vector)
	} else if len(vector) != *dimension {
		p.decoder.Failf("dimension mismatch: got %d, but earlier embeddings of the request have %d", len(vector), *dimension)
	}
	p.addArenaBytes(4 * len(vector))
	return vector
}

// addArenaBytes stops a body whose binary form, which can be five times its text, is too large.
func (p *Parser) addArenaBytes(sizeBytes int) {
	p.chargeWork(time.Duration(sizeBytes) * arenaByteCost)
	if p.arenaBytes += sizeBytes; p.arenaBytes > MaxBatchBytes {
		p.decoder.Fail(newBatchSizeError())
	}
}

func newBatchSizeError() error {
	return errcode.Errorf(errcode.TooLarge, "the encoded request exceeds the limit of %d bytes; send smaller batches", MaxBatchBytes)
}

// checkRecordIndex reports whether a column may have an element at index.
func (p *Parser) checkRecordIndex(index int) bool {
	if index == maxRecordCount {
		p.decoder.Fail(errcode.Errorf(errcode.TooLarge, "the request exceeds the limit of %d records", maxRecordCount))
	}
	return index < maxRecordCount
}

func newInvalidError(format string, arguments ...any) error {
	return errcode.Errorf(errcode.InvalidArgument, format, arguments...)
}

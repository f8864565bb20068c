package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/state/catalog"
)

// maxChunkBytes ends a chunk early. The request body is at most about three times as large, beside its last record.
const maxChunkBytes = 8 << 20

// chunk is consecutive lines of a Source, with the buffers that convert them to one request.
type chunk struct {
	text []byte
	// lineEnds holds the end of each line in text.
	lineEnds    []int
	firstNumber int64
	position    int64
	// tracked is closed once the idTracker has the chunk's IDs. previousTracked is that of the previous chunk, or nil.
	tracked, previousTracked chan struct{}

	parser, otherParser payload.Parser
	vectors             vectorDecoder
	builder             payload.WriteBuilder
	// otherFields is the JSON object, without its last brace, of the fields that become metadata.
	otherFields []byte
}

// chunkPool allocates the text at its full size, because growing it costs as much as decoding Parquet.
var chunkPool = sync.Pool{New: func() any { return &chunk{text: make([]byte, 0, maxChunkBytes+maxChunkBytes/8)} }}

// batch is the valid records at the start of a chunk.
type batch struct {
	body    []byte
	rows    []batchRow
	summary ImportSummary
	// firstNumber and lastNumber are lines or rows, counted from 1.
	firstNumber, lastNumber int64
	position                int64
	dimension               int
	// err describes the record that follows the batch.
	err error
}

// readChunks emits the lines before a read error, and then returns that error.
func (s *Source) readChunks(ctx context.Context, maxLineCount int, emit func(*chunk) error) error {
	for number := int64(1); ctx.Err() == nil; {
		c := chunkPool.Get().(*chunk)
		c.text, c.lineEnds, c.firstNumber = c.text[:0], c.lineEnds[:0], number
		var err error
		for len(c.lineEnds) < maxLineCount && len(c.text) < maxChunkBytes {
			var text []byte
			if text, err = s.appendLine(c.text); err != nil {
				break
			}
			c.text, c.lineEnds = text, append(c.lineEnds, len(text))
			number++
		}
		c.position = s.getPosition()
		if emitErr := emit(c); emitErr != nil || errors.Is(err, io.EOF) {
			return emitErr
		} else if err != nil {
			return fmt.Errorf("%s %d: %w", s.unit, number, err)
		}
	}
	return context.Cause(ctx)
}

// bytePosition ends a message of the JSON decoder. It has no meaning for a row of Parquet.
var bytePosition = regexp.MustCompile(` at byte \d+$`)

func removeBytePosition(err error) error {
	return errors.New(bytePosition.ReplaceAllString(err.Error(), ""))
}

// dataFrameLayout matches the start of pandas' orientations "columns", "split" and "table".
var dataFrameLayout = regexp.MustCompile(`^\{("[^"]*":\{"0":|"columns":\[|"schema":\{"fields":)`)

func (c *chunk) encodeBatch(source *Source, options *ImportOptions) *batch {
	encoded, lineStart := &batch{position: c.position, rows: make([]batchRow, 0, len(c.lineEnds))}, 0
	c.vectors.options, c.vectors.checksElementType = options, c.firstNumber == 1 && options.ElementType == ""
	hooks, unixSeconds := c.createHooks(source, options), float64(time.Now().UnixMicro())/1e6
	// An export has the expiry time of each record that has one.
	c.builder.IgnoresTTL = options.IgnoresTTL || strings.Contains(source.settingsText, catalog.TTLKey)
	c.builder.ReserveBytes(len(c.text))
	for index, lineEnd := range c.lineEnds {
		line, number := c.text[lineStart:lineEnd], c.firstNumber+int64(index)
		if lineStart = lineEnd; len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		parsed, err := c.parseRecord(line, hooks, options)
		if err == nil && parsed.Vector == nil {
			encoded.summary.SkippedCount++
			continue
		}
		if encoded.dimension == 0 {
			encoded.dimension, encoded.firstNumber = len(parsed.Vector), number
		}
		if err == nil && len(parsed.Vector) != encoded.dimension {
			err = newDimensionError(options, len(parsed.Vector), encoded.dimension)
		}
		if err == nil {
			err = c.parser.CheckReservedKeys(parsed.Metadata)
		}
		if err == nil && options.SkipsExisting && !payload.FitsOneRecord(parsed.Metadata) {
			err = fmt.Errorf("%s: exceeds the limits of one written record, so it cannot be imported with --skip-existing", options.Fields[4])
		}
		if err != nil {
			if source.unit == "row" {
				err = removeBytePosition(err)
			}
			if !utf8.Valid(line) {
				err = fmt.Errorf("%w; %s", err, encodingRemedy)
			}
			encoded.err = fmt.Errorf("%s %d: %w", source.unit, number, err)
			break
		}
		c.builder.AddRecord(&parsed)
		row := batchRow{id: computeIDDigest(parsed.ID), isExpired: hasExpired(parsed.Metadata, unixSeconds), lineIndex: index}
		encoded.rows, encoded.lastNumber = append(encoded.rows, row), number
	}
	encoded.body = c.builder.FinishBody()
	return encoded
}

func hasExpired(metadata record.Metadata, unixSeconds float64) bool {
	value := metadata.FindValue([]byte(record.ExpiresAtKey))
	return value.GetType() == record.TypeInt && float64(value.GetInt()) <= unixSeconds || value.GetType() == record.TypeFloat && value.GetFloat() <= unixSeconds
}

// encodeBeforeRepetition returns the batch of the lines before the valid line at lineIndex, whose ID is a repetition.
func (c *chunk) encodeBeforeRepetition(lineIndex int, source *Source, options *ImportOptions) *batch {
	lineStart := 0
	if lineIndex > 0 {
		lineStart = c.lineEnds[lineIndex-1]
	}
	parsed, _ := c.parseRecord(c.text[lineStart:c.lineEnds[lineIndex]], c.createHooks(source, options), options)
	err := fmt.Errorf("%s %d: %s: %.80q repeats the ID of an earlier %s; make the IDs unique, or set --merge to combine such rows into one record",
		source.unit, c.firstNumber+int64(lineIndex), options.Fields[0], parsed.ID, source.unit)
	c.lineEnds = c.lineEnds[:lineIndex]
	encoded := c.encodeBatch(source, options)
	encoded.err = err
	return encoded
}

func newDimensionError(options *ImportOptions, dimension, expected int) error {
	return fmt.Errorf("%s: has dimension %d, expected %d", options.Fields[1], dimension, expected)
}

func (c *chunk) createHooks(source *Source, options *ImportOptions) *payload.LineHooks {
	return &payload.LineHooks{ReadVector: c.vectors.readVector, AllowsNoVector: options.SkipsMissingVectors, VisitOther: func(name, value []byte) error {
		switch {
		case string(name) == spaceKey:
			return source.checkLineSpace(value)
		case string(name) == settingsKey:
			return checkLineSettings(value)
		case options.ignoresField(string(name)):
		case options.OtherFields == RejectOtherFields:
			return fmt.Errorf("unknown field %.80q, expected %s; rename it with a flag such as --document-field, or set --other-fields to metadata or ignore",
				name, strings.Join(options.Fields[:], ", "))
		case options.OtherFields == StoreOtherFields:
			c.otherFields = append(append(jsoncodec.AppendString(append(c.otherFields, ','), name), ':'), value...)
		}
		return nil
	}}
}

// parseRecord looks for nested values only after a failure, so that they cost other records nothing.
func (c *chunk) parseRecord(line []byte, hooks *payload.LineHooks, options *ImportOptions) (record.Record, error) {
	checksElementType := c.vectors.checksElementType
	parsed, err := c.parseFlatRecord(line, hooks, options)
	if err == nil || options.NestedMetadata != SerializeNested && options.NestedMetadata != FlattenNested || dataFrameLayout.Match(line) {
		return parsed, err
	}
	rewritten, rewriteErr := rewriteNestedValues(line, options)
	if rewritten == nil || rewriteErr != nil {
		return parsed, cmp.Or(rewriteErr, err)
	}
	c.vectors.checksElementType = checksElementType
	if parsed, err = c.parseFlatRecord(rewritten, hooks, options); err != nil {
		err = removeBytePosition(err)
	}
	return parsed, err
}

func (c *chunk) parseFlatRecord(line []byte, hooks *payload.LineHooks, options *ImportOptions) (record.Record, error) {
	if trimmed := bytes.TrimSpace(line); trimmed[0] == '[' || len(trimmed) == 1 {
		return record.Record{}, fmt.Errorf("expected one whole JSON object per line, got %.20q; jq -c converts other JSON", trimmed)
	}
	c.otherFields = c.otherFields[:0]
	parsed, err := c.parser.ParseLine(line, &options.Fields, hooks)
	if err != nil {
		if dataFrameLayout.Match(line) {
			return parsed, errors.New(`the file has one object for all rows; in pandas, use to_json(orient="records")`)
		}
		if cause, isSyntax := strings.CutPrefix(err.Error(), "request body: "); isSyntax {
			err = errors.New("not one JSON object: " + cause)
			if bytes.Contains(line, []byte("}\r{")) {
				err = errors.New(`the lines end with a carriage return alone; convert them with tr '\r' '\n'`)
			}
		}
		return parsed, err
	} else if len(c.otherFields) == 0 {
		return parsed, nil
	}
	c.otherFields[0] = '{'
	other, err := c.otherParser.ParseMetadata(append(c.otherFields, '}'))
	if err != nil {
		return parsed, removeBytePosition(err)
	}
	for key := range other.IterateFields() {
		if parsed.Metadata.FindValue(key).GetType() != record.TypeNull {
			return parsed, fmt.Errorf("%s: is both a field and a key of %s", key, options.Fields[4])
		}
	}
	current := record.Record{Metadata: parsed.Metadata}
	parsed.Metadata = other
	return record.MergeRecord(&current, &parsed, nil), nil
}

package transfer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"
)

var errWideDeltas = errors.New("the INT32 column has deltas of more than 32 bits, which Parquet forbids; " +
	"write it as INT64, or with DuckDB's PARQUET_VERSION v1")

// checkDeltaWidths refuses the INT32 chunks of leaves in group that the library would decode to other values
// without an error. DuckDB writes them for values that span the whole range.
func checkDeltaWidths(input io.ReaderAt, group *format.RowGroup, leaves []*parquet.Column) error {
	for _, leaf := range leaves {
		chunk := &group.Columns[leaf.Index()].MetaData
		if chunk.Type != format.Int32 || !slices.Contains(chunk.Encoding, format.DeltaBinaryPacked) {
			continue
		}
		if err := checkDeltaChunk(input, chunk, leaf); err != nil {
			return fmt.Errorf("%s: %s", strings.Join(leaf.Path(), "."), err.Error()) // io.EOF must not be wrapped.
		}
	}
	return nil
}

func checkDeltaChunk(input io.ReaderAt, chunk *format.ColumnMetaData, leaf *parquet.Column) error {
	position := chunk.DataPageOffset
	if chunk.DictionaryPageOffset != 0 {
		position = chunk.DictionaryPageOffset
	}
	pages := bufio.NewReader(io.NewSectionReader(input, position, chunk.TotalCompressedSize))
	headers := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	for {
		if _, err := pages.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		var header format.PageHeader
		if err := headers.Decode(&header); err != nil {
			return err
		}
		data, err := io.ReadAll(io.LimitReader(pages, int64(header.CompressedPageSize)))
		if err == nil {
			data, err = extractDeltaValues(&header, data, parquet.LookupCompressionCodec(chunk.Codec), leaf)
		}
		if err != nil {
			return err
		} else if len(data) == 0 {
			continue
		}
		// Both integer types have the same encoding, and the 64-bit decoder handles every width.
		expected, err := parquet.DeltaBinaryPacked.DecodeInt64(nil, data)
		if err != nil {
			return err
		}
		actual, err := parquet.DeltaBinaryPacked.DecodeInt32(nil, data)
		if err != nil || !slices.EqualFunc(actual, expected, func(narrow int32, wide int64) bool { return narrow == int32(wide) }) {
			return errWideDeltas
		}
	}
}

// extractDeltaValues returns the encoded values of a DELTA_BINARY_PACKED page, and nil for any other page.
func extractDeltaValues(header *format.PageHeader, data []byte, codec compress.Codec, leaf *parquet.Column) (_ []byte, err error) {
	if page := header.DataPageHeaderV2.V; page.Encoding == format.DeltaBinaryPacked {
		if data = data[page.RepetitionLevelsByteLength+page.DefinitionLevelsByteLength:]; page.IsCompressed.Valid && !page.IsCompressed.V {
			return data, nil
		}
		return codec.Decode(nil, data)
	} else if header.DataPageHeader.V.Encoding != format.DeltaBinaryPacked {
		return nil, nil
	}
	if data, err = codec.Decode(nil, data); err != nil {
		return nil, err
	}
	for _, maxLevel := range []int{leaf.MaxRepetitionLevel(), leaf.MaxDefinitionLevel()} {
		if maxLevel > 0 {
			data = data[4+binary.LittleEndian.Uint32(data):]
		}
	}
	return data, nil
}

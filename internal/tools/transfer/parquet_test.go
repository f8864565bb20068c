package transfer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"github.com/nerola/logvec/internal/gateway/payload"
)

func TestParquetValuesAreConvertedExactlyOrRefused(t *testing.T) {
	for _, test := range []struct{ file, column, expectedValue, expectedError string }{
		{"pyarrow", "decimal", "19.99", ""},
		{"pyarrow", "binary2", "", "the Parquet type FIXED_LEN_BYTE_ARRAY(2)"},
		{"pyarrow", "structs", `"[{\"name\":\"ann\"}]"`, ""},
		{"pyarrow", "null_struct", `"[null,{\"name\":\"bob\"}]"`, ""},
		{"pyarrow", "keyed_structs", `"[{\"key\":\"a\",\"count\":1}]"`, ""},
		{"pyarrow", "struct_map", `"{\"name\":\"ann\"}"`, ""},
		{"pyarrow", "pairs", "1", ""},
		{"pyarrow", "float32", "25000000000.0", ""},
		{"pyarrow", "float16", "50000.0", ""},
		{"pyarrow", "uint32", "4294967295", ""},
		{"pyarrow", "int8", "-128", ""},
		{"pyarrow", "uuid", `"00000000-0000-0000-0000-000000000001"`, ""},
		{"pyarrow-delta", "wrapped", "1375924109", ""},
		{"duckdb", "interval", "", "the Parquet type INTERVAL"},
		{"duckdb", "map", "7", ""},
		{"duckdb-v2", "wide", "", "row 1: wide.v: the INT32 column has deltas of more than 32 bits"},
		{"duckdb-v2", "narrow", "5", ""},
	} {
		var recorder lineRecorder
		options := ImportOptions{Fields: payload.DefaultLineFields, OtherFields: IgnoreOtherFields, NestedMetadata: SerializeNested}
		options.Fields[4] = test.column
		err := importBytes(t.Context(), FormatParquet, readSample(t, "types-"+test.file+".parquet"), &recorder, options)
		firstLine, _, _ := strings.Cut(string(recorder.lines), "\n")
		isExpected := err == nil && strings.HasSuffix(firstLine, `"metadata":{"v":`+test.expectedValue+"}}")
		if test.expectedError != "" {
			isExpected = strings.Contains(fmt.Sprint(err), test.expectedError) && firstLine == ""
		}
		if !isExpected {
			t.Errorf("%+v: error = %v, first record = %s", test, err, firstLine)
		}
	}
}

func TestParquetPageWithoutValuesIsRead(t *testing.T) {
	if actual, err := importSample(t, "types-empty-page.parquet"); err != nil || strings.Count(actual, "\n") != 3 {
		t.Fatalf("error = %v, records:\n%s", err, actual)
	}
}

func TestParquetColumnThatEndsEarlyIsAnError(t *testing.T) {
	var output bytes.Buffer
	writer := parquet.NewGenericWriter[parquetRow](&output, parquet.PageBufferSize(1))
	for _, id := range []string{"a", "b", "c"} {
		_, err := writer.Write([]parquetRow{{ID: id, Embedding: []float32{1}, Document: &id, URI: &id, Metadata: new("{}"), Space: "l2"}})
		requireNoError(t, err)
	}
	requireNoError(t, writer.Close())
	for _, truncatedColumns := range [][]int{{4}, {0, 1, 2, 3, 4}} {
		file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
		requireNoError(t, err)
		metadata := file.Metadata()
		for _, index := range truncatedColumns {
			metadata.RowGroups[0].Columns[index].MetaData.TotalCompressedSize = int64(file.OffsetIndexes()[index].PageLocations[0].CompressedPageSize)
		}
		err = importBytes(t.Context(), FormatParquet, appendFooter(t, output.Bytes(), metadata), &lineRecorder{}, ImportOptions{})
		if !strings.HasPrefix(fmt.Sprint(err), "row 2: the file is damaged") {
			t.Errorf("truncated_columns=%v: error = %v", truncatedColumns, err)
		}
	}
}

func appendFooter(t *testing.T, data []byte, metadata *format.FileMetaData) []byte {
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	requireNoError(t, err)
	return append(binary.LittleEndian.AppendUint32(slices.Concat(data, footer), uint32(len(footer))), "PAR1"...)
}

package transfer

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/gateway/payload"
)

func TestJSONFormsOfOtherToolsGiveTheSameRecord(t *testing.T) {
	const expected = `{"id":"a","embedding":[0.5,1.0],"metadata":{"user":"a\"nn"}}` + "\n"
	for _, text := range []string{
		`{"id":"a","embedding":"[0.5,1]","user":"a\"nn"}`,
		`{"metadata":"{\"user\":\"a\\\"nn\"}","id":"a","embedding":[0.5,1]}`,
		`{"id":"a","embedding":[0.5,1],"document":NaN,"age":NaN,"metadata":{"user":"a\"nn","score":NaN}}`,
		"\ufeff\r\n [\n " + expected + "]\n",
	} {
		var recorder lineRecorder
		err := importBytes(t.Context(), FormatJSONLines, []byte(text), &recorder, ImportOptions{OtherFields: StoreOtherFields})
		if err != nil || string(recorder.lines) != expected {
			t.Errorf("text=%s: error = %v, records:\n%s", text, err, recorder.lines)
		}
	}
}

func TestInvalidJSONFormsAreRefused(t *testing.T) {
	const element = `{"id":"a","embedding":[1]}`
	for text, expected := range map[string]string{
		`{"id":"a","embedding":"[1] [2]"}`:              `line 1: embedding: element 0 is "1]"`,
		`{"id":"a","embedding":"[1,NaN]"}`:              `line 1: embedding: element 1 is "NaN"`,
		`{"id":"a","embedding":[1],"metadata":"{'k'}"}`: "line 1: metadata: expected a string",
		"[" + element:                        "element 2: the file ends inside the array",
		"[" + element + ",":                  "element 2: the file ends inside the array",
		"[" + element + "][" + element + "]": "element 2: expected the end of the file",
		"[" + element + ",{}]":               "element 2: id: the field is missing",
	} {
		err := importBytes(t.Context(), FormatJSONLines, []byte(text), &lineRecorder{}, ImportOptions{})
		if !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("text=%s: error = %v, expected %s", text, err, expected)
		}
	}
}

func encodeParquet[Row any](t *testing.T, rows ...Row) []byte {
	var output bytes.Buffer
	requireNoError(t, parquet.Write(&output, rows))
	return output.Bytes()
}

func TestParquetTimesBecomeStrings(t *testing.T) {
	if actual, err := importSample(t, "special-timestamp.parquet"); err != nil || strings.Count(actual, `{"created":"2027-01-01T00:00:00.000000"}`) != 3 {
		t.Errorf("error = %v, records:\n%s", err, actual)
	}
	type timeRow struct {
		ID           string    `parquet:"id"`
		Embedding    []float32 `parquet:"embedding,list"`
		Day          int32     `parquet:"day,date"`
		Milliseconds int64     `parquet:"ms,timestamp(millisecond)"`
		Nanoseconds  int64     `parquet:"ns,timestamp(nanosecond)"`
	}
	var recorder lineRecorder
	data := encodeParquet(t, timeRow{"a", []float32{1}, -1, 1500, -1}, timeRow{"b", []float32{1}, 1 << 30, 0, 0})
	err := importBytes(t.Context(), FormatParquet, data, &recorder, ImportOptions{OtherFields: StoreOtherFields})
	const expected = `{"day":"1969-12-31","ms":"1970-01-01T00:00:01.500Z","ns":"1969-12-31T23:59:59.999999999Z"}`
	if !strings.HasPrefix(fmt.Sprint(err), "row 2: day: year=") || !strings.Contains(string(recorder.lines), expected) {
		t.Errorf("error = %v, records:\n%s", err, recorder.lines)
	}
}

func TestParquetDirectoryGivesItsPartitionsAsFields(t *testing.T) {
	type textRow struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
	}
	for _, test := range []struct {
		paths         []string
		values        PartitionValues
		expected      []string
		expectedError string
	}{
		{paths: []string{"k=a%2Fb/part-2", "k=a%2Fb/part-10"}, expected: []string{`{"k":"a/b"}`, `{"k":"a/b"}`}},
		{paths: []string{"k=1/f", "k=x/id=z/j=" + nullPartitionValue + "/f"}, expected: []string{`{"k":"1"}`, `{"k":"x"}`}},
		{paths: []string{"_k=1/f"}, values: StringPartitionValues, expected: []string{`{"_k":"1"}`}},
		{paths: []string{"j=true/k=1/m=01/f"}, values: LiteralPartitionValues, expected: []string{`{"j":true,"k":1,"m":"01"}`}},
		{paths: []string{"j=1/k=2.5/m=a/f", "j=NULL/k=nan/m=nan/f"}, values: LiteralPartitionValues, expected: []string{`{"j":1,"k":2.5,"m":"a"}`, `{"m":"nan"}`}},
		{paths: []string{"k=1/f", "k=nan/f"}, expectedError: "set --partition-values"},
		{paths: []string{"k=NULL/f", "k=a/f"}, expectedError: "set --partition-values"},
		{paths: []string{"k=1/f"}, expectedError: "set --partition-values"},
		{paths: []string{"f", "_delta_log/0.json"}, expectedError: "include deleted rows"},
		{expectedError: "has no file"},
	} {
		directory, expected := fstest.MapFS{"_SUCCESS": {}, ".temporary/f": {}}, ""
		for index, path := range test.paths {
			directory[path] = &fstest.MapFile{Data: encodeParquet(t, textRow{fmt.Sprint(index), "[1]"})}
		}
		for index, metadata := range test.expected {
			expected += fmt.Sprintf(`{"id":"%d","embedding":[1.0],"metadata":%s}`+"\n", index, metadata)
		}
		var recorder lineRecorder
		options := &ImportOptions{Fields: payload.DefaultLineFields, OtherFields: StoreOtherFields, PartitionValues: test.values}
		source, closer, err := OpenDirectory(directory, "", "", options)
		if err == nil {
			_, err = Import(t.Context(), source, &recorder, options)
			requireNoError(t, closer.Close())
		}
		if (err == nil) != (test.expectedError == "") || !strings.Contains(fmt.Sprint(err), test.expectedError) || string(recorder.lines) != expected {
			t.Errorf("%+v: error = %v, records:\n%s", test, err, recorder.lines)
		}
	}
}

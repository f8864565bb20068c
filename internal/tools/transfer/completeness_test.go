package transfer

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/gateway/payload"
)

// importStream selects the format by name, as the command does.
func importStream(t *testing.T, name string, data []byte) (_ string, err error) {
	var input io.Reader = bytes.NewReader(data)
	name, isCompressed := strings.CutSuffix(name, ".gz")
	if isCompressed {
		if input, err = gzip.NewReader(input); err != nil {
			return "", err
		}
	}
	options := &ImportOptions{Fields: payload.DefaultLineFields, OtherFields: IgnoreOtherFields}
	var source *Source
	switch filepath.Ext(name) {
	case ".sql":
		if name == "dump-partitioned.sql" {
			options.Table = "notes"
		}
		source, err = OpenPostgresDump(input, -1, options)
	case ".csv":
		source, err = OpenCSV(input, -1, options)
	case ".parquet":
		source, err = OpenParquet(bytes.NewReader(data), int64(len(data)), options)
	default:
		source = OpenJSONLines(input, -1)
	}
	var recorder lineRecorder
	if err == nil {
		_, err = Import(t.Context(), source, &recorder, options)
	}
	return string(recorder.lines), err
}

// CSV and JSON Lines do not mark their end, but gzip does.
func TestTruncatedSampleGivesAnErrorOrAllRecords(t *testing.T) {
	lines := strings.TrimSpace(string(readSample(t, "records.jsonl")))
	samples := map[string][]byte{"array.json": []byte("[\n" + strings.ReplaceAll(lines, "\n", ",\n") + "\n]\n")}
	paths, _ := filepath.Glob("testdata/*")
	for _, path := range paths {
		switch name, extension := filepath.Base(path), filepath.Ext(path); {
		case strings.HasPrefix(name, "generate"):
		case extension == ".parquet" || extension == ".sql":
			samples[name] = readSample(t, name)
		case extension == ".csv" || extension == ".jsonl":
			var compressed bytes.Buffer
			writer, _ := gzip.NewWriterLevel(&compressed, gzip.NoCompression) // The level is valid.
			_, _ = writer.Write(readSample(t, name))                          // Close returns the error.
			requireNoError(t, writer.Close())
			samples[name+".gz"] = compressed.Bytes()
		}
	}
	for name, data := range samples {
		expected, err := importStream(t, name, data)
		if !strings.HasSuffix(name, ".parquet") && (err != nil || strings.Count(expected, "\n") < 2) {
			t.Errorf("%s: error = %v, records:\n%s", name, err, expected)
		}
		for length := 1; length < len(data); length++ {
			if data[length] != '\n' && data[length-1] != '\n' && length != len(data)/2 && length != len(data)-1 {
				continue
			}
			if actual, err := importStream(t, name, data[:length]); err == nil && actual != expected {
				t.Errorf("%s with length=%d succeeded with the records:\n%s", name, length, actual)
			}
		}
	}
}

func TestParquetWithoutOneOfItsRowGroupsIsAnError(t *testing.T) {
	var output bytes.Buffer
	rows := []parquetRow{{ID: "a", Embedding: []float32{1}, Space: "l2"}, {ID: "b", Embedding: []float32{1}, Space: "l2"}}
	requireNoError(t, parquet.Write(&output, rows, parquet.MaxRowsPerRowGroup(1)))
	file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
	requireNoError(t, err)
	metadata := file.Metadata()
	metadata.RowGroups = metadata.RowGroups[:1]
	_, err = importStream(t, "damaged.parquet", appendFooter(t, output.Bytes(), metadata))
	if !strings.Contains(fmt.Sprint(err), "have 1 rows, expected 2") {
		t.Errorf("error = %v", err)
	}
}

func TestDumpWithRowsThatTheImportWouldOmitIsRefused(t *testing.T) {
	const trailer = "-- PostgreSQL database dump complete\n"
	dump, partitioned := string(readSample(t, "text-postgres.sql")), string(readSample(t, "dump-partitioned.sql"))
	const inherited = "--\nCREATE TABLE public.parent (\n    id text,\n    embedding real[],\n    rank integer\n);\n" +
		"CREATE TABLE public.child (\n)\nINHERITS (public.parent);\nCOPY public.child (id, embedding, rank) FROM stdin;\na\t{1}\t7\n\\.\n" +
		"COPY public.parent (id, embedding, rank) FROM stdin;\n\\.\n" + trailer
	for _, test := range []struct{ text, table, expected string }{
		{"toc.dat\x00\x00\n" + dump, "", "the dump has the tar format"},
		{"-- PostgreSQL database cluster dump\n" + dump, "", "from pg_dumpall"},
		{dump + dump, "", "the input has several dumps"},
		{dump + "-- PostgreSQL database dump\n", "", "it is truncated"},
		{dump + "COPY public.items (id) FROM '$$PATH$$/1.dat';\n" + trailer, "", "are in the file '$$PATH$$/1.dat'"},
		{dump + "COPY public.typed (id, embedding) FROM stdin;\n\\.\n" + trailer, "", `set --table to one of ["public.items" "public.typed"]`},
		{strings.Replace(partitioned, `COPY "public"."notes" `, `COPY "public"."notes_1" `, 1), "notes", `"notes_1" has its own COPY`},
		{inherited, "", `set --table to one of ["public.child" "public.parent"]`},
		{inherited, "parent", "has no rows of its own"},
	} {
		options := &ImportOptions{Fields: payload.DefaultLineFields, OtherFields: StoreOtherFields, Table: test.table}
		source, err := OpenPostgresDump(strings.NewReader(test.text), -1, options)
		if err == nil {
			_, err = Import(t.Context(), source, &lineRecorder{}, options)
		}
		if !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("error = %v, expected %s", err, test.expected)
		}
	}
	if actual, err := importText(t, inherited, ImportOptions{Table: "child"}); err != nil || !strings.Contains(actual, `{"rank":7}`) {
		t.Errorf("table=child: error = %v, records:\n%s", err, actual)
	}
}

// The row of the other table fills the reader's buffer, and continues with the text that ends a COPY.
func TestDumpSkipsLongRowsOfOtherTables(t *testing.T) {
	otherCopy := "COPY public.blobs (data) FROM stdin;\n" + strings.Repeat("x", 1<<20) + "\\.\nCOPY public.items (id) FROM stdin;\n\\.\n"
	dump := string(readSample(t, "text-postgres.sql")) + otherCopy + "-- PostgreSQL database dump complete\n"
	if actual, err := importText(t, dump, ImportOptions{}); err != nil || strings.Count(actual, "\n") != 2 {
		t.Errorf("error = %v, records:\n%s", err, actual)
	}
}

func TestDumpIgnoresStatementsInLiteralsAndReadsTypedTables(t *testing.T) {
	dump := string(readSample(t, "dump-statements.sql"))
	const expected = `{"id":"1","embedding":[1.0],"metadata":{"it's":1,"label":"x'","stars":3}}` + "\n" +
		`{"id":"2","embedding":[2.0],"metadata":{"label":"$$"}}` + "\n"
	// The quote of this comment is in a line that exceeds the reader's buffer.
	longComment := strings.Replace(dump, "'Example", "'"+strings.Repeat("x", 2<<20), 1)
	for _, text := range []string{dump, longComment} {
		if actual, err := importText(t, text, ImportOptions{}); err != nil || actual != expected {
			t.Errorf("error = %v, records:\n%s", err, actual)
		}
	}
	dump = strings.ReplaceAll(dump, "vector", "embedding")
	for _, table := range []string{"typed", "typed_with_options"} {
		if actual, err := importText(t, dump, ImportOptions{Table: table}); err != nil || !strings.Contains(actual, `{"rank":5}`) {
			t.Errorf("table=%s: error = %v, records:\n%s", table, err, actual)
		}
	}
	const ambiguity = `set --table to one of ["public.notes" "public.typed" "public.typed_with_options"]`
	if actual, err := importText(t, dump, ImportOptions{}); fmt.Sprint(err) != ambiguity || actual != "" {
		t.Errorf("without a table: error = %v, records:\n%s", err, actual)
	}
}

type writeRecorder struct{ writes [][]byte }

func (r *writeRecorder) Write(data []byte) (int, error) {
	r.writes = append(r.writes, bytes.Clone(data))
	return len(data), nil
}

// An export to a pipe can fail or be killed after any write.
func TestInterruptedExportIsNotAValidFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		var lines []byte
		for index := range 40 {
			lines = fmt.Appendf(lines, `{"id":"%d","embedding":[1],"document":"%s"}`+"\n", index, strings.Repeat("x", maxMergedBytes/16))
		}
		var recorder writeRecorder
		c.exportCollectionTo(&recorder, c.fillCollection("notes", "l2", string(lines)), FormatJSONLines, 0)
		if len(recorder.writes) < 2 {
			t.Fatalf("write_count=%d, expected several", len(recorder.writes))
		}
		for index := range recorder.writes {
			_, err := importStream(t, "notes.jsonl", bytes.Join(recorder.writes[:index+1], nil))
			if isComplete := index == len(recorder.writes)-1; isComplete != (err == nil) {
				t.Errorf("after %d of %d writes: error = %v", index+1, len(recorder.writes), err)
			}
		}
	})
}

// pandas stores an index of evenly spaced integers only in the key-value metadata.
func TestNamedRangeIndexOfPandasIsAField(t *testing.T) {
	type textRow struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
	}
	const withoutIndex = `{"id":"a","embedding":[1.0]}` + "\n" + `{"id":"b","embedding":[1.0]}` + "\n"
	for index, expected := range map[string]string{
		`"name":"page","start":7,"stop":2,"step":-3`: `{"id":"a","embedding":[1.0],"metadata":{"page":7}}` + "\n" + `{"id":"b","embedding":[1.0],"metadata":{"page":4}}` + "\n",
		`"name":null,"start":0,"stop":2,"step":1`:    withoutIndex,
		`"name":"page","start":0,"stop":9,"step":1`:  withoutIndex,
	} {
		var output bytes.Buffer
		description := parquet.KeyValueMetadata("pandas", `{"index_columns":[{"kind":"range",`+index+`}]}`)
		requireNoError(t, parquet.Write(&output, []textRow{{"a", "[1]"}, {"b", "[1]"}}, description))
		var recorder lineRecorder
		err := importBytes(t.Context(), FormatParquet, output.Bytes(), &recorder, ImportOptions{OtherFields: StoreOtherFields})
		if err != nil || string(recorder.lines) != expected {
			t.Errorf("index={%s}: error = %v, records:\n%s", index, err, recorder.lines)
		}
	}
}

func TestPandasIndexWithAnUnusualNameIsNotDropped(t *testing.T) {
	type indexedRow struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
		Page      int64  `parquet:"page"`
		Index     int64  `parquet:"__index_level_0__"`
	}
	const rangeFormat, columnFormat = `{"index_columns":[{"kind":"range","name":%s,"start":1,"stop":%d,"step":%d}]}`, `{"columns":[{"name":%s,"field_name":"__index_level_0__"}]}`
	const lastRecord, refusal = `"id":"b","embedding":[1.0],"metadata":{"page":2}`, `row 2: the pandas index "page" differs`
	for _, test := range []struct {
		description string
		lastIndex   int64
		expected    string
	}{
		{fmt.Sprintf(rangeFormat, `7`, 5, 2), 2, `"metadata":{"7":3,"page":2}`},
		{fmt.Sprintf(rangeFormat, `"page"`, 3, 1), 9, lastRecord},
		{fmt.Sprintf(rangeFormat, `"page"`, 5, 2), 2, refusal},
		{`{"index_columns":[{"kind":"range","name":"page","start":2,"stop":0,"step":-1}]}`, 2, lastRecord},
		{fmt.Sprintf(columnFormat, `"page"`), 2, lastRecord},
		{fmt.Sprintf(columnFormat, `"page"`), 9, refusal},
		{fmt.Sprintf(columnFormat, `null`), 9, lastRecord},
	} {
		var output bytes.Buffer
		rows := []indexedRow{{"a", "[1]", 1, 1}, {"b", "[1]", 2, test.lastIndex}}
		requireNoError(t, parquet.Write(&output, rows, parquet.KeyValueMetadata("pandas", test.description)))
		var recorder lineRecorder
		err := importBytes(t.Context(), FormatParquet, output.Bytes(), &recorder, ImportOptions{OtherFields: StoreOtherFields})
		if actual := fmt.Sprint(err, string(recorder.lines)); !strings.Contains(actual, test.expected) {
			t.Errorf("description=%s: result = %s, expected %s", test.description, actual, test.expected)
		}
		requireNoError(t, importBytes(t.Context(), FormatParquet, output.Bytes(), &recorder, ImportOptions{OtherFields: IgnoreOtherFields}))
	}
}

func TestNamedRangeIndexOfADirectoryIsNotDropped(t *testing.T) {
	type textRow struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
	}
	var output bytes.Buffer
	description := parquet.KeyValueMetadata("pandas", `{"index_columns":[{"kind":"range","name":"page","start":1,"stop":3,"step":1}]}`)
	requireNoError(t, parquet.Write(&output, []textRow{{"a", "[1]"}}, description))
	directory := fstest.MapFS{"part-0.parquet": {Data: output.Bytes()}, "part-1.parquet": {Data: output.Bytes()}}
	for otherFields, isRefused := range map[OtherFields]bool{RejectOtherFields: true, StoreOtherFields: true, IgnoreOtherFields: false} {
		_, _, err := OpenDirectory(directory, "", "", &ImportOptions{Fields: payload.DefaultLineFields, OtherFields: otherFields})
		if (err != nil) != isRefused || isRefused && !strings.Contains(err.Error(), `index "page"`) {
			t.Errorf("other_fields=%s: error = %v", otherFields, err)
		}
	}
}

// M8. The test fails once the cut file is refused, and the README then needs an update.
func TestKnownIssueCSVThatIsCutWithinItsLastValueIsImported(t *testing.T) {
	const complete = "id,embedding,document\na,[1],allergic to nothing but peanuts\n"
	lines, err := importStream(t, "notes.csv", []byte(strings.TrimSuffix(complete, " but peanuts\n")))
	if err != nil || !strings.Contains(lines, `"allergic to nothing"`) {
		t.Errorf("error = %v, records = %s, expected the partial document", err, lines)
	}
}

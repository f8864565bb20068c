package transfer

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/wire"
)

func TestDumpWithQuotedIdentifiersIsReadByItsTypes(t *testing.T) {
	const expected = `{"id":"1","embedding":[1.0],"metadata":{"labels":["a"],"stars":3,"tags":["food"]}}` + "\n" +
		`{"id":"2","embedding":[2.0],"metadata":{"tags":"ann"}}` + "\n"
	for _, table := range []string{"notes", "public.notes", `"public"."notes"`} {
		if actual, err := importText(t, string(readSample(t, "dump-partitioned.sql")), ImportOptions{Table: table}); err != nil || actual != expected {
			t.Errorf("table=%s: error = %v, records:\n%s", table, err, actual)
		}
	}
}

func TestDumpNamesItsGeneratedColumns(t *testing.T) {
	dump := strings.Replace(formatDump("text", "x"), "    id text,\n", "    id text,\n    size integer GENERATED ALWAYS AS (length(id)) STORED,\n", 1)
	source, err := OpenPostgresDump(strings.NewReader(dump), -1, &ImportOptions{Fields: payload.DefaultLineFields})
	if requireNoError(t, err); !slices.Equal(source.GeneratedColumns, []string{"size"}) {
		t.Errorf("generated_columns=%q", source.GeneratedColumns)
	}
}

func TestBitsAndHexadecimalBytesAreNotDecodedAsBase64(t *testing.T) {
	for _, sqlType := range []string{"bit(16)", `"bit"(16)`, "bit varying", "bytea", "public.sparsevec(3)", "bit(1)[]"} {
		dump := strings.Replace(formatDump("text", "x"), "public.vector(1)", sqlType, 1)
		if _, err := importText(t, dump, ImportOptions{}); !strings.Contains(fmt.Sprint(err), "is not read as an embedding") {
			t.Errorf("type=%s: error = %v", sqlType, err)
		}
	}
	type textRow struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
	}
	// The last is the base64 of [0, 0, 2].
	for text, isRefused := range map[string]bool{"0110100101101001": true, "0000803f00000040": true, "0000803F00000040": true, "AAAAAAAAAAAAAABA": false} {
		for name, data := range map[string][]byte{
			"notes.csv":     []byte("id,embedding\na," + text),
			"notes.jsonl":   []byte(`{"id":"a","embedding":"` + text + `"}`),
			"notes.parquet": encodeParquet(t, textRow{"a", text}),
		} {
			actual, err := importStream(t, name, data)
			if strings.Contains(fmt.Sprint(err), "looks like bits or hexadecimal") != isRefused || strings.Contains(actual, "[0.0,0.0,2.0]") == isRefused {
				t.Errorf("%s with embedding=%s: error = %v, records:\n%s", name, text, err, actual)
			}
		}
	}
}

func TestListOfNumbersIsImportedIfItsBase64HasOnlyDigits(t *testing.T) {
	encoded, err := base64.StdEncoding.DecodeString("0110100101101001")
	requireNoError(t, err)
	vector := wire.CastFromBytes[float32](encoded)
	expected, err := importStream(t, "notes.parquet", encodeParquet(t, parquetRow{ID: "a", Embedding: vector, Space: "l2"}))
	requireNoError(t, err)
	if actual, err := importStream(t, "notes.csv", fmt.Append(nil, "id,embedding\na,", vector)); err != nil || actual != expected || actual == "" {
		t.Errorf("error = %v, records = %s, expected %s", err, actual, expected)
	}
}

func TestCSVOfSpreadsheetsGivesTheSameRecords(t *testing.T) {
	const expected = `{"id":"a","embedding":[1.0],"document":"x\ry","metadata":{"last, first":"ann"}}` + "\n" + `{"id":"b","embedding":[2.0]}` + "\n"
	const clean = "id,embedding,document,\"last, first\"\na,[1],\"x\ry\",ann\nb,[2],,\n"
	const semicolons = "id;embedding;document;last, first\na;[1];\"x\ry\";ann\nb;[2];;\n"
	for _, text := range []string{
		strings.ReplaceAll(clean, "\n", "\r"), strings.ReplaceAll(clean, "\n", "\r\r\n"), strings.Replace(clean, "\n", "\r", 2),
		",,,\n" + clean + ",,,\n\"\",,\n", strings.ReplaceAll(clean, "\n", ",,\n"), "#TYPE System.Management.Automation.PSCustomObject\r\n" + clean,
		semicolons, "sep=;\r\n" + semicolons, "sep=|\n" + strings.ReplaceAll(semicolons, ";", "|"), ";;;\n" + semicolons,
	} {
		if actual, err := importText(t, text, ImportOptions{}); err != nil || actual != expected {
			t.Errorf("text=%q: error = %v, records:\n%s", text, err, actual)
		}
	}
	for text, expected := range map[string]string{
		"id,embedding,,\na,[1],,x\n":      `column 4 has the value "x", but no name`,
		"id;embedding;price\na;[1];0,5\n": `the type of "0,5" is ambiguous`,
		"id,embedding\na,[1]\rb,[2]\r":    "row 1: has 3 values, expected 2",
	} {
		if _, err := importText(t, text, ImportOptions{}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("text=%q: error = %v, expected %s", text, err, expected)
		}
	}
}

func TestParquetColumnsAreReadByTheirTypes(t *testing.T) {
	for name, expectedParts := range map[string][]string{
		"sparse": {`"indices":[3],"values":[0.5]}`, `{"id":"1","embedding":[1.0]}`, `"indices":[],"values":[]}`},
		"int96":  {`"2026-01-02T03:04:05.000006000"`, `"1500-01-02T03:04:05.000006000"`},
		"json":   {`"document":"{\"a\": 1}","metadata":{"kept":1,"tags":["x"]}`},
		"period": {"row 1: month: pandas stores a Period as its ordinal"},
	} {
		actual, err := importSample(t, "special-"+name+".parquet")
		for _, expected := range expectedParts {
			if !strings.Contains(fmt.Sprint(actual, err), expected) {
				t.Errorf("%s: error = %v, expected %s in:\n%s", name, err, expected, actual)
			}
		}
	}
}

func TestNaNInMetadataIsAnAbsentKeyInEveryTextFormat(t *testing.T) {
	const record = `{"id":"a","embedding":[1],"metadata":{"score":NaN,"k":"}\"{"},"uri":"u","logvec.space":"ip"}`
	const expected = `{"id":"a","embedding":[1.0],"uri":"u","metadata":{"k":"}\"{"}}` + "\n"
	for name, text := range map[string]string{
		"notes.jsonl": record, "notes.json": "[" + record + "]", "notes.csv": "id,embedding,uri,metadata\n" + `a,[1],u,"{""score"":NaN,""k"":""}\""{""}"`,
	} {
		if actual, err := importStream(t, name, []byte(text)); err != nil || actual != expected {
			t.Errorf("%s: error = %v, records:\n%s", name, err, actual)
		}
	}
	requireNoError(t, CheckNamedFields(strings.NewReader(record+"\n"+`{"id":"b"}`), &ImportOptions{Fields: payload.DefaultLineFields, NamedFields: []string{"uri"}}))
}

func TestParquetDirectorySkipsHiddenNamesWithAnEqualsSign(t *testing.T) {
	files, err := listDatasetFiles(fstest.MapFS{"user=ann/f": {}, "._user=ann": {}, ".user=ann.old/f": {}, "_user=ann.log": {}}, &ImportOptions{})
	if err != nil || len(files) != 1 {
		t.Errorf("files=%v error=%v, expected only user=ann/f", files, err)
	}
}

// The lineRecorder panics at a request that the gateway would refuse.
func TestInvalidReservedKeyStopsTheImportAtItsLine(t *testing.T) {
	const validLine = `{"id":"a","embedding":[1],"metadata":{"logvec:expires_at":4e9,"logvec:literal:other":"x","logvec:removed":null}}` + "\n"
	for _, field := range []string{`"metadata":{"logvec:expires_at":"2040-01-01"}`, `"logvec:expires_at":-1`, `"metadata":{"logvec:ttl_seconds":1}`} {
		var recorder lineRecorder
		text := validLine + `{"id":"b","embedding":[1],` + field + "}"
		err := importBytes(t.Context(), FormatJSONLines, []byte(text), &recorder, ImportOptions{OtherFields: StoreOtherFields})
		if !strings.HasPrefix(fmt.Sprint(err), "line 2: logvec:") || !strings.Contains(string(recorder.lines), `"logvec:other":"x"`) {
			t.Errorf("field=%s: error = %v, records:\n%s", field, err, recorder.lines)
		}
	}
}

func TestBatchSizeAboveTheLimitOfARequestIsReduced(t *testing.T) {
	const lineCount = 100_001
	text := strings.Repeat(`{"id":"a","embedding":[1]}`+"\n", lineCount)
	requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(text), &lineRecorder{}, ImportOptions{BatchSize: lineCount}))
}

// pg_dump --table omits the CREATE DOMAIN.
func TestEmbeddingOfAnUnknownSQLTypeIsReadByItsBrackets(t *testing.T) {
	dump := strings.Replace(formatDump("text", "x"), "public.vector(1)", "public.embedding_domain", 1)
	if actual, err := importText(t, dump, ImportOptions{}); err != nil || !strings.Contains(actual, `"embedding":[1.0]`) {
		t.Errorf("error = %v, records:\n%s", err, actual)
	}
}

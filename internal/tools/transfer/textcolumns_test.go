package transfer

import (
	"bytes"
	"fmt"
	"math/big"
	"regexp"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/gateway/payload"
)

func importText(t *testing.T, text string, options ImportOptions) (string, error) {
	open := OpenCSV
	if strings.HasPrefix(text, "--") {
		open = OpenPostgresDump
	}
	var recorder lineRecorder
	options.Fields, options.OtherFields = payload.DefaultLineFields, StoreOtherFields
	source, err := open(strings.NewReader(text), -1, &options)
	if err == nil {
		_, err = Import(t.Context(), source, &recorder, &options)
	}
	return string(recorder.lines), err
}

var textSampleNames = []string{"text-pandas.csv", "text-numpy.csv", "text-duckdb.csv", "text-postgres.csv", "text-postgres.sql"}

func TestCSVFilesAndDumpGiveTheSameRecords(t *testing.T) {
	const expected = `{"id":"1","embedding":[0.5,-1.0],"document":"é \"hi\", \\n\r\n\tnext","metadata":` +
		`{"Count":1,"ok":true,"price":-1.1,"score":2.0,"tags":["x","y, \"\\z"],"user":"a\"nn","zip":"01234"}}` + "\n" +
		`{"id":"2","embedding":[1e-07,3.0]}` + "\n"
	for _, name := range textSampleNames {
		var options ImportOptions
		if strings.HasSuffix(name, ".csv") {
			options.ColumnTypes = map[string]string{"score": "float", "Count": "int", "price": "float", "ok": "bool", "zip": "string", "tags": "json"}
		}
		if actual, err := importText(t, string(readSample(t, name)), options); err != nil || actual != expected {
			t.Errorf("%s: error = %v, records:\n%s", name, err, actual)
		}
	}
	for _, separator := range []string{",", ";", "\t"} {
		text := strings.ReplaceAll("\ufeffid|embedding|document|metadata|k\r\n\r\n007|\"{1,2}\"|\"\"|\"\"|5\" nail\r\n", "|", separator)
		actual, err := importText(t, text, ImportOptions{})
		if err != nil || actual != `{"id":"007","embedding":[1.0,2.0],"document":"","metadata":{"k":"5\" nail"}}`+"\n" {
			t.Errorf("separator=%q: error = %v, records:\n%s", separator, err, actual)
		}
	}
}

func TestDumpOfAPartitionedTableGivesEveryPartition(t *testing.T) {
	const schema = "--\nCREATE TABLE public.items (\n    id text,\n    embedding real[]\n)\nPARTITION BY HASH (id);\n"
	const header, footer = "COPY public.items (id, embedding) FROM stdin;\n", "\\.\n\n"
	// The row of the other table equals the COPY line.
	const otherCopy = "COPY public.statements (text) FROM stdin;\n" + header + footer
	const dump = schema + header + "a\t{1}\n" + footer + header + footer + otherCopy + header + "b\t{2}\n" + footer + dumpTrailer + "\n"
	const expectedLines = `{"id":"a","embedding":[1.0]}` + "\n" + `{"id":"b","embedding":[2.0]}` + "\n"
	if actual, err := importText(t, dump, ImportOptions{}); err != nil || actual != expectedLines {
		t.Errorf("error = %v, records:\n%s", err, actual)
	}
	for text, expected := range map[string]string{
		schema + otherCopy + dumpTrailer: "the table is partitioned",
		dump + header:                    "the dump ends before",
		dump + "COPY public.items (embedding, id) FROM stdin;\n" + footer: `a partition has the columns "embedding, id"`,
	} {
		if _, err := importText(t, text, ImportOptions{}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("text=%q: error = %v, expected %s", text, err, expected)
		}
	}
}

func TestParquetDecimalsBecomeNumbers(t *testing.T) {
	const expected = `{"id":"1","embedding":[0.5,-1.25],"metadata":{"middle":-1.1,"narrow":-1.1,"whole":7,"wide":-1.1}}` + "\n"
	if actual, err := importSample(t, "types-decimals.parquet"); err != nil || actual != expected {
		t.Errorf("error = %v, records:\n%s", err, actual)
	}
}

func TestAmbiguousOrIncompleteTextIsRefused(t *testing.T) {
	dump := string(readSample(t, "text-postgres.sql"))
	twoTables := strings.Replace(dump, "    name text", "    embedding text", 1)
	for text, expected := range map[string]string{
		"":                                        "the file has no header",
		"key,embedding\n":                         `no column has the name "id"`,
		"id,embedding,id\n":                       `two columns have the name "id"`,
		"id,embedding\na,[1,2]\n":                 "row 1: has 3 values, expected 2",
		"id,embedding\na,\"[1,2":                  "row 1: the file ends inside",
		"id,embedding\n\"a\"b,[1]\n":              "row 1: expected \",\" after",
		"id,embedding\na,[1. ... 2.]\n":           "row 1: embedding: NumPy has replaced",
		"id,embedding\na,\"[1,,2]\"\n":            `row 1: embedding: element 1 is ""`,
		"id,embedding,zip\na,[1],x\nb,[1],12\n":   `row 2: zip: the type of "12" is ambiguous`,
		"id,embedding,metadata\na,[1],{'k': 1}\n": "is not JSON; write the column with json.dumps",
		twoTables:                                 `set --table to one of ["public.accounts" "public.items"]`,

		dump[:strings.LastIndex(dump, `\.`)]:                        `row 3: the dump ends before`,
		dump[:strings.Index(dump, "COPY public.accounts")]:          "the dump has no COPY",
		"--\n" + dump[strings.Index(dump, "COPY public.accounts"):]: "the dump has no CREATE TABLE",
		strings.Replace(dump, "-1.10", "0.12345678901234567891", 1): "row 1: price: the decimal",
		strings.Replace(dump, "{x,", "{NULL,", 1):                   "row 1: tags: expected an array of one dimension",
	} {
		if _, err := importText(t, text, ImportOptions{}); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("text=%.60q: error = %v, expected %s", text, err, expected)
		}
	}
	if actual, err := importText(t, twoTables, ImportOptions{Table: "items"}); err != nil || strings.Count(actual, "\n") != 2 {
		t.Errorf("table=items: error = %v, records:\n%s", err, actual)
	}
	err := importBytes(t.Context(), FormatJSONLines, []byte(`{"id":{"0":"a"},"embedding":{"0":[1]}}`), &lineRecorder{}, ImportOptions{})
	if !strings.Contains(fmt.Sprint(err), `orient="records"`) {
		t.Errorf("pandas' default orientation: error = %v", err)
	}
}

func TestSkipExistingRefusesARecordThatNeedsSeveralWrites(t *testing.T) {
	line := bytes.NewBufferString(`{"id":"a","embedding":[1],"metadata":{"k":1`)
	for index := range 5000 {
		fmt.Fprintf(line, `,"k%d":1`, index)
	}
	err := importBytes(t.Context(), FormatJSONLines, append(line.Bytes(), "}}"...), &lineRecorder{}, ImportOptions{SkipsExisting: true})
	if !strings.Contains(fmt.Sprint(err), "cannot be imported with --skip-existing") {
		t.Errorf("error = %v", err)
	}
}

// The lineRecorder panics at a request that the gateway would refuse.
func FuzzImportText(f *testing.F) {
	for _, name := range textSampleNames {
		f.Add(string(readSample(f, name)))
	}
	f.Fuzz(func(t *testing.T, text string) { _, _ = importText(t, text, ImportOptions{}) })
}

// FuzzTextCells puts one value into a column of each type.
func FuzzTextCells(f *testing.F) {
	for _, cell := range []string{"1", "-1.10", "NaN", "t", `{a,"b \\"c",NULL}`, `["a"]`, "[1. 2.]", "0x1p-2", "9223372036854775808"} {
		f.Add(cell)
	}
	f.Fuzz(func(t *testing.T, cell string) {
		requireStableImport := func(text string, options ImportOptions) {
			lines, err := importText(t, text, options)
			if text == formatDump("bigint", "1") && lines == "" {
				t.Errorf("a valid dump gave no record, err=%v", err)
			}
			var second lineRecorder
			if err := importBytes(t.Context(), FormatJSONLines, []byte(lines), &second, ImportOptions{}); err != nil || string(second.lines) != lines {
				t.Errorf("text=%q gave lines=%q, whose import gave %q and err=%v", text, lines, second.lines, err)
			}
		}
		quoted := `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		requireStableImport("id,embedding\na,"+quoted+"\n", ImportOptions{})
		for _, columnType := range []string{"string", "int", "float", "bool", "json"} {
			requireStableImport("id,embedding,value\na,[1],"+quoted+"\n", ImportOptions{ColumnTypes: map[string]string{"value": columnType}})
		}
		for _, sqlType := range []string{"text", "bigint", "numeric", "real", "boolean", "jsonb", "text[]", "numeric[]", "boolean[]"} {
			requireStableImport(formatDump(sqlType, cell), ImportOptions{})
		}
	})
}

func formatDump(sqlType, cell string) string {
	return "--\nCREATE TABLE public.notes (\n    id text,\n    embedding public.vector(1),\n    value " + sqlType + "\n);\n" +
		"COPY public.notes (id, embedding, value) FROM stdin;\na\t[1]\t" + cell + "\n\\.\n" + dumpTrailer
}

// A decimal is imported exactly or refused.
func FuzzDecimalCell(f *testing.F) {
	for _, cell := range []string{"-1.10", "9007199254740993", "9007199254740993.0", "0.1000000000000000001", "1e3"} {
		f.Add(cell)
	}
	isPlainDecimal := regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?$`).MatchString
	f.Fuzz(func(t *testing.T, cell string) {
		printed, err := appendDecimalCell(nil, []byte(cell))
		if err != nil || !isPlainDecimal(cell) {
			return
		}
		expected, _ := new(big.Rat).SetString(cell)
		if actual, isValid := new(big.Rat).SetString(string(printed)); !isValid || actual.Cmp(expected) != 0 {
			t.Errorf("cell=%s became %s", cell, printed)
		}
	})
}

package transfer

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"

	"github.com/klauspost/compress/zstd"
	"github.com/parquet-go/parquet-go"
	"github.com/x448/float16"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/payload"
)

type importResult struct {
	lines, notices string
	summary        ImportSummary
	err            error
}

// importFiles imports a directory, by default with other fields as metadata.
func importFiles(t *testing.T, files map[string]string, options ImportOptions) (result importResult) {
	directory := fstest.MapFS{}
	for path, data := range files {
		directory[path] = &fstest.MapFile{Data: []byte(data)}
	}
	var mutex sync.Mutex
	var notices []string
	options.Fields, options.OtherFields = cmp.Or(options.Fields, payload.DefaultLineFields), cmp.Or(options.OtherFields, StoreOtherFields)
	options.ReportNotice = func(notice string) {
		mutex.Lock()
		defer mutex.Unlock()
		notices = append(notices, notice)
	}
	source, closer, err := OpenDirectory(directory, "", "", &options)
	if err != nil {
		return importResult{err: err}
	}
	var recorder lineRecorder
	if result.summary, result.err = Import(t.Context(), source, &recorder, &options); result.err == nil {
		requireNoError(t, closer.Close()) // After an error, the producer may still read.
	}
	mutex.Lock()
	defer mutex.Unlock()
	result.lines, result.notices = string(recorder.lines), strings.Join(slices.Compact(notices), "\n")
	return result
}

type importCase struct {
	files   map[string]string
	options ImportOptions
	// lines is compared whole. notice and err are parts of their texts, and empty if there is none.
	lines, notice, err string
}

func runImportCases(t *testing.T, cases ...importCase) {
	t.Helper()
	for index, test := range cases {
		result := importFiles(t, test.files, test.options)
		if strings.TrimSpace(result.lines) != test.lines || (result.err == nil) != (test.err == "") || !strings.Contains(fmt.Sprint(result.err), test.err) ||
			(result.notices == "") != (test.notice == "") || !strings.Contains(result.notices, test.notice) {
			t.Errorf("case %d, files=%.120q:\nresult = %+v\nexpected lines=%s notice=%q error=%q", index, test.files, result, test.lines, test.notice, test.err)
		}
	}
}

type vectorRow[Embedding any] struct {
	ID        string    `parquet:"id"`
	Embedding Embedding `parquet:"embedding"`
}

// listTextVectorFiles returns a file of each format whose only embedding is text.
func listTextVectorFiles(t *testing.T, text string) []map[string]string {
	return []map[string]string{
		{"f.csv": "id,embedding\na,\"" + text + "\"\n"},
		{"f.jsonl": fmt.Sprintf(`{"id":"a","embedding":%q}`, text)},
		{"f.parquet": string(encodeParquet(t, vectorRow[string]{"a", text}))},
	}
}

func TestEveryFormatReadsEveryTextOfAVector(t *testing.T) {
	const expected = `{"id":"a","embedding":[0.5,-1.0]}`
	for _, text := range []string{
		"[0.5,-1]", " [ 0.5 , -1.0 ] ", "{0.5,-1}", "(0.5, -1.0)", "[ 0.5\n -1. ]", "[5.e-01 -1.e+00]", "[np.float32(0.5), np.float64(-1.0)]",
		"array([ 0.5, -1. ], dtype=float32)", "tensor([ 0.5000, -1.0000], device='cuda:0')",
	} {
		for _, files := range listTextVectorFiles(t, text) {
			runImportCases(t, importCase{files: files, lines: expected})
		}
	}
	runImportCases(t,
		importCase{files: map[string]string{"f.jsonl": `{"id":"a","embedding":{"0":0.5,"1":-1}}`}, lines: expected},
		importCase{files: map[string]string{"f.jsonl": `{"id":"a","embedding":{"0":0.5,"2":-1}}`}, err: "expected an array of numbers"},
		importCase{files: map[string]string{"f.parquet": string(encodeParquet(t, vectorRow[[]byte]{"a", []byte("[0.5,-1]")}))}, lines: expected})
}

func TestBinaryVectorOfAnotherTypeIsNotReadAsFloat32(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, scale := range []float64{0.02, 1} {
		var halves []uint16
		var singles []float32
		var doubles []float64
		for range 384 {
			half := float16.Fromfloat32(float32(scale * random.NormFloat64()))
			halves, singles, doubles = append(halves, half.Bits()), append(singles, half.Float32()), append(doubles, float64(half.Float32())*(1+1e-12))
		}
		expected := strings.TrimSpace(string(payload.AppendLine(nil, &record.Record{ID: []byte("a"), Vector: singles})))
		for elementType, elements := range map[ElementType]any{"float16": halves, "float32": singles, "float64": doubles} {
			data, err := binary.Append(nil, binary.LittleEndian, elements)
			requireNoError(t, err)
			binaryFile := map[string]string{"f.parquet": string(encodeParquet(t, vectorRow[[]byte]{"a", data}))}
			for _, files := range append(listTextVectorFiles(t, base64.StdEncoding.EncodeToString(data)), binaryFile) {
				withoutType := importCase{files: files, err: "set --embedding-type"}
				if elementType == "float32" {
					withoutType = importCase{files: files, lines: expected, notice: "float32 with dimension 384"}
				}
				runImportCases(t, withoutType, importCase{files: files, options: ImportOptions{ElementType: elementType}, lines: expected})
			}
		}
	}
	for elementType, expected := range map[ElementType]string{"int8": "[-128.0,63.0]", "uint8": "[128.0,63.0]", "bfloat16": "[1.0]"} {
		runImportCases(t, importCase{
			files: listTextVectorFiles(t, "gD8=")[1], options: ImportOptions{ElementType: elementType}, lines: `{"id":"a","embedding":` + expected + "}",
		})
	}
}

func TestNestedMetadataIsKept(t *testing.T) {
	const prefix = `{"id":"a","embedding":[1.0],`
	files := map[string]string{"f.jsonl": prefix + `"metadata":{"loc":{"lines":{"from":1}},"tags":["x"]},"pairs":[ {"k":1} ]}`}
	createFile := func(metadata string) map[string]string {
		return map[string]string{"f.jsonl": prefix + `"metadata":` + metadata + "}"}
	}
	serialize, flatten := ImportOptions{NestedMetadata: SerializeNested}, ImportOptions{NestedMetadata: FlattenNested}
	runImportCases(t,
		importCase{files: files, options: serialize, notice: `"loc"`, lines: prefix + `"metadata":{"loc":"{\"lines\":{\"from\":1}}","pairs":"[{\"k\":1}]","tags":["x"]}}`},
		importCase{files: files, options: flatten, notice: `"pairs"`, lines: prefix + `"metadata":{"loc.lines.from":1,"pairs":"[{\"k\":1}]","tags":["x"]}}`},
		importCase{files: files, options: ImportOptions{NestedMetadata: RejectNested}, err: "metadata.loc"},
		importCase{files: createFile(`"{\"k\":[1,\"x\"]}"`), options: serialize, notice: `"k"`, lines: prefix + `"metadata":{"k":"[1,\"x\"]"}}`},
		importCase{files: createFile(`{"k":{"j":1},"k.j":2}`), options: flatten, err: "k.j: the record has two values"},
		importCase{files: createFile(`{"k":{"indices":[1],"values":[]}}`), options: serialize, err: "the sparse vector has 1 indices"})
}

func TestNestedListsOfParquetBecomeJSON(t *testing.T) {
	type span struct {
		Label string  `parquet:"label"`
		Pages []int64 `parquet:"pages,list"`
	}
	type nestedRow struct {
		ID        string    `parquet:"id"`
		Embedding string    `parquet:"embedding"`
		Spans     []span    `parquet:"spans,list"`
		Matrix    [][]int64 `parquet:"matrix,list"`
	}
	data := encodeParquet(t, nestedRow{"a", "[1]", []span{{"x", []int64{1, 2}}, {"y", nil}}, [][]int64{{1, 2}, {}, {3}}}, nestedRow{ID: "b", Embedding: "[1]"})
	runImportCases(t, importCase{
		files: map[string]string{"f.parquet": string(data)}, options: ImportOptions{NestedMetadata: SerializeNested}, notice: `"spans"`,
		lines: `{"id":"a","embedding":[1.0],"metadata":{"matrix":"[[1,2],[],[3]]","spans":"[{\"label\":\"x\",\"pages\":[1,2]},{\"label\":\"y\",\"pages\":[]}]"}}` +
			"\n" + `{"id":"b","embedding":[1.0]}`,
	})
}

func TestVariantsOfCSVGiveTheSameRecord(t *testing.T) {
	const expected = `{"id":"a","embedding":[1.0,2.0],"document":"x, y","metadata":{"year":7}}`
	for name, text := range map[string]string{
		"case.csv":     "ID,Embedding,DOCUMENT,year\na,[1 2],\"x, y\",7\n",
		"padded.csv":   "id, embedding, document, year\na, \"[1, 2]\", \"x, y\", 7\n",
		"spaces.csv":   "id ,embedding ,document ,year \na,[1 2],\"x, y\" , 7 \n",
		"tabs.TSV":     "id\tembedding\tdocument\tyear\na\t[1,2]\tx, y\t7\n",
		"bars.csv":     "id|embedding|document|year\na|[1,2]|x, y|7\n",
		"pandas.csv":   ",id,embedding,document,year\n0,a,[1 2],\"x, y\",7\n",
		"zstd.csv.zst": string(zstd.EncodeTo(nil, []byte("id,embedding,document,year\na,[1 2],\"x, y\",7\n"))),
	} {
		runImportCases(t, importCase{files: map[string]string{name: text}, options: ImportOptions{ColumnTypes: map[string]string{"YEAR": "int"}}, lines: expected})
	}
}

func TestFieldNamesInUpperCaseAreMatched(t *testing.T) {
	type upperCaseRow struct {
		ID        string    `parquet:"ID"`
		Embedding []float32 `parquet:"EMBEDDING,list"`
	}
	const expected = `{"id":"a","embedding":[1.0]}`
	runImportCases(t,
		importCase{files: map[string]string{"f.parquet": string(encodeParquet(t, upperCaseRow{"a", []float32{1}}))}, lines: expected},
		importCase{files: map[string]string{"f.jsonl": `{"Id":"a","Embedding":[1]}`}, lines: expected},
		importCase{files: map[string]string{"f.jsonl": `{"id":"a","embedding":[1],"URI":"x"}`}, lines: `{"id":"a","embedding":[1.0],"metadata":{"URI":"x"}}`},
		importCase{files: map[string]string{"f.csv": "ID,Id,embedding\na,b,[1]\n"}, err: `no column has the name "id"`})
}

func TestNamedEncodingIsDecodedStrictly(t *testing.T) {
	for _, test := range []struct{ encodingName, text, expected string }{
		{"windows-1252", "caf\xe9", "café<nil>"}, {"shift_jis", "\x94\x4c", "猫<nil>"}, {"shift_jis", "\x94", "the text is not valid in --encoding=shift_jis"},
	} {
		stream, err := DecodeStream(strings.NewReader(test.text), "", test.encodingName)
		requireNoError(t, err)
		if text, err := io.ReadAll(stream); fmt.Sprintf("%s%v", text, err) != test.expected {
			t.Errorf("%+v: text=%q error=%v", test, text, err)
		}
	}
}

func TestNoPandasIndexIsDroppedSilently(t *testing.T) {
	type indexedRow[Index any] struct {
		ID        string `parquet:"id"`
		Embedding string `parquet:"embedding"`
		Index     Index  `parquet:"__index_level_0__"`
	}
	const plain, indexed = `{"id":"a","embedding":[1.0]}`, `{"id":"a","embedding":[1.0],"metadata":{"__index_level_0__":"ann"}}`
	textIndex := map[string]string{"f.parquet": string(encodeParquet(t, indexedRow[string]{"a", "[1]", "ann"}))}
	describeFile := func(description string, rows ...vectorRow[string]) map[string]string {
		var output bytes.Buffer
		requireNoError(t, parquet.Write(&output, rows, parquet.KeyValueMetadata("pandas", description)))
		return map[string]string{"f.parquet": output.String()}
	}
	first := vectorRow[string]{"a", "[1]"}
	chunked := describeFile(`{"index_columns":[{"kind":"range","name":"user","start":5,"stop":6,"step":1}]}`, first, first)
	runImportCases(t,
		importCase{files: textIndex, lines: indexed, notice: "__index_level_0__"},
		importCase{files: textIndex, options: ImportOptions{OtherFields: RejectOtherFields}, notice: "unnamed index", err: `unknown field "__index_level_0__"`},
		importCase{files: textIndex, options: ImportOptions{IgnoredFields: []string{"__index_level_0__"}}, lines: plain},
		importCase{files: map[string]string{"f.parquet": string(encodeParquet(t, indexedRow[int64]{"a", "[1]", 101}))}, lines: plain, notice: "Skipped an unnamed index"},
		importCase{files: map[string]string{"f.csv": ",id,embedding\nann,a,[1]\n"}, lines: indexed, notice: "__index_level_0__"},
		importCase{files: map[string]string{"f.csv": ",id,embedding\n101,a,[1]\n"}, lines: plain, notice: "Skipped an unnamed index"},
		importCase{files: map[string]string{"f.csv": ",id,embedding\n0,a,[1]\nann,b,[1]\n"}, lines: plain, notice: "Skipped", err: `has "ann" after integers`},
		importCase{files: chunked, err: `the pandas index "user" spans`},
		importCase{files: chunked, options: ImportOptions{IgnoredFields: []string{"user"}}, lines: plain + "\n" + plain},
		importCase{files: describeFile(`{"index_columns":[{"kind":"range","name":"user","start":5,"stop":9,"step":1}]}`, first), lines: plain, notice: `index "user"`},
		importCase{files: describeFile(`{"columns":[{"name":"user","field_name":"user"}]}`, first), lines: plain, notice: `column "user"`})
}

func TestNoDirectoryNameIsDroppedSilently(t *testing.T) {
	first, second := string(encodeParquet(t, vectorRow[string]{"a", "[1]"})), string(encodeParquet(t, vectorRow[string]{"b", "[1]"}))
	const plain = `{"id":"a","embedding":[1.0]}`
	const withUsers = `{"id":"a","embedding":[1.0],"metadata":{"user":"ann"}}` + "\n" + `{"id":"b","embedding":[1.0],"metadata":{"user":"b b"}}`
	byUser, userFields := map[string]string{"ann/part-0.parquet": first, "b%20b/part-0.parquet": second}, []string{"user"}
	runImportCases(t,
		importCase{files: byUser, err: "set --directory-fields"},
		importCase{files: byUser, options: ImportOptions{DirectoryFields: userFields}, lines: withUsers},
		importCase{files: byUser, options: ImportOptions{DirectoryFields: []string{"year", "user"}}, err: "expected one for each"},
		importCase{files: byUser, options: ImportOptions{DirectoryFields: userFields, IgnoredFields: userFields}, lines: plain + "\n" + `{"id":"b","embedding":[1.0]}`},
		importCase{files: map[string]string{"ann/f.parquet": first, "_SUCCESS": ""}, lines: plain, notice: `"ann" is not imported`},
		importCase{files: map[string]string{"f.parquet": first, "README.md": "# Notes"}, lines: plain, notice: `Skipped "README.md"`},
		importCase{files: map[string]string{"f.parquet": first, "_bob/f.parquet": second}, lines: plain, notice: `Skipped "_bob"`},
		importCase{files: map[string]string{"f.parquet": first, "g.jsonl": plain}, err: "files of one format"},
		importCase{files: map[string]string{"user=ann/0.json": "\n" + plain + " \n\n", "user=b b/0.json": `{"id":"b","embedding":[1]}`}, lines: withUsers},
		importCase{files: map[string]string{"user=a/0.csv": "", "user=ann/0.csv": "id,embedding\na,[1]", "user=b b/0.csv": "id,embedding\nb,[1]"}, lines: withUsers},
		importCase{
			files:   map[string]string{"0.jsonl": plain},
			options: ImportOptions{Fields: payload.LineFields{"id", "embedding", "text", "uri", "metadata"}, NamedFields: []string{"text"}}, err: `no line has the field "text"`,
		})
}

func TestSummaryCountsRecordsAndNotRows(t *testing.T) {
	const first, second = `{"id":"a","embedding":[1.0]}`, `{"id":"b","embedding":[1.0]}`
	const expired = `{"id":"c","embedding":[1],"metadata":{"logvec:expires_at":1000000000}}`
	files := map[string]string{"f.jsonl": strings.Join([]string{first, second, `{"id":"d","embedding":[]}`, first, expired, `{"id":"e"}`}, "\n")}
	for _, batchSize := range []int{1, 2, 3, 100} {
		options := ImportOptions{BatchSize: batchSize, SkipsMissingVectors: true}
		result := importFiles(t, files, options)
		if expected := (ImportSummary{RecordCount: 2, ExpiredCount: 1, RepeatedCount: 1, SkippedCount: 2}); result.err != nil || result.summary != expected {
			t.Errorf("batch_size=%d: result = %+v, expected %+v", batchSize, result, expected)
		}
		options.RejectsRepeatedIDs = true
		runImportCases(t, importCase{files: files, options: options, lines: first + "\n" + second, err: `row 4: id: "a" repeats the ID of an earlier row`})
	}
}

package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/gateway/payload"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// lineRecorder is a Destination that parses each request as the gateway does, and keeps its records as lines.
type lineRecorder struct {
	maxDelay time.Duration

	mutex                         sync.Mutex
	lines                         []byte
	requestCount, maxRequestCount int
}

func (*lineRecorder) GetDimension() int { return 0 }

func (r *lineRecorder) UpsertRecords(_ context.Context, body []byte) error {
	r.mutex.Lock()
	r.requestCount++
	r.maxRequestCount = max(r.maxRequestCount, r.requestCount)
	r.mutex.Unlock()
	time.Sleep(rand.N(r.maxDelay + 1))
	encoded, err := new(payload.Parser).ParseWrite(body, record.OperationUpsert, 0)
	if err != nil {
		panic(fmt.Sprintf("the gateway rejects body=%q: %v", body, err))
	}
	parsed, _, err := record.ReadBatch(encoded)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount--
	for _, operand := range parsed.IterateRecords() {
		r.lines = payload.AppendLine(r.lines, &operand)
	}
	return err
}

func importBytes(ctx context.Context, format Format, data []byte, destination Destination, options ImportOptions) (err error) {
	if options.Fields == (payload.LineFields{}) {
		options.Fields = payload.DefaultLineFields
	}
	source := OpenJSONLines(bytes.NewReader(data), int64(len(data)))
	if format == FormatParquet {
		if source, err = OpenParquet(bytes.NewReader(data), int64(len(data)), &options); err != nil {
			return err
		}
	}
	_, err = Import(ctx, source, destination, &options)
	return err
}

func readSample(t testing.TB, name string) []byte {
	data, err := os.ReadFile(filepath.Join("testdata", name))
	requireNoError(t, err)
	return data
}

func importSample(t *testing.T, name string) (string, error) {
	format, err := SelectFormat("", name)
	requireNoError(t, err)
	var recorder lineRecorder
	err = importBytes(t.Context(), format, readSample(t, name), &recorder, ImportOptions{OtherFields: StoreOtherFields})
	return string(recorder.lines), err
}

func TestFilesOfOtherWritersGiveTheSameRecords(t *testing.T) {
	expected := string(readSample(t, "records.jsonl"))
	paths, _ := filepath.Glob("testdata/p*")
	if len(paths) < 9 {
		t.Fatalf("samples = %v", paths)
	}
	for _, path := range paths {
		if actual, err := importSample(t, filepath.Base(path)); err != nil || actual != expected {
			t.Errorf("%s: error = %v, records:\n%s", path, err, actual)
		}
	}
	actual, err := importSample(t, "special-map.parquet")
	if err != nil || strings.Count(actual, "metadata") != 1 || !strings.Contains(actual, `{"count":9007199254740993}`) {
		t.Errorf("map column: error = %v, records:\n%s", err, actual)
	}

	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expected)
	requireNoError(t, err)
	for _, text := range []string{"\ufeff" + expected, utf16Text, strings.ReplaceAll(expected, "\n", "\r\n \r\n"), strings.TrimSpace(expected)} {
		var recorder lineRecorder
		if err := importBytes(t.Context(), FormatJSONLines, []byte(text), &recorder, ImportOptions{}); err != nil || string(recorder.lines) != expected {
			t.Errorf("text=%q: error = %v, records:\n%s", text, err, recorder.lines)
		}
	}
}

func TestEmptyParquetFilesImportNoRecord(t *testing.T) {
	for _, name := range []string{"empty-no-columns", "empty-untyped", "empty-filtered"} {
		if actual, err := importSample(t, name+".parquet"); err != nil || actual != "" {
			t.Errorf("%s: error = %v, records:\n%s", name, err, actual)
		}
	}
}

func TestNarrowFloatMetadataKeepsItsDecimalValue(t *testing.T) {
	for _, name := range []string{"special-float16-metadata", "special-float32-metadata"} {
		actual, err := importSample(t, name+".parquet")
		for _, expected := range []string{`{"score":0.7}`, `{"score":0.1}`, `{"score":2.0}`} {
			if err != nil || !strings.Contains(actual, expected) {
				t.Errorf("%s: error = %v, expected %s in:\n%s", name, err, expected, actual)
			}
		}
	}
}

func TestEmptyListsAreAbsentKeys(t *testing.T) {
	var recorder lineRecorder
	const line = `{"id":"a","embedding":[1],"labels":[],"metadata":{"tags":[ ],"kept":[1]}}`
	requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(line), &recorder, ImportOptions{OtherFields: StoreOtherFields}))
	if expected := `{"id":"a","embedding":[1.0],"metadata":{"kept":[1]}}` + "\n"; string(recorder.lines) != expected {
		t.Fatalf("records=%s, expected %s", recorder.lines, expected)
	}
}

func TestErrorNamesTheLineAndTheFieldAndEndsTheImportThere(t *testing.T) {
	const validLine = `{"id":"a","embedding":[1.0,2.0]}` + "\n"
	for line, expected := range map[string]string{
		`{"id":"b","embedding":[1,2,3]}`:                       "embedding: has dimension 3, expected 2",
		`{"id":"b","embedding":[1,NaN]}`:                       "embedding[1]: expected",
		`{"id":1.5,"embedding":[1,2]}`:                         "id: expected a string or an integer",
		`{"id":"b","embedding":[1,2],}`:                        "not one JSON object: expected a string",
		`{"id":"b","embedding":[1,2],"logvec.space":"ip"}`:     "logvec.space: expected one of",
		`{"embedding":[1,2]}`:                                  "id: the field is missing",
		`{"id":"b","embedding":[1,2],"text":"x"}`:              `text: unknown field`,
		`{"id":"b","embedding":[1,2],"metadata":{"k":{}}}`:     "metadata.k: expected a string, number or boolean",
		`{"id":"b","embedding":[1,2],"document":"` + "\xe9\"}": "document: ",
		`{"id":"b","embedding":[1,2]}` + "\r{}":                "the lines end with a carriage return alone",
		`[{"id":"b","embedding":[1,2]}]`:                       "expected one whole JSON object per line",
	} {
		for _, batchSize := range []int{1, 2, 100} {
			var recorder lineRecorder
			text := validLine + "\n" + validLine + line + "\n" + validLine
			err := importBytes(t.Context(), FormatJSONLines, []byte(text), &recorder, ImportOptions{OtherFields: RejectOtherFields, BatchSize: batchSize})
			if err == nil || !strings.HasPrefix(err.Error(), "line 4: "+expected) || string(recorder.lines) != validLine+validLine {
				t.Errorf("line=%s batch_size=%d: error = %v, records:\n%s", line, batchSize, err, recorder.lines)
			}
		}
	}
	for name, expected := range map[string]string{
		"special-nan.parquet":    "row 2: embedding: element 1 is NaN",
		"special-nested.parquet": "row 1: metadata.owner: expected a string, number or boolean",
	} {
		if _, err := importSample(t, name); err == nil || !strings.HasPrefix(err.Error(), expected) {
			t.Errorf("%s: error = %v, expected %s", name, err, expected)
		}
	}
}

func TestConcurrentRequestsKeepTheOrderOfEachID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text []byte
		random := rand.New(rand.NewPCG(1, 1))
		for version := range 4000 {
			text = fmt.Appendf(text, `{"id":"%d","embedding":[%d]}`+"\n", random.IntN(500), version)
		}
		recorder := lineRecorder{maxDelay: time.Second}
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, text, &recorder, ImportOptions{BatchSize: 5, Concurrency: 8}))
		versions := map[int]float64{}
		for line := range strings.Lines(string(recorder.lines)) {
			var id int
			var version float64
			if _, err := fmt.Sscanf(line, `{"id":"%d","embedding":[%f]}`, &id, &version); err != nil || version < versions[id] {
				t.Fatalf("line=%s follows version=%v: %v", line, versions[id], err)
			}
			versions[id] = version
		}
		if lineCount := bytes.Count(recorder.lines, []byte("\n")); lineCount != 4000 || recorder.maxRequestCount < 4 || recorder.maxRequestCount > 8 {
			t.Fatalf("line_count=%d, max_request_count=%d", lineCount, recorder.maxRequestCount)
		}
	})
}

// scriptedTransport answers with one status per request. Status 0 is a lost response.
type scriptedTransport struct {
	statuses []int
	times    []time.Duration
	start    time.Time
}

func (s *scriptedTransport) RoundTrip(*http.Request) (*http.Response, error) {
	status := s.statuses[min(len(s.times), len(s.statuses)-1)]
	if s.times = append(s.times, time.Since(s.start)); status == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	response := httptest.NewRecorder()
	response.Header().Set("Retry-After", "2")
	response.WriteHeader(status)
	_, err := response.WriteString(formatScriptedBody(status))
	return response.Result(), err
}

func TestClientRetriesOnlyWhatCanSucceed(t *testing.T) {
	for _, test := range []struct {
		statuses                     []int
		expectedTimes, expectedError string
	}{
		{[]int{429, 503, 504, 200}, "[0s 2s 4s 6s]", "<nil>"},
		{[]int{0, 200}, "[0s 21s]", "<nil>"},
		{[]int{429, 400}, "[0s 2s]", "HTTP status 400: scripted"},
		{[]int{429}, "[0s 2s 4s 6s]", "still failing after --retry-timeout=5s: HTTP status 429: scripted"},
	} {
		synctest.Test(t, func(t *testing.T) {
			transport := &scriptedTransport{statuses: test.statuses, start: time.Now()}
			client := Client{HTTPClient: &http.Client{Transport: transport}, Endpoints: []string{"http://query-0"}, RetryTimeout: 5 * time.Second}
			if err := client.UpsertRecords(t.Context(), nil); fmt.Sprint(err) != test.expectedError || fmt.Sprint(transport.times) != test.expectedTimes {
				t.Errorf("statuses=%v: error = %v, request times = %v", test.statuses, err, transport.times)
			}
		})
	}
}

func TestDamagedParquetIsAnErrorOrValidRecords(t *testing.T) {
	sample := readSample(t, "pyarrow-struct.parquet")
	if err := importBytes(t.Context(), FormatParquet, sample[:len(sample)-1], &lineRecorder{}, ImportOptions{}); err == nil {
		t.Fatal("a truncated file was accepted")
	}
	// lineRecorder panics on a request that the gateway would reject.
	for position := 0; position < len(sample); position += 7 {
		damaged := bytes.Clone(sample)
		damaged[position] ^= 1
		_ = importBytes(t.Context(), FormatParquet, damaged, &lineRecorder{}, ImportOptions{})
	}
}

// FuzzJSONLines checks that the gateway accepts every request, and that the records import again unchanged.
func FuzzJSONLines(f *testing.F) {
	f.Add(readSample(f, "records.jsonl"))
	f.Add(readSample(f, "pandas-columns.jsonl"))
	f.Add([]byte(` [{"id":"a","embedding":"[0.5,1]","metadata":"{\"b\":1}"},{"id":2,"embedding":[1,2],"c":NaN}]`))
	f.Add([]byte(`{"id":-1,"embedding":"AACAPw==","a":[1,2.5],"metadata":{"b":null,"c":1e300}}`))
	f.Add([]byte(`{"id":1,"embedding":"array([np.float32(1), 2.])","a":{"b":[{}]}}` + "\n" + `{"id":2,"embedding":{"0":1,"1":2}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second lineRecorder
		_ = importBytes(t.Context(), FormatJSONLines, data, &first, ImportOptions{OtherFields: StoreOtherFields, NestedMetadata: FlattenNested})
		if err := importBytes(t.Context(), FormatJSONLines, first.lines, &second, ImportOptions{}); err != nil || !bytes.Equal(first.lines, second.lines) {
			t.Fatalf("error = %v, first:\n%ssecond:\n%s", err, first.lines, second.lines)
		}
	})
}

// FuzzParquet relies on lineRecorder, which panics on a request that the gateway would reject.
func FuzzParquet(f *testing.F) {
	for _, name := range []string{"pyarrow-struct", "pyarrow-float16", "pyarrow-json", "pyarrow-legacy-list", "special-map"} {
		f.Add(readSample(f, name+".parquet"))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		_ = importBytes(t.Context(), FormatParquet, data, &lineRecorder{}, ImportOptions{OtherFields: StoreOtherFields, NestedMetadata: SerializeNested})
	})
}

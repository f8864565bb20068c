package transfer

import (
	"testing"
	"testing/fstest"

	"github.com/nerola/logvec/internal/gateway/payload"
)

func TestEachRecordWithoutThePartitionKeyGetsItsValue(t *testing.T) {
	const expected = `{"id":"a","embedding":[1.0],"metadata":{"user":"ann"}}` + "\n" + `{"id":"b","embedding":[1.0],"metadata":{"user":"ann"}}`
	for _, files := range []map[string]string{
		{"user=ann/f.jsonl": `{"id":"a","embedding":[1],"user":"ann"}` + "\n" + `{"id":"b","embedding":[1]}`},
		{"user=ann/f.jsonl": `{"id":"a","embedding":[1]}` + "\n" + `{"id":"b","embedding":[1],"user":"ann"}`},
		{"user=ann/f.csv": "id,embedding,user\na,[1],ann\nb,[1],\n"},
	} {
		runImportCases(t, importCase{files: files, lines: expected})
	}
}

func TestDirectoryWithTwoSpacesIsRefused(t *testing.T) {
	const cosineLine, l2Line = `{"id":"a","embedding":[1],"logvec.space":"cosine"}`, `{"id":"b","embedding":[1]}`
	runImportCases(t,
		importCase{files: map[string]string{"a.jsonl": cosineLine, "b.jsonl": l2Line}, err: "a.jsonl has the space cosine, and b.jsonl has l2"},
		importCase{files: map[string]string{"a.jsonl": l2Line, "b.jsonl": cosineLine}, err: "a.jsonl has the space l2, and b.jsonl has cosine"},
		importCase{files: map[string]string{"a.jsonl": "\n", "b.jsonl": cosineLine, "c.jsonl": "\n"}, lines: `{"id":"a","embedding":[1.0]}`})
}

func TestFileWithoutRowsHidesNoSettings(t *testing.T) {
	source, _, err := OpenDirectory(fstest.MapFS{
		"a.jsonl": {Data: []byte("\n")},
		"b.jsonl": {Data: []byte(`{"id":"a","embedding":[1],"logvec.settings":"{\"metadata\":{\"k\":1}}"}`)},
	}, "", "", &ImportOptions{Fields: payload.DefaultLineFields})
	requireNoError(t, err)
	if settings, err := source.GetSettings(""); err != nil || string(settings.Metadata["k"]) != "1" {
		t.Errorf("settings=%+v error=%v, expected the metadata of b.jsonl", settings, err)
	}
}

func TestCompressedFileOfZeroBytesIsRefused(t *testing.T) {
	for _, name := range []string{"f.jsonl.zst", "f.jsonl.gz", "f.jsonl.bz2"} {
		runImportCases(t, importCase{files: map[string]string{name: ""}, err: "EOF"})
	}
}

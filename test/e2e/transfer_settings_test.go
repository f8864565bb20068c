package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// rewriteParquet copies an export without its key-value metadata, as DuckDB does, and without skippedCount rows.
func rewriteParquet(t *testing.T, path string, skippedCount int) string {
	rows, err := parquet.ReadFile[struct {
		ID        string    `parquet:"id"`
		Embedding []float32 `parquet:"embedding,list"`
		Space     *string   `parquet:"logvec.space,optional"`
		Settings  *string   `parquet:"logvec.settings,optional"`
	}](path)
	requireNoError(t, err)
	rewrittenPath := filepath.Join(t.TempDir(), "rewritten.parquet")
	requireNoError(t, parquet.WriteFile(rewrittenPath, rows[skippedCount:]))
	return rewrittenPath
}

func TestExportAndImportKeepCollectionSettings(t *testing.T) {
	t.Parallel()
	c, copyCount := startCluster(t, "--shards=1"), 0
	api, dataFlag := c.getAPI(0), "--data-dir="+c.dataDirectory
	getSettings := func(name string) (settings struct {
		Metadata      json.RawMessage
		Configuration map[string]map[string]any `json:"configuration_json"`
	}) {
		api.RequireSuccess(t, http.MethodGet, nodetest.DefaultCollectionsPath+"/"+name, nil, &settings)
		return settings
	}
	importCopy := func(arguments ...string) string {
		copyCount++
		name := fmt.Sprint("copy-", copyCount)
		requireCommand(t, append([]string{"import", dataFlag, "--collection", name}, arguments...)...)
		return name
	}
	for name, owner := range map[string]string{"empty": "ann", "small": `<"é">`, "large": strings.Repeat("x", 2000)} {
		api.RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath, nodetest.Object{
			"name": name, "metadata": nodetest.Object{"owner": owner, "ratio": json.Number("1.0"), "hnsw:space": "cosine"},
			"configuration": json.RawMessage(`{"hnsw":{"ef_search":7},` +
				`"embedding_function":{"type":"known","name":"openai","config":{"model_name":"small"}}}`),
		}, nil)
		if name != "empty" {
			records := nodetest.Object{"ids": []string{"a", "b"}, "embeddings": [][]int{{1}, {2}}}
			api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, name)+"/add", records, nil)
		}
		paths := []string{filepath.Join(t.TempDir(), "export.parquet"), filepath.Join(t.TempDir(), "export.jsonl")}
		for _, path := range paths {
			requireCommand(t, "export", path, dataFlag, "--collection", name)
		}
		switch name {
		case "empty":
			requireFailure(t, "set --space", "import", "--dry-run", rewriteParquet(t, paths[0], 0))
		case "small":
			paths = append(paths, rewriteParquet(t, paths[0], 1))
		case "large":
			paths = append(paths, rewriteParquet(t, paths[0], 0))
			requireFailure(t, "keep that record first", "import", "--dry-run", rewriteParquet(t, paths[0], 1))
		}
		for _, path := range paths {
			actual, expected := getSettings(importCopy(path)), getSettings(name)
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("collection=%s path=%s: settings=%.200s, expected %.200s", name, path, actual, expected)
			}
		}
		converted := getSettings(importCopy(paths[0], "--space=l2"))
		if converted.Configuration["hnsw"]["space"] != "l2" || strings.Contains(string(converted.Metadata), "cosine") {
			t.Errorf("--space=l2: settings=%.200s", converted)
		}
	}
}

func TestImportRefusesMissingNamedFieldBeforeWriting(t *testing.T) {
	t.Parallel()
	c, path := startCluster(t, "--shards=1"), filepath.Join(t.TempDir(), "notes.jsonl")
	// The field occurs only after more than one read buffer, and more than one buffer follows it.
	plainLines := strings.Repeat(`{"id":"a","embedding":[1],"padding":"`+strings.Repeat("x", 30_000)+"\"}\n", 100)
	text := plainLines + `{"id":"b","embedding":[1],"Text":"tea","link":null}` + "\n" + plainLines
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	runImport := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), binaryPath, append([]string{
			"import", "--data-dir", c.dataDirectory, "--collection=notes", "--other-fields=ignore"}, arguments...)...)
		command.Stdin = strings.NewReader(text)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	const parquetPath = "../../internal/tools/transfer/testdata/pyarrow-float32.parquet"
	for input, format := range map[string]string{path: "jsonl", "-": "jsonl", parquetPath: "parquet"} {
		for _, flag := range []string{"--id-field", "--document-field", "--uri-field", "--metadata-field"} {
			output, err := runImport(input, "--format", format, flag, "misspelled")
			if err == nil || !strings.Contains(output, `"misspelled"; set `+flag+` to one of ["id"`) {
				t.Errorf("input=%s flag=%s: error=%v output=%s", input, flag, err, output)
			}
		}
	}
	status, _ := c.getAPI(0).SendRequest(t.Context(), http.MethodGet, nodetest.DefaultCollectionsPath+"/notes", nil, nil)
	if status != http.StatusNotFound {
		t.Errorf("the collection has status=%d after refused imports, expected 404", status)
	}
	for _, input := range []string{path, "-"} {
		output, err := runImport(input, "--format=jsonl", "--document-field=Text", "--uri-field=link", "--merge")
		if err != nil || !strings.Contains(output, "199 further rows repeat") {
			t.Errorf("input=%s: error=%v output=%s", input, err, output)
		}
	}
}

func TestExportAndImportKeepSchemaAndSparseVectors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--shards=1")
	api, dataFlag := c.getAPI(0), "--data-dir="+c.dataDirectory
	api.RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath, json.RawMessage(`{"name":"source","metadata":{"hnsw:space":"ip"},
		"configuration":{"hnsw":{"ef_search":7}},"schema":{"keys":{"terms":{"sparse_vector":{"sparse_vector_index":{"config":{"bm25":true}}}}}}}`), nil)
	api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, "source")+"/add", json.RawMessage(`{"ids":["a","b"],"embeddings":[[1],[2]],
		"metadatas":[{"terms":{"indices":[1,4294967295],"values":[0.1,-2],"tokens":["tea","thé"]}},{"terms":{"indices":[],"values":[]}}]}`), nil)
	describeCollection := func(name string) string {
		var described struct{ Schema json.RawMessage }
		var result json.RawMessage
		api.RequireSuccess(t, http.MethodGet, nodetest.DefaultCollectionsPath+"/"+name, nil, &described)
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, name)+"/search", json.RawMessage(`{"searches":[{"select":{"keys":["terms"]}},
			{"rank":{"$knn":{"key":"terms","query":{"indices":[1],"values":[1]}}},"select":{"keys":["#score"]}}]}`), &result)
		return string(described.Schema) + string(result)
	}
	for _, name := range []string{"copy.parquet", "copy.jsonl"} {
		path := filepath.Join(t.TempDir(), name)
		requireCommand(t, "export", path, dataFlag, "--collection=source")
		requireCommand(t, "import", path, dataFlag, "--collection", name)
		if actual, expected := describeCollection(name), describeCollection("source"); actual != expected || !strings.Contains(actual, "thé") {
			t.Errorf("%s: schema and result are %s, expected %s", name, actual, expected)
		}
	}
}

func TestExportAndImportKeepExpiryTimesAndOrdinaryReservedKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--shards=1")
	api, dataFlag := c.getAPI(0), "--data-dir="+c.dataDirectory
	getMetadatas := func(name string) []nodetest.Object {
		var result struct{ Metadatas []nodetest.Object }
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, name)+"/get", nodetest.Object{}, &result)
		return result.Metadatas
	}
	for name, ttlKey := range map[string]string{"current": "logvec:ttl_seconds", "earlier": "logvec:literal:ttl_seconds"} {
		api.RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath,
			nodetest.Object{"name": name, "metadata": nodetest.Object{ttlKey: 3600}}, nil)
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, name)+"/upsert", nodetest.Object{
			"ids": []string{"absent", "b", "c", "a"}, "embeddings": [][]int{{1}, {1}, {1}, {1}},
			"metadatas": []nodetest.Object{{"logvec:literal:expires_at": nil}, {"logvec:expires_at": nil}, {"logvec:expires_at": nil, "logvec:literal:other": 1}, nil},
		}, nil)
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, name)+"/update",
			nodetest.Object{"ids": []string{"c"}, "metadatas": []nodetest.Object{{"logvec:literal:expires_at": 1}}}, nil)
		path, copyName := filepath.Join(t.TempDir(), "export.jsonl"), name+"-copy"
		requireCommand(t, "export", path, dataFlag, "--collection", name)
		requireCommand(t, "import", path, dataFlag, "--collection", copyName)
		if copied, expected := getMetadatas(copyName), getMetadatas(name); len(copied) != 4 || !reflect.DeepEqual(copied, expected) {
			t.Fatalf("%s: metadatas=%v, expected %v", name, copied, expected)
		}
		api.RequireSuccess(t, http.MethodPost, api.GetOrCreateCollection(t, copyName)+"/add",
			nodetest.Object{"ids": []string{"d"}, "embeddings": [][]int{{1}}}, nil)
		if added := getMetadatas(copyName)[4]; (added != nil) != (name == "current") {
			t.Errorf("%s: a record that was added to the copy has metadata=%v", name, added)
		}
	}
}

func TestLiteralTTLKeyHasNoEffectAfterATTL(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "--shards=1")
	api, dataFlag, path := c.getAPI(0), "--data-dir="+c.dataDirectory, filepath.Join(t.TempDir(), "export.jsonl")
	checkAddedRecord := func(name string) {
		var result struct{ Metadatas []nodetest.Object }
		collectionPath, ids := api.GetOrCreateCollection(t, name), []string{name}
		api.RequireSuccess(t, http.MethodPost, collectionPath+"/add", nodetest.Object{"ids": ids, "embeddings": [][]int{{1}}}, nil)
		api.RequireSuccess(t, http.MethodPost, collectionPath+"/get", nodetest.Object{"ids": ids}, &result)
		if len(result.Metadatas) != 1 || result.Metadatas[0] != nil {
			t.Errorf("collection=%s: metadatas=%v, expected one record without metadata", name, result.Metadatas)
		}
	}
	api.RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath,
		nodetest.Object{"name": "source", "metadata": nodetest.Object{"logvec:ttl_seconds": 7200}}, nil)
	api.RequireSuccess(t, http.MethodPut, api.GetOrCreateCollection(t, "source"),
		nodetest.Object{"new_metadata": nodetest.Object{"logvec:literal:ttl_seconds": 3600}}, nil)
	checkAddedRecord("source")
	requireCommand(t, "export", path, dataFlag, "--collection", "source")
	requireCommand(t, "import", path, dataFlag, "--collection", "copy")
	checkAddedRecord("copy")
}

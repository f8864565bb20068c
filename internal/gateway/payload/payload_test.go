package payload

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/state/tenant"
)

func parseByRoute(p *Parser, routeName, body string) (err error) {
	switch data := []byte(body); routeName {
	case "add":
		_, err = p.ParseWrite(data, record.OperationAdd, 0)
	case "update":
		_, err = p.ParseWrite(data, record.OperationUpdate, 0)
	case "get":
		_, err = p.ParseGet(data)
	case "query":
		_, err = p.ParseQuery(data)
	case "query_collections":
		_, err = p.ParseCollectionsQuery(data)
	case "delete":
		_, err = p.ParseDelete(data)
	case "create":
		_, err = p.ParseCreateCollection(data)
	case "modify":
		_, err = p.ParseUpdateCollection(data)
	case "count":
		_, err = p.ParseCount(data)
	case "snapshot_get":
		_, err = p.ParseSnapshotGet(data)
	case "fork":
		_, err = p.ParseForkName(data)
	case "swap":
		_, err = p.ParseSwap(data)
	case "restore":
		_, err = p.ParseRestoreName(data)
	case "restore_tenant":
		_, err = p.ParseRestoreTenant(data)
	case "tenant":
		_, err = p.ParseTenantName(data)
	case "quota":
		_, err = p.ParseQuota(data, tenant.Quota{})
	}
	return err
}

// invalidRequests lists a route, a body and the start of the expected message.
var invalidRequests = [][3]string{
	{"query", `{"query_embeddings":[],"collections":[]}`, "collections: unknown field"},
	{"query_collections", `{"query_embeddings":[]}`, "collections: expected 1 to 64 collection IDs"},
	{"query_collections", `{"collections":["notes"]}`, `collections[0]: expected a collection ID, which is a UUID, got "notes"`},
	{"query_collections", `{"collections":["00000000-0000-4000-8000-00000000000a","00000000-0000-4000-8000-00000000000A"]}`, "collections[1]: the collection ID"},
	{"add", `{"embeddings":[]}`, "ids: the field is required"},
	{"add", `{"ids":["a"],"embeddings":null}`, "embeddings: the field is required"},
	{"add", `{"ids":["a"],"embeddings":[null]}`, "embeddings[0]: expected an array of numbers, got null"},
	{"add", `{"ids":["a"],"ids":["b"]}`, "ids: the field occurs twice"},
	{"add", `{"ids":["a",2]}`, "ids[1]: expected a string, got 2"},
	{"add", `{"ids":[""]}`, "ids[0]: an ID must not be empty"},
	{"add", `{"ids":["\ud800"]}`, "ids[0]: a string has the invalid escape"},
	{"add", `{"embeddings":[[1,2],[1]]}`, "embeddings[1]: dimension mismatch: got 1"},
	{"add", `{"embeddings":["AADAfw=="]}`, "embeddings[0][0]: NaN is not a finite number"},
	{"add", `{"metadatas":[{"k":null}]}`, "metadatas[0].k: expected a string, number or boolean, got null"},
	{"update", `{"ids":["a"],"uris":["u","v"]}`, "uris: has 2 elements, but ids has 1"},
	{"update", `{"metadatas":[{"chroma:document":null}]}`, "metadatas[0].chroma:document: the metadata key prefix"},
	{"update", `{"metadatas":[{"":1}]}`, "metadatas[0].: a metadata key must not be empty"},
	{"update", `{"metadatas":[{"k":[]}]}`, "metadatas[0].k: the array is empty"},
	{"update", `{"metadatas":[{"k":[[1]]}]}`, "metadatas[0].k[0]: expected a string, number or boolean, got [1]"},
	{"update", `{"metadatas":[{"k":[1.5,true]}]}`, "metadatas[0].k[1]: expected a value of the same type"},
	{"update", `{"metadatas":[{"k":1e999}]}`, "metadatas[0].k: 1e999 is outside the range of float64"},
	{"get", `{"where":{}}`, "where: a filter object must have exactly one key"},
	{"get", `{"where":{"a":1,"b":2}}`, "where.b: a filter object must have exactly one key"},
	{"get", `{"where":{"a":{"$gt":1,"$lt":2}}}`, "where.a.$lt: a filter object must have exactly one key"},
	{"get", `{"where":{"$or":[{"a":{"$gt":true}}]}}`, `where.$or[0].a.$gt: expected a number or a string, got true`},
	{"get", `{"order_by":[{"key":"a","direction":"up"}]}`, `order_by[0].direction: expected "asc" or "desc", got "up"`},
	{"get", `{"cursor":""}`, `cursor: requires a limit of at least 1`},
	{"get", `{"where":{"$or":[null]}}`, `where.$or[0]: expected an object, got null`},
	{"get", `{"where":{"$not":{"a":1}}}`, "where.$not: a metadata key must not"},
	{"get", `{"where":{"a":{"$regex":"x"}}}`, `where.a.$regex: unknown operator`},
	{"get", `{"where":{"a":{"$nin":[]}}}`, `where.a.$nin: the array is empty`},
	{"get", `{"where_document":{"a":"x"}}`, `where_document.a: unknown operator`},
	{"get", `{"where_document":{"$not_regex":"("}}`, `where_document.$not_regex: invalid regular expression "("`},
	{"get", `{"limit":-1}`, "limit: expected an integer from 0"},
	{"get", `{"include":["ids"]}`, "include[0]: expected one of"},
	{"query", `{}`, "query_embeddings: the field is required"},
	{"query", `{"n_results":1.5}`, "n_results: expected an integer from 0 to 1000000, got 1.5"},
	{"query", `{"query_embeddings":[[1],[1]],"n_results":500001}`, "n_results: 500001 results for each of 2"},
	{"delete", `{"ids":[]}`, "ids: the array is empty"},
	{"delete", `{"ids":["a"],"limit":1}`, "limit: 1 requires where"},
	{"delete", `{"where":{"$and":[]}}`, "where.$and: the array is empty"},
	{"create", `{}`, "name: the field is required"},
	{"create", `{"name":"10.0.0.1"}`, "name: expected 3 to 512"},
	{"create", `{"name":"abc","metadata":{}}`, "metadata: the object is empty"},
	{"create", `{"name":"abc","metadata":{"k":[1]}}`, "metadata.k: expected a string, number or boolean"},
	{"create", `{"name":"abc","metadata":{"hnsw:other":1}}`, "metadata.hnsw:other: unknown index setting"},
	{"create", `{"name":"abc","metadata":{"hnsw:space":"l1"}}`, `metadata.hnsw:space: expected one of ["l2" "cosine" "ip"], got "l1"`},
	{"create", `{"name":"abc","configuration":{"hnsw":{"ef_search":"x"}}}`, "configuration.hnsw.ef_search: expected a number"},
	{"create", `{"name":"abc","configuration":{"hnsw":{},"spann":{}}}`, "configuration.spann: hnsw and spann"},
	{"create", `{"name":"abc","configuration":{"hnsw":{"ef_search":5}},` + formatSchema(`"space":"ip"`) + `}`, "schema: cannot be combined"},
	{"create", `{"name":"abc","metadata":{"hnsw:space":"ip"},` + formatSchema(`"space":"cosine"`) + `}`, "schema: cannot be combined"},
	{"create", `{"name":"abc","configuration":{"hnsw":{"distance":"cosine"}}}`, "configuration.hnsw.distance: unknown index setting"},
	{"create", `{"name":"abc","configuration":{"hnsw:space":"cosine"}}`, "configuration.hnsw:space: unknown field"},
	{"create", `{"name":"abc","schema":{"cmek":{"gcp":"projects/p"}}}`, "schema.cmek: customer-managed encryption keys are not supported"},
	{"create", `{"name":"abc","schema":{"other":1}}`, "schema.other: unknown field"},
	{"create", `{"name":"abc","schema":{"keys":{"k":{"sparse_vector":{"sparse_vector_index":{"config":{"source_key":"a"},"enabled":true}}}}}}`,
		"schema.keys.k.sparse_vector.sparse_vector_index: source_key requires embedding_function"},
	{"create", `{"name":"abc","schema":{"defaults":{"sparse_vector":{"sparse_vector_index":{"enabled":true}}}}}`,
		"schema.defaults.sparse_vector.sparse_vector_index: the index is not supported"},
	{"create", `{"name":"abc","schema":{"keys":{"k":{"float_list":{"vector_index":{"enabled":true}}}}}}`,
		"schema.keys.k.float_list.vector_index: the index is not supported"},
	{"create", `{"name":"abc",` + formatSchema(`"source_key":"title"`) + `}`, "schema.keys.#embedding.float_list.vector_index.config.source_key: expected"},
	{"create", `{"name":"abc",` + formatSchema(customFunction) + `,"configuration":{"embedding_function":{"type":"known","name":"other"}}}`,
		"schema: its embedding function differs"},
	{"modify", `{"new_name":"a..b"}`, "new_name: expected 3 to 512"},
	{"tenant", `{"name":"a/b"}`, "name: expected at least 3"},
	{"quota", `{"max_bytes":1}`, "max_bytes: unknown field"},
}

func TestInvalidRequestNamesFieldAndValue(t *testing.T) {
	var parser Parser
	for _, request := range invalidRequests {
		if err := parseByRoute(&parser, request[0], request[1]); errcode.GetCode(err) != errcode.InvalidArgument || !strings.HasPrefix(err.Error(), request[2]) {
			t.Errorf("%s %s: err=%v, expected %s", request[0], request[1], err, request[2])
		}
	}
}

func repeatElements(element string, count int) string {
	return strings.Repeat(element+",", count-1) + element
}

func TestLimitsAreExact(t *testing.T) {
	formatText := func(length int) string { return `"` + strings.Repeat("x", length) + `"` }
	var parser Parser
	for _, testCase := range []struct {
		routeName, template string
		formatValue         func(size int) string
		limit, minimum      int
	}{
		{"update", `{"ids":[%]}`, formatText, maxIDBytes, 512},
		{"update", `{"ids":[%]}`, func(size int) string { return repeatElements(`"a"`, size) }, maxRecordCount, AdvertisedBatchSize},
		{"update", `{"ids":["a"],"embeddings":[[%]]}`, func(size int) string { return repeatElements("0.5", size) }, maxDimension, 4096},
		{"update", `{"ids":["a"],"documents":[%]}`, formatText, maxDocumentBytes, 1 << 20},
		{"update", `{"ids":["a"],"uris":[%]}`, formatText, maxURIBytes, 0},
		{"update", `{"ids":["a"],"metadatas":[{"k":%}]}`, formatText, maxMetadataValueBytes, 64 << 10},
		{"update", `{"ids":["a"],"metadatas":[{%:1}]}`, formatText, maxMetadataKeyBytes, 0},
		{"update", `{"ids":["a"],"metadatas":[{%}]}`, func(size int) string { return repeatElements(`"k":1`, size) }, maxMetadataKeyCount, 0},
		{"update", `{"ids":["a"],"metadatas":[{%}]}`, func(size int) string {
			return repeatElements(`"k":`+formatText(maxMetadataValueBytes-2), size)
		}, record.MaxMetadataBytes / maxMetadataValueBytes, 0},
		{"get", `{"ids":[%]}`, func(size int) string { return repeatElements(`"a"`, size) }, maxRecordCount, 50_000},
		{"get", `{"where":{"k":{"$in":[%]}}}`, func(size int) string { return repeatElements("1", size) }, maxFilterValueCount, 5000},
		{"get", `{"where":{"$or":[%]}}`, func(size int) string { return repeatElements(`{"k":1}`, size) }, maxFilterNodeCount, 1500},
		{"get", `{"where_document":{"$or":[%]}}`, func(size int) string { return repeatElements(`{"$regex":"a"}`, size) }, maxFilterRegexCount, 0},
		{"get", `{"where":%}`, func(size int) string {
			return strings.Repeat(`{"$and":[{"k":1},`, size-1) + `{"k":1}` + strings.Repeat("]}", size-1)
		}, maxFilterDepth, 51},
		{"get", `{"where":{"#document":{"$regex":"a"}},"where_document":{"$regex":%}}`, formatText, filter.MaxPatternBytes - 1, 0},
		{"query", `{"query_embeddings":[%]}`, func(size int) string { return repeatElements("[1]", size) }, maxQueryVectorCount, 0},
		{"create", `{"name":%}`, formatText, maxNameLength, 512},
	} {
		for _, size := range []int{testCase.limit, testCase.limit + 1} {
			err := parseByRoute(&parser, testCase.routeName, strings.Replace(testCase.template, "%", testCase.formatValue(size), 1))
			if (err == nil) != (size == testCase.limit) || (err != nil && !strings.Contains(err.Error(), "limit")) || size < testCase.minimum {
				t.Errorf("template=%s size=%d limit=%d: err=%.200v", testCase.template, size, testCase.limit, err)
			}
		}
	}
	body := `{"ids":[` + repeatElements(`"a"`, 8) + `],"documents":[` + repeatElements(formatText(MaxBatchBytes/8), 8) + `]}`
	if err := parseByRoute(&parser, "update", body); errcode.GetCode(err) != errcode.TooLarge {
		t.Errorf("err=%v, expected TooLarge", err)
	}
}

func decodeRows(t *testing.T, data []byte) []query.Row {
	t.Helper()
	batch, remaining, err := record.ReadBatch(data)
	if err != nil || len(remaining) > 0 {
		t.Fatalf("err=%v remaining_bytes=%d", err, len(remaining))
	}
	var rows []query.Row
	for _, operand := range batch.IterateRecords() {
		if len(operand.ID) == 0 || (operand.Vector != nil && len(operand.Vector) != batch.Dimension) {
			t.Fatalf("record=%v is invalid in a batch of dimension %d", operand, batch.Dimension)
		}
		rows = append(rows, query.Row{Record: operand, Distance: float32(math.NaN())})
	}
	if len(rows) != batch.RecordCount {
		t.Fatalf("decoded %d of %d records", len(rows), batch.RecordCount)
	}
	return rows
}

const sampleWrite = `{"unknown":null,"metadatas":[{"z":[2,0.5],"big":9223372036854775808,"max":9223372036854775807,"d":1,"d":"é\"","f":1e0,` +
	`"b":[true,false]},null],"embeddings":["AACAPw==",[-0.0]],"ids":["a","\u0000"],"documents":[null,""],"uris":null}`

func TestWriteRoundTripsWithoutAllocating(t *testing.T) {
	var parser Parser
	body := []byte(sampleWrite)
	batch, err := parser.ParseWrite(body, record.OperationAdd, 1000)
	if err != nil || cap(batch)-len(batch) < 1000 {
		t.Fatalf("err=%v spare_capacity=%d", err, cap(batch)-len(batch))
	}
	lists := [][]query.Row{decodeRows(t, batch)}
	const include = includeEmbeddings | includeDocuments | includeMetadatas
	const expected = `{"ids":["a","\u0000"],"embeddings":[[1.0],[-0.0]],"documents":[null,""],"uris":null,"metadatas":[{"b":[true,false],` +
		`"big":9.223372036854776e+18,"d":"é\"","f":1.0,"max":9223372036854775807,"z":[2.0,0.5]},null],"include":["embeddings","documents","metadatas"]}`
	response := AppendGetResponse(nil, lists, include, RenderOptions{})
	if string(response) != expected {
		t.Errorf("response=%s, expected %s", response, expected)
	}
	// strconv allocates the error for an integer outside int64.
	body = []byte(strings.Replace(sampleWrite, "9223372036854775808", "1", 1))
	if count := testing.AllocsPerRun(10, func() {
		_, _ = parser.ParseWrite(body, record.OperationAdd, 1000)
		AppendGetResponse(response[:0], lists, include, RenderOptions{})
	}); count > 0 {
		t.Errorf("allocation_count=%v, expected 0", count)
	}
}

func TestFilterOperators(t *testing.T) {
	var parser Parser
	metadata := record.AppendMetadata(nil, []record.Field{
		{Key: []byte("n"), Value: record.AppendIntValue(nil, 1)},
		{Key: []byte("tags"), Value: record.AppendArrayValue(nil, []record.Value{record.AppendFloatValue(nil, 1)})},
	})
	for body, expected := range map[string]bool{
		`{"where":{"n":1.0}}`: true, `{"where":{"n":{"$eq":1.5}}}`: false, `{"where":{"n":{"$ne":"1"}}}`: true,
		`{"where":{"n":{"$in":[1,1.5]}}}`: true, `{"where":{"n":{"$nin":[1]}}}`: false,
		`{"where":{"n":{"$gt":1}}}`: false, `{"where":{"n":{"$gte":1}}}`: true, `{"where":{"n":{"$lt":1.5}}}`: true, `{"where":{"n":{"$lte":0}}}`: false,
		`{"where":{"tags":{"$contains":1}}}`: true, `{"where":{"tags":{"$not_contains":1}}}`: false,
		`{"where":{"$or":[{"n":2},{"#document":{"$regex":"^t"}}]}}`: true, `{"where":{"$and":[{"n":1}]},"where_document":{"$not_regex":"x"}}`: false,
		`{"where_document":{"$and":[{"$contains":"ex"},{"$not_contains":"T"}]}}`: true, `{"where":null}`: true,
	} {
		selection, err := parser.ParseGet([]byte(body))
		if decoded, decodeErr := filter.Decode(selection.Filter); err != nil || decodeErr != nil || decoded.MatchRecord(metadata, []byte("text")) != expected {
			t.Errorf("body=%s: err=%v decode_err=%v, expected match=%t", body, err, decodeErr, expected)
		}
	}
}

const sampleSchema = `"schema":{"keys":{"k":{},"#embedding":{"float_list":{"vector_index":{"enabled":true,"config":{"space":"ip","hnsw":null}}}}},` +
	`"defaults":{"float_list":{"vector_index":{"config":{"space":"l2","embedding_function":{"type":"legacy"}}}}}}`

const (
	defaultFunction = `"embedding_function":{"name":"default","type":"known","config":{}}`
	customFunction  = `"embedding_function":{"name":"openai","type":"known","config":{}}`
	// clientConfiguration is what the Python client sends when the caller passes no configuration.
	clientConfiguration = `"configuration":{"hnsw":{"space":"l2"},"spann":null,` + defaultFunction + `}`
)

func formatSchema(vectorIndexFields string) string {
	return `"schema":{"keys":{"#embedding":{"float_list":{"vector_index":{"enabled":true,"config":{` + vectorIndexFields + `}}}}}}`
}

func TestModificationCannotChangeTheSpace(t *testing.T) {
	for body, isAccepted := range map[string]bool{
		`{"new_metadata":{"hnsw:space":"l2"}}`: true, `{"new_metadata":{"hnsw:space":"ip"}}`: false,
		`{"new_configuration":{"hnsw":{"space":"ip"}}}`:                                    false,
		`{"new_metadata":{"hnsw:space":"ip"},"new_configuration":{"hnsw":{"space":"l2"}}}`: false,
	} {
		request, err := new(Parser).ParseUpdateCollection([]byte(body))
		if err == nil && request.UpdateConfiguration != nil {
			_, err = request.UpdateConfiguration(defaultSettings.encodeConfiguration())
		}
		if (err == nil) != isAccepted {
			t.Errorf("body=%s: err=%v, expected is_accepted=%t", body, err, isAccepted)
		}
	}
}

func TestSpaceComesFromEverySource(t *testing.T) {
	var parser Parser
	for _, testCase := range []struct {
		fields       string
		space        collection.Space
		expectedPart string
	}{
		{`"configuration":{}`, collection.SpaceL2, `{"hnsw":{"space":"l2","ef_construction":100,"ef_search":100,"max_neighbors":16,` +
			`"resize_factor":1.2,"sync_threshold":1000},"spann":null,"embedding_function":null}`},
		{`"metadata":{"hnsw:space":"cosine","hnsw:M":32},"configuration":{"hnsw":{"ef_search":5}}`, collection.SpaceCosine, `"ef_search":5,"max_neighbors":32`},
		{`"configuration":{"spann":{"space":"ip","search_nprobe":4},"hnsw":null},"metadata":{"hnsw:space":"cosine"}`, collection.SpaceInnerProduct, `"space":"ip"`},
		{`"metadata":{"hnsw:space":"cosine","hnsw:search_ef":7},"configuration":{"hnsw":{"ef_search":100,"space":"l2"}}`, collection.SpaceCosine, `"ef_search":7`},
		{`"metadata":{"hnsw:space":"cosine"},"configuration":{"hnsw":{"ef_search":5,"space":"l2"}}`, collection.SpaceCosine, `"ef_search":5`},
		{`"metadata":{"hnsw:space":"ip"},"configuration":{"spann":{"search_nprobe":4,"space":"l2"}}`, collection.SpaceInnerProduct, `"space":"ip"`},
		{formatSchema(`"space":"cosine","source_key":"#document",`+customFunction) + "," + clientConfiguration, collection.SpaceCosine, customFunction},
		{formatSchema(defaultFunction) + `,"configuration":{` + customFunction + `}`, collection.SpaceL2, customFunction},
		{sampleSchema, collection.SpaceInnerProduct, `"embedding_function":{"type":"legacy"}`},
	} {
		request, err := parser.ParseCreateCollection([]byte(`{"name":"a.b",` + testCase.fields + `}`))
		if err != nil || request.Space != testCase.space || !strings.Contains(string(request.Configuration), testCase.expectedPart) {
			t.Errorf("fields=%s: space=%d configuration=%s err=%v", testCase.fields, request.Space, request.Configuration, err)
		}
	}
}

// FuzzParser checks that everything accepted can be logged, folded and rendered.
func FuzzParser(f *testing.F) {
	f.Add(sampleWrite)
	f.Add(`{"name":"abc",` + sampleSchema + `,"new_metadata":{"a":null},"new_configuration":{"hnsw":{"ef_search":1}}}`)
	f.Add(`{"order_by":[{"key":"#id"},{"key":"a","direction":"desc"}],"cursor":"AAAA","limit":1,"where":{"a":{"$lt":"b"}}}`)
	f.Add(`{"query_embeddings":[[0.5]],"ids":["a"],"where":{"$or":[{"a":{"$in":[1,2.5]}},{"b":{"$lt":1}}]},"where_document":{"$regex":"\\bx"}}`)
	f.Add(`{"collections":["5c1d0f0e-8a4e-4c43-9a55-1f0f6f6a2b11"],"query_embeddings":[[1]],"n_results":2}`)
	f.Add(`{"where":{"a":1},"group_by":"b"}`)
	f.Add(`{"new_name":"abc"}`)
	f.Add(`{"names":["abc","def"]}`)
	f.Add(`{"name":"abc","restore_keys":true}`)
	for _, request := range invalidRequests {
		f.Add(request[1])
	}
	var parser Parser
	f.Fuzz(func(t *testing.T, body string) {
		requireJSON := func(text []byte) {
			if len(text) > 0 && !json.Valid(text) {
				t.Fatalf("body=%q produced the invalid JSON %q", body, text)
			}
		}
		for _, routeName := range []string{
			"add", "update", "get", "query", "query_collections", "delete", "create", "modify", "tenant", "quota",
			"count", "snapshot_get", "fork", "swap", "restore", "restore_tenant",
		} {
			if err := parseByRoute(&parser, routeName, body); err == nil {
				requireJSON([]byte(body))
			} else if code := errcode.GetCode(err); code != errcode.InvalidArgument && code != errcode.TooLarge {
				t.Fatalf("%s %q: code=%d", routeName, body, code)
			}
			if decodedBytes := parser.GetDecodedBytes(); decodedBytes > GetMaxDecodedBytes(len(body)) {
				t.Fatalf("%s %q: decoded_bytes=%d exceeds its bound", routeName, body, decodedBytes)
			}
		}
		if batch, _ := parser.ParseWrite([]byte(body), record.OperationUpdate, 0); batch != nil {
			requireJSON(AppendQueryResponse(nil, [][]query.Row{decodeRows(t, batch), nil}, 1<<len(includeNames)-1, RenderOptions{}))
		}
		if selection, err := parser.ParseGet([]byte(body)); err == nil && selection.OrderKeys != nil && len(selection.Cursor) > 0 {
			if order, err := selection.DecodeOrder(collection.ID{1}, nil); err == nil {
				t.Fatalf("body=%q: a cursor without the digest gave order=%+v", body, order)
			}
		}
		if selection, err := parser.ParseDelete([]byte(body)); err == nil {
			if _, err := filter.Decode(selection.Filter); err != nil {
				t.Fatalf("body=%q: %v", body, err)
			}
		}
		if created, err := parser.ParseCreateCollection([]byte(body)); err == nil {
			requireJSON(created.Metadata)
			requireJSON(created.Configuration)
			if updated, err := parser.ParseUpdateCollection([]byte(body)); err == nil && updated.UpdateConfiguration != nil {
				configuration, _ := updated.UpdateConfiguration(created.Configuration)
				requireJSON(configuration)
				requireJSON(updated.Metadata)
			}
		}
	})
}

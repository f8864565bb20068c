package payload

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/query"
)

func TestEmbeddingEncodingSelectsTheFormOfEmbeddings(t *testing.T) {
	lists := [][]query.Row{make([]query.Row, 2)}
	lists[0][0].Vector, lists[0][1].Vector = []float32{1, -0.5}, []float32{0, 2}
	for fields, expected := range map[string]string{
		`"include":["embeddings"],"embedding_encoding":"base64"`: `["AACAPwAAAL8=","AAAAAAAAAEA="]`,
		`"embedding_encoding":"base64","include":["embeddings"]`: `["AACAPwAAAL8=","AAAAAAAAAEA="]`,
		`"embedding_encoding":"float","include":["embeddings"]`:  `[[1.0,-0.5],[0.0,2.0]]`,
		`"embedding_encoding":null,"include":["embeddings"]`:     `[[1.0,-0.5],[0.0,2.0]]`,
	} {
		var parser Parser
		selection, err := parser.ParseGet([]byte("{" + fields + "}"))
		response := string(AppendGetResponse(nil, lists, selection.Include, RenderOptions{}))
		if err != nil || !strings.Contains(response, `"embeddings":`+expected) || !strings.Contains(response, `"include":["embeddings"]`) {
			t.Errorf("get with %s: response=%s error=%v", fields, response, err)
		}
		selection, err = parser.ParseQuery([]byte(`{"query_embeddings":[[1,1]],` + fields + "}"))
		response = string(AppendQueryResponse(nil, lists, selection.Include, RenderOptions{}))
		if err != nil || !strings.Contains(response, `"embeddings":[`+expected+"]") {
			t.Errorf("query with %s: response=%s error=%v", fields, response, err)
		}
	}
	_, err := new(Parser).ParseGet([]byte(`{"embedding_encoding":"hex"}`))
	if err == nil || !strings.Contains(err.Error(), `embedding_encoding: expected float or base64, got "hex"`) {
		t.Errorf("error=%v, expected one that names the field and its values", err)
	}
}

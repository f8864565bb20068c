package transfer

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

// The source is another collection of the cluster, which has Chroma's API.
func TestMigrationDeletesOnlyAfterItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		fillCollection := func(name, lines string) *Client {
			client := c.openCollection(name, "l2")
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(lines), client, ImportOptions{}))
			return client
		}
		lines := `{"id":"changed","embedding":[1],"metadata":{"removed":1}}` + "\n"
		for index := range recordPageLength {
			lines += fmt.Sprintf(`{"id":"extra-%d","embedding":[1]}`+"\n", index)
		}
		destination := fillCollection("destination", lines)
		readRecords := func(client *Client) map[string][]byte {
			ids, err := client.listIDs(t.Context())
			requireNoError(t, err)
			records, err := client.getLines(t.Context(), ids)
			requireNoError(t, err)
			return records
		}
		copyCollection := func(source *Client) (MigrationResult, error) {
			described := ChromaCollection{ID: source.collection.ID, Name: "destination"}
			described.Configuration.SPANN = jsonObject{"space": []byte(`"l2"`)}
			return (&Migration{Source: source, Destination: destination, DeletesMissing: true}).CopyCollection(t.Context(), &described)
		}
		expected := readRecords(destination)
		result, err := copyCollection(fillCollection("wider", `{"id":"changed","embedding":[1,2]}`))
		if !strings.Contains(fmt.Sprint(err), "has dimension 2, expected 1") || result != (MigrationResult{}) {
			t.Errorf("another dimension: result=%+v err=%v", result, err)
		}
		if actual := readRecords(destination); !maps.EqualFunc(actual, expected, slices.Equal) {
			t.Fatalf("after the failure: record_count=%d, expected %d unchanged records", len(actual), len(expected))
		}

		source := fillCollection("source", `{"id":"changed","embedding":[2]}`+"\n"+`{"id":"new","embedding":[3]}`)
		result, err = copyCollection(source)
		if err != nil || result != (MigrationResult{RecordCount: 2, WrittenCount: 2, DeletedCount: recordPageLength}) ||
			!maps.EqualFunc(readRecords(destination), readRecords(source), slices.Equal) {
			t.Errorf("the same dimension: result=%+v err=%v", result, err)
		}
	})
}

package transfer

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/state/catalog"
)

// A creation reads the metadata keys with legacyPrefix as its configuration. A later change only stores them.
const legacyPrefix, legacySpaceKey = "hnsw:", "hnsw:space"

// ErrOtherSpace is the remedy for a collection that exists with another distance function.
var ErrOtherSpace = errors.New("import into a new collection")

// creationPlan has the requests that create a collection.
type creationPlan struct {
	createBody []byte
	// updateBody is nil, or sets the whole metadata, because createBody has only initialMetadata.
	updateBody, initialMetadata []byte
}

// Validate returns the error that the creation of the collection name would get.
func (s Settings) Validate(name string) error {
	_, err := s.planCreation(name)
	return err
}

// planCreation withholds the keys with legacyPrefix from the creation if they would fail it, or change its configuration.
func (s Settings) planCreation(name string) (plan creationPlan, _ error) {
	metadata := jsonObject{}
	for key, value := range s.Metadata {
		// An export escapes characters such as <, which would count six times toward the request's limit.
		if text := ""; bytes.HasPrefix(value, []byte(`"`)) && json.Unmarshal(value, &text) == nil {
			value = jsoncodec.AppendString(nil, []byte(text))
		}
		metadata[key] = value
	}
	reduced := maps.Clone(metadata)
	maps.DeleteFunc(reduced, func(key string, _ json.RawMessage) bool {
		return strings.HasPrefix(key, legacyPrefix) && (key != legacySpaceKey || s.Space == "" || string(metadata[key]) != `"`+s.Space+`"`)
	})
	reducedBody, expected, err := s.encodeCreateRequest(name, reduced)
	if err != nil {
		return plan, err
	}
	hasSameEffect := func() bool {
		body, actual, err := s.encodeCreateRequest(name, metadata)
		plan.createBody = body
		return err == nil && bytes.Equal(actual.Configuration, expected.Configuration)
	}
	if hasSameEffect() {
		return plan, nil
	}
	// No request stores this key with another space than the collection's.
	if metadata[legacySpaceKey] != nil {
		if metadata[legacySpaceKey] = jsoncodec.AppendString(nil, []byte(cmp.Or(s.Space, "l2"))); hasSameEffect() {
			return plan, nil
		}
	}
	plan = creationPlan{createBody: reducedBody, initialMetadata: bytes.TrimPrefix(expected.Metadata, []byte{catalog.TTLMarker})}
	if plan.updateBody, err = encodeJSON(map[string]any{"new_metadata": metadata}); err == nil {
		_, err = new(payload.Parser).ParseUpdateCollection(plan.updateBody)
	}
	return plan, err
}

// encodeCreateRequest returns the body that creates the collection name unless it exists, and what a gateway reads from it.
func (s Settings) encodeCreateRequest(name string, metadata jsonObject) (body []byte, parsed catalog.CreateRequest, err error) {
	index := jsonObject{}
	maps.Copy(index, s.HNSW)
	if s.Space != "" {
		index["space"] = jsoncodec.AppendString(nil, []byte(s.Space))
	}
	if len(metadata) == 0 {
		metadata = nil // The API refuses {}.
	}
	indexName := "hnsw"
	if s.IsSPANN {
		indexName = "spann"
	}
	body, err = encodeJSON(map[string]any{
		"name": name, "get_or_create": true, "metadata": metadata, "schema": s.Schema,
		"configuration": map[string]jsonObject{indexName: index, "embedding_function": s.EmbeddingFunction},
	})
	if err == nil {
		parsed, err = new(payload.Parser).ParseCreateCollection(body)
	}
	return body, parsed, err
}

// encodeJSON is json.Marshal without the escapes for HTML.
func encodeJSON(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return text.Bytes(), err
}

// OpenCollection creates the collection with settings unless it exists. A space that is not empty must be its own.
func (c *Client) OpenCollection(ctx context.Context, name string, settings Settings) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open collection %q: %w", name, err)
		}
	}()
	plan, err := settings.planCreation(name)
	if err != nil {
		return err
	}
	c.collection = collectionDescription{}
	response, err := c.sendFirstRequest(ctx, apiRequest{body: plan.createBody})
	if err = cmp.Or(err, json.Unmarshal(response, &c.collection)); err != nil {
		return err
	}
	if actual := c.GetSpace(); settings.Space != "" && settings.Space != actual {
		return fmt.Errorf("it exists with space=%s, not %s; %w", actual, settings.Space, ErrOtherSpace)
	}
	// This also completes the creation of an earlier import that ended between the two requests.
	if plan.updateBody != nil && !c.HasHadRecords() && cmp.Or(string(plan.initialMetadata), "null") == string(c.collection.Metadata) {
		update := &apiRequest{method: http.MethodPut, path: "/" + c.collection.ID, body: plan.updateBody, hasEmptyResult: true}
		if _, err := c.sendRequest(ctx, update); err != nil {
			return err
		}
	}
	return c.renewIssueTime(ctx)
}

// HasHadRecords reports whether a record was written to the collection before OpenCollection. The first write sets the
// dimension, which outlasts the deletion of every record.
func (c *Client) HasHadRecords() bool { return c.collection.Dimension != 0 }

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const collectionsPath = "/api/v2/tenants/default_tenant/databases/default_database/collections"

type object = map[string]any

// recorder sends requests and appends them to the history.
type recorder struct {
	endpoints []string
	token     string
	dimension int
	client    *http.Client
	// closeDelay bounds the time in which a close reaches the node's machine.
	closeDelay time.Duration
	startTime  time.Time
	lastID     atomic.Int64

	mutex   sync.Mutex
	encoder *json.Encoder
}

func (r *recorder) createOperation(collection, workload string, key int, kind string, endpoint int) *Operation {
	return &Operation{ID: r.lastID.Add(1), Collection: collection, Workload: workload, Key: key, Kind: kind, Endpoint: endpoint}
}

func (r *recorder) recordOperation(o *Operation) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.encoder.Encode(o); err != nil {
		exitWithError(err)
	}
}

// sendRequest sends the request once, sets the times and status of o, and reports whether response was decoded.
func (r *recorder) sendRequest(o *Operation, method, path string, body, response any) bool {
	var content []byte
	if body != nil {
		content, _ = json.Marshal(body)
	}
	if !strings.HasPrefix(path, "/api/") {
		path = collectionsPath + path
	}
	if len(content) > 64<<10 {
		o.BodyBytes = len(content)
	}
	request, err := http.NewRequest(method, r.endpoints[o.Endpoint]+path, bytes.NewReader(content))
	if err != nil {
		exitWithError(err)
	}
	if o.timeout > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), o.timeout)
		defer cancel()
		request = request.WithContext(ctx)
	}
	request.Header.Set("content-type", "application/json")
	request.Header.Set("x-chroma-token", cmp.Or(o.token, r.token))
	for name, value := range o.headers {
		request.Header.Set(name, value)
	}
	o.Start = int64(time.Since(r.startTime))
	reply, err := r.client.Do(request)
	if err == nil {
		content, err = io.ReadAll(reply.Body)
		_ = reply.Body.Close()
	}
	o.End = int64(time.Since(r.startTime))
	if err != nil {
		o.Status, o.Error = statusNoResponse, err.Error()
		if networkError := new(net.OpError); errors.As(err, &networkError) && networkError.Op == "dial" {
			o.Status = statusNotSent
		}
		return false
	}
	if o.Status = reply.StatusCode; !o.isSuccess() {
		o.Error = string(content[:min(len(content), 400)])
		if (o.Status == 429 || o.Status == 503) && reply.Header.Get("Retry-After") == "" {
			o.Violation, o.Malformed = "missing_retry_after", "the response has no Retry-After header"
		}
		return false
	}
	if response != nil {
		if err := json.Unmarshal(content, response); err != nil {
			o.Malformed = err.Error()
		}
	}
	return o.Malformed == ""
}

func formatID(workload string, key, index int) string {
	return fmt.Sprintf("%s-%d-%d", workload, key, index)
}

func formatIDs(o *Operation, count int) (ids []string) {
	for index := range count {
		ids = append(ids, formatID(o.Workload, o.Key, index))
	}
	return ids
}

func encodeVector(vector []float32) string {
	var content []byte
	for _, value := range vector {
		content = binary.LittleEndian.AppendUint32(content, math.Float32bits(value))
	}
	return base64.StdEncoding.EncodeToString(content)
}

// encodeRows builds a write body. Either all rows have a vector or none has.
func (r *recorder) encodeRows(o *Operation, rows []Row) object {
	var ids, embeddings, documents, metadatas []any
	for _, row := range rows {
		ids = append(ids, formatID(o.Workload, o.Key, row.Index))
		if row.Vector != 0 {
			embeddings = append(embeddings, encodeVector(generateVector(row.Vector, row.Index, r.dimension)))
		}
		var document any
		if row.Document != 0 {
			document = fmt.Sprintf("document %d", row.Document)
		}
		metadata := object{o.Workload: o.Key}
		for name, value := range map[string]int64{"vector": row.Vector, "label": row.Label, "m0": row.Metadata[0], "m1": row.Metadata[1], "m2": row.Metadata[2]} {
			if value == removeKey {
				metadata[name] = nil
			} else if value != 0 {
				metadata[name] = value
			}
		}
		documents, metadatas = append(documents, document), append(metadatas, metadata)
	}
	return object{"ids": ids, "embeddings": embeddings, "documents": documents, "metadatas": metadatas}
}

type getResponse struct {
	IDs        []string
	Embeddings [][]float32
	Documents  []string
	Metadatas  []map[string]int64
	Versions   []int64
}

// decodeRows sets o.Malformed if an embedding differs from the one that its metadata names.
func (r *recorder) decodeRows(o *Operation, response getResponse) (rows []Row) {
	if count := len(response.IDs); len(response.Embeddings) != count || len(response.Documents) != count || len(response.Metadatas) != count {
		o.Malformed = "columns have different lengths"
		return nil
	}
	isSeen := map[string]bool{}
	for i, id := range response.IDs {
		metadata := response.Metadatas[i]
		row := Row{Vector: metadata["vector"], Label: metadata["label"], Metadata: [...]int64{metadata["m0"], metadata["m1"], metadata["m2"]}}
		if row.Counter = metadata["counter"]; i < len(response.Versions) {
			row.RecordVersion = response.Versions[i]
		}
		_, err := fmt.Sscanf(id, o.Workload+"-%d-%d", &row.Key, &row.Index)
		if err == nil && response.Documents[i] != "" {
			_, err = fmt.Sscanf(response.Documents[i], "document %d", &row.Document)
		}
		switch {
		case err != nil || isSeen[id] || metadata[o.Workload] != int64(row.Key) || (o.Key >= 0 && row.Key != o.Key):
			o.Malformed = fmt.Sprintf("id=%q is duplicated, invalid or outside the filter: metadata=%v document=%q", id, metadata, response.Documents[i])
		case !slices.Equal(response.Embeddings[i], generateVector(row.Vector, row.Index, r.dimension)):
			o.Malformed = fmt.Sprintf("embedding of id=%q differs from that of version=%d", id, row.Vector)
		case o.Workload != "group" && row.Document != row.Vector:
			o.Malformed = fmt.Sprintf("id=%q has document version=%d, expected %d", id, row.Document, row.Vector)
		}
		isSeen[id], rows = true, append(rows, row)
	}
	return rows
}

// sendGet stores the rows of a group, and only the row count and versions of other workloads.
func (r *recorder) sendGet(o *Operation, collectionID string, body object) {
	body["include"] = []string{"embeddings", "documents", "metadatas"}
	var response getResponse
	if !r.sendRequest(o, "POST", "/"+collectionID+"/get", body, &response) {
		return
	}
	rows := r.decodeRows(o, response)
	if o.Workload == "group" {
		o.Returned = rows
		return
	}
	o.RowCount = len(rows)
	for _, row := range rows {
		if !slices.Contains(o.Versions, row.Vector) {
			o.Versions = append(o.Versions, row.Vector)
		}
	}
}

type queryResponse struct {
	IDs               [1][]string
	CollectionIDs     [1][]string `json:"collection_ids"`
	Embeddings        [1][][]float32
	Documents         [1][]string
	Metadatas         [1][]map[string]int64
	Distances, Scores [1][]float64
}

func buildQuery(vector []float32, where any) object {
	return object{
		"query_embeddings": [][]float32{vector}, "n_results": resultCount,
		"where": where, "include": []string{"embeddings", "documents", "metadatas", "distances"},
	}
}

// sendQuery uses the route that o.Kind names: query or search.
func (r *recorder) sendQuery(o *Operation, collectionID string, where any) {
	var response queryResponse
	vector := generateVector(o.Query.Vector, o.Query.Index, r.dimension)
	body, distances := buildQuery(vector, where), &response.Distances[0]
	if o.Kind == "search" {
		distances, body = &response.Scores[0], object{"searches": []object{{
			"filter": where, "rank": object{"$knn": object{"query": vector, "limit": resultCount}},
			"select": object{"keys": []string{"#embedding", "#document", "#metadata", "#score"}},
		}}}
	}
	if !r.sendRequest(o, "POST", "/"+collectionID+"/"+o.Kind, body, &response) {
		return
	}
	o.Returned = r.decodeRows(o, getResponse{response.IDs[0], response.Embeddings[0], response.Documents[0], response.Metadatas[0], nil})
	if len(*distances) != len(o.Returned) {
		o.Malformed = "distances and ids have different lengths"
		return
	}
	for i := range o.Returned {
		o.Returned[i].Distance = (*distances)[i]
	}
}

package history

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"
)

const (
	// clientTimeout exceeds the server's deadline, so it ends only requests to a paused or isolated gateway.
	clientTimeout = 15 * time.Second
	// writerRadix splits a writer ID into two numbers that float32 holds exactly.
	writerRadix     = 1 << 16
	permanentHeader = "X-Logvec-Permanent"
)

// errMalformedAnswer marks a response that no state of the database explains.
var errMalformedAnswer = errors.New("malformed answer")

type jsonObject = map[string]any

// sendRequest decodes a successful response into answer, unless that is nil. The error explains any other outcome.
func (r *Recorder) sendRequest(endpoint, method, path string, body, answer any) (outcome, error) {
	// The history covers both kinds of deletion.
	var header http.Header
	if method == http.MethodDelete && r.deletionCount.Add(1)%2 == 0 {
		header = http.Header{permanentHeader: {"true"}}
	}
	return r.sendWithHeader(endpoint, method, path, header, body, answer)
}

// sendWithHeader is sendRequest with further header fields.
func (r *Recorder) sendWithHeader(endpoint, method, path string, header http.Header, body, answer any) (outcome, error) {
	ctx, cancel := context.WithTimeout(context.Background(), clientTimeout)
	defer cancel()
	var requestBody io.Reader
	if body != nil {
		encoded, err := json.Marshal(body)
		if err != nil {
			return outcomeRejected, err
		}
		requestBody = bytes.NewReader(encoded)
	}
	request, err := http.NewRequestWithContext(ctx, method, endpoint+path, requestBody)
	if err != nil {
		return outcomeRejected, err
	}
	// Without GetBody, the transport never repeats a request.
	request.GetBody = nil
	request.Header.Set("X-Chroma-Token", r.config.Key)
	request.Header.Set("Content-Type", "application/json")
	maps.Copy(request.Header, header)
	response, err := r.config.Transport.RoundTrip(request)
	if failure, ok := errors.AsType[*net.OpError](err); ok && failure.Op == "dial" {
		return outcomeRejected, err
	}
	if err != nil {
		return outcomeDisconnected, err
	}
	data, err := io.ReadAll(response.Body)
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return outcomeDisconnected, err
	}
	if response.StatusCode/100 == 2 {
		if answer != nil && json.Unmarshal(data, answer) != nil {
			return outcomeDisconnected, fmt.Errorf("%w: %s", errMalformedAnswer, data)
		}
		return outcomeSuccess, nil
	}
	failure := &statusError{response.StatusCode, string(data)}
	switch response.StatusCode {
	case http.StatusNotFound:
		return outcomeNotFound, failure
	case http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusConflict:
		return outcomeRejected, failure
	case http.StatusPreconditionFailed, http.StatusNotImplemented, http.StatusGone:
		if r.isRefusalPermitted(path, response.StatusCode) {
			return outcomeRejected, failure
		}
	case http.StatusGatewayTimeout:
		return outcomeTimedOut, failure
	}
	return outcomeDisconnected, fmt.Errorf("%w: unexpected %w", errMalformedAnswer, failure)
}

// isRefusalPermitted takes the status 410, 412 or 501 of a request without an idempotency key. A token or a cursor can
// expire, and a cluster has no transactions, expiry or feed before its upgrade is finalized.
func (r *Recorder) isRefusalPermitted(path string, status int) bool {
	isTransaction, isFeed := strings.Contains(path, "/conditional/"), strings.HasSuffix(path, "/changes")
	switch status {
	case http.StatusPreconditionFailed:
		return isTransaction
	case http.StatusGone:
		return isFeed
	}
	return !r.config.IsFinalized && (isTransaction || isFeed || strings.HasSuffix(path, "/patch"))
}

// checkRetention reports that subject has expired, if less than half of age has passed since startTime. The other half
// is a tolerance for the different rates of the clocks.
func (r *Recorder) checkRetention(subject string, startTime time.Time, age time.Duration) {
	if elapsed := time.Since(startTime); elapsed < age/2 {
		r.reportViolation(subject, fmt.Errorf("it has expired after elapsed=%s, expected age=%s", elapsed, age))
	}
}

type statusError struct {
	status int
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("status %d: %s", e.status, e.body) }

// formatOutcome returns "success", the HTTP status, or "connection" for the error of sendRequest.
func formatOutcome(err error) string {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return fmt.Sprint(failure.status)
	}
	if err == nil {
		return "success"
	}
	return "connection"
}

func formatRecordID(groupIndex int, member uint8) string {
	return fmt.Sprintf("g%d-%d", groupIndex, member)
}

func listRecordIDs(groupIndex int, members uint8) (ids []string) {
	for member := range uint8(groupSize) {
		if members&(1<<member) != 0 {
			ids = append(ids, formatRecordID(groupIndex, member))
		}
	}
	return ids
}

func (r *Recorder) createVector(writer uint32) []float32 {
	vector := make([]float32, r.config.Dimension)
	vector[0], vector[1] = float32(writer/writerRadix), float32(writer%writerRadix)
	random := rand.NewPCG(uint64(writer), 0)
	for index := 2; index < len(vector); index++ {
		vector[index] = float32(random.Uint64() % writerRadix)
	}
	return vector
}

// decodeVector returns the writer of a vector, every component of which must be as written.
func (r *Recorder) decodeVector(vector []float32) (uint32, error) {
	if len(vector) == r.config.Dimension {
		if writer := uint32(vector[0])*writerRadix + uint32(vector[1]); slices.Equal(vector, r.createVector(writer)) {
			return writer, nil
		}
	}
	return 0, fmt.Errorf("%w: no client wrote vector=%v", errMalformedAnswer, vector)
}

// checkDistances requires the ascending squared Euclidean distances from queryVector to vectors.
func checkDistances(queryVector []float32, vectors [][]float32, distances []float64) error {
	const relativeTolerance = 1e-4
	isValid := len(distances) == len(vectors) && slices.IsSorted(distances)
	for index := 0; isValid && index < len(vectors); index++ {
		expected := 0.0
		for component, value := range vectors[index] {
			difference := float64(value - queryVector[component])
			expected += difference * difference
		}
		isValid = math.Abs(distances[index]-expected) <= relativeTolerance*expected
	}
	if !isValid {
		return fmt.Errorf("%w: distances=%v from query=%v to vectors=%v", errMalformedAnswer, distances, queryVector, vectors)
	}
	return nil
}

func (r *Recorder) createWriteBody(groupIndex int, op *operation) jsonObject {
	ids := listRecordIDs(groupIndex, op.members)
	metadata := jsonObject{"group": groupIndex}
	body := jsonObject{"ids": ids, "metadatas": slices.Repeat([]jsonObject{metadata}, len(ids))}
	if op.fields&(1<<fieldVector) != 0 {
		body["embeddings"] = slices.Repeat([][]float32{r.createVector(op.writer)}, len(ids))
	}
	if op.fields&(1<<fieldDocument) != 0 {
		body["documents"] = slices.Repeat([]string{fmt.Sprint(op.writer)}, len(ids))
	}
	if op.fields&(1<<fieldFirstKey) != 0 {
		metadata["first"], metadata["odd"] = op.writer, isOdd(op.writer)
	}
	if op.fields&(1<<fieldSecondKey) != 0 {
		metadata["second"] = op.writer
	}
	if op.removesSecondKey {
		metadata["second"] = nil
	}
	return body
}

type rowMetadata struct {
	First, Second, Counter uint32
	ExpiresAt              float64 `json:"logvec:expires_at"`
}

type getAnswer struct {
	IDs        []string
	Embeddings [][]float32
	Documents  []json.Number
	Metadatas  []rowMetadata
}

type queryAnswer struct {
	IDs        [1][]string
	Embeddings [1][][]float32
	Documents  [1][]json.Number
	Metadatas  [1][]rowMetadata
	Distances  [1][]float64
}

func (r *Recorder) convertToRows(a *getAnswer, groupIndex int) (list rowList, err error) {
	rowCount, ids := len(a.IDs), listRecordIDs(groupIndex, allMembers)
	if rowCount > groupSize || len(a.Embeddings) != rowCount || len(a.Documents) != rowCount || len(a.Metadatas) != rowCount {
		return list, fmt.Errorf("%w: columns of %+v", errMalformedAnswer, a)
	}
	for index, id := range a.IDs {
		member := slices.Index(ids, id)
		if member < 0 {
			return list, fmt.Errorf("%w: id=%q in group=%d", errMalformedAnswer, id, groupIndex)
		}
		if expiresAt := a.Metadatas[index].ExpiresAt; expiresAt != 0 { // Groups get only times that have passed.
			return list, fmt.Errorf("%w: id=%q expired at %v", errMalformedAnswer, id, expiresAt)
		}
		vectorWriter, err := r.decodeVector(a.Embeddings[index])
		if err != nil {
			return list, err
		}
		// An absent document is the empty number, which converts to zero.
		document, _ := a.Documents[index].Int64()
		list.addRow(row{uint8(member), [fieldCount]uint32{
			vectorWriter, uint32(document), a.Metadatas[index].First, a.Metadatas[index].Second,
		}, a.Metadatas[index].Counter})
	}
	return list, nil
}

// sendOperation sends a request on one group and stores the response in op.
func (r *Recorder) sendOperation(endpoint, collectionPath string, groupIndex int, op *operation) (err error) {
	if isAnswered, err := r.sendPlannedRead(endpoint, collectionPath, groupIndex, op); isAnswered {
		return err
	}
	post := func(route string, body jsonObject, answer any) {
		op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collectionPath+"/"+route, body, answer)
	}
	include, inGroup := []string{"embeddings", "documents", "metadatas"}, jsonObject{"group": groupIndex}
	var rows getAnswer
	var distances []float64
	switch op.kind {
	case kindDelete:
		post("delete", jsonObject{"ids": listRecordIDs(groupIndex, op.members)}, nil)
	case kindDeleteWhere:
		var answer struct{ Deleted int }
		post("delete", jsonObject{"where": jsonObject{"$and": []jsonObject{inGroup, {"odd": true}}}}, &answer)
		op.count = answer.Deleted
	case kindCount:
		op.outcome, err = r.sendRequest(endpoint, http.MethodGet, collectionPath+"/count", nil, &op.count)
	case kindGet:
		if isOdd(op.writer) {
			post("get", jsonObject{"where": inGroup, "include": include}, &rows)
		} else {
			post("get", jsonObject{"ids": listRecordIDs(groupIndex, allMembers), "include": include}, &rows)
		}
	case kindQuery:
		var answer queryAnswer
		include = append(include, "distances")
		post("query", jsonObject{"query_embeddings": [][]float32{r.createVector(op.writer)}, "where": inGroup, "include": include}, &answer)
		rows = getAnswer{answer.IDs[0], answer.Embeddings[0], answer.Documents[0], answer.Metadatas[0]}
		distances = answer.Distances[0]
	default:
		post(op.kind.String(), r.createWriteBody(groupIndex, op), nil)
	}
	if err == nil {
		op.returned, err = r.convertToRows(&rows, groupIndex)
	}
	if err == nil && op.kind == kindQuery {
		err = checkDistances(r.createVector(op.writer), rows.Embeddings, distances)
	}
	return err
}

package transfer

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/model/collection"
)

var errConcurrentWrite = errors.New("another client has written to the collection since the import began, or a record has expired, " +
	"and this request could undo that; stop any such client and import into a new collection, or set --merge to overwrite its records")

// ExclusiveWriter is the Destination for a collection without earlier records. It replaces only records that it has written
// itself, and returns errConcurrentWrite if it cannot show that.
type ExclusiveWriter struct {
	*Client
	// requests has a weight of 1 for each insertion, and all of its weight while operationCount is compared.
	requests *semaphore.Weighted
	// operationCount is the initial log offset plus its applied operations, which is the log offset without other writers.
	operationCount atomic.Int64
	// lacksConditions is set by the first unconditional write, which operationCount omits.
	lacksConditions atomic.Bool

	mutex sync.Mutex // guards sentIDs
	// sentIDs distinguishes a new record from one that it has written and another client has deleted.
	sentIDs map[idHash]struct{}
}

// idHash is an array because a map of uint64 pads each entry to 16 bytes.
type idHash [8]byte

func computeIDHash(id string) (hash idHash) {
	binary.LittleEndian.PutUint64(hash[:], collection.HashRecordID([]byte(id)))
	return hash
}

const exclusiveWeight, maxRewriteAttemptCount = math.MaxInt32, 5

// NewExclusiveWriter takes a client whose collection is open.
func NewExclusiveWriter(client *Client) *ExclusiveWriter {
	return &ExclusiveWriter{Client: client, requests: semaphore.NewWeighted(exclusiveWeight), sentIDs: map[idHash]struct{}{}}
}

// ReadInitialOffset precedes the first write. A collection without records can have operations, such as deletes of absent IDs.
func (w *ExclusiveWriter) ReadInitialOffset(ctx context.Context) error {
	offset, err := w.readLogOffset(ctx)
	if err != nil || offset == 0 {
		return err
	}
	// The records are read after the offset, so none from another client precedes an accepted offset.
	page, err := w.getRecords(ctx, map[string]any{"include": []string{}, "limit": 1})
	if err == nil && len(page.IDs) == 0 {
		w.operationCount.Store(offset)
	}
	return err
}

func (w *ExclusiveWriter) readLogOffset(ctx context.Context) (int64, error) {
	var status struct {
		OperationCount int64 `json:"total_ops"`
	}
	response, err := w.sendRequest(ctx, &apiRequest{method: http.MethodGet, path: w.formatPath("indexing_status"), isRead: true})
	if err == nil {
		err = json.Unmarshal(response, &status)
	}
	return status.OperationCount, err
}

func (w *ExclusiveWriter) hasSentID(id string) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, isSent := w.sentIDs[computeIDHash(id)]
	return isSent
}

// addSentIDs reports whether an earlier call had one of ids.
func (w *ExclusiveWriter) addSentIDs(ids []string) bool {
	hasRepeatedID := slices.ContainsFunc(ids, w.hasSentID)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range ids {
		w.sentIDs[computeIDHash(id)] = struct{}{}
	}
	return hasRepeatedID
}

// UpsertRecords implements Destination.
func (w *ExclusiveWriter) UpsertRecords(ctx context.Context, body []byte) error {
	return w.sendWrite(ctx, "upsert", body)
}

func (w *ExclusiveWriter) sendWrite(ctx context.Context, route string, body []byte) error {
	ids, err := listWrittenIDs(body), errConcurrentWrite
	if w.lacksConditions.Load() {
		return w.Client.sendWrite(ctx, route, body)
	} else if route == "upsert" && !w.addSentIDs(ids) {
		if err := w.requests.Acquire(ctx, 1); err != nil {
			return err
		}
		err = w.sendConditionalWrite(ctx, route, body, make([]uint64, len(ids)))
		w.requests.Release(1)
	}
	// A finalization changes every version without a write. Each attempt compares the offset again.
	for attemptCount := 0; errors.Is(err, errConcurrentWrite) && attemptCount < maxRewriteAttemptCount; attemptCount++ {
		err = w.rewriteRecords(ctx, route, body, ids)
	}
	// A cluster whose version is below version.ConditionalWrites cannot check the condition.
	if hasStatus(err, http.StatusNotImplemented) {
		w.lacksConditions.Store(true)
		return w.Client.sendWrite(ctx, route, body)
	}
	return err
}

// rewriteRecords may change existing records, so it requires that the collection has had no other writer.
func (w *ExclusiveWriter) rewriteRecords(ctx context.Context, route string, body []byte, ids []string) error {
	if err := w.requests.Acquire(ctx, exclusiveWeight); err != nil {
		return err
	}
	defer w.requests.Release(exclusiveWeight)
	var existing struct {
		IDs      []string
		Versions []uint64
	}
	if err := w.sendRead(ctx, "get", map[string]any{"ids": slices.Compact(slices.Sorted(slices.Values(ids))), "include": []string{"versions"}}, &existing); err != nil {
		return err
	} else if len(existing.Versions) != len(existing.IDs) {
		return fmt.Errorf("the response has %d IDs, but %d versions", len(existing.IDs), len(existing.Versions))
	}
	// The offset is read after the versions, so it counts every write that they reflect.
	if offset, err := w.readLogOffset(ctx); err != nil {
		return err
	} else if offset != w.operationCount.Load() {
		return errConcurrentWrite
	}
	versionsByID, versions := map[string]uint64{}, make([]uint64, len(ids))
	for index, id := range existing.IDs {
		versionsByID[id] = existing.Versions[index]
	}
	for index, id := range ids {
		versions[index] = versionsByID[id]
	}
	return w.sendConditionalWrite(ctx, route, body, versions)
}

// sendConditionalWrite takes one version per ID of body, which is 0 for an absent record.
func (w *ExclusiveWriter) sendConditionalWrite(ctx context.Context, route string, body []byte, versions []uint64) error {
	encoded, _ := json.Marshal(versions) // Integers always encode.
	err := w.Client.sendWrite(ctx, route, slices.Concat([]byte(`{"if_versions":`), encoded, []byte(","), body[1:]))
	if hasStatus(err, http.StatusConflict) {
		return errConcurrentWrite
	} else if err == nil {
		w.operationCount.Add(int64(len(versions)))
	}
	return err
}

// listWrittenIDs takes the body of a write whose first field is ids.
func listWrittenIDs(body []byte) (ids []string) {
	var decoder jsoncodec.Decoder
	decoder.Reset(body)
	for range decoder.IterateObject() {
		for range decoder.IterateArray() {
			ids = append(ids, string(decoder.ReadString()))
		}
		break
	}
	return ids
}

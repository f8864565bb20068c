package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

var errConcurrentWrite = errors.New("another client has written to the collection since the import began, and this request could undo that; " +
	"stop that client and import into a new collection, or set --merge to overwrite its records")

// ExclusiveWriter is the Destination for a collection without earlier records. It replaces only records that it has written
// itself, and returns errConcurrentWrite if it cannot show that.
type ExclusiveWriter struct {
	*Client
	// expectsRewrites says that an absent record may be one that it has written and another client has deleted.
	expectsRewrites bool
	// requests has a weight of 1 for each insertion, and all of its weight while operationCount is compared.
	requests *semaphore.Weighted
	// operationCount is the number of its applied operations, which is the collection's log offset without other writers.
	operationCount atomic.Int64
}

const exclusiveWeight = math.MaxInt32

// NewExclusiveWriter takes a client whose collection is open.
func NewExclusiveWriter(client *Client) *ExclusiveWriter {
	return &ExclusiveWriter{Client: client, requests: semaphore.NewWeighted(exclusiveWeight)}
}

// UpsertRecords implements Destination.
func (w *ExclusiveWriter) UpsertRecords(ctx context.Context, body []byte) error {
	return w.sendWrite(ctx, "upsert", body)
}

func (w *ExclusiveWriter) sendWrite(ctx context.Context, route string, body []byte) error {
	ids, err := listWrittenIDs(body), errConcurrentWrite
	if route == "upsert" && !w.expectsRewrites {
		if err := w.requests.Acquire(ctx, 1); err != nil {
			return err
		}
		err = w.sendConditionalWrite(ctx, route, body, make([]uint64, len(ids)))
		w.requests.Release(1)
	}
	if errors.Is(err, errConcurrentWrite) {
		err = w.rewriteRecords(ctx, route, body, ids)
	}
	// A cluster whose version is below version.ConditionalWrites cannot check the condition.
	if hasStatus(err, http.StatusNotImplemented) {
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
	var status struct {
		OperationCount int64 `json:"total_ops"`
	}
	response, err := w.sendRequest(ctx, &apiRequest{method: http.MethodGet, path: w.formatPath("indexing_status"), isRead: true})
	if err == nil {
		err = json.Unmarshal(response, &status)
	}
	if err != nil {
		return err
	} else if status.OperationCount != w.operationCount.Load() {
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

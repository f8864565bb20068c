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
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/retry"
)

var errConcurrentWrite = errors.New("another client has written to the collection since the import began (or, before the finalization of " +
	"an upgrade, a record has expired), and this request could undo that; " +
	"stop any such client and import into a new collection, or set --merge to overwrite its records")

var errRepeatedConflict = errors.New("a record of the request expired, or a flush invalidated its read token, before each commit; " +
	"--merge writes without that condition")

// ExclusiveWriter is the Destination for a collection without earlier records. It replaces only records that it has written
// itself, and returns errConcurrentWrite if it cannot show that.
//
// A write is a transaction whose read token precedes every write of another client, which a node checks against the log alone.
// After such a write, it only inserts IDs that it has not sent, and a query node looks each of them up.
type ExclusiveWriter struct {
	*Client
	// HasDistinctIDs says that no ID is written twice, so that sentIDs can stay empty.
	HasDistinctIDs bool
	// requests has a weight of 1 for each concurrent write, and all of its weight while operationCount is compared.
	requests *semaphore.Weighted
	// tokenRenewal admits one caller of acquireSharedToken.
	tokenRenewal *semaphore.Weighted
	// sharedToken is nil before the first write. Each renewal allocates a new value.
	sharedToken atomic.Pointer[uint64]
	// operationCount is the initial write count plus its applied operations, which is the write count without other writers.
	operationCount atomic.Int64
	// hasOtherWriter is set once the write count has differed from operationCount.
	hasOtherWriter atomic.Bool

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

const exclusiveWeight, maxExclusiveAttemptCount = math.MaxInt32, 5

// NewExclusiveWriter takes a client whose collection is open.
func NewExclusiveWriter(client *Client) *ExclusiveWriter {
	return &ExclusiveWriter{
		Client: client, requests: semaphore.NewWeighted(exclusiveWeight), tokenRenewal: semaphore.NewWeighted(1), sentIDs: map[idHash]struct{}{},
	}
}

// ReadInitialOffset precedes the first write. A collection without records can have operations, such as deletes of absent IDs.
func (w *ExclusiveWriter) ReadInitialOffset(ctx context.Context) error {
	_, writeCount, err := w.readSnapshot(ctx)
	if err != nil || writeCount == 0 {
		return err
	}
	// The records are read after the count, so none from another client precedes an accepted count.
	page, err := w.getRecords(ctx, map[string]any{"include": []string{}, "limit": 1})
	if err == nil && len(page.IDs) == 0 {
		w.operationCount.Store(writeCount)
	}
	return err
}

// readSnapshot returns a read token, and a count that includes every operation of a client before that token.
func (w *ExclusiveWriter) readSnapshot(ctx context.Context) (token uint64, writeCount int64, err error) {
	var snapshot struct {
		Token      uint64 `json:"read_token"`
		WriteCount *int64 `json:"write_count"`
	}
	request := &apiRequest{path: w.formatPath("conditional/get"), body: []byte(`{"include":[],"limit":0}`), isRead: true, resultField: "read_token"}
	response, err := w.sendRequest(ctx, request)
	if err == nil {
		err = json.Unmarshal(response, &snapshot)
	}
	if err != nil {
		return 0, 0, err
	} else if snapshot.WriteCount == nil {
		return 0, 0, errors.New("the server reports no write_count, so its release precedes 8c53c575; upgrade it, or pass --merge")
	}
	return snapshot.Token, *snapshot.WriteCount, nil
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
	return w.sendWrite(ctx, w.getImportRoute(), body)
}

func (w *ExclusiveWriter) sendWrite(ctx context.Context, route string, body []byte) error {
	ids := listWrittenIDs(body)
	isInsertion := route != "delete" && (w.HasDistinctIDs || !w.addSentIDs(ids))
	err := w.commitConcurrently(ctx, route, body, len(ids))
	// A flush ends a token, and an expiry conflicts with it. Each attempt compares the write count again.
	for attemptCount := 0; errors.Is(err, errConcurrentWrite) && attemptCount < maxExclusiveAttemptCount; attemptCount++ {
		err = w.commitExclusively(ctx, route, body, len(ids))
	}
	if isInsertion && errors.Is(err, errConcurrentWrite) {
		err = w.insertIfAbsent(ctx, route, body, len(ids))
	}
	if !isInsertion && errors.Is(err, errConcurrentWrite) {
		err = w.retryConflictingCommit(ctx, route, body, len(ids))
	}
	return err
}

// retryConflictingCommit repeats a write that insertIfAbsent cannot apply, until RetryTimeout. It returns errConcurrentWrite only
// once the write count has differed, because expiries of the write's IDs can conflict with any number of attempts.
func (w *ExclusiveWriter) retryConflictingCommit(ctx context.Context, route string, body []byte, idCount int) error {
	deadline := time.Now().Add(w.RetryTimeout)
	for attemptIndex := 0; ; attemptIndex++ {
		if err := w.commitExclusively(ctx, route, body, idCount); !errors.Is(err, errConcurrentWrite) || w.hasOtherWriter.Load() {
			return err
		} else if time.Now().After(deadline) {
			return fmt.Errorf("still failing after --retry-timeout=%s: %w", w.RetryTimeout, errRepeatedConflict)
		}
		delay := retry.Backoff{Initial: minRetryDelay, Max: maxRetryDelay}.GetDelay(attemptIndex)
		if w.ReportRetry != nil {
			w.ReportRetry(errRepeatedConflict, delay)
		}
		if !clock.SleepFor(ctx, delay) {
			return context.Cause(ctx)
		}
	}
}

func (w *ExclusiveWriter) commitConcurrently(ctx context.Context, route string, body []byte, idCount int) error {
	token, err := w.acquireSharedToken(ctx)
	if err != nil {
		return err
	}
	defer w.requests.Release(1)
	return w.sendCommit(ctx, token, route, body, idCount)
}

// acquireSharedToken returns a token that follows every write that had ended before the call. The callers that wait for
// one renewal share it. Unless it fails, the caller holds a weight of 1 of requests.
func (w *ExclusiveWriter) acquireSharedToken(ctx context.Context) (uint64, error) {
	if w.hasOtherWriter.Load() {
		return 0, errConcurrentWrite
	}
	previous := w.sharedToken.Load()
	if err := w.tokenRenewal.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer w.tokenRenewal.Release(1)
	if current := w.sharedToken.Load(); current != previous {
		return *current, w.requests.Acquire(ctx, 1)
	}
	if err := w.requests.Acquire(ctx, exclusiveWeight); err != nil {
		return 0, err
	}
	token, err := w.readExclusiveToken(ctx)
	if err != nil {
		w.requests.Release(exclusiveWeight)
		return 0, err
	}
	w.sharedToken.Store(&token)
	w.requests.Release(exclusiveWeight - 1)
	return token, nil
}

// commitExclusively keeps the writer's other requests from ending its token.
func (w *ExclusiveWriter) commitExclusively(ctx context.Context, route string, body []byte, idCount int) error {
	if w.hasOtherWriter.Load() {
		return errConcurrentWrite
	} else if err := w.requests.Acquire(ctx, exclusiveWeight); err != nil {
		return err
	}
	defer w.requests.Release(exclusiveWeight)
	token, err := w.readExclusiveToken(ctx)
	if err != nil {
		return err
	}
	return w.sendCommit(ctx, token, route, body, idCount)
}

// readExclusiveToken returns a token that no write of another client precedes. The caller holds all of requests.
func (w *ExclusiveWriter) readExclusiveToken(ctx context.Context) (uint64, error) {
	token, writeCount, err := w.readSnapshot(ctx)
	if err == nil && writeCount != w.operationCount.Load() {
		w.hasOtherWriter.Store(true)
		return 0, errConcurrentWrite
	}
	return token, err
}

// sendCommit applies body unless a write after token has named or removed one of its IDs.
func (w *ExclusiveWriter) sendCommit(ctx context.Context, token uint64, route string, body []byte, idCount int) error {
	prefix := fmt.Appendf(nil, `{"read_token":%d,"operations":[{"operation":%q,"payload":`, token, route)
	request := &apiRequest{path: w.formatPath("conditional/commit"), body: slices.Concat(prefix, body, []byte("}]}")), resultField: "record_count"}
	return w.finishConditionalWrite(w.sendWriteRequest(ctx, request), idCount)
}

// insertIfAbsent changes no existing record: an add skips it, and an upsert fails.
func (w *ExclusiveWriter) insertIfAbsent(ctx context.Context, route string, body []byte, idCount int) error {
	if err := w.requests.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.requests.Release(1)
	if route == "upsert" {
		versions, _ := json.Marshal(make([]uint64, idCount)) // Integers always encode.
		body = slices.Concat([]byte(`{"if_versions":`), versions, []byte(","), body[1:])
	}
	return w.finishConditionalWrite(w.Client.sendWrite(ctx, route, body), idCount)
}

// finishConditionalWrite counts the operations of an applied write, and converts the error of a failed condition.
func (w *ExclusiveWriter) finishConditionalWrite(err error, idCount int) error {
	if hasStatus(err, http.StatusConflict) || isStaleRead(err) {
		return errConcurrentWrite
	} else if err == nil {
		w.operationCount.Add(int64(idCount))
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

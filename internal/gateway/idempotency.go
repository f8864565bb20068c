package gateway

import (
	"cmp"
	"context"
	"net/http"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

const (
	idempotencyKeyHeader   = "Idempotency-Key"
	issueTimeHeader        = "X-Logvec-Issue-Time"
	maxIdempotencyKeyBytes = 128
)

// keyedRouteNames are the writes that take an idempotency key. A repetition of issue_time changes nothing.
var keyedRouteNames = []string{"add", "upsert", "update", "delete", "patch", commitRoute, "cancel", "issue_time"}

// parseIdempotencyHeaders sets e.writeKey if the request has a key. No error quotes the key.
func (e *exchange) parseIdempotencyHeaders() error {
	key, keyCount := e.connection.peekHeader(idempotencyKeyHeader)
	issueTimeText, issueTimeCount := e.connection.peekHeader(issueTimeHeader)
	switch {
	case keyCount+issueTimeCount == 0:
		return nil
	case !slices.Contains(keyedRouteNames, e.route.name):
		return errcode.Errorf(errcode.InvalidArgument,
			"route=%s accepts no %s or %s header, which only protect writes to records; read the resource before a retry",
			e.route.name, idempotencyKeyHeader, issueTimeHeader)
	case keyCount != 1 || issueTimeCount > 1:
		return errcode.Errorf(errcode.InvalidArgument, "expected one %s header and at most one %s header, got %d and %d",
			idempotencyKeyHeader, issueTimeHeader, keyCount, issueTimeCount)
	case len(key) == 0 || len(key) > maxIdempotencyKeyBytes:
		return errcode.Errorf(errcode.InvalidArgument,
			"%s: expected 1 to %d bytes, got %d", idempotencyKeyHeader, maxIdempotencyKeyBytes, len(key))
	}
	issueTime, isValid := shardproto.ParseIssueTime(string(issueTimeText))
	if issueTimeCount > 0 && !isValid {
		return errcode.Errorf(errcode.InvalidArgument,
			"%s: expected a value from the collection's issue_time route", issueTimeHeader)
	}
	e.writeKey = &shardproto.WriteKey{Hash: shardproto.HashKey(e.reference.ID, key), IssueTime: issueTime}
	return nil
}

// writeFunc applies the write of e together with e.writeKey, which may be nil. It returns the count for the response.
type writeFunc func(ctx context.Context, e *exchange) (recordCount int, err error)

// writeAtMostOnce calls write. If the request's key is already stored, it returns the first request's result.
func (g *Gateway) writeAtMostOnce(ctx context.Context, e *exchange, write writeFunc) (int, error) {
	if e.writeKey == nil {
		return write(ctx, e)
	}
	e.writeKey.RequestHash = xxhash.Sum64(e.requestBody) ^ xxhash.Sum64String(e.route.name)
	recordCount, err := write(ctx, e)
	// A storage quota, a merged size or a condition can refuse a repetition before the shard has compared its key.
	code := errcode.GetCode(err)
	switch code {
	case errcode.AlreadyExists, errcode.QuotaExceeded, errcode.TooLarge, errcode.Conflict, errcode.StaleRead:
	default:
		return recordCount, err
	}
	switch status, statusErr := g.config.Shards.ConfirmKeyStatus(ctx, e.reference, e.writeKey); {
	case statusErr != nil:
		return 0, statusErr
	case isOutcomeForgotten(&status):
		return 0, newIssueTimeError(e.writeKey)
	case !status.IsStored && code == errcode.AlreadyExists:
		return 0, errcode.Errorf(errcode.Unavailable, "the %s expired during the request", idempotencyKeyHeader)
	case !status.IsStored:
		return 0, err
	case status.IsCanceled:
		return 0, &statusError{http.StatusConflict, "the " + idempotencyKeyHeader + " was canceled"}
	case status.RequestHash != e.writeKey.RequestHash:
		return 0, &statusError{http.StatusConflict, "the " + idempotencyKeyHeader + " was used with another route or body"}
	default:
		return int(status.RecordCount), nil
	}
}

// isOutcomeForgotten reports whether an earlier attempt may have been applied, although status does not show it. Any
// answer but 412 would then claim that none was.
func isOutcomeForgotten(status *shardproto.KeyStatus) bool {
	return status.IsIssueTimeInvalid && (!status.IsStored || status.IsCanceled)
}

func newIssueTimeError(key *shardproto.WriteKey) error {
	return errcode.Errorf(errcode.Expired,
		"issue_time=%s has expired or is from another collection, so the outcome of earlier attempts is unknown", key.IssueTime)
}

// requireUnusedKey saves a repetition the scan of its filter.
func (g *Gateway) requireUnusedKey(ctx context.Context, e *exchange) error {
	if e.writeKey == nil {
		return nil
	}
	status, err := g.config.Shards.GetKeyStatus(ctx, e.reference, e.writeKey)
	if isOutcomeForgotten(&status) {
		return newIssueTimeError(e.writeKey)
	} else if status.IsStored {
		return errcode.Errorf(errcode.AlreadyExists, "the %s was used", idempotencyKeyHeader)
	}
	return err
}

func (g *Gateway) cancelWrite(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	if e.writeKey == nil {
		_, err := g.describeCollection(ctx, e.reference)
		return cmp.Or[error](err, errcode.Errorf(errcode.InvalidArgument, "cancel needs the %s header", idempotencyKeyHeader))
	}
	status, err := g.config.Shards.CancelKey(ctx, e.reference, e.writeKey.Hash)
	if err != nil {
		return err
	}
	if status.IsCanceled && e.writeKey.IssueTime != (shardproto.IssueTime{}) {
		// An issue time that is valid now was valid at the cancellation.
		if current, err := g.config.Shards.GetKeyStatus(ctx, e.reference, e.writeKey); err != nil {
			return err
		} else if current.IsIssueTimeInvalid {
			return newIssueTimeError(e.writeKey)
		}
	}
	return e.setJSONResponse(map[string]bool{"applied": !status.IsCanceled})
}

func (g *Gateway) createIssueTime(ctx context.Context, e *exchange) error {
	if err := e.parser.ParseEmpty(e.requestBody); err != nil {
		return err
	}
	issueTime, err := g.config.Shards.CreateIssueTime(ctx, e.reference)
	if err != nil {
		return err
	}
	return e.setJSONResponse(map[string]string{"issue_time": issueTime.String()})
}

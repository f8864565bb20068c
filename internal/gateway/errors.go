package gateway

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// statusClientClosed is nginx's status for an abandoned request. It keeps those out of the server errors in metrics.
const statusClientClosed = 499

// statusError is a rejection that only HTTP has a status for.
type statusError struct {
	status  int
	message string
}

func (e *statusError) Error() string { return e.message }

var statusesByCode = map[errcode.Code]int{
	errcode.InvalidArgument:  http.StatusBadRequest,
	errcode.Unauthenticated:  http.StatusUnauthorized,
	errcode.PermissionDenied: http.StatusForbidden,
	errcode.NotFound:         http.StatusNotFound,
	errcode.AlreadyExists:    http.StatusConflict,
	errcode.Conflict:         http.StatusConflict,
	errcode.StaleRead:        http.StatusPreconditionFailed,
	errcode.Expired:          http.StatusPreconditionFailed,
	errcode.TooLarge:         http.StatusRequestEntityTooLarge,
	errcode.QuotaExceeded:    http.StatusUnprocessableEntity,
	errcode.Overloaded:       http.StatusTooManyRequests,
	errcode.VersionNotActive: http.StatusNotImplemented,
	errcode.Unavailable:      http.StatusServiceUnavailable,
	errcode.UnknownOutcome:   http.StatusGatewayTimeout,
}

// errorNamesByStatus holds the names by which the Python client selects its exception class.
var errorNamesByStatus = map[int]string{
	http.StatusBadRequest:            "InvalidArgumentError",
	http.StatusUnauthorized:          "AuthorizationError",
	http.StatusForbidden:             "AuthError",
	http.StatusNotFound:              "NotFoundError",
	http.StatusConflict:              "UniqueConstraintError",
	http.StatusRequestEntityTooLarge: "BatchSizeExceededError",
	http.StatusUnprocessableEntity:   "QuotaError",
	http.StatusTooManyRequests:       "RateLimitError",
	http.StatusInternalServerError:   "InternalError",
}

// classifyError returns the status and the client's message for err.
func (e *exchange) classifyError(err error) (int, string) {
	if rejection, ok := errors.AsType[*statusError](err); ok {
		return rejection.status, rejection.message
	}
	if e.isDisconnected {
		return statusClientClosed, "the client closed the connection"
	}
	if status, ok := statusesByCode[errcode.GetCode(err)]; ok {
		return status, err.Error()
	}
	if errors.Is(err, context.DeadlineExceeded) {
		// 503 promises that nothing was written, which an unclassified timeout of a write cannot.
		if e.route.access <= accessRead {
			return http.StatusServiceUnavailable, "the request timed out"
		}
		return http.StatusGatewayTimeout, "the request timed out, and may have been applied"
	}
	return http.StatusInternalServerError, "internal error; the server log has details for request_id=" + string(e.requestID.getDigits())
}

func (e *exchange) setErrorResponse(err error) {
	var message string
	e.status, message = e.classifyError(err)
	e.responseBody = appendErrorBody(e.responseBody[:0], e.selectErrorName(errcode.GetCode(err)), message)
	if e.status == http.StatusTooManyRequests || e.status == http.StatusServiceUnavailable {
		e.retryAfter = time.Second
		if coded, ok := errors.AsType[*errcode.Error](err); ok {
			e.retryAfter = max(e.retryAfter, (coded.RetryAfter + time.Second - 1).Truncate(time.Second))
		}
	}
}

func (e *exchange) selectErrorName(code errcode.Code) string {
	switch {
	case code == errcode.Conflict:
		return "ConditionalWriteConflictError"
	case code == errcode.StaleRead:
		return "StaleReadError"
	case code == errcode.Overloaded && e.route != nil && (e.route.name == snapshotGetRoute || e.route.name == commitRoute):
		return "Backoff" // A client repeats a transaction only after this name.
	case e.status == http.StatusConflict && code != errcode.AlreadyExists:
		return genericErrorName // Clients take a UniqueConstraintError for an existing name.
	default:
		return getErrorName(e.status)
	}
}

const genericErrorName = "ChromaError"

func getErrorName(status int) string { return cmp.Or(errorNamesByStatus[status], genericErrorName) }

func appendErrorBody(destination []byte, name, message string) []byte {
	destination = append(append(append(destination, `{"error":"`...), name...), `","message":`...)
	return append(jsoncodec.AppendString(destination, []byte(strings.ToValidUTF8(message, "?"))), '}')
}

// Package errcode classifies errors by the caller's next action. A code survives wrapping, RPC and
// the deduplication table, and the gateway maps it to an HTTP status.
package errcode

import (
	"errors"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
)

// Code is the class of an error. The values are stored and transmitted: never renumber them.
type Code uint8

const (
	// OK is the code of a nil error.
	OK Code = iota
	// Internal is an unclassified error (500).
	Internal
	// InvalidArgument is a request that can never succeed (400).
	InvalidArgument
	// NotFound is a missing tenant, database, collection, key or object (404).
	NotFound
	// AlreadyExists is a name conflict (409).
	AlreadyExists
	// Unauthenticated is a missing or unknown API key (401).
	Unauthenticated
	// PermissionDenied is a valid API key without the required access (403).
	PermissionDenied
	// TooLarge is a request above a stated size limit (413).
	TooLarge
	// Overloaded is a rejection by admission control. Nothing was applied (429).
	Overloaded
	// Unavailable means that the request was not applied and will never be (503).
	Unavailable
	// UnknownOutcome means that the request may have been applied (504).
	UnknownOutcome
	// Fenced means that the job's fencing epoch is no longer current.
	Fenced
	// Corruption is a checksum or format violation in stored or received data.
	Corruption
	// Truncated means that the requested log range is no longer retained: resolve the manifest again.
	Truncated
	// CheckRequired means that a merge was not applied: check the merged sizes, and repeat it as a checked append.
	CheckRequired
	// QuotaExceeded is a rejection that lasts until the tenant deletes data or gets a higher quota (422).
	QuotaExceeded
	// ReservationRequired means that a read's result was not sent: reserve memory for it, and repeat the read.
	ReservationRequired
	// NewerFormat is intact data, or a command, that only a newer release understands. The data must be kept.
	NewerFormat
	// VersionNotActive is a rejection that lasts until the cluster's upgrade is finalized. Nothing was applied (501).
	VersionNotActive
	// Expired is a write whose issue time is no longer valid. No attempt with that issue time will be applied (412).
	Expired
	// Moved means that the shard does not own the slot, or has frozen it. No attempt was or will be applied there.
	Moved
	// Conflict is a conditional write whose condition does not hold. Nothing was applied (409).
	Conflict
	// StaleRead is a transaction whose snapshot is no longer available. Nothing was applied (412).
	StaleRead
)

// Error is an error with a Code. Message is safe to show to the client that caused it.
type Error struct {
	Code    Code
	Message string
	// RetryAfter is the suggested delay before a retry, or zero.
	RetryAfter time.Duration
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an error with the code and a formatted message.
func Errorf(code Code, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// GetCode returns the code of the first Error in the chain of err: OK for nil, Internal if there is none.
func GetCode(err error) Code {
	if err == nil {
		return OK
	}
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return Internal
}

// AppendError appends the encoding of the non-nil err: code, retry delay in milliseconds, message.
func AppendError(destination []byte, err error) []byte {
	var retryAfter time.Duration
	if coded, ok := errors.AsType[*Error](err); ok {
		retryAfter = coded.RetryAfter
	}
	destination = append(destination, byte(GetCode(err)))
	destination = wire.AppendUvarint(destination, uint64(retryAfter.Milliseconds()))
	return wire.AppendString(destination, err.Error())
}

// ReadError decodes an error written by AppendError.
func ReadError(reader *wire.Reader) *Error {
	return &Error{
		Code:       Code(reader.ReadUint8()),
		RetryAfter: time.Duration(reader.ReadUvarint()) * time.Millisecond,
		Message:    reader.ReadString(),
	}
}

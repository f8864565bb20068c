package gateway

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
)

const (
	// A traceparent header is version-traceID-parentID-flags, in lowercase hexadecimal (https://www.w3.org/TR/trace-context/).
	traceIDStart, traceIDEnd   = 3, 35
	parentIDStart, parentIDEnd = 36, 52
	traceparentLength          = 55

	generatedIDLength = 16
)

// requestID is the chroma-trace-id header, and the request_id in the log. It has only hexadecimal digits.
type requestID struct {
	digits [traceIDEnd - traceIDStart]byte
	// isTraceID says that the client has sent it in a valid traceparent header.
	isTraceID bool
}

func (id *requestID) getDigits() []byte {
	if id.isTraceID {
		return id.digits[:]
	}
	return id.digits[:generatedIDLength]
}

// createRequestID returns the trace ID of traceparent, or a random ID if that is invalid.
func createRequestID(traceparent []byte) (id requestID) {
	if id.isTraceID = isValidTraceparent(traceparent); id.isTraceID {
		copy(id.digits[:], traceparent[traceIDStart:traceIDEnd])
		return id
	}
	var randomBytes [generatedIDLength / 2]byte
	binary.LittleEndian.PutUint64(randomBytes[:], rand.Uint64())
	hex.Encode(id.digits[:], randomBytes[:])
	return id
}

func isValidTraceparent(value []byte) bool {
	if len(value) < traceparentLength {
		return false
	}
	for index, character := range value[:traceparentLength] {
		isValid := '0' <= character && character <= '9' || 'a' <= character && character <= 'f'
		if index == traceIDStart-1 || index == traceIDEnd || index == parentIDEnd {
			isValid = character == '-'
		}
		if !isValid {
			return false
		}
	}
	// A later version may append fields.
	version := string(value[:traceIDStart-1])
	return version != "ff" && (len(value) == traceparentLength || version != "00" && value[traceparentLength] == '-') &&
		len(bytes.TrimLeft(value[traceIDStart:traceIDEnd], "0")) > 0 && len(bytes.TrimLeft(value[parentIDStart:parentIDEnd], "0")) > 0
}

// peekTraceparent returns nil unless the request has exactly one traceparent header.
func (c *connection) peekTraceparent() []byte {
	if value, valueCount := c.peekHeader("Traceparent"); valueCount == 1 {
		return value
	}
	return nil
}

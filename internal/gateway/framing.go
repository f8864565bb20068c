package gateway

import (
	"bytes"
	"strings"
)

// framingError says why the start or the end of a request is unknown, or could be another for a proxy.
type framingError string

func (e framingError) Error() string { return string(e) }

// checkFraming applies the rules of RFC 9112 that fasthttp omits to the header lines of a request. isLast reports the
// connection option "close".
func checkFraming(rawHeaders []byte, isHTTP11 bool) (isLast bool, _ error) {
	var hostCount, framingFieldCount int
	for line := range bytes.Lines(rawHeaders) {
		name, value, _ := strings.Cut(aliasString(line), ":")
		switch {
		case strings.ContainsAny(name, " \t"):
			return false, framingError("a header line starts with whitespace, or has whitespace before its colon")
		case strings.EqualFold(name, "Host"):
			hostCount++
		case strings.EqualFold(name, "Content-Length"):
			framingFieldCount++
		case strings.EqualFold(name, "Transfer-Encoding"):
			if framingFieldCount++; !isHTTP11 || !strings.EqualFold(strings.TrimSpace(value), "chunked") {
				return false, framingError("Transfer-Encoding must be chunked, and requires HTTP/1.1")
			}
		case strings.EqualFold(name, "Connection"):
			for option := range strings.SplitSeq(value, ",") {
				isLast = isLast || strings.EqualFold(strings.TrimSpace(option), "close")
			}
		}
	}
	switch {
	case framingFieldCount > 1:
		return false, framingError("expected at most one Content-Length or Transfer-Encoding header")
	case hostCount > 1 || hostCount == 0 && isHTTP11:
		return false, framingError("expected exactly one Host header")
	}
	return isLast, nil
}

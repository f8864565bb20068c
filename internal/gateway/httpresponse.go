package gateway

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httputil"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/stages"
)

// writeResponse sends a response of up to connectionBufferBytes with one system call.
func (c *connection) writeResponse(e *exchange) error {
	output, isFound := c.gateway.buffers.outputs.Get().(*bufio.Writer)
	if !isFound {
		output = bufio.NewWriterSize(nil, connectionBufferBytes)
	}
	defer c.gateway.buffers.outputs.Put(output)
	output.Reset(c.Conn)
	_ = c.SetWriteDeadline(time.Now().Add(transferTimeout))
	// Flush repeats the first error of output.
	_, _ = output.Write(e.appendResponseHeader(output.AvailableBuffer(), c.gateway.config.NodeName))
	switch {
	case e.isHead || !e.hasContent():
	case e.bodyStream == nil:
		_, _ = output.Write(e.responseBody)
	case e.isHTTP11:
		if _, err := io.Copy(httputil.NewChunkedWriter(output), e.bodyStream); err != nil {
			return err
		}
		_, _ = output.WriteString("0\r\n\r\n")
	default:
		if _, err := io.Copy(output, e.bodyStream); err != nil {
			return err
		}
	}
	return output.Flush()
}

func (r *response) hasContent() bool {
	return r.status != http.StatusNoContent && r.status != http.StatusNotModified
}

// appendResponseHeader writes no text that a client has supplied, except the hexadecimal digits of a trace ID.
func (e *exchange) appendResponseHeader(text []byte, nodeName string) []byte {
	text = strconv.AppendInt(append(text, "HTTP/1.1 "...), int64(e.status), 10)
	text = append(append(text, ' '), http.StatusText(e.status)...)
	if e.hasRouteTable {
		text = append(append(text, "\r\nContent-Type: text/plain; charset=utf-8\r\n"+routetable.NodeHeader+": "...), nodeName...)
	} else {
		text = append(text, "\r\nContent-Type: application/json"...)
	}
	switch {
	case !e.hasContent():
	case e.bodyStream == nil:
		text = strconv.AppendInt(append(text, "\r\nContent-Length: "...), int64(len(e.responseBody)), 10)
	case e.isHTTP11:
		text = append(text, "\r\nTransfer-Encoding: chunked"...)
	}
	text = append(append(text, "\r\nChroma-Trace-Id: "...), e.requestID.getDigits()...)
	if e.requestID.isTraceID {
		text = stages.AppendServerTiming(append(text, "\r\nServer-Timing: "...), e.duration, e.stageDurations)
	}
	if e.cacheTier != "" {
		text = append(append(text, "\r\nX-Logvec-Cache: "...), e.cacheTier...)
	}
	if e.retryAfter > 0 {
		text = strconv.AppendInt(append(text, "\r\nRetry-After: "...), int64(e.retryAfter/time.Second), 10)
	}
	if e.isLast {
		text = append(text, "\r\nConnection: close"...)
	} else if !e.isHTTP11 {
		text = append(text, "\r\nConnection: keep-alive"...)
	}
	return append(text, "\r\n\r\n"...)
}

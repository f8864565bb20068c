package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"time"
	"unsafe"

	"github.com/valyala/fasthttp"
)

// requestInput holds the unread input of a connection, and the header of its current request.
type requestInput struct {
	reader *bufio.Reader
	header fasthttp.RequestHeader
}

func (c *connection) acquireInput() {
	if c.input, _ = c.gateway.buffers.inputs.Get().(*requestInput); c.input == nil {
		c.input = &requestInput{reader: bufio.NewReaderSize(nil, connectionBufferBytes)}
	}
	c.input.reader.Reset(c)
}

// releaseInput does nothing if a pipelined request has been read.
func (c *connection) releaseInput() {
	if c.input != nil && c.input.reader.Buffered() == 0 {
		c.gateway.buffers.inputs.Put(c.input)
		c.input = nil
	}
}

// readRequestHeader leaves the body unread, so that a request is authorized before it takes memory.
func (c *connection) readRequestHeader() (request, error) {
	header := &c.input.header
	if err := header.Read(c.input.reader); err != nil {
		return request{}, err
	}
	isLast, err := checkFraming(header.RawHeaders(), header.IsHTTP11())
	if err != nil {
		return request{}, err
	}
	incoming := request{
		method: aliasString(header.Method()), chromaToken: aliasString(header.Peek("X-Chroma-Token")),
		contentLength: header.ContentLength(), bodyReader: c.input.reader, connection: c,
		isFromFetch: len(header.Peek("Sec-Fetch-Mode")) > 0,
		isHead:      header.IsHead(), isHTTP11: header.IsHTTP11(), isLast: isLast || header.ConnectionClose(),
	}
	if incoming.chromaToken == "" {
		incoming.authorization = aliasString(header.Peek(fasthttp.HeaderAuthorization))
	}
	if header.IsDelete() {
		incoming.permanentHeaderValue = string(header.Peek(permanentHeader))
	}
	target := string(header.RequestURI())
	if !strings.HasPrefix(target, "/") {
		absolute, err := url.ParseRequestURI(target)
		if err != nil {
			return request{}, err
		}
		target = absolute.RequestURI()
	}
	target, _, _ = strings.Cut(target, "#")
	incoming.path, incoming.rawQuery, incoming.hasQuery = strings.Cut(target, "?")
	if incoming.contentLength == unknownContentLength {
		incoming.bodyReader = &chunkedBody{chunks: httputil.NewChunkedReader(c.input.reader), input: c.input}
	} else {
		incoming.contentLength = max(0, incoming.contentLength) // It is -2 without the header.
	}
	if incoming.isHTTP11 && strings.EqualFold(aliasString(header.Peek(fasthttp.HeaderExpect)), "100-continue") {
		_ = c.SetWriteDeadline(time.Now().Add(transferTimeout))
		if _, err := io.WriteString(c, "HTTP/1.1 100 Continue\r\n\r\n"); err != nil {
			return request{}, err
		}
	}
	return incoming, nil
}

func classifyHeaderError(err error) (status int, message string) {
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		return http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the request header exceeds the limit of %d bytes", connectionBufferBytes)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return http.StatusRequestTimeout, fmt.Sprintf("no complete request arrived within timeout=%v", transferTimeout)
	}
	if cause, isFraming := errors.AsType[framingError](err); isFraming {
		return http.StatusBadRequest, "malformed HTTP request: " + cause.Error()
	}
	return http.StatusBadRequest, "malformed HTTP request"
}

var errIncompleteChunks = errors.New("the chunked body has no valid end")

// chunkedBody returns io.EOF only after the last chunk and the trailer, and never io.ErrUnexpectedEOF.
type chunkedBody struct {
	chunks io.Reader
	// input is nil once the trailer has been read.
	input *requestInput
}

func (b *chunkedBody) Read(destination []byte) (int, error) {
	count, err := b.chunks.Read(destination)
	switch {
	case count > 0:
		return count, nil // The next call repeats err.
	case errors.Is(err, io.ErrUnexpectedEOF):
		return 0, errIncompleteChunks
	case errors.Is(err, io.EOF) && b.input != nil:
		if b.input.header.ReadTrailer(b.input.reader) != nil {
			return 0, errIncompleteChunks
		}
		b.input = nil
	}
	return 0, err
}

func discardBody(e *exchange) bool {
	if e.contentLength == unknownContentLength || e.contentLength > largeBodyBytes || e.isBodyStarted {
		return false
	}
	_, err := io.CopyN(io.Discard, e.bodyReader, int64(e.contentLength))
	return err == nil
}

// aliasString returns a string that is valid while data is unchanged.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// peekHeader returns the first value of a request header, and the number of its values.
// It must be called before the body is read.
func (c *connection) peekHeader(name string) (value []byte, valueCount int) {
	values := c.input.header.PeekAll(name)
	if len(values) == 0 {
		return nil, 0
	}
	return values[0], len(values)
}

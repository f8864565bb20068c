package gateway

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
)

const embeddedRequest = "GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n"

// Each request is followed by embeddedRequest, which must not get a response.
func TestAmbiguousOrLastRequestEndsTheConnection(t *testing.T) {
	s := startServer(t, Config{})
	const start, lastChunk = "GET /healthz HTTP/1.1\r\nHost: h\r\n", "0\r\n\r\n"
	length := fmt.Sprint(len(embeddedRequest))
	for text, expectedStatus := range map[string]int{
		start + "Content-Length : " + length + "\r\n\r\n":                                                   400,
		start + "Transfer-Encoding : chunked\r\n\r\n":                                                       400,
		start + "X: y\r\n Content-Length: " + length + "\r\n\r\n":                                           400,
		start + "Transfer-Encoding: identity\r\n\r\n":                                                       400,
		start + "Transfer-Encoding: chunked\r\nTransfer-Encoding: chunked\r\n\r\n" + lastChunk:              400,
		start + "Transfer-Encoding: chunked\r\nContent-Length: 40\r\n\r\n" + lastChunk:                      400,
		start + "Content-Length: 40\r\ntransfer-encoding: chunked\r\n\r\n" + lastChunk:                      400,
		"GET /healthz HTTP/1.0\r\nConnection: keep-alive\r\nTransfer-Encoding: chunked\r\n\r\n" + lastChunk: 400,
		"GET /healthz HTTP/1.1\r\n\r\n":                                                                     400,
		start + "Host: other\r\n\r\n":                                                                       400,
		start + "Connection: Close\r\n\r\n":                                                                 200,
		start + "Connection: TE, close\r\n\r\n":                                                             200,
		start + "Connection: close\r\nConnection: TE\r\n\r\n":                                               200,
		"GET /healthz HTTP/1.0\r\n\r\n":                                                                     200,
	} {
		t.Run(strings.TrimPrefix(text, start), func(t *testing.T) {
			socket, reader := s.dialServer()
			_, err := io.WriteString(socket, text+embeddedRequest)
			requireNoError(t, err)
			requireStatus(t, reader, expectedStatus)
			if _, err := reader.Peek(1); !errors.Is(err, io.EOF) {
				t.Errorf("after the response: error = %v, expected EOF", err)
			}
		})
	}
}

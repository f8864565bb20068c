package gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/statemachine"
)

// openSocket returns a new connection to the server.
func (s *testServer) openSocket() *net.TCPConn {
	socket, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.Close() })
	return socket.(*net.TCPConn)
}

func readSocketResponse(t testing.TB, reader *bufio.Reader) testResponse {
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return testResponse{status: response.StatusCode, body: string(body)}
}

// Each client closes only its sending side, directly before the command that would apply its write.
func TestNoRouteAppliesAWriteWhoseClientHasClosedTheConnection(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	keyPath, readState := owner.path+"/keys/"+owner.keyID, func() (state string) {
		for _, path := range []string{apiPath + "/tenants", owner.path + "/keys", owner.path + "/quota", owner.path + "/databases", owner.databasePath + "/collections"} {
			state += s.requireResponse(testAdminKey, "GET", path, "", 200).body
		}
		return state
	}
	expectedState := readState()
	for _, write := range [][3]string{
		{"POST", owner.collectionPath + "/add", `{"ids":["new"],"embeddings":[[1]]}`},
		{"POST", owner.collectionPath + "/upsert", `{"ids":["new"],"embeddings":[[1]],"documents":["` + strings.Repeat("d", 5<<20) + `"]}`},
		{"POST", owner.collectionPath + "/update", `{"ids":["secret-acme"],"metadatas":[{"k":2}]}`},
		{"POST", owner.collectionPath + "/delete", `{"ids":["secret-acme"]}`},
		{"POST", owner.collectionPath + "/delete", `{"where":{"k":1}}`},
		{"POST", owner.databasePath + "/collections", `{"name":"created"}`},
		{"PUT", owner.collectionPath, `{"new_name":"renamed"}`},
		{"POST", owner.path + "/databases", `{"name":"created"}`},
		{"POST", apiPath + "/tenants", `{"name":"created"}`},
		{"PATCH", owner.path, `{"resource_name":"changed"}`},
		{"PUT", owner.path + "/quota", `{"max_collections":5}`},
		{"POST", owner.path + "/keys"},
		{"POST", keyPath + "/rotate"},
		{"DELETE", keyPath},
		{"DELETE", owner.databasePath + "/collections/notes"},
		{"DELETE", owner.databasePath},
		{"DELETE", owner.path},
	} {
		socket := s.openSocket()
		s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			// The commands of background tasks have no deadline.
			if _, hasDeadline := ctx.Deadline(); hasDeadline && address.OrderKey != 0 {
				_ = socket.CloseWrite()
				waitUntil(t, "the close has arrived", func() bool { return statemachine.CheckCaller(ctx) != nil || ctx.Err() != nil })
			}
			return execute()
		})
		_, err := fmt.Fprintf(socket, "%s %s HTTP/1.1\r\nHost: test\r\nX-Chroma-Token: %s\r\nContent-Length: %d\r\n\r\n%s", write[0], write[1], testAdminKey, len(write[2]), write[2])
		requireNoError(t, err)
		readSocketResponse(t, bufio.NewReader(socket)).requireContent(t, write[0]+" "+write[1], 503, "closed the connection")
	}
	s.log.SetInterceptor(nil)
	if state := readState(); state != expectedState {
		t.Errorf("state=%s, expected %s", state, expectedState)
	}
	s.requireUnchanged(owner)
}

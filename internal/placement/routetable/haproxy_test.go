package routetable

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/tools/haproxy"
)

const (
	testAdminKey        = "admin"
	collectionsPath     = "/api/v2/tenants/acme/databases/memories/collections/"
	truncatedTableBytes = 20_000
)

// mockCluster answers Path with its table, and any other path with the node's name.
type mockCluster struct {
	table            atomic.Pointer[Table]
	names, endpoints []string
	servers          []*httptest.Server
	proxyThreadCount int
	// truncationCount is the number of further responses that end after truncatedTableBytes of the table.
	truncationCount atomic.Int64
}

func startMockCluster(t *testing.T, nodeCount int) *mockCluster {
	c := &mockCluster{}
	c.startNodes(t, nodeCount, httptest.NewServer, func(int, *http.Request) {})
	return c
}

// startNodes starts nodes that call interceptRequest with their index before each answer.
func (c *mockCluster) startNodes(
	t *testing.T, nodeCount int, startServer func(http.Handler) *httptest.Server, interceptRequest func(int, *http.Request),
) {
	for index := range nodeCount {
		name := fmt.Sprint("server-", index)
		server := startServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			interceptRequest(index, request)
			writer.Header().Set(NodeHeader, name)
			body := []byte(name)
			if table := c.table.Load(); request.URL.Path == Path && request.Header.Get("X-Chroma-Token") == testAdminKey {
				if body, _ = table.AppendText(nil); request.URL.Query().Get("version") == fmt.Sprint(table.Version) {
					writer.WriteHeader(http.StatusNoContent)
				}
			}
			writer.Header().Set("Content-Length", fmt.Sprint(len(body)))
			if request.URL.Path == Path && len(body) > truncatedTableBytes && c.truncationCount.Add(-1) >= 0 {
				body = body[:truncatedTableBytes]
			}
			_, _ = writer.Write(body)
		}))
		t.Cleanup(server.Close)
		c.names, c.endpoints, c.servers = append(c.names, name), append(c.endpoints, server.URL), append(c.servers, server)
	}
}

// publishTable returns paths of every kind. Each version moves every range.
func (c *mockCluster) publishTable(version, rangeCount int) (paths []string) {
	largeID := uuid.New()
	table := &Table{Version: uint64(version), Collections: map[uuid.UUID][]string{largeID: c.names[1:3]}}
	for index := range rangeCount {
		table.Ranges = append(table.Ranges, []string{c.names[(index+version)%len(c.names)], c.names[(index+version+1)%len(c.names)]})
	}
	c.table.Store(table)
	for index := range 200 {
		paths = append(paths, collectionsPath+uuid.NewString()+"/query", fmt.Sprintf("/api/v2/tenants/tenant-%d/databases/memories/collections", index))
	}
	return append(paths, collectionsPath+largeID.String()+"/query", collectionsPath+largeID.String()+"/add", collectionsPath+"by-name")
}

func (c *mockCluster) startHAProxy(t *testing.T, environment ...string) (url string) {
	if _, err := exec.LookPath("haproxy"); err != nil {
		t.Skip("haproxy is not in PATH")
	}
	options := haproxy.Options{ConfigurationDirectory: "../../../deploy/haproxy", AdminKey: testAdminKey, Output: t.Output()}
	options.Environment, options.ThreadCount = environment, c.proxyThreadCount
	for index, server := range c.servers {
		options.Servers = append(options.Servers, haproxy.Server{Name: c.names[index], Address: server.Listener.Addr().String()})
	}
	proxy, err := haproxy.Start(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, proxy.Close()) })
	return proxy.URL
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntilRouted waits until every path goes to its best node other than stoppedNode.
func (c *mockCluster) waitUntilRouted(t *testing.T, paths []string, stoppedNode string, findNode func(path string) string) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for _, path := range paths {
		nodes := c.table.Load().FindNodes(path)
		expected := nodes[slices.IndexFunc(nodes, func(name string) bool { return name != stoppedNode })]
		// Round robin also reaches the expected node, but not three times in a row.
		for matchCount := 0; matchCount < 3; {
			actual := findNode(path)
			if matchCount++; actual != expected {
				if time.Now().After(deadline) {
					t.Fatalf("path=%s went to node=%q, expected %q", path, actual, expected)
				}
				matchCount = 0
				time.Sleep(10 * time.Millisecond)
			}
		}
	}
}

func TestHAProxyFollowsTheTable(t *testing.T) {
	cluster := startMockCluster(t, 5)
	paths := cluster.publishTable(1, 1021)
	url := cluster.startHAProxy(t)
	findNode := func(path string) string {
		response, err := http.Post(url+path, "application/json", strings.NewReader("{}"))
		if err != nil {
			return err.Error()
		}
		defer func() { _ = response.Body.Close() }()
		name, _ := io.ReadAll(response.Body)
		return string(name)
	}
	cluster.waitUntilRouted(t, paths, "", findNode)

	paths, changeTime := cluster.publishTable(2, 1021), time.Now()
	cluster.waitUntilRouted(t, paths[:1], "", findNode)
	t.Logf("HAProxy followed the table after %v", time.Since(changeTime))
	cluster.waitUntilRouted(t, paths, "", findNode)

	cluster.servers[1].Close()
	cluster.waitUntilRouted(t, paths, cluster.names[1], findNode)
}

// HAProxy's watchdog ends a process whose thread does not return to its event loop. With one thread, a request can meet
// a partly updated table only if the update does return to it.
func TestHAProxyServesRequestsDuringAChangeOfALargeTable(t *testing.T) {
	const rangeCount, minAlternationCount = 8192, 20
	cluster := startMockCluster(t, 5)
	cluster.proxyThreadCount = 1
	paths, url := cluster.publishTable(1, rangeCount), cluster.startHAProxy(t)
	findNode := func(path string) string { return (<-startRequest(t, http.MethodPost, url+path, 2)).body }
	cluster.waitUntilRouted(t, paths, "", findNode)
	// alternationCount counts the answers by the previous table that directly follow one by the new table.
	alternationCount := 0
	for version := 2; alternationCount < minAlternationCount; version++ {
		if version > 4 {
			t.Fatalf("alternation_count=%d, expected at least %d", alternationCount, minAlternationCount)
		}
		paths = cluster.publishTable(version, rangeCount)[:400] // The others have no range, or one of their own.
		for index, matchCount, deadline := 0, 0, time.Now().Add(time.Minute); matchCount < len(paths) && time.Now().Before(deadline); index++ {
			if path := paths[index%len(paths)]; findNode(path) == cluster.table.Load().FindNodes(path)[0] {
				matchCount++
			} else if matchCount > 0 {
				matchCount, alternationCount = 0, alternationCount+1
			}
		}
	}
	cluster.waitUntilRouted(t, paths, "", findNode)
}

func TestHAProxyReadsATruncatedTableAgain(t *testing.T) {
	cluster := startMockCluster(t, 5)
	cluster.truncationCount.Store(3)
	paths, url := cluster.publishTable(1, 2000), cluster.startHAProxy(t)
	cluster.waitUntilRouted(t, paths, "", func(path string) string { return (<-startRequest(t, http.MethodPost, url+path, 2)).body })
}

func TestFollowerFollowsTheTable(t *testing.T) {
	cluster := startMockCluster(t, 3)
	cluster.publishTable(1, 7)
	follower, err := StartFollower(t.Context(), cluster.endpoints, testAdminKey)
	requireNoError(t, err)
	cluster.waitUntilRouted(t, cluster.publishTable(2, 7), cluster.names[1], func(path string) string {
		if index, isFound := follower.SelectEndpoint(path, func(index int) bool { return index != 1 }); isFound {
			return cluster.names[index]
		}
		return ""
	})
	if actual, expected := follower.table.Load(), cluster.table.Load(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("table=%v, expected %v", actual, expected)
	}
	if _, err := StartFollower(t.Context(), cluster.endpoints, "wrong"); err == nil {
		t.Error("a response that is not a table was accepted")
	}
}

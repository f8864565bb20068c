package e2e

import (
	"fmt"
	"html"
	"net/http"
	"net/url"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestTopAndStatusPageNameTheExpensiveTenant(t *testing.T) {
	const tenantCount, expensiveIndex, expensiveName, rowCount = 1000, 617, "tenant<b>617", 1000
	c := startCluster(t, "--servers", "3", "--shards", "3")
	apis := []nodetest.API{c.getAPI(0), c.getAPI(1), c.getAPI(2)}
	postRequest := func(nodeIndex int, path string, body nodetest.Object, result any) error {
		_, err := apis[nodeIndex%len(apis)].SendRequest(t.Context(), http.MethodPost, path, body, result)
		return err
	}
	runForEachTenant := func(run func(index int) error) {
		var clients errgroup.Group
		clients.SetLimit(32)
		for index := range tenantCount {
			clients.Go(func() error { return run(index) })
		}
		requireNoError(t, clients.Wait())
	}
	var collectionPaths [tenantCount]string
	runForEachTenant(func(index int) error {
		var created struct{ ID string }
		name := fmt.Sprint("tenant<b>", index)
		databasesPath := "/tenants/" + url.PathEscape(name) + "/databases"
		for _, step := range [][2]string{{"/tenants", name}, {databasesPath, "main"}, {databasesPath + "/main/collections", "notes"}} {
			if err := postRequest(index, step[0], nodetest.Object{"name": step[1]}, &created); err != nil {
				return err
			}
		}
		collectionPaths[index] = databasesPath + "/main/collections/" + created.ID
		// Nine other tenants are as large, so the writes do not distinguish the expensive one.
		var ids, documents, embeddings []any
		for len(ids) == 0 || index%100 == expensiveIndex%100 && len(ids) < rowCount {
			ids, documents, embeddings = append(ids, fmt.Sprint(len(ids))), append(documents, strings.Repeat("likes tea ", 100)), append(embeddings, []int{len(ids)})
		}
		return postRequest(index, collectionPaths[index]+"/add", nodetest.Object{"ids": ids, "documents": documents, "embeddings": embeddings}, nil)
	})
	var patterns []nodetest.Object
	for digit := range 10 {
		patterns = append(patterns, nodetest.Object{"$regex": fmt.Sprintf(`(\w+\s){3}[%d-9A-Z]`, digit)})
	}
	// Every tenant sends the same number of queries to every node, so most are forwarded.
	runForEachTenant(func(index int) (err error) {
		body := nodetest.Object{"query_embeddings": [][]int{{1}}}
		if index == expensiveIndex {
			body["where_document"] = nodetest.Object{"$or": patterns}
		}
		for queryIndex := 0; queryIndex < 5*len(apis) && err == nil; queryIndex++ {
			err = postRequest(queryIndex, collectionPaths[index]+"/query", body, nil)
		}
		return err
	})
	requireMatches := func(text string, patterns ...string) {
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(text) || strings.Contains(text, "did not report") {
				t.Fatalf("expected reports of all nodes and pattern=%q in:\n%s", pattern, text)
			}
		}
	}
	collectionID, output := path.Base(collectionPaths[expensiveIndex]), requireCommand(t, "top", "--data-dir", c.dataDirectory)
	requireMatches(output, `REFUSED\n`+expensiveName+` +\d`, `REFUSED\n`+expensiveName+` +main +`+collectionID)

	browserPath, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not in PATH")
	}
	pageURL, err := url.Parse(c.GetStatusURL())
	requireNoError(t, err)
	pageURL.User = url.UserPassword("admin", c.AdminKey)
	firstCell := `Refused</th></tr>\s*<tr><td class="text">` + html.EscapeString(expensiveName) + `</td>`
	requireMatches(renderPage(t, browserPath, pageURL.String()), firstCell+`<td>\d`, firstCell+`.*`+collectionID)
}

package chaos

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// TestFullMajorityKeepsWriteOrder fills two of three disks. The third node still confirms read barriers
// for the shards that it leads, and holds entries that commit only when space returns. A write that got
// 504 in that time must not outlive a later delete that succeeded.
func TestFullMajorityKeepsWriteOrder(t *testing.T) {
	if !canMount() {
		t.Skip("needs a mount namespace")
	}
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: churnFlags, hasSmallDisks: true})
	api, paths := c.getAPI(c.queryNodes[0]), c.createProbeCollections()
	sendToAll := func(route string, createBody func(index int) nodetest.Object) []int {
		statuses := make([]int, len(paths))
		var requests sync.WaitGroup
		for index, path := range paths {
			requests.Go(func() {
				statuses[index], _ = api.SendRequest(context.Background(), http.MethodPost, path+route, createBody(index), nil)
			})
		}
		requests.Wait()
		c.logEvent("%s: statuses=%v", route, statuses)
		return statuses
	}

	freeSpace, id := c.fillDisks(c.logNodes[1:]...), ""
	unknownIDs, refusedIDs := make([]string, len(paths)), make([]string, len(paths))
	c.waitUntil("the preallocated space is used up", func() error {
		id += "x"
		statuses := sendToAll("/upsert", func(int) nodetest.Object {
			return nodetest.Object{
				"ids": []string{id}, "embeddings": [][]int{{0, 0}}, "metadatas": []nodetest.Object{{"id": id}}, "documents": []string{strings.Repeat("d", 50_000)},
			}
		})
		for index, status := range statuses {
			switch status {
			case http.StatusOK:
			case http.StatusGatewayTimeout:
				unknownIDs[index] = id
			case http.StatusServiceUnavailable, http.StatusTooManyRequests:
				refusedIDs[index] = id
			default:
				t.Errorf("write has status=%d, expected 200, 429, 503 or 504", status)
			}
		}
		if slices.Contains(statuses, http.StatusOK) {
			return errors.New("a write has succeeded")
		}
		return nil
	})
	deleteStatuses := sendToAll("/delete", func(index int) nodetest.Object {
		return nodetest.Object{"where": nodetest.Object{"id": unknownIDs[index]}}
	})
	freeSpace()

	c.logEvent("recovery after %s", c.startProbes(paths, nil)().longestGap)
	for index, path := range paths {
		storedIDs := api.GetIDs(t, path)
		if slices.Contains(storedIDs, refusedIDs[index]) {
			t.Errorf("%s has id=%s, whose write was refused", path, refusedIDs[index])
		}
		if slices.Contains(storedIDs, unknownIDs[index]) && deleteStatuses[index] == http.StatusOK {
			t.Errorf("%s has id=%s, which was deleted after its write got 504", path, unknownIDs[index])
		}
	}
}

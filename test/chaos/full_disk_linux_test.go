package chaos

import (
	"context"
	"errors"
	"fmt"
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
	sendToAll := func(route string, body nodetest.Object) []int {
		statuses := make([]int, len(paths))
		var requests sync.WaitGroup
		for index, path := range paths {
			requests.Go(func() {
				statuses[index], _ = api.SendRequest(context.Background(), http.MethodPost, path+route, body, nil)
			})
		}
		requests.Wait()
		c.logEvent("%s: statuses=%v", route, statuses)
		return statuses
	}

	freeSpace := c.fillDisks(c.logNodes[1:]...)
	var id string
	var writeStatuses []int
	c.waitUntil("the preallocated space is used up", func() error {
		id += "x"
		writeStatuses = sendToAll("/upsert", nodetest.Object{
			"ids": []string{id}, "embeddings": [][]int{{0, 0}}, "metadatas": []nodetest.Object{{"id": id}}, "documents": []string{strings.Repeat("d", 100_000)},
		})
		if slices.Contains(writeStatuses, http.StatusOK) {
			return errors.New("a write has succeeded")
		}
		return nil
	})
	deleteStatuses := sendToAll("/delete", nodetest.Object{"where": nodetest.Object{"id": id}})
	freeSpace()

	recovery := c.startProbes(paths, nil)()
	c.logEvent("recovery after %s", recovery.longestGap)
	for index, path := range paths {
		outcomes := fmt.Sprintf("%s has write_status=%d and delete_status=%d", path, writeStatuses[index], deleteStatuses[index])
		if !slices.Contains([]int{http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, writeStatuses[index]) {
			t.Errorf("%s, expected an explicit refusal or 504", outcomes)
		}
		mayExist := writeStatuses[index] == http.StatusGatewayTimeout && deleteStatuses[index] != http.StatusOK
		if !mayExist && slices.Contains(api.GetIDs(t, path), id) {
			t.Errorf("%s, but the record exists", outcomes)
		}
	}
}

package chaos

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// TestUpgradeKeepsIndexesReadableByBothReleases searches the indexes of both releases' compactors through both
// releases' query nodes. Undoing an upgrade that is not finalized depends on that.
func TestUpgradeKeepsIndexesReadableByBothReleases(t *testing.T) {
	c := startPreviousCluster(t, 1, "--flush-age=300ms", "--large-collection-bytes=128KiB")
	previousCollection := c.addIndexedCollection("previous-compactor")
	for _, target := range slices.Concat(c.logNodes, c.compactors) {
		c.restartWithBinary(target, logvecPath)
	}
	upgradedCollection := c.addIndexedCollection("upgraded-compactor")
	for _, binaryPath := range []string{*previousFlag, logvecPath} {
		for _, queryNode := range c.queryNodes {
			queryNode.arguments[0] = binaryPath
		}
		c.emptyQueryCaches()
		for _, queryNode := range c.queryNodes {
			c.waitUntil(queryNode.name+" is ready", queryNode.checkReadiness)
		}
		for _, queryNode := range c.queryNodes {
			c.requireNearestRows(queryNode, previousCollection)
			c.requireNearestRows(queryNode, upgradedCollection)
		}
	}
}

type indexedCollection struct {
	name, path string
	ids        []string
	vectors    [][]int
}

// addIndexedCollection returns once one flush has written a segment that is large enough for an index with sign planes.
func (c *cluster) addIndexedCollection(name string) indexedCollection {
	const rowCount, batchSize, dimension = 20_000, 5000, 128
	api, random := c.getAPI(c.queryNodes[0]), rand.New(rand.NewPCG(*seedFlag, 0))
	path := api.GetOrCreateCollection(c.t, name)
	ids, vectors := createRecords(0, rowCount)
	for index := range vectors {
		vectors[index] = make([]int, dimension)
		for component := range dimension {
			vectors[index][component] = 2*random.IntN(2) - 1 // Sign planes need equal norms.
		}
	}
	restartCompactors := killNodes(c.compactors...)
	for start := 0; start < rowCount; start += batchSize {
		body := nodetest.Object{"ids": ids[start:][:batchSize], "embeddings": vectors[start:][:batchSize]}
		api.RequireSuccess(c.t, http.MethodPost, path+"/add", body, nil)
	}
	restartCompactors()
	c.waitUntil("every log is flushed", func() error {
		infos, err := c.scanCollections()
		for _, info := range infos {
			if info.Manifest.CompactedOffset < info.HeadOffset {
				return fmt.Errorf("collection=%+v has unflushed records", info)
			}
		}
		return err
	})
	return indexedCollection{name: name, path: path, ids: ids, vectors: vectors}
}

// requireNearestRows requires that each sampled row is the nearest neighbor of its own vector.
func (c *cluster) requireNearestRows(queryNode *node, indexed indexedCollection) {
	const sampleStride = 1999
	for index := 0; index < len(indexed.ids); index += sampleStride {
		var reply struct{ IDs [1][1]string }
		body := nodetest.Object{"query_embeddings": indexed.vectors[index:][:1], "n_results": 1}
		_, err := c.getAPI(queryNode).SendRequest(c.t.Context(), http.MethodPost, indexed.path+"/query", body, &reply)
		if err != nil || reply.IDs[0][0] != indexed.ids[index] {
			c.t.Fatalf("collection=%s node=%s binary=%s: nearest id=%q, expected %q; error=%v",
				indexed.name, queryNode, queryNode.arguments[0], reply.IDs[0][0], indexed.ids[index], err)
		}
	}
}

package backup_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/version"
)

func TestRunningQueryNodeForgetsTheDimensionOfALostPeriod(t *testing.T) {
	for _, binaryVersion := range []version.Version{version.Floor, version.Binary} {
		synctest.Test(t, func(t *testing.T) {
			c := startRollbackCluster(t, nil, binaryVersion)
			collectionPath := c.api.GetOrCreateCollection(t, "notes")
			addAndLookUp := func(dimension int) {
				c.api.RequireSuccess(t, http.MethodPost, collectionPath+"/add", object{"ids": []string{"a"}, "embeddings": [][]int{make([]int, dimension)}}, nil)
				var found struct{ Dimension int }
				var listed []struct{ Dimension int }
				c.api.RequireSuccess(t, http.MethodGet, nodetest.DefaultCollectionsPath+"/notes", nil, &found)
				c.api.RequireSuccess(t, http.MethodGet, nodetest.DefaultCollectionsPath, nil, &listed)
				if found.Dimension != dimension || listed[0].Dimension != dimension {
					t.Errorf("binary_version=%d: found=%+v listed=%+v, expected dimension=%d", binaryVersion, found, listed, dimension)
				}
			}
			time.Sleep(6 * time.Second)
			earlierDisks := c.disks.cloneDisks()
			addAndLookUp(4)
			c.acceptRollback(earlierDisks)
			addAndLookUp(8)
		})
	}
}

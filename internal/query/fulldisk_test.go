package query

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/shard"
)

func TestOwnerWithAFullDiskIsFailedOver(t *testing.T) {
	for _, isOwnerAsked := range []bool{false, true} {
		t.Run(fmt.Sprint("is_owner_asked=", isOwnerAsked), func(t *testing.T) {
			options := clusterOptions{nodeCount: 2, diskCacheBytes: 64 << 20, shard: shard.Config{LargeBytes: 1 << 20}, query: Config{DisableFill: true}}
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 512)
				model.insertRows(18_000)
				cluster.truncateLog()
				cluster.restartNodes()
				owner, asked := cluster.findOwner(model)
				if isOwnerAsked {
					asked = owner
				}
				// The capacity also limits the overflow memory, which must be smaller than the vector codes.
				cluster.options.diskCacheBytes = 4 << 20
				owner.stopNode()
				cluster.startNode(owner)
				requireNoError(t, errors.Join(os.RemoveAll(owner.cacheDirectory), os.WriteFile(owner.cacheDirectory, nil, 0o600)))
				time.Sleep(2 * time.Minute)
				model.checkSearch(asked, allGroups, nil, 10)
			})
		})
	}
}

package chaos

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/tools/history"
)

// TestSplitsUnderDenseLoad has no faults. Its clients never pause, and each round grows new collections through several
// splits, so that many requests reach a partition while its parent still serves.
func TestSplitsUnderDenseLoad(t *testing.T) {
	const collectionCount, largeCount, minPartitionBits = 6, 2, 4
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, hasServers: true, logFlags: slices.Concat(churnFlags, []string{"--partition-rows=400"})})
	for round := range cmp.Or(*roundCountFlag, 6) {
		clients := c.startRecorder(history.Config{
			Seed: *seedFlag + uint64(round), CollectionCount: collectionCount, FillerCount: 8000, RecreateInterval: hangTimeout,
		})
		c.waitUntil("the new collections have split", func() error {
			infos, err := c.scanCollections()
			splitCount := 0
			for _, info := range infos {
				if info.Manifest.PartitionBits >= minPartitionBits {
					splitCount++
				}
			}
			if splitCount < (round+1)*largeCount {
				return errors.Join(err, fmt.Errorf("only %d collections have partition_bits=%d", splitCount, minPartitionBits))
			}
			return nil
		})
		clients.waitForSuccesses(2000)
		clients.stopClients()
		clients.checkHistory()
	}
}

package simulation

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
)

func TestCrashedProcessStoresNoReceipt(t *testing.T) {
	runCluster(t, rand.New(rand.NewPCG(1, 3)), new(counters), func(c *cluster) {
		model := c.createModelClient(c.noise, "model", 30)
		c.waitUntil(model.writeRandomBatch)
		hosts := c.listHosts(membership.RoleQuery)
		readReceipts := func() (contents []byte) {
			for _, h := range hosts {
				file, _ := os.ReadFile(filepath.Join(h.process.Load().cacheDirectory, receiptsName)) // A missing file counts as empty.
				contents = append(contents, file...)
			}
			return contents
		}
		time.Sleep(time.Second)
		c.waitUntil(model.writeRandomBatch)
		expected := readReceipts()
		for _, h := range hosts {
			h.stopProcess(outage{duration: 2 * time.Second})
		}
		time.Sleep(time.Second)
		if actual := readReceipts(); len(actual) == 0 || !bytes.Equal(actual, expected) {
			c.t.Errorf("receipts=%s, expected those that were stored before the crash: %s", actual, expected)
		}
	}, func(s *scenario) { s.DiskCacheBytes = 64 << 20 })
}

package simulation

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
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
		synctest.Wait()
		// A directory at the path of the file makes its next write fail, so that the shutdown repeats it.
		var restoreFiles []func()
		for _, h := range hosts {
			path := filepath.Join(h.process.Load().cacheDirectory, receiptsName)
			restoreFile := snapshotFile(path)
			requireNoError(c.t, errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)))
			restoreFiles = append(restoreFiles, func() { requireNoError(c.t, errors.Join(os.Remove(path), restoreFile())) })
		}
		c.waitUntil(model.writeRandomBatch)
		synctest.Wait()
		for _, restoreFile := range restoreFiles {
			restoreFile()
		}
		expected := readReceipts()
		for _, h := range hosts {
			h.stopProcess(outage{duration: 2 * time.Second})
		}
		time.Sleep(time.Second)
		if actual := readReceipts(); len(actual) == 0 || !bytes.Equal(actual, expected) {
			c.t.Errorf("receipts=%x, expected those that were stored before the crash: %x", actual, expected)
		}
	}, func(s *scenario) { s.DiskCacheBytes = 64 << 20 })
}

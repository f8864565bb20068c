package chaos

import (
	"errors"
	"os"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// startInterference applies -chaos.busy-disk and -chaos.store-stall until the test ends.
func (c *cluster) startInterference() {
	var tasks sync.WaitGroup
	c.t.Cleanup(tasks.Wait)
	if *busyDiskFlag > 0 {
		tasks.Go(func() {
			if err := c.keepDiskBusy(); err != nil {
				c.t.Errorf("write beside the nodes: %v", err)
			}
		})
	}
	tasks.Go(func() {
		for *storeStallFlag > 0 && clock.SleepFor(c.t.Context(), *storeStallFlag) {
			reconnect := c.isolateNodes(c.storeNode)
			clock.SleepFor(c.t.Context(), *storeStallFlag)
			reconnect()
		}
	})
}

func (c *cluster) keepDiskBusy() error {
	const writeBytes, fileBytes = 8 << 20, 256 << 20
	// All replicas share the disk, so a stall of that length delays every write.
	const reportedSyncDuration = 500 * time.Millisecond
	file, err := os.CreateTemp(c.directory, "busy")
	if err != nil {
		return err
	}
	data, writtenBytes := make([]byte, writeBytes), int64(0)
	for ; err == nil && c.t.Context().Err() == nil; writtenBytes += writeBytes {
		startTime := time.Now()
		_, err = file.WriteAt(data, writtenBytes%fileBytes)
		if err = errors.Join(err, file.Sync()); time.Since(startTime) > reportedSyncDuration {
			c.logEvent("busy disk: a sync took %s", time.Since(startTime))
		}
		time.Sleep(writeBytes*time.Second/time.Duration(*busyDiskFlag<<20) - time.Since(startTime))
	}
	c.logEvent("busy disk: synced_bytes=%d", writtenBytes)
	return errors.Join(err, file.Close())
}

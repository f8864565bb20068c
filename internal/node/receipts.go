package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
)

// During an object-store outage, a gateway's receipts are the only evidence of its writes outside the log's disks.
// A file keeps them across a restart. No request waits for it, and a node also works without it.

const (
	// receiptsFileName is a wire document with one logproto.Receipt per shard.
	receiptsFileName      = "receipts.json"
	receiptsFormatVersion = 1
	receiptsWriteInterval = 500 * time.Millisecond
	// finalWriteTimeout bounds what a stalled disk adds to a shutdown.
	finalWriteTimeout = time.Second
)

// persistReceipts passes the receipts in directory to client, which must be unused. It then stores them periodically, and at the shutdown.
func (n *Node) persistReceipts(client *logclient.Client, directory string, logger *slog.Logger) {
	path := filepath.Join(directory, receiptsFileName)
	if receipts, err := readReceipts(path); err == nil {
		client.RestoreReceipts(receipts)
	} else if !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("ignoring unreadable receipts", "path", path, "error", err)
	}
	stored := client.GetReceipts()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	n.addClose(func() {
		cancel()
		select {
		case <-done:
		case <-time.After(finalWriteTimeout):
		}
	})
	go func() {
		defer close(done)
		for isRunning, hasFailed := true, false; isRunning; {
			isRunning = clock.SleepFor(ctx, receiptsWriteInterval)
			receipts := client.GetReceipts()
			if slices.Equal(receipts, stored) {
				continue
			}
			err := writeReceipts(path, receipts)
			if err == nil {
				stored = receipts
			} else if !hasFailed {
				logger.Warn("writing the receipts failed; retrying", "path", path, "error", err)
			}
			hasFailed = err != nil
		}
	}()
}

func readReceipts(path string) (receipts []logproto.Receipt, _ error) {
	data, err := os.ReadFile(path)
	if err == nil {
		err = wire.DecodeDocument(data, receiptsFormatVersion, &receipts)
	}
	return receipts, err
}

// writeReceipts does not sync, unlike atomicfile, because a log's WAL may share the disk.
func writeReceipts(path string, receipts []logproto.Receipt) error {
	data, err := wire.EncodeDocument(receiptsFormatVersion, receipts)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", data, 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

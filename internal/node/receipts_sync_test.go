package node

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/logproto"
)

func TestReceiptsAreWrittenAgainAfterAFailedSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := lognodetest.Start(t, lognodetest.Options{}).NewClient("query")
		file, receipt := newReceiptFile(client, t.TempDir(), slog.New(slog.DiscardHandler)), logproto.Receipt{Term: 1, Index: 5}
		file.syncFS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				return syscall.EIO
			}
			return nil
		}))
		client.RestoreReceipts([]logproto.Receipt{{}, receipt}, file)
		ctx, cancel := context.WithCancel(t.Context())
		var writer sync.WaitGroup
		writer.Go(func() { file.runWrites(ctx) })
		file.StoreReceipt(1, receipt)
		file.syncSlots()
		if err := os.Truncate(file.path, 0); err != nil { // The disk has none of the written pages.
			t.Error(err)
		}
		cancel()
		writer.Wait()
		if receipts := file.readReceipts(); !slices.Contains(receipts, receipt) {
			t.Errorf("receipts=%v, expected %v", receipts, receipt)
		}
	})
}

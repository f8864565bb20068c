package node

import (
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A damaged position with a valid record ID would stop an intact shard.
func TestDamagedReceiptSlotIsIgnored(t *testing.T) {
	file := receiptFile{path: filepath.Join(t.TempDir(), receiptsFileName), logger: slog.New(slog.DiscardHandler)}
	receipt := logproto.Receipt{Term: 2, Index: 3, RecordID: 4}
	for position := range receiptSlotBytes {
		flipped, truncated := encodeReceiptSlot(nil, receipt), encodeReceiptSlot(nil, receipt)[:max(1, position)]
		flipped[position] ^= 1
		if err := os.WriteFile(file.path, slices.Concat(flipped, make([]byte, receiptSlotBytes), encodeReceiptSlot(nil, receipt), truncated), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, expected := file.readReceipts(), []logproto.Receipt{{}, {}, receipt, {}}; !slices.Equal(actual, expected) {
			t.Errorf("position=%d: receipts=%v, expected %v", position, actual, expected)
		}
	}
}

// measureReceiptWait returns how long a request waits for a write of the file that takes writeDuration.
func measureReceiptWait(file *receiptFile, writeDuration time.Duration) (waitDuration time.Duration) {
	var request sync.WaitGroup
	request.Go(func() {
		startTime := time.Now()
		file.StoreReceipt(0, logproto.Receipt{Term: 1, Index: rand.Uint64()})
		waitDuration = time.Since(startTime)
	})
	synctest.Wait()
	done := file.takeBatch(map[statemachine.ShardID]struct{}{})
	_ = file.limitWait(done, func() error {
		time.Sleep(writeDuration)
		return nil
	})
	request.Wait()
	return waitDuration
}

func TestRequestsWaitForTheirReceiptsUnlessTheDiskIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newReceiptFile(nil, "", slog.New(slog.DiscardHandler))
		for range 3 {
			for _, duration := range []time.Duration{5 * time.Millisecond, 305 * time.Millisecond, time.Millisecond} {
				if actual := measureReceiptWait(file, duration); actual != duration {
					t.Errorf("a request waited for %v of a write of %v", actual, duration)
				}
			}
			if actual := measureReceiptWait(file, time.Minute); actual > 600*time.Millisecond {
				t.Errorf("a stalled write delayed a request by %v", actual)
			}
			if actual := measureReceiptWait(file, time.Minute); actual > 0 {
				t.Errorf("a second stalled write delayed a request by %v", actual)
			}
			measureReceiptWait(file, 0)
		}
		var totalWait time.Duration
		startTime := time.Now()
		for range 200 {
			totalWait += measureReceiptWait(file, 205*time.Millisecond) + measureReceiptWait(file, 0)
		}
		if totalWait > time.Since(startTime)/5 {
			t.Errorf("requests waited for %v of %v beside slow writes", totalWait, time.Since(startTime))
		}
	})
}

func TestQueuedReceiptSharesTheNextWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, shards := newReceiptFile(nil, "", slog.New(slog.DiscardHandler)), map[statemachine.ShardID]struct{}{}
		queued, later := logproto.Receipt{Term: 1, Index: 5}, logproto.Receipt{Term: 1, Index: 6}
		file.QueueReceipt(1, queued)
		firstDone, stored := file.takeBatch(shards), make(chan logproto.Receipt, 2)
		for _, receipt := range []logproto.Receipt{queued, later} {
			go func() {
				file.StoreReceipt(1, receipt)
				stored <- receipt
			}()
		}
		if synctest.Wait(); len(stored) > 0 {
			t.Fatal("StoreReceipt returned during the write")
		}
		close(firstDone)
		if synctest.Wait(); len(stored) != 1 || <-stored != queued {
			t.Fatal("the first write must release exactly the queued receipt")
		}
		close(file.takeBatch(shards))
		<-stored
	})
}

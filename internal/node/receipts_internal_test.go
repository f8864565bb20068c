package node

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/logproto"
)

// A damaged position with a valid record ID would stop an intact shard.
func TestDamagedReceiptSlotIsIgnored(t *testing.T) {
	file := receiptFile{path: filepath.Join(t.TempDir(), receiptsFileName), logger: slog.New(slog.DiscardHandler)}
	receipt := logproto.Receipt{Term: 2, Index: 3, RecordID: 4}
	for position := range receiptSlotBytes {
		flipped, truncated := encodeReceiptSlot(receipt), encodeReceiptSlot(receipt)[:max(1, position)]
		flipped[position] ^= 1
		if err := os.WriteFile(file.path, slices.Concat(flipped, make([]byte, receiptSlotBytes), encodeReceiptSlot(receipt), truncated), 0o600); err != nil {
			t.Fatal(err)
		}
		if actual, expected := file.readReceipts(), []logproto.Receipt{{}, {}, receipt, {}}; !slices.Equal(actual, expected) {
			t.Errorf("position=%d: receipts=%v, expected %v", position, actual, expected)
		}
	}
}

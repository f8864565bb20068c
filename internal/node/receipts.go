package node

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// During an object-store outage, a gateway's receipts are the only evidence of its writes outside the log's disks. A write is
// answered once its receipt is in the page cache, which outlasts the process. A node also works with a slow or failing file.
//
// The file has one slot per shard, which is overwritten in place and crosses no sector. Integers are little-endian.
//
//	slot = version:u32 term:u64 index:u64 recordID:u64 checksum:u32, or zeros

const (
	receiptsFileName      = "receipts"
	receiptsFormatVersion = 1
	receiptSlotBytes      = 4 + logproto.ReceiptBytes + 4
	receiptsSyncInterval  = 500 * time.Millisecond
	// Requests wait for a write of the file in steps of receiptWaitStep. A pause of the process takes only one step.
	receiptWaitStep = 10 * time.Millisecond
	// Each further step takes a token. So a stalled disk delays requests once, by 0.5 s, and a slow one for at most
	// a fifth of the time. Without a token, no request waits until a write has ended within one step.
	maxReceiptWaitTokens, receiptWaitTokensPerSecond = 50, 10
	// finalWriteTimeout bounds what a stalled disk adds to a shutdown.
	finalWriteTimeout = time.Second
)

// receiptFile writes the receipts of client in batches. A stalled disk blocks only its own goroutines.
type receiptFile struct {
	path       string
	client     *logclient.Client
	logger     *slog.Logger
	wakeSignal chan struct{}
	needsSync  atomic.Bool
	// needsRewrite is set after a failed sync, whose pages no later sync writes unless they are written again.
	needsRewrite                       atomic.Bool
	hasQueuedBatch                     atomic.Bool
	waitTokens                         *rate.Limiter
	slowDiskWarning, failedSyncWarning rate.Sometimes
	syncFS                             vfs.FS
	// file and fileInfo belong to runWrites. They are nil before the first write, and after an error.
	file     *os.File
	fileInfo fs.FileInfo
	// slots is the content of file, and also belongs to runWrites.
	slots []byte

	mutex sync.Mutex // guards the fields below
	// pendingReceipts wait for the next write. startedReceipts belong to earlier ones, the last of which closes startedDone.
	pendingReceipts, startedReceipts map[statemachine.ShardID]logproto.Receipt
	startedDone                      chan struct{}
	// batchDone is closed when pendingReceipts has been written. It is nil while no request may wait.
	batchDone chan struct{}
}

func newReceiptFile(client *logclient.Client, directory string, logger *slog.Logger) *receiptFile {
	return &receiptFile{
		path: filepath.Join(directory, receiptsFileName), client: client, logger: logger, wakeSignal: make(chan struct{}, 1),
		pendingReceipts: map[statemachine.ShardID]logproto.Receipt{}, startedReceipts: map[statemachine.ShardID]logproto.Receipt{},
		batchDone:       make(chan struct{}),
		waitTokens:      rate.NewLimiter(receiptWaitTokensPerSecond, maxReceiptWaitTokens),
		slowDiskWarning: rate.Sometimes{Interval: time.Minute}, failedSyncWarning: rate.Sometimes{Interval: time.Minute}, syncFS: vfs.Default,
	}
}

// persistReceipts passes the receipts in directory to client, which must be unused, and then stores its new ones.
func (n *Node) persistReceipts(client *logclient.Client, directory string, logger *slog.Logger) {
	file := newReceiptFile(client, directory, logger)
	client.RestoreReceipts(file.readReceipts(), file)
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
		var writer sync.WaitGroup
		writer.Go(func() { file.runWrites(ctx) })
		for clock.SleepFor(ctx, receiptsSyncInterval) {
			file.syncSlots()
			file.wakeWriter() // It repeats a failed write.
		}
		writer.Wait()
		file.syncSlots()
	}()
}

// encodeReceiptSlot overwrites buffer if that has the capacity.
func encodeReceiptSlot(buffer []byte, receipt logproto.Receipt) []byte {
	slot := logproto.AppendReceipt(wire.AppendUint32(buffer[:0], receiptsFormatVersion), receipt)
	return wire.AppendUint32(slot, wire.ComputeChecksum(slot))
}

// readReceipts returns the receipts by shard, with zero for an empty or invalid slot.
func (f *receiptFile) readReceipts() (receipts []logproto.Receipt) {
	data, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("ignoring unreadable receipts", "path", f.path, "error", err)
	}
	for slot := range slices.Chunk(data, receiptSlotBytes) {
		reader := wire.NewReader(slot)
		version, receipt := reader.ReadUint32(), logproto.ReadReceipt(&reader)
		if receipt != (logproto.Receipt{}) && !slices.Equal(slot, encodeReceiptSlot(nil, receipt)) {
			f.logger.Warn("ignoring a receipt with a wrong checksum or version", "path", f.path, "shard", len(receipts), "version", version)
			receipt = logproto.Receipt{}
		}
		receipts = append(receipts, receipt)
	}
	return receipts
}

// QueueReceipt implements logclient.ReceiptStore.
func (f *receiptFile) QueueReceipt(shard statemachine.ShardID, receipt logproto.Receipt) {
	f.addReceipt(shard, receipt)
	f.hasQueuedBatch.Store(true)
}

// StoreReceipt returns when the write of receipt has ended, or limitWait has ended the wait.
func (f *receiptFile) StoreReceipt(shard statemachine.ShardID, receipt logproto.Receipt) {
	done, isPending := f.addReceipt(shard, receipt)
	if isPending {
		f.wakeWriter()
	}
	if done != nil {
		<-done
	}
}

// addReceipt returns the channel of the write that covers receipt, or nil while no request may wait.
func (f *receiptFile) addReceipt(shard statemachine.ShardID, receipt logproto.Receipt) (done chan struct{}, isPending bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if started, isFound := f.startedReceipts[shard]; isFound && started == receipt && f.batchDone != nil {
		return f.startedDone, false
	}
	f.pendingReceipts[shard] = receipt
	return f.batchDone, true
}

func (f *receiptFile) wakeWriter() {
	select {
	case f.wakeSignal <- struct{}{}:
	default:
	}
}

// setWaitEnabled makes storeReceipt wait, or releases the callers that wait for the next batch.
func (f *receiptFile) setWaitEnabled(isEnabled bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if isEnabled && f.batchDone == nil {
		f.batchDone = make(chan struct{})
	} else if !isEnabled && f.batchDone != nil {
		close(f.batchDone)
		f.batchDone = nil
	}
}

// takeBatch adds the pending shards to shards, and returns the channel to close after their write, or nil if there are none.
func (f *receiptFile) takeBatch(shards map[statemachine.ShardID]struct{}) chan struct{} {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for shard, receipt := range f.pendingReceipts {
		shards[shard], f.startedReceipts[shard] = struct{}{}, receipt
	}
	if clear(f.pendingReceipts); len(shards) == 0 {
		return nil
	}
	if f.startedDone = make(chan struct{}); f.batchDone != nil {
		f.startedDone, f.batchDone = f.batchDone, f.startedDone
	}
	return f.startedDone
}

func (f *receiptFile) runWrites(ctx context.Context) {
	defer f.closeFile()
	defer f.setWaitEnabled(false)
	// shards keeps those of a failed write.
	shards, hasFailed := map[statemachine.ShardID]struct{}{}, false
	for isRunning := true; isRunning; {
		select {
		case <-f.wakeSignal:
		case <-ctx.Done():
			isRunning = false
		}
		// A woken goroutine runs next. After the yield, the other replies of the same frame have their receipts.
		if !f.hasQueuedBatch.Swap(false) {
			runtime.Gosched()
		}
		if f.needsRewrite.Swap(false) {
			f.addShardsWithReceipts(shards)
		}
		done := f.takeBatch(shards)
		if done == nil {
			continue
		}
		err := f.limitWait(done, func() error { return f.writeSlots(shards) })
		if err != nil && !hasFailed {
			f.logger.Warn("writing the receipts failed; retrying", "path", f.path, "error", err)
		}
		if hasFailed = err != nil; !hasFailed {
			clear(shards)
		}
	}
}

// limitWait runs write. It closes done after that, or as soon as waitTokens is empty.
func (f *receiptFile) limitWait(done chan struct{}, write func() error) error {
	written := make(chan struct{})
	firstStep := time.AfterFunc(receiptWaitStep, func() {
		defer close(done)
		for f.waitTokens.Allow() {
			select {
			case <-written:
				return
			case <-time.After(receiptWaitStep):
			}
		}
		f.setWaitEnabled(false)
		f.slowDiskWarning.Do(func() {
			f.logger.Warn("acknowledging writes before their receipts are stored, because the disk is slow", "path", f.path)
		})
	})
	err := write()
	close(written)
	if firstStep.Stop() {
		f.setWaitEnabled(true)
		close(done)
	}
	<-done
	return err
}

// writeSlots writes all slots to a new file if the open one has lost its name, because the cache directory may be
// emptied while the node runs.
func (f *receiptFile) writeSlots(shards map[statemachine.ShardID]struct{}) (err error) {
	defer func() {
		if err != nil {
			f.closeFile()
		}
	}()
	info, err := os.Stat(f.path)
	if err != nil || !os.SameFile(info, f.fileInfo) {
		if err := f.reopenFile(); err != nil {
			return err
		}
		f.addShardsWithReceipts(shards)
	}
	defer f.needsSync.Store(true)
	// One system call writes the changed slots and those between them.
	start, end := len(f.slots), 0
	for shard := range shards {
		position := int(shard) * receiptSlotBytes
		encodeReceiptSlot(f.slots[position:], f.client.GetReceipt(shard))
		start, end = min(start, position), max(end, position+receiptSlotBytes)
	}
	_, err = f.file.WriteAt(f.slots[start:end], int64(start))
	return err
}

func (f *receiptFile) addShardsWithReceipts(shards map[statemachine.ShardID]struct{}) {
	for shard := range statemachine.MaxShardID + 1 {
		if f.client.GetReceipt(shard) != (logproto.Receipt{}) {
			shards[shard] = struct{}{}
		}
	}
}

func (f *receiptFile) reopenFile() (err error) {
	f.closeFile()
	f.slots = make([]byte, (statemachine.MaxShardID+1)*receiptSlotBytes)
	f.file, err = os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		f.fileInfo, err = f.file.Stat()
	}
	return err
}

func (f *receiptFile) closeFile() {
	_ = f.file.Close() // A nil file returns an error. syncSlots does not depend on this descriptor.
	f.file, f.fileInfo = nil, nil
}

// syncSlots bounds what a power loss takes. It omits the metadata, whose sync would delay a WAL on the same file system.
func (f *receiptFile) syncSlots() {
	if !f.needsSync.Swap(false) {
		return
	}
	file, err := f.syncFS.Open(f.path)
	if err != nil {
		return // The next write creates the file.
	}
	if err := errors.Join(file.SyncData(), file.Close()); err != nil {
		f.needsRewrite.Store(true)
		f.failedSyncWarning.Do(func() { f.logger.Warn("syncing the receipts failed; writing them again", "path", f.path, "error", err) })
	}
}

package rollback

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// UploadInterval separates two uploads of a record that changes, and two attempts of a failed request.
	UploadInterval = 500 * time.Millisecond
	// ReadTimeout bounds what an unreachable object store adds to the restart of a minority. It cancels no request:
	// the store does that when one stalls.
	ReadTimeout = 3 * time.Second
	// firstUploadTimeout covers the checks that precede a process's first write to the bucket, which take 3 to 7 s.
	// A store that accepts no upload by then has an outage.
	firstUploadTimeout = 8 * time.Second
	// historyCheckInterval bounds how long a node that no announcement has reached uploads void records.
	historyCheckInterval = time.Minute
)

// Host is the node of a Recorder. Its methods are called concurrently.
type Host interface {
	// CapturePoints returns what the replicas have applied.
	CapturePoints() Points
	// ObserveListing and ObserveReadFailure are the events of the same name of a Detector.
	ObserveListing(listing *Listing)
	ObserveReadFailure()
	// ObserveHistory receives the latest history in the store. A later one than the Recorder's needs a new Recorder.
	ObserveHistory(history statemachine.HistoryNumber)
	// ObserveVerifiedEntry receives the entry of a refused receipt or of ReportLostEntry, after the node's record has stored it.
	ObserveVerifiedEntry(shard statemachine.ShardID, entry raftgroup.Position)
	// ObserveRecordID is called when Recorder.GetRecordID changes.
	ObserveRecordID()
	// NeedsStoredNotice reports whether the node reports a rollback, and the cluster version allows StoreNotice.
	NeedsStoredNotice() bool
}

// RecorderConfig configures a Recorder.
type RecorderConfig struct {
	NodeName string
	History  statemachine.HistoryNumber
	// RecordID is the last result of GetRecordID in History, for the receipts of a start without the object store.
	RecordID uint64
	Store    objectstore.Store
	Host     Host
	Logger   *slog.Logger
}

// Recorder reads the records of all nodes once, and then maintains the record of its node, within one history.
type Recorder struct {
	config RecorderConfig
	reader recordReader
	// storedID is the ID of the node's record once the object store has one.
	storedID atomic.Uint64
	// listedID is the preferred result of Listing.listRecordIDs.
	listedID atomic.Uint64
	// hasUploaded is set by an upload, and cleared by the check for a later history.
	hasUploaded atomic.Bool
	// firstUploadDeadline is set from the read of the node's stored record until the first upload.
	firstUploadDeadline atomic.Pointer[time.Time]
	// isRecording is set by the first upload.
	isRecording atomic.Bool
	// loadedRecord receives the node's stored record once.
	loadedRecord     chan *ownRecord
	loadedRecordOnce sync.Once
	// deletionQueue passes superseded keys to runDeletions.
	deletionQueue chan []string
	syncQueue     syncQueue

	receiptMutex sync.Mutex // guards refusedReceipts, lostEntries, voidIDs and historyPoints
	// refusedReceipts has the last one of each shard, until verifyReceipts has looked for its record.
	refusedReceipts map[statemachine.ShardID]*refusedReceipt
	// lostEntries has the first argument of ReportLostEntry for each shard. addLostEntries replaces it with zero.
	lostEntries map[statemachine.ShardID]raftgroup.Position
	// voidIDs has each Receipt.RecordID that no record of the history has.
	voidIDs map[uint64]bool
	// historyPoints has the exceptions to voidIDs, in Point.RecordIDs. It is set before the first of voidIDs.
	historyPoints Points

	uploadLock chan struct{} // guards the fields below
	own        *ownRecord
	// verifiedEntries belong to receipts or lostEntries, and wait for the upload of own.
	verifiedEntries map[statemachine.ShardID]raftgroup.Position
	// syncBatches has the channel of each syncBatch that is merged into own, until its upload.
	syncBatches []chan struct{}
}

type refusedReceipt struct {
	Receipt
	hasSkippedEntry func(raftgroup.Position) bool
}

// NewRecorder returns a Recorder that does nothing until Run.
func NewRecorder(config RecorderConfig) *Recorder {
	r := &Recorder{
		config: config, reader: recordReader{store: config.Store, minHistory: config.History, logger: config.Logger},
		loadedRecord: make(chan *ownRecord, 1), deletionQueue: make(chan []string, 1), uploadLock: make(chan struct{}, 1),
		refusedReceipts: map[statemachine.ShardID]*refusedReceipt{}, voidIDs: map[uint64]bool{},
		verifiedEntries: map[statemachine.ShardID]raftgroup.Position{}, lostEntries: map[statemachine.ShardID]raftgroup.Position{},
	}
	r.syncQueue.wakeSignal = make(chan struct{}, 1)
	r.storedID.Store(config.RecordID)
	r.listedID.Store(getFallbackRecordID(config.History))
	return r
}

// GetRecordID returns the ID of the node's record, or 0 before its first upload in the history.
func (r *Recorder) GetRecordID() uint64 { return r.storedID.Load() }

// GetReceiptRecordID returns the Receipt.RecordID for an entry that the node has applied. It is never 0.
func (r *Recorder) GetReceiptRecordID() uint64 { return cmp.Or(r.storedID.Load(), r.listedID.Load()) }

// Run returns after ctx has ended.
func (r *Recorder) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { r.runDeletions(ctx) })
	tasks.Go(func() { r.runNotices(ctx) })
	tasks.Go(func() {
		r.retryUntilSuccess(ctx, r.loadRecords)
		for clock.SleepFor(ctx, historyCheckInterval) {
			if r.hasUploaded.Swap(false) {
				r.retryUntilSuccess(ctx, r.checkHistory)
			}
		}
	})
	tasks.Go(func() {
		if clock.SleepFor(ctx, ReadTimeout) {
			r.config.Host.ObserveReadFailure()
		}
	})
	for ctx.Err() == nil {
		r.retryUntilSuccess(ctx, r.UpdateRecord)
		select {
		case <-time.After(UploadInterval):
		case <-r.syncQueue.wakeSignal:
		case <-ctx.Done():
		}
	}
}

// runDeletions deletes superseded records, so that no upload waits for that. The next upload makes it repeat a
// failed deletion.
func (r *Recorder) runDeletions(ctx context.Context) {
	var remainingKeys []string
	deleteKey := func(key string) bool { return r.config.Store.DeleteObject(ctx, key) == nil }
	for {
		select {
		case keys := <-r.deletionQueue:
			remainingKeys = slices.DeleteFunc(append(remainingKeys, keys...), deleteKey)
		case <-ctx.Done():
			return
		}
	}
}

// retryUntilSuccess also returns when ctx ends.
func (r *Recorder) retryUntilSuccess(ctx context.Context, operation func(context.Context) error) {
	for failureCount := 0; ; failureCount++ {
		err := operation(ctx)
		if err != nil && failureCount%100 == 0 && ctx.Err() == nil {
			r.config.Logger.Warn("object store request for a commit record failed; retrying", "error", err)
		}
		if err == nil || !clock.SleepFor(ctx, UploadInterval) {
			return
		}
	}
}

func (r *Recorder) checkHistory(ctx context.Context) error {
	objects, err := r.config.Store.ListObjects(ctx, historyKeyPrefix, "", math.MaxInt16)
	r.config.Host.ObserveHistory(findLatestHistory(parseHistoryKeys(objects)))
	return err
}

func (r *Recorder) loadRecords(ctx context.Context) error {
	listing, err := r.reader.readRecords(ctx, r.reportListing)
	if listing != nil {
		r.reportListing(listing)
	}
	if err != nil {
		r.config.Host.ObserveReadFailure()
	}
	return err
}

// reportListing lets uploads start once the node's own records are read, without waiting for those of other nodes.
func (r *Recorder) reportListing(listing *Listing) {
	if listing.History > r.config.History {
		r.config.Host.ObserveHistory(listing.History)
		return
	}
	r.listedID.Store(listing.listRecordIDs()[0]) // ObserveListing can let a replica serve.
	r.config.Host.ObserveListing(listing)
	isOwnUnread := func(record Record) bool { return record.NodeName == r.config.NodeName && record.IsUnread }
	if !slices.ContainsFunc(listing.Records, isOwnUnread) {
		r.loadedRecordOnce.Do(func() {
			r.firstUploadDeadline.Store(new(time.Now().Add(firstUploadTimeout)))
			r.loadedRecord <- newOwnRecord(r.config.NodeName, listing)
		})
	}
}

// UpdateRecord uploads the node's record if it has changed.
func (r *Recorder) UpdateRecord(ctx context.Context) error {
	select {
	case r.uploadLock <- struct{}{}:
		defer func() { <-r.uploadLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.own == nil {
		select {
		case r.own = <-r.loadedRecord:
			// The ID of a deleted record stays, so that the next start misses the record too.
			r.storedID.Store(cmp.Or(r.own.id, r.config.RecordID))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	r.own.addPoints(r.config.Host.CapturePoints())
	if batch := r.syncQueue.takeBatch(); batch != nil {
		r.own.addPoints(batch.points)
		r.syncBatches = append(r.syncBatches, batch.stored)
	}
	r.addLostEntries()
	err := r.verifyReceipts(ctx)
	if r.own.needsUpload && ctx.Err() == nil {
		err = cmp.Or(r.uploadRecord(ctx), err)
	}
	if r.own.needsUpload {
		return cmp.Or(err, ctx.Err())
	}
	for _, stored := range r.syncBatches {
		close(stored)
	}
	r.syncBatches = nil
	// This needs the upload, because it can stop the node.
	for shard, entry := range r.verifiedEntries {
		delete(r.verifiedEntries, shard)
		r.config.Host.ObserveVerifiedEntry(shard, entry)
	}
	return cmp.Or(err, ctx.Err())
}

func (r *Recorder) uploadRecord(ctx context.Context) error {
	if err := r.own.uploadPoints(ctx, r.config.Store); err != nil {
		return err
	}
	r.hasUploaded.Store(true)
	r.isRecording.Store(true)
	r.firstUploadDeadline.Store(nil)
	previousID := r.storedID.Swap(r.own.id)
	if previousID != r.own.id {
		r.config.Host.ObserveRecordID()
	}
	select {
	case r.deletionQueue <- r.own.supersededKeys:
		r.own.supersededKeys = nil
	default:
	}
	return nil
}

// ReportLostEntry takes a result of Detector.FindLostEntry, which reaches Host.ObserveVerifiedEntry after its upload.
// It returns true once per shard.
func (r *Recorder) ReportLostEntry(shard statemachine.ShardID, entry raftgroup.Position) (isNew bool) {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	if _, isReported := r.lostEntries[shard]; isReported {
		return false
	}
	r.lostEntries[shard] = entry
	r.syncQueue.requestUpload() // The node may stop before UploadInterval has passed.
	return true
}

// addLostEntries adds the new arguments of ReportLostEntry to own and verifiedEntries.
func (r *Recorder) addLostEntries() {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	for shard, entry := range r.lostEntries {
		if entry != (raftgroup.Position{}) {
			r.own.addPoints(Points{shard: {LostEntry: entry}})
			r.verifiedEntries[shard], r.lostEntries[shard] = entry, raftgroup.Position{}
		}
	}
}

// ReportRefusedReceipt takes a receipt whose entry a replica lacks, and reports whether it is known to be void.
// Otherwise the Recorder verifies it in the background. hasSkippedEntry is TermChanges.SkipsEntry of that replica.
func (r *Recorder) ReportRefusedReceipt(
	shard statemachine.ShardID, receipt Receipt, hasSkippedEntry func(raftgroup.Position) bool,
) (isVoid bool) {
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	if receipt.RecordID == 0 || r.voidIDs[receipt.RecordID] && !r.historyPoints.keepsReceipt(shard, receipt.RecordID) {
		return true
	}
	r.refusedReceipts[shard] = &refusedReceipt{receipt, hasSkippedEntry}
	return false
}

// verifyReceipts adds the refused receipts that are not void to own and verifiedEntries.
func (r *Recorder) verifyReceipts(ctx context.Context) error {
	r.receiptMutex.Lock()
	receipts := maps.Clone(r.refusedReceipts)
	r.receiptMutex.Unlock()
	if len(receipts) == 0 {
		return nil
	}
	listing, err := r.reader.readRecords(ctx, func(*Listing) {})
	if listing == nil {
		return err
	}
	if listing.History > r.config.History {
		r.config.Host.ObserveHistory(listing.History)
		return err
	}
	r.receiptMutex.Lock()
	defer r.receiptMutex.Unlock()
	if points := listing.getHistoryPoints(); points != nil {
		r.historyPoints = points
	}
	for shard, receipt := range receipts {
		hasRecord := r.historyPoints.keepsReceipt(shard, receipt.RecordID) || slices.Contains(listing.listRecordIDs(), receipt.RecordID)
		if !hasRecord && err != nil {
			continue
		}
		if r.refusedReceipts[shard] == receipt {
			delete(r.refusedReceipts, shard)
		}
		if !hasRecord {
			r.voidIDs[receipt.RecordID] = true
			continue
		}
		point := Point{Entry: receipt.GetEntry()}
		if receipt.hasSkippedEntry(point.Entry) {
			point.LostEntry = point.Entry
		}
		r.verifiedEntries[shard] = point.Entry
		r.own.addPoints(Points{shard: point})
	}
	return err
}

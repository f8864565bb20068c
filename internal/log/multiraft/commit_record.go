package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fxamacker/cbor/v2"
	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A poll (restart.go) cannot find entries that all polled disks have lost, nor members that none of them knows. So each
// node uploads what its groups have committed, and every start reads the records of all nodes. No write waits for that.

const (
	// CommitRecordKeyPrefix precedes NODE/RANDOM in the key of a commit record.
	CommitRecordKeyPrefix = "commits/"

	commitRecordVersion  = 1
	commitRecordInterval = 500 * time.Millisecond
	// commitRecordTimeout bounds what an unreachable object store adds to a restart. It cancels no request: the store does that when one stalls.
	commitRecordTimeout = 3 * time.Second
	// finalUploadTimeout bounds what it adds to a shutdown.
	finalUploadTimeout = 500 * time.Millisecond
	// After maxUploadsPerKey the record moves to a new key, because a versioned bucket keeps every version until a deletion.
	maxUploadsPerKey = 120
	// A record is damaged if maxRecordReadCount responses in a row are invalid.
	maxRecordReadCount = 3
)

// commitPoint is a committed state of a group.
type commitPoint struct {
	// Entry was committed in its own term, so every log that ends at or after this position contains it.
	Entry  logPosition
	Config groupConfig
	// LostEntry is the entry of a Receipt that the group has skipped. Entry may belong to the history without it.
	LostEntry logPosition `cbor:",omitzero"`
}

type commitPoints map[statemachine.ShardID]commitPoint

// commitRecord is a node's object in the store, as CBOR.
type commitRecord struct {
	Version int
	Points  cbor.RawMessage // commitPoints
	// ID is random, and passes to the node's later records until the operator deletes them. Earlier releases omit both fields.
	ID       uint64
	Checksum uint32
}

func (r *commitRecord) computeChecksum() uint32 {
	return wire.ComputeChecksum(append(wire.AppendUint64(nil, r.ID), r.Points...))
}

// storedRecord is a decoded commitRecord.
type storedRecord struct {
	key       string
	id        uint64
	points    commitPoints
	isMissing bool
	// isUnreadable is set if the GET failed.
	isUnreadable bool
}

func (r *storedRecord) getNodeName() string {
	return path.Dir(strings.TrimPrefix(r.key, CommitRecordKeyPrefix))
}

func decodeRecord(key string, data []byte) (storedRecord, error) {
	var record commitRecord
	if err := wire.Unmarshal(data, &record); err != nil {
		return storedRecord{}, err
	}
	if record.Version != commitRecordVersion {
		return storedRecord{}, fmt.Errorf("format version=%d, expected %d", record.Version, commitRecordVersion)
	}
	if checksum := record.computeChecksum(); (record.ID != 0 || record.Checksum != 0) && checksum != record.Checksum {
		return storedRecord{}, fmt.Errorf("checksum=%#x, expected %#x", checksum, record.Checksum)
	}
	decoded := storedRecord{key: key, id: record.ID}
	err := wire.Unmarshal(record.Points, &decoded.points)
	return decoded, err
}

// mergePoints keeps the later entry and the newer configuration of each group.
func (p commitPoints) mergePoints(other commitPoints) (isChanged bool) {
	for group, point := range other {
		own := p[group]
		merged := commitPoint{raftgroup.SelectLaterPosition(own.Entry, point.Entry), raftgroup.SelectNewerConfig(own.Config, point.Config), cmp.Or(own.LostEntry, point.LostEntry)}
		if merged.Entry != own.Entry || merged.Config.GetVersion() != own.Config.GetVersion() || merged.LostEntry != own.LostEntry {
			p[group], isChanged = merged, true
		}
	}
	return isChanged
}

// commitRecorder reads the records of all nodes once, and then maintains the record of this node.
type commitRecorder struct {
	session *session
	// The loopLock guards these four fields. recordedEntries is nil until the records have been listed and requested. It has the
	// entries of each record, because after a rollback the latest one does not imply the others.
	recordedEntries map[statemachine.ShardID][]logPosition
	// loadedNodes has the names of the nodes whose records are in recordedEntries, and unreadNodes those of the other listed ones.
	loadedNodes, unreadNodes map[string]bool
	hasReadFailed            bool
	// noticeEndTick is when the last notice of a rollback expires. The loopLock guards it.
	noticeEndTick int64
	// allowsDeletions is the negation of statemachine.LogStatus.HasRollback as of the last tick.
	allowsDeletions atomic.Bool
	// storedID is id once the object store has a record with it. Before the first read, it is nodeState.RecordID.
	storedID atomic.Uint64
	// deletedIDs has a key for each Receipt.RecordID that was not found.
	deletedIDs sync.Map
	// ownRecords receives the stored records of this node once.
	ownRecords chan []storedRecord
	// deletionQueue passes supersededKeys to runDeletions.
	deletionQueue chan []string

	uploadLock      semaphore // guards the fields below
	id              uint64
	ownPoints       commitPoints
	needsUpload     bool
	verifiedEntries map[statemachine.ShardID]logPosition // of receipts, until ownPoints is uploaded
	key             string
	tag             objectstore.ETag
	uploadCount     int // to key
	supersededKeys  []string
}

func (c *commitRecorder) runRecorder() error {
	s := c.session
	s.startTask(c.runDeletions)
	s.startTask(func() error {
		c.retryUntilSuccess(c.loadRecords)
		return nil
	})
	s.startTask(func() error {
		clock.SleepFor(s.ctx, commitRecordTimeout)
		s.runLocked(func() { c.hasReadFailed = true })
		return nil
	})
	for {
		if c.retryUntilSuccess(c.updateRecord); !clock.SleepFor(s.ctx, commitRecordInterval) {
			return nil
		}
	}
}

// runDeletions deletes superseded records, so that no upload waits for that. The next upload makes it repeat a failed deletion.
func (c *commitRecorder) runDeletions() error {
	s := c.session
	var remainingKeys []string
	for {
		select {
		case keys := <-c.deletionQueue:
			remainingKeys = slices.DeleteFunc(append(remainingKeys, keys...), func(key string) bool { return s.config.Store.DeleteObject(s.ctx, key) == nil })
		case <-s.ctx.Done():
			return nil
		}
	}
}

// retryUntilSuccess also returns when the session ends.
func (c *commitRecorder) retryUntilSuccess(operation func(context.Context) error) {
	s := c.session
	for failureCount := 0; ; failureCount++ {
		err := operation(s.ctx)
		if err != nil && failureCount%100 == 0 && s.ctx.Err() == nil {
			s.logger.Warn("object store request for a commit record failed; retrying", "error", err)
		}
		if err == nil || !clock.SleepFor(s.ctx, commitRecordInterval) {
			return
		}
	}
}

func (c *commitRecorder) updateRecord(ctx context.Context) error {
	s := c.session
	select {
	case c.uploadLock <- struct{}{}:
		defer c.uploadLock.release()
	case <-ctx.Done():
		return ctx.Err()
	}
	if c.ownPoints == nil {
		if err := c.loadOwnRecords(ctx); err != nil {
			return err
		}
	}
	s.runLocked(func() { c.needsUpload = c.ownPoints.mergePoints(c.capturePoints()) || c.needsUpload })
	err := c.verifyReceipts(ctx)
	if c.needsUpload && ctx.Err() == nil {
		err = cmp.Or(c.uploadRecord(ctx), err)
	}
	if c.needsUpload {
		return cmp.Or(err, ctx.Err())
	}
	// This needs the upload, because it can end the session.
	for group, entry := range c.verifiedEntries {
		delete(c.verifiedEntries, group)
		s.runLocked(func() {
			c.addRecordedEntry(group, entry)
			if r := s.replicas[group]; r != nil {
				r.applyRecordedEntries()
			}
		})
	}
	return cmp.Or(err, ctx.Err())
}

func (c *commitRecorder) addRecordedEntry(group statemachine.ShardID, entry logPosition) {
	if entry != (logPosition{}) && !slices.Contains(c.recordedEntries[group], entry) {
		c.recordedEntries[group] = append(c.recordedEntries[group], entry)
	}
}

func (c *commitRecorder) getOwnKeyPrefix() string {
	return CommitRecordKeyPrefix + c.session.config.Node.Name + "/"
}

// readRecord returns an empty record for a damaged object, because the other records still count.
func (c *commitRecorder) readRecord(ctx context.Context, key string) (storedRecord, error) {
	for readCount := 1; ; readCount++ {
		data, _, err := c.session.config.Store.GetObjectWithETag(ctx, key)
		if errcode.GetCode(err) == errcode.NotFound {
			return storedRecord{key: key, isMissing: true}, nil
		} else if err != nil {
			return storedRecord{key: key, isUnreadable: true}, fmt.Errorf("read commit record: key=%q: %w", key, err)
		}
		record, err := decodeRecord(key, data)
		if err == nil {
			return record, nil
		}
		if readCount == maxRecordReadCount {
			c.session.logger.Error("ignoring an object that is not a valid commit record", "key", key, "error", err)
			return storedRecord{key: key}, nil
		}
	}
}

// readRecords returns the records of all nodes. A listed one that is not found has moved to a new key, unless the next listing still has it.
// The error of a GET accompanies the records. After that of the listing, they are nil. After each GET, reportProgress gets
// the listed records, with isUnreadable set for those that are pending or missing.
func (c *commitRecorder) readRecords(ctx context.Context, reportProgress func([]storedRecord)) ([]storedRecord, error) {
	missingKeys := map[string]bool{}
	for {
		objects, err := c.session.config.Store.ListObjects(ctx, CommitRecordKeyPrefix, "", math.MaxInt16)
		if err != nil {
			return nil, err
		}
		records, err := c.readListedRecords(ctx, objects, reportProgress)
		hasMoved := false
		for _, record := range records {
			if record.isMissing && !missingKeys[record.key] {
				missingKeys[record.key], hasMoved = true, true
			}
		}
		if !hasMoved {
			return records, err
		}
	}
}

func (c *commitRecorder) readListedRecords(ctx context.Context, objects []objectstore.Object, reportProgress func([]storedRecord)) ([]storedRecord, error) {
	records, received := make([]storedRecord, len(objects)), make([]storedRecord, len(objects))
	for i, object := range objects {
		received[i] = storedRecord{key: object.Key, isUnreadable: true}
	}
	var readers errgroup.Group
	var receivedMutex sync.Mutex
	for i, object := range objects {
		readers.Go(func() (err error) {
			if records[i], err = c.readRecord(ctx, object.Key); err == nil && !records[i].isMissing {
				receivedMutex.Lock()
				defer receivedMutex.Unlock()
				received[i] = records[i]
				reportProgress(received)
			}
			return err
		})
	}
	return records, readers.Wait()
}

// loadOwnRecords sets ownPoints. It does not wait for the records of other nodes.
func (c *commitRecorder) loadOwnRecords(ctx context.Context) error {
	var records []storedRecord
	select {
	case records = <-c.ownRecords:
	case <-ctx.Done():
		return ctx.Err()
	}
	c.ownPoints, c.verifiedEntries = commitPoints{}, map[statemachine.ShardID]logPosition{}
	for _, record := range records {
		c.ownPoints.mergePoints(record.points)
		c.id, c.supersededKeys = cmp.Or(c.id, record.id), append(c.supersededKeys, record.key)
	}
	c.storedID.Store(c.id)
	c.id = cmp.Or(c.id, generateRandomID())
	return nil
}

// loadRecords applies the records as readRecords receives them.
func (c *commitRecorder) loadRecords(ctx context.Context) error {
	records, err := c.readRecords(ctx, func(received []storedRecord) { c.session.runLocked(func() { c.applyRecords(received) }) })
	c.session.runLocked(func() {
		if c.hasReadFailed = c.hasReadFailed || err != nil; records != nil {
			c.applyRecords(records)
		}
	})
	return err
}

// applyRecords passes the records of each node to the replicas once, when all of them are readable.
func (c *commitRecorder) applyRecords(records []storedRecord) {
	if c.recordedEntries == nil {
		c.recordedEntries, c.loadedNodes = map[statemachine.ShardID][]logPosition{}, map[string]bool{}
	}
	records = slices.DeleteFunc(slices.Clone(records), func(record storedRecord) bool { return c.loadedNodes[record.getNodeName()] })
	c.unreadNodes = map[string]bool{}
	for _, record := range records {
		if record.isUnreadable {
			c.unreadNodes[record.getNodeName()] = true
		}
	}
	if ownName := c.session.config.Node.Name; !c.loadedNodes[ownName] && !c.unreadNodes[ownName] {
		c.loadedNodes[ownName] = true
		c.ownRecords <- slices.DeleteFunc(slices.Clone(records), func(record storedRecord) bool { return record.getNodeName() != ownName })
	}
	points := commitPoints{}
	for _, record := range records {
		if c.unreadNodes[record.getNodeName()] {
			continue
		}
		c.loadedNodes[record.getNodeName()] = true
		points.mergePoints(record.points)
		for group, point := range record.points {
			c.addRecordedEntry(group, point.Entry)
			c.addRecordedEntry(group, point.LostEntry)
		}
	}
	for _, r := range c.session.replicas {
		if point, isRecorded := points[r.group]; isRecorded {
			c.session.poller.learnConfig(r.group, point.Config)
			r.applyRecordedEntries()
		}
	}
}

// hasUnreadMajority reports whether the unreadable records may be the only ones with a committed entry of the group.
func (r *Replica) hasUnreadMajority() bool {
	return r.config.HasMajority(func(m member) bool { return r.session.recorder.unreadNodes[m.Name] })
}

func (c *commitRecorder) capturePoints() commitPoints {
	points := commitPoints{}
	for group, r := range c.session.replicas {
		if receipt := r.captureReceipt(); receipt.Term != 0 {
			points[group] = commitPoint{Entry: receipt.getEntry(), Config: r.config}
		}
	}
	return points
}

// uploadRecord stores ownPoints. The upload is conditional, so that a delayed one cannot replace a later one.
func (c *commitRecorder) uploadRecord(ctx context.Context) (err error) {
	store := c.session.config.Store
	if c.uploadCount == 0 {
		if c.key != "" {
			c.supersededKeys = append(c.supersededKeys, c.key)
		}
		c.key, c.tag, c.uploadCount = fmt.Sprintf("%s%016x", c.getOwnKeyPrefix(), generateRandomID()), "", 1
	}
	record := commitRecord{Version: commitRecordVersion, Points: wire.Marshal(c.ownPoints), ID: c.id}
	record.Checksum = record.computeChecksum()
	data := wire.Marshal(record)
	tag, err := store.PutObjectIfMatch(ctx, c.key, data, c.tag)
	if errcode.GetCode(err) == errcode.Fenced { // The reply to an earlier upload was lost, or the record was deleted.
		if _, tag, err = store.GetObjectWithETag(ctx, c.key); err == nil || errcode.GetCode(err) == errcode.NotFound {
			tag, err = store.PutObjectIfMatch(ctx, c.key, data, tag)
		}
	}
	if err != nil {
		return err
	}
	c.tag, c.needsUpload, c.uploadCount = tag, false, (c.uploadCount+1)%maxUploadsPerKey
	if c.storedID.Swap(c.id) != c.id {
		c.session.checkpointer.wakeSignal.send()
	}
	select {
	case c.deletionQueue <- c.supersededKeys:
		c.supersededKeys = nil
	default:
	}
	return nil
}

// getRecordedEntry returns the last entry that the records and the verified receipts show as committed, or zero.
func (r *Replica) getRecordedEntry() (last logPosition) {
	for _, entry := range r.session.recorder.recordedEntries[r.group] {
		last = raftgroup.SelectLaterPosition(last, entry)
	}
	return last
}

// awaitsCommitRecords reports whether the replica must not be confirmed yet. A failed read ends the wait, so that a cluster
// resumes without the object store, unless a voter is empty: its disk may have been the only path to the current members.
func (r *Replica) awaitsCommitRecords() bool {
	recorder, round := &r.session.recorder, r.restart.round
	isEmptyVoter := func(m member) bool {
		answer, hasAnswered := round.answers[m.Name]
		return hasAnswered && !m.IsLearner && answer.getNewestConfig().GetVersion() == 0
	}
	lacksRecords := recorder.recordedEntries == nil || len(recorder.unreadNodes) > 0
	return lacksRecords && (!recorder.hasReadFailed || round != nil && slices.ContainsFunc(round.config.Members, isEmptyVoter))
}

// checkRecordedEntry updates isRecordedEntryLost from the answers of a complete round.
func (r *Replica) checkRecordedEntry(answers map[string]replicaSummary) {
	r.restart.isRecordedEntryLost = !r.reachesRecordedEntry(answers) || r.findLostEntry() != logPosition{}
}

// reachesRecordedEntry reports whether this replica's log, or one of answers, ends at or after the recorded entry.
func (r *Replica) reachesRecordedEntry(answers map[string]replicaSummary) bool {
	lastEntry := r.getLastEntry()
	for _, answer := range answers {
		lastEntry = raftgroup.SelectLaterPosition(lastEntry, answer.LastEntry)
	}
	return lastEntry.CompareTo(r.getRecordedEntry()) >= 0
}

// findLostEntry returns a recorded entry without which the replica's log has continued, or zero.
func (r *Replica) findLostEntry() logPosition {
	last := r.getLastEntry()
	for _, recorded := range r.session.recorder.recordedEntries[r.group] {
		term := r.log.getTerm(recorded.Index)
		lacksEntry := last.Index < recorded.Index || term != 0 && term != recorded.Term
		if lacksEntry && (last.Term > recorded.Term || r.commitIndex >= recorded.Index) || r.hasSkippedEntry(recorded) {
			return recorded
		}
	}
	return logPosition{}
}

func (r *Replica) stopIfRecordedEntryIsLost() {
	switch lostEntry := r.findLostEntry(); {
	case lostEntry == logPosition{}:
	case r.restart.isExcludedFromRaft():
		r.restart.isDiverged, r.restart.isRecordedEntryLost = true, true
		r.addPolledReceipt(Receipt{lostEntry.Term, lostEntry.Index, r.GetRecordID()}) // Running members do not read the records again.
	default: // The replica was confirmed before the node knew of the entry. The next start excludes it.
		if s := r.session; s.finalNoticesSent.Load() == nil {
			s.finalNoticesSent.Store(new(s.startRollbackNotices(context.WithoutCancel(s.ctx))))
		}
		r.session.fail(errcode.Errorf(errcode.Internal, "group=%d has last_entry=%+v without the committed entry=%+v: %s",
			r.group, r.getLastEntry(), lostEntry, rollbackRemedy))
	}
}

// applyRecordedEntries also gives a confirmed replica the term and the vote floor that its poll would have taken from the records.
func (r *Replica) applyRecordedEntries() {
	r.stopIfRecordedEntryIsLost()
	recorded := r.getRecordedEntry()
	if r.restart.isExcludedFromRaft() || r.getLastEntry().Term >= recorded.Term {
		return
	}
	r.restart.voteFloor, r.restart.round = raftgroup.SelectLaterPosition(r.restart.voteFloor, recorded), nil
	if r.term < recorded.Term {
		r.becomeFollower(recorded.Term)
	}
	if r.isOnlyMember() {
		r.checkRecordedEntry(nil)
	}
}

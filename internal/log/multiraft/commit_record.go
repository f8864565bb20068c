package multiraft

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A poll (restart.go) cannot find entries that all polled disks have lost, nor members that none of them knows. So each
// node uploads what its groups have committed, and every start reads the records of all nodes. No write waits for that.

const (
	// CommitRecordKeyPrefix precedes NODE/RANDOM in the key of a commit record.
	CommitRecordKeyPrefix = "commits/"

	commitRecordVersion  = 1
	commitRecordInterval = 500 * time.Millisecond
	// commitRecordTimeout bounds what an unreachable object store adds to a restart.
	commitRecordTimeout = 3 * time.Second
	// finalUploadTimeout bounds what it adds to a shutdown.
	finalUploadTimeout = 500 * time.Millisecond
	// After maxUploadsPerKey the record moves to a new key, because a versioned bucket keeps every version until a deletion.
	maxUploadsPerKey = 120
)

// commitPoint is a committed state of a group.
type commitPoint struct {
	// Entry was committed in its own term, so every log that ends at or after this position contains it.
	Entry  logPosition
	Config groupConfig
}

type commitPoints map[statemachine.ShardID]commitPoint

// commitRecord is a node's object in the store, as CBOR.
type commitRecord struct {
	Version int
	Points  commitPoints
}

// mergePoints keeps the later entry and the newer configuration of each group.
func (p commitPoints) mergePoints(other commitPoints) (isChanged bool) {
	for group, point := range other {
		if own := p[group]; point.Entry.compareTo(own.Entry) > 0 || point.Config.getVersion() > own.Config.getVersion() {
			p[group], isChanged = commitPoint{selectLaterPosition(own.Entry, point.Entry), selectNewerConfig(own.Config, point.Config)}, true
		}
	}
	return isChanged
}

// commitRecorder reads the records of all nodes once, and then maintains the record of this node.
type commitRecorder struct {
	session *session
	// The loopLock guards these two fields. recordedPoints is nil until the records of all nodes have been read.
	recordedPoints commitPoints
	hasReadFailed  bool

	uploadLock     semaphore // guards the fields below
	ownPoints      commitPoints
	needsUpload    bool
	key            string
	tag            objectstore.ETag
	uploadCount    int // to key
	supersededKeys []string
}

func (c *commitRecorder) runRecorder() error {
	s := c.session
	for failureCount := 0; ; {
		if err := c.updateRecord(commitRecordTimeout); err == nil {
			failureCount = 0
		} else if failureCount++; failureCount%100 == 1 && s.ctx.Err() == nil {
			s.logger.Warn("object store request for a commit record failed; retrying", "error", err)
		}
		if !clock.SleepFor(s.ctx, commitRecordInterval) {
			return nil
		}
	}
}

func (c *commitRecorder) updateRecord(timeout time.Duration) error {
	s := c.session
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	select {
	case c.uploadLock <- struct{}{}:
		defer c.uploadLock.release()
	case <-ctx.Done():
		return ctx.Err()
	}
	for c.ownPoints == nil {
		// A listed record that is not found has moved to a new key.
		if err := c.loadRecords(ctx); err != nil && (errcode.GetCode(err) != errcode.NotFound || !clock.SleepFor(ctx, tickInterval)) {
			s.runLocked(func() { c.hasReadFailed = true })
			return err
		}
	}
	s.runLocked(func() { c.needsUpload = c.ownPoints.mergePoints(c.capturePoints()) || c.needsUpload })
	if !c.needsUpload || ctx.Err() != nil {
		return ctx.Err()
	}
	return c.uploadRecord(ctx)
}

func (c *commitRecorder) getOwnKeyPrefix() string {
	return CommitRecordKeyPrefix + c.session.config.Node.Name + "/"
}

// readRecord returns an empty record for an undecodable object, because no retry can repair it and the other records still count.
func (c *commitRecorder) readRecord(ctx context.Context, key string) (record commitRecord, _ error) {
	data, _, err := c.session.config.Store.GetObjectWithETag(ctx, key)
	if err != nil {
		return commitRecord{}, fmt.Errorf("read commit record: key=%q: %w", key, err)
	}
	if err = wire.Unmarshal(data, &record); err == nil && record.Version != commitRecordVersion {
		err = fmt.Errorf("format version=%d, expected %d", record.Version, commitRecordVersion)
	}
	if err != nil {
		c.session.logger.Error("ignoring an object that is not a valid commit record", "key", key, "error", err)
		return commitRecord{}, nil
	}
	return record, nil
}

func (c *commitRecorder) loadRecords(ctx context.Context) error {
	s := c.session
	objects, err := s.config.Store.ListObjects(ctx, CommitRecordKeyPrefix, "", math.MaxInt16)
	if err != nil {
		return err
	}
	records := make([]commitRecord, len(objects))
	var readers errgroup.Group
	for i, object := range objects {
		readers.Go(func() (err error) {
			records[i], err = c.readRecord(ctx, object.Key)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	points := commitPoints{}
	c.ownPoints = commitPoints{}
	for i, object := range objects {
		points.mergePoints(records[i].Points)
		if strings.HasPrefix(object.Key, c.getOwnKeyPrefix()) {
			c.ownPoints.mergePoints(records[i].Points)
			c.supersededKeys = append(c.supersededKeys, object.Key)
		}
	}
	s.runLocked(func() {
		c.recordedPoints = points
		for _, r := range s.replicas {
			r.applyRecordedPoint()
		}
	})
	return nil
}

func (c *commitRecorder) capturePoints() commitPoints {
	points := commitPoints{}
	for group, r := range c.session.replicas {
		if r.appliedTerm == r.term && !r.restart.isExcludedFromRaft() {
			points[group] = commitPoint{logPosition{r.appliedTerm, r.appliedIndex}, r.config}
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
	data := wire.Marshal(commitRecord{Version: commitRecordVersion, Points: c.ownPoints})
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
	// The next upload repeats a failed deletion.
	c.supersededKeys = slices.DeleteFunc(c.supersededKeys, func(key string) bool { return store.DeleteObject(ctx, key) == nil })
	return nil
}

// getRecordedEntry returns the last entry that the records showed as committed when this session read them, or zero.
func (r *Replica) getRecordedEntry() logPosition {
	return r.session.recorder.recordedPoints[r.group].Entry
}

// awaitsCommitRecords reports whether the replica must not be confirmed yet. A failed read ends the wait, so that a cluster
// resumes without the object store, unless a voter is empty: its disk may have been the only path to the current members.
func (r *Replica) awaitsCommitRecords() bool {
	recorder, round := &r.session.recorder, r.restart.round
	isEmptyVoter := func(m member) bool {
		answer, hasAnswered := round.answers[m.Name]
		return hasAnswered && !m.IsLearner && answer.getNewestConfig().getVersion() == 0
	}
	return recorder.recordedPoints == nil && (!recorder.hasReadFailed || round != nil && slices.ContainsFunc(round.config.Members, isEmptyVoter))
}

// checkRecordedEntry updates isRecordedEntryLost from the answers of a complete round.
func (r *Replica) checkRecordedEntry(answers map[string]replicaSummary) {
	lastEntry := r.getLastEntry()
	for _, answer := range answers {
		lastEntry = selectLaterPosition(lastEntry, answer.LastEntry)
	}
	r.restart.isRecordedEntryLost = lastEntry.compareTo(r.getRecordedEntry()) < 0 || r.contradictsRecordedEntry()
}

// contradictsRecordedEntry reports whether the replica's log has continued without the recorded entry.
func (r *Replica) contradictsRecordedEntry() bool {
	recorded, last := r.getRecordedEntry(), r.getLastEntry()
	term := r.log.getTerm(recorded.Index)
	lacksEntry := last.Index < recorded.Index || term != 0 && term != recorded.Term
	return lacksEntry && (last.Term > recorded.Term || r.commitIndex >= recorded.Index)
}

func (r *Replica) applyRecordedPoint() {
	s := r.session
	s.poller.learnConfig(r.group, s.recorder.recordedPoints[r.group].Config)
	switch {
	case !r.contradictsRecordedEntry():
	case r.restart.isExcludedFromRaft():
		r.restart.isDiverged, r.restart.isRecordedEntryLost = true, true
	default: // The replica was confirmed while the object store was unreachable. The next start excludes it.
		s.fail(errcode.Errorf(errcode.Internal, "group=%d has last_entry=%+v without the committed entry=%+v: %s",
			r.group, r.getLastEntry(), r.getRecordedEntry(), rollbackRemedy))
	}
}

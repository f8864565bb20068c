package rollback

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// MaxUploadsPerKey moves a record to a new key, because a versioned bucket keeps every version until a deletion.
const MaxUploadsPerKey = 120

// minKeyAge lets a start read the listed records of many nodes that upload continuously.
const minKeyAge = MaxUploadsPerKey * UploadInterval / 2

// ownRecord is the record that a node uploads.
type ownRecord struct {
	nodeName string
	history  statemachine.HistoryNumber
	// id is 0 until the first upload in history.
	id             uint64
	points         Points
	needsUpload    bool
	supersededKeys []string
	// recordObject receives the next upload. Once isRateLimited, it alternates with otherObject, so that each key is
	// written less than once per second. Readers merge all objects of a node.
	recordObject
	otherObject   recordObject
	isRateLimited atomic.Bool
}

type recordObject struct {
	key         string
	tag         objectstore.ETag
	uploadCount int // to key
	keyTime     time.Time
}

// newOwnRecord merges the node's stored records, so that a rolled-back disk does not erase the evidence.
func newOwnRecord(nodeName string, listing *Listing) *ownRecord {
	own := &ownRecord{nodeName: nodeName, history: listing.History, points: Points{}}
	for _, record := range slices.Concat(listing.Records, listing.voidRecords) {
		if record.NodeName == nodeName {
			own.points.mergePoints(record.Points)
			own.id, own.supersededKeys = cmp.Or(own.id, record.id), append(own.supersededKeys, record.key)
		}
	}
	return own
}

func (o *ownRecord) addPoints(points Points) {
	isChanged := o.points.mergePoints(points)
	o.needsUpload = o.needsUpload || isChanged
}

// uploadPoints is conditional, so that a delayed upload cannot replace a later one.
func (o *ownRecord) uploadPoints(ctx context.Context, store objectstore.Store) error {
	if o.key == "" || o.uploadCount >= MaxUploadsPerKey && time.Since(o.keyTime) >= minKeyAge {
		if o.key != "" {
			o.supersededKeys = append(o.supersededKeys, o.key)
		}
		o.key, o.tag, o.uploadCount, o.keyTime = generateRecordKey(o.nodeName, o.history), "", 0, time.Now()
	}
	o.id, ctx = cmp.Or(o.id, rand.Uint64()), objectstore.ObserveRateLimit(ctx, &o.isRateLimited)
	data := encodeRecord(o.id, o.points)
	tag, err := store.PutObjectIfMatch(ctx, o.key, data, o.tag)
	if errcode.GetCode(err) == errcode.Fenced { // The reply to an earlier upload was lost, or the record was deleted.
		_, tag, err = store.GetObjectWithETag(ctx, o.key)
		if err == nil || errcode.GetCode(err) == errcode.NotFound {
			tag, err = store.PutObjectIfMatch(ctx, o.key, data, tag)
		}
	}
	if err == nil {
		o.tag, o.needsUpload, o.uploadCount = tag, false, o.uploadCount+1
		if o.isRateLimited.Load() {
			o.recordObject, o.otherObject = o.otherObject, o.recordObject
		}
	}
	return err
}

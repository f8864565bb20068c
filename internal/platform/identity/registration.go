package identity

// A copy of a log directory has the right cluster ID and name, and may have other credentials or another
// network. Only the bucket prefix connects it with its original, so the two detect each other there:
//
//  1. A starting process writes its random ID to the node's registration.
//  2. Every process reads the registration once per pollInterval. If it finds another ID, it writes its own
//     again, and names the other as rejected. The rejected process fails.
//  3. A process whose location differs from the registered one waits for that before it starts.
//
// Every write is conditional, so a delayed one of an ended process has no effect. Nothing waits for a
// registration while the object store is down.

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	pollInterval = time.Second
	// rejectionTimeout covers two polls of a running process.
	rejectionTimeout = 2*pollInterval + pollInterval/2
)

// processRecord is the content of a registration.
type processRecord struct {
	ProcessID         string `json:"process_id"`
	Location          string `json:"location"`
	RejectedProcessID string `json:"rejected_process_id,omitempty"`
}

// Registration keeps two processes with one log node's name off one bucket prefix.
type Registration struct {
	store *GuardedStore
	own   processRecord
	// isWritten belongs to the goroutine of RunRegistration.
	isWritten bool
	// moved is closed if the previous process had another location, and accepted once this one may start.
	moved, accepted chan struct{}
}

// NewRegistration returns the registration of the log node that uses store.
func NewRegistration(store *GuardedStore) *Registration {
	hostname, _ := os.Hostname() // The address and the directory remain.
	location := fmt.Sprintf("host=%s address=%s directory=%s", hostname, store.config.Address, store.config.Directory)
	return &Registration{store: store, own: processRecord{ProcessID: rand.Text(), Location: location}, moved: make(chan struct{}), accepted: make(chan struct{})}
}

// RunRegistration returns ErrRefused if an earlier process of this node is running, and otherwise ends with ctx.
func (r *Registration) RunRegistration(ctx context.Context) error {
	acceptProcess := sync.OnceFunc(func() { close(r.accepted) })
	for isFirstPoll := true; ; isFirstPoll = false {
		var previous processRecord
		err := retryCheck(ctx, r.store.config.Logger, "waiting for the object store", isRefusal, func() (err error) {
			previous, err = r.updateRecord(ctx)
			return err
		})
		if err != nil {
			return err
		}
		delay := pollInterval
		if isFirstPoll && previous.Location != "" && previous.Location != r.own.Location {
			close(r.moved)
			delay = rejectionTimeout
		} else {
			acceptProcess()
		}
		if !clock.SleepFor(ctx, delay) {
			return ctx.Err()
		}
	}
}

// updateRecord writes this process's ID unless the registration has it, and returns what it has read.
func (r *Registration) updateRecord(ctx context.Context) (stored processRecord, _ error) {
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	config := r.store.config
	key := registrationKeyPrefix + config.NodeName
	data, tag, err := r.store.GetObjectWithETag(ctx, key)
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return stored, err
	}
	_ = wire.DecodeDocument(data, formatVersion, &stored) // A missing or damaged record is replaced.
	switch r.own.ProcessID {
	case stored.ProcessID:
		r.isWritten = true
		return stored, nil
	case stored.RejectedProcessID:
		return stored, createRefusal("node=%s is already running on this bucket prefix at %s, so --name is a duplicate or --data-dir=%s is a copy; use 'logvec restore' to copy a cluster",
			config.NodeName, stored.Location, config.Directory)
	}
	current := r.own
	if r.isWritten {
		current.RejectedProcessID = stored.ProcessID
	}
	if data, err = wire.EncodeDocument(formatVersion, current); err == nil {
		_, err = r.store.PutObjectIfMatch(ctx, key, data, tag)
	}
	r.isWritten = r.isWritten || err == nil
	return stored, err
}

// WaitUntilAccepted also returns nil when the object store is slow.
func (r *Registration) WaitUntilAccepted(ctx context.Context) error {
	timer := time.NewTimer(startCheckTimeout)
	defer timer.Stop()
	for moved := r.moved; ; moved = nil {
		select {
		case <-moved:
			timer.Reset(rejectionTimeout + startCheckTimeout)
			continue
		case <-r.accepted:
		case <-timer.C:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
}

package identity

// A copy of a log directory has the right cluster ID and name, and may have other credentials or another
// network. Only the bucket prefix connects it with its original, so the two detect each other there:
//
//  1. A starting process writes its random ID to the node's registration, unless its node answers at the registered address.
//  2. Every process reads the registration once per pollInterval. If it finds another ID, it writes its own
//     again, and names the other as rejected. The rejected process fails.
//  3. A process is confirmed after confirmationPollCount reads of its own ID. Only then may it write other objects.
//  4. A process starts unconfirmed only at the location that its directory has recorded, so that a restart
//     needs no object store. A rejection erases that location.
//  5. A confirmation increments the registration's generation. A process that reads a higher generation than its
//     own was replaced while it was paused or cut off, and fails instead of rejecting its successor.
//
// Every write is conditional, so a delayed one of an ended process has no effect.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	pollInterval = time.Second
	// A running process rejects another within one pollInterval and three requests. The confirmation counts
	// requests, so that it also takes longer than that on a slow store.
	confirmationPollCount, confirmationPollInterval = 5, pollInterval / 2
	// outageRecoveryDelay covers the stalled request of a running process at the end of an outage.
	outageRecoveryDelay = 7 * time.Second

	// rejectedLocation differs from the location of every process.
	rejectedLocation = "rejected"
)

// processRecord is the content of a registration.
type processRecord struct {
	ProcessID         string `json:"process_id"`
	Location          string `json:"location"`
	RejectedProcessID string `json:"rejected_process_id,omitempty"`
	// Generation counts the confirmed processes. Release e462288 writes none.
	Generation uint64 `json:"generation,omitempty"`
}

func (p processRecord) getAddress() string {
	_, suffix, _ := strings.Cut(p.Location, " address=")
	address, _, _ := strings.Cut(suffix, " ")
	return address
}

// readProcessRecord returns a zero record for a missing or damaged registration.
func readProcessRecord(ctx context.Context, store objectstore.Store, nodeName string) (stored processRecord, _ objectstore.ETag, _ error) {
	data, tag, err := store.GetObjectWithETag(ctx, registrationKeyPrefix+nodeName)
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return stored, "", err
	}
	_ = wire.DecodeDocument(data, formatVersion, &stored)
	return stored, tag, nil
}

// Registration keeps two processes with one log node's name off one bucket prefix.
type Registration struct {
	store *GuardedStore
	// network reaches only this cluster.
	network rpc.Network
	own     processRecord
	// mayStartUnconfirmed is set while the directory has this process's location, and no registration has shown another.
	mayStartUnconfirmed atomic.Bool
	isLogOpen           atomic.Bool
	// accepted is closed once this process may start, and confirmed once no earlier one can be running.
	accepted, confirmed chan struct{}

	// The remaining fields belong to the goroutine of RunRegistration.
	directory directoryRecord
	// predecessor is the first registration that this process has read, or nil. A later read may return its own write.
	predecessor *processRecord
	isWritten   bool
}

// NewRegistration returns the registration of the log node that uses store. It follows IdentifyLogNode.
func NewRegistration(store *GuardedStore, network rpc.Network) (*Registration, error) {
	hostname, _ := os.Hostname() // The address and the directory remain.
	location := fmt.Sprintf("host=%s address=%s directory=%s", hostname, store.config.Address, store.config.Directory)
	directory, _, err := store.config.readDirectoryRecord(logFileName)
	if err != nil {
		return nil, err
	}
	r := &Registration{
		store: store, network: network, own: processRecord{ProcessID: rand.Text(), Location: location}, directory: directory,
		accepted: make(chan struct{}), confirmed: make(chan struct{}),
	}
	r.mayStartUnconfirmed.Store(directory.Location == location)
	return r, nil
}

// RegisterHandlers makes the node answer for its cluster. It is called once the log has opened under the node's name.
func (r *Registration) RegisterHandlers(server *rpc.Server) {
	r.isLogOpen.Store(true)
	RegisterHandler(server, r.store.id, r.own.ProcessID)
	r.store.RegisterNonceHandler(server)
}

// RunRegistration returns ErrRefused if an earlier process of this node is running, and otherwise ends with ctx.
func (r *Registration) RunRegistration(ctx context.Context) error {
	acceptProcess, confirmProcess := sync.OnceFunc(func() { close(r.accepted) }), sync.OnceFunc(func() { close(r.confirmed) })
	var earliestConfirmationTime time.Time
	for pollCount := 0; ; pollCount++ {
		startTime := time.Now()
		err := retryCheck(ctx, r.store.config.Logger, "waiting for the object store", isRefusal, func() error {
			return r.updateRecord(ctx, func() bool {
				isFirstDelay := earliestConfirmationTime.IsZero() && time.Since(startTime) > pollInterval
				return pollCount >= confirmationPollCount && startTime.After(earliestConfirmationTime) && !isFirstDelay
			})
		})
		if err != nil {
			if isRefusal(err) && r.directory.Location == r.own.Location {
				r.recordLocation(rejectedLocation)
			}
			return err
		}
		if earliestConfirmationTime.IsZero() && time.Since(startTime) > pollInterval {
			earliestConfirmationTime = time.Now().Add(outageRecoveryDelay)
		}
		delay := confirmationPollInterval
		if r.predecessor.ProcessID == "" || r.own.Generation > r.predecessor.Generation {
			r.recordLocation(r.own.Location)
			acceptProcess()
			confirmProcess()
			delay = pollInterval
		} else if r.predecessor.Location == r.own.Location && cmp.Or(r.directory.Location, r.own.Location) == r.own.Location {
			acceptProcess()
		}
		if !clock.SleepFor(ctx, delay) {
			return ctx.Err()
		}
	}
}

// recordLocation updates the identity file. A full disk must not delay the polls, so the next one repeats a failed write.
func (r *Registration) recordLocation(location string) {
	config, record := r.store.config, r.directory
	if record.Location = location; r.isLogOpen.Load() {
		record.NodeName = config.NodeName
	}
	if record != r.directory && config.writeDirectoryRecord(logFileName, record) == nil {
		r.directory = record
	}
}

// updateRecord writes this process's ID unless the registration has it. If it has, and mayConfirm returns true, it writes the confirmation.
func (r *Registration) updateRecord(ctx context.Context, mayConfirm func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	config := r.store.config
	stored, tag, err := readProcessRecord(ctx, r.store, config.NodeName)
	if err != nil {
		return err
	}
	// The predecessor's confirmation may arrive between the first read and the first write.
	if r.predecessor == nil || !r.isWritten && stored.ProcessID == r.predecessor.ProcessID {
		r.recordPredecessor(stored)
	}
	if stored.ProcessID == r.own.ProcessID {
		r.isWritten, r.own.Generation = true, max(r.own.Generation, stored.Generation) // The reply to the confirmation may have been lost.
		if isClosed(r.confirmed) || stored.Generation > r.predecessor.Generation || !mayConfirm() {
			return nil
		}
		stored.Generation++
		return r.writeRecord(ctx, stored, tag)
	}
	if r.mustYieldTo(ctx, stored) {
		return createRefusal("node=%s is already running on this bucket prefix at %s, so --name is a duplicate or --data-dir=%s is a copy; use 'logvec restore' to copy a cluster",
			config.NodeName, stored.Location, config.Directory)
	}
	current := r.own
	if r.isWritten {
		current.RejectedProcessID = stored.ProcessID
	}
	return r.writeRecord(ctx, current, tag)
}

func (r *Registration) writeRecord(ctx context.Context, record processRecord, tag objectstore.ETag) error {
	config := r.store.config
	data, err := wire.EncodeDocument(formatVersion, record)
	if err == nil {
		_, err = config.Store.PutObjectIfMatch(ctx, registrationKeyPrefix+config.NodeName, data, tag)
	}
	if err == nil {
		r.isWritten, r.own.Generation = true, record.Generation
	}
	return err
}

func (r *Registration) recordPredecessor(stored processRecord) {
	r.predecessor, r.own.Generation = &stored, stored.Generation
	if stored.Location != "" && stored.Location != r.own.Location {
		r.mayStartUnconfirmed.Store(false)
	}
	// Otherwise the next process in this directory would take this one's registration for the node's last location.
	if r.directory.Location == "" {
		r.recordLocation(stored.Location)
	}
}

// mustYieldTo reports whether the other process in stored has precedence over this one.
func (r *Registration) mustYieldTo(ctx context.Context, stored processRecord) bool {
	switch {
	case stored.RejectedProcessID == r.own.ProcessID || stored.Generation > r.own.Generation:
		return true
	case stored.ProcessID == "" || isClosed(r.confirmed):
		return false
	case r.isWritten:
		// A third process may have replaced this one's record, or the rejection of it.
		return stored.ProcessID == r.predecessor.ProcessID || r.directory.Location != r.own.Location
	}
	return r.isRunningAt(ctx, stored.Location)
}

// isRunningAt reports whether another process with this node's name and cluster ID answers at location. One that
// cannot reach the object store, or uses another copy of the bucket, writes no rejection.
func (r *Registration) isRunningAt(ctx context.Context, location string) bool {
	if location == r.own.Location {
		return false
	}
	target := rpc.FormatTarget(r.store.config.NodeName, processRecord{Location: location}.getAddress())
	reply := requestRecords(ctx, r.network, []string{target}, nil)[0]
	return reply.ClusterID == r.store.id && reply.ProcessID != r.own.ProcessID
}

// WaitUntilAccepted returns nil once the node may join Raft. Only a node at its recorded location may do so without the object store.
func (r *Registration) WaitUntilAccepted(ctx context.Context) error {
	if r.store.IsVerified() {
		select {
		case <-r.accepted:
		case <-time.After(startCheckTimeout):
		case <-ctx.Done():
		}
	}
	if r.mayStartUnconfirmed.Load() {
		return ctx.Err()
	}
	return cmp.Or(waitUntilClosed(ctx, r.accepted), waitUntilClosed(ctx, r.store.compared))
}

// AuthorizeWrites is GuardedStore.AuthorizeWrites for a log node. listSystemReplicas returns the addresses of the
// system shard's replicas by node name, as far as the node knows them.
func (r *Registration) AuthorizeWrites(ctx context.Context, listSystemReplicas func() map[string]string) error {
	err := r.store.compareBuckets(ctx, r.network, listSystemReplicas)
	if err == nil {
		err = waitUntilClosed(ctx, r.confirmed)
	}
	if err == nil {
		close(r.store.writable)
	}
	return err
}

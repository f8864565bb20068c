package identity

// How a log directory gets its ID, and what a crash leaves behind after each step:
//
//  1. The node stores a candidate ID. The next start uses the same one.
//  2. If no peer and no endpoint has an ID, it writes the candidate to the first endpoint. The next start finds
//     its own candidate there, and the other founders wait for that.
//  3. It writes the records of the other endpoints. The next start adds the missing ones.
//  4. It stores the ID, and reports it to peers from then on.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
)

const (
	// Every release creates stateDirectoryName and the object markerKeyPrefix+NAME before a log node's first Raft message.
	stateDirectoryName = "state"
	markerKeyPrefix    = "nodes/"
	// refusalDelay keeps a refused node answering, so that the other founders reach the same result.
	refusalDelay = 2 * time.Second
)

// IdentifyLogNode returns the ID of a log node's directory. If the directory has one, it needs neither a peer nor
// the object store. Otherwise it waits until both agree on an ID, or until the node may create one.
func IdentifyLogNode(ctx context.Context, config *Config) (ClusterID, error) {
	record, isDamaged, err := config.readDirectoryRecord(logFileName)
	switch {
	case err != nil:
		return "", err
	case record.ClusterID != "" && record.NodeName != "" && record.NodeName != config.NodeName:
		return "", createRefusal("--data-dir=%s belongs to node=%s of cluster_id=%s, but --name=%s; correct the flag, or use an empty directory",
			config.Directory, record.NodeName, record.ClusterID, config.NodeName)
	case record.ClusterID != "":
		return record.ClusterID, nil
	}
	_, err = config.FS.Stat(config.FS.PathJoin(config.Directory, stateDirectoryName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	hasLog := err == nil
	id, err := acquireClusterID(ctx, config, record, isDamaged, hasLog)
	if err != nil {
		return "", err
	}
	if record = (directoryRecord{ClusterID: id}); !hasLog {
		record.NodeName = config.NodeName
	}
	return id, config.writeLogRecord(ctx, record)
}

// acquisition is a log node whose directory has no ID.
type acquisition struct {
	*Config
	// candidateID is empty if the identity file is damaged. Such a node creates no ID.
	candidateID ClusterID
	// isUpgrade is set if the directory has the state of a release without IDs.
	isUpgrade bool
	// server is nil until the peers need this node's answer.
	server *rpc.Server
}

func acquireClusterID(ctx context.Context, config *Config, record directoryRecord, isDamaged, hasLog bool) (id ClusterID, err error) {
	a := &acquisition{Config: config, candidateID: record.CandidateID, isUpgrade: hasLog && !isDamaged}
	if a.candidateID == "" && !isDamaged {
		a.candidateID = ClusterID(rand.Text())
		if err := config.writeLogRecord(ctx, directoryRecord{CandidateID: a.candidateID}); err != nil {
			return "", err
		}
	}
	isFinal := func(err error) bool { return isPermanentError(err) || errors.Is(err, errListen) }
	err = retryCheck(ctx, config.Logger, "waiting for the cluster ID", isFinal, func() (err error) {
		id, err = a.resolveClusterID(ctx)
		return err
	})
	if a.server != nil {
		if err != nil {
			clock.SleepFor(ctx, refusalDelay)
		}
		a.server.Close()
	}
	return id, err
}

var errListen = errors.New("cannot listen")

func (a *acquisition) startServer() error {
	listener, err := a.Network.Listen(a.ListenAddress)
	if err != nil {
		return fmt.Errorf("%w on address=%s: %w", errListen, a.ListenAddress, err)
	}
	a.server = rpc.NewServer()
	// A client that takes this address for a shard's leader would return an error reply to its caller.
	a.server.DisconnectOnUnknownMethod()
	registerRecord(a.server, directoryRecord{CandidateID: a.candidateID, NodeName: a.NodeName})
	a.server.Serve(listener)
	return nil
}

// resolveClusterID is one attempt. The records are written before any peer's ID and any marker, so it reads them last.
func (a *acquisition) resolveClusterID(ctx context.Context) (ClusterID, error) {
	replies := requestRecords(ctx, a.Network, a.listPeerAddresses(), nil)
	if a.server == nil && replies.selectClusterID("") == "" {
		if err := a.startServer(); err != nil {
			return "", err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	hasMarkers, err := hasKeyWithPrefix(ctx, a.Store, markerKeyPrefix)
	if err != nil {
		return "", err
	}
	records, err := readPrefixRecords(ctx, a.Store)
	if err != nil {
		return "", err
	}
	id := replies.selectClusterID(records[0].ClusterID)
	if id == "" {
		if id, err = a.adoptUpgradedID(ctx, records); err != nil {
			return "", err
		}
	}
	if id == "" {
		if id, err = a.candidateID, a.createRecords(ctx, replies, records, hasMarkers); err != nil {
			return "", err
		}
	}
	if err := compareRecords(records, id); err != nil {
		return "", err
	}
	if a.isUpgrade && !records[0].IsUpgraded {
		return "", createRefusal("--data-dir=%s has a log without a cluster ID, so it does not belong to cluster_id=%s; correct the flag, or use an empty directory", a.Directory, id)
	}
	if err := a.checkFounder(ctx); err != nil {
		return "", err
	}
	return id, checkWrites(ctx, a.Store)
}

// adoptUpgradedID returns the ID that another node has given the prefix in this upgrade, or an empty one. That node
// may be in no list of peers, or may have lost its disk. The evidence is that of checkClaim, and that no upgraded
// node with this name has run at another address, as it would have in another cluster. Only a directory with a log adopts it.
func (a *acquisition) adoptUpgradedID(ctx context.Context, records []prefixRecord) (ClusterID, error) {
	if isComplete := compareRecords(records, records[0].ClusterID) == nil; !isComplete || !records[0].IsUpgraded || !a.isUpgrade {
		return "", nil
	}
	registered, _, err := readProcessRecord(ctx, a.Store, a.NodeName)
	if err != nil || registered.ProcessID != "" && registered.getAddress() != a.Address {
		return "", err
	}
	return records[0].ClusterID, a.checkClaim(ctx, nil)
}

// createRecords gives the prefix this node's candidate, and updates records. No reply has a cluster ID.
func (a *acquisition) createRecords(ctx context.Context, replies peerReplies, records []prefixRecord, hasMarkers bool) error {
	owner := records[max(0, slices.IndexFunc(records, func(record prefixRecord) bool { return record.ClusterID != "" }))].ClusterID
	switch {
	case owner == "" && hasMarkers && !a.isUpgrade:
		return a.createOwnershipError("a cluster of an earlier release", replies)
	case owner == "":
		if err := a.checkClaim(ctx, replies); err != nil {
			return err
		}
		records[0] = prefixRecord{ClusterID: a.candidateID, EndpointCount: len(records), IsUpgraded: a.isUpgrade}
		if err := claimPrefix(ctx, a.Store, records[0]); err != nil {
			return err
		}
	case owner == a.candidateID:
	case slices.ContainsFunc(replies, func(reply peerReply) bool { return reply.CandidateID == owner }):
		// If the store is unsuitable, that node exits without completing.
		if compareRecords(records, owner) == nil {
			if err := checkWrites(ctx, a.Store); err != nil {
				return err
			}
		}
		return fmt.Errorf("another log node is creating cluster_id=%s", owner)
	default:
		return a.createOwnershipError("cluster_id="+string(owner), replies)
	}
	return completeClaim(ctx, a.Store, records)
}

// createOwnershipError is a refusal once every log node has answered. Until then this may be a member that lost its disk.
func (a *acquisition) createOwnershipError(owner string, replies peerReplies) error {
	message := fmt.Sprintf("the bucket prefix belongs to %s, and neither --data-dir=%s nor any of the log nodes %s identifies as a member of it; "+
		"a new cluster needs its own --s3-bucket or --s3-prefix, and one that has lost all log disks needs 'logvec restore'", owner, a.Directory, replies)
	// A founder's address may reach this node or a third one (I13).
	answeredNames := map[string]bool{a.NodeName: true}
	for _, reply := range replies {
		if reply.err != nil {
			return errors.New(message)
		}
		answeredNames[reply.NodeName] = true
	}
	if !a.IsFounder || len(answeredNames) <= len(a.Founders) {
		return errors.New(message)
	}
	return createRefusal("%s", message)
}

// checkClaim requires evidence that a prefix without an ID is this cluster's.
func (a *acquisition) checkClaim(ctx context.Context, replies peerReplies) error {
	if a.isUpgrade {
		_, err := a.Store.GetObject(ctx, markerKeyPrefix+a.NodeName)
		if errcode.GetCode(err) == errcode.NotFound {
			return createRefusal("--data-dir=%s has a log, but the bucket prefix lacks key=%s; correct --name, --s3-endpoints, --s3-bucket and --s3-prefix",
				a.Directory, markerKeyPrefix+a.NodeName)
		}
		return err
	}
	// The prefix would keep a wrong number of endpoints, and refuse the corrected start.
	if a.IsFounder {
		if err := a.compareRestore(ctx); err != nil {
			return err
		}
	}
	// A minority may consist of members that have lost their disks, and have a wrong prefix.
	newFounders := map[string]bool{a.NodeName: true}
	for _, reply := range replies {
		if reply.CandidateID != "" && slices.Contains(a.Founders, reply.address) {
			newFounders[reply.NodeName] = true
		}
	}
	if !a.IsFounder || a.candidateID == "" || 2*len(newFounders) <= len(a.Founders)+1 {
		return fmt.Errorf("the bucket prefix has no cluster ID, and only a majority of new founding nodes creates one: %s", replies)
	}
	return nil
}

package identity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// methodIdentify returns the directoryRecord of a log node, as CBOR.
const methodIdentify rpc.Method = 0x0600

const peerTimeout = time.Second

// RegisterHandler makes a log node report id and processID.
func RegisterHandler(server *rpc.Server, id ClusterID, processID string) {
	registerRecord(server, directoryRecord{ClusterID: id, ProcessID: processID})
}

func registerRecord(server *rpc.Server, record directoryRecord) {
	reply := wire.Marshal(record)
	server.Handle(methodIdentify, func(call *rpc.ServerCall) { call.Reply(nil, reply) })
}

// peerReply has a zero record if err is set.
type peerReply struct {
	directoryRecord
	address string
	err     error
}

type peerReplies []peerReply

// listPeerAddresses returns each configured log node and each of otherAddresses once, except this node.
func (c *Config) listPeerAddresses(otherAddresses ...string) []string {
	addresses := slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Founders, c.Seeds, otherAddresses))))
	return slices.DeleteFunc(addresses, func(address string) bool { return address == c.Address })
}

// requestRecords asks all addresses concurrently. It cancels the remaining calls once isSufficient, unless nil, accepts a record.
func requestRecords(ctx context.Context, network rpc.Network, addresses []string, isSufficient func(directoryRecord) bool) peerReplies {
	client := rpc.NewClient(network, rpc.ClientOptions{})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	replies := make(peerReplies, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() {
			var record directoryRecord
			body, err := client.Call(ctx, address, methodIdentify)
			if err == nil {
				err = wire.Unmarshal(body, &record)
			}
			if replies[index] = (peerReply{record, address, err}); isSufficient != nil && isSufficient(record) {
				cancel()
			}
		})
	}
	calls.Wait()
	return replies
}

// selectClusterID returns preferredID if a peer has it, or else any peer's ID, or else an empty one.
func (r peerReplies) selectClusterID(preferredID ClusterID) (id ClusterID) {
	for _, reply := range r {
		if reply.ClusterID != "" && (id == "" || reply.ClusterID == preferredID) {
			id = reply.ClusterID
		}
	}
	return id
}

func (r peerReplies) String() string {
	descriptions := make([]string, len(r))
	for index, reply := range r {
		descriptions[index] = "address=" + reply.address + " " + reply.describeOutcome()
	}
	return "[" + strings.Join(descriptions, "; ") + "]"
}

func (r peerReply) describeOutcome() string {
	switch {
	case r.ClusterID != "":
		return "has cluster_id=" + string(r.ClusterID)
	case r.err == nil:
		return "has no cluster ID"
	// crypto/tls does not export the type of an alert that the peer has sent.
	case strings.Contains(r.err.Error(), "tls: "):
		return fmt.Sprintf("failed the TLS handshake, so its --credentials-dir differs from this one: %v", r.err)
	case r.lacksMethod():
		return "is not a log node, or runs release 49a45f1; to upgrade that, stop all nodes and then start them with this release"
	}
	return fmt.Sprintf("is unreachable: %v", r.err)
}

// lacksMethod reports whether the peer has answered with an error, which the handler of methodIdentify never does.
func (r peerReply) lacksMethod() bool {
	return errcode.GetCode(r.err) == errcode.Unavailable && !errors.Is(r.err, rpc.ErrNotSent) && !errors.Is(r.err, rpc.ErrNoReply)
}

// DescribePeers returns the cluster ID of each address, or why it has none, for an error message.
func DescribePeers(ctx context.Context, network rpc.Network, addresses []string) string {
	return requestRecords(ctx, network, addresses, nil).String()
}

func requestClusterID(ctx context.Context, network rpc.Network, seeds []string) (ClusterID, error) {
	replies := requestRecords(ctx, network, seeds, func(record directoryRecord) bool { return record.ClusterID != "" })
	if id := replies.selectClusterID(""); id != "" {
		return id, nil
	}
	return "", fmt.Errorf("no seed has reported the cluster ID: %s", replies)
}

// WaitForClusterID returns the ID of the cluster at config.Seeds. It needs one log node, and no quorum.
func WaitForClusterID(ctx context.Context, config *Config) (id ClusterID, err error) {
	err = retryCheck(ctx, config.Logger, "waiting for a log node", isPermanentError, func() (err error) {
		id, err = requestClusterID(ctx, config.Network, config.Seeds)
		return err
	})
	return id, err
}

// CheckClusterPrefix requires that store is the prefix of the cluster at seeds. It does not retry.
func CheckClusterPrefix(ctx context.Context, network rpc.Network, seeds []string, store objectstore.Store) error {
	id, err := requestClusterID(ctx, network, seeds)
	if err != nil {
		return err
	}
	_, err = checkPrefix(ctx, store, id)
	return err
}

// ReportPeers logs the configured log nodes that do not answer with id, until isReady returns true or ctx ends.
func ReportPeers(ctx context.Context, config *Config, id ClusterID, isReady func() bool) {
	for clock.SleepFor(ctx, reportInterval) && !isReady() {
		replies := requestRecords(ctx, config.Network, config.listPeerAddresses(), nil)
		replies = slices.DeleteFunc(replies, func(reply peerReply) bool { return reply.ClusterID == id })
		if len(replies) > 0 && ctx.Err() == nil {
			config.Logger.Warn("this node is not ready, and some log nodes do not answer for its cluster", "cluster_id", id, "log_nodes", replies.String())
		}
	}
}

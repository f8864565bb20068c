package identity

// A replica of the bucket has every static object of the prefix. A writer therefore creates an object with a random
// key, and asks the log nodes to read it. A log node that may write decides. After a restart of the whole cluster
// there is none, and the bucket is the one that a majority of the system shard's replicas share.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// methodFindNonce takes a nonce, and returns a nonceReply as CBOR.
const methodFindNonce rpc.Method = 0x0601

type nonceReply struct {
	NodeName string
	// IsFound is set if every endpoint of the node has the nonce.
	IsFound    bool
	IsWritable bool

	address string
	err     error
}

// RegisterNonceHandler makes the node read the nonces of others.
func (g *GuardedStore) RegisterNonceHandler(server *rpc.Server) {
	server.HandleBlocking(methodFindNonce, g.handleFindNonce)
}

func (g *GuardedStore) handleFindNonce(ctx context.Context, nonce []byte) ([]byte, error) {
	err := g.WaitUntilVerified(ctx)
	if err == nil {
		err = visitEndpoints(g.config.Store, func(_ int, endpoint objectstore.Store) error {
			_, err := endpoint.GetObject(ctx, nonceKeyPrefix+string(nonce))
			return err
		})
	}
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		// The caller takes errcode.Unavailable for a release without this method.
		return nil, errcode.Errorf(errcode.UnknownOutcome, "node=%s cannot read the object store: %v", g.config.NodeName, err)
	}
	return wire.Marshal(nonceReply{NodeName: g.config.NodeName, IsFound: err == nil, IsWritable: isClosed(g.writable)}), nil
}

// AuthorizeWrites lets writes pass once a log node that may write has shown that it uses the same bucket. It returns
// ErrRefused if that node uses another one. network reaches only this cluster. The caller runs it once.
func (g *GuardedStore) AuthorizeWrites(ctx context.Context, network rpc.Network) error {
	err := g.compareBuckets(ctx, network, func() map[string]string { return nil })
	if err == nil {
		close(g.writable)
	}
	return err
}

// CheckSharedBucket is AuthorizeWrites for a tool that has passed CheckClusterPrefix.
func CheckSharedBucket(ctx context.Context, network rpc.Network, seeds []string, store objectstore.Store) error {
	ctx, cancel := context.WithTimeout(ctx, 3*storeCheckTimeout)
	defer cancel()
	guard := NewGuardedStore(&Config{Seeds: seeds, Store: store, Logger: slog.New(slog.DiscardHandler)}, "", ReadWrite)
	close(guard.verified)
	return guard.AuthorizeWrites(ctx, network)
}

// compareBuckets repeats requestNonce until that succeeds or returns ErrRefused, or ctx ends.
func (g *GuardedStore) compareBuckets(ctx context.Context, network rpc.Network, listSystemReplicas func() map[string]string) error {
	if err := g.WaitUntilVerified(ctx); err != nil {
		return err
	}
	nonce := rand.Text()
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), startCheckTimeout)
		defer cancel()
		// A nonce that remains has no effect.
		_ = visitEndpoints(g.config.Store, func(_ int, endpoint objectstore.Store) error { return endpoint.DeleteObject(ctx, nonceKeyPrefix+nonce) })
	}()
	err := retryCheck(ctx, g.config.Logger, "waiting for the object store", isRefusal, func() error {
		ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		defer cancel()
		return visitEndpoints(g.config.Store, func(_ int, endpoint objectstore.Store) error {
			return endpoint.PutObject(ctx, nonceKeyPrefix+nonce, []byte(g.config.NodeName))
		})
	})
	if err != nil {
		return err
	}
	recordComparison := sync.OnceFunc(func() { close(g.compared) })
	return retryCheckAfter(ctx, g.config.Logger, reportInterval, "waiting for a log node to confirm the bucket", isRefusal, func() error {
		err := g.requestNonce(ctx, network, nonce, listSystemReplicas())
		if !isRefusal(err) {
			recordComparison()
		}
		return err
	})
}

// requestNonce asks the configured log nodes and systemReplicas concurrently.
func (g *GuardedStore) requestNonce(ctx context.Context, network rpc.Network, nonce string, systemReplicas map[string]string) error {
	client := rpc.NewClient(network, rpc.ClientOptions{})
	defer client.Close()
	var calls sync.WaitGroup
	defer calls.Wait()
	ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
	defer cancel()
	addresses := g.config.listPeerAddresses(slices.Collect(maps.Values(systemReplicas))...)
	replies := make(chan nonceReply, len(addresses))
	for _, address := range addresses {
		calls.Go(func() {
			var reply nonceReply
			body, err := client.Call(ctx, address, methodFindNonce, []byte(nonce))
			if err == nil {
				err = wire.Unmarshal(body, &reply)
			}
			reply.address, reply.err = address, err
			replies <- reply
		})
	}

	remainingReplicas := maps.Clone(systemReplicas)
	delete(remainingReplicas, g.config.NodeName)
	hasMajority := func() bool { return 2*len(remainingReplicas) < len(systemReplicas) }
	var refusal error
	reasons := []error{errors.New("no log node that may write has read this node's nonce")}
	for range addresses {
		if hasMajority() || refusal != nil {
			defer time.AfterFunc(peerTimeout, cancel).Stop() // Bounds the wait for a silent node.
		}
		switch reply := <-replies; {
		case reply.err != nil:
			reasons = append(reasons, reply.err)
		case reply.IsWritable && reply.IsFound:
			return nil
		case reply.IsWritable:
			refusal = createRefusal("log node=%s does not see the objects that this process writes, so one of them uses a copy of the bucket; %s", reply.NodeName, storeRemedy)
		case reply.IsFound:
			delete(remainingReplicas, reply.NodeName)
		default:
			reasons = append(reasons, fmt.Errorf("node=%s uses another copy of the bucket", reply.NodeName))
		}
	}
	if refusal != nil || hasMajority() {
		return refusal
	}
	return errors.Join(reasons...)
}

package identity

// The ALPN protocol of a connection is logvec/CLUSTER_ID, or logvec/CLUSTER_ID/SCOPE if the client has a scope.
// The scope separates the copies of a `logvec up` directory, whose IDs, credentials and stored addresses are equal.

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// clusterNetwork listens with the embedded network.
type clusterNetwork struct {
	rpc.Network
	client rpc.Network
}

func (n clusterNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return n.client.Dial(ctx, address)
}

// NewClusterNetwork returns a network whose TLS handshakes fail if both sides have different cluster IDs or different
// scopes. scope may be empty. A tool, a starting node and a release without IDs can still connect to its listeners.
// With seeds and an empty scope, the listeners accept only the scope of the seeds, which is recorded in directory unless that is empty.
func NewClusterNetwork(config *tls.Config, id ClusterID, scope, directory string, seeds ...string) rpc.Network {
	protocol := "logvec/" + string(id)
	client, server := config.Clone(), config.Clone()
	client.NextProtos, server.NextProtos = []string{protocol}, []string{protocol}
	if scope == "" {
		inherited := &inheritedScope{config: config, seeds: seeds, directory: directory, recordedProtocol: readScopeRecord(directory, seeds)}
		server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			if len(hello.SupportedProtos) == 0 || !strings.HasPrefix(hello.SupportedProtos[0], protocol+"/") || !inherited.acceptClient(hello) {
				return server, nil
			}
			scoped := config.Clone()
			scoped.NextProtos = hello.SupportedProtos[:1]
			return scoped, nil
		}
	} else {
		client.NextProtos = []string{protocol + "/" + scope}
		server.NextProtos = append(server.NextProtos, client.NextProtos...)
		client.VerifyConnection = requireProtocol
	}
	return clusterNetwork{rpc.NewTLSNetwork(server), rpc.NewTLSNetwork(client)}
}

func requireProtocol(state tls.ConnectionState) error {
	if state.NegotiatedProtocol == "" {
		return errors.New("the peer has no cluster ID")
	}
	return nil
}

// probeProtocol follows the scoped protocol in a probe. The receiver starts no probe of its own, because seeds may form a cycle.
const probeProtocol = "logvec-probe"

// inheritedScope is the scope of a node that was started by hand: the first one with which a handshake with a seed succeeds,
// or has succeeded in an earlier process.
type inheritedScope struct {
	config                      *tls.Config
	seeds                       []string
	directory, recordedProtocol string
	probeMutex                  sync.Mutex
	protocol                    atomic.Pointer[string]
}

// acceptClient reports whether the first protocol of hello has the scope of the seeds.
func (s *inheritedScope) acceptClient(hello *tls.ClientHelloInfo) bool {
	if len(s.seeds) == 0 {
		return true
	}
	if hello.SupportedProtos[0] == s.recordedProtocol {
		s.protocol.CompareAndSwap(nil, &s.recordedProtocol)
	} else if !slices.Contains(hello.SupportedProtos, probeProtocol) {
		s.probeSeeds(hello.Context(), hello.SupportedProtos[0])
	}
	protocol := s.protocol.Load()
	return protocol != nil && *protocol == hello.SupportedProtos[0]
}

func (s *inheritedScope) probeSeeds(ctx context.Context, protocol string) {
	ctx, cancel := context.WithTimeout(ctx, peerTimeout)
	defer cancel()
	s.probeMutex.Lock()
	defer s.probeMutex.Unlock()
	if s.protocol.Load() != nil {
		return
	}
	config := s.config.Clone()
	config.NextProtos, config.VerifyConnection = []string{protocol, probeProtocol}, requireProtocol
	var probes sync.WaitGroup
	for _, seed := range s.seeds {
		probes.Go(func() {
			if connection, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", seed); err == nil {
				s.protocol.CompareAndSwap(nil, &protocol)
				cancel()
				_ = connection.Close()
			}
		})
	}
	probes.Wait()
	if s.protocol.Load() == &protocol {
		_ = writeScopeRecord(s.directory, scopeRecord{Seeds: s.seeds, Protocol: protocol}) // After a failure, the next process probes again.
	}
}

// SeedMonitor is a network that explains failed handshakes with the seeds, which its users see only as unreachable nodes.
type SeedMonitor struct {
	rpc.Network
	hasDialed atomic.Bool
}

// Dial implements rpc.Network.
func (m *SeedMonitor) Dial(ctx context.Context, address string) (net.Conn, error) {
	m.hasDialed.Store(true)
	return m.Network.Dial(ctx, address)
}

// ReportForeignSeeds logs the seeds whose cluster ID is not id, until ctx ends. It asks them only after a new connection attempt.
func (m *SeedMonitor) ReportForeignSeeds(ctx context.Context, config *Config, id ClusterID) {
	for clock.SleepFor(ctx, reportInterval) {
		if !m.hasDialed.Swap(false) {
			continue
		}
		replies := slices.DeleteFunc(requestRecords(ctx, config.Network, config.Seeds, nil), func(reply peerReply) bool {
			return reply.ClusterID == "" || reply.ClusterID == id
		})
		if len(replies) > 0 {
			config.Logger.Error("some seeds belong to a restored or re-created cluster; restart this node with that cluster's settings, or correct --seeds",
				"cluster_id", id, "seeds", replies.String())
		}
	}
}

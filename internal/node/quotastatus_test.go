package node_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// protocolNetwork reports protocol as the ALPN protocol of every accepted connection.
type protocolNetwork struct {
	rpc.Network
	protocol string
}

func (n protocolNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	return protocolListener{listener, n.protocol}, err
}

type protocolListener struct {
	net.Listener
	protocol string
}

func (l protocolListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return protocolConnection{connection, l.protocol}, err
}

type protocolConnection struct {
	net.Conn
	protocol string
}

func (c protocolConnection) ConnectionState() tls.ConnectionState {
	return tls.ConnectionState{NegotiatedProtocol: c.protocol}
}

func TestClientWithoutAClusterIDGetsTheEarlierQuotaCode(t *testing.T) {
	for protocol, expectedStatus := range map[string]int{"": http.StatusTooManyRequests, "logvec/A": http.StatusUnprocessableEntity} {
		synctest.Test(t, func(t *testing.T) {
			api := nodetest.Start(t, nodetest.Options{LogNodeCount: 1, QueryNodeCount: 1, ConfigureLog: func(config *node.LogConfig) {
				config.Network = protocolNetwork{config.Network, protocol}
			}}).GetAPI(0)
			api.RequireSuccess(t, http.MethodPut, "/tenants/default_tenant/quota", nodetest.Object{"max_collections": 1}, nil)
			api.GetOrCreateCollection(t, "first")
			if status, err := api.SendRequest(t.Context(), http.MethodPost, nodetest.DefaultCollectionsPath, nodetest.Object{"name": "second"}, nil); status != expectedStatus {
				t.Errorf("protocol=%q: error=%v, expected status=%d", protocol, err, expectedStatus)
			}
		})
	}
}

package identity_test

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/identity"
)

func generateTLSConfig(t *testing.T) *tls.Config {
	directory := filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Generate(directory); err != nil {
		t.Fatal(err)
	}
	config, err := credentials.LoadNodeTLS(directory)
	if err != nil {
		t.Fatal(err)
	}
	return config
}

// startServer serves the cluster ID "A" on network, and returns its address.
func startServer(t *testing.T, network rpc.Network) string {
	listener, err := network.Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer()
	t.Cleanup(server.Close)
	identity.RegisterHandler(server, "A", "process")
	server.Serve(listener)
	return listener.Addr().String()
}

func TestNodeWithoutAScopeAcceptsOnlyTheScopeOfItsSeeds(t *testing.T) {
	config := generateTLSConfig(t)
	address := startServer(t, identity.NewClusterNetwork(config, "A", "8000", ""))
	// The second node's only seed is the first one, which has no scope of its own.
	for range 2 {
		address = startServer(t, identity.NewClusterNetwork(config, "A", "", "", address))
		canConnect := func(scope string) bool {
			return strings.Contains(identity.DescribePeers(t.Context(), identity.NewClusterNetwork(config, "A", scope, ""), []string{address}), "has cluster_id=A")
		}
		for _, scope := range []string{"9000", "8000", "9000", ""} {
			isExpected, isConnected := scope != "9000", canConnect(scope)
			// A probe may time out on a busy machine.
			for retryCount := 0; isExpected && !isConnected && retryCount < 10; retryCount++ {
				isConnected = canConnect(scope)
			}
			if isConnected != isExpected {
				t.Errorf("scope=%q: is_connected=%t, expected %t", scope, isConnected, isExpected)
			}
		}
	}
}

func TestClustersWithEqualCredentialsCannotConnect(t *testing.T) {
	config := generateTLSConfig(t)
	address := startServer(t, identity.NewClusterNetwork(config, "A", "", ""))
	for network, expected := range map[rpc.Network]string{
		identity.NewClusterNetwork(config, "A", "", ""):     "has cluster_id=A",
		identity.NewClusterNetwork(config, "A", "8000", ""): "has cluster_id=A",
		identity.NewClusterNetwork(config, "B", "8000", ""): "failed the TLS handshake",
		rpc.NewTLSNetwork(config):                           "has cluster_id=A",
		identity.NewClusterNetwork(config, "B", "", ""):     "failed the TLS handshake",
	} {
		if description := identity.DescribePeers(t.Context(), network, []string{address}); !strings.Contains(description, expected) {
			t.Errorf("description = %s, expected %q", description, expected)
		}
	}
}

func TestRestartedNodeAcceptsTheRecordedScopeWithoutASeed(t *testing.T) {
	config, directory := generateTLSConfig(t), t.TempDir()
	listener, err := identity.NewClusterNetwork(config, "A", "8000", "").Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	seed, seedAddress := rpc.NewServer(), listener.Addr().String()
	seed.Serve(listener)
	checkRestartedNode := func(scope string, isExpected bool, seeds ...string) {
		t.Helper()
		address, isConnected := startServer(t, identity.NewClusterNetwork(config, "A", "", directory, seeds...)), false
		// A probe may time out on a busy machine.
		for attempt := 0; attempt == 0 || isExpected && !isConnected && attempt < 30; attempt++ {
			description := identity.DescribePeers(t.Context(), identity.NewClusterNetwork(config, "A", scope, ""), []string{address})
			isConnected = strings.Contains(description, "has cluster_id=A")
		}
		if isConnected != isExpected {
			t.Errorf("scope=%q seeds=%v: is_connected=%t, expected %t", scope, seeds, isConnected, isExpected)
		}
	}
	otherSeedAddress := startServer(t, identity.NewClusterNetwork(config, "A", "9000", ""))
	checkRestartedNode("8000", true, seedAddress)
	seed.Close()
	checkRestartedNode("9000", false, seedAddress)
	checkRestartedNode("8000", true, seedAddress)
	checkRestartedNode("8000", false, otherSeedAddress)
	checkRestartedNode("9000", true, otherSeedAddress)
}

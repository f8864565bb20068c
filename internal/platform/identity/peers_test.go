package identity_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/identity"
	"github.com/nerola/logvec/internal/platform/rpc"
)

func TestClustersWithEqualCredentialsCannotConnect(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "credentials")
	if err := credentials.Generate(directory); err != nil {
		t.Fatal(err)
	}
	config, err := credentials.LoadNodeTLS(directory)
	if err != nil {
		t.Fatal(err)
	}
	listener, err := identity.NewClusterNetwork(config, "A", "").Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := rpc.NewServer()
	defer server.Close()
	identity.RegisterHandler(server, "A", "process")
	server.Serve(listener)
	for network, expected := range map[rpc.Network]string{
		identity.NewClusterNetwork(config, "A", ""):     "has cluster_id=A",
		identity.NewClusterNetwork(config, "A", "8000"): "has cluster_id=A",
		identity.NewClusterNetwork(config, "B", "8000"): "failed the TLS handshake",
		rpc.NewTLSNetwork(config):                       "has cluster_id=A",
		identity.NewClusterNetwork(config, "B", ""):     "failed the TLS handshake",
	} {
		if description := identity.DescribePeers(t.Context(), network, []string{listener.Addr().String()}); !strings.Contains(description, expected) {
			t.Errorf("description = %s, expected %q", description, expected)
		}
	}
}

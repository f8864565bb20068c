package credentials

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func generateConfig(t *testing.T) (string, *tls.Config) {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	if err := Generate(directory); err != nil {
		t.Fatal(err)
	}
	config, err := LoadNodeTLS(directory)
	if err != nil {
		t.Fatal(err)
	}
	return directory, config
}

// runHandshake returns the server's result.
func runHandshake(serverConfig, clientConfig *tls.Config) error {
	serverEnd, clientEnd := net.Pipe()
	defer func() { _ = serverEnd.Close() }()
	go func() {
		defer func() { _ = clientEnd.Close() }()
		_, _ = io.Copy(io.Discard, tls.Client(clientEnd, clientConfig))
	}()
	return tls.Server(serverEnd, serverConfig).Handshake()
}

func TestServerAcceptsOnlyItsOwnCluster(t *testing.T) {
	_, config := generateConfig(t)
	_, otherCluster := generateConfig(t)
	if err := runHandshake(config, config); err != nil {
		t.Fatal(err)
	}
	for name, certificates := range map[string][]tls.Certificate{"no certificate": nil, "another cluster": otherCluster.Certificates} {
		client := config.Clone()
		client.Certificates = certificates
		if runHandshake(config, client) == nil {
			t.Errorf("server accepted a client with %s", name)
		}
	}
}

func TestOldAndNewCertificatesConnectDuringRotation(t *testing.T) {
	oldDirectory, _ := generateConfig(t)
	newDirectory, _ := generateConfig(t)
	oldAuthority, _ := os.ReadFile(filepath.Join(oldDirectory, authorityFile))
	newAuthority, _ := os.ReadFile(filepath.Join(newDirectory, authorityFile))
	var configs []*tls.Config
	for _, directory := range []string{oldDirectory, newDirectory} {
		writeErr := os.WriteFile(filepath.Join(directory, authorityFile), slices.Concat(oldAuthority, newAuthority), 0o600)
		config, err := LoadNodeTLS(directory)
		if err := errors.Join(writeErr, err); err != nil {
			t.Fatal(err)
		}
		configs = append(configs, config)
	}
	if err := errors.Join(runHandshake(configs[0], configs[1]), runHandshake(configs[1], configs[0])); err != nil {
		t.Fatal(err)
	}
}

func TestSecretsArePrivateAndNeverOverwritten(t *testing.T) {
	directory, _ := generateConfig(t)
	if Generate(directory) == nil {
		t.Error("Generate overwrote existing credentials")
	}
	if info, err := os.Stat(filepath.Join(directory, privateKeyFile)); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("private key file = %v, %v; expected mode 0600", info, err)
	}
	t.Setenv("LOGVEC_S3_ACCESS_KEY", "from-environment")
	if value, err := LoadSecret(directory, S3AccessKey); value != "from-environment" {
		t.Errorf("LoadSecret = %q, %v", value, err)
	}
	t.Setenv("LOGVEC_ADMIN_KEY", "")
	if err := os.WriteFile(filepath.Join(directory, string(AdminKey)), []byte("\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadSecret(directory, AdminKey); err == nil {
		t.Error("LoadSecret accepted an empty admin key")
	}
}

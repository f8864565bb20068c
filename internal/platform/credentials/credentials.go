// Package credentials creates and reads the directory that holds a cluster's secrets:
//
//	ca.crt           certificate authorities that nodes trust (PEM; several during a rotation)
//	node.crt         the certificate of every node, for the name "logvec-node" (PEM)
//	node.key         its private key (PEM)
//	admin-key        the API key that may act for any tenant
//	s3-access-key    the object store's access key
//	s3-secret-key    the object store's secret key
//
// The environment overrides the last three. Secrets never appear on a command line.
package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/atomicfile"
)

const (
	authorityFile   = "ca.crt"
	certificateFile = "node.crt"
	privateKeyFile  = "node.key"

	// nodeServerName replaces host names in verification, so one certificate works at any address.
	nodeServerName      = "logvec-node"
	certificateValidity = 10 * 365 * 24 * time.Hour
	// clockTolerance lets a host whose clock is behind accept a new certificate.
	clockTolerance = 24 * time.Hour
)

// Secret is the file name of a text secret.
type Secret string

// The text secrets.
const (
	AdminKey    Secret = "admin-key"
	S3AccessKey Secret = "s3-access-key"
	S3SecretKey Secret = "s3-secret-key"
)

// Generate creates directory with new credentials, whole or not at all. It fails if directory has
// files. The authority's private key is discarded, so no further certificate can be issued under it.
func Generate(directory string) error {
	directory = filepath.Clean(directory)
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("credentials directory %s is not empty", directory)
	}
	files, err := generateCertificates()
	if err != nil {
		return fmt.Errorf("generate certificates: %w", err)
	}
	files[string(AdminKey)] = []byte("lv_admin_" + strings.ToLower(rand.Text()) + "\n")
	files[string(S3AccessKey)] = []byte(rand.Text() + "\n")
	files[string(S3SecretKey)] = []byte(rand.Text() + rand.Text() + "\n")
	return atomicfile.WriteDirectory(directory, files)
}

func generateCertificates() (map[string][]byte, error) {
	authorityPublicKey, authorityKey, authorityErr := ed25519.GenerateKey(nil)
	nodePublicKey, nodeKey, nodeErr := ed25519.GenerateKey(nil)
	if err := errors.Join(authorityErr, nodeErr); err != nil {
		return nil, err
	}
	notBefore, notAfter := time.Now().Add(-clockTolerance), time.Now().Add(certificateValidity)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "logvec cluster authority " + rand.Text()}, NotBefore: notBefore, NotAfter: notAfter,
		IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	}
	node := &x509.Certificate{
		Subject: pkix.Name{CommonName: nodeServerName}, DNSNames: []string{nodeServerName}, NotBefore: notBefore, NotAfter: notAfter,
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	authorityCertificate, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, authorityPublicKey, authorityKey)
	nodeCertificate, nodeErr := x509.CreateCertificate(rand.Reader, node, authority, nodePublicKey, authorityKey)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(nodeKey)
	return map[string][]byte{
		authorityFile:   pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authorityCertificate}),
		certificateFile: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: nodeCertificate}),
		privateKeyFile:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}, errors.Join(authorityErr, nodeErr, keyErr)
}

// LoadNodeTLS returns the mutual TLS configuration for both directions of node-to-node traffic.
func LoadNodeTLS(directory string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, privateKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load the node certificate (`logvec init` creates it): %w", err)
	}
	authorityPath := filepath.Join(directory, authorityFile)
	authorityPEM, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s has no PEM certificate", authorityPath)
	}
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, RootCAs: authorities, ClientCAs: authorities,
		ClientAuth: tls.RequireAndVerifyClientCert, ServerName: nodeServerName, MinVersion: tls.VersionTLS13,
		// Small records would cost one system call each at the start of every connection.
		DynamicRecordSizingDisabled: true,
	}, nil
}

// FormatVariableName returns the environment variable of a flag or secret: LOGVEC_DATA_DIR for data-dir.
func FormatVariableName(name string) string {
	return "LOGVEC_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_"))
}

// LoadSecret returns a non-empty secret from its environment variable, or else from directory, which may be empty.
func LoadSecret(directory string, secret Secret) (string, error) {
	variable := FormatVariableName(string(secret))
	if value := os.Getenv(variable); value != "" {
		return value, nil
	}
	if directory == "" {
		return "", fmt.Errorf("set %s or --credentials-dir", variable)
	}
	value, err := ReadSecretFile(directory, secret)
	if err != nil {
		return "", fmt.Errorf("%s is not set: %w", variable, err)
	}
	return value, nil
}

// ReadSecretFile returns a non-empty secret from directory, and ignores the environment.
func ReadSecretFile(directory string, secret Secret) (string, error) {
	path := filepath.Join(directory, string(secret))
	data, err := os.ReadFile(path)
	value := strings.TrimSpace(string(data))
	if err == nil && value == "" {
		err = fmt.Errorf("%s is empty", path)
	}
	return value, err
}

package gateway

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"log/slog"
	"math/big"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

// writeCertificate writes a self-signed certificate and its key to one file.
func writeCertificate(t *testing.T, path string, serialNumber int64) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(serialNumber)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(t, err)
	text := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	requireNoError(t, os.WriteFile(path, text, 0o600))
}

func TestRenewedCertificateIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "tls.pem")
		writeCertificate(t, path, 1)
		config, err := LoadTLSConfig(path, path, slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		requireSerialNumber := func(expected int64) {
			time.Sleep(certificateReloadInterval)
			certificate, err := config.GetCertificate(nil)
			if requireNoError(t, err); certificate.Leaf.SerialNumber.Int64() != expected {
				t.Fatalf("serial_number=%v, expected %d", certificate.Leaf.SerialNumber, expected)
			}
		}
		requireNoError(t, os.Truncate(path, 100))
		requireSerialNumber(1)
		writeCertificate(t, path, 2)
		requireSerialNumber(2)
	})
}

package gateway

import (
	"crypto/tls"
	"log/slog"
	"sync"
	"time"
)

// certificateReloadInterval is the least time between two reads of the certificate files.
const certificateReloadInterval = time.Second

// certificateFiles serves a certificate that is renewed in place. Handshakes drive the reloads, so it needs no timer.
type certificateFiles struct {
	certificatePath, keyPath string
	logger                   *slog.Logger

	mutex       sync.Mutex // guards the fields below
	certificate *tls.Certificate
	loadTime    time.Time
	hasFailed   bool
}

// LoadTLSConfig returns a configuration for Config.TLS that follows changes of the two PEM files. While they are
// invalid, as between the writes of a renewal, it keeps the previous certificate.
func LoadTLSConfig(certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, err
	}
	files := &certificateFiles{certificatePath: certificatePath, keyPath: keyPath, logger: logger, certificate: &certificate, loadTime: time.Now()}
	return &tls.Config{GetCertificate: files.getCertificate, MinVersion: tls.VersionTLS12}, nil
}

func (f *certificateFiles) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadTime) >= certificateReloadInterval {
		certificate, err := tls.LoadX509KeyPair(f.certificatePath, f.keyPath)
		if err == nil {
			f.certificate = &certificate
		} else if !f.hasFailed {
			f.logger.Warn("reload of the TLS certificate failed; the previous one stays in use", "path", f.certificatePath, "error", err)
		}
		f.loadTime, f.hasFailed = time.Now(), err != nil
	}
	return f.certificate, nil
}

package gateway

import (
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"
)

// startupRequestTimeout bounds a connection that was accepted before the gateway existed.
const startupRequestTimeout = 5 * time.Second

// borrowedListener ends at its deadline, and stays open.
type borrowedListener struct{ *net.TCPListener }

func (borrowedListener) Close() error { return nil }

func (l borrowedListener) Accept() (net.Conn, error) {
	socket, err := l.TCPListener.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return nil, net.ErrClosed // http.Server would retry after a timeout.
	}
	return socket, err
}

// ServeStartup answers /healthz with 200 and any other request with 503, until listener closes or stop is called.
// After stop, listener can be passed to Gateway.Serve. tlsConfig may be nil.
func ServeStartup(listener *net.TCPListener, tlsConfig *tls.Config) (stop func()) {
	server := &http.Server{
		Handler: http.HandlerFunc(writeStartupResponse), ReadTimeout: startupRequestTimeout, WriteTimeout: startupRequestTimeout,
		ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError),
	}
	server.SetKeepAlivesEnabled(false)
	var borrowed net.Listener = borrowedListener{listener}
	if tlsConfig != nil {
		borrowed = tls.NewListener(borrowed, tlsConfig)
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		_ = server.Serve(borrowed)
	}()
	return func() {
		// SetDeadline fails only on a closed listener, which also ends Serve.
		_ = listener.SetDeadline(time.Now())
		<-stopped
		_ = listener.SetDeadline(time.Time{})
	}
}

func writeStartupResponse(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/healthz" {
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Retry-After", "1")
	writer.WriteHeader(http.StatusServiceUnavailable)
	_, _ = writer.Write(appendErrorBody(nil, getErrorName(http.StatusServiceUnavailable), "the node is starting"))
}

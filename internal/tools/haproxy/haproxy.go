// Package haproxy runs HAProxy on loopback with the configuration of deploy/haproxy, for benchmarks and tests.
package haproxy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"time"
)

const (
	configurationFile = "haproxy.cfg"
	startPollInterval = 10 * time.Millisecond
)

// exampleServers matches each list of servers in the configuration that an operator replaces.
var exampleServers = regexp.MustCompile(`(?m)(^ +server server-.*\n)+`)

// Server is one line of the configuration.
type Server struct {
	// Name is that of the routing table.
	Name, Address string
}

// Options configures a Proxy.
type Options struct {
	// ConfigurationDirectory has the files of deploy/haproxy. It is not modified.
	ConfigurationDirectory string
	Servers                []Server
	AdminKey               string
	// Port is the first of two ports. Zero selects free ones.
	Port int
	// Cores, unless empty, is a list for taskset. HAProxy starts one thread per core.
	Cores string
	// ThreadCount, unless zero, overrides the number of threads.
	ThreadCount int
	// Environment holds further NAME=VALUE pairs.
	Environment []string
	// Output receives HAProxy's messages.
	Output io.Writer
}

// Proxy is a running HAProxy.
type Proxy struct {
	// URL is the base URL for clients.
	URL       string
	directory string
	cancel    context.CancelFunc
	exited    chan struct{}
}

// Start returns when HAProxy accepts connections. The process runs until Close, or until ctx ends.
func Start(ctx context.Context, options Options) (*Proxy, error) {
	var addresses [2]string
	for index := range addresses {
		port := 0
		if options.Port != 0 {
			port = options.Port + index
		}
		socket, port, err := reservePort(port)
		if err != nil {
			return nil, fmt.Errorf("reserve port=%d for HAProxy: %w", port, err)
		}
		defer func() { _ = syscall.Close(socket) }()
		addresses[index] = fmt.Sprint("127.0.0.1:", port)
	}
	directory, err := os.MkdirTemp("", "logvec-haproxy-")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	arguments := []string{"haproxy", "-f", configurationFile}
	if options.Cores != "" {
		arguments = append([]string{"taskset", "--cpu-list", options.Cores}, arguments...)
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Dir, command.Stderr = directory, options.Output
	command.Env = append(append(os.Environ(), options.Environment...), "LOGVEC_ADMIN_KEY="+options.AdminKey,
		"LOGVEC_PROXY_LISTEN="+addresses[0], "LOGVEC_PROXY_ROUTES_LISTEN="+addresses[1])
	err = writeConfiguration(directory, options)
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		cancel()
		return nil, errors.Join(fmt.Errorf("start HAProxy: %w", err), os.RemoveAll(directory))
	}
	proxy := &Proxy{URL: "http://" + addresses[0], directory: directory, cancel: cancel, exited: make(chan struct{})}
	go func() {
		defer close(proxy.exited)
		_ = command.Wait() // ProcessState holds the result.
	}()
	for {
		connection, err := net.Dial("tcp", addresses[1]) // HAProxy binds this one last.
		if err == nil {
			return proxy, connection.Close()
		}
		select {
		case <-proxy.exited:
			return nil, errors.Join(fmt.Errorf("HAProxy ended with %s", command.ProcessState), proxy.Close())
		case <-time.After(startPollInterval):
		}
	}
}

// reservePort binds a socket without listening. HAProxy can then listen on its port, but the kernel gives that port to
// no other socket.
func reservePort(port int) (socket, boundPort int, err error) {
	socket, err = syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return 0, port, err
	}
	syscall.CloseOnExec(socket)
	err = errors.Join(syscall.SetsockoptInt(socket, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1),
		syscall.Bind(socket, &syscall.SockaddrInet4{Port: port, Addr: [4]byte{127, 0, 0, 1}}))
	address, addressErr := syscall.Getsockname(socket)
	if err != nil || addressErr != nil {
		return 0, port, errors.Join(err, addressErr, syscall.Close(socket))
	}
	return socket, address.(*syscall.SockaddrInet4).Port, nil
}

func writeConfiguration(directory string, options Options) error {
	path := filepath.Join(options.ConfigurationDirectory, configurationFile)
	configuration, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !exampleServers.Match(configuration) {
		return fmt.Errorf("%s lacks the example's servers", path)
	}
	var lines []byte
	for _, server := range options.Servers {
		lines = fmt.Appendln(lines, "    server", server.Name, server.Address)
	}
	if err := os.CopyFS(directory, os.DirFS(options.ConfigurationDirectory)); err != nil {
		return err
	}
	edited := exampleServers.ReplaceAllLiteral(configuration, lines)
	if options.ThreadCount != 0 {
		edited = append(fmt.Appendf(nil, "global\n    nbthread %d\n", options.ThreadCount), edited...)
	}
	return os.WriteFile(filepath.Join(directory, configurationFile), edited, 0o600)
}

// Close kills the process and removes its files.
func (p *Proxy) Close() error {
	p.cancel()
	<-p.exited
	return os.RemoveAll(p.directory)
}

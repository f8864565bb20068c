package rpc

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// freshLookupTimeout is how long a dial waits for a lookup before it uses the host's previous addresses.
const freshLookupTimeout = 100 * time.Millisecond

// hostResolver lets a lookup outlast the dial that started it. A dial has less than a second, and a lookup takes 5 s
// if the first nameserver is down.
type hostResolver struct {
	lookUpHost func(ctx context.Context, host string) ([]string, error)
	lookups    singleflight.Group
	// addresses holds each host's last result, as a []string.
	addresses sync.Map
}

var processResolver = &hostResolver{lookUpHost: net.DefaultResolver.LookupHost}

func (r *hostResolver) resolveHost(ctx context.Context, host string) ([]string, error) {
	if _, err := netip.ParseAddr(host); err == nil || host == "" {
		return []string{host}, nil
	}
	var timeout <-chan time.Time
	stored, isKnown := r.addresses.Load(host)
	if isKnown {
		timeout = time.After(freshLookupTimeout)
	}
	results := r.lookups.DoChan(host, func() (any, error) {
		addresses, err := r.lookUpHost(context.WithoutCancel(ctx), host) // The resolver's configuration bounds it.
		if err == nil {
			r.addresses.Store(host, addresses)
		} else if failure, ok := errors.AsType[*net.DNSError](err); ok && failure.IsNotFound {
			r.addresses.Delete(host)
		}
		return addresses, err
	})
	var err error
	select {
	case result := <-results:
		stored, err = result.Val, result.Err
	case <-timeout:
	case <-ctx.Done():
		err = fmt.Errorf("look up host=%s: %w", host, ctx.Err())
	}
	addresses, _ := stored.([]string)
	return addresses, err
}

// dialTCP tries each IP address of address, with an equal share of the remaining time.
func (r *hostResolver) dialTCP(ctx context.Context, address string) (connection net.Conn, _ error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	candidates, err := r.resolveHost(ctx, host)
	if err != nil {
		return nil, err
	}
	for index, candidate := range candidates {
		var dialer net.Dialer
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			dialer.Timeout = time.Until(deadline) / time.Duration(len(candidates)-index)
		}
		if connection, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(candidate, port)); err == nil {
			break
		}
	}
	return connection, err
}

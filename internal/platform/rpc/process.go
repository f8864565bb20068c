package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
)

type processNetwork struct {
	Network
	servers sync.Map // of *Server, by advertised address
}

// NewProcessNetwork returns a network for all roles of one process. If a Server with SetIdentity serves one of its
// listeners, Client.Call to that address runs a handler of Server.Handle on the caller's goroutine, without a
// connection. The request and the reply are copied once each, because both sides reuse their buffers.
func NewProcessNetwork(network Network) Network { return &processNetwork{Network: network} }

type processListener struct {
	net.Listener
	network *processNetwork
}

func (n *processNetwork) Listen(address string) (net.Listener, error) {
	listener, err := n.Network.Listen(address)
	if err != nil {
		return nil, err
	}
	return processListener{listener, n}, nil
}

// localCaller waits for the reply to a call within the process.
type localCaller struct {
	ctx     context.Context
	results chan localResult
	// refusesTasks is set by the first RunOnCaller, or when the caller stops waiting.
	refusesTasks atomic.Bool
}

// localResult is a reply, or else a task that precedes it.
type localResult struct {
	callResult
	task func()
}

// IsLocal reports whether address is that of a server in this process.
func (c *Client) IsLocal(address string) bool { return c.findLocalServer(address) != nil }

func (c *Client) findLocalServer(address string) (server *Server) {
	if network, isShared := c.network.(*processNetwork); isShared {
		registered, _ := network.servers.Load(address)
		server, _ = registered.(*Server)
	}
	return server
}

// acquireLocalHandler returns nil unless a server of this process handles method at address. That server's Close waits
// for the following callLocalHandler.
func (c *Client) acquireLocalHandler(address string, method Method) (*Server, func(*ServerCall)) {
	server := c.findLocalServer(address)
	if server == nil {
		return nil, nil
	}
	server.mutex.RLock()
	defer server.mutex.RUnlock()
	handler := server.handlers[method]
	if handler.handleCall == nil || handler.isBlocking || server.ctx.Err() != nil || c.ctx.Err() != nil {
		return nil, nil
	}
	server.goroutines.Add(1)
	return server, handler.handleCall
}

func (c *Client) callLocalHandler(ctx context.Context, server *Server, handleCall func(*ServerCall), call *ServerCall) ([]byte, error) {
	defer server.goroutines.Done()
	caller := &call.caller
	caller.ctx, caller.results = ctx, make(chan localResult, 1)
	handleCall(call)
	hasRunTask, cause := false, net.ErrClosed
	for {
		select {
		case result := <-caller.results:
			if result.task == nil {
				return result.body, result.err
			}
			result.task()
			hasRunTask = true
			continue
		case <-ctx.Done():
			cause = ctx.Err()
		case <-c.ctx.Done():
		case <-server.ctx.Done():
		}
		if caller.refusesTasks.Swap(true) && !hasRunTask {
			(<-caller.results).task()
		}
		return nil, wrapTransportError(ErrNoReply, server.identity.address, cause)
	}
}

// RunOnCaller makes a caller that waits in this process run task, which saves waking another goroutine. It may be called
// once, before Reply, and never blocks. If it returns false, task will not run.
func (c *ServerCall) RunOnCaller(task func()) bool {
	if c.connection != nil || c.caller.refusesTasks.Swap(true) {
		return false
	}
	c.caller.results <- localResult{task: task}
	return true
}

package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/panics"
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

// localCaller waits for the reply to a call within the process. Its server reuses it after a reply.
type localCaller struct {
	// results has room for the timeout, and for either the task or the reply.
	results chan localResult
	timer   lazy.Timer
	// refusesTasks is set by the first RunOnCaller, or when the caller stops waiting.
	refusesTasks atomic.Bool
}

// localResult is a reply, or else a task or a timeout that precedes it.
type localResult struct {
	callResult
	task      Task
	isTimeout bool
}

// HandleTimeout makes the caller wait for its cancellation too.
func (c *localCaller) HandleTimeout() { c.results <- localResult{isTimeout: true} }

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

// callLocalHandler waits only for the reply during the first lazy.MinDelay, unless ctx has an earlier deadline. A
// cancellation can take that long, but a call that ends with its Raft batch touches no shared channel.
func (c *Client) callLocalHandler(ctx context.Context, server *Server, handleCall func(*ServerCall), call *ServerCall) ([]byte, error) {
	defer server.goroutines.Done()
	defer panics.EndProcess() // as for a remote caller. Only the handler knows whether it can recover.
	caller, isPooled := server.localCallers.Get().(*localCaller)
	if !isPooled {
		caller = &localCaller{results: make(chan localResult, 2)}
	}
	call.caller, call.callerContext = caller, ctx
	handleCall(call)
	server.sweeper.StartTimer(&caller.timer, lazy.MinDelay, caller)
	isCancelable, hasRunTask := call.Timeout > 0 && call.Timeout < lazy.MinDelay, false
	for {
		result, cause := c.receiveLocalResult(ctx, server, caller, isCancelable)
		switch {
		case cause != nil:
			caller.timer.Stop()
			if caller.refusesTasks.Swap(true) && !hasRunTask {
				caller.runPendingTask()
			}
			return nil, wrapTransportError(ErrNoReply, server.identity.address, cause)
		case result.isTimeout:
			isCancelable = true
		case result.task != nil:
			result.task.RunTask()
			hasRunTask = true
		default:
			if caller.timer.Stop() {
				caller.refusesTasks.Store(false)
				server.localCallers.Put(caller)
			}
			return result.body, result.err
		}
	}
}

func (c *Client) receiveLocalResult(
	ctx context.Context, server *Server, caller *localCaller, isCancelable bool,
) (localResult, error) {
	if !isCancelable {
		return <-caller.results, nil
	}
	select {
	case result := <-caller.results:
		return result, nil
	case <-ctx.Done():
		return localResult{}, ctx.Err()
	case <-c.ctx.Done():
	case <-server.ctx.Done():
	}
	return localResult{}, net.ErrClosed
}

// runPendingTask runs the task that RunOnCaller has accepted.
func (c *localCaller) runPendingTask() {
	result := <-c.results
	if result.isTimeout {
		result = <-c.results
	}
	result.task.RunTask()
}

// GetLocalContext returns the context of a caller in this process, or nil for another caller.
func (c *ServerCall) GetLocalContext() context.Context { return c.callerContext }

// Task is the argument of RunOnCaller.
type Task interface{ RunTask() }

// RunOnCaller makes a caller that waits in this process run task, which saves waking another goroutine. It may be called
// once, before Reply, and never blocks. If it returns false, task will not run.
func (c *ServerCall) RunOnCaller(task Task) bool {
	if c.connection != nil || c.caller.refusesTasks.Swap(true) {
		return false
	}
	c.caller.results <- localResult{task: task}
	return true
}

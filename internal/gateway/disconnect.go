package gateway

import (
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/rawsocket"
)

// disconnectCheckInterval is half of the time within which a read stops after its client has closed the connection.
const disconnectCheckInterval = 100 * time.Millisecond

// errAbandonedWrite reaches only a client that has closed just its sending side, which TCP does not distinguish.
var errAbandonedWrite = errcode.Errorf(errcode.Unavailable,
	"the write was not applied, because the client closed the connection; keep both directions open until the response arrives")

// checkConnected is the statemachine.CallerCheck of a write.
func (c *connection) checkConnected() error {
	if rawsocket.IsClosedByPeer(c.socket) {
		return errAbandonedWrite
	}
	return nil
}

// watchedRead is a connection's read request in progress. Nothing reads the socket meanwhile, so one timer for the
// whole server polls the sockets of those that last.
type watchedRead struct {
	mutex sync.Mutex // guards the fields below
	ctx   *lazy.Context
	// wasSeen says that the request was already in progress at the previous check.
	wasSeen        bool
	isDisconnected bool
}

// watchDisconnect cancels ctx if the client disconnects. The caller must call stopWatching.
func (c *connection) watchDisconnect(ctx *lazy.Context) {
	c.watched.mutex.Lock()
	defer c.watched.mutex.Unlock()
	c.watched.ctx = ctx
	c.gateway.server.scheduleDisconnectCheck()
}

func (c *connection) stopWatching() (isDisconnected bool) {
	c.watched.mutex.Lock()
	defer c.watched.mutex.Unlock()
	c.watched.ctx.Cancel()
	c.watched.ctx, c.watched.wasSeen = nil, false
	return c.watched.isDisconnected
}

func (s *server) scheduleDisconnectCheck() {
	if !s.isCheckScheduled.Load() && s.isCheckScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(disconnectCheckInterval, func() {
			s.isCheckScheduled.Store(false)
			s.visitConnections((*connection).cancelIfDisconnected)
		})
	}
}

func (c *connection) cancelIfDisconnected() {
	c.watched.mutex.Lock()
	defer c.watched.mutex.Unlock()
	switch {
	case c.watched.ctx == nil:
	case c.watched.wasSeen && rawsocket.IsClosedByPeer(c.socket):
		c.watched.isDisconnected = true
		c.watched.ctx.Cancel()
	default:
		c.watched.wasSeen = true
		c.gateway.server.scheduleDisconnectCheck()
	}
}

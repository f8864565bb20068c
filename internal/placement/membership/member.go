package membership

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// joinRetryInterval replaces HeartbeatInterval until the first successful heartbeat.
const joinRetryInterval = 100 * time.Millisecond

// MemberConfig configures a Member. The optional callbacks run on its goroutine.
type MemberConfig struct {
	Node   Node
	Client statemachine.Client
	// GetStatistics returns up to 32 values for Status. A larger map is dropped.
	GetStatistics func() map[string]float64
	// GetShardReports returns the shards that a log node leads.
	GetShardReports func() []ShardReport
	// OnPlacement gives a log node each newer placement.
	OnPlacement func(*Placement)
	// OnRetired receives the refusal of a removed log node's name.
	OnRetired func(error)
	Logger    *slog.Logger
}

// Member keeps one node registered, and receives changes in the replies to its heartbeats.
type Member struct {
	config     MemberConfig
	queryNodes atomic.Pointer[QueryNodes]
	// version belongs to the heartbeat goroutine.
	version    uint64
	joined     chan struct{}
	lastError  atomic.Pointer[error]
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartMember registers the node and sends its heartbeats, in the background.
func StartMember(config MemberConfig) *Member {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	member := &Member{config: config, joined: make(chan struct{}), cancel: cancel}
	member.queryNodes.Store(&QueryNodes{})
	member.goroutines.Go(func() { member.runHeartbeats(ctx) })
	return member
}

// WaitUntilJoined returns once the node is registered and has received its first list of nodes.
func (m *Member) WaitUntilJoined(ctx context.Context) error {
	select {
	case <-m.joined:
		return nil
	case <-ctx.Done():
		cause := ctx.Err()
		if lastError := m.lastError.Load(); lastError != nil {
			cause = *lastError
		}
		return fmt.Errorf("join the cluster as node=%q: %w", m.config.Node.Name, cause)
	}
}

// GetQueryNodes returns the latest list, with one atomic load. It is never nil, and the pointer changes
// only when the list does. It is empty before the node has joined, and always on a log node.
func (m *Member) GetQueryNodes() *QueryNodes { return m.queryNodes.Load() }

// Leave stops the heartbeats and deregisters a query node or compactor.
func (m *Member) Leave(ctx context.Context) error {
	m.Close()
	return proposeCommand(ctx, m.config.Client, commandLeave, m.config.Node)
}

// Close stops the heartbeats.
func (m *Member) Close() {
	m.cancel()
	m.goroutines.Wait()
}

func (m *Member) runHeartbeats(ctx context.Context) {
	interval, isFailing := joinRetryInterval, false
	for {
		err := m.sendHeartbeat(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			m.lastError.Store(&err)
			if errcode.GetCode(err) == errcode.Fenced && m.config.OnRetired != nil {
				m.config.OnRetired(err)
				return
			}
			if !isFailing {
				m.config.Logger.Warn("heartbeat failed; retrying", "error", err)
			}
		}
		isFailing = err != nil
		if interval == joinRetryInterval && m.version > 0 {
			interval = HeartbeatInterval
			close(m.joined)
		}
		if !clock.SleepFor(ctx, interval) {
			return
		}
	}
}

// sendHeartbeat exchanges one heartbeat, and another after registering the node if that was needed.
func (m *Member) sendHeartbeat(ctx context.Context) error {
	reply, err := m.exchangeHeartbeat(ctx)
	if err == nil && reply.NeedsJoin {
		if err = proposeCommand(ctx, m.config.Client, commandJoin, m.config.Node); err == nil {
			reply, err = m.exchangeHeartbeat(ctx)
		}
	}
	if err != nil {
		return err
	}
	if reply.Placement != nil && m.config.OnPlacement != nil {
		m.config.OnPlacement(reply.Placement)
	}
	if reply.QueryNodes != nil && !slices.Equal(reply.QueryNodes.Nodes, m.GetQueryNodes().Nodes) {
		m.queryNodes.Store(reply.QueryNodes)
	}
	m.version = max(m.version, reply.Version)
	return nil
}

func (m *Member) exchangeHeartbeat(ctx context.Context) (heartbeatReply, error) {
	message := heartbeat{Node: m.config.Node, Version: m.version}
	if m.config.GetStatistics != nil {
		message.Statistics = m.config.GetStatistics()
	}
	if m.config.GetShardReports != nil {
		message.Shards = m.config.GetShardReports()
	}
	var reply heartbeatReply
	body, err := m.config.Client.ReadHint(ctx, getAddress(readHeartbeat), wire.Marshal(&message))
	if err == nil && len(body) > 0 {
		err = wire.Unmarshal(body, &reply)
	}
	return reply, err
}

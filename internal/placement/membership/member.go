package membership

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/placement/uplink"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const (
	// joinRetryInterval replaces HeartbeatInterval until the first successful heartbeat.
	joinRetryInterval = 100 * time.Millisecond
	// minRequestInterval separates two heartbeats, and two updates of the map, so that a burst of elections shares them.
	minRequestInterval = 20 * time.Millisecond
	// queryProtocol is the Node.QueryProtocol without which release 52382ff omits a query node from the map.
	queryProtocol = 1
)

// MemberConfig configures a Member. The optional callbacks run on its goroutines.
type MemberConfig struct {
	Node   Node
	Client statemachine.Client
	// Build defaults to version.GetBuild.
	Build version.Build
	// GetStatistics returns up to 32 values for Status. A larger map is dropped.
	GetStatistics func() map[string]float64
	GetLogReport  func() LogReport
	// GetPoolReport returns nil until a query node can hold large collections.
	GetPoolReport func() *pool.Report
	// OnMap receives each new map, in order.
	OnMap func(*placement.Map)
	// ReportRequests, if not nil, causes a heartbeat before its interval has passed.
	ReportRequests <-chan struct{}
	// OnRefused receives the refusal of a removed log node's name, or of a binary below the cluster's version.
	OnRefused func(error)
	Logger    *slog.Logger
}

// Member keeps one node registered, and follows the placement map.
type Member struct {
	config     MemberConfig
	currentMap atomic.Pointer[placement.Map]
	uplink     *uplink.Client
	// heartbeatTime is that of the last successful heartbeat, or nil.
	heartbeatTime atomic.Pointer[time.Time]
	// isStopping is sent in heartbeats. hasHandedOver is set by a reply to one of those that awaits no handover.
	isStopping, hasHandedOver atomic.Bool
	// sequence is that of the last heartbeat. It belongs to the goroutine that sends one.
	sequence   uint64
	joined     chan struct{}
	lastError  atomic.Pointer[error]
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// StartMember registers the node and sends its heartbeats, in the background.
func StartMember(config MemberConfig) *Member {
	config.Build = cmp.Or(config.Build, version.GetBuild())
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Node.Role == RoleQuery {
		config.Node.QueryProtocol = queryProtocol
	}
	ctx, cancel := context.WithCancel(context.Background())
	member := &Member{config: config, joined: make(chan struct{}), cancel: cancel, sequence: rand.Uint64()}
	member.uplink = uplink.NewClient(config.Client, config.Node, member.GetMap)
	member.currentMap.Store(&placement.Map{})
	member.goroutines.Go(func() { member.runHeartbeats(ctx) })
	return member
}

// WaitUntilJoined returns once the node is registered and has received its first map.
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

// GetMap returns the latest map, with one atomic load. It is empty before the node has joined.
func (m *Member) GetMap() *placement.Map { return m.currentMap.Load() }

// HasRecentHeartbeat reports whether the system shard has answered a heartbeat within minReportedSilence.
func (m *Member) HasRecentHeartbeat() bool {
	heartbeatTime := m.heartbeatTime.Load()
	return heartbeatTime != nil && time.Since(*heartbeatTime) < minReportedSilence
}

// GetUplink returns the client for the node's other periodic reads of the system shard.
func (m *Member) GetUplink() *uplink.Client { return m.uplink }

// Leave stops the heartbeats and deregisters a query node or compactor.
func (m *Member) Leave(ctx context.Context) error {
	m.Close()
	return proposeCommand(ctx, m.config.Client, commandLeave, m.config.Node)
}

// RequestHandovers makes the next heartbeats of a log node ask the planner to move all its leaderships.
func (m *Member) RequestHandovers() { m.isStopping.Store(true) }

// AwaitsHandovers reports whether the planner may still move a leadership after RequestHandovers.
func (m *Member) AwaitsHandovers() bool { return !m.hasHandedOver.Load() && m.HasRecentHeartbeat() }

// AnnounceShutdown stops the heartbeats of a log node, with a last one that postpones its replacement.
func (m *Member) AnnounceShutdown(ctx context.Context) error {
	m.Close()
	m.isStopping.Store(true)
	_, err := m.exchangeHeartbeat(ctx, m.config.Client.ReadHint)
	return err
}

// Close stops the heartbeats.
func (m *Member) Close() {
	m.cancel()
	m.goroutines.Wait()
}

func (m *Member) runHeartbeats(ctx context.Context) {
	interval, isFailing := joinRetryInterval, false
	for dueTime := time.Now(); ; {
		sendTime, err := m.sendNextHeartbeat(ctx, dueTime)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			m.lastError.Store(&err)
			if errcode.GetCode(err) == errcode.Fenced && m.config.OnRefused != nil {
				m.config.OnRefused(err)
				return
			}
			if !isFailing {
				m.config.Logger.Warn("heartbeat failed; retrying", "error", err)
			}
		}
		if isFailing = err != nil; !isFailing {
			m.heartbeatTime.Store(new(time.Now()))
		}
		if interval == joinRetryInterval && err == nil {
			interval = HeartbeatInterval
			m.goroutines.Go(func() { m.watchMap(ctx) })
		}
		dueTime = sendTime.Add(interval)
	}
}

// sendNextHeartbeat sends a heartbeat through the uplink at dueTime. A report request replaces it with a direct one, also
// while it waits for a batch.
func (m *Member) sendNextHeartbeat(ctx context.Context, dueTime time.Time) (sendTime time.Time, err error) {
	periodicContext, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan struct{})
	go func() {
		defer close(done)
		if clock.SleepUntil(periodicContext, dueTime) {
			sendTime = time.Now()
			err = m.sendHeartbeat(periodicContext, m.uplink.ReadHint)
		}
	}()
	select {
	case <-done:
		return sendTime, err
	case <-m.config.ReportRequests:
		cancel()
		<-done
		clock.SleepFor(ctx, minRequestInterval)
		return time.Now(), m.sendHeartbeat(ctx, m.config.Client.ReadHint)
	}
}

// watchMap keeps one readMap waiting.
func (m *Member) watchMap(ctx context.Context) {
	var known publication
	for interval := time.Duration(0); clock.SleepFor(ctx, interval); {
		body, err := m.uplink.Watch(ctx, getAddress(readMap), wire.Marshal(mapRequest{Version: known.state.Version, Checksum: known.checksum}))
		if err == nil && len(body) > 0 {
			err = handleMessage(body, func(update mapUpdate) error {
				if update.IsWhole {
					known = publication{}
				}
				known = publication{state: known.state.ApplyDelta(&update.Delta), checksum: update.Checksum}
				m.storeMap(known.state)
				return nil
			})
		}
		if interval = minRequestInterval; err != nil {
			interval = HeartbeatInterval
			m.lastError.Store(&err)
		}
	}
}

func (m *Member) storeMap(state placement.State) {
	previous := m.GetMap()
	current := placement.NewMap(state, previous)
	if provider, hasCache := m.config.Client.(slottable.CacheProvider); hasCache {
		provider.GetSlotCache().ResetTable(state.Slots)
	}
	m.currentMap.Store(current)
	if m.config.OnMap != nil {
		m.config.OnMap(current)
	}
	if previous.Shards == nil {
		close(m.joined)
	}
}

// sendHeartbeat exchanges one heartbeat, and another after registering the node if that was needed.
func (m *Member) sendHeartbeat(ctx context.Context, read statemachine.ReadFunc) error {
	reply, err := m.exchangeHeartbeat(ctx, read)
	if err == nil && reply.NeedsJoin {
		if err = proposeCommand(ctx, m.config.Client, commandJoin, m.config.Node); err == nil {
			_, err = m.exchangeHeartbeat(ctx, read)
		}
	}
	return err
}

func (m *Member) exchangeHeartbeat(ctx context.Context, read statemachine.ReadFunc) (heartbeatReply, error) {
	m.sequence++
	message := heartbeat{Node: m.config.Node, Sequence: m.sequence, MapVersion: m.GetMap().Version, Build: m.config.Build}
	message.IsStopping = m.isStopping.Load()
	if m.config.GetStatistics != nil {
		message.Statistics = m.config.GetStatistics()
	}
	if m.config.GetLogReport != nil {
		message.LogReport = m.config.GetLogReport()
	}
	if m.config.GetPoolReport != nil {
		message.Pool = m.config.GetPoolReport()
	}
	var reply heartbeatReply
	body, err := read(ctx, getAddress(readHeartbeat), wire.Marshal(&message))
	if err == nil && len(body) > 0 {
		err = wire.Unmarshal(body, &reply)
	}
	if err == nil && message.IsStopping && !reply.AwaitsHandovers {
		m.hasHandedOver.Store(true)
	}
	return reply, err
}

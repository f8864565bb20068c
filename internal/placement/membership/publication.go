package membership

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// watchTimeout is how long the leader holds a readMap of a current member. It is below statemachine.RequestTimeout.
	watchTimeout = 5 * time.Second
	// maxPublicationCount bounds the versions from which a member is updated with a delta instead of the whole map.
	maxPublicationCount = 16
	// Each version costs every node time in proportion to the shard count, so the interval between two grows with that.
	// It is 400 ms at 4,000 shards, and has no effect up to minRequestInterval.
	publicationIntervalPerShard = 100 * time.Microsecond
)

// publication is a version of the map that this replica has served.
type publication struct {
	state placement.State
	// checksum identifies the content. A version does not, because replicas may disagree on hints after an upgrade.
	checksum uint64
}

// publisher is the soft state behind readMap.
type publisher struct {
	// publications is ordered by age, and ends with the current one unless changed is nil.
	publications []publication
	// changed is closed by the next command.
	changed chan struct{}
	// updates caches the encoded mapUpdates by the checksum that they start from, so that each is encoded once for all members.
	updates         map[uint64][]byte
	publicationTime time.Time
}

// invalidateLocked wakes every waiting readMap.
func (p *publisher) invalidateLocked() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// buildMapState returns the content of the placement map.
func (s *replicatedState) buildMapState() placement.State {
	state := placement.State{
		Version: s.MapVersion, Members: make(map[string]placement.Member, len(s.Nodes)),
		Assignments: make(map[statemachine.ShardID]placement.Assignment, len(s.Targets)), Collections: s.Collections,
		Slots: s.Growth.Slots, AddedShardCount: s.Growth.AddedShardCount,
	}
	isSlowMachine := map[string]bool{}
	for name, backoff := range s.Backoffs {
		if machine := s.Nodes[name].Node.Machine; machine != "" && backoff.Level > 0 {
			isSlowMachine[machine] = true
		}
	}
	for name, registered := range s.Nodes {
		state.Members[name] = placement.Member{
			Node: registered.Node, Cell: s.NodeCells[name], IsSlow: s.Backoffs[name].Level > 0 || isSlowMachine[registered.Node.Machine],
		}
	}
	for shard := range statemachine.ShardID(len(s.Targets)) {
		assignment := placement.Assignment{Replicas: s.Targets[shard], Leader: s.Leaders[shard].Name, Founders: s.Growth.Founders[shard]}
		if int(shard) < len(s.ShardCells) {
			assignment.Cell = s.ShardCells[shard]
		}
		state.Assignments[shard] = assignment
	}
	return state
}

// publishLocked returns the publication of the current state.
func (m *machine) publishLocked() publication {
	p := &m.publisher
	if p.changed == nil {
		state := m.state.buildMapState()
		p.publications = slices.Delete(p.publications, 0, max(0, len(p.publications)+1-maxPublicationCount))
		p.publications = append(p.publications, publication{state: state, checksum: xxhash.Sum64(wire.Marshal(&state))})
		p.changed, p.updates = make(chan struct{}), map[uint64][]byte{}
		p.publicationTime = time.Now()
	}
	return p.publications[len(p.publications)-1]
}

// encodeUpdate returns the encoded mapUpdate, or else nil and a channel that is closed when there may be one.
func (m *machine) encodeUpdate(request mapRequest) ([]byte, <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	current, p := m.publishLocked(), &m.publisher
	if request.Checksum == current.checksum || request.Version > current.state.Version {
		return nil, p.changed
	}
	var base publication
	if index := slices.IndexFunc(p.publications, func(older publication) bool { return older.checksum == request.Checksum }); index >= 0 {
		base = p.publications[index]
	}
	if p.updates[base.checksum] == nil {
		p.updates[base.checksum] = wire.Marshal(mapUpdate{IsWhole: base.checksum == 0, Delta: base.state.ComputeDelta(&current.state), Checksum: current.checksum})
	}
	return p.updates[base.checksum], nil
}

// getPublicationDelay returns the time for which unpublished changes still wait for further ones.
func (m *machine) getPublicationDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	interval := time.Duration(len(m.state.Targets)) * publicationIntervalPerShard
	if m.publisher.changed != nil || interval <= minRequestInterval {
		return 0
	}
	return interval - time.Since(m.publisher.publicationTime)
}

// waitForUpdate returns the encoded mapUpdate as soon as one is due, or nil after watchTimeout.
func (m *machine) waitForUpdate(ctx context.Context, request mapRequest) []byte {
	for timeout := time.After(watchTimeout); ; {
		if delay := m.getPublicationDelay(); delay > 0 && !clock.SleepFor(ctx, delay) {
			return nil
		}
		body, changed := m.encodeUpdate(request)
		if body != nil {
			return body
		}
		select {
		case <-changed:
		case <-timeout:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}

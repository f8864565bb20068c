package compactor

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/state/shard"
)

const (
	// minSharingCount compactors share the jobs of a shard that has none on its own machines. One flushes a bulk load,
	// two merge it, and one may fail.
	minSharingCount = 4
	// unlistedTimeout is how long a compactor waits to appear in the map. It then asks every shard, because the system
	// shard may be unavailable, and the compactors of its last map dead.
	unlistedTimeout = 5 * time.Second
)

// FollowMap returns the Config.GetScopes of the compactor name.
func FollowMap(name string, shardCount int, getMap func() *placement.Map) func() Scopes {
	var (
		mutex   sync.Mutex // guards the variables below
		lastMap *placement.Map
		scopes  Scopes
	)
	listedTime, fullScopes := time.Now(), newFullScopes(shardCount)
	return func() Scopes {
		mutex.Lock()
		defer mutex.Unlock()
		if current := getMap(); current != lastMap {
			lastMap, scopes = current, assignScopes(name, current, slices.Collect(maps.Keys(current.Collections)))
		}
		if scopes != nil {
			listedTime = time.Now()
		} else if time.Since(listedTime) >= unlistedTimeout {
			return fullScopes
		}
		return scopes
	}
}

// assignScopes returns nil if m does not list the compactor name. See journal/compaction-placement.md.
//
//   - The compactor on a shard's leading machine runs its jobs, and the one on the next replica's machine takes overdue ones.
//     Without either, a few compactors share the shard.
//   - A few pool compactors drain and merge the shard's largeCollections. Without a pool, compactors that run alone beside
//     cells do, or else those on its followers' machines, because the leader's links carry the replication.
func assignScopes(name string, m *placement.Map, largeCollections []collection.ID) Scopes {
	var general, standalone, pool []string
	namesByMachine := map[string]string{}
	for _, member := range m.Compactors {
		if member.IsPool {
			pool = append(pool, member.Name)
		} else if general = append(general, member.Name); member.Machine != "" {
			namesByMachine[member.Machine] = member.Name
		} else {
			standalone = append(standalone, member.Name)
		}
	}
	if m.GetShardCount() == 0 || !slices.Contains(general, name) && !slices.Contains(pool, name) {
		return nil
	}
	if len(general) == 0 {
		general = pool
	} else if len(pool) == 0 && len(namesByMachine) > 0 {
		pool = standalone
	}
	largeByShard := map[statemachine.ShardID][]collection.ID{}
	for _, id := range largeCollections {
		shardID := shard.SelectShard(id, m.GetShardCount())
		largeByShard[shardID] = append(largeByShard[shardID], id)
	}
	scopes := Scopes{}
	for index := range m.GetShardCount() {
		shardID := statemachine.ShardID(index + 1)
		owners := workers{primary: selectShare(general, index, m.GetShardCount())}
		large := owners
		if local := listLocalCompactors(&m.Shards[shardID], namesByMachine); len(local) > 0 {
			owners = workers{local[:1], local[1:min(2, len(local))]}
			large = workers{local[min(1, len(local)-1):], local[:1]}
		}
		if len(pool) > 0 {
			large = workers{selectShare(pool, index, m.GetShardCount()), owners.primary}
		}
		scope := &shard.JobScope{Default: owners.getResponsibility(name), Large: large.getResponsibility(name), LargeCollections: largeByShard[shardID]}
		if scope.Default != shard.Excluded || scope.HasPrimary() {
			scopes[shardID] = scope
		}
	}
	return scopes
}

// workers names the compactors of one kind of job in one shard.
type workers struct{ primary, secondary []string }

func (w workers) getResponsibility(name string) shard.Responsibility {
	switch {
	case slices.Contains(w.primary, name):
		return shard.Primary
	case slices.Contains(w.secondary, name):
		return shard.Secondary
	default:
		return shard.Excluded
	}
}

// listLocalCompactors returns the compactors on the machines of a shard's replicas, the leader's first.
func listLocalCompactors(located *placement.Shard, namesByMachine map[string]string) (names []string) {
	for _, replica := range slices.Concat([]*placement.Member{located.Leader}, located.Replicas) {
		if replica == nil {
			continue
		}
		if name, exists := namesByMachine[replica.Machine]; exists && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// selectShare returns consecutive names for the shard at shardIndex, so that all names get equally many shards.
func selectShare(names []string, shardIndex, shardCount int) (selected []string) {
	count := min(len(names), max(minSharingCount, (len(names)+shardCount-1)/shardCount))
	for position := range count {
		selected = append(selected, names[(shardIndex*count+position)%len(names)])
	}
	return selected
}

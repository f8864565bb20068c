package compactor

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// minSharingCount compactors share the jobs of a shard that has none on its own machines. One flushes a bulk load,
	// two merge it, and one may fail.
	minSharingCount = 4
	// secondaryCount further pool compactors take the overdue jobs of a shard's large collections.
	secondaryCount = 6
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
			lastMap, scopes = current, assignScopes(name, current)
			if current.GetShardCount() > len(fullScopes) {
				fullScopes = newFullScopes(current.GetShardCount())
			}
		}
		if scopes != nil {
			listedTime = time.Now()
		} else if time.Since(listedTime) >= unlistedTimeout {
			return fullScopes
		}
		return scopes
	}
}

// assignScopes returns nil if m does not list the compactor name. See journal/decisions/compaction-placement.md.
//
//   - The compactor on a shard's leading machine runs its jobs, and the one on the next replica's machine takes overdue ones.
//     Without either, a few compactors share the shard.
//   - A few pool compactors drain and merge the shard's large collections. Without a pool, compactors that run alone beside
//     cells do, or else those on its followers' machines, because the leader's links carry the replication.
func assignScopes(name string, m *placement.Map) Scopes {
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
	for id := range m.Collections {
		shardID := m.SelectShard(id)
		largeByShard[shardID] = append(largeByShard[shardID], id)
	}
	scopes := Scopes{}
	for index := range m.GetShardCount() {
		shardID := statemachine.ShardID(index + 1)
		var owners, large workers
		isPoolSecondary := false
		if local := listLocalCompactors(&m.Shards[shardID], namesByMachine); len(local) > 0 {
			owners = workers{local[:1], local[1:min(2, len(local))]}
			large = workers{local[min(1, len(local)-1):], local[:1]}
		} else {
			owners.primary = selectShare(general, index, m.GetShardCount(), nil).primary
			large = owners
		}
		if len(pool) > 0 && len(largeByShard[shardID]) > 0 {
			large = selectShare(pool, index, m.GetShardCount(), estimateSliceTraffic(m, pool, largeByShard[shardID]))
			isPoolSecondary = slices.Contains(large.secondary, name)
			large.secondary = slices.Concat(large.secondary, owners.primary)
		}
		scope := &shardproto.JobScope{Default: owners.getResponsibility(name), Large: large.getResponsibility(name), LargeCollections: largeByShard[shardID]}
		if scope.Default != shardproto.Excluded || scope.HasPrimary() || isPoolSecondary {
			scopes[shardID] = scope
		}
	}
	return scopes
}

// workers names the compactors of one kind of job in one shard.
type workers struct{ primary, secondary []string }

func (w workers) getResponsibility(name string) shardproto.Responsibility {
	switch {
	case slices.Contains(w.primary, name):
		return shardproto.Primary
	case slices.Contains(w.secondary, name):
		return shardproto.Secondary
	default:
		return shardproto.Excluded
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

// estimateSliceTraffic returns, per compactor, the bytes per second that its machine receives as a query node of collections.
func estimateSliceTraffic(m *placement.Map, compactors []string, collections []collection.ID) map[string]float64 {
	// An owner receives the log, the flushes and the merges, and a standby at most the last two.
	const ownerCopyCount, standbyCopyCount, minWriteRate = 3, 2, 1 << 20
	ratesByMachine, rates := map[string]float64{}, map[string]float64{}
	for _, id := range collections {
		assignment := m.Collections[id]
		sliceRate := max(assignment.Demand.WriteRate, minWriteRate) / float64(len(assignment.Slices))
		for _, slice := range assignment.Slices {
			ratesByMachine[m.Members[slice.Owner].Machine] += ownerCopyCount * math.Ceil(sliceRate)
			ratesByMachine[m.Members[slice.Standby].Machine] += standbyCopyCount * math.Ceil(sliceRate)
		}
	}
	delete(ratesByMachine, "")
	for _, name := range compactors {
		rates[name] = ratesByMachine[m.Members[name].Machine]
	}
	return rates
}

// selectShare returns the names with the least traffic, and at least two. Among equal ones it takes consecutive names for
// the shard at shardIndex, so that all get equally many shards. The next ones are secondaries.
func selectShare(names []string, shardIndex, shardCount int, traffic map[string]float64) workers {
	count := min(len(names), max(minSharingCount, (len(names)+shardCount-1)/shardCount))
	start := shardIndex * count % len(names)
	ranked := slices.Concat(names[start:], names[:start])
	slices.SortStableFunc(ranked, func(left, right string) int { return cmp.Compare(traffic[left], traffic[right]) })
	for count > 2 && traffic[ranked[count-1]] > traffic[ranked[0]] {
		count--
	}
	return workers{ranked[:count], ranked[count:min(len(ranked), count+secondaryCount)]}
}

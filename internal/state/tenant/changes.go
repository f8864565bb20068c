package tenant

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/wire"
)

// maxRecentChanges bounds machine.recentChanges. A cache that is further behind loads all tenants.
const maxRecentChanges = 1 << 16

type recentChange struct {
	name             string
	previousChecksum uint64
}

// hashTenant returns 0 for nil.
func hashTenant(tenant *Tenant) uint64 {
	if tenant == nil {
		return 0
	}
	return xxhash.Sum64(wire.Marshal(tenant))
}

// recordChange starts a version in which current replaces previous as the live tenant with name. Each may be nil.
func (m *machine) recordChange(name string, previous, current *Tenant) {
	m.version++
	m.dirtyNames[name] = struct{}{}
	if len(m.recentChanges) == maxRecentChanges {
		m.recentChanges = slices.Delete(m.recentChanges, 0, maxRecentChanges/2)
	}
	m.recentChanges = append(m.recentChanges, recentChange{name: name, previousChecksum: m.checksum})
	m.checksum += hashTenant(current) - hashTenant(previous)
}

// findChangesSince returns false unless the machine recently had version, with checksum if that is not nil.
func (m *machine) findChangesSince(version uint64, checksum *uint64) ([]recentChange, bool) {
	if version == 0 || version > m.version || m.version-version > uint64(len(m.recentChanges)) {
		return nil, false
	}
	found, expectedChecksum := m.recentChanges[len(m.recentChanges)-int(m.version-version):], m.checksum
	if len(found) > 0 {
		expectedChecksum = found[0].previousChecksum
	}
	return found, checksum == nil || *checksum == expectedChecksum
}

func (m *machine) collectChanges(arguments *request) *changeSet {
	changes := &changeSet{Version: m.version, Checksum: m.checksum}
	found, isKnown := m.findChangesSince(arguments.Version, arguments.Checksum)
	if !isKnown {
		changes.IsComplete, changes.Tenants = true, m.live.Values()
		return changes
	}
	names := make([]string, len(found))
	for index, change := range found {
		names[index] = change.name
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if tenant, exists := m.live.Get(name); exists {
			changes.Tenants = append(changes.Tenants, tenant)
		} else {
			changes.DeletedNames = append(changes.DeletedNames, name)
		}
	}
	return changes
}

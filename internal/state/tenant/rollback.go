package tenant

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A rollback lowers machine.version, while the catalogs may keep the databases and tombstones of the lost incarnations.
// So each restart of a majority raises it to RestartTerm * versionsPerTerm. That term is at least the Unix time in
// milliseconds, and no shard applies versionsPerTerm commands in one.
const versionsPerTerm = 1 << 16

// getPendingVersion returns the argument of the commandSkipVersions that is due, or 0. DefaultIncarnation precedes it.
func (m *machine) getPendingVersion(log statemachine.LogStatus, clusterVersion version.Version) uint64 {
	minVersion := log.RestartTerm * versionsPerTerm
	if m.version == 0 || m.version >= minVersion || clusterVersion < version.Histories {
		return 0
	}
	return minVersion
}

// mayReissueIncarnation reports whether command must wait for commandSkipVersions.
func (m *machine) mayReissueIncarnation(command *statemachine.Command, name string, log statemachine.LogStatus) bool {
	issuesIncarnation := command.Kind == commandCreate && name != DefaultName || command.Kind == commandStartRestore
	return issuesIncarnation && m.getPendingVersion(log, command.Version) != 0
}

func (m *machine) skipVersions(command *statemachine.Command) ([]byte, error) {
	var arguments request
	if err := wire.Unmarshal(command.Body, &arguments); err != nil || arguments.Version <= m.version {
		return nil, err
	}
	m.version, m.recentChanges = arguments.Version, nil
	m.recordChange(DefaultName, nil, nil)
	return nil, nil
}

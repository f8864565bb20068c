package catalog

import (
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// A rollback lowers machine.nextIntent, while data shards refuse a creation with a sequence that they have seen
	// finished, and clients may still finish the lost sequences. So each restart of a majority raises nextIntent to
	// RestartTerm * intentsPerTerm. That term is at least the Unix time in milliseconds, and no catalog records
	// intentsPerTerm intents in one.
	intentsPerTerm = 1 << 16
	// skipPollInterval is the interval at which a command that waits for commandSkipIntents asks for admission again.
	skipPollInterval = 10 * time.Millisecond
)

// getSkipTarget returns the StartIntent of the commandSkipIntents that is due, or 0. An accepted loss activates
// version.Histories by itself, so the command is due even before that.
func (m *machine) getSkipTarget(log statemachine.LogStatus, shardVersion version.Version) intentSequence {
	target := intentSequence(log.RestartTerm * intentsPerTerm)
	if m.nextIntent >= target || shardVersion < version.Histories && log.History == 0 {
		return 0
	}
	return target
}

// mayReissueSequence reports whether command must wait for commandSkipIntents. Its kind does not matter, because the
// FinishedIntents of any request can record an intent.
func (m *machine) mayReissueSequence(command *statemachine.Command, log statemachine.LogStatus) bool {
	return command.Kind != commandSkipIntents && m.getSkipTarget(log, command.Version) != 0
}

func (m *machine) skipIntents(arguments *request, _ *reply, _ *statemachine.Command) error {
	m.raiseNextIntent(arguments.StartIntent)
	return nil
}

func (m *machine) raiseNextIntent(minSequence intentSequence) {
	m.nextIntent = max(m.nextIntent, minSequence)
	m.markDirty(keyHeader, [identifierLength]byte{})
}

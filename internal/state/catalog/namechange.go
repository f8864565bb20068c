package catalog

// A name change takes a name from a collection, a database or a tenant, or returns it from the recycle bin. A client may
// have prepared it with writes in other shards, so a backup takes all its checkpoints between two name changes.

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	namePausePollInterval = 10 * time.Millisecond
	// maxNameDelay bounds a series of shorter pauses, so that concurrent backups make no request miss its deadline.
	maxNameDelay = statemachine.RequestTimeout / 2
	// minNamePauseGap separates two series, and lets the delayed commands pass.
	minNamePauseGap = 200 * time.Millisecond
)

// setNamePause requires p.mutex.
func (p *forkPauses) setNamePause(pause ForkPause, now statemachine.Time) {
	if now >= p.nameEndTime+statemachine.Time(minNamePauseGap) || now < p.nameStartTime || p.nameEndTime == 0 {
		p.nameStartTime, p.nameEndTime = now, 0
	}
	wasActive := p.names.isActive(now)
	remaining := max(pause.NameDuration, maxNameDelay) - time.Duration(now-p.nameStartTime)
	p.names.setDuration(pause.ID, min(pause.NameDuration, remaining), now)
	if wasActive {
		p.nameEndTime = now
	}
	for _, endTime := range p.names {
		p.nameEndTime = max(p.nameEndTime, endTime)
	}
}

func (p *forkPauses) areNamesPaused(now statemachine.Time) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.names.isActive(now)
}

func isNameChange(kind statemachine.Kind, arguments *request) bool {
	switch kind {
	case commandSwapCollections, commandDeleteCollection, commandDeleteDatabase, commandRestoreCollection, commandRestorePage:
		return true
	case deletelock.CommandLock: // It precedes the commit of a tenant's deletion in the system shard.
		return true
	case commandUpdateCollection:
		return arguments.Collection.Name != ""
	default:
		return false
	}
}

func (m *machine) countNameChange(kind statemachine.Kind, arguments *request) {
	if isNameChange(kind, arguments) {
		m.nameVersion++
	}
}

// delayNameChange returns the zero value unless command is a name change within a ForkPause.NameDuration.
func (m *machine) delayNameChange(command *statemachine.Command) statemachine.Admission {
	mayChangeName := command.Kind == commandUpdateCollection || isNameChange(command.Kind, &request{})
	if !mayChangeName || !m.forkPauses.areNamesPaused(command.Time) {
		return statemachine.Admission{}
	}
	var arguments request
	if command.Kind != deletelock.CommandLock && (wire.Unmarshal(command.Body, &arguments) != nil || !isNameChange(command.Kind, &arguments)) {
		return statemachine.Admission{}
	}
	return statemachine.Admission{Retry: true, Delay: namePausePollInterval, Tenant: arguments.Tenant}
}

// HasNameChangeSince is also true if a catalog has another leader than at earlier.
func (marks ReplacementMarks) HasNameChangeSince(earlier ReplacementMarks) bool {
	return !slices.EqualFunc(marks, earlier, func(left, right replacementMark) bool { return left.NameVersion == right.NameVersion })
}

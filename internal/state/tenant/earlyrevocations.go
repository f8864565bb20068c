package tenant

// Below version.StateValidation the replicated state cannot track revocations, and a leader of an earlier release stores
// none. So the RevocationList then gets only statusRevoked, which is final and never becomes wrong. Each replica
// remembers the keys that it has seen removed, and each new leader revokes the listed keys again. Only the reads of keys after
// the restart of a majority wait for that.

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// earlyRevocations has the keys that this process has seen removed below version.StateValidation, and has not stored.
type earlyRevocations struct {
	mutex    sync.Mutex
	statuses accessStatuses
}

func (e *earlyRevocations) addKeys(ids []subjectID) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.statuses == nil {
		e.statuses = accessStatuses{}
	}
	for _, id := range ids {
		e.statuses[id] = statusRevoked
	}
}

func (e *earlyRevocations) takeStatuses() (taken accessStatuses) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	taken, e.statuses = e.statuses, nil
	return taken
}

func (p *revocationPublisher) storeEarlyRevocations(ctx context.Context, client statemachine.Client) error {
	statuses := p.early.takeStatuses()
	if len(statuses) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	list, err := ReadRevocationList(ctx, p.GetStore(client))
	if err == nil {
		err = list.storeChanges(ctx, p.GetStore(client), statuses)
	}
	if err != nil {
		p.early.addKeys(slices.Collect(maps.Keys(statuses)))
	}
	return err
}

// repeatEarlyRevocations replaces commandApplyRevocations below version.StateValidation. It also reports whether the list
// is from after a finalization, which a rollback has then lost.
func (p *revocationPublisher) repeatEarlyRevocations(ctx context.Context, client statemachine.Client) (isFinalizationLost bool, _ error) {
	storeContext, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	list, err := ReadRevocationList(storeContext, p.GetStore(client))
	if ctx.Err() != nil { // The end of the leadership is no failure of the store.
		return false, ctx.Err()
	}
	p.isRepeatingFinalization.Store(err == nil && list.origin != nil)
	if err != nil || len(list.statuses) == 0 && list.origin == nil {
		p.hasTriedList.Store(true)
		return false, err
	}
	if list.origin != nil {
		if err := p.repeatFinalization(ctx, client); errcode.GetCode(err) != errcode.VersionNotActive {
			p.hasTriedList.Store(true) // isRepeatingFinalization stops the keys.
			return false, err
		}
	}
	state, err := readMessage[changeSet](ctx, client.ReadBulk, readChanges, request{IsFromPublisher: true})
	for _, owner := range state.Tenants {
		for _, key := range owner.Keys {
			if err == nil && list.statuses[key.getSubjectID()] == statusRevoked {
				arguments := request{Name: owner.Name, Incarnation: owner.Incarnation, Key: Key{ID: key.ID}}
				if _, err = client.Propose(ctx, getAddress(commandRevokeKey), wire.Marshal(arguments)); errcode.GetCode(err) == errcode.NotFound {
					err = nil
				}
			}
		}
	}
	if err == nil {
		p.hasTriedList.Store(true)
	}
	return list.origin != nil, err
}

// repeatFinalization lets commandApplyRevocations apply the listed suspensions and deletions. Repeating those with the earlier
// commands would not do, because their end could not reach the list.
func (p *revocationPublisher) repeatFinalization(ctx context.Context, client statemachine.Client) error {
	err := p.RepeatFinalization(ctx, client, version.StateValidation)
	if errcode.GetCode(err) == errcode.VersionNotActive {
		p.isRepeatingFinalization.Store(false)
	}
	return err
}

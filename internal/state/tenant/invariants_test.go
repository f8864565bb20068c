package tenant

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// FuzzCommandSequence applies the commands that requests cause, in any order, to three names. Each pair of bytes is one command.
func FuzzCommandSequence(f *testing.F) {
	kinds := []statemachine.Kind{
		commandCreate, commandStartDeletion, commandFinishDeletion, commandStartRestore, commandFinishRestore, commandAbortDeletion,
		commandStartPurge, commandFinishPurge, commandExpireBinEntries, commandCreateKey, commandSetSuspended,
	}
	f.Add([]byte{0, 0, 1, 3, 0, 0, 2, 0, 3, 0, 0, 0, 4, 0, 1, 0, 7, 0})
	f.Fuzz(func(t *testing.T, steps []byte) {
		m := newMachine()
		requireCode(t, m.FinishLoad(), errcode.OK)
		for index := 0; index+1 < min(len(steps), 250); index += 2 {
			kind, choice := kinds[int(steps[index])%len(kinds)], steps[index+1]
			arguments := request{Name: []string{"a", "b", "c"}[choice%3], DeletedAt: int64(choice / 3 % 2), Seed: [16]byte{1, byte(index)}}
			if live, exists := m.live.Get(arguments.Name); exists {
				arguments.Epoch = live.getDeletionEpoch()
			} else if deleted := m.deleting[arguments.Name]; deleted != nil {
				arguments.Incarnation = deleted.Incarnation
			}
			for incarnation, recycled := range m.bin {
				if recycled.Tenant.Name == []string{"a", "b", "c"}[choice/6%3] {
					arguments.DeletedIncarnation = max(arguments.DeletedIncarnation, incarnation)
				}
			}
			if recycled := m.bin[arguments.DeletedIncarnation]; recycled != nil && kind == commandFinishRestore {
				arguments.Seed = recycled.Seed
			}
			_, _ = m.Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(arguments), Version: version.Binary})
			requireCode(t, m.CheckInvariants(), errcode.OK)
		}
	})
}

func TestLiveNameThatIsBeingDeletedIsAViolation(t *testing.T) {
	m := newMachine()
	requireCode(t, m.FinishLoad(), errcode.OK)
	requireCode(t, m.CheckLastChange(), errcode.OK)
	m.deleting[DefaultName] = &Tenant{Name: DefaultName}
	if m.CheckLastChange() == nil {
		t.Error("the check accepts a name that is both live and being deleted")
	}
}

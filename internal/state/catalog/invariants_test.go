package catalog

import (
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// FuzzCommandSequence applies the commands that requests cause, in any order, to two databases and three collection names.
// Each pair of bytes is one command. A new ID is unique, because the node and not the request chooses it.
func FuzzCommandSequence(f *testing.F) {
	kinds := []statemachine.Kind{
		commandCreateCollection, commandFinishIntents, commandForkCollection, commandSwapCollections, commandDeleteCollection,
		commandRestoreCollection, commandUpdateCollection, commandCreateDatabase, commandDeleteDatabase, commandRestoreDatabase,
		commandRestorePage, commandPurgeBinEntry, commandExpireBinEntries,
	}
	f.Add([]byte{0, 0, 1, 0, 2, 1, 1, 0, 3, 0, 4, 12, 1, 0, 5, 2, 7, 6, 8, 12, 1, 0, 9, 0, 10, 0, 11, 0, 12, 0})
	f.Fuzz(func(t *testing.T, steps []byte) {
		m, names := newMachine(), []string{"a", "b", "c"}
		requireCode(t, m.FinishLoad(), errcode.OK)
		for index := 0; index+1 < min(len(steps), 250); index += 2 {
			kind, choice := kinds[int(steps[index])%len(kinds)], int(steps[index+1])
			arguments := newRequest(defaultTenant, []string{DefaultDatabaseName, "other"}[choice/6%2])
			arguments.Collection.Name, arguments.OtherName = names[choice%3], names[(choice+1+choice/3%2)%3]
			arguments.DeletedAt, arguments.DatabaseID = int64(choice/12%2), collection.DatabaseID{2, byte(index)}
			if database, err := m.findDatabase(arguments); err == nil {
				arguments.LockedID = database.ID
				if found := m.findEntryByName(database, arguments.Collection.Name); found != nil && kind != commandDeleteDatabase {
					arguments.LockedID = found.id
				}
				if source := m.findEntryByName(database, arguments.OtherName); source != nil {
					arguments.Source = source.id
				}
			}
			if recycled, exists := m.bin.listing.GetAt(choice / 24 % max(1, m.bin.listing.Len())); exists {
				arguments.ListedID, arguments.IsCollectionBin = recycled.ListedID, recycled.isCollection()
			}
			switch kind {
			case commandCreateCollection, commandForkCollection, commandRestoreCollection:
				arguments.Collection.ID = collection.ID{1, byte(index)}
			case commandUpdateCollection:
				arguments.Collection.ID = arguments.Source
			case commandRestorePage:
				arguments.StartIntent, _, _ = m.intents.Max()
				arguments.IsLastPage = true
			case commandFinishIntents:
				for _, unfinished := range m.intents.Values() {
					if unfinished.Kind != intentRestoreDatabase {
						arguments.FinishedIntents = append(arguments.FinishedIntents, unfinished.Sequence)
					}
				}
			}
			_, _ = m.Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(arguments), Version: version.Binary})
			requireCode(t, m.CheckInvariants(), errcode.OK)
		}
	})
}

func TestReissuedIntentSequenceIsAViolation(t *testing.T) {
	m := newMachine()
	requireCode(t, m.FinishLoad(), errcode.OK)
	m.insertIntent(&intent{Sequence: m.nextIntent, Kind: intentCreateCollection})
	if m.CheckLastChange() == nil {
		t.Error("the check accepts an intent whose sequence is the next one")
	}
}

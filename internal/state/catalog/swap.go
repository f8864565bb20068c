package catalog

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *machine) swapCollections(arguments *request, _ *reply, _ *statemachine.Command) error {
	first, err := m.findEntry(arguments)
	if err != nil {
		return err
	}
	second := m.findEntryByName(first.database, arguments.OtherName)
	if second == nil {
		return newCollectionNotFoundError(arguments.OtherName)
	}
	if expected := arguments.SwappedIDs; expected != nil && *expected != [...]collection.ID{first.id, second.id} {
		return errcode.Errorf(errcode.Conflict, "the names [%s] and [%s] have the IDs %s and %s, expected %s and %s",
			arguments.Collection.Name, arguments.OtherName, first.id, second.id, expected[0], expected[1])
	}
	if first.id == second.id {
		return nil
	}
	swapped := [...]*entry{first.detachEntry(), second.detachEntry()}
	m.unlinkEntry(first)
	m.unlinkEntry(second)
	first.name, second.name = second.name, first.name
	for _, renamed := range swapped {
		m.insertEntry(renamed)
		m.countDirtyAttribute(renamed.largeMetadata)
	}
	first.database.orderVersion++
	return nil
}

// SwapCollections exchanges the names of two collections atomically. Unless expectedIDs is nil, it returns
// errcode.Conflict if the names have other IDs.
func (c *Client) SwapCollections(
	ctx context.Context, owner *tenant.Tenant, database string, names [2]string, expectedIDs *[2]collection.ID,
) error {
	arguments := newRequest(owner, database)
	arguments.Collection.Name, arguments.OtherName, arguments.SwappedIDs = names[0], names[1], expectedIDs
	_, err := c.proposeCommand(ctx, commandSwapCollections, arguments)
	return err
}

package shard

import (
	"cmp"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// keyPageLength bounds the idempotency keys that one command copies ahead of a move.
const keyPageLength = 4096

// readKeyPage returns the next keys that the target lacks, or none if the copy of the frozen slots can take them.
func (m *Machine) readKeyPage(request shardproto.KeyPageRequest, query *statemachine.Query) (page shardproto.KeyPage, _ error) {
	table, err := m.slots.SelectTable(request.Order.FoundingShardCount)
	if err != nil {
		return page, err
	}
	page.Order, page.Time = request.Order, query.Time
	keyCount := 0
	for _, c := range m.registry.ListCollectionsInSlots(request.Order.Slots, table.GetAllSlots().GetLength()) {
		if m.writeKeys.CountKeys(c.ID) == 0 {
			continue
		}
		page.IDs = append(page.IDs, c.ID)
		keyCount += m.writeKeys.ExportKeys(&page.Keys, c.ID, request.Cursors, keyPageLength-keyCount, query.Time)
		if keyCount == keyPageLength {
			return page, nil
		}
	}
	return shardproto.KeyPage{}, nil
}

// mergeKeys refuses a delayed page, which could replace keys that a request or an installed copy relies on.
func (m *Machine) mergeKeys(page shardproto.KeyPage, command *statemachine.Command) (shardproto.Empty, error) {
	err := cmp.Or(m.slots.CheckForeign(page.Order), m.validateKeys(&page.Keys, page.IDs, getRules(command)))
	if err == nil {
		m.writeKeys.ImportKeys(&page.Keys, page.IDs, shardproto.TimeShift(command.Time-page.Time), getRules(command).renewsKeyGenerations())
	}
	return shardproto.Empty{}, err
}

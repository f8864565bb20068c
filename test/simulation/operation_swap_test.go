package simulation

import (
	"net/http"
	"path"
)

// The model's collection exchanges its name with an empty collection, which is then purged under the former name.
var _ = registerOperation(operation{
	name: "swap", percent: 40, effects: []string{"swapped names"},
	startOnModel: func(m *modelClient) workload { return workload{stepWeight: 1, runStep: m.planSwap} },
})

func (m *modelClient) planSwap() error {
	names, ids := []string{m.names[collectionLevel], m.generateName()}, []string{m.getCollectionID(), ""}
	listPath := m.getListPath(collectionLevel, "")
	m.planSteps(func() error {
		return m.sendChange(http.MethodPost, listPath, jsonObject{"name": names[1]}, false, http.StatusConflict)
	}, func() (err error) {
		ids[1], _, err = m.lookUpResource(collectionLevel, names[1])
		return err
	}, func() error {
		// With ids, a repetition gets 409 instead of undoing the swap.
		body := jsonObject{"names": names, "ids": ids}
		return m.sendChange(http.MethodPost, path.Dir(listPath)+"/swap_collections", body, false, http.StatusConflict)
	}, func() error {
		m.names[collectionLevel] = names[1]
		return m.purgeResource(collectionLevel, names[0])
	}, m.openCollection, func() error {
		if m.cluster.counters.addCount("swapped names", 1); m.getCollectionID() != ids[0] {
			m.cluster.reportViolation("name=%s has id=%s after a swap of ids=%v", names[1], m.getCollectionID(), ids)
		}
		return nil
	}, m.compareAllRows)
	return nil
}

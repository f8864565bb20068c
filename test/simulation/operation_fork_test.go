package simulation

import "net/http"

// The model continues with a fork, and purges its source.
var _ = registerOperation(operation{
	name: "fork", percent: 50, effects: []string{"purged source of a fork"},
	startOnModel: func(m *modelClient) workload { return workload{stepWeight: 1, runStep: m.planFork} },
})

func (m *modelClient) planFork() error {
	sourceName := m.names[collectionLevel]
	m.names[collectionLevel] = m.generateName()
	m.planSteps(func() error {
		return m.sendChange(http.MethodPost, m.path+"/fork", jsonObject{"new_name": m.names[collectionLevel]}, false, http.StatusConflict)
	}, func() error {
		err := m.purgeResource(collectionLevel, sourceName)
		if err == nil {
			m.cluster.counters.addCount("purged source of a fork", 1)
		}
		return err
	}, m.openCollection, m.compareAllRows)
	return nil
}

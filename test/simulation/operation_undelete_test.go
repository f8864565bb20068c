package simulation

import (
	"net/http"
	"slices"
	"time"
)

// The model's collection, database and tenant are deleted, and restored from the recycle bin.
var _ = registerOperation(operation{
	name: "undelete", percent: 50, effects: []string{"restored tenants", "restored databases", "restored collections"},
	startOnModel: func(m *modelClient) workload {
		return workload{stepWeight: 2, runStep: func() error {
			m.planRecycling(pickValue(m.random, []int{2}, []int{1}, []int{0}, []int{2, 1}, []int{2, 1, 0}))
			return nil
		}}
	},
})

// planRecycling deletes levels, which are ordered from the inside, and restores them from the outside.
func (m *modelClient) planRecycling(levels []int) {
	m.deleteTime = time.Now()
	for _, level := range levels {
		m.planSteps(func() error { return m.deleteResource(level, m.names[level], false) })
	}
	for _, level := range slices.Backward(levels) {
		name := m.generateName()
		m.planSteps(func() error { return m.restoreResource(level, name) })
	}
	m.planSteps(m.openCollection, m.compareAllRows)
}

func (m *modelClient) restoreResource(level int, name string) error {
	binPath := m.getListPath(level, "deleted_")
	entries, err := m.cluster.listResources(binPath)
	index := slices.IndexFunc(entries, func(entry listedResource) bool { return entry.Name == m.names[level] })
	if index >= 0 {
		path := binPath + "/" + entries[index].ID + "/restore"
		err = m.sendChange(http.MethodPost, path, jsonObject{"name": name}, false, http.StatusNotFound)
	}
	if err != nil {
		return err
	}
	_, status, err := m.lookUpResource(level, name)
	if status == http.StatusNotFound {
		if age := time.Since(m.deleteTime); age < m.cluster.Policy.GetRecycleAge() {
			m.cluster.reportViolation("name=%s has left %s at age=%v", m.names[level], binPath, age)
		}
		return errEntryExpired
	}
	if err == nil {
		m.names[level] = name
		m.cluster.counters.addCount("restored "+resourceKinds[level], 1)
	}
	return err
}

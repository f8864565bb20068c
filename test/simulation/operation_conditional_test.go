package simulation

import (
	"context"
	"net/http"
	"slices"
)

// The model reads versions, writes with if_versions, and patches by a filter.
var _ = registerOperation(operation{
	name: "conditional-write", percent: 50, writesRows: true,
	effects: []string{"conditional write"}, counters: []string{"compared versions", "refused stale version", "patch by a filter"},
	startOnModel: func(m *modelClient) workload {
		v := &versionClient{model: m, rowsByVersion: map[recordVersion]modelRow{}}
		return workload{
			stepWeight: 5, runStep: func() error { return pickValue(m.random, v.writeConditionally, v.writeConditionally, m.patchGroup)() },
			settle: func() error {
				_, err := v.readVersions()
				return err
			},
			returnToPoint: func(recoveryPoint) error { return v.sendVersionsOfLostHistory() },
		}
	},
})

type recordVersion struct {
	collectionID, id string
	version          uint64
}

type versionClient struct {
	model *modelClient
	// rowsByVersion holds every version that the client has read, in any cluster and history.
	rowsByVersion map[recordVersion]modelRow
}

// readVersions returns the current ones by ID, and reports a version that has had two meanings.
func (v *versionClient) readVersions() (map[string]uint64, error) {
	var answer struct {
		rowsAnswer
		Versions []uint64
	}
	m, versions := v.model, map[string]uint64{}
	if err := m.sendRequest(http.MethodPost, "get", jsonObject{"include": slices.Concat(modelColumns, []string{"versions"})}, &answer); err != nil {
		return nil, err
	}
	for index, id := range answer.IDs {
		key, row := recordVersion{m.getCollectionID(), id, answer.Versions[index]}, answer.getRow(index)
		if previous, exists := v.rowsByVersion[key]; exists && previous != row {
			m.cluster.reportViolation("version=%d names row=%v and row=%v", key.version, previous, row)
		}
		v.rowsByVersion[key], versions[id] = row, key.version
	}
	m.cluster.counters.addCount("compared versions", len(versions))
	return versions, nil
}

// writeConditionally requires that a stale version conflicts, and that the current ones do not.
func (v *versionClient) writeConditionally() error {
	m := v.model
	versions, err := v.readVersions()
	if err == nil {
		err = v.sendStaleVersions(1, func(key recordVersion, _ modelRow) bool { return versions[key.id] != key.version })
	}
	if err != nil {
		return err
	}
	route, rows, operands := pickValue(m.random, "upsert", "update", "delete"), slices.Clone(m.rows), m.generateRows(true, true)
	var conditions []uint64
	for _, operand := range operands {
		rows, conditions = applyOperand(rows, route, operand), append(conditions, versions[operand.id])
	}
	body := encodeRows(route, operands)
	body["if_versions"] = conditions
	if err = m.sendWrite(route, body, rows); err == nil {
		m.cluster.counters.addCount("conditional write", 1)
	}
	return err
}

// sendVersionsOfLostHistory requires that a version from before a recovery conflicts, also for an unchanged row.
func (v *versionClient) sendVersionsOfLostHistory() error {
	if err := v.model.runPendingSteps(); err != nil {
		return err
	}
	return v.sendStaleVersions(5, func(_ recordVersion, row modelRow) bool { return slices.Contains(v.model.rows, row) })
}

// sendStaleVersions sends at most maxCount deletions, each of which must get 409.
func (v *versionClient) sendStaleVersions(maxCount int, isStale func(recordVersion, modelRow) bool) error {
	m := v.model
	for key, row := range v.rowsByVersion {
		if maxCount == 0 || key.collectionID != m.getCollectionID() || !isStale(key, row) {
			continue
		}
		maxCount--
		body := jsonObject{"ids": []string{key.id}, "if_versions": []uint64{key.version}}
		switch status, err := m.cluster.getAPI(m.random).SendRequest(context.Background(), http.MethodPost, m.path+"/delete", body, nil); {
		case status == http.StatusConflict:
			m.cluster.counters.addCount("refused stale version", 1)
		case err == nil:
			m.cluster.reportViolation("the deletion of id=%s was accepted with the stale version=%d", key.id, key.version)
		default:
			return m.classifyError(status, err)
		}
	}
	return nil
}

func (m *modelClient) patchGroup() error {
	group, newGroup, rows := m.random.IntN(groupCount), m.random.IntN(groupCount), slices.Clone(m.rows)
	for index := range rows {
		if rows[index].group == group {
			rows[index].group = newGroup
		}
	}
	err := m.sendWrite("patch", jsonObject{"where": jsonObject{"group": group}, "metadata": jsonObject{"group": newGroup}}, rows)
	if err == nil {
		m.cluster.counters.addCount("patch by a filter", 1)
	}
	return err
}

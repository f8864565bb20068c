package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// modelSnapshot is a model between two of its writes.
type modelSnapshot struct {
	time, deleteTime time.Time
	possibleRows     [][]modelRow
	collectionID     string
	isCreating       bool
	keyCount         int
	lifetimes        []lifetime
}

func (s modelSnapshot) String() string {
	return fmt.Sprintf("{time=%v collection_id=%s possible_rows=%v}", s.time, s.collectionID, s.possibleRows)
}

type snapshotLog []modelSnapshot

// addSnapshot must follow each change of the model.
func (m *modelClient) addSnapshot() {
	if m.cluster.isLastPeriod() {
		return
	}
	snapshot := modelSnapshot{time.Now(), m.deleteTime, [][]modelRow{m.rows}, m.getCollectionID(), m.isCreating, m.keyCount, slices.Clone(m.lifetimes)}
	if m.isUncertain {
		snapshot.possibleRows = append(snapshot.possibleRows, m.uncertainRows)
	}
	m.snapshots = append(m.snapshots, snapshot)
}

// selectWindow returns the snapshots from the last one before point to the first one after it.
func (l snapshotLog) selectWindow(point recoveryPoint) snapshotLog {
	start, end := 0, len(l)-1
	for start < end && l[start+1].time.Before(point.startTime) {
		start++
	}
	for end > start && l[end-1].time.After(point.endTime) {
		end--
	}
	return l[start : end+1]
}

func (l snapshotLog) containsRows(rows []modelRow) bool {
	return slices.ContainsFunc(l, func(snapshot modelSnapshot) bool {
		return slices.ContainsFunc(snapshot.possibleRows, func(possible []modelRow) bool { return slices.Equal(possible, rows) })
	})
}

func (l snapshotLog) containsID(collectionID string) bool {
	return slices.ContainsFunc(l, func(snapshot modelSnapshot) bool { return snapshot.collectionID == collectionID })
}

// recoveredCollection is a collection with a name of the model.
type recoveredCollection struct {
	names [len(resourceKinds)]string
	id    string
	rows  []modelRow
}

// returnToPoint empties the model's recycle bins, because point may be in the middle of any plan. Each collection must then have rows
// that the model once had, and one must have those of point. The model continues with that one, and purges the others.
func (m *modelClient) returnToPoint(point recoveryPoint) error {
	window := m.snapshots.selectWindow(point)
	collections, err := m.listRecoveredCollections("", nil)
	if err != nil {
		return err
	}
	var selected *recoveredCollection
	for index, found := range collections {
		if !m.snapshots.containsRows(found.rows) {
			m.cluster.reportViolation("names=%v have rows=%v, which the model has never had", found.names, found.rows)
		}
		if window.containsRows(found.rows) && (selected == nil || !window.containsID(selected.id) && window.containsID(found.id)) {
			selected = &collections[index]
		}
	}
	isCreating := slices.ContainsFunc(window, func(snapshot modelSnapshot) bool { return snapshot.isCreating })
	mayHaveExpired := slices.ContainsFunc(window, func(snapshot modelSnapshot) bool {
		return !snapshot.deleteTime.IsZero() && time.Since(snapshot.deleteTime) >= m.cluster.Policy.GetRecycleAge()
	})
	if point.isAcceptedLoss && m.tenantDeleteTime.After(point.startTime) {
		// The cluster repeats the lost deletion of a tenant, with the recycle bin.
		mayHaveExpired = mayHaveExpired || time.Since(m.tenantDeleteTime) >= m.cluster.Policy.GetRecycleAge()
	}
	switch {
	case isCreating || selected == nil && mayHaveExpired:
		m.planCreation()
	case selected == nil:
		return fmt.Errorf("no collection and no bin entry of %s has the rows of the recovery point: collections=%v snapshots=%v", m.getNamePrefix(), collections, window)
	default:
		m.continueWith(selected, window, point)
	}
	for _, found := range collections {
		if found.names[0] != m.names[0] {
			m.planSteps(func() error { return m.purgeResource(0, found.names[0]) })
		} else if found.names[1] == m.names[1] && found.names != m.names {
			m.planSteps(func() error { return m.purgeResource(collectionLevel, found.names[collectionLevel]) })
		}
	}
	return nil
}

func (m *modelClient) continueWith(selected *recoveredCollection, window snapshotLog, point recoveryPoint) {
	if m.cluster.counters.addCount("recovered collection", 1); !slices.Equal(selected.rows, m.rows) {
		m.cluster.counters.addCount("recovery that lost writes", 1)
	}
	before, after := window[0], window[len(window)-1]
	// replayKeyedWrite then requires that a lost key is refused for good. The model shows any effect of another key.
	// The issue time stays, so the model also sends that of the lost period.
	for _, write := range m.keyedWrites {
		write.isApplied, write.retentionEnd = point.isAcceptedLoss && write.number < after.keyCount, time.Time{}
	}
	// The bounds that changed during point are forgotten. All are if selected may belong to another lineage than they do.
	bounds := make([]lifetime, len(after.lifetimes))
	isSameLineage := !m.hasOtherLineage || selected.id == before.collectionID && selected.id == after.collectionID
	for index, earlier := range before.lifetimes {
		if later := after.lifetimes[index]; isSameLineage && earlier.earliest.Equal(later.earliest) && earlier.latest.Equal(later.latest) {
			bounds[index] = earlier
		}
	}
	m.replaceLifetimes(bounds)
	m.names, m.rows = selected.names, selected.rows
	m.planSteps(m.openCollection)
}

// listRecoveredCollections undeletes and reads what the model has below the resource that has path and names.
func (m *modelClient) listRecoveredCollections(path string, names []string) (collections []recoveredCollection, _ error) {
	level := len(names)
	binPath, listPath := path+"/deleted_"+resourceKinds[level], path+"/"+resourceKinds[level]
	isForeign := func(resource listedResource) bool { return !strings.HasPrefix(resource.Name, m.getNamePrefix()) }
	entries, err := m.cluster.listResources(binPath)
	for _, entry := range slices.DeleteFunc(entries, isForeign) {
		body := jsonObject{"name": m.generateName()}
		err = errors.Join(err, m.sendChange(http.MethodPost, binPath+"/"+entry.ID+"/restore", body, false, http.StatusNotFound))
	}
	if err != nil {
		return nil, fmt.Errorf("empty the bin at path=%s: %w", binPath, err)
	}
	children, err := m.cluster.listResources(listPath)
	for _, child := range slices.DeleteFunc(children, isForeign) {
		childNames := append(slices.Clone(names), child.Name)
		if level < collectionLevel {
			found, childErr := m.listRecoveredCollections(listPath+"/"+child.Name, childNames)
			collections, err = append(collections, found...), errors.Join(err, childErr)
			continue
		}
		var answer rowsAnswer
		_, getErr := m.cluster.getAPI(m.random).SendRequest(context.Background(), http.MethodPost, listPath+"/"+child.ID+"/get", jsonObject{"include": modelColumns}, &answer)
		collections = append(collections, recoveredCollection{[len(resourceKinds)]string(childNames), child.ID, answer.convertToRows()})
		err = errors.Join(err, getErr)
	}
	return collections, err
}

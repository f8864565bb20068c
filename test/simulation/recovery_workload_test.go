package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// modelSnapshot is a client's model between two of its steps.
type modelSnapshot struct {
	time            time.Time
	possibleRows    [][]modelRow
	keyedWriteCount int
	lifetimes       []lifetime
}

// snapshotLog holds a snapshot from after each step. A step writes at most once.
type snapshotLog []modelSnapshot

func (l *snapshotLog) addSnapshot(m *modelClient, lifetimes []lifetime) {
	snapshot := modelSnapshot{time.Now(), [][]modelRow{m.rows}, len(m.keyedWrites), slices.Clone(lifetimes)}
	if m.isUncertain {
		snapshot.possibleRows = append(snapshot.possibleRows, m.uncertainRows)
	}
	*l = append(*l, snapshot)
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

// recoveryWorkload holds the clients whose models can return to a recoveryPoint.
type recoveryWorkload struct {
	cluster    *cluster
	model      *modelClient
	recycler   *recyclingClient
	expiring   *expiringClient
	rewriting  *rewritingClient
	attributes *attributeClient

	modelLog, recyclerLog, expiringLog snapshotLog
	// rowsByVersion holds every version that model has read, in any cluster and history.
	rowsByVersion map[recordVersion]modelRow
}

type recordVersion struct {
	id      string
	version uint64
}

func (c *cluster) createRecoveryWorkload(random *rand.Rand) *recoveryWorkload {
	w := &recoveryWorkload{
		cluster: c, model: c.createModelClient(deriveRandom(random), "model", pickValue(random, 8, 30, 120)),
		recycler: c.createRecyclingClient(deriveRandom(random)), expiring: c.createExpiringClient(deriveRandom(random)),
		rewriting: c.createRewritingClient(deriveRandom(random)), attributes: &attributeClient{cluster: c, random: deriveRandom(random)},
		rowsByVersion: map[recordVersion]modelRow{},
	}
	w.model.feed, w.expiring.hasWrongClocks = &feedCopy{}, false
	w.expiring.ttl *= 8 // Some records must outlast a recovery.
	body := jsonObject{"new_metadata": jsonObject{ttlKey: w.expiring.ttl.Seconds()}}
	c.getAPI(random).RequireSuccess(c.t, http.MethodPut, w.expiring.path, body, nil)
	return w
}

func (w *recoveryWorkload) addSnapshots() {
	w.modelLog.addSnapshot(w.model, nil)
	w.recyclerLog.addSnapshot(&w.recycler.modelClient, nil)
	w.expiringLog.addSnapshot(w.expiring.modelClient, w.expiring.lifetimes)
}

// sendRequests runs until ctx ends. Requests may fail during faults.
func (w *recoveryWorkload) sendRequests(ctx context.Context) {
	var clients sync.WaitGroup
	defer clients.Wait()
	repeatStep := func(random *rand.Rand, meanInterval time.Duration, runStep func()) {
		clients.Go(func() {
			for clock.SleepFor(ctx, drawDuration(random, meanInterval)) {
				runStep()
			}
		})
	}
	w.addSnapshots()
	thinkTime := w.cluster.ThinkTime
	repeatStep(w.model.random, thinkTime/3, func() {
		_ = pickValue(w.model.random, w.model.sendRandomRequest, w.model.sendRandomRequest, w.model.sendRandomRequest, w.compareVersions)()
		w.modelLog.addSnapshot(w.model, nil)
	})
	repeatStep(w.recycler.random, thinkTime/3, func() {
		w.recycler.runRandomStep()
		w.recyclerLog.addSnapshot(&w.recycler.modelClient, nil)
	})
	repeatStep(w.expiring.random, 2*thinkTime, func() {
		_ = pickValue(w.expiring.random, w.expiring.addRecord, w.expiring.extendRecord, w.expiring.compareRecords)()
		w.expiringLog.addSnapshot(w.expiring.modelClient, w.expiring.lifetimes)
	})
	repeatStep(w.attributes.random, 3*thinkTime, w.attributes.runRandomStep)
	clients.Go(func() { w.rewriting.sendRequests(ctx) })
}

// compareModels resolves every unknown outcome.
func (w *recoveryWorkload) compareModels() {
	for _, check := range []func() error{
		w.model.compareEveryRead, w.compareVersions, w.recycler.runPendingSteps, w.recycler.compareEveryRead, w.expiring.compareRecords,
	} {
		w.cluster.waitUntil(check)
	}
	w.addSnapshots()
}

// compareVersions reports a version that has had two meanings.
func (w *recoveryWorkload) compareVersions() error {
	var answer struct {
		rowsAnswer
		Versions []uint64
	}
	if err := w.model.sendRequest(http.MethodPost, "get", jsonObject{"include": slices.Concat(modelColumns, []string{"versions"})}, &answer); err != nil {
		return err
	}
	for index, row := range answer.convertToRows() {
		key := recordVersion{row.id, answer.Versions[index]}
		if previous, exists := w.rowsByVersion[key]; exists && previous != row {
			w.cluster.reportViolation("version=%d names row=%v and row=%v", key.version, previous, row)
		}
		w.rowsByVersion[key] = row
	}
	w.cluster.counters.addCount("compared versions", len(answer.Versions))
	return nil
}

// returnToPoint requires that the recovered cluster has a state from point, and makes the models continue from it.
func (w *recoveryWorkload) returnToPoint(point recoveryPoint) {
	w.cluster.waitUntil(func() error { return w.recoverModel(point) })
	w.cluster.waitUntil(w.sendStaleVersions)
	w.cluster.waitUntil(func() error { return w.recoverRecycler(point) })
	w.recoverLifetimes(point)
	w.compareModels()
}

func (w *recoveryWorkload) recoverModel(point recoveryPoint) error {
	m, window := w.model, w.modelLog.selectWindow(point)
	rows, err := m.getRows(jsonObject{})
	if err != nil {
		return err
	}
	if !window.containsRows(rows) {
		w.cluster.reportViolation("the recovered rows=%v are in none of snapshots=%v", rows, window)
	}
	if !slices.Equal(rows, m.rows) {
		w.cluster.counters.addCount("recovery that lost writes", 1)
	}
	// replayKeyedWrite then requires that a lost key is refused for good. The model shows any effect of another key.
	for index, write := range m.keyedWrites {
		write.isApplied, write.retentionEnd = point.keepsIdempotencyKeys && index < window[len(window)-1].keyedWriteCount, time.Time{}
	}
	// The issue time and the cursor stay, so the client also sends those of the lost period.
	m.rows, m.feed.expiryTime = rows, time.Time{}
	return nil
}

// sendStaleVersions requires that a deletion with a version from before the recovery conflicts, also for an unchanged row.
func (w *recoveryWorkload) sendStaleVersions() error {
	const maxRequestCount = 5
	m, requestCount := w.model, 0
	for key, row := range w.rowsByVersion {
		if !slices.Contains(m.rows, row) || requestCount == maxRequestCount {
			continue
		}
		requestCount++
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

// recoverRecycler empties the recycle bins, because point may be in the middle of any plan. Each collection must then have rows
// that the client once had, and one must have those of point. A fork of that one, which has no idempotency keys, continues.
func (w *recoveryWorkload) recoverRecycler(point recoveryPoint) error {
	r, window, isFound := w.recycler, w.recyclerLog.selectWindow(point), false
	err := w.visitRecycledCollections("", nil, func(names []string, path string) error {
		var answer rowsAnswer
		body := jsonObject{"include": modelColumns}
		if _, err := w.cluster.getAPI(r.random).SendRequest(context.Background(), http.MethodPost, path+"/get", body, &answer); err != nil {
			return err
		}
		rows := answer.convertToRows()
		if window.containsRows(rows) {
			r.names, r.path, r.rows, isFound = [len(resourceKinds)]string(names), path, rows, true
		} else if !w.recyclerLog.containsRows(rows) {
			w.cluster.reportViolation("path=%s has rows=%v, which the client has never had", path, rows)
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case isFound:
		w.cluster.counters.addCount("recovered recycled collection", 1)
		r.planFork()
	case window.containsRows(nil) || w.cluster.Policy.GetRecycleAge() < convergenceTimeout:
		r.planCreation() // The collection was not created yet, or its bin entry has expired.
	default:
		return errors.New("no collection and no bin entry has the recycled rows of the recovery point")
	}
	return nil
}

// visitRecycledCollections undeletes and visits what the recycler has below the resource that has path and names.
func (w *recoveryWorkload) visitRecycledCollections(path string, names []string, visit func(names []string, path string) error) error {
	level := len(names)
	binPath, listPath := path+"/deleted_"+resourceKinds[level], path+"/"+resourceKinds[level]
	entries, err := w.cluster.listResources(binPath)
	for _, entry := range entries {
		body := jsonObject{"name": w.recycler.generateName()}
		err = errors.Join(err, w.recycler.sendChange(http.MethodPost, binPath+"/"+entry.ID+"/restore", body, false, http.StatusNotFound))
	}
	if err != nil {
		return fmt.Errorf("empty the bin at path=%s: %w", binPath, err)
	}
	children, err := w.cluster.listResources(listPath)
	for _, child := range children {
		switch childNames := append(slices.Clone(names), child.Name); {
		case !strings.HasPrefix(child.Name, "recycled-"):
		case level == collectionLevel:
			err = errors.Join(err, visit(childNames, listPath+"/"+child.ID))
		default:
			err = errors.Join(err, w.visitRecycledCollections(listPath+"/"+child.Name, childNames, visit))
		}
	}
	return err
}

// recoverLifetimes requires that the records of the lost period stay absent. It forgets the bounds that changed during point.
func (w *recoveryWorkload) recoverLifetimes(point recoveryPoint) {
	window := w.expiringLog.selectWindow(point)
	before, after := window[0].lifetimes, window[len(window)-1].lifetimes
	for index := range w.expiring.lifetimes {
		var bounds lifetime
		if index >= len(after) {
			bounds = lifetime{earliest: point.startTime, latest: point.startTime, wasAbsent: true}
		} else if index < len(before) && before[index].earliest.Equal(after[index].earliest) && before[index].latest.Equal(after[index].latest) {
			bounds = before[index]
		}
		w.expiring.lifetimes[index] = bounds
	}
}

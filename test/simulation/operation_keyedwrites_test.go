package simulation

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// Half of the model's writes have an idempotency key. They are repeated, canceled and replayed later.
var _ = registerOperation(operation{
	name: "keyed-write", percent: 60, writesRows: true,
	effects: []string{"keyed write"}, counters: []string{"replay of an applied write", "replay with an expired issue time"},
	startOnModel: func(m *modelClient) workload {
		m.usesKeys = true
		return workload{stepWeight: 6, runStep: m.replayKeyedWrite}
	},
})

// keyedWrite is a write of a modelClient with an idempotency key and an issue time.
type keyedWrite struct {
	route          string
	body           jsonObject
	key, issueTime string
	// number is the modelClient.keyCount before the write.
	number int
	// deletedCount is the count of its response.
	deletedCount int
	// The cluster keeps the key at least until retentionEnd.
	retentionEnd          time.Time
	isApplied, isCanceled bool
}

func (s *scenario) getIdempotencyAge() time.Duration {
	return min(cmp.Or(s.Policy.IdempotencyAge, 10*time.Minute), s.Policy.PurgeAge/4)
}

// ensureIssueTime can return false during a fault.
func (m *modelClient) ensureIssueTime() bool {
	if m.issueTime != "" {
		return true
	}
	var result map[string]string
	api := m.cluster.getAPI(m.random)
	status, err := api.SendRequest(context.Background(), http.MethodPost, m.path+"/issue_time", nil, &result)
	m.issueTime = result["issue_time"]
	return m.classifyError(status, err) == nil
}

func (m *modelClient) sendWithKey(write *keyedWrite, route string, body, result any) (int, error) {
	api := m.cluster.getAPI(m.random)
	api.IdempotencyKey, api.IssueTime = write.key, write.issueTime
	return api.SendRequest(context.Background(), http.MethodPost, m.path+"/"+route, body, result)
}

func (m *modelClient) sendAttempt(write *keyedWrite) (int, error) {
	var result struct{ Deleted int }
	status, err := m.sendWithKey(write, write.route, write.body, &result)
	if err == nil && result.Deleted != write.deletedCount {
		m.cluster.reportViolation("keyed %s has deleted=%d, expected %d", write.route, result.Deleted, write.deletedCount)
	}
	return status, err
}

// sendKeyedWrite sends the write that produces rows.
func (m *modelClient) sendKeyedWrite(route string, body jsonObject, rows []modelRow) error {
	write := &keyedWrite{route: route, body: body, key: fmt.Sprint("key-", m.keyCount), issueTime: m.issueTime, number: m.keyCount}
	m.keyCount++
	if ids, hasIDs := body["ids"].([]any); !hasIDs {
		write.deletedCount = len(m.rows) - len(rows)
	} else if route == "delete" {
		write.deletedCount = len(ids)
	}
	write.retentionEnd = time.Now().Add(m.cluster.getIdempotencyAge())
	m.keyedWrites = append(m.keyedWrites, write)
	m.uncertainWrite, m.isUncertain, m.uncertainRows, m.uncertaintyEnd = write, true, rows, time.Time{}
	if m.random.IntN(3) == 0 {
		// This attempt is concurrent with the next one or with the cancellation, as if a proxy had delayed it.
		api, delay := m.cluster.getAPI(m.random), drawDuration(m.random, m.cluster.NetworkLatency)
		api.IdempotencyKey, api.IssueTime = write.key, write.issueTime
		var attempts sync.WaitGroup
		defer attempts.Wait()
		attempts.Go(func() {
			time.Sleep(delay)
			_, _ = api.SendRequest(context.Background(), http.MethodPost, m.path+"/"+route, body, nil)
		})
	}
	return m.resolveKeyedWrite()
}

// resolveKeyedWrite sends or cancels uncertainWrite. If it returns nil, rows is certain.
func (m *modelClient) resolveKeyedWrite() error {
	write := m.uncertainWrite
	var status int
	var err error
	result := struct{ Applied bool }{true}
	write.isCanceled = write.isCanceled || m.random.IntN(5) == 0
	if write.isCanceled {
		status, err = m.sendWithKey(write, "cancel", nil, &result)
	} else {
		status, err = m.sendAttempt(write)
	}
	if status == http.StatusPreconditionFailed {
		m.issueTime, result.Applied = "", false
	} else if err != nil {
		return m.classifyError(status, err)
	}
	write.isApplied, m.uncertainWrite = result.Applied, nil
	if write.isApplied {
		m.cluster.counters.addCount("keyed write", 1)
		m.rows = m.uncertainRows
	}
	m.isUncertain = !write.isApplied && time.Now().After(write.retentionEnd)
	if m.isUncertain {
		return m.compareAllRows() // An attempt may have been applied before its key expired.
	}
	return nil
}

// replayKeyedWrite delivers an earlier write again. The following comparisons show whether it had an effect.
func (m *modelClient) replayKeyedWrite() error {
	if len(m.keyedWrites) == 0 {
		return nil
	}
	write := pickValue(m.random, m.keyedWrites...)
	status, err := m.sendAttempt(write)
	isRefused := status == http.StatusPreconditionFailed || status == http.StatusConflict
	switch {
	case err == nil && !write.isApplied, isRefused && write.isApplied && time.Now().Before(write.retentionEnd):
		m.cluster.reportViolation("the replay of a keyed write has status=%d, but is_applied=%v", status, write.isApplied)
	case err == nil:
		m.cluster.counters.addCount("replay of an applied write", 1)
	case status == http.StatusPreconditionFailed:
		m.cluster.counters.addCount("replay with an expired issue time", 1)
	case status != http.StatusConflict || !write.isCanceled:
		return m.classifyError(status, err)
	}
	return nil
}

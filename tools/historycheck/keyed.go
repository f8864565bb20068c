package main

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"time"
)

// A keyed write is one Operation for all its attempts. It ends with the first answer that settles its outcome, so the
// checks of its workload reject any later or second effect.

// keyedWrite is a write with an Idempotency-Key and an issue time.
type keyedWrite struct {
	*workload
	collectionPath, route, key, issueTime string
	body                                  any

	mutex      sync.Mutex
	settlement settlement
}

type writeResponse struct{ Deleted, Patched int }

// settlement combines the answers to the attempts and cancellations of one keyed write.
type settlement struct {
	// endTime is the end of the first answer that settled the outcome, or 0.
	endTime   int64
	isApplied bool
	// status and body are those of the first successful attempt.
	status int
	body   string
}

// addAnswer sets answer.Violation if the answer contradicts an earlier one.
func (s *settlement) addAnswer(answer *Operation, body []byte) {
	isApplied := answer.isSuccess()
	if answer.Kind == "cancel" && isApplied {
		var response struct{ Applied bool }
		if err := json.Unmarshal(body, &response); err != nil {
			answer.Malformed = err.Error()
		}
		isApplied = response.Applied
	} else if !isApplied && answer.Status != 409 && answer.Status != 412 {
		return
	}
	if s.endTime == 0 {
		s.endTime, s.isApplied = answer.End, isApplied
	}
	if isApplied != s.isApplied {
		answer.setViolation("keyed_outcome", "applied=%t, but an earlier answer had applied=%t", isApplied, s.isApplied)
	}
	if !isApplied || answer.Kind == "cancel" {
		return
	}
	if s.status == 0 {
		s.status, s.body = answer.Status, string(body)
	}
	if answer.Status != s.status || string(body) != s.body {
		answer.setViolation("keyed_response", "body=%s, expected status=%d and body=%s", body, s.status, s.body)
	}
}

// sendAttempt sends the write or its cancellation to a random endpoint. A positive timeout closes the connection.
func (k *keyedWrite) sendAttempt(isCancellation bool, timeout time.Duration) settlement {
	o := k.createOperation("keyed", "attempt", 0, k.route, rand.IntN(len(k.endpoints)))
	o.timeout, o.headers = timeout, map[string]string{"Idempotency-Key": k.key}
	body := k.body
	if isCancellation {
		o.Kind, body = "cancel", nil
	} else {
		o.headers["x-logvec-issue-time"] = k.issueTime
	}
	var response json.RawMessage
	k.sendRequest(o, "POST", k.collectionPath+"/"+o.Kind, body, &response)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.settlement.addAnswer(o, response)
	k.recordOperation(o)
	return k.settlement
}

// sendKeyedWrite sends concurrent, abandoned, canceled and late attempts. o gets the status 409 if it was canceled.
func (w *workload) sendKeyedWrite(o *Operation, collectionPath, route string, body any) {
	var issued struct {
		IssueTime string `json:"issue_time"`
	}
	o.IsKeyed = true
	if !w.sendRequest(o, "POST", collectionPath+"/issue_time", nil, &issued) {
		if o.Status == 504 || o.Status == statusNoResponse {
			o.Status = statusNotSent
		}
		return
	}
	write := &keyedWrite{
		workload: w, collectionPath: collectionPath, route: route, body: body,
		key: fmt.Sprint("key-", o.ID), issueTime: issued.IssueTime,
	}
	// The round trip of issue_time scales the delays, so that attempts overlap at any load.
	maximumDelay := 2 * time.Duration(min(o.End-o.Start+1, int64(time.Second)))
	for range rand.IntN(3) {
		delay := rand.N([]time.Duration{maximumDelay, 2 * time.Second}[rand.IntN(2)])
		w.clients.Go(func() {
			time.Sleep(delay)
			write.sendAttempt(false, 0)
		})
	}
	var result settlement
	if rand.IntN(2) == 0 {
		result = write.sendAttempt(false, 1+rand.N(maximumDelay))
	}
	cancels := rand.IntN(3) == 0
	isSettled := retryUntil(time.Now().Add(3*w.auditTimeout), func() bool {
		result = write.sendAttempt(cancels && result.endTime == 0, 0)
		return result.status != 0 || (result.endTime != 0 && !result.isApplied)
	})
	switch {
	case !isSettled:
		o.Status = statusNoResponse
		o.setViolation("unsettled_write", "no attempt settled the outcome within %v", 3*w.auditTimeout)
	case result.isApplied:
		var response writeResponse
		if err := json.Unmarshal([]byte(result.body), &response); err != nil {
			o.Malformed = err.Error()
		}
		o.End, o.Status, o.RowCount = result.endTime, result.status, response.Deleted+response.Patched
	default:
		o.End, o.Status = result.endTime, 409
	}
}

// sendWrite sends a third of the writes with a key, and abandons some of the others.
func (w *workload) sendWrite(o *Operation, collectionID, route string, body object) {
	if w.hasKeyedWrites && rand.IntN(3) == 0 {
		w.sendKeyedWrite(o, "/"+collectionID, route, body)
		return
	}
	// A group's request is small, so its close does not wait behind unsent bytes while the node is paused.
	if o.Workload == "group" && rand.Float64() < w.timeoutShare {
		// From 1 ms to 2 s, so that a write is abandoned at any of its steps, also during a fault.
		o.timeout = time.Duration(float64(time.Millisecond) * math.Exp2(11*rand.Float64()))
	}
	w.sendUnkeyedWrite(o, collectionID, route, body)
}

func (r *recorder) sendUnkeyedWrite(o *Operation, collectionID, route string, body object) {
	var response writeResponse
	r.sendRequest(o, "POST", "/"+collectionID+"/"+route, body, &response)
	o.RowCount = response.Deleted + response.Patched
	if o.Status == statusNoResponse {
		o.CloseTime = o.End + int64(r.closeDelay)
	}
}

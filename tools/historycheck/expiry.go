package main

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// In the expiry workload, a sequential client writes one record with an expiry time, sometimes changes that time, and
// reads the record through all routes and endpoints. It needs a wall clock that agrees with the cluster's.
const (
	expiryKey      = "logvec:expires_at"
	maxExpiryDelay = int64(2 * time.Second)
	neverExpires   = math.MaxInt64 - maxExpiryDelay
)

// expiringRecord is what the client knows about its record. expiryTime is on the clock of the history.
type expiringRecord struct {
	expiryTime int64
	wasAbsent  bool
}

// observePresence sets o.Violation if isPresent contradicts the expiry time or an earlier response.
func (r *expiringRecord) observePresence(o *Operation, isPresent bool) {
	switch {
	case isPresent && r.wasAbsent:
		o.setViolation("expired_record_returned", "an earlier response lacked the record")
	case isPresent && o.Start > r.expiryTime+maxExpiryDelay:
		o.setViolation("late_expiry", "the record is present %v after its expiry time", time.Duration(o.Start-r.expiryTime))
	case !isPresent && o.End < r.expiryTime:
		o.setViolation("early_expiry", "the record is absent before expiry_time=%d", r.expiryTime)
	}
	r.wasAbsent = r.wasAbsent || !isPresent
}

// selectExpiryTime returns a time within the next 2 s, on the clock of the history and as a metadata value.
func (w *workload) selectExpiryTime() (expiryTime int64, unixSeconds any) {
	selected := time.Now().Add(rand.N(2 * time.Second))
	return int64(selected.Sub(w.startTime)), float64(selected.UnixMilli()+1) / 1e3
}

// accessExpiringRecord returns false once a patch with an unknown outcome has left the expiry time uncertain.
func (w *workload) accessExpiringRecord(collectionID string, key int, record *expiringRecord) bool {
	kind := []string{"get", "query", "count", "search"}[rand.IntN(4)]
	if rand.IntN(25) == 0 {
		kind = "patch"
	}
	o := w.createOperation("expiry", "expiry", key, kind, rand.IntN(len(w.endpoints)))
	body := object{"where": object{"expiry": key}}
	expiryTime, unixSeconds := w.selectExpiryTime()
	switch kind {
	case "query":
		body["query_embeddings"] = [][]int{{1, 2}}
	case "search":
		body = object{"searches": []object{{"filter": body["where"]}}}
	case "patch":
		if rand.IntN(3) == 0 {
			expiryTime, unixSeconds = neverExpires, nil
		}
		body["metadata"] = object{expiryKey: unixSeconds}
	}
	var response struct {
		IDs            []any
		Count, Patched int
	}
	if w.sendRequest(o, "POST", "/"+collectionID+"/"+kind, body, &response) {
		hasID := slices.ContainsFunc(response.IDs, func(element any) bool {
			ids, isList := element.([]any)
			return !isList || len(ids) > 0
		})
		if record.observePresence(o, hasID || response.Count+response.Patched > 0); response.Patched > 0 {
			record.expiryTime = expiryTime
		}
	}
	w.recordOperation(o)
	return !o.isWrite() || !o.isIndeterminate()
}

func (w *workload) runExpiryClient(ctx context.Context, collectionID string) {
	var consumer feedCopy[string]
	for ctx.Err() == nil {
		o := w.createOperation("expiry", "expiry", 0, "add", rand.IntN(len(w.endpoints)))
		o.Key = int(o.ID)
		expiryTime, unixSeconds := w.selectExpiryTime()
		body := object{"ids": formatIDs(o, 1), "embeddings": [][]int{{1, 2}}, "metadatas": []object{{"expiry": o.Key, expiryKey: unixSeconds}}}
		isCertain := w.sendRequest(o, "POST", "/"+collectionID+"/add", body, nil)
		w.recordOperation(o)
		record, endTime := &expiringRecord{expiryTime: expiryTime}, time.Now().Add(6*time.Second)
		for time.Sleep(w.delay); isCertain && time.Now().Before(endTime); time.Sleep(rand.N(200 * time.Millisecond)) {
			if rand.IntN(8) == 0 {
				w.readExpiryChanges(collectionID, o.Key, record, &consumer)
			}
			isCertain = w.accessExpiringRecord(collectionID, o.Key, record)
		}
	}
}

// checkRewrittenRecord sets o.Violation unless metadatas, which a get has returned, show only the effect of the write kind
// on an absent ID. An empty kind stands for a write that may still be running.
func checkRewrittenRecord(o *Operation, kind string, metadatas []object) {
	switch isPresent := len(metadatas) > 0; {
	case isPresent && metadatas[0][expiryKey] != nil:
		o.setViolation("late_expiry", "the record has metadata=%v, which had expired before the request", metadatas[0])
	case isPresent && kind == "update":
		o.setViolation("expired_record_returned", "an update has found the expired record")
	case !isPresent && (kind == "add" || kind == "upsert"):
		o.setViolation("lost_write_of_expired_id", "the record is absent after an acknowledged %s without an expiry time", kind)
	}
}

// rewriteExpiredID adds a record with a time from 12 s in the past to 2 s in the future. Once that must be absent, it reads
// the ID and writes it again, perhaps beside the add. An add of an expired record has no effect, so its outcome is irrelevant.
func (w *workload) rewriteExpiredID(collectionID string) {
	first := w.createOperation("expiry", "expiry", 0, "add", rand.IntN(len(w.endpoints)))
	first.Key = int(first.ID)
	ids, expiryTime := formatIDs(first, 1), time.Now().Add(2*time.Second-rand.N(14*time.Second))
	sendWrite := func(o *Operation, metadata object) bool {
		defer w.recordOperation(o)
		return w.sendRequest(o, "POST", "/"+collectionID+"/"+o.Kind, object{"ids": ids, "embeddings": [][]int{{1, 2}}, "metadatas": []object{metadata}}, nil)
	}
	sendRead := func(writeKind string) {
		o := w.createOperation("expiry", "expiry", first.Key, "get", rand.IntN(len(w.endpoints)))
		var response struct{ Metadatas []object }
		if w.sendRequest(o, "POST", "/"+collectionID+"/get", object{"ids": ids}, &response) {
			checkRewrittenRecord(o, writeKind, response.Metadatas)
		}
		w.recordOperation(o)
	}
	var requests sync.WaitGroup
	requests.Go(func() { sendWrite(first, object{expiryKey: float64(expiryTime.UnixMilli()) / 1e3}) })
	time.Sleep(max(0, time.Until(expiryTime)+time.Duration(maxExpiryDelay)) + rand.N(2*time.Millisecond))
	if rand.IntN(2) == 0 {
		requests.Go(func() { sendRead("") })
	}
	second := w.createOperation("expiry", "expiry", first.Key, []string{"add", "upsert", "update"}[rand.IntN(3)], rand.IntN(len(w.endpoints)))
	metadata := object{"expiry": first.Key}
	if second.Kind == "update" {
		metadata[expiryKey] = nil
	}
	isAcknowledged := sendWrite(second, metadata)
	if requests.Wait(); isAcknowledged {
		sendRead(second.Kind)
	}
}

// startExpiryClients uses one collection without other writes, one that three clients share, and one for rewriteExpiredID.
func (w *workload) startExpiryClients(ctx context.Context) {
	var rewritten collectionResponse
	w.sendSetupRequest("POST", "", object{"name": w.prefix + "expiry-rewritten", "get_or_create": true}, &rewritten)
	w.clients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(w.delay) {
			w.rewriteExpiredID(rewritten.ID)
		}
	})
	for _, clientCount := range []int{1, 3} {
		var response collectionResponse
		w.sendSetupRequest("POST", "", object{"name": fmt.Sprint(w.prefix, "expiry-", clientCount), "get_or_create": true}, &response)
		for range clientCount {
			w.clients.Go(func() { w.runExpiryClient(ctx, response.ID) })
		}
	}
}

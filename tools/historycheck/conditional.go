package main

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"time"
)

// This file has the patches, conditional writes and transactions of the group workload.

var versionedColumns = []string{"embeddings", "documents", "metadatas", "versions"}

// patchGroup increments the counter of the records with a label, and sets their first metadata key.
func (w *workload) patchGroup(c *collection, endpoint int) *Operation {
	o := w.createOperation(c.name, "group", c.groups.selectKey(true), "patch", endpoint)
	defer c.groups.recordOutcome(o)
	o.Label = rand.Int64N(3)
	body := object{"where": buildGroupFilter(o), "metadata": object{"m0": o.ID}, "increment": object{"counter": 1}}
	if o.Label == 0 && rand.IntN(2) == 0 {
		body["ids"], body["where"] = formatIDs(o, groupSize), nil
	}
	w.sendWrite(o, c.id, "patch", body)
	return o
}

// readVersions reads a whole group through route, and returns the response's read_token.
func (w *workload) readVersions(o *Operation, c *collection, route string, body object) (readToken any) {
	body["ids"], body["include"] = formatIDs(o, groupSize), versionedColumns
	var response struct {
		getResponse
		ReadToken json.RawMessage `json:"read_token"`
	}
	if w.sendRequest(o, "POST", "/"+c.id+"/"+route, body, &response) {
		o.Returned = w.decodeRows(o, response.getResponse)
		if slices.ContainsFunc(o.Returned, func(row Row) bool { return row.RecordVersion <= 0 }) {
			o.Malformed = "a record has no positive version"
		}
	}
	return response.ReadToken
}

// readThenWriteGroup sends a write that depends on a read: with if_versions, or as a transaction.
func (w *workload) readThenWriteGroup(c *collection, endpoint int) *Operation {
	read := w.createOperation(c.name, "group", c.groups.selectKey(true), "get_versions", endpoint)
	route := []string{"get", "conditional/get"}[rand.IntN(2)]
	readToken := w.readVersions(read, c, route, object{})
	if !read.isSuccess() {
		return read
	}
	w.recordOperation(read)
	time.Sleep(rand.N([]time.Duration{w.delay, w.delay, w.delay, 20 * w.delay}[rand.IntN(4)] + 1))
	if route != "get" && rand.IntN(2) == 0 {
		w.clients.Go(func() { w.repeatSnapshotRead(c, read, readToken) })
	}
	o := w.createOperation(c.name, "group", read.Key, []string{"upsert", "upsert", "update", "delete"}[rand.IntN(4)], endpoint)
	defer c.groups.recordOutcome(o)
	var readVersions [groupSize]int64
	for _, row := range read.Returned {
		readVersions[row.Index%groupSize] = row.RecordVersion
	}
	for _, index := range rand.Perm(groupSize)[:1+rand.IntN(2)] {
		o.Sent = append(o.Sent, Row{Index: index, Vector: o.ID, Label: rand.Int64N(3)})
	}
	encodePayload := func(rows []Row) object {
		payload := w.encodeRows(o, rows)
		if o.Kind == "delete" {
			return object{"ids": payload["ids"]}
		}
		return payload
	}
	o.IfVersions = map[int]int64{}
	if route == "get" {
		body, ifVersions := encodePayload(o.Sent), make([]any, len(o.Sent))
		for position, row := range o.Sent[:1+rand.IntN(len(o.Sent))] {
			o.IfVersions[row.Index], ifVersions[position] = readVersions[row.Index], readVersions[row.Index]
		}
		body["if_versions"] = ifVersions
		// A record can become absent again, so a conflict would not settle a keyed write.
		if slices.Contains(ifVersions, any(int64(0))) {
			w.sendUnkeyedWrite(o, c.id, o.Kind, body)
		} else {
			w.sendWrite(o, c.id, o.Kind, body)
		}
		return o
	}
	readIndex := rand.IntN(groupSize)
	o.IfVersions[readIndex], o.SnapshotStart = readVersions[readIndex], read.Start
	var operations []object
	for position, row := range o.Sent {
		o.IfVersions[row.Index] = readVersions[row.Index]
		operations = append(operations, object{"operation": o.Kind, "payload": encodePayload(o.Sent[position:][:1])})
	}
	body := object{"read_token": readToken, "read_ids": []string{formatID("group", o.Key, readIndex)}, "operations": operations}
	w.sendWrite(o, c.id, "conditional/commit", body)
	return o
}

// repeatSnapshotRead requires the rows of first from any endpoint, unless readToken has expired.
func (w *workload) repeatSnapshotRead(c *collection, first *Operation, readToken any) {
	o := w.createOperation(c.name, "group", first.Key, "get", rand.IntN(len(w.endpoints)))
	w.readVersions(o, c, "conditional/get", object{"read_token": readToken})
	if o.Workload = "snapshot"; o.Status == 412 {
		o.ExpectedStatus = o.Status
	} else if o.isSuccess() && !slices.Equal(o.Returned, first.Returned) {
		o.setViolation("snapshot_mismatch", "expected the rows of operation=%d: %+v", first.ID, first.Returned)
	}
	w.recordOperation(o)
}

// recordVersion is the model of a record's version, whose value only a read reveals.
type recordVersion struct {
	lastRead int64
	// isCurrent is false if the record was written after the read of lastRead.
	isCurrent bool
}

// matchVersions stores the versions that rows reveal, and reports whether each has risen exactly if its record was written.
func (s *keyState) matchVersions(rows []Row) bool {
	for _, row := range rows {
		version := &s.recordVersions[row.Index]
		if row.RecordVersion < version.lastRead || version.isCurrent != (row.RecordVersion == version.lastRead) {
			return false
		}
		*version = recordVersion{row.RecordVersion, true}
	}
	return true
}

func (s *keyState) meetsConditions(o *Operation) bool {
	for index, version := range o.IfVersions {
		if version == 0 && s.records[index].vector != 0 || version != 0 && s.recordVersions[index] != (recordVersion{version, true}) {
			return false
		}
	}
	return true
}

// mayConflict reports whether a write can have named an ID of the transaction o after its snapshot, even without effect.
func (s *keyState) mayConflict(o *Operation) bool {
	for index := range o.IfVersions {
		if o.SnapshotStart != 0 && s.latestWriteEnd[index] >= o.SnapshotStart {
			return true
		}
	}
	return false
}

func (s *keyState) applyPatch(o *Operation) (patchedCount int) {
	for index := range s.records {
		if record := &s.records[index]; record.matchesLabel(o.Label) {
			record.metadata[0], s.recordVersions[index].isCurrent = o.ID, false
			record.counter++
			patchedCount++
		}
	}
	return patchedCount
}

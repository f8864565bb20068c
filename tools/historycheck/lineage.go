package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// In the lineage workload, one sequential client replaces a large collection with its forks and its restored copies,
// and removes their sources. It settles every outcome, so each read has exactly one expected result.
const lineagePageLength = 5000

var permanentDeletionHeaders = map[string]string{"x-logvec-permanent": "true"}

// lineageCopy is a collection with its expected rows, in insertion order.
type lineageCopy struct {
	name, id string
	rows     []Row
	// consumer follows the feed of consumedID, which differs from id after a fork or a restore.
	consumer   *feedCopy[Row]
	consumedID string
}

type lineageClient struct {
	*workload
	tenantName, databaseName string
	copies                   []lineageCopy
	// isStopped is set once the expected state is unknown: after a violation, or the expiry of a bin entry.
	isStopped  bool
	isAuditing bool
}

// createName never repeats a name, so a delayed attempt cannot address a later resource.
func (l *lineageClient) createName() string { return fmt.Sprint(l.prefix, l.lastID.Add(1)) }

func (l *lineageClient) getTenantPath() string { return "/api/v2/tenants/" + l.tenantName }

func (l *lineageClient) getDatabasePath() string {
	return l.getTenantPath() + "/databases/" + l.databaseName
}

func (l *lineageClient) getCollectionPath(nameOrID string) string {
	return l.getDatabasePath() + "/collections/" + nameOrID
}

// settleRequest repeats a request after transient errors. It returns the last attempt, which it does not record.
func (l *lineageClient) settleRequest(kind, method, path string, body, response any) *Operation {
	o, mayBeApplied := &Operation{}, false
	retryUntil(time.Now().Add(3*l.auditTimeout), func() bool {
		if o.ID != 0 {
			l.recordOperation(o)
			mayBeApplied = mayBeApplied || (o.isWrite() && o.isIndeterminate())
		}
		o = l.createOperation("lineage", "lineage", 0, kind, rand.IntN(len(l.endpoints)))
		o.IsAudit = l.isAuditing
		if kind == "drop_permanently" {
			o.headers = permanentDeletionHeaders
		}
		l.sendRequest(o, method, path, body, response)
		return !o.isTransientError()
	})
	if mayBeApplied && (o.Status == 404 || o.Status == 409) {
		o.ExpectedStatus = o.Status
	}
	return o
}

func (l *lineageClient) finishOperation(o *Operation) {
	if !o.isSuccess() && (o.ExpectedStatus == 0 || o.Status != o.ExpectedStatus) {
		o.setViolation("lineage_request_failed", "database_path=%s", l.getDatabasePath())
	}
	l.isStopped = l.isStopped || o.Malformed != ""
	l.recordOperation(o)
}

func (l *lineageClient) runRequest(kind, method, path string, body, response any) {
	if !l.isStopped {
		l.finishOperation(l.settleRequest(kind, method, path, body, response))
	}
}

func (l *lineageClient) lookUpIDs() {
	for index := range l.copies {
		var response collectionResponse
		l.runRequest("lookup", "GET", l.getCollectionPath(l.copies[index].name), nil, &response)
		l.copies[index].id = response.ID
	}
}

// mergeLineageRows returns rows after an upsert or a delete of sent.
func mergeLineageRows(rows, sent []Row, isDelete bool) (merged []Row) {
	pending := map[int]Row{}
	for _, row := range sent {
		pending[row.Index] = row
	}
	for position, row := range slices.Concat(rows, sent) {
		replacement, isSent := pending[row.Index]
		delete(pending, row.Index)
		if isSent && !isDelete {
			merged = append(merged, replacement)
		} else if !isSent && position < len(rows) {
			merged = append(merged, row)
		}
	}
	return merged
}

func (l *lineageClient) writeRows(target *lineageCopy) {
	if l.isStopped {
		return
	}
	kind := []string{"upsert", "upsert", "delete"}[rand.IntN(3)]
	o := l.createOperation("lineage", "lineage", 0, kind, rand.IntN(len(l.endpoints)))
	var sent []Row
	for _, index := range rand.Perm(l.lineageRowCount)[:min(l.lineageRowCount, selectSize(3*l.lineageRowCount))] {
		sent = append(sent, Row{Index: index, Vector: o.ID, Document: o.ID})
	}
	body := l.encodeRows(o, sent)
	if kind == "delete" {
		body = object{"ids": body["ids"]}
	}
	l.sendKeyedWrite(o, l.getCollectionPath(target.id), kind, body)
	if o.isSuccess() {
		target.rows = mergeLineageRows(target.rows, sent, kind == "delete")
	}
	l.isStopped = o.Malformed != ""
	l.recordOperation(o)
}

// compareLineageRows sets o.Violation unless the rows are equal, also in their order.
func compareLineageRows(o *Operation, actual, expected []Row) {
	for index := range min(len(actual), len(expected)) {
		if actual[index] != expected[index] {
			o.setViolation("lineage_mismatch", "row %d is %+v, expected %+v", index, actual[index], expected[index])
			return
		}
	}
	if len(actual) != len(expected) {
		o.setViolation("lineage_mismatch", "row_count=%d, expected %d", len(actual), len(expected))
	}
}

func (l *lineageClient) verifyRows(target lineageCopy) {
	for offset := 0; offset <= len(target.rows) && !l.isStopped; offset += lineagePageLength {
		var response getResponse
		body := object{"include": []string{"embeddings", "documents", "metadatas"}, "offset": offset, "limit": lineagePageLength}
		o := l.settleRequest("get", "POST", l.getCollectionPath(target.id)+"/get", body, &response)
		if o.isSuccess() {
			o.RowCount = len(response.IDs)
			compareLineageRows(o, l.decodeRows(o, response), target.rows[offset:min(len(target.rows), offset+lineagePageLength)])
		}
		l.finishOperation(o)
	}
}

// forkCopy keeps at most three copies, so the sources of forks are removed.
func (l *lineageClient) forkCopy(source lineageCopy) {
	fork := lineageCopy{name: l.createName(), rows: source.rows, consumer: source.consumer, consumedID: source.consumedID}
	l.runRequest("fork", "POST", l.getCollectionPath(source.id)+"/fork", object{"new_name": fork.name}, nil)
	if len(l.copies) == 3 {
		index := rand.IntN(len(l.copies))
		l.runRequest("drop_permanently", "DELETE", l.getCollectionPath(l.copies[index].name), nil, nil)
		l.copies = slices.Delete(l.copies, index, index+1)
	}
	l.copies = append(l.copies, fork)
}

// deleteAndRestore deletes parentPath/resourceType/name, and restores it under a new name, which it stores in name.
func (l *lineageClient) deleteAndRestore(parentPath, resourceType string, name *string) {
	binPath, suffix, startTime := parentPath+"/deleted_"+resourceType, strings.TrimSuffix(resourceType, "s"), time.Now()
	l.runRequest("drop_"+suffix, "DELETE", parentPath+"/"+resourceType+"/"+*name, nil, nil)
	id := ""
	// A tenant is listed only once a deletion that got no response has finished.
	retryUntil(startTime.Add(min(l.recycleAge, 3*l.auditTimeout)), func() bool {
		var entries []collectionResponse
		l.runRequest("list_bin", "GET", binPath, nil, &entries)
		for _, entry := range entries {
			if entry.Name == *name {
				id = entry.ID
			}
		}
		return id != "" || l.isStopped || resourceType != "tenants"
	})
	if l.isStopped {
		return
	}
	*name = l.createName()
	o := l.settleRequest("restore_"+suffix, "POST", binPath+"/"+id+"/restore", object{"name": *name}, nil)
	if (o.Status == 404 || id == "") && time.Since(startTime) >= l.recycleAge {
		o.ExpectedStatus, l.isStopped = o.Status, true
	}
	l.finishOperation(o)
}

func (l *lineageClient) runStep() {
	target := &l.copies[rand.IntN(len(l.copies))]
	for range rand.IntN(4) {
		l.writeRows(target)
	}
	oldPath, choice := l.getCollectionPath(target.id), rand.IntN(5)
	switch choice {
	case 0:
		l.deleteAndRestore(l.getDatabasePath(), "collections", &target.name)
	case 1:
		l.deleteAndRestore(l.getTenantPath(), "databases", &l.databaseName)
	case 2:
		l.deleteAndRestore("/api/v2", "tenants", &l.tenantName)
	default:
		l.forkCopy(*target)
	}
	if choice <= 2 && !l.isStopped {
		o := l.settleRequest("count", "GET", oldPath+"/count", nil, nil)
		o.ExpectedStatus = 404
		l.finishOperation(o)
	}
	l.lookUpIDs()
	verified := l.copies[rand.IntN(len(l.copies))]
	if l.verifyRows(verified); l.hasExtensions {
		l.verifyOrderedPages(verified)
		l.verifyKeywordSearch(verified)
		for index := range l.copies {
			l.verifyFeed(&l.copies[index])
		}
	}
}

func (w *workload) runLineageClient(ctx context.Context) {
	for ctx.Err() == nil {
		l := &lineageClient{workload: w}
		w.lineage = l
		l.tenantName, l.databaseName, l.copies = l.createName(), l.createName(), []lineageCopy{{name: l.createName()}}
		l.runRequest("create_tenant", "POST", "/api/v2/tenants", object{"name": l.tenantName}, nil)
		l.runRequest("create_database", "POST", l.getTenantPath()+"/databases", object{"name": l.databaseName}, nil)
		l.runRequest("create", "POST", l.getDatabasePath()+"/collections", object{"name": l.copies[0].name}, nil)
		l.lookUpIDs()
		for ctx.Err() == nil && !l.isStopped {
			l.runStep()
			time.Sleep(rand.N(4*w.delay + 1))
		}
		time.Sleep(w.delay)
	}
}

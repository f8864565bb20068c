package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/anishathalye/porcupine"
)

// In the catalog workload Operation.Key is a tenant, and Sent[0] names a database (Key) and a collection name (Index). A
// returned collection is a Row whose Vector and Document are the operations that created it and last replaced its metadata.
// Even tenants have max_collections and use their own key. Odd tenants are deleted and re-created with the admin key.
const (
	databaseCount, nameCount, maxCollections = 2, 3, 3
	requestsPerSecond                        = 20
	maxStoredBytes                           = 100_000
)

type catalogTenant struct {
	path, token string
	quota       int
	known       []knownCollection
}

type knownCollection struct {
	generation
	database int
}

type keyTenant struct{ path, collectionPath, collectionID, token string }

type tenantSet struct {
	mutex                       sync.Mutex
	catalogs                    []*catalogTenant
	own, foreign, limited, full keyTenant
}

type collectionResponse struct {
	ID, Name string
	Metadata struct{ Generation, Revision int64 }
}

func (w *workload) createTenant(name string, quota object) (path, token string) {
	var key struct{ Key string }
	path = "/api/v2/tenants/" + w.prefix + name
	w.sendSetupRequest("POST", "/api/v2/tenants", object{"name": w.prefix + name}, nil)
	w.sendSetupRequest("PUT", path+"/quota", quota, nil)
	// A node that knows the key also knows the earlier quota.
	w.sendSetupRequest("POST", path+"/keys", object{}, &key)
	return path, key.Key
}

func (w *workload) createKeyTenant(name string, quota object) (t keyTenant) {
	var response collectionResponse
	t.path, t.token = w.createTenant(name, quota)
	w.sendSetupRequest("POST", t.path+"/databases", object{"name": "main"}, nil)
	w.sendSetupRequest("POST", t.path+"/databases/main/collections", object{"name": "notes", "get_or_create": true}, &response)
	t.collectionID, t.collectionPath = response.ID, t.path+"/databases/main/collections/"+response.ID
	return t
}

func (w *workload) addCatalogTenant() {
	t, number := &catalogTenant{}, len(w.tenants.catalogs)
	if number%2 == 0 {
		t.quota = maxCollections
	}
	if t.path, t.token = w.createTenant(fmt.Sprint("catalog-", number), object{"max_collections": t.quota}); t.quota == 0 {
		t.token = ""
	}
	w.tenants.mutex.Lock()
	defer w.tenants.mutex.Unlock()
	w.tenants.catalogs = append(w.tenants.catalogs, t)
}

func (w *workload) createTenants() {
	w.addCatalogTenant()
	w.tenants.own, w.tenants.foreign = w.createKeyTenant("own", object{}), w.createKeyTenant("foreign", object{})
	w.tenants.limited = w.createKeyTenant("limited", object{"requests_per_second": requestsPerSecond})
	w.tenants.full = w.createKeyTenant("full", object{"max_stored_bytes": maxStoredBytes})
}

func (w *workload) rotateCatalogTenants(ctx context.Context) {
	for ctx.Err() == nil {
		time.Sleep(3 * time.Second)
		w.addCatalogTenant()
	}
}

var catalogKinds = slices.Concat(
	slices.Repeat([]string{"create", "create", "get_or_create", "drop", "rename", "rename", "revise", "lookup", "lookup_id", "list", "list", "count", "upsert", "upsert", "get", "get", "create_database"}, 6),
	[]string{"drop_database", "list_databases", "list_databases", "usage", "drop_tenant"}, slices.Repeat([]string{"create_tenant"}, 8))

func (w *workload) accessCatalog(endpoint int) *Operation {
	w.tenants.mutex.Lock()
	number := len(w.tenants.catalogs) - 1
	w.tenants.mutex.Unlock()
	return w.sendCatalogRequest(endpoint, number, catalogKinds[rand.IntN(len(catalogKinds))], rand.IntN(databaseCount))
}

func (w *workload) sendCatalogRequest(endpoint, number int, kind string, database int) *Operation {
	w.tenants.mutex.Lock()
	t := w.tenants.catalogs[number]
	recent := t.known[max(0, len(t.known)-5):]
	w.tenants.mutex.Unlock()
	needsID := slices.Contains([]string{"rename", "revise", "lookup_id", "upsert", "get"}, kind)
	if (needsID && len(recent) == 0) || (t.quota > 0 && (kind == "drop_tenant" || kind == "create_tenant")) {
		kind, needsID = []string{"create", "create_database"}[rand.IntN(2)], false
	}
	o := w.createOperation("catalog", "catalog", number, kind, endpoint)
	var target knownCollection
	if needsID {
		target = recent[rand.IntN(len(recent))]
		database = target.database
	}
	o.token, o.Limit, o.Generation, o.Sent = t.token, t.quota, target.version, []Row{{Key: database, Index: rand.IntN(nameCount)}}
	databasePath, name := fmt.Sprint(t.path, "/databases/database", database), fmt.Sprint("name", o.Sent[0].Index)
	targetPath, collections := databasePath+"/collections/"+target.collectionID, make([]collectionResponse, 1)
	switch kind {
	case "create", "get_or_create":
		w.sendRequest(o, "POST", databasePath+"/collections", object{"name": name, "get_or_create": kind != "create", "metadata": object{"generation": o.ID}}, &collections[0])
	case "drop":
		w.sendRequest(o, "DELETE", databasePath+"/collections/"+name, nil, nil)
	case "rename":
		w.sendRequest(o, "PUT", targetPath, object{"new_name": name}, nil)
	case "revise":
		w.sendRequest(o, "PUT", targetPath, object{"new_metadata": object{"generation": o.Generation, "revision": o.ID}}, nil)
	case "lookup":
		w.sendRequest(o, "GET", databasePath+"/collections/"+name, nil, &collections[0])
	case "lookup_id":
		w.sendRequest(o, "GET", databasePath+"/collections/by-id/"+target.collectionID, nil, &collections[0])
	case "list":
		w.sendRequest(o, "GET", databasePath+"/collections", nil, &collections)
	case "count":
		w.sendRequest(o, "GET", databasePath+"/collections_count", nil, &o.RowCount)
	case "upsert":
		w.sendRequest(o, "POST", targetPath+"/upsert", object{"ids": []string{"only"}, "embeddings": [][]int{{1, 2}}, "metadatas": []object{{"version": o.ID}}}, nil)
	case "get":
		var response getResponse
		if w.sendRequest(o, "POST", targetPath+"/get", object{}, &response) && len(response.Metadatas) > 0 {
			o.Versions = []int64{response.Metadatas[0]["version"]}
		}
	case "create_database":
		w.sendRequest(o, "POST", t.path+"/databases", object{"name": fmt.Sprint("database", database)}, nil)
	case "drop_database":
		w.sendRequest(o, "DELETE", databasePath, nil, nil)
	case "list_databases":
		var databases []struct{ Name string }
		w.sendRequest(o, "GET", t.path+"/databases", nil, &databases)
		for _, listed := range databases {
			o.RowCount += 1 << (listed.Name[len(listed.Name)-1] - '0')
		}
	case "usage":
		var usage map[string]int
		w.sendRequest(o, "GET", t.path+"/usage", nil, &usage)
		o.RowCount = usage["collection_count"]
	case "create_tenant":
		w.sendRequest(o, "POST", "/api/v2/tenants", object{"name": t.path[len("/api/v2/tenants/"):]}, nil)
	case "drop_tenant":
		w.sendRequest(o, "DELETE", t.path, nil, nil)
	}
	w.tenants.mutex.Lock()
	defer w.tenants.mutex.Unlock()
	for _, returned := range collections {
		if returned.ID == "" {
			continue
		}
		o.Returned = append(o.Returned, Row{Index: int(returned.Name[len(returned.Name)-1] - '0'), Vector: returned.Metadata.Generation, Document: returned.Metadata.Revision})
		if known := (knownCollection{generation{returned.Metadata.Generation, returned.ID}, database}); !slices.Contains(t.known, known) {
			t.known = append(t.known, known)
		}
	}
	return o
}

func (w *workload) auditCatalog(deadline time.Time) {
	for number := range w.tenants.catalogs {
		for i, kind := range []string{"list", "list", "usage", "get", "get", "get", "get"} {
			retryUntil(deadline, func() bool {
				o := w.sendCatalogRequest(rand.IntN(len(w.endpoints)), number, kind, i%databaseCount)
				o.IsAudit = true
				w.recordOperation(o)
				return isCatalogResult(o)
			})
		}
	}
}

func isCatalogResult(o *Operation) bool {
	return o.isSuccess() || o.Status == 404 || o.Status == 409 || o.Status == 422
}

// catalogEntry is absent if generation is 0. writeStart is the latest start of an applied upsert.
type catalogEntry struct{ generation, revision, version, writeStart int64 }

type catalogState struct {
	isTenantDeleted bool
	hasDatabase     [databaseCount]bool
	entries         [databaseCount][nameCount]catalogEntry
}

func (s *catalogState) listEntries(database int) (rows []Row) {
	for index, entry := range s.entries[database] {
		if entry.generation != 0 {
			rows = append(rows, Row{Index: index, Vector: entry.generation, Document: entry.revision})
		}
	}
	return rows
}

// applyCatalogOperation changes the state, and reports whether the recorded response is the expected one.
func applyCatalogOperation(s *catalogState, o *Operation) bool {
	database, index := o.Sent[0].Key, o.Sent[0].Index
	entries, totalCount := &s.entries[database], len(s.listEntries(0))+len(s.listEntries(1))
	switch {
	case o.Kind == "create_tenant" && !s.isTenantDeleted:
		return o.Status == 409
	case o.Kind == "create_tenant":
		s.isTenantDeleted = false
		return o.isSuccess()
	case s.isTenantDeleted:
		return o.Status == 404 || o.Kind == "drop_tenant" // Concurrent deletions of one tenant all get 200.
	case o.Kind == "drop_tenant":
		*s = catalogState{isTenantDeleted: true}
		return o.isSuccess()
	case o.Kind == "usage":
		return o.isSuccess() && o.RowCount == totalCount
	case o.Kind == "list_databases":
		return o.isSuccess() && [databaseCount]bool{o.RowCount&1 != 0, o.RowCount&2 != 0} == s.hasDatabase
	case o.Kind == "create_database" && s.hasDatabase[database]:
		return o.Status == 409
	case o.Kind == "create_database":
		s.hasDatabase[database] = true
		return o.isSuccess()
	case !s.hasDatabase[database]:
		return o.Status == 404
	case o.Kind == "drop_database":
		s.hasDatabase[database], *entries = false, [nameCount]catalogEntry{}
		return o.isSuccess()
	case o.Kind == "list":
		return o.isSuccess() && slices.Equal(o.Returned, s.listEntries(database))
	case o.Kind == "count":
		return o.isSuccess() && o.RowCount == len(s.listEntries(database))
	case o.Kind == "create" && entries[index].generation != 0:
		return o.Status == 409
	case (o.Kind == "create" || o.Kind == "get_or_create") && entries[index].generation == 0:
		if o.Limit > 0 && totalCount >= o.Limit {
			return o.Status == 422
		}
		entries[index].generation = o.ID
	case o.Generation != 0:
		index = slices.IndexFunc(entries[:], func(entry catalogEntry) bool { return entry.generation == o.Generation })
	}
	if index < 0 || entries[index].generation == 0 {
		return o.Status == 404
	}
	switch entry := &entries[index]; o.Kind {
	case "drop":
		*entry = catalogEntry{}
	case "rename":
		if other := &entries[o.Sent[0].Index]; other != entry && other.generation != 0 {
			return o.Status == 409
		} else {
			*entry, *other = *other, *entry
		}
	case "revise":
		entry.revision = o.ID
	case "upsert":
		entry.version, entry.writeStart = o.ID, max(entry.writeStart, o.Start)
	case "get":
		return o.isSuccess() && o.getVersion() == entry.version
	default:
		return slices.Equal(o.Returned, []Row{{Index: index, Vector: entry.generation, Document: entry.revision}})
	}
	return o.isSuccess()
}

var catalogModel = (&porcupine.NondeterministicModel{
	Init:  func() []any { return []any{catalogState{}} },
	Equal: func(left, right any) bool { return left == right },
	Step: func(state, input, _ any) []any {
		previous, o := state.(catalogState), input.(*Operation)
		next := previous
		isExpected := applyCatalogOperation(&next, o)
		if !o.isIndeterminate() && !isExpected {
			return nil
		}
		if !o.isIndeterminate() || next == previous {
			return []any{next}
		}
		// An upsert or deletion with 504 must not replace the data of an upsert that began later.
		for database := range previous.entries {
			for index, entry := range previous.entries[database] {
				if o.Status == 504 && o.Kind != "rename" && entry.writeStart > o.End && next.entries[database][index].version != entry.version {
					return []any{previous}
				}
			}
		}
		return []any{previous, next}
	},
}).ToModel()

// getCommandDeadline returns the latest time at which o can take effect.
// A command with an unknown outcome precedes any command of its shard that starts after its deadline.
func getCommandDeadline(o *Operation, all []*Operation) int64 {
	if !o.isIndeterminate() {
		return o.End
	}
	isTenantChange := func(o *Operation) bool { return o.Kind == "create_tenant" || o.Kind == "drop_tenant" }
	deadline, expiry := int64(math.MaxInt64), o.End
	if o.Status != 504 {
		expiry += int64(responseDeadline)
	}
	for _, later := range all {
		isSameShard := (later.Kind == "upsert") == (o.Kind == "upsert") && isTenantChange(later) == isTenantChange(o) && (o.Kind != "upsert" || later.Generation == o.Generation)
		if isSameShard && later.isWrite() && later.Kind != "get_or_create" && later.isSuccess() && later.Start > expiry {
			deadline = min(deadline, later.End)
		}
	}
	return deadline
}

func (c *checker) checkCatalog(all []*Operation) {
	var deletions [][2]int64
	for _, o := range all {
		if (o.Kind == "drop_database" || o.Kind == "drop_tenant") && !o.isRefused() {
			deletions = append(deletions, [2]int64{o.Start, getCommandDeadline(o, all)})
		}
	}
	var history []porcupine.Operation
	var operations []*Operation
	for _, o := range all {
		// docs/internals/replication.md lets reads see the parts of a running deletion in any order.
		isExempt := (!o.isWrite() || (o.Kind == "create_tenant" && o.Status == 409)) && slices.ContainsFunc(deletions, func(times [2]int64) bool { return o.End >= times[0] && o.Start <= times[1] })
		// Usage sums several shards, and no document promises a snapshot.
		if !isExempt && (o.Kind != "usage" || o.IsAudit) && (isCatalogResult(o) || (o.isWrite() && o.isIndeterminate())) {
			history, operations = append(history, porcupine.Operation{Input: o, Call: o.Start, Return: getCommandDeadline(o, all)}), append(operations, o)
		}
	}
	if len(history) > 0 {
		c.searchLinearization(catalogModel, history, operations, false)
	}
}

// checkStatus is checkResponse for the workloads without an entry in applyFunctions.
func (c *checker) checkStatus(o *Operation) {
	switch {
	case o.Malformed != "":
		c.reportViolation(cmp.Or(o.Violation, "corrupt_response"), o, "%s", o.Malformed)
	case slices.Contains([]int{statusNotSent, statusNoResponse, 429, 503}, o.Status), o.Status == 504 && o.isWrite():
	case o.ExpectedStatus != 0:
		// analyze_faults.py judges revoked keys, because their limit depends on the faults.
		if o.Status != o.ExpectedStatus && (o.Kind != "use_revoked_key" || !o.isSuccess()) {
			c.reportViolation("unexpected_status_"+o.Kind, o, "expected status=%d", o.ExpectedStatus)
		}
	case o.isSuccess(), o.isCanceled(), o.Kind == "use_storage_quota" && o.Status == 422:
	case (o.Workload == "catalog" || o.Workload == "family") && isCatalogResult(o):
	// A late attempt can follow its cancellation, or the deletion of a lineage's collection.
	case o.Workload == "attempt" && (o.Status == 409 || o.Status == 404):
	case o.Kind == "conditional/commit" && o.Status == 412:
	default:
		c.reportViolation("unexpected_status", o, "status=%d", o.Status)
	}
}

func (w *workload) sendKeyRequest(kind string, endpoint int, token string, expectedStatus int, method, path string, body, response any) *Operation {
	if endpoint < 0 {
		endpoint = rand.IntN(len(w.endpoints))
	}
	o := w.createOperation("keys", "key", 0, kind, endpoint)
	o.token, o.ExpectedStatus = token, expectedStatus
	w.sendRequest(o, method, path, body, response)
	return o
}

func (w *workload) useRateQuota(endpoint int) *Operation {
	return w.sendKeyRequest("use_rate_quota", endpoint, w.tenants.limited.token, 200, "GET", w.tenants.limited.collectionPath+"/count", nil, nil)
}

// runKeyClient creates, uses and revokes keys. The Label of use_revoked_key is the time of the revocation's response.
func (w *workload) runKeyClient(ctx context.Context) {
	own, foreign, full := w.tenants.own, w.tenants.foreign, w.tenants.full
	send := func(kind, token string, expectedStatus int, method, path string, body, response any) *Operation {
		o := w.sendKeyRequest(kind, -1, token, expectedStatus, method, path, body, response)
		w.recordOperation(o)
		return o
	}
	bodies := map[string]object{
		"/get": {}, "/query": {"query_embeddings": [][]int{{1, 2}}}, "/delete": {"where": object{"absent": 1}}, "/upsert": {"ids": []string{"only"}, "embeddings": [][]int{{1, 2}}},
	}
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		var key, rotated struct{ ID, Key string }
		isReadOnly := rand.IntN(3) == 0
		if !send("create_key", "", 200, "POST", own.path+"/keys", object{"read_only": isReadOnly}, &key).isSuccess() {
			continue
		}
		for route, body := range bodies {
			ownStatus, foreignIDStatus, prefix := 200, 404, "use_"
			if route == "/delete" || route == "/upsert" {
				if prefix = "write_with_"; isReadOnly {
					ownStatus, foreignIDStatus = 403, 403
				}
			}
			send(prefix+"key", key.Key, ownStatus, "POST", own.collectionPath+route, body, nil)
			send(prefix+"key", foreign.token, 200, "POST", foreign.collectionPath+route, body, nil)
			send(prefix+"foreign_key", key.Key, 403, "POST", foreign.collectionPath+route, body, nil)
			send(prefix+"foreign_id", key.Key, foreignIDStatus, "POST", own.path+"/databases/main/collections/"+foreign.collectionID+route, body, nil)
		}
		id := fmt.Sprint("record", rand.Uint64())
		if o := send("use_storage_quota", full.token, 0, "POST", full.collectionPath+"/add", object{"ids": []string{id}, "embeddings": []string{encodeVector(generateVector(1, 0, 2000))}}, nil); o.Status == 422 || o.isSuccess() {
			var response getResponse
			read := w.sendKeyRequest("use_key", -1, full.token, 200, "POST", full.collectionPath+"/get", object{"ids": []string{id}}, &response)
			if read.isSuccess() && (len(response.IDs) == 1) != o.isSuccess() {
				read.Violation, read.Malformed = "quota_outcome", fmt.Sprintf("the write got status=%d, and the read %d rows", o.Status, len(response.IDs))
			}
			w.recordOperation(read)
		}
		var revocation *Operation
		if rand.IntN(2) == 0 {
			revocation = send("rotate_key", "", 200, "POST", own.path+"/keys/"+key.ID+"/rotate", nil, &rotated)
			if revocation.isSuccess() {
				send("use_key", rotated.Key, 200, "GET", own.collectionPath+"/count", nil, nil)
			}
		} else {
			revocation = send("revoke_key", "", 200, "DELETE", own.path+"/keys/"+key.ID, nil, nil)
		}
		w.clients.Go(func() {
			for _, delay := range []time.Duration{300, 400, 800, 1500} {
				if time.Sleep(delay * time.Millisecond); revocation.isSuccess() {
					o := w.sendKeyRequest("use_revoked_key", -1, key.Key, 401, "GET", own.collectionPath+"/count", nil, nil)
					o.Label = revocation.End
					w.recordOperation(o)
				}
			}
			if revocation.Kind == "rotate_key" {
				send("revoke_key", "", 200, "DELETE", own.path+"/keys/"+key.ID, nil, nil)
			}
		})
	}
}

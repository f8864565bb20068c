package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	// operationsPerKey and indeterminateWriteLimit bound the linearizability search of one key.
	operationsPerKey        = 250
	indeterminateWriteLimit = 3
)

// keySequence selects mostly the newest key, and sometimes an older one whose records are compacted.
type keySequence struct {
	mutex               sync.Mutex
	newestKey, useCount int
	noResponseCounts    map[int]int
}

func (s *keySequence) selectKey(isWrite bool) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if key := rand.IntN(s.newestKey + 1); rand.IntN(4) == 0 && (!isWrite || s.noResponseCounts[key] < indeterminateWriteLimit) {
		return key
	}
	if s.useCount++; s.useCount > operationsPerKey || s.noResponseCounts[s.newestKey] >= indeterminateWriteLimit {
		s.newestKey, s.useCount = s.newestKey+1, 0
	}
	return s.newestKey
}

func (s *keySequence) recordOutcome(o *Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if o.isWrite() && o.isIndeterminate() && o.Status != 504 {
		s.noResponseCounts[o.Key]++
	}
}

type collection struct {
	name, id, space      string
	hasGroups, hasBlocks bool
	groups               keySequence
}

type generation struct {
	version      int64
	collectionID string
}

type workload struct {
	*recorder
	options
	prefix      string
	collections []*collection
	names       keySequence
	clients     sync.WaitGroup

	laneCollections []*laneCollection
	tenants         tenantSet
	familySet       familySet
	lineage         *lineageClient

	generationMutex sync.Mutex
	generations     map[int][]generation
}

func createWorkload(r *recorder, settings options) *workload {
	w := &workload{recorder: r, options: settings, prefix: fmt.Sprintf("history-%08x-", rand.Uint32()), generations: map[int][]generation{}}
	w.names.noResponseCounts = map[int]int{}
	for i := range settings.smallCollectionCount + settings.largeCollectionCount {
		c := &collection{name: fmt.Sprint("small-", i), space: []string{"l2", "cosine", "ip"}[i%3], hasGroups: true}
		if largeIndex := i - settings.smallCollectionCount; largeIndex >= 0 {
			c.name, c.hasBlocks, c.hasGroups = fmt.Sprint("large-", largeIndex), true, largeIndex%2 == 1
		}
		c.groups.noResponseCounts = map[int]int{}
		w.collections = append(w.collections, c)
	}
	return w
}

func retryUntil(deadline time.Time, attempt func() bool) bool {
	for !attempt() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(200 * time.Millisecond)
	}
	return true
}

func (w *workload) createCollections() error {
	for _, c := range w.collections {
		var response struct{ ID string }
		var o Operation
		body := object{"name": w.prefix + c.name, "get_or_create": true, "metadata": object{"hnsw:space": c.space}}
		if !retryUntil(time.Now().Add(w.auditTimeout), func() bool {
			o = Operation{Endpoint: rand.IntN(len(w.endpoints))}
			return w.sendRequest(&o, "POST", "", body, &response) || (o.Status/100 == 4 && o.Status != 429)
		}) || !o.isSuccess() {
			return fmt.Errorf("create collection %q: status=%d error=%s", c.name, o.Status, o.Error)
		}
		c.id = response.ID
	}
	w.createLaneCollections()
	w.addFamily()
	if w.hasTenants {
		w.createTenants()
	}
	return nil
}

func buildGroupFilter(o *Operation) object {
	if o.Label == 0 {
		return object{"group": o.Key}
	}
	return object{"$and": []object{{"group": o.Key}, {"label": o.Label}}}
}

// writeGroup sends all kinds of writes, because the linearizability search is exponential in the number of writers.
func (w *workload) writeGroup(c *collection, endpoint int) *Operation {
	switch choice := rand.IntN(8); {
	case w.hasExtensions && choice == 0:
		return w.patchGroup(c, endpoint)
	case w.hasExtensions && choice < 4:
		return w.readThenWriteGroup(c, endpoint)
	}
	kinds := []string{"add", "add", "upsert", "upsert", "upsert", "update", "update", "delete", "delete_where", "delete_where"}
	o := w.createOperation(c.name, "group", c.groups.selectKey(true), kinds[rand.IntN(len(kinds))], endpoint)
	defer c.groups.recordOutcome(o)
	indexes := rand.Perm(groupSize)[:1+rand.IntN(groupSize)]
	switch o.Kind {
	case "delete_where":
		o.Label = rand.Int64N(3)
		body := object{"where": buildGroupFilter(o)}
		if o.Limit = rand.IntN(3); o.Limit > 0 {
			body["limit"] = o.Limit
		}
		switch rand.IntN(5) {
		case 0:
			var ids []string
			for _, index := range indexes {
				o.Sent, ids = append(o.Sent, Row{Index: index}), append(ids, formatID("group", o.Key, index))
			}
			body["ids"] = ids
		case 1: // Matches every record, and makes the filter too expensive for the leader's conflict check.
			body["where_document"] = object{"$not_regex": "^absent"}
		}
		w.sendWrite(o, c.id, "delete", body)
	case "delete":
		var ids []string
		for _, index := range indexes {
			o.Sent, ids = append(o.Sent, Row{Index: index}), append(ids, formatID("group", o.Key, index))
		}
		w.sendWrite(o, c.id, "delete", object{"ids": ids})
	default:
		hasVector := o.Kind != "update" || rand.IntN(2) == 0
		for _, index := range indexes {
			row := Row{Index: index, Document: o.ID * rand.Int64N(2), Label: rand.Int64N(3)}
			if hasVector {
				row.Vector = o.ID
			}
			for i := range row.Metadata {
				if choice := rand.IntN(5); choice < 2 {
					row.Metadata[i] = o.ID
				} else if choice == 2 && o.Kind != "add" {
					row.Metadata[i] = removeKey
				}
			}
			o.Sent = append(o.Sent, row)
		}
		w.sendWrite(o, c.id, o.Kind, w.encodeRows(o, o.Sent))
	}
	return o
}

// verifyRefusal reads the group of a write that got 429 or 503, before further writes could hide its effect. It returns write.
func (w *workload) verifyRefusal(c *collection, write *Operation) *Operation {
	if write.isWrite() && (write.Status == 429 || write.Status == 503) {
		read := w.createOperation(c.name, "group", write.Key, "get", write.Endpoint)
		w.sendGet(read, c.id, object{"ids": formatIDs(read, groupSize)})
		w.recordOperation(read)
	}
	return write
}

func (w *workload) selectQueryRoute() string {
	if w.hasExtensions && rand.IntN(2) == 0 {
		return "search"
	}
	return "query"
}

func (w *workload) readGroup(c *collection, endpoint int) *Operation {
	if w.hasExtensions && rand.IntN(3) == 0 {
		return w.countOrSortGroup(c, endpoint)
	}
	if w.hasExtensions && rand.IntN(8) == 0 {
		return w.queryGroupOfTwoCollections(c, endpoint)
	}
	o := w.createOperation(c.name, "group", c.groups.selectKey(false), "get", endpoint)
	switch rand.IntN(3) {
	case 0:
		w.sendGet(o, c.id, object{"ids": formatIDs(o, groupSize)})
	case 1:
		o.Label = rand.Int64N(3)
		w.sendGet(o, c.id, object{"where": buildGroupFilter(o)})
	default:
		o.Kind, o.Label, o.Query = w.selectQueryRoute(), rand.Int64N(2), &Row{Vector: o.ID}
		w.sendQuery(o, c.id, buildGroupFilter(o))
	}
	return o
}

// selectBlock widens its range with time, so that collections keep growing and splitting.
func (w *workload) selectBlock() int {
	share := min(1, 0.2+time.Since(w.startTime).Seconds()/w.duration.Seconds())
	return rand.IntN(max(1, int(share*float64(w.blockCount))))
}

func (w *workload) queryBlocks(c *collection, endpoint int, target *Row) *Operation {
	o := w.createOperation(c.name, "block", -1, w.selectQueryRoute(), endpoint)
	if o.Query = target; target == nil {
		o.Query = &Row{Vector: o.ID}
	}
	var where any
	if c.hasGroups {
		where = object{"block": object{"$gte": 0}}
	}
	w.sendQuery(o, c.id, where)
	return o
}

func (w *workload) writeBlock(c *collection, endpoint int) *Operation {
	o := w.createOperation(c.name, "block", w.selectBlock(), "upsert", endpoint)
	switch rand.IntN(10) {
	case 0:
		o.Kind = "delete"
		w.sendWrite(o, c.id, "delete", object{"ids": formatIDs(o, blockSize)})
	case 1:
		o.Kind = "delete_where"
		w.sendWrite(o, c.id, "delete", object{"where": object{"block": o.Key}})
	default:
		rows := make([]Row, blockSize)
		for i := range rows {
			rows[i] = Row{Key: o.Key, Index: i, Vector: o.ID, Document: o.ID}
		}
		w.sendWrite(o, c.id, "upsert", w.encodeRows(o, rows))
		if o.isSuccess() {
			// The query is asynchronous, so that a paused endpoint does not stop this endpoint's writer.
			w.clients.Go(func() {
				w.recordOperation(w.queryBlocks(c, (endpoint+1)%len(w.endpoints), &rows[rand.IntN(blockSize)]))
			})
		}
	}
	return o
}

func (w *workload) readBlock(c *collection, endpoint int) *Operation {
	choice := rand.IntN(4)
	if choice == 0 {
		return w.queryBlocks(c, endpoint, nil)
	}
	o := w.createOperation(c.name, "block", w.selectBlock(), "get", endpoint)
	switch {
	case choice == 1 && !c.hasGroups:
		o.Kind, o.Key = "count", -1
		w.sendRequest(o, "GET", "/"+c.id+"/count", nil, &o.RowCount)
	case choice == 2:
		w.sendGet(o, c.id, object{"ids": formatIDs(o, blockSize)})
	default:
		w.sendGet(o, c.id, object{"where": object{"block": o.Key}})
	}
	return o
}

func (w *workload) formatName(key int) string { return fmt.Sprint(w.prefix, "name-", key) }

// sendNameRequest sends a create or a lookup, and remembers the returned collection.
func (w *workload) sendNameRequest(o *Operation, method, path string, body any) {
	var response struct {
		ID       string
		Metadata struct{ Generation int64 }
	}
	if w.sendRequest(o, method, path, body, &response) {
		o.Versions = []int64{response.Metadata.Generation}
		w.generationMutex.Lock()
		defer w.generationMutex.Unlock()
		if known := w.generations[o.Key]; len(known) == 0 || known[len(known)-1].collectionID != response.ID {
			w.generations[o.Key] = append(known, generation{response.Metadata.Generation, response.ID})
		}
	}
}

func (w *workload) getRecentGenerations(key int) []generation {
	w.generationMutex.Lock()
	defer w.generationMutex.Unlock()
	known := w.generations[key]
	return known[max(0, len(known)-3):]
}

func (w *workload) accessName(endpoint int) *Operation {
	o := w.createOperation("names", "name", w.names.selectKey(true), "lookup", endpoint)
	defer w.names.recordOutcome(o)
	recent := w.getRecentGenerations(o.Key)
	switch choice := rand.IntN(12); {
	case choice < 2:
		o.Kind = "create_collection"
		w.sendNameRequest(o, "POST", "", object{"name": w.formatName(o.Key), "metadata": object{"generation": o.ID}})
	case choice == 2:
		o.Kind = "delete_collection"
		w.sendRequest(o, "DELETE", "/"+w.formatName(o.Key), nil, nil)
	case choice < 5 || len(recent) == 0:
		w.sendNameRequest(o, "GET", "/"+w.formatName(o.Key), nil)
	default:
		target := recent[len(recent)-1]
		if rand.IntN(4) == 0 {
			target = recent[rand.IntN(len(recent))]
		}
		if o.Kind, o.Generation = "get", target.version; choice < 9 {
			w.sendGet(o, target.collectionID, object{})
		} else {
			o.Kind = "upsert"
			w.sendRequest(o, "POST", "/"+target.collectionID+"/upsert", w.encodeRows(o, []Row{{Vector: o.ID, Document: o.ID}}), nil)
		}
	}
	return o
}

// runLoad binds each client to one endpoint, so that a faulty query node stops only its own clients.
func (w *workload) runLoad(ctx context.Context) {
	fmt.Fprintf(os.Stderr, "phase=load duration=%v\n", w.duration)
	ctx, cancel := context.WithTimeout(ctx, w.duration)
	defer cancel()
	startClient := func(meanDelay time.Duration, sendOperation func() *Operation) {
		w.clients.Go(func() {
			for ctx.Err() == nil {
				o := sendOperation()
				if w.recordOperation(o); !o.isSuccess() && o.Status != 404 && o.Status != 409 && o.Status != 422 && o.Kind != "use_rate_quota" {
					time.Sleep(100 * time.Millisecond)
				}
				time.Sleep(rand.N(2*meanDelay + 1))
			}
		})
	}
	for endpoint := range w.endpoints {
		for _, c := range w.collections {
			if c.hasGroups {
				for range w.clientCount {
					startClient(w.delay, func() *Operation { return w.verifyRefusal(c, w.writeGroup(c, endpoint)) })
					startClient(w.delay, func() *Operation { return w.readGroup(c, endpoint) })
				}
			}
			if c.hasBlocks && w.hasExtensions {
				startClient(8*w.delay, func() *Operation { return w.countOrScanBlocks(c, endpoint) })
			}
			if c.hasBlocks {
				startClient(8*w.delay, func() *Operation { return w.writeBlock(c, endpoint) })
				startClient(2*w.delay, func() *Operation { return w.readBlock(c, endpoint) })
			}
		}
		startClient(w.delay, func() *Operation { return w.accessName(endpoint) })
		startClient(w.delay/2, func() *Operation { return w.accessFamily(endpoint) })
		if w.hasTenants {
			startClient(w.delay, func() *Operation { return w.accessCatalog(endpoint) })
			startClient(time.Duration(len(w.endpoints))*time.Second/(2*requestsPerSecond), func() *Operation { return w.useRateQuota(endpoint) })
		}
	}
	if w.hasTenants {
		w.clients.Go(func() { w.rotateCatalogTenants(ctx) })
		w.clients.Go(func() { w.runKeyClient(ctx) })
	}
	if w.hasTenants && w.hasKeyedWrites {
		w.clients.Go(func() { w.runLineageClient(ctx) })
	}
	if w.hasExtensions {
		w.startExpiryClients(ctx)
	}
	w.clients.Go(func() { w.rotateFamilies(ctx) })
	for _, c := range w.laneCollections {
		w.startLaneClients(ctx, c)
	}
	w.clients.Wait()
}

// runAudit reads every key through every endpoint. It records only the last attempt of each read.
func (w *workload) runAudit() {
	fmt.Fprintln(os.Stderr, "phase=audit")
	deadline := time.Now().Add(w.auditTimeout)
	for _, c := range w.laneCollections {
		w.clients.Go(func() { w.auditLanes(c, deadline) })
	}
	if w.hasTenants {
		w.clients.Go(func() { w.auditCatalog(deadline) })
	}
	w.clients.Go(func() { w.auditFamilies(deadline) })
	if w.lineage != nil {
		w.clients.Go(func() {
			w.lineage.isAuditing = true
			for _, audited := range w.lineage.copies {
				w.lineage.verifyRows(audited)
			}
		})
	}
	for endpoint := range w.endpoints {
		auditKey := func(collection, workload string, key int, kind string, send func(*Operation)) bool {
			var o *Operation
			isAnswered := retryUntil(deadline, func() bool {
				o = w.createOperation(collection, workload, key, kind, endpoint)
				o.IsAudit = true
				send(o)
				return o.isSuccess() || o.Status == 404
			})
			w.recordOperation(o)
			return isAnswered
		}
		for _, c := range w.collections {
			w.clients.Go(func() {
				for key := 0; c.hasGroups && key <= c.groups.newestKey; key++ {
					if !auditKey(c.name, "group", key, "get", func(o *Operation) { w.sendGet(o, c.id, object{"ids": formatIDs(o, groupSize)}) }) {
						return
					}
				}
				for key := 0; c.hasBlocks && key < w.blockCount; key++ {
					if !auditKey(c.name, "block", key, "get", func(o *Operation) { w.sendGet(o, c.id, object{"ids": formatIDs(o, blockSize)}) }) {
						return
					}
				}
			})
		}
		w.clients.Go(func() {
			for key := 0; key <= w.names.newestKey; key++ {
				if !auditKey("names", "name", key, "lookup", func(o *Operation) { w.sendNameRequest(o, "GET", "/"+w.formatName(key), nil) }) {
					return
				}
				for _, target := range w.getRecentGenerations(key) {
					auditKey("names", "name", key, "get", func(o *Operation) {
						o.Generation = target.version
						w.sendGet(o, target.collectionID, object{})
					})
				}
			}
		})
	}
	w.clients.Wait()
}

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	modelWriterCount = 2
	// writesPerCollection ends a collection's traffic, so that the next one repeats the splits.
	writesPerCollection = 60
)

// modelCollection has sequential writers of disjoint IDs, so each read has a short list of valid answers.
type modelCollection struct {
	path    string
	writers [modelWriterCount]writerHistory
}

// snapshotLoad sends writes of up to 14 MB, and checks reads of whole collections, which the history recorder does not.
type snapshotLoad struct {
	*cluster
	collections []*modelCollection
	stopClients func()
	isBulkLoad  bool

	readCount, writeCount, chunkedCount, rejectedCount, unknownCount atomic.Int64
	returnedCount, nearestCount                                      atomic.Int64
}

func (c *cluster) startSnapshotLoad(isBulkLoad bool) *snapshotLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	l := &snapshotLoad{cluster: c, isBulkLoad: isBulkLoad, stopClients: func() {
		cancel()
		clients.Wait()
	}}
	clients.Go(func() {
		for ctx.Err() == nil && !c.t.Failed() {
			var created struct{ ID string }
			const path = "/tenants/default_tenant/databases/default_database/collections"
			body := nodetest.Object{"name": fmt.Sprint("snapshots-", *seedFlag, "-", len(l.collections)), "get_or_create": true}
			if _, err := c.getAPI(c.queryNodes[rand.IntN(len(c.queryNodes))]).SendRequest(ctx, http.MethodPost, path, body, &created); err != nil {
				clock.SleepFor(ctx, pollInterval)
				continue
			}
			l.runCollection(ctx, path+"/"+created.ID)
		}
	})
	c.t.Cleanup(l.stopClients)
	return l
}

func (l *snapshotLoad) runCollection(ctx context.Context, path string) {
	target := &modelCollection{path: path}
	l.collections = append(l.collections, target)
	createRandom := func(clientIndex int) *rand.Rand {
		return rand.New(rand.NewPCG(*seedFlag, uint64(100*len(l.collections)+clientIndex)))
	}
	var writers, readers sync.WaitGroup
	for writer := range target.writers {
		target.writers[writer].snapshots = []modelSnapshot{nil}
		random := createRandom(writer)
		writers.Go(func() {
			for sequence := int32(1); sequence <= writesPerCollection && clock.SleepFor(ctx, 5**thinkTimeFlag); sequence++ {
				l.sendRandomWrite(random, target, int32(writer), sequence)
			}
		})
	}
	readContext, cancel := context.WithCancel(ctx)
	for index, queryNode := range slices.Concat(l.queryNodes, l.queryNodes) {
		random := createRandom(modelWriterCount + index)
		readers.Go(func() {
			for clock.SleepFor(readContext, 3**thinkTimeFlag) && !l.t.Failed() {
				_ = l.sendRead(l.getAPI(queryNode), random, target, random.IntN(readKindCount)) // A fault may fail it.
			}
		})
	}
	if l.isBulkLoad {
		readers.Go(func() { l.updateAbsentIDs(readContext, path) })
	}
	writers.Wait()
	cancel()
	readers.Wait()
}

// updateAbsentIDs changes no row. The write rate is estimated from offsets, and a bulk load needs about 8,000 per second.
// A request therefore grows with the latency of the previous one, so that the rate does not fall on busy cores.
func (l *snapshotLoad) updateAbsentIDs(ctx context.Context, path string) {
	const minIDCount, maxIDCount, interval = 3000, 24_000, 2 * pollInterval
	var ids []string
	for index := range maxIDCount {
		ids = append(ids, fmt.Sprint("absent-", index))
	}
	for idCount := minIDCount; clock.SleepFor(ctx, interval); {
		startTime, body := time.Now(), nodetest.Object{"ids": ids[:idCount], "documents": slices.Repeat([]string{"x"}, idCount)}
		_, _ = l.getAPI(l.queryNodes[rand.IntN(len(l.queryNodes))]).SendRequest(ctx, http.MethodPost, path+"/update", body, nil) // A fault may fail it.
		idCount = min(minIDCount*int(1+time.Since(startTime)/interval), maxIDCount)
	}
}

func (l *snapshotLoad) sendRandomWrite(random *rand.Rand, target *modelCollection, writer, sequence int32) {
	history := &target.writers[writer]
	_, previous := history.getAcknowledged()
	// The sizes travel with a query, use the connection for large appends, and are logged in chunks.
	rowCount := []int{1 + random.IntN(20), 1 + random.IntN(20), 150 + random.IntN(1000), 2000 + random.IntN(modelIDCount-2000)}[random.IntN(4)]
	var rows []modelRow
	var ids []string
	for _, index := range random.Perm(modelIDCount)[:rowCount] {
		row := modelRow{writer, int32(index), sequence}
		rows, ids = append(rows, row), append(ids, row.formatID())
	}
	operation, body := "/delete", nodetest.Object{"ids": ids}
	switch choice, tag := random.IntN(8), random.Int32N(modelTagCount); choice {
	case 0:
		body = nodetest.Object{"where": createFilter(writer, tag)}
		history.startWrite(previous.selectRows(func(row modelRow) bool { return row.getTag() != tag }))
	case 1:
		history.startWrite(previous.upsertRows(rows).selectRows(func(row modelRow) bool { return row.sequence != sequence }))
	default:
		var vectors [][]float32
		var documents []string
		var metadatas []nodetest.Object
		for _, row := range rows {
			vectors, documents = append(vectors, row.createVector()), append(documents, row.createDocument())
			metadatas = append(metadatas, nodetest.Object{"writer": writer, "index": row.index, "sequence": sequence, "tag": row.getTag()})
		}
		operation, body["embeddings"], body["documents"], body["metadatas"] = "/upsert", vectors, documents, metadatas
		history.startWrite(previous.upsertRows(rows))
	}
	isApplied := l.resolveWrite(random, target.path+operation, body)
	history.finishWrite(isApplied)
	if l.writeCount.Add(1); isApplied && operation == "/upsert" && rowCount >= 2000 {
		l.chunkedCount.Add(1)
	}
}

func createFilter(writer, tag int32) nodetest.Object {
	return nodetest.Object{"$and": []nodetest.Object{{"writer": writer}, {"tag": tag}}}
}

// resolveWrite repeats an idempotent write while its outcome is unknown, and reports whether it was applied.
func (l *snapshotLoad) resolveWrite(random *rand.Rand, path string, body nodetest.Object) bool {
	for isUnknown := false; ; {
		status, err := l.getAPI(l.queryNodes[random.IntN(len(l.queryNodes))]).SendRequest(l.t.Context(), http.MethodPost, path, body, nil)
		delay := pollInterval
		switch {
		case err == nil || l.t.Context().Err() != nil:
			return true
		case status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable || errors.Is(err, syscall.ECONNREFUSED):
			if !isUnknown {
				l.rejectedCount.Add(1)
				return false
			}
		case status == 0:
			// The killed query node may have sent the write, which can take effect until its deadline.
			delay = statemachine.RequestTimeout + time.Second
			fallthrough
		case status == http.StatusGatewayTimeout:
			isUnknown = true
			l.unknownCount.Add(1)
		default:
			l.t.Errorf("write has an unexpected status: %v", err)
			return false
		}
		clock.SleepFor(l.t.Context(), delay)
	}
}

const (
	readAll = iota
	readCount
	readPage
	readNearest
	readNearestOfWriter
	readNearestOfTag
	readKindCount
)

type storedMetadata struct{ Writer, Index, Sequence int32 }

// sendRead returns the error of a request that got no answer, and fails the test for a wrong answer.
func (l *snapshotLoad) sendRead(api nodetest.API, random *rand.Rand, target *modelCollection, kind int) error {
	var startIndexes [modelWriterCount]int
	for writer := range startIndexes {
		startIndexes[writer], _ = target.writers[writer].getAcknowledged()
	}
	listSnapshots := func(writer int32) []modelSnapshot { return target.writers[writer].listSnapshots(startIndexes[writer]) }
	send := func(method, operation string, body, answer any) error {
		status, err := api.SendRequest(l.t.Context(), method, target.path+operation, body, answer)
		if err == nil {
			l.readCount.Add(1)
		} else if status != 0 && status != http.StatusTooManyRequests && status != http.StatusServiceUnavailable {
			l.t.Errorf("read has an unexpected status: %v", err)
		}
		return err
	}
	requireSnapshot := func(writer int32, rows []modelRow, isMatch func(modelSnapshot) bool) modelSnapshot {
		snapshots := listSnapshots(writer)
		if index := slices.IndexFunc(snapshots, isMatch); index >= 0 {
			return snapshots[index]
		}
		rowCounts := map[int32]int{}
		for _, row := range rows {
			rowCounts[row.sequence]++
		}
		l.t.Errorf("%s read_kind=%d of %s through %s matches none of %d snapshots of writer=%d from sequence=%d; row counts by sequence: %v",
			time.Now().Format("15:04:05.000"), kind, target.path, api.Endpoint, len(snapshots), writer, startIndexes[writer], rowCounts)
		return nil
	}
	writer, tag := random.Int32N(modelWriterCount), random.Int32N(modelTagCount)

	switch kind {
	case readCount:
		var count int
		if err := send(http.MethodGet, "/count", nil, &count); err != nil {
			return err
		}
		requireSnapshot(0, nil, func(first modelSnapshot) bool {
			return slices.ContainsFunc(listSnapshots(1), func(second modelSnapshot) bool { return len(first)+len(second) == count })
		})
	case readAll, readPage:
		var answer struct {
			IDs, Documents []string
			Metadatas      []storedMetadata
		}
		body, offset, limit := nodetest.Object{"include": []string{"metadatas"}}, random.IntN(modelIDCount), 1+random.IntN(400)
		if kind == readPage {
			body = nodetest.Object{"where": nodetest.Object{"writer": writer}, "offset": offset, "limit": limit}
		}
		if err := send(http.MethodPost, "/get", body, &answer); err != nil {
			return err
		}
		rows := l.convertRows(answer.IDs, answer.Metadatas, answer.Documents)
		if kind == readPage {
			requireSnapshot(writer, rows, func(s modelSnapshot) bool {
				return slices.Equal(s[min(offset, len(s)):min(offset+limit, len(s))], rows)
			})
			return nil
		}
		for writer := range int32(modelWriterCount) {
			own := rows.selectRows(func(row modelRow) bool { return row.writer == writer })
			requireSnapshot(writer, own, func(s modelSnapshot) bool { return slices.Equal(s, own) })
		}
	default:
		var answer struct {
			IDs, Documents [1][]string
			Metadatas      [1][]storedMetadata
			Distances      [1][]float64
		}
		// Over several nodes, 10 results take one round and 50 take two or three.
		query, limit := modelRow{writer: modelWriterCount, index: random.Int32()}.createVector(), []int{10, 50}[random.IntN(2)]
		body := nodetest.Object{"query_embeddings": [][]float32{query}, "n_results": limit}
		body["where"] = map[int]nodetest.Object{readNearestOfWriter: {"writer": writer}, readNearestOfTag: createFilter(writer, tag)}[kind]
		if err := send(http.MethodPost, "/query", body, &answer); err != nil {
			return err
		}
		rows := l.convertRows(answer.IDs[0], answer.Metadatas[0], answer.Documents[0])
		l.checkDistances(rows, answer.Distances[0], query)
		if kind == readNearest {
			own := rows.selectRows(func(row modelRow) bool { return row.writer == writer })
			requireSnapshot(writer, own, func(s modelSnapshot) bool { return len(rows) >= min(limit, len(s)) && s.containsRows(own) })
			return nil
		}
		isSelected := func(row modelRow) bool { return kind == readNearestOfWriter || row.getTag() == tag }
		matches := requireSnapshot(writer, rows, func(s modelSnapshot) bool {
			s = s.selectRows(isSelected)
			return len(rows) == min(limit, len(s)) && s.containsRows(rows)
		}).selectRows(isSelected)
		if len(matches) >= len(rows) {
			l.returnedCount.Add(int64(len(rows)))
			l.nearestCount.Add(int64(matches.countNearestRows(rows, query)))
		}
	}
	return nil
}

func (l *snapshotLoad) convertRows(ids []string, metadatas []storedMetadata, documents []string) (rows modelSnapshot) {
	seenIDs := make(map[string]bool, len(ids))
	for position, metadata := range metadatas {
		row := modelRow{metadata.Writer, metadata.Index, metadata.Sequence}
		if id := ids[position]; id != row.formatID() || seenIDs[id] || documents != nil && documents[position] != row.createDocument() {
			l.t.Errorf("id=%s is repeated, or does not belong to its metadata=%+v and its document", id, metadata)
			return nil
		}
		rows, seenIDs[ids[position]] = append(rows, row), true
	}
	return rows
}

func (l *snapshotLoad) checkDistances(rows []modelRow, distances []float64, query []float32) {
	for position, row := range rows {
		if expected := row.computeDistance(query); math.Abs(distances[position]-expected) > 1e-5*expected || !slices.IsSorted(distances) {
			l.t.Errorf("row=%+v at position=%d of distances=%v, expected distance=%g in ascending order", row, position, distances, expected)
			return
		}
	}
}

// finishAndCheck stops the clients, compares the bucket with the manifests, and reads every collection from empty caches.
func (l *snapshotLoad) finishAndCheck() {
	l.stopClients()
	l.requireExactBucket()
	l.emptyQueryCaches()
	l.auditCollections()
}

func (l *snapshotLoad) auditCollections() {
	random := rand.New(rand.NewPCG(*seedFlag, 1))
	for index, target := range l.collections {
		for kind := range readKindCount {
			l.waitUntil("the audit gets an answer", func() error {
				return l.sendRead(l.getAPI(l.queryNodes[index%len(l.queryNodes)]), random, target, kind)
			})
		}
	}
	recall := float64(l.nearestCount.Load()) / float64(max(1, l.returnedCount.Load()))
	l.logEvent("collections=%d checked_reads=%d writes=%d chunked_writes=%d rejected_writes=%d unknown_attempts=%d recall=%.4f",
		len(l.collections), l.readCount.Load(), l.writeCount.Load(), l.chunkedCount.Load(), l.rejectedCount.Load(), l.unknownCount.Load(), recall)
	if recall < 0.9 {
		l.t.Errorf("recall=%.4f, expected at least 0.9", recall)
	}
}

package query

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A record of a history has a number below historyIDCount as its ID, and one of historyLabels as its document.
const (
	historyIDCount = 1200
	historyLabels  = "abc"
)

type labeledRecord struct {
	id    int
	label byte
}

type loggedBatch struct {
	operation record.Operation
	records   []labeledRecord
}

// historyDelete selects the records with one of labels, and an ID of at least minID.
type historyDelete struct {
	labels                     string
	minID, limit, removedCount int
}

func (d historyDelete) createSelector(isRegex bool) (selector Selector) {
	var terms []*filter.Filter
	for _, label := range []byte(d.labels) {
		terms = append(terms, filter.NewDocumentContains([]byte{label}))
	}
	root := filter.NewOr(terms...)
	if isRegex {
		root, _ = filter.NewDocumentRegex([]byte("[" + d.labels + "]"))
	}
	for id := d.minID; d.minID > 0 && id < historyIDCount; id++ {
		selector.IDs = append(selector.IDs, []byte(strconv.Itoa(id)))
	}
	selector.Filter = filter.AppendFilter(nil, root)
	return selector
}

// selectIDs returns the IDs that d must remove from state, which is in insertion order.
func (d historyDelete) selectIDs(state []labeledRecord) (ids []int) {
	for _, stored := range state {
		if len(ids) != d.limit && stored.id >= d.minID && strings.IndexByte(d.labels, stored.label) >= 0 {
			ids = append(ids, stored.id)
		}
	}
	return ids
}

// foldBatch returns a copy of state after batch, whose IDs are distinct.
func foldBatch(state []labeledRecord, batch loggedBatch) []labeledRecord {
	var positions [historyIDCount]int
	state = slices.Clone(state)
	for index, stored := range state {
		positions[stored.id] = index + 1
	}
	for _, operand := range batch.records {
		switch position := positions[operand.id]; record.GetEffect(batch.operation, position > 0) {
		case record.EffectInsert:
			state = append(state, operand)
		case record.EffectReplace, record.EffectRemove:
			state[position-1] = operand
		case record.EffectNone:
		}
	}
	return slices.DeleteFunc(state, func(stored labeledRecord) bool { return stored.label == 0 })
}

// hasSerialOrder reports whether deletes, in some order, remove exactly the records that the deletes by filter in batches list.
// isVisited has the steps of the search so far.
func hasSerialOrder(state []labeledRecord, batches []loggedBatch, deletes []historyDelete, isVisited map[string]bool) bool {
	deletes = slices.DeleteFunc(slices.Clone(deletes), func(d historyDelete) bool { return d.removedCount == 0 && len(d.selectIDs(state)) == 0 })
	if len(batches) == 0 {
		return len(deletes) == 0
	}
	batch, step := batches[0], fmt.Sprint(len(batches), deletes)
	if isVisited[step] {
		return false
	}
	isVisited[step] = true
	if batch.operation != record.OperationDeleteWhere || len(batch.records) == 0 {
		return hasSerialOrder(foldBatch(state, batch), batches[1:], deletes, isVisited)
	}
	for index, next := range deletes {
		count := next.removedCount
		if count == 0 || count > len(batch.records) || slices.Index(deletes, next) < index ||
			!slices.EqualFunc(batch.records[:count], next.selectIDs(state), func(listed labeledRecord, id int) bool { return listed.id == id }) {
			continue
		}
		removed, remaining := loggedBatch{batch.operation, batch.records[:count]}, loggedBatch{batch.operation, batch.records[count:]}
		if hasSerialOrder(foldBatch(state, removed), append([]loggedBatch{remaining}, batches[1:]...), slices.Delete(slices.Clone(deletes), index, index+1), isVisited) {
			return true
		}
	}
	return false
}

// recordLog reads the log before each command, which may truncate it. takeBatches returns the batches since its last call.
func (c *testCluster) recordLog(reference collection.Reference) (takeBatches func() []loggedBatch) {
	var mutex sync.Mutex
	var cursor collection.Offset
	var batches []loggedBatch
	readBatches := func() {
		for {
			tail, err := c.shards.ReadTail(context.Background(), shardproto.TailRequest{Reference: reference, Cursor: cursor, OmitManifest: true, IsBulk: true, MaxBytes: 32 << 20})
			if err != nil || tail.IsReset {
				c.t.Errorf("read the log at cursor=%d: is_reset=%t error=%v", cursor, tail.IsReset, err)
			}
			if len(tail.Batches) == 0 {
				return
			}
			batches, cursor = append(batches, decodeLoggedBatches(tail.Batches)...), tail.Offsets.End
		}
	}
	c.log.SetInterceptor(func(_ context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand {
			mutex.Lock()
			readBatches()
			mutex.Unlock()
		}
		return execute()
	})
	return func() (taken []loggedBatch) {
		mutex.Lock()
		defer mutex.Unlock()
		readBatches()
		taken, batches = batches, nil
		return taken
	}
}

func decodeLoggedBatches(encoded []byte) (batches []loggedBatch) {
	for len(encoded) > 0 {
		batch, remaining, err := record.ReadBatch(encoded)
		if err != nil {
			panic(err)
		}
		decoded := loggedBatch{operation: batch.Operation}
		for _, operand := range batch.IterateRecords() {
			var listed labeledRecord
			if listed.id, _ = strconv.Atoi(string(operand.ID)); len(operand.Document) > 0 {
				listed.label = operand.Document[0]
			}
			decoded.records = append(decoded.records, listed)
		}
		batches, encoded = append(batches, decoded), remaining
	}
	return batches
}

// createRangeWrite gives nearly all records of a range commonLabel. Hundreds of matches then appear before or between a few others.
func createRangeWrite(random *rand.Rand, operation record.Operation, startID, endID int, commonLabel byte) []byte {
	builder := record.StartBatch(nil, operation, nil)
	for id := startID; id < endID; id++ {
		operand, label := record.Record{ID: []byte(strconv.Itoa(id))}, commonLabel
		if random.IntN(100) == 0 {
			label = historyLabels[random.IntN(len(historyLabels))]
		}
		if operation != record.OperationDelete {
			operand.Vector, operand.Document = []float32{float32(id)}, []byte{label}
		}
		if id == startID || commonLabel == 'c' || random.IntN(3) > 0 {
			builder.AddRecord(&operand)
		}
	}
	return builder.FinishBatch()
}

func selectRandom[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// runDeletesBesideWrites returns the deletes that succeeded. The callers of the others have disconnected.
func (c *testCluster) runDeletesBesideWrites(random *rand.Rand, reference collection.Reference) (deletes []historyDelete) {
	errDisconnected := errcode.Errorf(errcode.Unavailable, "the caller has closed its connection")
	// The longer delay lets the change feed run.
	barrierDelay := selectRandom(random, time.Millisecond, time.Millisecond, 70*time.Millisecond)
	c.interceptBarrier.Store(createDelay(barrierDelay))
	sampleDelay := func(barrierCount int64) time.Duration {
		return time.Duration(random.Int64N(barrierCount * int64(barrierDelay)))
	}
	var requests sync.WaitGroup
	for writeIndex := range int64(4) {
		operation := selectRandom(random, record.OperationAdd, record.OperationUpsert, record.OperationUpsert, record.OperationUpdate, record.OperationUpdate, record.OperationDelete)
		length := selectRandom(random, 2, 400, 1000, 1000)
		startID := random.IntN(historyIDCount - length)
		batch, delay := createRangeWrite(random, operation, startID, startID+length, selectRandom[byte](random, 'a', 'a', 'a', 'b', 'c')), sampleDelay(1+writeIndex)
		requests.Go(func() {
			time.Sleep(delay)
			if _, err := c.shards.Append(context.Background(), reference, batch); err != nil {
				c.t.Error(err)
			}
		})
	}
	var mutex sync.Mutex
	for range 20 {
		sent := historyDelete{
			labels: selectRandom(random, "a", "a", "a", "b", "ab", "ba", "ac", "ax", "ay", "az"), minID: selectRandom(random, 0, 0, 0, 0, 0, 0, 300, 600),
			limit: selectRandom(random, 1, 1, 2, 3, 7, 20, 130, selectRandom(random, 250, 290, NoLimit)),
		}
		request := &DeleteRequest{Collection: reference, Selector: sent.createSelector(random.IntN(5) == 0), Limit: sent.limit}
		node, delay := selectRandom(random, c.nodes[0], c.nodes[0], c.nodes[0], c.nodes[1]), selectRandom(random, 0, 0, sampleDelay(2))
		disconnectTime := time.Now().Add(selectRandom(random, sampleDelay(10), time.Hour, time.Hour, time.Hour))
		ctx := statemachine.AttachCallerCheck(context.Background(), func() error {
			if time.Now().After(disconnectTime) {
				return errDisconnected
			}
			return nil
		})
		requests.Go(func() {
			time.Sleep(delay)
			removedCount, err := node.DeleteWhere(ctx, request)
			mutex.Lock()
			defer mutex.Unlock()
			if sent.removedCount = removedCount; err == nil {
				deletes = append(deletes, sent)
			} else if !errors.Is(err, errDisconnected) || !time.Now().After(disconnectTime) {
				c.t.Errorf("delete=%+v: error=%v", sent, err)
			}
		})
	}
	requests.Wait()
	return deletes
}

func TestConcurrentDeletesRemoveTheFirstMatchesAtTheirOffsets(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		options := clusterOptions{nodeCount: 3}
		if isPartitioned {
			options.shard = shard.Config{PartitionRows: 200, LargeBytes: 4 << 10}
		}
		t.Run(fmt.Sprint("is_partitioned=", isPartitioned), func(t *testing.T) {
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 1)
				takeBatches := cluster.recordLog(model.reference)
				var state []labeledRecord
				for round := range 15 {
					_, err := cluster.shards.Append(t.Context(), model.reference, createRangeWrite(model.random, record.OperationUpsert, 0, historyIDCount, 'c'))
					requireNoError(t, err)
					if round == 0 {
						time.Sleep(time.Minute)
					}
					if partitionBits := cluster.getManifest(model).PartitionBits; (partitionBits > 0) != isPartitioned {
						t.Fatalf("round=%d: partition_bits=%d", round, partitionBits)
					}
					deletes := cluster.runDeletesBesideWrites(model.random, model.reference)
					batches := takeBatches()
					if !hasSerialOrder(foldBatch(state, batches[0]), batches[1:], deletes, map[string]bool{}) {
						t.Fatalf("round=%d: no order of deletes=%+v explains the log", round, deletes)
					}
					for _, batch := range batches {
						state = foldBatch(state, batch)
					}
					if count, _, err := cluster.nodes[2].Count(t.Context(), model.reference); err != nil || count != len(state) {
						t.Fatalf("round=%d: count=%d error=%v, expected %d", round, count, err, len(state))
					}
				}
			})
		})
	}
}

package compactor

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var seedCount = flag.Int("seed-count", 12, "number of seeds of TestRandomHistoryMatchesModel")

// modelRow and modelCollection restate the write semantics without the record package's fold.
type modelRow struct {
	id, document    string
	vector          float32
	group           int64
	insertionOffset collection.Offset
}

type modelCollection struct {
	reference collection.Reference
	idCount   int
	rows      map[string]modelRow
}

var groupKey = []byte("group")

func (c *modelCollection) writeRandomBatch(f *fixture, random *rand.Rand) {
	operation := []record.Operation{
		record.OperationAdd, record.OperationAdd, record.OperationUpsert, record.OperationUpsert, record.OperationUpsert,
		record.OperationUpdate, record.OperationDelete, record.OperationDelete, record.OperationDeleteWhere,
	}[random.IntN(9)]
	var operands []modelRow
	var encodedFilter []byte
	deletedGroup := random.Int64N(20)
	if operation == record.OperationDeleteWhere {
		encodedFilter = filter.AppendFilter(nil, filter.NewEquals(groupKey, record.AppendIntValue(nil, deletedGroup)))
	} else {
		for _, number := range random.Perm(c.idCount)[:1+random.IntN(1+c.idCount/12)] {
			operand := modelRow{id: fmt.Sprint("id-", number), vector: 1 + random.Float32(), group: random.Int64N(20)}
			if random.IntN(2) == 0 {
				operand.document = fmt.Sprint("document-", random.Uint32())
			}
			if operation == record.OperationUpdate && random.IntN(2) == 0 {
				operand.vector = 0
			}
			operands = append(operands, operand)
		}
	}
	builder := record.StartBatch(nil, operation, encodedFilter)
	for _, operand := range operands {
		builder.AddRecord(operand.toRecord(operation))
	}
	offsets, err := f.client.Append(f.Context(), c.reference, builder.FinishBatch())
	if errcode.GetCode(err) == errcode.Overloaded {
		return
	}
	f.expectSuccess(err)

	if operation == record.OperationDeleteWhere {
		maps.DeleteFunc(c.rows, func(_ string, row modelRow) bool { return row.group == deletedGroup })
	}
	for index, operand := range operands {
		c.applyOperand(operation, operand, offsets.Start+collection.Offset(index))
	}
}

func (r modelRow) toRecord(operation record.Operation) *record.Record {
	written := &record.Record{ID: []byte(r.id)}
	if operation == record.OperationDelete {
		return written
	}
	written.Metadata = record.AppendMetadata(nil, []record.Field{{Key: groupKey, Value: record.AppendIntValue(nil, r.group)}})
	if r.vector != 0 {
		written.Vector = []float32{r.vector, 0}
	}
	if r.document != "" {
		written.Document = []byte(r.document)
	}
	return written
}

func (c *modelCollection) applyOperand(operation record.Operation, operand modelRow, offset collection.Offset) {
	current, isPresent := c.rows[operand.id]
	switch {
	case operation == record.OperationDelete:
		delete(c.rows, operand.id)
	case !isPresent && operation != record.OperationUpdate:
		operand.insertionOffset = offset
		c.rows[operand.id] = operand
	case isPresent && operation != record.OperationAdd:
		current.group = operand.group
		if operand.vector != 0 {
			current.vector = operand.vector
		}
		if operand.document != "" {
			current.document = operand.document
		}
		c.rows[operand.id] = current
	}
}

func (c *modelCollection) compareWithStorage(f *fixture) {
	f.Helper()
	expected := slices.SortedFunc(maps.Values(c.rows), func(left, right modelRow) int {
		return int(left.insertionOffset) - int(right.insertionOffset)
	})
	var actual []modelRow
	for _, row := range f.readRows(c.reference) {
		actual = append(actual, modelRow{string(row.ID), string(row.Document), row.Vector[0], row.Metadata.FindValue(groupKey).GetInt(), row.InsertionOffset})
	}
	if !slices.Equal(actual, expected) {
		f.Fatalf("collection_id=%s\nrows=%v\nexpected=%v\nmanifest=%+v", c.reference.ID, actual, expected, f.getManifest(c.reference))
	}
}

// faultInjector pauses compactors beyond their leases, fails and delays uploads, and loses the replies of commits.
type faultInjector struct {
	mutex     sync.Mutex // guards random and putKeys
	random    *rand.Rand
	putKeys   map[string]bool
	isEnabled atomic.Bool
	// lateUploads are PUTs that take effect after they have failed.
	lateUploads sync.WaitGroup
}

func (i *faultInjector) drawNumber(limit int) int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.IntN(limit)
}

func (i *faultInjector) drawFault(oneIn int) bool {
	return i.isEnabled.Load() && i.drawNumber(oneIn) == 0
}

func (i *faultInjector) pauseJob(Step, *shardclient.Job) {
	if i.drawFault(60) {
		time.Sleep(time.Duration(i.drawNumber(4000)) * time.Millisecond)
	}
}

func (i *faultInjector) installFaults(f *fixture) {
	f.store.SetInterceptor(func(_ context.Context, method objectstore.Method, key string, execute func() error) error {
		if method != objectstore.MethodPut {
			return execute()
		}
		i.mutex.Lock()
		if i.putKeys[key] {
			f.Errorf("key=%s was written twice", key)
		}
		i.putKeys[key] = true
		i.mutex.Unlock()
		time.Sleep(time.Duration(i.drawNumber(100)) * time.Millisecond)
		if !i.drawFault(25) {
			return execute()
		}
		i.lateUploads.Go(func() {
			time.Sleep(time.Duration(i.drawNumber(3000)) * time.Millisecond)
			_ = execute()
		})
		return errors.New("injected upload failure")
	})
	f.cluster.SetInterceptor(func(ctx context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		// Only jobs have a deadline. The test's own writes need a known outcome.
		_, isJob := ctx.Deadline()
		result, err := execute()
		if isJob && isCommand && i.drawFault(20) {
			return nil, errcode.Errorf(errcode.UnknownOutcome, "injected loss of a reply")
		}
		return result, err
	})
}

func TestRandomHistoryMatchesModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := shard.Config{
				FlushAge: 200 * time.Millisecond, DeletionDelay: shard.NoDelay, PurgeAge: 40 * time.Second, LeaseDuration: time.Second,
				MaxBacklogRecords: 400, PartitionRows: 70, LargeBytes: 1 << (12 + seed%4),
			}
			if seed%3 == 2 {
				config.CompactionRate = 60
			}
			runWithFixture(t, config, func(f *fixture) { runRandomHistory(f, seed, config) })
		})
	}
}

func runRandomHistory(f *fixture, seed uint64, config shard.Config) {
	random := rand.New(rand.NewPCG(seed, 1))
	faults := &faultInjector{random: rand.New(rand.NewPCG(seed, 2)), putKeys: map[string]bool{}}
	faults.isEnabled.Store(seed%4 != 0)
	faults.installFaults(f)
	for range 2 {
		f.startCompactor(Config{OnStep: faults.pauseJob, SweepInterval: 100 * time.Millisecond})
	}
	createdCount := 0
	createModel := func(idCount int) *modelCollection {
		createdCount++
		return &modelCollection{reference: f.createCollection(createdCount), idCount: idCount, rows: map[string]modelRow{}}
	}
	models := []*modelCollection{createModel(400), createModel(60), createModel(20), createModel(8), createModel(3)}
	for range 600 {
		index := min(random.IntN(len(models)), random.IntN(len(models)))
		switch model, draw := models[index], random.IntN(100); {
		case draw < 65:
			model.writeRandomBatch(f, random)
		case draw < 85:
			time.Sleep(time.Duration(random.ExpFloat64() * float64(150*time.Millisecond)))
		case draw < 91:
			model.compareWithStorage(f)
		case draw < 95:
			f.cluster.Truncate()
		case draw < 99:
			f.cluster.Restart()
		case index > 0:
			f.expectSuccess(f.client.DeleteCollection(f.Context(), model.reference.ID))
			models[index] = createModel(model.idCount)
		}
	}

	// Without faults everything converges: one segment of live rows per partition, and nothing else anywhere.
	faults.isEnabled.Store(false)
	time.Sleep(config.PurgeAge + 30*time.Second)
	faults.lateUploads.Wait()
	for _, model := range models {
		model.compareWithStorage(f)
		manifest, storedRows := f.getManifest(model.reference), 0
		for _, entry := range manifest.Segments {
			storedRows += int(entry.RowCount + entry.TombstoneCount)
		}
		if backlog := f.describeCollection(model.reference).BacklogRecords; backlog > 0 || storedRows != len(model.rows) {
			f.Fatalf("backlog=%d, stored_rows=%d, expected 0 and %d; manifest=%+v", backlog, storedRows, len(model.rows), manifest)
		}
	}
	if f.getManifest(models[0].reference).PartitionBits == 0 {
		f.Errorf("a collection of row_count=%d did not split", len(models[0].rows))
	}
	if storedBytes, liveBytes, leakedKeys := f.measureStorage(); storedBytes != liveBytes {
		f.Errorf("stored_bytes=%d, live_bytes=%d, leaked_keys=%v", storedBytes, liveBytes, leakedKeys)
	}
	if f.cluster.Truncate(); f.cluster.GetEntryCount() > 0 {
		f.Errorf("entry_count=%d is still retained", f.cluster.GetEntryCount())
	}
}

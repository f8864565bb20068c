package compactor

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var (
	agentsDuration     = flag.Duration("agents-duration", 0, "virtual time that TestAgentTrafficAmplification measures, after a warm-up of the same length")
	maxPackCollections = flag.Int("max-pack-collections", 0, "shard.Config.MaxPackCollections of TestAgentTrafficAmplification")
)

// recordGenerator makes records of the main workload: 384 dimensions, 300 bytes of text and 4 metadata keys.
type recordGenerator struct {
	values   []float32
	document []byte
}

func newRecordGenerator() *recordGenerator {
	generator := &recordGenerator{values: make([]float32, 1<<20), document: []byte(strings.Repeat("text ", 60))}
	random := rand.New(rand.NewPCG(1, 1))
	for index := range generator.values {
		generator.values[index] = float32(random.NormFloat64())
	}
	return generator
}

func (g *recordGenerator) appendBatch(destination []byte, operation record.Operation, firstNumber, recordCount int) []byte {
	builder := record.StartBatch(destination, operation, nil)
	for number := firstNumber; number < firstNumber+recordCount; number++ {
		written := record.Record{ID: fmt.Appendf(nil, "id-%d", number)}
		if operation != record.OperationDelete {
			written.Vector, written.Document = g.values[number*997%(len(g.values)-384):][:384], g.document
			written.Metadata = record.AppendMetadata(nil, []record.Field{
				{Key: []byte("user"), Value: record.AppendIntValue(nil, int64(number%5000))},
				{Key: []byte("agent"), Value: record.AppendIntValue(nil, int64(number%7))},
				{Key: []byte("time"), Value: record.AppendIntValue(nil, int64(number))},
				{Key: []byte("kind"), Value: record.AppendStringValue(nil, []byte("memory"))},
			})
		}
		builder.AddRecord(&written)
	}
	return builder.FinishBatch()
}

// countingStore counts requests and bytes, and optionally adds the median latency and the bandwidth of S3.
type countingStore struct {
	objectstore.Store
	hasLatency                              bool
	putCount, putBytes, getCount, readBytes atomic.Int64
}

func (s *countingStore) addLatency(firstByte time.Duration, byteCount int) {
	if s.hasLatency {
		time.Sleep(firstByte + time.Duration(byteCount)*time.Second/(80<<20))
	}
}

func (s *countingStore) PutObject(ctx context.Context, key string, data []byte) error {
	s.putCount.Add(1)
	s.putBytes.Add(int64(len(data)))
	s.addLatency(40*time.Millisecond, len(data))
	return s.Store.PutObject(ctx, key, data)
}

func (s *countingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	s.getCount.Add(1)
	s.readBytes.Add(int64(len(destination)))
	s.addLatency(25*time.Millisecond, len(destination))
	return s.Store.ReadRange(ctx, key, position, destination)
}

// agentTraffic is the small collections of the main workload at a thousandth of their number and rate.
type agentTraffic struct {
	*fixture
	random     *rand.Rand
	generator  *recordGenerator
	references []collection.Reference
	// The live IDs of a collection are [firstNumbers[index], endNumbers[index]).
	firstNumbers, endNumbers []int
	cumulativeWeights        []float64
	// bursts holds one collection index per pending write, by the second in which it is due.
	bursts                 map[int][]int
	second                 int
	recordCount, byteCount int
}

func (a *agentTraffic) writeRecords(index int, operation record.Operation, firstNumber, recordCount int) {
	batch := a.generator.appendBatch(nil, operation, firstNumber, recordCount)
	a.appendBatch(a.references[index], batch)
	a.recordCount, a.byteCount = a.recordCount+recordCount, a.byteCount+len(batch)
}

func (a *agentTraffic) writeRandomBatch(index int) {
	recordCount := 1 + int(a.random.ExpFloat64()*3.5)
	rowCount := a.endNumbers[index] - a.firstNumbers[index]
	switch draw := a.random.IntN(100); {
	case draw < 10 && rowCount > recordCount:
		a.writeRecords(index, record.OperationDelete, a.firstNumbers[index], recordCount)
		a.firstNumbers[index] += recordCount
	case (draw < 25 || rowCount+recordCount > 1000) && rowCount > recordCount:
		a.writeRecords(index, record.OperationUpsert, a.firstNumbers[index]+a.random.IntN(rowCount-recordCount), recordCount)
	default:
		a.writeRecords(index, record.OperationAdd, a.endNumbers[index], recordCount)
		a.endNumbers[index] += recordCount
	}
}

// runTraffic starts two bursts per second, of 5 to 45 writes one second apart, on collections drawn with Zipf 0.9.
func (a *agentTraffic) runTraffic(duration time.Duration) {
	for end := a.second + int(duration.Seconds()); a.second < end; a.second++ {
		for range 2 {
			index, _ := slices.BinarySearch(a.cumulativeWeights, a.random.Float64()*a.cumulativeWeights[len(a.references)-1])
			for delay := range 5 + a.random.IntN(41) {
				a.bursts[a.second+delay] = append(a.bursts[a.second+delay], index)
			}
		}
		for _, index := range a.bursts[a.second] {
			a.writeRandomBatch(index)
		}
		delete(a.bursts, a.second)
		a.cluster.Truncate()
		time.Sleep(time.Second)
	}
}

func TestAgentTrafficAmplification(t *testing.T) {
	if *agentsDuration == 0 {
		t.Skip("a measurement that needs several GiB: set -agents-duration")
	}
	runWithFixture(t, shard.Config{DeletionDelay: shard.NoDelay, MaxPackCollections: *maxPackCollections}, func(f *fixture) {
		const collectionCount = 3000
		store := &countingStore{Store: f.store}
		f.startCompactor(Config{Store: store})
		traffic := agentTraffic{
			fixture: f, random: rand.New(rand.NewPCG(1, 2)), generator: newRecordGenerator(),
			firstNumbers: make([]int, collectionCount), bursts: map[int][]int{},
		}
		var totalWeight float64
		for index := range collectionCount {
			totalWeight += math.Pow(float64(index+1), -0.9)
			traffic.cumulativeWeights = append(traffic.cumulativeWeights, totalWeight)
			traffic.references = append(traffic.references, f.createCollection(index))
			traffic.endNumbers = append(traffic.endNumbers, min(1+int(36*math.Exp(traffic.random.NormFloat64())), 1000))
			traffic.writeRecords(index, record.OperationAdd, 0, traffic.endNumbers[index])
		}
		recordBytes := float64(traffic.byteCount) / float64(traffic.recordCount)
		traffic.runTraffic(*agentsDuration)
		traffic.recordCount, traffic.byteCount = 0, 0
		for _, counter := range []*atomic.Int64{&store.putCount, &store.putBytes, &store.getCount, &store.readBytes} {
			counter.Store(0)
		}
		traffic.runTraffic(*agentsDuration)

		var rowCount, segmentCount, maxSegmentCount int
		for index, reference := range traffic.references {
			rowCount += traffic.endNumbers[index] - traffic.firstNumbers[index]
			count := len(f.getManifest(reference).Segments)
			segmentCount, maxSegmentCount = segmentCount+count, max(maxSegmentCount, count)
		}
		storedBytes, _, _ := f.measureStorage()
		millions, logBytes := float64(traffic.recordCount)/1e6, float64(traffic.byteCount)
		spaceAmplification := float64(storedBytes) / (float64(rowCount) * recordBytes)
		f.Logf("records=%d puts/M=%.0f gets/M=%.0f write_amplification=%.2f read_amplification=%.2f space_amplification=%.2f segments: mean=%.2f max=%d",
			traffic.recordCount, float64(store.putCount.Load())/millions, float64(store.getCount.Load())/millions,
			float64(store.putBytes.Load())/logBytes, float64(store.readBytes.Load())/logBytes, spaceAmplification,
			float64(segmentCount)/collectionCount, maxSegmentCount)
		if spaceAmplification > 2 {
			f.Errorf("space_amplification=%.2f is above 2", spaceAmplification)
		}
	})
}

// BenchmarkBulkLoad loads one collection with default limits, from writers that never retry, through two
// compactors and an in-memory log and object store with the latency of S3. Use -benchtime 3000x: one
// operation is a batch of 1,000 records.
func BenchmarkBulkLoad(b *testing.B) {
	const batchLength, writerCount = 1000, 8
	cluster := statemachinetest.NewCluster(1, shard.NewService(shard.Config{DeletionDelay: shard.NoDelay}))
	b.Cleanup(cluster.Close)
	f := &fixture{TB: b, cluster: cluster, client: shardclient.NewClient(cluster), store: objectstore.NewMemory()}
	store := &countingStore{Store: f.store, hasLatency: true}
	for range 2 {
		f.startCompactor(Config{Store: store, Concurrency: 16})
	}
	reference, generator := f.createCollection(0), newRecordGenerator()
	var nextBatch, logBytes atomic.Int64
	var writers sync.WaitGroup
	b.ResetTimer()
	for range writerCount {
		writers.Go(func() {
			var batch []byte
			for index := int(nextBatch.Add(1)); index <= b.N; index = int(nextBatch.Add(1)) {
				batch = generator.appendBatch(batch[:0], record.OperationAdd, index*batchLength, batchLength)
				if _, err := f.client.Append(b.Context(), reference, batch); err != nil {
					b.Error(err)
					return
				}
				logBytes.Add(int64(len(batch)))
				cluster.Truncate()
			}
		})
	}
	writers.Wait()
	b.ReportMetric(float64(b.N*batchLength)/b.Elapsed().Seconds(), "records/s")
	b.ReportMetric(float64(store.putBytes.Load())/float64(logBytes.Load()), "write-amplification")
	b.ReportMetric(float64(len(f.getManifest(reference).Segments)), "segments")
}

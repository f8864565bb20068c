package shard

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// machineDriver is a statemachine.Client that calls one machine directly, keeps no payload, and has a manual clock.
type machineDriver struct {
	*Machine
	now         statemachine.Time
	lastIndex   statemachine.RaftIndex
	isRecording bool
	commands    []statemachine.Command
	// applyTime and readTime are the time spent inside the machine.
	applyTime, readTime time.Duration
	writtenBytes        uint64
	// fullCommitTimes holds the duration of the commit of each full pack.
	fullCommitTimes []time.Duration
	// editOutput, if not nil, sees each job before its commit.
	editOutput func(*shardclient.Job, *shardclient.JobOutput)
}

func requireResult[T any](result T, err error) T {
	if err != nil {
		panic(err)
	}
	return result
}

func (d *machineDriver) applyCommand(kind statemachine.Kind, body []byte) []byte {
	d.lastIndex++
	command := statemachine.Command{Kind: kind, Body: body, Time: d.now, Location: statemachine.PayloadLocation{Index: d.lastIndex}}
	if d.isRecording {
		d.commands = append(d.commands, command)
	}
	return requireResult(d.Apply(&command))
}

func (d *machineDriver) Propose(_ context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	defer func(startTime time.Time) { d.applyTime += time.Since(startTime) }(time.Now())
	return d.applyCommand(address.Kind, body), nil
}

func (d *machineDriver) Read(_ context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	defer func(startTime time.Time) { d.readTime += time.Since(startTime) }(time.Now())
	reply, err := d.Machine.Read(&statemachine.Query{Kind: address.Kind, Body: body, Time: d.now})
	return reply.Body, err
}

func (d *machineDriver) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return d.Read(ctx, address, body)
}

func (d *machineDriver) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return d.Read(ctx, address, body)
}

func (d *machineDriver) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return d.Read(ctx, address, body)
}

func (d *machineDriver) GetShardCount() int { return 1 }

func (d *machineDriver) createCollection(number int, tenant string) {
	d.applyCommand(shardproto.CommandCreateCollection, wire.Marshal(makeSpec(number, tenant)))
}

func (d *machineDriver) appendBatch(reference collection.Reference, batch []byte) {
	d.applyCommand(shardproto.CommandAppend, shardproto.AppendReference(batch, reference))
}

func (d *machineDriver) acquireJob(class shardproto.JobClass) *shardclient.Job {
	client := shardclient.NewClient(d)
	job := requireResult(client.AcquireJob(context.Background(), 1, class, shardproto.JobScope{}))
	if job != nil {
		requireResult(shardproto.Empty{}, client.ReadJob(context.Background(), job))
	}
	return job
}

func (d *machineDriver) commitJob(job *shardclient.Job) {
	output := simulateOutput(job)
	for index, input := range job.Inputs {
		if input.Kind == shardproto.TaskFlushIndexed && input.Manifest.PartitionBits > 0 {
			output.Segments[index] = splitSimulatedSegment(output.Segments[index][0], input.Manifest.PartitionBits)
		}
	}
	for _, size := range output.BlobSizes {
		d.writtenBytes += size
	}
	if d.editOutput != nil {
		d.editOutput(job, output)
	}
	previousApplyTime := d.applyTime
	requireResult(shardclient.NewClient(d).CommitJob(context.Background(), job, output))
	if len(job.Inputs) == d.config.MaxPackCollections {
		d.fullCommitTimes = append(d.fullCommitTimes, d.applyTime-previousApplyTime)
	}
}

// splitSimulatedSegment returns one segment per partition, as a compactor writes an indexed flush.
func splitSimulatedSegment(whole collection.Segment, partitionBits uint8) (segments []collection.Segment) {
	part := whole
	part.RowCount, part.Length = whole.RowCount>>partitionBits, whole.Length>>partitionBits
	for prefix := range uint32(1) << partitionBits {
		part.Hashes = collection.HashRange{Prefix: prefix, Bits: partitionBits}
		segments = append(segments, part)
		part.Position += part.Length
	}
	return segments
}

// runDueJobs advances the clock by duration, and runs every job that is then due.
func (d *machineDriver) runDueJobs(duration time.Duration) {
	d.now += statemachine.Time(duration)
	for class := range shardproto.ClassCount {
		for job := d.acquireJob(class); job != nil; job = d.acquireJob(class) {
			d.commitJob(job)
		}
	}
	d.registry.TrimHistory(d.lastIndex, d.now, 1<<30)
}

type discardedKeys struct{}

func (discardedKeys) SetKey(_, _ []byte) {}

func (discardedKeys) DeleteKey([]byte) {}

// getScatteredNumber spreads IDs over the key space, as UUIDs are.
func getScatteredNumber(index int) int {
	return int(xxhash.Sum64(wire.AppendUint64(nil, uint64(index))) >> 1)
}

// createIdleCollections returns the references of collections that each have one segment.
func createIdleCollections(collectionCount, collectionsPerTenant int) (*machineDriver, func(index int) collection.Reference) {
	return createCollectionsOfTenants(collectionCount, func(index int) int { return index / collectionsPerTenant })
}

func createCollectionsOfTenants(collectionCount int, getTenantNumber func(index int) int) (*machineDriver, func(index int) collection.Reference) {
	driver := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}
	getSpec := func(index int) shardproto.CollectionSpec {
		return makeSpec(getScatteredNumber(index), fmt.Sprint("tenant-", getTenantNumber(index)))
	}
	batch := makeBatch(record.OperationAdd, 4, 2)
	for index := range collectionCount {
		spec := getSpec(index)
		driver.applyCommand(shardproto.CommandCreateCollection, wire.Marshal(spec))
		driver.appendBatch(spec.Reference, batch)
	}
	driver.runDueJobs(time.Minute)
	return driver, func(index int) collection.Reference { return getSpec(index).Reference }
}

func measureHeapBytes() float64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func TestIdleCollectionFitsMemoryBudget(t *testing.T) {
	const collectionCount = 30_000
	before := measureHeapBytes()
	driver, _ := createIdleCollections(collectionCount, 3)
	driver.WriteChanges(discardedKeys{})
	if bytesPerCollection := (measureHeapBytes() - before) / collectionCount; bytesPerCollection > 360 {
		t.Errorf("an idle collection takes %.0f bytes, expected at most 360", bytesPerCollection)
	}
	if _, hasTail := driver.queues.FindOldestIndex(); hasTail || driver.queues.HasMerge() {
		t.Errorf("idle collections are queued: has_tail=%v has_merge=%v", hasTail, driver.queues.HasMerge())
	}
	for _, c := range driver.registry.ListCollections() {
		if schedule := c.GetSchedule(); schedule != (registry.ScheduleState{}) {
			t.Fatalf("an idle collection has schedule=%+v", schedule)
		}
	}
}

// BenchmarkIdleCollections reports the memory and the load time of a shard.
func BenchmarkIdleCollections(b *testing.B) {
	const collectionCount = 3_000_000
	for _, collectionsPerTenant := range []int{1, 3, 75} {
		b.Run(fmt.Sprint("per_tenant=", collectionsPerTenant), func(b *testing.B) {
			for b.Loop() {
				driver, _ := createIdleCollections(collectionCount, collectionsPerTenant)
				keys := storedKeys{}
				driver.WriteChanges(keys)
				var stream []byte
				for _, key := range slices.Sorted(maps.Keys(keys)) {
					stream = wire.AppendBytes(wire.AppendString(stream, key), keys[key])
				}
				withMachine, gcStartTime := measureHeapBytes(), time.Now()
				runtime.GC()
				b.ReportMetric(time.Since(gcStartTime).Seconds()*1000, "gc-ms")
				runtime.KeepAlive(driver)
				b.ReportMetric((withMachine-measureHeapBytes())/collectionCount, "bytes/collection")
				startTime := time.Now()
				loaded := requireResult(loadMachine(Config{}, nil))
				for reader := wire.NewReader(stream); reader.Len() > 0; {
					requireResult(shardproto.Empty{}, loaded.LoadKey(reader.ReadBytes(), reader.ReadBytes()))
				}
				b.ReportMetric(time.Since(startTime).Seconds(), "load-s")
			}
		})
	}
}

// BenchmarkScheduling writes to the same 10,000 collections of 400 tenants beside a growing number of idle ones. One
// operation is one flush of all of them, with the merges, deletions and checkpoint that follow.
func BenchmarkScheduling(b *testing.B) {
	const activeCount = 10_000
	// These are a log node's settings. With Go's defaults only the smallest heap would reuse its garbage within the CPU cache.
	process.ConfigureRuntime(60, 0)
	for _, collectionCount := range []int{30_000, 300_000, 3_000_000} {
		b.Run(fmt.Sprint("collections=", collectionCount), func(b *testing.B) {
			// The active collections are spread evenly among the idle ones in memory.
			stride := collectionCount / activeCount
			driver, getReference := createCollectionsOfTenants(collectionCount, func(index int) int {
				if index%stride == 0 {
					index -= index % (25 * stride)
				}
				return index / 75
			})
			driver.WriteChanges(discardedKeys{})
			bodies := make([][]byte, activeCount)
			for index := range bodies {
				bodies[index] = shardproto.AppendReference(makeBatch(record.OperationUpsert, 4, 2), getReference(index*stride))
			}
			// In the order of creation, the CPU would prefetch the collections of the smallest table.
			rand.Shuffle(len(bodies), func(left, right int) { bodies[left], bodies[right] = bodies[right], bodies[left] })
			// On a log node, a minute of records passes through the CPU cache between a write and its flush. Without
			// them, 30,000 collections stay in that cache.
			b.Run("cpu_cache=cold", func(b *testing.B) { measureFlushes(b, driver, bodies, make([]byte, 256<<20)) })
			b.Run("cpu_cache=warm", func(b *testing.B) { measureFlushes(b, driver, bodies, nil) })
		})
	}
}

// measureFlushes overwrites evictionBuffer, untimed, before the appends, the jobs and the checkpoint.
func measureFlushes(b *testing.B, driver *machineDriver, bodies [][]byte, evictionBuffer []byte) {
	evictCPUCache := func() {
		const cacheLineBytes = 64
		b.StopTimer()
		for position := 0; position < len(evictionBuffer); position += cacheLineBytes {
			evictionBuffer[position]++
		}
		b.StartTimer()
	}
	driver.applyTime, driver.readTime, driver.fullCommitTimes = 0, 0, nil
	for b.Loop() {
		evictCPUCache()
		for _, body := range bodies {
			driver.applyCommand(shardproto.CommandAppend, body)
		}
		evictCPUCache()
		driver.runDueJobs(time.Minute)
		evictCPUCache()
		driver.WriteChanges(discardedKeys{})
	}
	b.ReportMetric(float64(driver.applyTime)/float64(b.N*len(bodies)), "apply-ns/flush")
	b.ReportMetric(float64(driver.readTime)/float64(b.N*len(bodies)), "read-ns/flush")
	slices.Sort(driver.fullCommitTimes)
	b.ReportMetric(driver.fullCommitTimes[len(driver.fullCommitTimes)/2].Seconds()*1000, "commit-ms/pack")
}

// BenchmarkAppend is the leader's admission and application of one batch.
func BenchmarkAppend(b *testing.B) {
	driver, getReference := createIdleCollections(10_000, 3)
	commands := make([]statemachine.Command, 10_000)
	for index := range commands {
		commands[index] = statemachine.Command{Kind: shardproto.CommandAppend, Body: shardproto.AppendReference(makeBatch(record.OperationUpsert, 4, 2), getReference(index))}
	}
	b.ReportAllocs()
	for b.Loop() {
		command := &commands[rand.IntN(len(commands))]
		admission := requireResult(driver.admitter.Admit(command, statemachine.LogStatus{}))
		driver.applyCommand(shardproto.CommandAppend, command.Body)
		admission.Release()
	}
}

// BenchmarkReadBarrier is a barrier without new records, including the client's encoding and decoding.
func BenchmarkReadBarrier(b *testing.B) {
	driver, getReference := createIdleCollections(1, 1)
	client, request := shardclient.NewClient(driver), shardproto.TailRequest{Reference: getReference(0), Cursor: 4, OmitManifest: true}
	b.ReportAllocs()
	for b.Loop() {
		requireResult(client.ReadTail(b.Context(), request))
	}
}

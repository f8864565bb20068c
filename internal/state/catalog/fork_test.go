package catalog

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func (f *fixture) getHeadOffsets(tenantName string) (offsets []collection.Offset) {
	for _, content := range f.readContents(tenantName) {
		offsets = append(offsets, content.headOffset)
	}
	return offsets
}

// TestInterruptedForkNeverCopiesALaterWrite stops a fork after each of its commands.
func TestInterruptedForkNeverCopiesALaterWrite(t *testing.T) {
	for _, isReplyLost := range []bool{false, true} {
		for executedCount, isInterrupted := int64(0), true; isInterrupted; executedCount++ {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				_, source := f.fillTenant(1)
				owner := f.readTenant("acme")
				time.Sleep(recoveryDelay)
				interruption := f.interruptCommands(executedCount, isReplyLost)
				_, forkErr := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, "fork")
				isInterrupted = interruption.Load()
				f.cluster.SetInterceptor(nil)
				f.cluster.Restart()
				requireCode(t, f.appendRecord(source), errcode.OK)
				time.Sleep(recoveryDelay)
				offsets := f.getHeadOffsets("acme")
				isAborted := forkErr != nil && slices.Equal(offsets, []collection.Offset{2})
				if !isAborted && !slices.Equal(offsets, []collection.Offset{1, 2}) {
					t.Errorf("is_reply_lost=%t executed_count=%d: head_offsets=%v after error = %v",
						isReplyLost, executedCount, offsets, forkErr)
				}
			})
		}
	}
}

func TestAnsweredForksDelayNoLaterWrite(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		_, source := f.fillTenant(1)
		for _, expectedCode := range []errcode.Code{errcode.OK, errcode.AlreadyExists} {
			fork, err := f.ForkCollection(t.Context(), f.readTenant("acme"), DefaultDatabaseName, source.ID, "fork")
			requireCode(t, err, expectedCode)
			startTime := time.Now()
			requireCode(t, f.appendRecord(source), errcode.OK)
			if err == nil {
				requireCode(t, f.appendRecord(getReference(f.readTenant("acme"), fork.ID)), errcode.OK)
			}
			if elapsed := time.Since(startTime); elapsed > 100*time.Millisecond {
				t.Errorf("writes took elapsed=%v after error = %v", elapsed, err)
			}
		}
	})
}

func TestOverlappingForksAndWritesTakeTurns(t *testing.T) {
	const forkerCount, writeCount, maxDuration = 8, 5, time.Second
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(3, shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		_, source := f.fillTenant(1)
		owner := f.readTenant("acme")
		cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(forkerCount * time.Millisecond)
			return execute()
		})
		var isStopped atomic.Bool
		var forkers sync.WaitGroup
		for forkerIndex := range forkerCount {
			forkers.Go(func() {
				for index := 0; !isStopped.Load(); index++ {
					startTime := time.Now()
					_, err := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, fmt.Sprintf("fork-%d-%d", forkerIndex, index))
					if err != nil || time.Since(startTime) > maxDuration {
						t.Errorf("fork: error=%v duration=%v", err, time.Since(startTime))
						return
					}
				}
			})
			time.Sleep((forkerCount + 1) * time.Millisecond)
		}
		for range writeCount {
			startTime := time.Now()
			if err := f.appendRecord(source); err != nil || time.Since(startTime) > maxDuration {
				t.Errorf("write: error=%v duration=%v", err, time.Since(startTime))
				break
			}
			time.Sleep(300 * time.Millisecond)
		}
		isStopped.Store(true)
		forkers.Wait()
	})
}

func TestCopiesOfATailStayWithinTheWALBudget(t *testing.T) {
	const budgetBytes, tailBytes, forkCount = 1 << 20, 100 << 10, 40
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(3, shard.NewService(shard.Config{}), NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		cluster.SetWALBudget(budgetBytes)
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		_, source := f.fillTenant(1)
		builder := record.StartBatch(nil, record.OperationDelete, nil)
		for index := range tailBytes / 100 {
			builder.AddRecord(&record.Record{ID: fmt.Appendf(nil, "%099d", index)})
		}
		_, err := f.data.Append(t.Context(), source, builder.FinishBatch())
		requireCode(t, err, errcode.OK)
		owner := f.readTenant("acme")
		var createdCount atomic.Int64
		createFork := func(index int) {
			if _, err := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, fmt.Sprint("fork", index)); err == nil {
				createdCount.Add(1)
			} else if errcode.GetCode(err) != errcode.Overloaded {
				t.Errorf("fork=%d: error=%v, expected Overloaded", index, err)
			}
		}
		// All concurrent forks pass the first admission before any has copied the tail.
		cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(time.Millisecond)
			return execute()
		})
		var forks sync.WaitGroup
		for index := range forkCount {
			forks.Go(func() { createFork(index) })
		}
		forks.Wait()
		for index := range forkCount {
			createFork(forkCount + index)
		}
		if expectedCount := int64(budgetBytes / tailBytes); createdCount.Load() != expectedCount {
			t.Errorf("created_count=%d, expected %d", createdCount.Load(), expectedCount)
		}
	})
}

func TestForksAreChargedForTheBatchesOfTheirTails(t *testing.T) {
	const maxBatchCount, writeCount, forkCount = 2048, 200, 40
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(3, shard.NewService(shard.Config{MaxTenantLogBytes: maxBatchCount << 11}),
			NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		_, source := f.fillTenant(1)
		for range writeCount - 1 {
			requireCode(t, f.appendRecord(source), errcode.OK)
		}
		owner := f.readTenant("acme")
		var createdCount atomic.Int64
		createFork := func(index int) {
			if _, err := f.ForkCollection(t.Context(), owner, DefaultDatabaseName, source.ID, fmt.Sprint("fork", index)); err == nil {
				createdCount.Add(1)
			} else if errcode.GetCode(err) != errcode.Overloaded {
				t.Errorf("fork=%d: error=%v, expected Overloaded", index, err)
			}
		}
		var forks sync.WaitGroup
		for index := range forkCount {
			forks.Go(func() { createFork(index) })
		}
		forks.Wait()
		for index := range forkCount {
			createFork(forkCount + index)
		}
		if expectedCount := int64(maxBatchCount/writeCount - 1); createdCount.Load() != expectedCount {
			t.Errorf("created_count=%d, expected %d", createdCount.Load(), expectedCount)
		}
		startTime := time.Now()
		if requireCode(t, f.appendRecord(source), errcode.OK); time.Since(startTime) > 100*time.Millisecond {
			t.Errorf("a write took %v after the refused forks", time.Since(startTime))
		}
	})
}

func TestInterruptedForkOmitsAPacedWrite(t *testing.T) {
	for _, isExclusive := range []bool{false, true} {
		interruptForkBesideWrite(t, isExclusive, false, errcode.UnknownOutcome, []collection.Offset{8001, 9991})
	}
}

// The request ends while the write is being committed, so the fork must not exist.
func TestForkIsNotCommittedBeforeAProposedWrite(t *testing.T) {
	interruptForkBesideWrite(t, false, true, errcode.Unavailable, []collection.Offset{9991})
}

// interruptForkBesideWrite admits a write before the fork's lock, and gives the data shard the fork after the write's
// delay. A read after the end of the fork's request lacks the write, so a fork must lack it too.
func interruptForkBesideWrite(t *testing.T, isExclusive, isProposed bool, expectedCode errcode.Code, expectedOffsets []collection.Offset) {
	synctest.Test(t, func(t *testing.T) {
		cluster := statemachinetest.NewCluster(3, shard.NewService(shard.Config{MaxBacklogRecords: 10_000, CompactionRate: 400}),
			NewService(recycleAge), NewTenantService(recycleAge))
		defer cluster.Close()
		f := &fixture{Client: NewClient(cluster), t: t, cluster: cluster, tenants: tenant.NewClient(tenant.Config{Client: cluster})}
		defer f.tenants.Close()
		_, source := f.fillTenant(1)
		appendRecords := func(recordCount int, options shardclient.AppendOptions) {
			builder := record.StartBatch(nil, record.OperationUpsert, nil)
			for index := range recordCount {
				builder.AddRecord(&record.Record{ID: fmt.Append(nil, index), Vector: []float32{1}})
			}
			if _, err := f.data.AppendWithOptions(t.Context(), source, builder.FinishBatch(), options); err != nil {
				t.Error(err)
			}
		}
		appendRecords(8000, shardclient.AppendOptions{})
		time.Sleep(recoveryDelay)
		var options shardclient.AppendOptions
		if isExclusive {
			headOffset, err := f.data.ReserveAppend(t.Context(), source, 1, time.Second)
			requireCode(t, err, errcode.OK)
			options.Condition = &shardproto.AppendCondition{Token: 1, ReadOffset: headOffset}
		}
		if isProposed {
			cluster.MovePacingAfterProposal()
		}
		go appendRecords(1990, options)
		synctest.Wait()
		executionTime := time.Now().Add(5 * time.Second)
		cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			isForkExecution := isCommand && address.Service == statemachine.ServiceCollections && address.Kind != deletelock.CommandLock
			if isCommand && ctx.Err() != nil {
				return nil, errcode.Errorf(errcode.Unavailable, "the command was not sent before its deadline")
			}
			if isForkExecution && !clock.SleepFor(ctx, time.Until(executionTime)) {
				return nil, errcode.Errorf(errcode.UnknownOutcome, "the data shard did not reply")
			}
			return execute()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := f.ForkCollection(ctx, f.readTenant("acme"), DefaultDatabaseName, source.ID, "fork")
		requireCode(t, err, expectedCode)
		description, err := f.data.DescribeCollection(t.Context(), source)
		if requireCode(t, err, errcode.OK); description.HeadOffset != 8001 {
			t.Fatalf("head_offset=%d after the fork's request, expected 8001", description.HeadOffset)
		}
		time.Sleep(5*time.Second + recoveryDelay)
		if offsets := f.getHeadOffsets("acme"); !slices.Equal(offsets, expectedOffsets) {
			t.Errorf("is_exclusive=%t: head_offsets=%v, expected %v", isExclusive, offsets, expectedOffsets)
		}
	})
}

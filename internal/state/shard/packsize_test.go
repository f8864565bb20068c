package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/planner"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestSmallTasksDoNotShareAPackWithLargeTasks(t *testing.T) {
	runWithFixture(t, Config{FlushAge: time.Second}, func(f *fixture) {
		for index, recordCount := range []int{1100, 1, 1200, 2} {
			_, err := f.client.Append(f.Context(), f.createCollection(index+1, "tenant"), makeBatch(record.OperationUpsert, recordCount, 1024))
			f.expectCode(err, errcode.OK)
		}
		time.Sleep(time.Second)
		for _, expected := range [][]int{{1100, 1200}, {1, 2}} {
			var recordCounts []int
			for _, input := range f.requireJob(shardproto.ClassFlush).Inputs {
				recordCounts = append(recordCounts, int(input.Offsets.End))
			}
			if !slices.Equal(recordCounts, expected) {
				f.Fatalf("record_counts=%v, expected %v", recordCounts, expected)
			}
		}
	})
}

// largeTaskRecordCount simulated rows exceed 4 MiB.
const largeTaskRecordCount = 45_000

// flushCollections appends recordCounts[i] records to collection number i+1, and flushes them.
func (d *machineDriver) flushCollections(recordCounts ...int) {
	for index, recordCount := range recordCounts {
		d.createCollection(index+1, "a")
		d.appendBatch(makeSpec(index+1, "a").Reference, makeBatch(record.OperationUpsert, recordCount, 0))
	}
	d.now += statemachine.Time(time.Minute)
	d.commitJob(d.acquireJob(shardproto.ClassFlush))
}

// listPackMergeKinds acquires all due pack merges, and returns the task kinds of each.
func (d *machineDriver) listPackMergeKinds() (jobKinds [][]shardproto.TaskKind) {
	for job := d.acquireJob(shardproto.ClassPackMerge); job != nil; job = d.acquireJob(shardproto.ClassPackMerge) {
		var kinds []shardproto.TaskKind
		for _, input := range job.Inputs {
			kinds = append(kinds, input.Kind)
		}
		jobKinds = append(jobKinds, kinds)
	}
	return jobKinds
}

func TestConcatenationDoesNotReplaceADeferredMerge(t *testing.T) {
	driver := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}
	for range planner.MaxSmallSegments + 1 {
		driver.flushCollections(1, largeTaskRecordCount/(planner.MaxSmallSegments+1))
	}
	expected := [][]shardproto.TaskKind{{shardproto.TaskMerge}, {shardproto.TaskMerge}}
	if kinds := driver.listPackMergeKinds(); !slices.EqualFunc(kinds, expected, slices.Equal) {
		t.Errorf("task_kinds=%v, expected %v", kinds, expected)
	}
}

func TestRewritesOfOnePackAreSeparatedBySizeClass(t *testing.T) {
	driver := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}
	driver.flushCollections(1, largeTaskRecordCount, 2, 1)
	if err := shardclient.NewClient(driver).DeleteCollection(t.Context(), makeSpec(4, "a").Reference.ID); err != nil {
		t.Fatal(err)
	}
	driver.now += statemachine.Time(driver.config.PurgeAge)
	expected := [][]shardproto.TaskKind{{shardproto.TaskCopy, shardproto.TaskCopy}, {shardproto.TaskCopy}}
	if kinds := driver.listPackMergeKinds(); !slices.EqualFunc(kinds, expected, slices.Equal) {
		t.Errorf("task_kinds=%v, expected %v", kinds, expected)
	}
}

package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// A sender reads version.StateValidation, and a rollback lowers the shard's version before the command arrives. Apply
// must then have the effect of release 7af6b8b, which another replica may run.

func runAroundStateValidation(t *testing.T, test func(t *testing.T, shardVersion version.Version)) {
	for _, shardVersion := range []version.Version{version.CreationFences, version.StateValidation} {
		synctest.Test(t, func(t *testing.T) { test(t, shardVersion) })
	}
}

func newFixtureAtVersion(t *testing.T, shardVersion version.Version, config Config) *fixture {
	cluster := statemachinetest.NewClusterAtVersion(shardVersion, 1, NewService(config))
	t.Cleanup(cluster.Close)
	return &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
}

func TestDeadRowTimeOfAPlanNeedsStateValidation(t *testing.T) {
	const flushAge, purgeAge = 40 * time.Second, 100 * time.Second
	runAroundStateValidation(t, func(t *testing.T, shardVersion version.Version) {
		f := newFixtureAtVersion(t, shardVersion, Config{FlushAge: flushAge, PurgeAge: purgeAge})
		deleted, neighbor := f.createCollection(1, "tenant"), f.createCollection(2, "tenant")
		f.appendRecords(deleted, 1)
		f.appendRecords(neighbor, 100)
		time.Sleep(flushAge)
		request := shardproto.PlanRequest{Class: shardproto.ClassFlush}
		plan := requireResult(shardproto.CallControl[shardproto.JobPlan](t.Context(), f.cluster.Read, 1, shardproto.ReadPlan, request))
		plan.DeadRowTime = new(statemachine.Time(0))
		epoch := requireResult(shardproto.CallControl[collection.FencingEpoch](t.Context(), f.cluster.Propose, 1, shardproto.CommandAcquireJob, plan))
		job := &shardclient.Job{Shard: 1, Epoch: epoch, Class: shardproto.ClassFlush}
		f.expectCode(f.client.ReadJob(t.Context(), job), errcode.OK)
		f.expectCode(f.client.ExecuteDeleteIntent(t.Context(), shardproto.DeleteIntent{ID: deleted.ID}), errcode.OK)
		f.commitJob(job)
		time.Sleep(purgeAge/5*4 - flushAge)
		if isDue := f.acquireJob(shardproto.ClassPackMerge) != nil; isDue != (shardVersion >= version.StateValidation) {
			t.Errorf("is_pack_merge_due=%t at shard_version=%d", isDue, shardVersion)
		}
	})
}

func TestCaseFoldedOutputNeedsStateValidation(t *testing.T) {
	runAroundStateValidation(t, func(t *testing.T, shardVersion version.Version) {
		f := newFixtureAtVersion(t, shardVersion, Config{FlushAge: time.Second})
		f.appendRecords(f.createCollection(1, "tenant"), 10)
		time.Sleep(2 * time.Second)
		job := f.requireJob(shardproto.ClassFlush)
		output := simulateOutput(job)
		output.Segments[0][0].IsTextCaseFolded = true
		result := requireResult(f.client.CommitJob(t.Context(), job, output))
		if (result.AcceptedCount == 1) != (shardVersion >= version.StateValidation) {
			t.Errorf("result=%+v at shard_version=%d", result, shardVersion)
		}
	})
}

func TestNewerManifestsOfACopyNeedStateValidation(t *testing.T) {
	for name, edit := range map[string]func(*shardproto.Transfer){
		"packed": func(transfer *shardproto.Transfer) {
			moved := &transfer.Collections[0]
			stream := append(wire.AppendUint32(nil, uint32(len(moved.Entries))), moved.Entries...)
			encoder := requireResult(zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)))
			transfer.PackedManifests, moved.Entries = encoder.EncodeAll(stream, nil), nil
		},
		"case-folded": func(transfer *shardproto.Transfer) {
			entries := requireResult(manifest.DecodeEntries(transfer.Collections[0].Entries))
			entries[0].IsTextCaseFolded = true
			transfer.Collections[0].Entries = manifest.AppendEntry(nil, &entries[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAroundStateValidation(t, func(t *testing.T, shardVersion version.Version) {
				f := newManualMoveFixture(t, shardVersion)
				reference, _ := f.createFlushedCollection()
				source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
				_, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
				expected := errcode.OK
				if shardVersion < version.StateValidation {
					expected = errcode.InvalidArgument
				}
				f.expectCode(f.proposeEditedCopy(source, target, request, edit), expected)
			})
		})
	}
}

func TestCaseFoldingFlagOfACopyNeedsStateValidation(t *testing.T) {
	runAroundStateValidation(t, func(t *testing.T, shardVersion version.Version) {
		f := newManualMoveFixture(t, shardVersion)
		reference, _ := f.createFlushedCollection()
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		move, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
		setFlag := func(transfer *shardproto.Transfer) { transfer.Collections[0].NeedsCaseFoldedText = true }
		f.expectCode(f.proposeEditedCopy(source, target, request, setFlag), errcode.OK)
		f.finishMove(source, move)
		f.cluster.Restart()
		// The copy of a move back to source shows what target has stored.
		time.Sleep(statemachine.RequestTimeout)
		_, request = f.freezeSlots(target, f.makeOrder(reference.ID, source))
		f.expectCode(f.proposeEditedCopy(target, source, request, func(transfer *shardproto.Transfer) {
			if hasFlag := transfer.Collections[0].NeedsCaseFoldedText; hasFlag != (shardVersion >= version.StateValidation) {
				t.Errorf("needs_case_folded_text=%t at shard_version=%d", hasFlag, shardVersion)
			}
		}), errcode.OK)
	})
}

// The target stores a copy until its import. A replica of 7af6b8b has dropped the counts if the finalization falls in between.
func TestIncarnationCountsOfACopyNeedStateValidation(t *testing.T) {
	runAroundStateValidation(t, func(t *testing.T, shardVersion version.Version) {
		f := newManualMoveFixture(t, shardVersion)
		reference, _ := f.createFlushedCollection()
		source, target := f.findOwner(reference.ID), f.getNextShard(reference.ID)
		move, request := f.freezeSlots(source, f.makeOrder(reference.ID, target))
		f.expectCode(f.proposeEditedCopy(source, target, request, func(transfer *shardproto.Transfer) {
			transfer.RecordsWritten = map[string]uint64{"other": 5}
			transfer.IncarnationCounts = map[string]shardproto.IncarnationCounts{"other": {{IncarnationBits: 7, RecordsWritten: 5}}}
		}), errcode.OK)
		f.cluster.RaiseVersion(version.StateValidation)
		f.finishMove(source, move)
		usage := requireResult(f.client.GetNameUsage(t.Context(), "other"))
		if usage.RecordsWritten != 5 || (len(usage.IncarnationCounts) > 0) != (shardVersion >= version.StateValidation) {
			t.Errorf("usage=%+v after a copy at shard_version=%d", usage, shardVersion)
		}
	})
}

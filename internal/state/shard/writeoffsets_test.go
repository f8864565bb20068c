package shard

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestJobWithoutWriteOffsetsCannotCommitAfterTheFinalization(t *testing.T) {
	for _, test := range []struct {
		readVersion, commitVersion version.Version
		expected                   errcode.Code
	}{
		{version.Base, version.StateValidation, errcode.Fenced},
		{version.Base, version.CreationFences, errcode.OK},
		{version.CreationFences, version.StateValidation, errcode.OK},
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := statemachinetest.NewClusterAtVersion(test.readVersion, 1, NewService(Config{FlushAge: time.Second}))
			defer cluster.Close()
			f := &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}
			f.appendRecords(f.createCollection(1, "tenant"), 10)
			time.Sleep(2 * time.Second)
			job := f.requireJob(shardproto.ClassFlush)
			cluster.RaiseVersion(test.commitVersion)
			// Release 8c53c575 has logged this flag.
			request := shardproto.CommitRequest{Epoch: job.Epoch, Segments: []byte{0}, LacksWriteOffsets: test.readVersion < version.ConditionalWrites}
			_, err := shardproto.CallControl[shardproto.CommitResult](t.Context(), cluster.Propose, job.Shard, shardproto.CommandCommitJob, request)
			f.expectCode(err, test.expected)
		})
	}
}

func TestHistoryKeyDependsOnTheClusterAndNotOnTheShard(t *testing.T) {
	readKeys := func(clusterID string) map[shardproto.HistoryKey]bool {
		cluster := statemachinetest.NewCluster(4, NewService(Config{ClusterID: clusterID}))
		defer cluster.Close()
		f, keys := &fixture{T: t, cluster: cluster, client: shardclient.NewClient(cluster)}, map[shardproto.HistoryKey]bool{}
		for number := range 32 {
			keys[f.describeCollection(f.createCollection(number+1, "tenant")).HistoryKey] = true
		}
		return keys
	}
	sourceKeys, restoredKeys := readKeys("source"), readKeys("restored")
	for key := range sourceKeys {
		if len(sourceKeys) != 1 || restoredKeys[key] {
			t.Fatalf("source_keys=%v restored_keys=%v, expected one key each, and different ones", sourceKeys, restoredKeys)
		}
	}
}

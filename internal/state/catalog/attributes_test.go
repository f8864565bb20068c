package catalog

import (
	"bytes"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
)

func (m *machine) sumResidentBytes() (sizeBytes int) {
	attributes := slices.Collect(maps.Values(m.largeMetadata))
	for _, shared := range m.configurations {
		attributes = append(attributes, shared.attribute)
	}
	for _, resident := range slices.DeleteFunc(attributes, (*attribute).needsStore) {
		sizeBytes += resident.length
	}
	return sizeBytes
}

// measuredMachine records the resident bytes of the machine that answers a listing.
type measuredMachine struct {
	*machine
	residentBytes *atomic.Int64
}

func (m measuredMachine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	if query.Kind == readCollectionPage {
		m.residentBytes.Store(int64(m.sumResidentBytes()))
	}
	return m.machine.Read(query)
}

func TestLargeAttributesLeaveMemoryAndSurviveRestarts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const collectionCount, attributeBytes, residentLimitBytes = 40, 20_000, 50_000
		var residentBytes atomic.Int64
		service := NewService(recycleAge)
		service.NewMachine = func(statemachine.ShardID) statemachine.Machine {
			m := newMachine()
			m.maxResidentBytes = residentLimitBytes
			return measuredMachine{m, &residentBytes}
		}
		cluster := lognodetest.Start(t, lognodetest.Options{Services: []statemachine.Service{shard.NewService(shard.Config{}), service}})
		ctx, client := t.Context(), NewClient(cluster.NewClient("client"))
		expected := make([]Collection, collectionCount)
		for index := range expected {
			var err error
			expected[index], err = client.CreateCollection(ctx, defaultTenant, DefaultDatabaseName, CreateRequest{
				Name: fmt.Sprintf("c%03d", index), Metadata: bytes.Repeat([]byte{byte(index)}, attributeBytes), Configuration: bytes.Repeat([]byte{^byte(index)}, attributeBytes),
			})
			requireCode(t, err, errcode.OK)
		}
		for nodeIndex := range 4 {
			time.Sleep(time.Minute)
			renamed := &expected[collectionCount-1-nodeIndex]
			renamed.Name += "-renamed"
			requireCode(t, client.UpdateCollection(ctx, defaultTenant, DefaultDatabaseName, renamed.ID, UpdateRequest{Name: renamed.Name}), errcode.OK)
			time.Sleep(time.Minute)
			listed, err := client.ListCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
			if err != nil || !reflect.DeepEqual(listed, expected) || residentBytes.Load() > 2*(residentLimitBytes+attributeBytes) {
				t.Fatalf("after %d replaced disks: error = %v, collection_count=%d, resident_bytes=%d", nodeIndex, err, len(listed), residentBytes.Load())
			}
			// One node restarts from its checkpoint, and then from a snapshot.
			cluster.CrashNode(nodeIndex % 3)
			cluster.StartNode(nodeIndex % 3)
			cluster.WaitUntilReady()
			cluster.CrashNode(nodeIndex % 3)
			cluster.EraseDisk(nodeIndex % 3)
			cluster.StartNode(nodeIndex % 3)
			cluster.WaitUntilReady()
		}
	})
}

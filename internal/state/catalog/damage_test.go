package catalog

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
)

// scrubDuration covers a checkpoint, and a verification of the checkpoint store.
const scrubDuration = 11 * time.Second

// storedAttributeFixture has collections whose metadata exists only in the checkpoint stores.
type storedAttributeFixture struct {
	*lognodetest.Cluster
	client   *Client
	expected []Collection
}

func createStoredAttributes(t *testing.T) *storedAttributeFixture {
	service := NewService(recycleAge)
	service.NewMachine = func(statemachine.ShardID) statemachine.Machine {
		m := newMachine()
		m.maxResidentBytes = 0
		return m
	}
	services := []statemachine.Service{shard.NewService(shard.Config{}), service}
	options := lognodetest.Options{Services: services, ShardCount: 1}
	f := &storedAttributeFixture{Cluster: lognodetest.Start(t, options)}
	f.client = NewClient(f.NewClient("client"))
	random := rand.NewChaCha8([32]byte{})
	for index := range 10 {
		request := CreateRequest{Name: fmt.Sprintf("c%03d", index), Metadata: make([]byte, 20_000)}
		_, _ = random.Read(request.Metadata)
		created, err := f.client.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, request)
		requireCode(t, err, errcode.OK)
		f.expected = append(f.expected, created)
	}
	time.Sleep(scrubDuration)
	return f
}

func (f *storedAttributeFixture) renameAll(t *testing.T) {
	for index := range f.expected {
		renamed := &f.expected[index]
		renamed.Name += "-renamed"
		update := UpdateRequest{Name: renamed.Name}
		err := f.client.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, renamed.ID, update)
		requireCode(t, err, errcode.OK)
	}
}

func (f *storedAttributeFixture) checkListing(t *testing.T) {
	t.Helper()
	listed, err := f.client.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, 0, -1)
	if err != nil || !reflect.DeepEqual(listed, f.expected) {
		t.Fatalf("error=%v collection_count=%d, expected %d equal ones", err, len(listed), len(f.expected))
	}
}

// checkRebuiltStores leaves the stores of nodes 0 and 1 as the only intact ones.
func (f *storedAttributeFixture) checkRebuiltStores(t *testing.T) {
	t.Helper()
	time.Sleep(scrubDuration)
	for index := range 3 {
		f.CrashNode(index)
	}
	f.DamageCheckpoint(2)
	for index := range 3 {
		f.StartNode(index)
	}
	f.WaitUntilReady()
	f.checkListing(t)
}

func TestRebuildFetchesDamagedAttributesFromAnotherReplica(t *testing.T) {
	for _, renames := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := createStoredAttributes(t)
			f.CrashNode(2)
			f.DamageCheckpoint(0)
			f.DamageCheckpoint(1)
			if renames {
				f.renameAll(t) // No checkpoint can store this without the metadata.
			}
			time.Sleep(scrubDuration)
			_, err := f.client.ListCollections(t.Context(), defaultTenant, DefaultDatabaseName, 0, -1)
			requireCode(t, err, errcode.Unavailable)
			added, err := f.client.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, CreateRequest{Name: "d"})
			requireCode(t, err, errcode.OK)
			f.expected = append(f.expected, added)
			f.StartNode(2)
			f.checkListing(t)
			f.checkRebuiltStores(t)
		})
	}
}

func TestReplacingAttributesThatAllReplicasHaveLostAllowsTheRebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := createStoredAttributes(t)
		for index := range 3 {
			f.DamageCheckpoint(index)
		}
		time.Sleep(scrubDuration)
		for index := range f.expected {
			changed := &f.expected[index]
			changed.Metadata = []byte("replaced")
			update := UpdateRequest{Metadata: changed.Metadata}
			err := f.client.UpdateCollection(t.Context(), defaultTenant, DefaultDatabaseName, changed.ID, update)
			requireCode(t, err, errcode.OK)
		}
		f.checkRebuiltStores(t)
	})
}

package catalog

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

// runBeforeRequest calls action once, before the first request that isSelected.
func (f *fixture) runBeforeRequest(isSelected func(address statemachine.Address, isCommand bool) bool, action func()) {
	f.cluster.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isSelected(address, isCommand) {
			f.cluster.SetInterceptor(nil)
			action()
		}
		return execute()
	})
}

// The attributes change before the fork's lock, or between the lock and the commit.
func TestForkHasTheAttributesOfItsRecordsTime(t *testing.T) {
	for _, sizeBytes := range []int{1, 2 * maxSmallAttributeBytes} {
		t.Run(fmt.Sprint("size=", sizeBytes), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, ctx := startClusterAtVersion(t, version.Binary), t.Context()
				source, kinds := c.createCollection(defaultTenant, "source", errcode.OK), []statemachine.Kind{deletelock.CommandLock, commandForkCollection}
				for index, kind := range kinds {
					name, expected := fmt.Sprint("fork-", index), bytes.Repeat([]byte{byte('a' + index)}, sizeBytes)
					c.runBeforeRequest(func(address statemachine.Address, isCommand bool) bool { return isCommand && address.Kind == kind }, func() {
						update := UpdateRequest{Metadata: expected, UpdateConfiguration: func([]byte) ([]byte, error) { return expected, nil }}
						c.requireNoError(c.UpdateCollection(ctx, defaultTenant, DefaultDatabaseName, source.ID, update))
					})
					returned, err := c.ForkCollection(ctx, defaultTenant, DefaultDatabaseName, source.ID, name)
					c.requireNoError(err)
					for _, fork := range []Collection{returned, c.getCollection(name, errcode.OK)} {
						if !bytes.Equal(fork.Metadata, expected) || !bytes.Equal(fork.Configuration, expected) {
							t.Errorf("name=%s has metadata=%.5q configuration=%.5q, expected %.5q", name, fork.Metadata, fork.Configuration, expected)
						}
					}
				}
				fork, err := c.ForkWithMetadata(ctx, defaultTenant, DefaultDatabaseName, source.ID, "own", nil)
				if c.requireNoError(err); len(fork.Metadata) > 0 || len(c.getCollection("own", errcode.OK).Metadata) > 0 {
					t.Error("a fork with its own metadata has that of its source")
				}
			})
		})
	}
}

// Between two pages, one entry is added and the oldest one purged.
func TestListingOfALargeBinShowsOneState(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const entryCount = 300
		ctx := t.Context()
		recycleCollection := func(index int) uuid.UUID {
			created := f.createCollection(defaultTenant, fmt.Sprintf("%01000d", index), errcode.OK)
			requireCode(t, f.RecycleCollection(ctx, defaultTenant, DefaultDatabaseName, created.Name), errcode.OK)
			return uuid.UUID(created.ID)
		}
		oldestID, pageCount := recycleCollection(0), 0
		for index := 1; index < entryCount; index++ {
			recycleCollection(index)
		}
		f.runBeforeRequest(func(address statemachine.Address, isCommand bool) bool {
			if isCommand || address.Service != statemachine.ServiceCatalog || address.Kind != readBinPage {
				return false
			}
			pageCount++
			return pageCount == 2
		}, func() {
			recycleCollection(entryCount)
			requireCode(t, f.PurgeCollection(ctx, defaultTenant, DefaultDatabaseName, collection.ID(oldestID)), errcode.OK)
		})
		items, err := f.ListDeletedCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
		if requireCode(t, err, errcode.OK); len(items) != entryCount || pageCount != 2 {
			t.Errorf("entry_count=%d after page_count=%d, expected %d after a change before page 2", len(items), pageCount, entryCount)
		}
	})
}

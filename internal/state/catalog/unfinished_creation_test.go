package catalog

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestListingWaitsOnceForDataShardsThatCannotCommit(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const pageCount = 3
		f.cluster.SetInterceptor(failDataCommands)
		for index := range pageCount {
			create := CreateRequest{Name: fmt.Sprint("name", index), Metadata: make([]byte, listingPageBytes)}
			_, err := f.CreateCollection(t.Context(), defaultTenant, DefaultDatabaseName, create)
			requireCode(t, err, errcode.UnknownOutcome)
		}
		f.cluster.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand && address.Service == statemachine.ServiceCollections {
				<-ctx.Done()
				return nil, errcode.Errorf(errcode.UnknownOutcome, "the disks of the followers are full")
			}
			return execute()
		})
		ctx, cancel := statemachine.LimitDeadline(t.Context())
		defer cancel()
		startTime := time.Now()
		listed, err := f.ListCollections(ctx, defaultTenant, DefaultDatabaseName, 0, -1)
		if requireCode(t, err, errcode.OK); len(listed) != pageCount || time.Since(startTime) > time.Second {
			t.Fatalf("collection_count=%d duration=%v, expected %d within 1s", len(listed), time.Since(startTime), pageCount)
		}
	})
}

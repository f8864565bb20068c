package mutation

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// In each case the leader grants a reservation, whose request then fails.
func TestFailedMutationEndsItsReservation(t *testing.T) {
	for _, failure := range []string{"disconnect", "lost_reply", "deadline"} {
		t.Run(failure, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := statemachinetest.NewCluster(1, shard.NewService(shard.Config{}))
				defer log.Close()
				shards := shardclient.NewClient(log)
				if err := shards.CreateCollection(t.Context(), shardproto.CollectionSpec{Reference: reference}); err != nil {
					t.Fatal(err)
				}
				builder := record.StartBatch(nil, record.OperationUpsert, nil)
				builder.AddRecord(&record.Record{ID: []byte("a"), Vector: []float32{1}})
				batch := builder.FinishBatch()
				upsertRecord := func() {
					startTime := time.Now()
					if _, err := shards.Append(t.Context(), reference, batch); err != nil || time.Since(startTime) > 100*time.Millisecond {
						t.Errorf("duration=%v error=%v, expected at most 100ms", time.Since(startTime), err)
					}
				}

				var callerErr error
				preparationCount := 0
				log.SetInterceptor(func(
					ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error),
				) ([]byte, error) {
					reply, err := execute()
					if !isCommand || address.Kind != shardproto.CommandPrepareAppend {
						return reply, err
					}
					switch preparationCount++; {
					case preparationCount == 1 || failure == "deadline":
						return reply, err
					case failure == "lost_reply":
						return nil, errcode.Errorf(errcode.UnknownOutcome, "injected")
					}
					// The log checks the caller again after the admission, if the command needs a confirmation.
					callerErr = errcode.Errorf(errcode.Unavailable, "the client has disconnected")
					if err := statemachine.CheckCaller(ctx); err != nil {
						return nil, err
					}
					return reply, err
				})
				ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
				defer cancel()
				ctx = statemachine.AttachCallerCheck(ctx, func() error { return callerErr })
				computeWrite := func(ctx context.Context, current *round) (conditionalWrite, error) {
					if !current.isReserved {
						time.Sleep(2 * time.Second)
						upsertRecord()
					} else if failure == "deadline" {
						<-ctx.Done()
					}
					return conditionalWrite{batch: batch}, ctx.Err()
				}
				_, err := NewCoordinator(shards, nil).commitRequest(ctx, Target{Collection: reference, Append: shards.AppendWithOptions}, 0, computeWrite)
				if err == nil || preparationCount != 2 {
					t.Fatalf("error=%v preparation_count=%d, expected an error after 2", err, preparationCount)
				}
				upsertRecord()
			})
		})
	}
}

package catalog

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// An intent is a change that the catalog has made and a data shard may not have yet. Executing one is
// idempotent and safe at any later time, so any client and any leader, also a deposed one, may do it.
//
//   - After a crash before the data shard's change, a reader that would observe the difference executes
//     the intent first, and the catalog's leader does so within two resumeIntervals.
//   - After a crash before the intent is finished, the leader executes it again and finishes it.
//
// A creation returns without finishing its intent. The client's next command to that shard does it, so
// that a creation costs two Raft entries instead of three.
type intent struct {
	Sequence       intentSequence   `cbor:"1,keyasint"`
	Kind           intentKind       `cbor:"2,keyasint"`
	Tenant         string           `cbor:"3,keyasint"`
	Incarnation    uint64           `cbor:"4,keyasint"`
	Database       Database         `cbor:"5,keyasint"`
	CollectionID   collection.ID    `cbor:"6,keyasint,omitzero"`
	CollectionName string           `cbor:"7,keyasint,omitempty"`
	Space          collection.Space `cbor:"8,keyasint,omitempty"`
	// FinishedBefore was the oldest unfinished intent when this deletion was recorded.
	FinishedBefore intentSequence `cbor:"9,keyasint,omitempty"`
	// Source belongs to a fork. Forks are the unfinished forks of a deleted collection, which are executed first.
	Source collection.ID `cbor:"10,keyasint,omitzero"`
	Forks  []*intent     `cbor:"11,keyasint,omitempty"`
	// IsPurge marks the deletion of something that no request can reach, so no other request waits for it.
	IsPurge bool        `cbor:"12,keyasint,omitempty"`
	Restore *restoreJob `cbor:"13,keyasint,omitempty"`
	// Origin belongs to the fork of an undelete. IsSalvage hides its source first, and the fork too.
	Origin    shardproto.Origin `cbor:"14,keyasint,omitzero"`
	IsSalvage bool              `cbor:"15,keyasint,omitempty"`
	// AssumesCopy marks a deletion that is safe only while another catalog or database has the records: that of an
	// aborted restore's forks, or the purge of a tenant, which may have been restored. A rollback can remove that copy.
	AssumesCopy bool `cbor:"16,keyasint,omitempty"`
	// HasTTL belongs to a creation, and from version.StateValidation to a fork, whose source may have lost the flag.
	HasTTL bool `cbor:"20,keyasint,omitempty"`
}

// intentSequence identifies an intent within one shard. Only a rollback can repeat it (see rollback.go).
type intentSequence uint64

// intentKind values are stored.
type intentKind uint8

const (
	intentCreateCollection intentKind = iota + 1
	intentDeleteCollection
	intentDeleteDatabase
	intentHideCollection
	intentHideDatabase
	intentForkCollection
	intentRestoreDatabase
)

const (
	resumeInterval    = time.Second
	resumeBatchSize   = 1024
	intentConcurrency = 64
	// maxDeferredIntents bounds the sequences that wait for a client's next command. The leader finishes the excess.
	maxDeferredIntents = 4096
	// After maxDeferredAge the leader has finished an intent itself, and a rollback may have given its sequence to another.
	maxDeferredAge = 2 * resumeInterval
)

// NewService returns the catalog service of the data shards. While this node leads a shard, it purges the bin entries
// that are older than recycleAge.
func NewService(recycleAge time.Duration) statemachine.Service {
	return statemachine.Service{
		ID: statemachine.ServiceCatalog,
		NewMachine: func(statemachine.ShardID) statemachine.Machine {
			m := newMachine()
			m.recycleAge = recycleAge
			return m
		},
		RunLeader: func(ctx context.Context, shardID statemachine.ShardID, log statemachine.Client) {
			client := newIntentClient(log)
			var resolvers sync.WaitGroup
			defer resolvers.Wait()
			for _, service := range []statemachine.ServiceID{statemachine.ServiceCollections, statemachine.ServiceCatalog} {
				resolvers.Go(func() {
					deletelock.RunResolver(ctx, log, deletelock.Participant{Shard: shardID, Service: service}, client.abortDeletion)
				})
			}
			resolvers.Go(func() { client.runTTLRepair(ctx, shardID) })
			var end intentSequence
			for {
				// Intents younger than one interval are left to their clients.
				end = client.resumeIntents(ctx, shardID, end, recycleAge)
				if !clock.SleepUntilNextPoll(ctx, resumeInterval) {
					return
				}
			}
		},
	}
}

// resumeIntents skips sequences, executes and finishes the intents before end, expires bin entries, and returns the
// shard's next sequence. The next call repeats whatever fails.
func (c *Client) resumeIntents(
	ctx context.Context, shardID statemachine.ShardID, end intentSequence, recycleAge time.Duration,
) intentSequence {
	for start := intentSequence(0); ; {
		result, err := sendRequest(ctx, c.log.ReadHint, shardID, readIntents, &request{StartIntent: start, EndIntent: end, Limit: resumeBatchSize})
		if err != nil {
			return end
		}
		if result.SkipTarget != 0 {
			_, _ = sendRequest(ctx, c.log.Propose, shardID, commandSkipIntents, &request{StartIntent: result.SkipTarget})
		}
		if len(result.Intents) == 0 {
			if result.HasExpiredResults {
				_, _ = sendRequest(ctx, c.log.Propose, shardID, commandFinishIntents, &request{})
			}
			if result.IsBinCommandDue {
				c.expireBinEntries(ctx, shardID, recycleAge)
			}
			return result.NextIntent
		}
		_ = c.completeIntents(ctx, shardID, result.Intents)
		start = result.Intents[len(result.Intents)-1].Sequence + 1
	}
}

func (c *Client) expireBinEntries(ctx context.Context, shardID statemachine.ShardID, recycleAge time.Duration) {
	for {
		result, err := sendRequest(ctx, c.log.Propose, shardID, commandExpireBinEntries, &request{RecycleAge: recycleAge})
		if err != nil || c.completeIntents(ctx, shardID, result.Intents) != nil || len(result.Intents) < maxExpiredEntries {
			return
		}
	}
}

// completeIntents executes intents concurrently, and finishes those that succeeded. It returns the
// first error of an execution; a failure to finish only leaves work for the leader.
func (c *Client) completeIntents(ctx context.Context, shardID statemachine.ShardID, intents []*intent) error {
	if len(intents) == 0 {
		return nil
	}
	errs := make([]error, len(intents))
	var group errgroup.Group
	group.SetLimit(intentConcurrency)
	for index, executed := range intents {
		group.Go(func() error {
			errs[index] = c.executeIntent(ctx, executed)
			return errs[index]
		})
	}
	err := group.Wait()
	var finished []intentSequence
	for index, executed := range intents {
		if errs[index] == nil {
			finished = append(finished, executed.Sequence)
		}
	}
	// The reply counts the intents that remain because their databases still have entries to purge.
	for len(finished) > 0 {
		result, finishErr := sendRequest(ctx, c.log.Propose, shardID, commandFinishIntents, &request{FinishedIntents: finished})
		if finishErr != nil || result.Count == 0 {
			break
		}
	}
	return err
}

// executePredecessors executes the unfinished intents that a data shard could not apply after successor. A data shard
// refuses the creation of a hidden collection, which would leave a bin entry that looks lost.
func (c *Client) executePredecessors(ctx context.Context, successor *intent) error {
	for _, fork := range successor.Forks {
		if err := c.executeIntent(ctx, fork); err != nil {
			return err
		}
	}
	if successor.IsSalvage {
		return c.data.HideCollection(ctx, shardproto.DeleteIntent{ID: successor.Source, Position: c.getPosition(successor.Tenant, successor.Sequence)})
	}
	switch successor.Kind {
	case intentHideCollection:
		return c.finishCreations(ctx, successor.Tenant, []collection.ID{successor.CollectionID})
	case intentHideDatabase:
		return c.finishCreations(ctx, successor.Tenant, []collection.ID{collection.ID(successor.Database.ID)})
	default:
		return nil
	}
}

func (c *Client) executeIntent(ctx context.Context, executed *intent) error {
	if err := c.executePredecessors(ctx, executed); err != nil {
		return err
	}
	switch executed.Kind {
	case intentCreateCollection, intentForkCollection:
		return c.executeCreation(ctx, executed)
	case intentDeleteCollection, intentHideCollection:
		execute := c.data.ExecuteDeleteIntent
		if executed.Kind == intentHideCollection {
			execute = c.data.HideCollection
		}
		return execute(ctx, shardproto.DeleteIntent{
			ID: executed.CollectionID, Position: c.getPosition(executed.Tenant, executed.Sequence), FinishedBefore: uint64(executed.FinishedBefore),
		})
	case intentDeleteDatabase:
		return c.data.DeleteDatabase(ctx, executed.Database.ID)
	case intentHideDatabase:
		hidden := shardproto.DatabaseSpec{ID: executed.Database.ID, Tenant: executed.Tenant, Name: executed.Database.Name}
		return c.data.HideDatabase(ctx, hidden)
	case intentRestoreDatabase:
		return c.runRestore(ctx, executed)
	default:
		return errcode.Errorf(errcode.Corruption, "intent sequence=%d has unknown kind=%d", executed.Sequence, executed.Kind)
	}
}

func (c *Client) getPosition(tenantName string, sequence intentSequence) shardproto.IntentPosition {
	return shardproto.IntentPosition{Catalog: c.selectShard(tenantName), Sequence: uint64(sequence)}
}

// executeCreation executes a creation or a fork. It also succeeds if the collection or its database was deleted in the meantime.
func (c *Client) executeCreation(ctx context.Context, executed *intent) error {
	return ignoreNotFound(c.createWithValidPosition(ctx, executed, []collection.ID{executed.CollectionID}, func(position intentSequence) error {
		spec := c.createSpec(executed.Tenant, executed.Database, executed.CollectionID, executed.Space, position)
		if spec.HasTTL = executed.HasTTL; executed.Kind == intentCreateCollection {
			return c.data.CreateCollection(ctx, spec)
		}
		return c.data.ForkCollections(ctx, []shardproto.ForkSpec{
			{CollectionSpec: spec, Source: executed.Source, Origin: executed.Origin, StaysHidden: executed.IsSalvage},
		})
	}))
}

// createSpec takes the catalog's next sequence at some time when it held the collection.
func (c *Client) createSpec(
	tenantName string, database Database, id collection.ID, space collection.Space, nextIntent intentSequence,
) shardproto.CollectionSpec {
	return shardproto.CollectionSpec{
		Reference:  collection.Reference{Tenant: tenantName, Database: database.Name, ID: id},
		DatabaseID: database.ID, Space: space, Position: c.getPosition(tenantName, nextIntent),
	}
}

// deferredIntents holds executed intents until the next command to their shard. It drops them after maxDeferredAge.
type deferredIntents struct {
	mutex   sync.Mutex
	batches map[statemachine.ShardID]deferredBatch
}

type deferredBatch struct {
	sequences []intentSequence
	startTime time.Time
}

func (d *deferredIntents) addSequence(shardID statemachine.ShardID, sequence intentSequence) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.batches == nil {
		d.batches = map[statemachine.ShardID]deferredBatch{}
	}
	batch := d.batches[shardID]
	if len(batch.sequences) == 0 {
		batch.startTime = time.Now()
	}
	if len(batch.sequences) < maxDeferredIntents {
		batch.sequences = append(batch.sequences, sequence)
		d.batches[shardID] = batch
	}
}

func (d *deferredIntents) takeSequences(shardID statemachine.ShardID) []intentSequence {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	batch := d.batches[shardID]
	if delete(d.batches, shardID); time.Since(batch.startTime) > maxDeferredAge {
		return nil
	}
	return batch.sequences
}

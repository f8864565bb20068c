package catalog

// A fork is a creation whose intent copies a source in the data shard. Like a deletion, the intent is executed before
// any answer that could reveal it, so no reader finds the fork missing and creates it empty. The source's deletion
// intent carries the unfinished forks, and executes them first. A lock (package deletelock) stops the writes to the
// source from before the commit until the execution.

import (
	"context"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// MaxForkTreeSize bounds the collections of one fork tree, because one shard has all of them.
	MaxForkTreeSize = 4096
	// maxBlockingIntents bounds a tenant's intents at which it can start a fork. Each of its requests scans them.
	maxBlockingIntents = 1024
)

// lineage is stored for each collection that is a fork, has one, or was restored.
type lineage struct {
	// Source is zero for a collection that was created empty.
	Source collection.ID `cbor:"1,keyasint,omitzero"`
	// IsRestored says that the collection replaces its deleted Source.
	IsRestored bool `cbor:"2,keyasint,omitempty"`
	// Tree is the first ID of the root of the collection's fork tree, or zero if it is in none.
	Tree collection.ID `cbor:"3,keyasint,omitzero"`
	// LatestFork is the sequence of the last fork of this collection, or 0.
	LatestFork intentSequence `cbor:"4,keyasint,omitempty"`
	// Origin is zero unless IsRestored.
	Origin shardproto.Origin `cbor:"5,keyasint,omitzero"`
}

// forkTree exists while it has a member. Only forkCount is stored.
type forkTree struct{ forkCount, memberCount int }

// forkTreeState transfers a collection's tree to the catalog that restores it.
type forkTreeState struct {
	Root      collection.ID `cbor:"1,keyasint,omitzero"`
	ForkCount int           `cbor:"2,keyasint,omitempty"`
}

func (m *machine) getForkTree(id collection.ID) forkTreeState {
	root := m.lineages[id].Tree
	return forkTreeState{Root: root, ForkCount: m.forkTrees[root].forkCount}
}

func (m *machine) insertLineage(id collection.ID, inserted lineage) {
	m.lineages[id] = inserted
	if inserted.Tree != (collection.ID{}) {
		tree := m.forkTrees[inserted.Tree]
		tree.memberCount++
		m.forkTrees[inserted.Tree] = tree
	}
}

// setLineage is for a collection that is in no tree yet. It joins joined, unless that is the zero value.
func (m *machine) setLineage(id collection.ID, changed lineage, joined forkTreeState) {
	changed.Tree = joined.Root
	m.insertLineage(id, changed)
	m.markDirty(keyLineage, id)
	if tree := m.forkTrees[joined.Root]; tree.forkCount < joined.ForkCount {
		tree.forkCount = joined.ForkCount
		m.forkTrees[joined.Root] = tree
		m.markDirty(keyForkTree, joined.Root)
	}
}

func (m *machine) removeLineage(id collection.ID) {
	removed, exists := m.lineages[id]
	if !exists {
		return
	}
	delete(m.lineages, id)
	m.latestReplacement = max(m.latestReplacement, removed.LatestFork)
	m.markDirty(keyLineage, id)
	if tree, isInTree := m.forkTrees[removed.Tree]; tree.memberCount > 1 {
		tree.memberCount--
		m.forkTrees[removed.Tree] = tree
	} else if isInTree {
		delete(m.forkTrees, removed.Tree)
		m.markDirty(keyForkTree, removed.Tree)
	}
}

// addFork inserts arguments.Collection as a fork of arguments.Source.
func (m *machine) addFork(arguments *request, origin shardproto.Origin, result *reply, command *statemachine.Command) error {
	database, err := m.findDatabase(arguments)
	if err != nil {
		return err
	}
	if intentCount := m.tenants[database.incarnation].blockingIntents.Len(); intentCount >= maxBlockingIntents {
		return errcode.Errorf(errcode.Overloaded, "tenant has unfinished_intents=%d, which is its limit", intentCount)
	}
	added, err := m.addCollection(database, arguments)
	if err != nil {
		return err
	}
	recorded := m.recordIntent(intentForkCollection, database, added)
	recorded.Source, recorded.Origin = arguments.Source, origin
	recorded.HasTTL = getRules(command).copiesTTLToForks() && HasTTL(arguments.Collection.Metadata)
	result.DatabaseID = database.ID
	return nil
}

func (m *machine) forkCollection(arguments *request, result *reply, command *statemachine.Command) error {
	selector := *arguments
	selector.Collection = Collection{ID: arguments.Source}
	source, err := m.findEntry(&selector)
	if err != nil {
		return err
	}
	if arguments.SourceAttributes != nil {
		if result.ChangedAttributes, err = arguments.SourceAttributes.findChanges(&arguments.Collection, source); err != nil {
			return err
		}
		result.ChangedAttributes.applyChanges(&arguments.Collection)
	}
	if err := m.checkLock(arguments, arguments.Collection.ID); err != nil {
		return err
	}
	tree := m.getForkTree(arguments.Source)
	if memberCount := m.forkTrees[tree.Root].memberCount; memberCount >= MaxForkTreeSize {
		return errcode.Errorf(errcode.QuotaExceeded,
			"Quota exceeded: the fork tree of collection [%s] has collection_count=%d, including those in the recycle bin",
			arguments.Source, memberCount)
	}
	if err := m.checkBinAllowance(arguments); err != nil {
		return err
	}
	sequence := m.nextIntent
	if err := m.addFork(arguments, shardproto.Origin{}, result, command); err != nil {
		return err
	}
	tree.ForkCount++
	if tree.Root == (collection.ID{}) {
		tree.Root = arguments.Source
		m.setLineage(arguments.Source, m.lineages[arguments.Source], tree)
	}
	forked := m.lineages[arguments.Source]
	forked.LatestFork = sequence
	m.lineages[arguments.Source] = forked
	m.markDirty(keyLineage, arguments.Source)
	m.setLineage(arguments.Collection.ID, lineage{Source: arguments.Source}, tree)
	return nil
}

// restoreCollection forks a deleted collection, and purges it.
func (m *machine) restoreCollection(arguments *request, result *reply, command *statemachine.Command) error {
	restored, err := m.findBinEntry(arguments)
	if err != nil {
		return err
	}
	origin := m.lineages[arguments.Source].Origin.CountUndelete(arguments.Source)
	if err := m.addFork(arguments, origin, result, command); err != nil {
		return err
	}
	m.recordRestore()
	m.setLineage(arguments.Collection.ID, lineage{Source: arguments.Source, IsRestored: true, Origin: origin}, m.getForkTree(arguments.Source))
	result.Intents = []*intent{m.purgeBinEntry(restored)}
	return nil
}

// ForkCollection creates a collection with the attributes and the records of source, within the tenant's
// collection quota. It transfers no records.
func (c *Client) ForkCollection(
	ctx context.Context, owner *tenant.Tenant, database string, source collection.ID, name string,
) (Collection, error) {
	return c.runFork(ctx, owner, database, source, &forkOptions{name: name})
}

// ForkWithMetadata is ForkCollection, except that the fork has metadata, which may be nil, instead of the source's.
func (c *Client) ForkWithMetadata(
	ctx context.Context, owner *tenant.Tenant, database string, source collection.ID, name string, metadata []byte,
) (Collection, error) {
	if HasTTL(metadata) {
		if err := c.data.EnableTTL(ctx, collection.Reference{Tenant: owner.Name, Database: database, ID: source}); err != nil {
			return Collection{}, err
		}
	}
	return c.runFork(ctx, owner, database, source, &forkOptions{name: name, metadata: metadata, sourceAttributes: sourceAttributes{HasOwnMetadata: true}})
}

func (c *Client) runFork(
	ctx context.Context, owner *tenant.Tenant, database string, source collection.ID, options *forkOptions,
) (fork Collection, _ error) {
	err := deletelock.RunDeletion(ctx, func(ctx context.Context, lockTimeout time.Duration) (err error) {
		arguments := newRequest(owner, database)
		arguments.Collection.ID, arguments.MaxCollections = source, owner.Quota.MaxCollections
		fork, err = c.attemptFork(ctx, arguments, options, lockTimeout)
		return err
	})
	return fork, err
}

// attemptFork forks arguments.Collection.ID. It returns errcode.Fenced if its lock was aborted.
func (c *Client) attemptFork(
	ctx context.Context, arguments *request, options *forkOptions, lockTimeout time.Duration,
) (Collection, error) {
	source, selector := arguments.Collection.ID, *arguments
	found, err := c.lookUpCollection(ctx, readCollection, *arguments)
	var sourceDimension int
	if err == nil {
		sourceDimension, err = c.requireSource(ctx, readCollection, arguments, source)
	}
	if err == nil {
		err = c.data.AdmitFork(ctx, source)
	}
	if err != nil {
		return Collection{}, err
	}
	c.describeFork(arguments, found.Collections[0], options.name)
	arguments.LockedID, arguments.Epoch, arguments.SourceAttributes = arguments.Collection.ID, found.Epoch, &options.sourceAttributes
	lock := arguments.createLock(lockTimeout)
	lock.ForkSource = source
	if err := c.data.AcquireLock(ctx, source, lock); err != nil {
		return Collection{}, err
	}
	// Concurrent forks all pass the first check, which only spares the source a lock. This one sees their locks,
	// and waits for the writes that the lock came too late to stop.
	if err = c.data.AdmitFork(ctx, source); err == nil && sourceDimension == 0 {
		sourceDimension, err = c.requireSource(ctx, readCollection, &selector, source) // A first record may have preceded the lock.
	}
	if err != nil {
		_ = c.data.ReleaseLock(ctx, source, lock) // Otherwise the lock expires.
		return Collection{}, err
	}
	options.copyAttributes(&arguments.Collection, &found.Collections[0])
	fork, err := c.proposeFork(ctx, commandForkCollection, arguments, sourceDimension)
	switch errcode.GetCode(err) {
	case errcode.AlreadyExists, errcode.NotFound, errcode.QuotaExceeded, errcode.Overloaded, errcode.Fenced:
		// The catalog has refused the only command with this ID.
		_ = c.data.ReleaseLock(ctx, source, lock) // Otherwise the lock expires.
	}
	return fork, err
}

// describeFork adds the attributes of source to arguments, because Apply cannot read large ones from the disk.
func (c *Client) describeFork(arguments *request, source Collection, name string) {
	fork := source
	fork.Origin = shardproto.Origin{}
	fork.ID, fork.Name = deriveForkID(source.ID, uuid.New(), arguments.Incarnation, c.log.GetShardCount()), name
	arguments.Collection, arguments.Source = fork, source.ID
}

// proposeFork follows describeFork.
func (c *Client) proposeFork(ctx context.Context, kind statemachine.Kind, arguments *request, sourceDimension int) (Collection, error) {
	result, err := c.proposeCommand(ctx, kind, arguments)
	if err != nil {
		return Collection{}, err
	}
	result.Collections = []Collection{arguments.Collection}
	result.ChangedAttributes.applyChanges(&result.Collections[0])
	missing, _, err := c.describeCollections(ctx, arguments, &result)
	if len(missing) > 0 {
		// The fork was deleted since, or a loss has removed its source after requireSource.
		result.Collections[0].Dimension = max(result.Collections[0].Dimension, sourceDimension)
		err = c.ConfirmAbsence(ctx, &tenant.Tenant{Name: arguments.Tenant, Incarnation: arguments.Incarnation}, arguments.Database, missing[0])
	}
	if err != nil {
		return Collection{}, newIncompleteError(true, err)
	}
	return result.Collections[0], nil
}

// CountForks returns the number of forks that were ever made in the tree of a collection.
func (c *Client) CountForks(ctx context.Context, owner *tenant.Tenant, database string, id collection.ID) (int, error) {
	arguments := newRequest(owner, database)
	arguments.Collection.ID = id
	result, err := c.sendRead(ctx, readForkCount, arguments)
	return result.Count, err
}

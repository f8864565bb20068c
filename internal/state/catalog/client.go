package catalog

import (
	"context"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// Client reads and changes the catalog. Every method is linearizable, and returns errcode.NotFound for a missing database.
type Client struct {
	log      statemachine.Client
	data     *shardclient.Client
	deferred deferredIntents
	firstIDs firstIDCache
	versions statemachine.VersionCache
	// These are nil in a client that only executes intents.
	dimensions    *dimensionCache
	largeRequests *overload.LimiterSet
}

// NewClient returns a Client. It has no goroutine.
func NewClient(log statemachine.Client) *Client {
	client := newIntentClient(log)
	client.dimensions = &dimensionCache{}
	client.SetScheduler(overload.NewScheduler(overload.Config{}, nil))
	return client
}

func newIntentClient(log statemachine.Client) *Client {
	return &Client{log: log, data: shardclient.NewClient(log)}
}

// CreateDatabase creates an empty database.
func (c *Client) CreateDatabase(ctx context.Context, owner *tenant.Tenant, name string) error {
	return c.CreateFencedDatabase(ctx, owner, name, nil)
}

// CreateFencedDatabase is CreateDatabase on the condition of fence, unless that is nil.
func (c *Client) CreateFencedDatabase(ctx context.Context, owner *tenant.Tenant, name string, fence *Fence) error {
	arguments := newRequest(owner, name)
	arguments.DatabaseID, arguments.Fence = collection.DatabaseID(uuid.New()), fence
	_, err := c.proposeCommand(ctx, commandCreateDatabase, arguments)
	return err
}

// GetDatabase returns a database by name.
func (c *Client) GetDatabase(ctx context.Context, owner *tenant.Tenant, name string) (Database, error) {
	result, err := c.sendRead(ctx, readDatabase, newRequest(owner, name))
	return Database{ID: result.DatabaseID, Name: name}, err
}

// CreateCollection creates an empty collection, within the collection quota of owner, which must be current.
func (c *Client) CreateCollection(ctx context.Context, owner *tenant.Tenant, database string, create CreateRequest) (Collection, error) {
	return c.createCollection(ctx, owner, database, create, false)
}

func (c *Client) createCollection(
	ctx context.Context, owner *tenant.Tenant, database string, create CreateRequest, isQuotaCached bool,
) (Collection, error) {
	created := Collection{Name: create.Name, Space: create.Space, Metadata: create.Metadata, Configuration: create.Configuration}
	if err := validateAttributes(&created); err != nil {
		return Collection{}, err
	}
	if create.GetOrCreate && !create.SkipsLookup {
		if existing, err := c.GetCollection(ctx, owner, database, create.Name); errcode.GetCode(err) != errcode.NotFound {
			return existing, err
		}
	}
	if created.ID = generateCollectionID(owner); create.RestrictsFilters {
		created.ID = markRestrictedFilters(created.ID)
	}
	arguments := newRequest(owner, database)
	arguments.Collection, arguments.GetOrCreate, arguments.MaxCollections = created, create.GetOrCreate, owner.Quota.MaxCollections
	arguments.RereadsLargeAttributes, arguments.IsQuotaCached, arguments.Fence = create.GetOrCreate, isQuotaCached, create.Fence
	result, err := c.proposeCommand(ctx, commandCreateCollection, arguments)
	if create.GetOrCreate && errcode.GetCode(err) == errcode.AlreadyExists {
		create.SkipsLookup = false // Only a read returns large attributes.
		return c.createCollection(ctx, owner, database, create, isQuotaCached)
	}
	if err != nil {
		return Collection{}, err
	}
	if len(result.Collections) > 0 {
		// A concurrent request created the collection first.
		isMissing, err := c.completeCollections(ctx, arguments, &result)
		if err != nil || !isMissing || result.Collections[0].Dimension != 0 {
			return result.Collections[0], err
		}
		create.SkipsLookup = false // A deletion may have removed the dimension.
		return c.createCollection(ctx, owner, database, create, isQuotaCached)
	}
	// If the collection is already deleted, this creation still succeeded: it precedes that deletion.
	recorded := &intent{
		Sequence: result.Sequence, Kind: intentCreateCollection, Tenant: owner.Name, Database: Database{ID: result.DatabaseID, Name: database},
		CollectionID: created.ID, Space: created.Space, HasTTL: HasTTL(created.Metadata),
	}
	if err := c.executeCreation(ctx, recorded); err != nil {
		return Collection{}, newIncompleteError(true, err)
	}
	c.deferred.addSequence(c.selectShard(owner.Name), result.Sequence)
	return created, nil
}

// GetCollection returns a collection by name.
func (c *Client) GetCollection(ctx context.Context, owner *tenant.Tenant, database, name string) (Collection, error) {
	return c.findCollection(ctx, owner, database, Collection{Name: name})
}

// GetCollectionByID returns a collection of the given database by ID.
func (c *Client) GetCollectionByID(ctx context.Context, owner *tenant.Tenant, database string, id collection.ID) (Collection, error) {
	return c.findCollection(ctx, owner, database, Collection{ID: id})
}

func (c *Client) findCollection(ctx context.Context, owner *tenant.Tenant, database string, selector Collection) (Collection, error) {
	arguments := newRequest(owner, database)
	arguments.Collection = selector
	for missingID := (collection.ID{}); ; {
		result, err := c.lookUpCollection(ctx, readCollection, *arguments)
		if err != nil {
			return Collection{}, err
		}
		// After a concurrent deletion the name may already belong to another collection: read again.
		isMissing, err := c.completeCollections(ctx, arguments, &result)
		if err != nil || !isMissing || result.Collections[0].ID == missingID {
			return result.Collections[0], err
		}
		missingID = result.Collections[0].ID
	}
}

// CountCollections returns the number of collections in a database.
func (c *Client) CountCollections(ctx context.Context, owner *tenant.Tenant, database string) (int, error) {
	result, err := c.sendRead(ctx, readCollectionCount, newRequest(owner, database))
	return result.Count, err
}

// CountTenantCollections returns the number of collections in all databases of a tenant.
func (c *Client) CountTenantCollections(ctx context.Context, owner *tenant.Tenant) (int, error) {
	result, err := c.sendRead(ctx, readTenantCollectionCount, newRequest(owner, ""))
	return result.Count, err
}

// UpdateCollection renames a collection, or replaces its metadata or configuration.
func (c *Client) UpdateCollection(ctx context.Context, owner *tenant.Tenant, database string, id collection.ID, update UpdateRequest) error {
	if id == (collection.ID{}) {
		return newCollectionNotFoundError(id.String()) // The command would select a collection by update.Name.
	}
	if update.UpdateMetadata != nil {
		// A shard that ignores ExpectedMetadataChecksum would let the result overwrite a concurrent change.
		err := c.versions.RequireVersion(ctx, c.log, c.selectShard(owner.Name), version.ScaleOut, "a conditional update of metadata")
		if errcode.GetCode(err) == errcode.VersionNotActive {
			update.UpdateMetadata = nil
		} else if err != nil {
			return err
		}
	}
	if HasTTL(update.Metadata) {
		if err := c.data.EnableTTL(ctx, collection.Reference{Tenant: owner.Name, Database: database, ID: id}); err != nil {
			return err
		}
	}
	for {
		arguments := newRequest(owner, database)
		arguments.Collection = Collection{ID: id}
		var current Collection
		if update.UpdateConfiguration != nil || update.UpdateMetadata != nil {
			result, err := c.lookUpCollection(ctx, readCollection, *arguments)
			if err != nil {
				return err
			}
			current = result.Collections[0]
		}
		arguments.Collection.Name, arguments.Collection.Metadata = update.Name, update.Metadata
		if update.UpdateMetadata != nil {
			arguments.ExpectedMetadataChecksum = new(xxhash.Sum64(current.Metadata))
			arguments.Collection.Metadata = update.UpdateMetadata(current.Metadata)
		}
		if update.UpdateConfiguration != nil {
			var err error
			arguments.ExpectedConfiguration = new(hashConfiguration(current.Configuration))
			if arguments.Collection.Configuration, err = update.UpdateConfiguration(current.Configuration); err != nil {
				return err
			}
		}
		if err := validateAttributes(&arguments.Collection); err != nil {
			return err
		}
		if _, err := c.proposeCommand(ctx, commandUpdateCollection, arguments); errcode.GetCode(err) != errcode.Fenced {
			return err
		}
	}
}

// Reset deletes every database and every tenant but the default one, empties the recycle bin, and creates the
// default database. It is meant for test suites, and is not atomic.
func (c *Client) Reset(ctx context.Context, tenants *tenant.Client) error {
	if err := tenants.DeleteAllTenants(ctx, c.lockTenant); err != nil {
		return err
	}
	owner := &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}
	databases, err := c.ListDatabases(ctx, owner, 0, -1)
	for _, database := range databases {
		if err == nil || errcode.GetCode(err) == errcode.NotFound {
			err = c.DeleteDatabase(ctx, owner, database.Name)
		}
	}
	if err == nil || errcode.GetCode(err) == errcode.NotFound {
		err = c.purgeAllEntries(ctx, tenants, owner)
	}
	if err == nil || errcode.GetCode(err) == errcode.NotFound {
		err = c.CreateDatabase(ctx, owner, DefaultDatabaseName)
	}
	if err == nil || errcode.GetCode(err) == errcode.AlreadyExists {
		return nil
	}
	return errcode.Errorf(errcode.UnknownOutcome, "reset is incomplete: %v", err)
}

// completeCollections is describeCollections and then finishCreations.
func (c *Client) completeCollections(ctx context.Context, arguments *request, result *reply) (isAnyMissing bool, err error) {
	missing, _, err := c.describeCollections(ctx, arguments, result)
	if err != nil || len(missing) == 0 {
		return false, err
	}
	return true, c.finishCreations(ctx, arguments.Tenant, missing)
}

// describeCollections sets the dimensions of result.Collections, and returns those that their data shards lack.
// unknown is the part of missing whose dimension is 0 only because the shard has no trace of the collection.
func (c *Client) describeCollections(ctx context.Context, arguments *request, result *reply) (missing, unknown []collection.ID, err error) {
	var uncached []*Collection
	var references []collection.Reference
	for index := range result.Collections {
		listed := &result.Collections[index]
		if listed.Dimension = c.dimensions.getDimension(listed.ID, result.History); listed.Dimension == 0 {
			uncached = append(uncached, listed)
			references = append(references, collection.Reference{Tenant: arguments.Tenant, Database: arguments.Database, ID: listed.ID})
		}
	}
	if len(uncached) == 0 {
		return nil, nil, nil
	}
	descriptions, err := c.data.DescribeCollections(ctx, references)
	if err != nil {
		return nil, nil, err
	}
	for index, description := range descriptions {
		described := uncached[index]
		described.Dimension = max(description.Dimension, description.LastDimension)
		// LastDimension is not cached, because a cached dimension implies that the data shard has the collection.
		c.dimensions.storeDimension(described.ID, result.History, description.Dimension)
		if !description.Exists {
			missing = append(missing, described.ID)
			if description.IsUnknown {
				unknown = append(unknown, described.ID)
			}
		}
	}
	return missing, unknown, nil
}

func newRequest(owner *tenant.Tenant, database string) *request {
	return &request{Tenant: owner.Name, Incarnation: owner.Incarnation, Database: database}
}

func (c *Client) selectShard(tenantName string) statemachine.ShardID {
	return SelectShard(tenantName, c.log.GetShardCount())
}

// SelectShard returns the shard with the catalog of a tenant.
func SelectShard(tenantName string, foundingShardCount int) statemachine.ShardID {
	return statemachine.SelectShard(xxhash.Sum64String(tenantName), foundingShardCount)
}

// proposeCommand applies a command, and completes the intents that its answer depends on.
func (c *Client) proposeCommand(ctx context.Context, kind statemachine.Kind, arguments *request) (reply, error) {
	shardID, cost := c.selectShard(arguments.Tenant), 0
	if len(arguments.Collection.Metadata)+len(arguments.Collection.Configuration) > maxSmallMessageBytes {
		cost = maxLargeReadCount / 2 // A command costs far more than a read, so a tenant sends one at a time.
	}
	for {
		result, err := c.limitRequest(ctx, arguments.Tenant, cost, func() (reply, error) {
			arguments.FinishedIntents = c.deferred.takeSequences(shardID)
			return sendRequest(ctx, statemachine.BindOrderKey(c.log, []byte(arguments.Tenant)), shardID, kind, arguments)
		})
		if err != nil {
			return reply{}, err
		}
		if err := c.completeIntents(ctx, shardID, result.Intents); err != nil {
			return reply{}, newIncompleteError(result.ErrorCode == errcode.OK, err)
		}
		if !result.IsDeferred {
			return result, result.getError()
		}
	}
}

// sendRead is a linearizable read that completes the intents that its answer depends on.
func (c *Client) sendRead(ctx context.Context, kind statemachine.Kind, arguments *request) (reply, error) {
	result, err := c.readReply(ctx, kind, arguments)
	if err != nil {
		return reply{}, err
	}
	return c.completeReply(ctx, arguments.Tenant, result)
}

// readReply is the part of sendRead that waits only for the catalog.
func (c *Client) readReply(ctx context.Context, kind statemachine.Kind, arguments *request) (reply, error) {
	shardID, send, cost := c.selectShard(arguments.Tenant), c.log.Read, 0
	if arguments.MaxReplyBytes > maxSmallMessageBytes {
		send, cost = c.log.ReadBulk, min(1+arguments.MaxReplyBytes/MaxAttributeBytes, maxLargeReadCount/2)
	}
	return c.limitRequest(ctx, arguments.Tenant, cost, func() (reply, error) {
		for {
			if result, err := sendRequest(ctx, send, shardID, kind, arguments); errcode.GetCode(err) != errAttributeReplaced.Code {
				return result, err
			}
		}
	})
}

// completeReply is the part of sendRead that waits for data shards.
func (c *Client) completeReply(ctx context.Context, tenantName string, result reply) (reply, error) {
	if err := c.completeIntents(ctx, c.selectShard(tenantName), result.Intents); err != nil {
		return reply{}, newIncompleteError(false, err)
	}
	return result, result.getError()
}

func sendRequest(
	ctx context.Context, send func(context.Context, statemachine.Address, []byte) ([]byte, error),
	shardID statemachine.ShardID, kind statemachine.Kind, arguments *request,
) (result reply, err error) {
	body, err := send(ctx, statemachine.Address{Shard: shardID, Service: statemachine.ServiceCatalog, Kind: kind}, wire.Marshal(arguments))
	if err == nil {
		err = wire.Unmarshal(body, &result)
		result.encodedBytes = len(body)
	}
	return result, err
}

// newIncompleteError reports a failure of a data shard. If the request has already changed the catalog,
// it must not be reported as rejected.
func newIncompleteError(isCatalogChanged bool, cause error) error {
	code := errcode.Unavailable
	if isCatalogChanged {
		code = errcode.UnknownOutcome
	}
	return errcode.Errorf(code, "apply a catalog change to its data shard: %v", cause)
}

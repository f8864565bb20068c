package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardimage"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// loadConcurrency bounds the shards that are loaded at once.
const loadConcurrency = 8

// shardImage is one shard's checkpoint in memory.
type shardImage struct {
	// keys is the checkpoint as it was loaded, until visitKeys adds the edits.
	keys     map[string][]byte
	versions *statemachine.VersionMachine
	// The system shard has only tenants, and a data shard has the other two.
	tenants     *tenant.Image
	catalog     *catalog.Image
	collections *shardimage.Image
	machines    map[statemachine.ServiceID]statemachine.Machine
	// originalBlobIDs is the result of collections.AdoptBlobs.
	originalBlobIDs map[collection.ObjectID]collection.ObjectID
}

// loadShardImage retains the values that visitKeys passes.
func loadShardImage(shardID statemachine.ShardID, visitKeys func(visitFunc) error, endTime time.Time) (*shardImage, error) {
	image := &shardImage{keys: map[string][]byte{}, versions: statemachine.NewVersionMachine(version.Binary)}
	if shardID == statemachine.SystemShard {
		image.tenants = tenant.NewImage()
		image.machines = map[statemachine.ServiceID]statemachine.Machine{statemachine.ServiceTenants: image.tenants}
	}
	err := visitKeys(func(key, value []byte) error {
		if image.keys[string(key)] = value; string(key) == lognode.HeaderKey {
			now, err := lognode.ReadHeaderTime(value)
			image.catalog, image.collections = catalog.NewImage(now, endTime), shardimage.New(shardID, now)
			image.machines = map[statemachine.ServiceID]statemachine.Machine{
				statemachine.ServiceCatalog: image.catalog, statemachine.ServiceCollections: image.collections,
				statemachine.ServiceUsage: usage.NewLedger(),
			}
			return err
		}
		if string(key) == lognode.VersionKey {
			return image.versions.LoadKey(key[1:], value)
		}
		if len(key) == 0 || image.machines[statemachine.ServiceID(key[0])] == nil {
			return errcode.Errorf(errcode.NewerFormat,
				"%s belongs to no known service; use a newer release", statemachine.DescribeKey(key))
		}
		return image.machines[statemachine.ServiceID(key[0])].LoadKey(key[1:], value)
	})
	if err == nil && image.machines == nil {
		err = errcode.Errorf(errcode.Corruption, "the header is missing")
	}
	for _, machine := range image.machines {
		if err == nil {
			err = machine.FinishLoad()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load the checkpoint of shard=%d: %w", shardID, err)
	}
	return image, nil
}

// serviceWriter applies one machine's changes to the keys of its shard.
type serviceWriter struct {
	keys   map[string][]byte
	prefix string
}

func (w serviceWriter) SetKey(key, value []byte) { w.keys[w.prefix+string(key)] = bytes.Clone(value) }
func (w serviceWriter) DeleteKey(key []byte)     { delete(w.keys, w.prefix+string(key)) }

// visitKeys passes the edited checkpoint in ascending order.
func (s *shardImage) visitKeys(visit visitFunc) error {
	for service, machine := range s.machines {
		statemachine.WriteCheckedChanges(machine, s.versions.GetVersion(), serviceWriter{s.keys, string([]byte{byte(service)})})
	}
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		if err := visit([]byte(key), s.keys[key]); err != nil {
			return err
		}
	}
	return nil
}

// clusterImage is a backup in memory. It implements catalog.Deletions.
type clusterImage struct {
	// shards is indexed by statemachine.ShardID.
	shards       []*shardImage
	slots        slottable.Table
	incarnations map[uint64]bool
	// omitted collections count as deleted.
	omitted             map[collection.ID]bool
	followsAcceptedLoss bool
}

// newClusterImage returns an image without a loaded shard.
func newClusterImage(manifest *Manifest) (*clusterImage, error) {
	slots, err := manifest.getSlotTable()
	return &clusterImage{
		slots: slots, shards: make([]*shardImage, len(manifest.Checkpoints)), incarnations: map[uint64]bool{},
		omitted: map[collection.ID]bool{}, followsAcceptedLoss: manifest.ID >= shardproto.HoldIDsPerHistory,
	}, err
}

// loadClusterImage loads all checkpoints of a backup, and reconciles them.
func loadClusterImage(ctx context.Context, store objectstore.Store, manifest *Manifest) (*clusterImage, error) {
	image, err := newClusterImage(manifest)
	if err == nil {
		err = image.loadShards(ctx, store, manifest, func(statemachine.ShardID) bool { return true })
	}
	if err != nil {
		return nil, err
	}
	return image, image.reconcileShards(manifest)
}

// loadShards loads the selected shards that are not loaded yet.
func (c *clusterImage) loadShards(ctx context.Context, store objectstore.Store, manifest *Manifest, isSelected func(statemachine.ShardID) bool) error {
	loads, ctx := errgroup.WithContext(ctx)
	loads.SetLimit(loadConcurrency)
	for index, checkpoint := range manifest.Checkpoints {
		if shardID := statemachine.ShardID(index); c.shards[index] == nil && isSelected(shardID) {
			loads.Go(func() (err error) {
				visitKeys := func(visit visitFunc) error { return checkpoint.Keys.readPairs(ctx, store, visit) }
				c.shards[index], err = loadShardImage(shardID, visitKeys, manifest.EndTime)
				if err == nil && shardID != statemachine.SystemShard {
					c.shards[index].collections.DiscardSlotState()
				}
				return err
			})
		}
	}
	return loads.Wait()
}

// reconcileShards makes the checkpoints agree although they differ in time. What any of them has deleted is deleted
// everywhere; of the rest, the catalog decides which collections exist.
func (c *clusterImage) reconcileShards(manifest *Manifest) error {
	if err := c.raiseVersions(); err != nil {
		return err
	}
	c.shards[statemachine.SystemShard].tenants.AbortRestores()
	c.shards[statemachine.SystemShard].tenants.ResetDeleteTimes(manifest.SystemTime)
	tenantNames, owners := map[string]bool{}, map[string]*tenant.Tenant{}
	for _, owner := range c.shards[statemachine.SystemShard].tenants.ListTenants() {
		c.incarnations[owner.Incarnation], tenantNames[owner.Name], owners[owner.Name] = true, true, owner
	}
	// The data shards count usage by name, so a name that changed its tenant during the backup starts from zero too.
	for _, dataShard := range c.shards[1:] {
		for _, name := range dataShard.catalog.ListDeletedTenants(c) {
			delete(tenantNames, name)
		}
		for _, info := range dataShard.collections.ListCollections() {
			if owner := owners[info.Reference.Tenant]; owner != nil && catalog.NamesOtherIncarnation(info.Reference.ID, owner) {
				delete(tenantNames, owner.Name)
			}
		}
	}
	if err := c.applyDeletions(); err != nil {
		return err
	}
	newTenantNames := map[string]bool{}
	for name := range tenantNames {
		if manifest.TenantVersion != 0 && owners[name].GetCreationVersion() > manifest.TenantVersion {
			newTenantNames[name] = true
		}
	}
	for _, dataShard := range c.shards[1:] {
		dataShard.retainUsage(tenantNames, newTenantNames)
	}
	return nil
}

// raiseVersions gives every checkpoint the highest version of any, because the edits pass state between them. A data
// shard's checkpoint may precede a finalization, and the system shard's may follow its accepted loss.
func (c *clusterImage) raiseVersions() (err error) {
	newest := slices.MaxFunc(c.shards, func(left, right *shardImage) int {
		return cmp.Compare(left.versions.GetVersion(), right.versions.GetVersion())
	})
	value, isFinalized := newest.keys[lognode.VersionKey]
	if !isFinalized {
		return nil
	}
	for _, raised := range c.shards {
		raised.keys[lognode.VersionKey] = value
		err = errors.Join(err, raised.versions.LoadKey([]byte(statemachine.VersionKey), value))
	}
	return err
}

// retainUsage keeps the counts of tenantNames, and follows applyDeletions. The checkpoint may be older than the tenants
// in newTenantNames, so their counts stay only if it has a write to one of their collections. It sets their values in tenantNames.
func (s *shardImage) retainUsage(tenantNames, newTenantNames map[string]bool) {
	for name := range newTenantNames {
		tenantNames[name] = false
	}
	for _, info := range s.collections.ListCollections() {
		if newTenantNames[info.Reference.Tenant] && info.HeadOffset > 0 {
			tenantNames[info.Reference.Tenant] = true
		}
	}
	s.collections.RetainUsage(tenantNames)
}

func (c *clusterImage) applyDeletions() (err error) {
	specs := make([]map[collection.ID]shardproto.ForkSpec, len(c.shards))
	for index := range specs {
		specs[index] = map[collection.ID]shardproto.ForkSpec{}
	}
	var releasedDatabases []collection.DatabaseID
	for index, dataShard := range c.shards[1:] {
		for _, spec := range dataShard.catalog.ApplyDeletions(statemachine.ShardID(index+1), c) {
			specs[c.slots.FindOwner(spec.Reference.ID)][spec.Reference.ID] = spec
		}
		releasedDatabases = append(releasedDatabases, dataShard.catalog.ListDatabasesOfDeletedTenants(c)...)
	}
	for index, dataShard := range c.shards[1:] {
		err = errors.Join(err, dataShard.collections.SetCollections(specs[index+1]))
		for _, id := range releasedDatabases {
			dataShard.collections.ReleaseDatabase(id)
		}
	}
	return err
}

// checkSegments reads every segment from store, and names the damaged collections.
func (c *clusterImage) checkSegments(ctx context.Context, store objectstore.Store) (report verify.Report, _ error) {
	for _, dataShard := range c.shards[1:] {
		shardReport, err := verify.CheckCollections(ctx, store, dataShard.collections.ListCollections())
		if report.AddReport(shardReport); err != nil {
			return report, err
		}
	}
	for index := range report.Damages {
		damage := &report.Damages[index]
		for _, dataShard := range c.shards[1:] {
			damage.CollectionName = cmp.Or(damage.CollectionName, dataShard.catalog.GetCollectionName(damage.Collection.Reference.ID))
		}
	}
	return report, nil
}

func (c *clusterImage) IsTenantDeleted(incarnation uint64) bool { return !c.incarnations[incarnation] }

func (c *clusterImage) IsDatabaseDeleted(id collection.DatabaseID) bool {
	return slices.ContainsFunc(c.shards[1:], func(image *shardImage) bool { return image.collections.IsDatabaseDeleted(id) })
}

func (c *clusterImage) IsCollectionDeleted(spec *shardproto.CollectionSpec) bool {
	return c.omitted[spec.Reference.ID] || c.selectShard(spec.Reference.ID).IsCollectionDeleted(spec)
}

func (c *clusterImage) IsTenantRecycled(incarnation uint64) bool {
	return c.shards[statemachine.SystemShard].tenants.IsRecycled(incarnation)
}

func (c *clusterImage) IsDatabaseHidden(id collection.DatabaseID) bool {
	return slices.ContainsFunc(c.shards[1:], func(image *shardImage) bool {
		return image.collections.IsDatabaseHidden(id)
	})
}

func (c *clusterImage) IsCollectionHidden(id collection.ID) bool {
	return c.selectShard(id).IsDatabaseHidden(collection.DatabaseID(id))
}

func (c *clusterImage) HasCollection(id collection.ID) bool {
	return c.selectShard(id).HasCollection(id)
}

func (c *clusterImage) FollowsAcceptedLoss() bool { return c.followsAcceptedLoss }

func (c *clusterImage) GetFinishedBefore(catalogID statemachine.ShardID) (sequence uint64) {
	for _, dataShard := range c.shards[1:] {
		sequence = max(sequence, dataShard.collections.GetFinishedBefore(catalogID))
	}
	return sequence
}

func (c *clusterImage) selectShard(id collection.ID) *shardimage.Image {
	return c.shards[c.slots.FindOwner(id)].collections
}

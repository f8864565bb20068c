package tenant

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/google/uuid"
	"golang.org/x/sync/singleflight"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// DefaultKeyCacheTimeout outlasts the reboot of a majority of the system shard's replicas.
const DefaultKeyCacheTimeout = 5 * time.Minute

var errUnknownKey = errcode.Errorf(errcode.Unauthenticated, "API key is missing, unknown or revoked")

// Config holds the dependencies of a Client.
type Config struct {
	Client statemachine.Client
	// ReadPeriodically replaces Client.Read for the refreshes that no request waits for. It may be nil.
	ReadPeriodically statemachine.ReadFunc
	// GetStoredBytes measures a tenant. All writing tenants may be measured concurrently. If it is nil, Quota.MaxStoredBytes is not enforced.
	GetStoredBytes func(ctx context.Context, tenant *Tenant) Measurement
	// KeyCacheTimeout is the time for which keys are accepted without a successful refresh, and so
	// bounds the use of a revoked key on a node that cannot reach the system shard.
	KeyCacheTimeout time.Duration
	Logger          *slog.Logger
}

// Client changes tenants through the system shard, and answers lookups from a copy of all tenants.
// A change never reaches a later tenant with the name of its target, unless target.Incarnation is zero.
type Client struct {
	config Config
	cache  *cache
	// lifetime ends at Close.
	lifetime      context.Context
	measurements  singleflight.Group
	activeTenants tenantList
	cancel        context.CancelFunc
	goroutines    sync.WaitGroup
}

// NewClient starts loading the tenants in the background. The caller must call Close.
func NewClient(config Config) *Client {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	if config.ReadPeriodically == nil {
		config.ReadPeriodically = config.Client.Read
	}
	config.KeyCacheTimeout = cmp.Or(config.KeyCacheTimeout, DefaultKeyCacheTimeout)
	ctx, cancel := context.WithCancel(context.Background())
	client := &Client{
		config:   config,
		cache:    newCache(config.Client, config.Logger),
		lifetime: ctx,
		cancel:   cancel,
	}
	client.goroutines.Go(func() { client.cache.runRefreshes(ctx) })
	client.goroutines.Go(func() { client.cache.runPeriodicRefreshes(ctx, config.ReadPeriodically) })
	client.goroutines.Go(func() { client.cache.runTicks(ctx) })
	client.goroutines.Go(func() { client.runRateExchanges(ctx) })
	return client
}

// Close stops the background goroutines, and cancels the running measurements.
func (c *Client) Close() {
	c.cancel()
	c.goroutines.Wait()
}

// IsFresh reports whether the tenants are loaded and were refreshed within Config.KeyCacheTimeout.
func (c *Client) IsFresh() bool {
	return c.cache.version.Load() != 0 && c.cache.getAge() <= c.config.KeyCacheTimeout
}

// GetCacheAge returns the time since the last successful read of the system shard.
func (c *Client) GetCacheAge() time.Duration { return c.cache.getAge() }

// Authenticate returns the principal of an API key, or errcode.Unauthenticated, or errcode.PermissionDenied during a
// suspension. It returns errcode.Unavailable if the key is not cached or the cache has expired, and a refresh fails.
func (c *Client) Authenticate(ctx context.Context, secret string) (Principal, error) {
	hash, isWellFormed := hashSecret(secret)
	if !isWellFormed {
		return Principal{}, errUnknownKey
	}
	return c.RenewPrincipal(ctx, Principal{keyHash: hash}, false)
}

// RenewPrincipal repeats Authenticate for the key of earlier. With needsRefresh it is a linearizable read.
func (c *Client) RenewPrincipal(ctx context.Context, earlier Principal, needsRefresh bool) (Principal, error) {
	if err := c.cache.refreshAfterPause(ctx); err != nil {
		return Principal{}, err
	}
	// Freshness is read first, so that it describes the cache that answers the lookup.
	isFresh := !needsRefresh && c.IsFresh()
	principal, exists := c.cache.lookUpKey(earlier.keyHash)
	if !exists || !isFresh || principal.Tenant.IsSuspended {
		if err := c.cache.waitForRefresh(ctx); err != nil {
			return Principal{}, err
		}
		principal, exists = c.cache.lookUpKey(earlier.keyHash)
	}
	// A restore can move a key to another name, and the request was authorized for the earlier one.
	if !exists || earlier.Tenant != nil && earlier.Tenant.Name != principal.Tenant.Name {
		return Principal{}, errUnknownKey
	}
	return principal, principal.checkUsable(&c.cache.keyClock)
}

// GetTenant returns a tenant from the cache, and falls back to ReadTenant.
func (c *Client) GetTenant(ctx context.Context, name string) (*Tenant, error) {
	if tenant := c.cache.lookUpTenant(name); tenant != nil {
		return tenant, nil
	}
	return c.ReadTenant(ctx, name)
}

// IsVersionActive reports whether the cache has been refreshed since the cluster reached clusterVersion.
func (c *Client) IsVersionActive(clusterVersion version.Version) bool {
	return c.cache.clusterVersion.Load() >= uint32(clusterVersion)
}

// ReadNamesByIncarnation returns the names of all live tenants, as of a linearizable read.
func (c *Client) ReadNamesByIncarnation(ctx context.Context) (map[uint64]string, error) {
	if err := c.cache.waitForRefresh(ctx); err != nil {
		return nil, err
	}
	names := map[uint64]string{}
	for _, value := range c.cache.tenants.Range {
		cached, _ := value.(*Tenant)
		names[cached.Incarnation] = cached.Name
	}
	return names, nil
}

// FindCached returns the cached version of one incarnation, or nil if the cache lacks it.
func (c *Client) FindCached(earlier *Tenant) *Tenant {
	if cached := c.cache.lookUpTenant(earlier.Name); !cached.isSuccessorOf(earlier.Incarnation) {
		return cached
	}
	return nil
}

// ReadTenant returns a tenant as of a linearizable read. It reports a deleted tenant as absent only once its
// data is deleted, because a node with a stale cache can read that data until then.
func (c *Client) ReadTenant(ctx context.Context, name string) (*Tenant, error) {
	if err := c.cache.waitForRefresh(ctx); err != nil {
		return nil, err
	}
	if tenant := c.cache.lookUpTenant(name); tenant != nil {
		return tenant, nil
	}
	if name != "" && !c.waitForDeletion(ctx, name) {
		return nil, errcode.Errorf(errcode.Unavailable, "Tenant [%s] may have an unfinished deletion", name)
	}
	return nil, NewNotFoundError(name)
}

// ReadLatestVersion is ReadTenant for one incarnation.
func (c *Client) ReadLatestVersion(ctx context.Context, earlier *Tenant) (*Tenant, error) {
	latest, err := c.ReadTenant(ctx, earlier.Name)
	if latest.isSuccessorOf(earlier.Incarnation) {
		return nil, NewNotFoundError(earlier.Name)
	}
	return latest, err
}

// RefreshTenant is ReadLatestVersion that answers from the cache while the system shard is unreachable.
func (c *Client) RefreshTenant(ctx context.Context, earlier *Tenant) (latest *Tenant, err error) {
	c.cache.tryRefresh(ctx)
	if latest = c.cache.lookUpTenant(earlier.Name); latest == nil || latest.isSuccessorOf(earlier.Incarnation) {
		latest, err = c.ReadLatestVersion(ctx, earlier)
	}
	return latest, err
}

// ReadAfterEarlierWrites is ReadTenant once every earlier creation whose outcome was unknown is either applied or
// permanently lost. A read barrier does not ensure that: it ignores uncommitted entries.
func (c *Client) ReadAfterEarlierWrites(ctx context.Context, name string) (*Tenant, error) {
	// Without arguments, this command changes nothing.
	_, err := statemachine.BindOrderKey(c.config.Client, []byte(name))(ctx, getAddress(commandFinishDeletion), wire.Marshal(request{}))
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return nil, errcode.Errorf(errcode.Unavailable, "Tenant [%s] may have an unfinished creation", name)
	} else if err != nil {
		return nil, err
	}
	return c.ReadTenant(ctx, name)
}

// ListTenants returns a page of the tenants in name order. A negative limit means all.
func (c *Client) ListTenants(ctx context.Context, offset, limit int) ([]*Tenant, error) {
	return decodeTenants(c.config.Client.ReadBulk(ctx, getAddress(readPage), wire.Marshal(request{Offset: offset, Limit: limit})))
}

// CreateTenant creates a tenant without keys, databases or quotas.
func (c *Client) CreateTenant(ctx context.Context, name string) error {
	_, err := c.proposeCommand(ctx, commandCreate, request{Name: name, Seed: uuid.New()})
	return err
}

// SetResourceName sets Chroma's resource_name of a tenant.
func (c *Client) SetResourceName(ctx context.Context, target *Tenant, resourceName string) error {
	_, err := c.proposeAndRefresh(ctx, commandSetResourceName, request{Name: target.Name, Incarnation: target.Incarnation, ResourceName: resourceName})
	return err
}

// SetQuota replaces all quotas of a tenant.
func (c *Client) SetQuota(ctx context.Context, target *Tenant, quota Quota) error {
	if min(quota.RequestsPerSecond, quota.MaxCollections, quota.MaxStoredBytes) < 0 {
		return errcode.Errorf(errcode.InvalidArgument,
			"quotas must not be negative: requests_per_second=%d max_collections=%d max_stored_bytes=%d",
			quota.RequestsPerSecond, quota.MaxCollections, quota.MaxStoredBytes)
	}
	_, err := c.proposeAndRefresh(ctx, commandSetQuota, request{Name: target.Name, Incarnation: target.Incarnation, Quota: quota})
	return err
}

// InitializeQuota sets the quotas of a tenant unless it has one.
func (c *Client) InitializeQuota(ctx context.Context, target *Tenant, quota Quota) error {
	_, err := c.proposeAndRefresh(ctx, commandSetQuota, request{Name: target.Name, Incarnation: target.Incarnation, Quota: quota, KeepsQuota: true})
	return err
}

func (c *Client) proposeCommand(ctx context.Context, kind statemachine.Kind, arguments request) ([]byte, error) {
	address := getAddress(kind)
	address.OrderKey = statemachine.HashOrderKey([]byte(arguments.Name))
	return c.config.Client.Propose(ctx, address, wire.Marshal(arguments))
}

// proposeAndRefresh is for changes that a cache hit would hide.
func (c *Client) proposeAndRefresh(ctx context.Context, kind statemachine.Kind, arguments request) ([]byte, error) {
	result, err := c.proposeCommand(ctx, kind, arguments)
	if err == nil {
		// The change is committed even if this refresh fails; the periodic one then delivers it.
		_ = c.cache.waitForRefresh(ctx)
	}
	return result, err
}

func decodeTenants(body []byte, err error) ([]*Tenant, error) {
	var tenants []*Tenant
	if err == nil {
		err = wire.Unmarshal(body, &tenants)
	}
	return tenants, err
}

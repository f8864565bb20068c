package backup

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// validKeysKey holds the validKeys. It belongs to no backup, because each restore needs the latest list. Only
	// a backup from below version.StateValidation uses it, because a rollback replaces it; later ones have tenant.RevocationList.
	validKeysKey = keyListPrefix + "valid"
	// keyDigestBytes is the length of the prefix of a tenant.KeyHash that validKeys stores.
	keyDigestBytes = 8
)

// validKeys lists the API keys that the cluster accepted at Time. Its versions are those of tenant.ReadVersion.
type validKeys struct {
	TenantVersion uint64    `json:"tenant_version"`
	Time          time.Time `json:"time"`
	Digests       []byte    `json:"digests"`
	// These are of the suspended tenants. An undelete changes the incarnation, and can keep the keys.
	SuspendedIncarnations map[uint64]bool `json:"suspended_incarnations,omitempty"`
	SuspendedDigests      []byte          `json:"suspended_digests,omitempty"`
}

// runKeyPublication stores the validKeys within pollInterval of each change of a tenant, once a backup has begun.
func (s *service) runKeyPublication(ctx context.Context, cluster Cluster) {
	var publishedVersion uint64
	warning := rate.Sometimes{Interval: retryDelay}
	for isDue := false; clock.SleepFor(ctx, pollInterval); {
		if isDue = isDue || cluster.isKeyPublicationDue(ctx); !isDue {
			continue
		}
		if tenantVersion, err := tenant.ReadVersionHint(ctx, cluster.Log); err != nil || tenantVersion == publishedVersion {
			continue
		}
		var err error
		if publishedVersion, err = cluster.publishValidKeys(ctx); err != nil && ctx.Err() == nil {
			warning.Do(func() { s.Logger.Warn("storing the list of valid API keys failed; retrying", "error", err) })
		}
	}
}

func (c Cluster) isKeyPublicationDue(ctx context.Context) bool {
	result, err := callRegistry(ctx, c.Log.ReadHint, readRegistry, request{})
	return err == nil && result.Registry.LastID != 0
}

// publishValidKeys reads the keys after the object's tag, so that a deposed leader cannot replace a later list.
func (c Cluster) publishValidKeys(ctx context.Context) (tenantVersion uint64, _ error) {
	store := KeyListStore{Cluster: c}
	_, tag, err := store.GetObjectWithETag(ctx, validKeysKey)
	if err != nil && errcode.GetCode(err) != errcode.NotFound {
		return 0, err
	}
	current := &validKeys{Time: time.Now().UTC(), SuspendedIncarnations: map[uint64]bool{}}
	var owners []*tenant.Tenant
	if owners, current.TenantVersion, err = tenant.ReadAllTenants(ctx, c.Log); err != nil {
		return 0, err
	}
	for _, owner := range owners {
		if current.Digests = appendKeyDigests(current.Digests, owner); owner.IsSuspended {
			current.SuspendedIncarnations[owner.Incarnation] = true
			current.SuspendedDigests = appendKeyDigests(current.SuspendedDigests, owner)
		}
	}
	encoded, err := wire.EncodeDocument(documentFormatVersion, current)
	if err == nil {
		_, err = store.PutObjectIfMatch(ctx, validKeysKey, encoded, tag)
	}
	if err != nil {
		return 0, err
	}
	return current.TenantVersion, nil
}

func appendKeyDigests(digests []byte, owner *tenant.Tenant) []byte {
	for _, key := range owner.Keys {
		digests = append(digests, key.Hash[:keyDigestBytes]...)
	}
	return digests
}

// createKeyMatcher returns a function that reports whether digests has a key.
func createKeyMatcher(digests []byte) func(tenant.Key) bool {
	isListed := map[string]bool{}
	for digest := range slices.Chunk(digests, keyDigestBytes) {
		isListed[string(digest)] = true
	}
	return func(key tenant.Key) bool { return isListed[string(key.Hash[:keyDigestBytes])] }
}

// removeRevokedKeys removes the keys that the source stopped accepting after the backup, and repeats its suspensions.
func removeRevokedKeys(
	ctx context.Context, source objectstore.Store, manifest *Manifest, tenants *tenant.Image,
) (keyCount int, hasList bool, _ error) {
	revoked, err := tenant.ReadRevocationList(ctx, source)
	if err != nil {
		return 0, false, err
	}
	defer tenants.ForgetRevocationList()
	if keyCount = tenants.ApplyRevocations(revoked); tenants.HasRevocationList() {
		return keyCount, revoked.Exists(), nil
	}
	unlistedCount, hasList, err := removeUnlistedKeys(ctx, source, manifest, tenants)
	return keyCount + unlistedCount, hasList, err
}

// removeUnlistedKeys is removeRevokedKeys by the validKeys.
func removeUnlistedKeys(
	ctx context.Context, source objectstore.Store, manifest *Manifest, tenants *tenant.Image,
) (keyCount int, hasList bool, _ error) {
	var valid validKeys
	switch err := getDocument(ctx, source, validKeysKey, &valid); {
	case errcode.GetCode(err) == errcode.NotFound:
		return 0, false, nil
	case errcode.GetCode(err) == errcode.Corruption:
		return 0, false, fmt.Errorf("%w; delete that object to restore every API key of the recovery point, also those that were revoked later", err)
	case err != nil:
		return 0, false, err
	case valid.TenantVersion <= tenants.GetVersion() && !valid.Time.After(manifest.EndTime):
		// The backup is newer. Versions alone cannot show that, because an accepted loss lowers them.
		return 0, true, nil
	}
	isValid, isSuspended := createKeyMatcher(valid.Digests), createKeyMatcher(valid.SuspendedDigests)
	tenants.SuspendTenants(func(owner *tenant.Tenant) bool {
		return valid.SuspendedIncarnations[owner.Incarnation] || slices.ContainsFunc(owner.Keys, isSuspended)
	})
	return tenants.RemoveKeys(func(key tenant.Key) bool { return !isValid(key) }), true, nil
}

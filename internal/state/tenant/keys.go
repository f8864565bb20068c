package tenant

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// MaxKeyCount bounds the keys of one tenant, which are stored and sent as part of its record.
	MaxKeyCount = 256

	secretPrefix = "lv_"
	// restrictedSecretPrefix starts the secret of a key with Restrictions. A binary below version.KeyRestrictions would
	// ignore that field, and refuses this format.
	restrictedSecretPrefix = "lvr_"
	secretRandomBytes      = 20
	keyIDRandomBytes       = 8
)

// KeyHash is the SHA-256 hash of a secret. Secrets have 160 random bits, so they need no salt or slow hash.
type KeyHash = [sha256.Size]byte

// Key is the stored form of an API key. Only Hash and CreatedAt ever change.
type Key struct {
	ID         string    `cbor:"1,keyasint"`
	Hash       KeyHash   `cbor:"2,keyasint"`
	IsReadOnly bool      `cbor:"3,keyasint,omitempty"`
	CreatedAt  time.Time `cbor:"4,keyasint"`
	// Restrictions is nil for a key that has none.
	Name         string        `cbor:"5,keyasint,omitempty"`
	Restrictions *Restrictions `cbor:"6,keyasint,omitempty"`
}

// Scope is the part of a tenant that a key can use. Each Scope is a subset of the lower ones. The values are stored.
type Scope uint8

// The scopes. ScopeApplication is ScopeTenant without the changes of the tenant and of its existing databases.
const (
	ScopeTenant Scope = iota
	ScopeApplication
	ScopeDatabase
	ScopeCollection
)

func (s Scope) String() string {
	return [...]string{"tenant", "application", "database", "collection"}[s]
}

// Restrictions limit where and until when a key is valid. The zero value has no limit.
type Restrictions struct {
	Scope Scope `cbor:"1,keyasint,omitempty"`
	// Database is set from ScopeDatabase, and CollectionID for ScopeCollection.
	Database     string        `cbor:"2,keyasint,omitempty"`
	CollectionID collection.ID `cbor:"3,keyasint,omitzero"`
	// ExpiresAt is in Unix seconds, or zero.
	ExpiresAt int64 `cbor:"4,keyasint,omitempty"`
	// FirstCollectionID is set if CollectionID is from an undelete.
	FirstCollectionID collection.ID `cbor:"5,keyasint,omitzero"`
}

// GetFirstCollectionID returns the ID that the key's collection had before all its undeletes.
func (r *Restrictions) GetFirstCollectionID() collection.ID {
	return cmp.Or(r.FirstCollectionID, r.CollectionID)
}

// KeyOptions are the properties of a new key.
type KeyOptions struct {
	Name       string
	IsReadOnly bool
	Restrictions
}

// Principal is an authenticated tenant key.
type Principal struct {
	Tenant     *Tenant
	KeyID      string
	IsReadOnly bool
	// Restrictions is that of the Key.
	Restrictions *Restrictions
	keyHash      KeyHash
}

// GetScope returns ScopeTenant also for the zero Principal.
func (p *Principal) GetScope() Scope {
	if p.Restrictions == nil {
		return ScopeTenant
	}
	return p.Restrictions.Scope
}

// checkUsable refuses a key that has expired by this node's clock or by the cluster's, and every key of a suspended tenant.
func (p *Principal) checkUsable(clusterClock *keyClock) error {
	if r := p.Restrictions; r != nil && r.ExpiresAt != 0 && max(time.Now().Unix(), int64(clusterClock.getUnixTime()/time.Second)) >= r.ExpiresAt {
		return errcode.Errorf(errcode.Unauthenticated, "API key [%s] expired at %s", p.KeyID, time.Unix(r.ExpiresAt, 0).UTC().Format(time.RFC3339))
	}
	if p.Tenant.IsSuspended {
		return errcode.Errorf(errcode.PermissionDenied, "Tenant [%s] is suspended", p.Tenant.Name)
	}
	return nil
}

func generateRandomHex(byteCount int) string {
	random := make([]byte, byteCount)
	_, _ = rand.Read(random) // crypto/rand.Read never returns an error.
	return hex.EncodeToString(random)
}

// generateKey returns key with a new secret.
func generateKey(key Key) (_ Key, secret string) {
	if secret = secretPrefix; key.Restrictions != nil {
		secret = restrictedSecretPrefix
	}
	secret += generateRandomHex(secretRandomBytes)
	key.Hash, _ = hashSecret(secret)
	key.CreatedAt = time.Now().UTC().Truncate(time.Second)
	return key, secret
}

// hashSecret returns false if secret does not have the format of a generated secret.
func hashSecret(secret string) (KeyHash, bool) {
	if prefix := secret[:max(0, len(secret)-2*secretRandomBytes)]; prefix != secretPrefix && prefix != restrictedSecretPrefix {
		return KeyHash{}, false
	}
	var buffer [len(restrictedSecretPrefix) + 2*secretRandomBytes]byte
	return sha256.Sum256(buffer[:copy(buffer[:], secret)]), true
}

func (t *Tenant) findKeyIndex(keyID string) (int, error) {
	index := slices.IndexFunc(t.Keys, func(key Key) bool { return key.ID == keyID })
	if index < 0 {
		return index, errcode.Errorf(errcode.NotFound, "Key [%s] of tenant [%s] does not exist", keyID, t.Name)
	}
	return index, nil
}

// CreateKey adds an API key to a tenant. The secret cannot be retrieved again.
func (c *Client) CreateKey(ctx context.Context, target *Tenant, options KeyOptions) (Key, string, error) {
	kind, key := commandCreateKey, Key{ID: generateRandomHex(keyIDRandomBytes), Name: options.Name, IsReadOnly: options.IsReadOnly}
	if options.Restrictions != (Restrictions{}) {
		key.Restrictions = &options.Restrictions
	}
	if key.Name != "" || key.Restrictions != nil {
		kind = commandCreateRestrictedKey
	}
	key, secret := generateKey(key)
	if _, err := c.proposeCommand(ctx, kind, request{Name: target.Name, Incarnation: target.Incarnation, Key: key}); err != nil {
		return Key{}, "", err
	}
	return key, secret, nil
}

// RotateKey replaces the secret of a key, and keeps its ID and access. The old secret stops working.
func (c *Client) RotateKey(ctx context.Context, target *Tenant, keyID string) (Key, string, error) {
	latest, err := c.ReadLatestVersion(ctx, target)
	if err != nil {
		return Key{}, "", err
	}
	keyIndex, err := latest.findKeyIndex(keyID)
	if err != nil {
		return Key{}, "", err
	}
	key, secret := generateKey(Key{ID: keyID, Restrictions: latest.Keys[keyIndex].Restrictions})
	result, err := c.proposeAccessChange(ctx, commandRotateKey, request{Name: target.Name, Incarnation: target.Incarnation, Key: key})
	var rotated Key
	if err == nil {
		err = wire.Unmarshal(result, &rotated)
	}
	if err != nil {
		return Key{}, "", err
	}
	return rotated, secret, nil
}

// RevokeKey deletes a key. Other nodes refuse it after their next refresh.
func (c *Client) RevokeKey(ctx context.Context, target *Tenant, keyID string) error {
	_, err := c.proposeAccessChange(ctx, commandRevokeKey, request{Name: target.Name, Incarnation: target.Incarnation, Key: Key{ID: keyID}})
	return err
}

// SetSuspended disables or enables all keys of a tenant. Other nodes refuse them after their next refresh.
func (c *Client) SetSuspended(ctx context.Context, target *Tenant, isSuspended bool) error {
	_, err := c.proposeAccessChange(ctx, commandSetSuspended, request{Name: target.Name, Incarnation: target.Incarnation, IsSuspended: isSuspended})
	return err
}

package catalog

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Metadata and configurations above maxSmallAttributeBytes stay in memory only up to maxResidentBytes: per tenant for
// metadata, and per shard for configurations. Others are read from the stored checkpoint. See journal/decisions/catalog.md.
const (
	maxSmallAttributeBytes = 512
	maxResidentBytes       = maxListingBytes

	// A checkpoint holds the changed attributes in memory. It starts at checkpointAttributeBytes of them, and commands
	// that would add to maxDirtyAttributeBytes wait for it.
	checkpointAttributeBytes = 16 << 20
	maxDirtyAttributeBytes   = 2 * checkpointAttributeBytes
	checkpointPollInterval   = 20 * time.Millisecond
)

// errAttributeReplaced makes the client repeat a read that a later change and its checkpoint have overtaken.
var errAttributeReplaced = errcode.Errorf(errcode.Truncated, "the checkpoint no longer has the collection's metadata or configuration")

// attribute is an immutable byte string that is, or will be, the end of the value of a checkpoint key.
type attribute struct {
	key        checkpointKey
	length     int
	checksum   uint64
	isResident bool
	// data becomes nil once the value is stored, unless isResident. It is accessed without the machine's lock.
	data atomic.Pointer[[]byte]
}

// SetKeyStore implements statemachine.KeyStoreUser.
func (m *machine) SetKeyStore(store statemachine.KeyStore) { m.store = store }

// createAttribute does not retain data. ownerBytes is the size of the attributes that share its maxResidentBytes.
func (m *machine) createAttribute(key checkpointKey, data []byte, ownerBytes int64) *attribute {
	created := &attribute{
		key: key, length: len(data), checksum: xxhash.Sum64(data),
		isResident: m.store == nil || len(data) <= maxSmallAttributeBytes || ownerBytes < m.maxResidentBytes,
	}
	if created.isResident || m.isLoaded {
		created.data.Store(new(bytes.Clone(data)))
	}
	return created
}

func (a *attribute) needsStore() bool { return a != nil && a.data.Load() == nil }

// readBytes may read the disk. The result is read-only.
func (a *attribute) readBytes(store statemachine.KeyStore) ([]byte, error) {
	return a.readVerifiedBytes(func() ([]byte, error) { return store.ReadValue(a.key[:]) })
}

func (a *attribute) readVerifiedBytes(readStored func() ([]byte, error)) ([]byte, error) {
	if data := a.data.Load(); data != nil {
		return *data, nil
	}
	value, err := readStored()
	if value = value[max(0, len(value)-a.length):]; err == nil && xxhash.Sum64(value) != a.checksum {
		err = errAttributeReplaced
	}
	return value, err
}

// deferWrite stores prefix and the length-prefixed attribute with the current checkpoint.
func (a *attribute) deferWrite(store statemachine.KeyStore, prefix []byte) {
	store.DeferWrite(a.key[:], func(readStored func() ([]byte, error)) ([]byte, error) {
		data, err := a.readVerifiedBytes(readStored)
		return wire.AppendBytes(prefix, data), err
	}, func() {
		if !a.isResident {
			a.data.Store(nil)
		}
	})
}

// countDirtyAttribute records that the next checkpoint has to write changed, which may be nil.
func (m *machine) countDirtyAttribute(changed *attribute) {
	if changed == nil || m.store == nil {
		return
	}
	if m.dirtyAttributeBytes += changed.length; m.dirtyAttributeBytes >= checkpointAttributeBytes {
		m.store.RequestCheckpoint()
	}
}

// changesLargeAttribute reports whether a command can add to dirtyAttributeBytes. A rename rewrites the metadata.
func (m *machine) changesLargeAttribute(changes *Collection) bool {
	return max(len(changes.Metadata), len(changes.Configuration)) > maxSmallAttributeBytes || m.largeMetadata[changes.ID] != nil
}

// movesLargeAttributes is changesLargeAttribute for a move to the bin, a swap, and a page of a restore.
func (m *machine) movesLargeAttributes(arguments *request) bool {
	return arguments.DeletedAt != 0 && m.largeMetadata[arguments.LockedID] != nil || arguments.OtherName != "" ||
		slices.ContainsFunc(arguments.Page, func(restored restoredCollection) bool {
			return m.changesLargeAttribute(&restored.Collection)
		})
}

// setMetadata sets the metadata of an entry that is about to be inserted.
func (m *machine) setMetadata(target *entry, metadata []byte) {
	if target.metadata, target.largeMetadata = metadata, nil; len(metadata) <= maxSmallAttributeBytes {
		return
	}
	tenantBytes := int64(maxResidentBytes)
	if !target.database.isDeleted {
		tenantBytes = m.tenants[target.database.incarnation].attributeBytes
	}
	target.metadata, target.largeMetadata = nil, m.createAttribute(makeKey(keyEntry, target.id), metadata, tenantBytes)
}

// getMetadataChecksum reads no disk.
func (e *entry) getMetadataChecksum() uint64 {
	if e.largeMetadata != nil {
		return e.largeMetadata.checksum
	}
	return xxhash.Sum64(e.metadata)
}

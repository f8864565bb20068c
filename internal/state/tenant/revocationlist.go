package tenant

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// RevocationListKey is the key of the RevocationList. It belongs to no backup and to no history.
	RevocationListKey           = "api-keys/revoked"
	revocationListFormatVersion = 1
	// revocationEntryBytes is a big-endian subjectID and an accessStatus.
	revocationEntryBytes = 9
)

// ListStore is the part of objectstore.Store that a RevocationList needs.
type ListStore interface {
	GetObjectWithETag(ctx context.Context, key string) ([]byte, objectstore.ETag, error)
	PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error)
}

// RevocationList has the keys and tenants that a cluster has disabled (see revocations.go). The zero value is that of a missing object.
type RevocationList struct {
	// id is random for each stored state.
	id       uuid.UUID
	statuses accessStatuses
	// origin is nil if the list has only earlyRevocations.
	origin *listOrigin
	tag    objectstore.ETag
}

// listOrigin identifies the state of the machine whose changes were last merged into a RevocationList.
type listOrigin struct {
	RestartTerm uint64 `json:"restart_term" cbor:"1,keyasint,omitempty"`
	Version     uint64 `json:"version" cbor:"2,keyasint,omitempty"`
}

// revocationDocument is the stored form of a RevocationList.
type revocationDocument struct {
	ID      uuid.UUID   `json:"id"`
	Entries []byte      `json:"entries"`
	Origin  *listOrigin `json:"origin,omitempty"`
}

// ReadRevocationList returns errcode.Corruption for a damaged object.
func ReadRevocationList(ctx context.Context, store ListStore) (*RevocationList, error) {
	data, tag, err := store.GetObjectWithETag(ctx, RevocationListKey)
	if errcode.GetCode(err) == errcode.NotFound {
		return &RevocationList{statuses: accessStatuses{}}, nil
	} else if err != nil {
		return nil, err
	}
	var document revocationDocument
	if err = wire.DecodeDocument(data, revocationListFormatVersion, &document); err == nil && len(document.Entries)%revocationEntryBytes != 0 {
		err = errcode.Errorf(errcode.Corruption, "entry_bytes=%d, expected a multiple of %d", len(document.Entries), revocationEntryBytes)
	}
	if err != nil {
		return nil, errcode.Errorf(errcode.Corruption, "read key=%s: %v; delete that object to continue without it, "+
			"and repeat every revocation and suspension that a rollback or a restore has undone", RevocationListKey, err)
	}
	list := &RevocationList{id: document.ID, statuses: make(accessStatuses, len(document.Entries)/revocationEntryBytes), origin: document.Origin, tag: tag}
	for entry := range slices.Chunk(document.Entries, revocationEntryBytes) {
		list.statuses[subjectID(binary.BigEndian.Uint64(entry))] = accessStatus(entry[revocationEntryBytes-1])
	}
	return list, nil
}

// storeChanges merges changes into l, and stores it with a new id. It returns errcode.Fenced if the object has changed since its read.
func (l *RevocationList) storeChanges(ctx context.Context, store ListStore, changes accessStatuses) error {
	for id, status := range changes {
		switch {
		case l.statuses[id] == statusRevoked:
		case status == statusEnabled:
			delete(l.statuses, id)
		default:
			l.statuses[id] = status
		}
	}
	l.id = uuid.New()
	document := revocationDocument{ID: l.id, Origin: l.origin}
	for _, id := range slices.Sorted(maps.Keys(l.statuses)) {
		document.Entries = append(binary.BigEndian.AppendUint64(document.Entries, uint64(id)), byte(l.statuses[id]))
	}
	encoded, err := wire.EncodeDocument(revocationListFormatVersion, &document)
	if err == nil {
		l.tag, err = store.PutObjectIfMatch(ctx, RevocationListKey, encoded, l.tag)
	}
	return err
}

// HasRevocationList reports whether the source stored every later revocation in its RevocationList.
func (i *Image) HasRevocationList() bool { return i.machine.revocations.CheckedTerm != nil }

// ApplyRevocations disables what list has disabled since the checkpoint, and counts the removed keys.
func (i *Image) ApplyRevocations(list *RevocationList) (keyCount int) {
	m := i.machine
	if list.id == m.revocations.ListID {
		return 0
	}
	statuses := m.omitSupersededStatuses(m.omitUndoneKeyDeletions(m.omitUnprovenDeletions(list.statuses), list.origin), list.origin)
	for _, previous := range m.live.Values() {
		if current := statuses.restrictTenant(previous, false); current != previous {
			keyCount += len(previous.Keys) - len(current.Keys)
			m.storeTenant(current)
		}
	}
	m.updateBinEntries(func(recycled *BinEntry) { recycled.Tenant = statuses.restrictTenant(recycled.Tenant, true) })
	return keyCount
}

// ForgetRevocationList makes a restored cluster create a list in its own bucket.
func (i *Image) ForgetRevocationList() {
	if i.HasRevocationList() {
		i.machine.revocations, i.machine.areRevocationsDirty = revocationState{}, true
	}
}

// Exists is false for a missing object.
func (l *RevocationList) Exists() bool { return l.id != uuid.Nil }

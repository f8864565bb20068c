package registry

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

type databaseRecord struct {
	Tenant, Name string
	// HideTime is set for a hidden database, from version.RecycleBin.
	HideTime *statemachine.Time `cbor:",omitempty"`
}

func (d *Database) createRecord() databaseRecord {
	stored := databaseRecord{Tenant: d.Tenant.Name, Name: d.name}
	if d.isHidden {
		stored.HideTime = &d.hideTime
	}
	return stored
}

// These are stored in the byte of the space: the first from version.RecycleBin, the next two from version.Expiry, and the
// last from version.TextSections. With hasExpiryFlag, the uint32 NextExpiry follows the partition bits.
const sharesRangesFlag, hasTTLFlag, hasExpiryFlag, indexesTextFlag = 0x80, 0x40, 0x20, 0x10

// These are stored in the same byte from version.StateValidation. With hasExpiryCountFlag, the uint32 ExpiryCount precedes
// the dimension.
const caseFoldedTextFlag, hasExpiryCountFlag = 0x08, 0x04

// changeSet lists what changed since the last checkpoint. Duplicates are harmless.
type changeSet struct {
	tenants            []*Tenant
	databases          []collection.DatabaseID
	collections        []Slot
	removedCollections []collection.ID
	origins            []collection.ID
	catalogs           []statemachine.ShardID
}

func (r *Registry) MarkCollection(c *Collection) {
	r.lastMarked = c
	if !c.Derived.isDirty {
		c.Derived.isDirty = true
		r.changes.collections = append(r.changes.collections, c.Slot)
	}
}

func (r *Registry) markTenant(tenant *Tenant) {
	if !tenant.isDirty {
		tenant.isDirty = true
		r.changes.tenants = append(r.changes.tenants, tenant)
	}
}

// WriteChanges writes the registry's keys that have changed since the previous call.
func (r *Registry) WriteChanges(writer statemachine.ChangeWriter) {
	changes := r.changes
	r.changes = changeSet{}
	r.Locks.WriteChanges(writer, []byte{checkpoint.KeyLocks}, checkpoint.FormatVersion)
	for _, tenant := range changes.tenants {
		tenant.isDirty = false
		if key := checkpoint.MakeKey(checkpoint.KeyTenant, []byte(tenant.Name)); tenant.usage.RecordsWritten > 0 {
			writer.SetKey(key, checkpoint.EncodeRecord(tenant.createRecord()))
		} else {
			writer.DeleteKey(key)
		}
	}
	for _, id := range changes.databases {
		if _, isDeleted := r.deletedDatabases[id]; isDeleted {
			writer.SetKey(
				checkpoint.MakeKey(checkpoint.KeyDatabaseTombstone, id[:]),
				checkpoint.EncodeRecord(shardproto.Empty{}),
			)
		}
		if database := r.databases.FindValue(id); database != nil {
			writer.SetKey(
				checkpoint.MakeKey(checkpoint.KeyDatabase, id[:]),
				checkpoint.EncodeRecord(database.createRecord()),
			)
		} else {
			writer.DeleteKey(checkpoint.MakeKey(checkpoint.KeyDatabase, id[:]))
		}
	}
	r.writeCollections(writer, &changes)
	r.writeOrigins(writer, changes.origins)
}

func (r *Registry) writeCollections(writer statemachine.ChangeWriter, changes *changeSet) {
	for _, id := range changes.removedCollections {
		writer.DeleteKey(checkpoint.MakeKey(checkpoint.KeyCollection, id[:]))
		if position, hasTombstone := r.tombstones.positions[id]; hasTombstone {
			writer.SetKey(checkpoint.MakeKey(checkpoint.KeyCollectionTombstone, id[:]), checkpoint.EncodeRecord(position))
		} else {
			writer.DeleteKey(checkpoint.MakeKey(checkpoint.KeyCollectionTombstone, id[:]))
		}
	}
	for _, catalog := range changes.catalogs {
		writer.SetKey(
			checkpoint.MakeNumberKey(checkpoint.KeyCatalog, uint64(catalog)),
			checkpoint.EncodeRecord(r.tombstones.finishedBefore[catalog]),
		)
	}
	var key, value []byte
	for _, index := range changes.collections {
		if c := r.collections.getSlot(index); c.Derived.isDirty {
			c.Derived.isDirty = false
			key, value = append(append(key[:0], checkpoint.KeyCollection), c.ID[:]...), c.appendStored(value[:0])
			writer.SetKey(key, value)
		}
	}
}

func (c *Collection) appendStored(destination []byte) []byte {
	destination = append(append(destination, checkpoint.FormatVersion), c.GetDatabase().ID[:]...)
	spaceAndFlag := byte(c.Stored.Space)
	if c.Stored.SharesRanges {
		spaceAndFlag |= sharesRangesFlag
	}
	if c.Stored.HasTTL {
		spaceAndFlag |= hasTTLFlag
	}
	if c.Stored.IndexesText {
		spaceAndFlag |= indexesTextFlag
	}
	if c.Stored.NeedsCaseFoldedText {
		spaceAndFlag |= caseFoldedTextFlag
	}
	if c.Stored.ExpiryCount != 0 {
		spaceAndFlag |= hasExpiryCountFlag
	}
	if c.Stored.NextExpiry == 0 {
		destination = append(destination, spaceAndFlag, c.Stored.PartitionBits)
	} else {
		destination = append(destination, spaceAndFlag|hasExpiryFlag, c.Stored.PartitionBits)
		destination = wire.AppendUint32(destination, uint32(c.Stored.NextExpiry))
	}
	if c.Stored.ExpiryCount != 0 {
		destination = wire.AppendUint32(destination, c.Stored.ExpiryCount)
	}
	batches, _ := c.FindBatches(c.Stored.CompactedOffset)
	fingerprint := uint64(c.GetFingerprint(len(batches)))
	for _, value := range [...]uint64{fingerprint<<32 | uint64(c.Stored.Dimension), uint64(c.Stored.Version), uint64(c.Stored.CompactedOffset), uint64(c.Stored.LastFlushTime)} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBytes(destination, c.GetEncodedEntries())
	var previous Batch
	for index, batch := range batches {
		endOffset := c.Stored.HeadOffset
		if index+1 < len(batches) {
			endOffset = batches[index+1].StartOffset
		}
		for _, value := range [...]uint64{
			uint64(batch.Location.Index - previous.Location.Index), uint64(batch.Time - previous.Time),
			uint64(batch.Location.Position), uint64(batch.movedFingerprint)<<32 | uint64(batch.Location.Length),
			uint64(endOffset - batch.StartOffset),
		} {
			destination = wire.AppendUvarint(destination, value)
		}
		previous = batch
	}
	return destination
}

// tenantRecord needs version.StateValidation. A tenant without IncarnationCounts is stored as only its RecordsWritten.
type tenantRecord struct {
	_                 struct{} `cbor:",toarray"`
	RecordsWritten    uint64
	IncarnationCounts shardproto.IncarnationCounts
}

func (t *Tenant) createRecord() any {
	if len(t.incarnationCounts) == 0 {
		return t.usage.RecordsWritten
	}
	return tenantRecord{RecordsWritten: t.usage.RecordsWritten, IncarnationCounts: t.incarnationCounts}
}

func (r *Registry) loadTenant(name, value []byte) error {
	var stored tenantRecord
	err := wire.Unmarshal(value, &stored)
	if err != nil {
		err = wire.Unmarshal(value, &stored.RecordsWritten)
	}
	tenant := r.ensureTenant(string(name))
	tenant.usage.RecordsWritten, tenant.incarnationCounts = stored.RecordsWritten, stored.IncarnationCounts
	return err
}

func (r *Registry) loadDatabaseTombstone(identifier, _ []byte) error {
	r.deletedDatabases[collection.DatabaseID(identifier)] = struct{}{}
	return nil
}

func (r *Registry) loadCollectionTombstone(identifier, value []byte) error {
	var position shardproto.IntentPosition
	err := wire.Unmarshal(value, &position)
	r.tombstones.addTombstone(collection.ID(identifier), position)
	return err
}

func (r *Registry) loadCatalog(identifier, value []byte) error {
	var sequence uint64
	err := wire.Unmarshal(value, &sequence)
	r.tombstones.finishedBefore[statemachine.ShardID(binary.BigEndian.Uint64(identifier))] = sequence
	return err
}

func (r *Registry) loadDatabase(identifier, value []byte) error {
	id := collection.DatabaseID(identifier)
	var stored databaseRecord
	if err := wire.Unmarshal(value, &stored); err != nil {
		return err
	}
	database := r.newDatabase(id, stored.Tenant, stored.Name)
	r.insertDatabase(database)
	if stored.HideTime != nil {
		r.markHidden(database, *stored.HideTime)
	}
	if _, database.isDeleted = r.deletedDatabases[id]; database.isDeleted {
		r.collections.drainingDatabases[id] = database
	}
	return nil
}

// LoadCollection restores a collection with its tail, and also returns its manifest entries.
func (r *Registry) LoadCollection(id collection.ID, value []byte) (*Collection, []manifest.Entry, error) {
	reader := wire.NewReader(value)
	database := r.databases.FindValue(collection.DatabaseID(shardproto.ReadID(&reader)))
	if database == nil {
		return nil, nil, checkpoint.ErrInconsistentKey
	}
	c := r.collections.insertCollection(id, database)
	spaceAndFlag := reader.ReadUint8()
	c.Stored.SharesRanges, c.Stored.IndexesText = spaceAndFlag&sharesRangesFlag != 0, spaceAndFlag&indexesTextFlag != 0
	c.Stored.Space = collection.Space(spaceAndFlag &^ (sharesRangesFlag | hasTTLFlag | hasExpiryFlag | indexesTextFlag | caseFoldedTextFlag | hasExpiryCountFlag))
	c.Stored.NeedsCaseFoldedText = spaceAndFlag&caseFoldedTextFlag != 0
	c.Stored.HasTTL, c.Stored.PartitionBits = spaceAndFlag&hasTTLFlag != 0, reader.ReadUint8()
	if spaceAndFlag&hasExpiryFlag != 0 {
		c.Stored.NextExpiry = collection.ExpirySecond(reader.ReadUint32())
	}
	if spaceAndFlag&hasExpiryCountFlag != 0 {
		c.Stored.ExpiryCount = reader.ReadUint32()
	}
	dimensionAndFingerprint := reader.ReadUvarint()
	c.Stored.Dimension, c.Derived.trimmedFingerprint = uint32(dimensionAndFingerprint), uint32(dimensionAndFingerprint>>32)
	c.Stored.Version, c.Stored.CompactedOffset = collection.ManifestVersion(
		reader.ReadUvarint(),
	), collection.Offset(
		reader.ReadUvarint(),
	)
	c.Stored.LastFlushTime, c.Stored.HeadOffset = statemachine.Time(reader.ReadUvarint()), c.Stored.CompactedOffset
	c.setEncodedEntries(reader.ReadBytes())
	var location statemachine.PayloadLocation
	var appendTime statemachine.Time
	for reader.Len() > 0 {
		location.Index += statemachine.RaftIndex(reader.ReadUvarint())
		appendTime += statemachine.Time(reader.ReadUvarint())
		location.Position = uint32(reader.ReadUvarint())
		lengthAndFingerprint := reader.ReadUvarint()
		location.Length = uint32(lengthAndFingerprint)
		offsetCount := collection.Offset(reader.ReadUvarint())
		if c.Stored.HeadOffset+offsetCount <= c.Stored.HeadOffset {
			return nil, nil, checkpoint.ErrInconsistentKey
		}
		r.addBatch(c, location, offsetCount, appendTime)
		c.Activity.batches[len(c.Activity.batches)-1].movedFingerprint = uint32(lengthAndFingerprint >> 32)
	}
	entries, err := manifest.DecodeEntries(c.GetEncodedEntries())
	if err := errors.Join(
		reader.Err(),
		err,
		manifest.ValidateEntries(entries, c.Stored.PartitionBits, c.Stored.CompactedOffset),
	); err != nil {
		return nil, nil, err
	}
	c.addSizes(entries)
	return c, entries, nil
}

// MarkAllKeysChanged makes the next WriteChanges write every key.
func (r *Registry) MarkAllKeysChanged() {
	r.Locks.MarkChanged()
	for tenant := range r.tenants.IterateValues() {
		r.markTenant(tenant)
	}
	for index := range r.collections.byID.IterateValues() {
		r.MarkCollection(r.GetSlot(index))
	}
	changes := &r.changes
	for database := range r.databases.IterateValues() {
		changes.databases = append(changes.databases, database.ID)
	}
	changes.databases = slices.AppendSeq(changes.databases, maps.Keys(r.deletedDatabases))
	changes.removedCollections = slices.AppendSeq(changes.removedCollections, maps.Keys(r.tombstones.positions))
	changes.origins = slices.AppendSeq(changes.origins, maps.Keys(r.origins))
	changes.catalogs = slices.AppendSeq(changes.catalogs, maps.Keys(r.tombstones.finishedBefore))
}

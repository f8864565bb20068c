package shard

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A key is a type byte and an identifier, with big-endian integers. A type sorts after the types that it
// refers to. A value is the format version and then CBOR, except that a collection's value continues:
//
//	16 bytes  database ID
//	uint8     space, partition bits
//	uvarint   dimension, with the fingerprint of the last compacted batch in the upper 32 bits, which 49a45f1 ignores
//	uvarint   manifest version, compacted offset, time of the last flush
//	bytes     manifest entries, length-prefixed
//	          per batch of the tail, as uvarints: Raft index and time (each minus that of the previous
//	          batch), position, length, offset count
const (
	keyHeader              = iota + 1 // headerRecord
	keyTenant                         // name: records written
	keyDatabaseTombstone              // database ID: empty
	keyDatabase                       // database ID: databaseRecord
	keyCollectionTombstone            // collection ID: IntentPosition
	keyObject                         // epoch, sequence: objectRecord
	keyCollection                     // collection ID
	keyJob                            // epoch: jobState
	keyDeletion                       // sequence number: deletionEntry
	keyCatalog                        // shard: the sequence below which that catalog has executed every intent
	keyHolds                          // holdRecords
	keyLocks                          // deletelock.Table
	keyUploads                        // uploads

	checkpointFormatVersion = 1
)

type headerRecord struct {
	NextEpoch             collection.FencingEpoch
	FirstDeletionSequence uint64
	RecentCommits         []commitRecord
	FeedPosition          FeedPosition
}

type databaseRecord struct{ Tenant, Name string }

type objectRecord struct {
	Size                    uint64
	CreateTime, DeadRowTime statemachine.Time
	HasDeadBytes            bool
	// UnreferencedTime is set only while holds are the only references.
	UnreferencedTime *statemachine.Time `cbor:",omitempty"`
}

// changeSet lists what changed since the last checkpoint. Duplicates are harmless.
type changeSet struct {
	isHeaderDirty      bool
	areHoldsDirty      bool
	areUploadsDirty    bool
	tenants            []*tenantState
	databases          []collection.DatabaseID
	collections        []slot
	removedCollections []collection.ID
	catalogs           []statemachine.ShardID
	objects            []collection.ObjectID
	jobs               []collection.FencingEpoch
	deletions          []uint64
}

func (r *registry) markCollection(c *collectionState) {
	if !c.isDirty {
		c.isDirty = true
		r.changes.collections = append(r.changes.collections, c.slot)
	}
}

func (r *registry) markTenant(tenant *tenantState) {
	if !tenant.isDirty {
		tenant.isDirty = true
		r.changes.tenants = append(r.changes.tenants, tenant)
	}
}

func (m *machine) markJob(epoch collection.FencingEpoch) {
	m.changes.isHeaderDirty = true
	m.changes.jobs = append(m.changes.jobs, epoch)
}

func makeKey(keyType byte, identifier []byte) []byte { return append([]byte{keyType}, identifier...) }

func makeNumberKey(keyType byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{keyType}, number)
}

func encodeRecord(stored any) []byte {
	return append([]byte{checkpointFormatVersion}, wire.Marshal(stored)...)
}

// WriteChanges implements statemachine.Machine.
func (m *machine) WriteChanges(writer statemachine.ChangeWriter) {
	changes := *m.changes
	*m.changes = changeSet{}
	if changes.isHeaderDirty {
		writer.SetKey([]byte{keyHeader}, encodeRecord(headerRecord{m.nextEpoch, m.deletions.firstSequence, m.recentCommits, m.feed.endPosition}))
	}
	if changes.areHoldsDirty {
		writer.SetKey([]byte{keyHolds}, encodeRecord(m.holds))
	}
	m.locks.WriteChanges(writer, []byte{keyLocks}, checkpointFormatVersion)
	if changes.areUploadsDirty {
		writer.SetKey([]byte{keyUploads}, encodeRecord(m.uploads))
	}
	for _, tenant := range changes.tenants {
		tenant.isDirty = false
		if key := makeKey(keyTenant, []byte(tenant.name)); tenant.usage.RecordsWritten > 0 {
			writer.SetKey(key, encodeRecord(tenant.usage.RecordsWritten))
		} else {
			writer.DeleteKey(key)
		}
	}
	for _, id := range changes.databases {
		if _, isDeleted := m.deletedDatabases[id]; isDeleted {
			writer.SetKey(makeKey(keyDatabaseTombstone, id[:]), encodeRecord(empty{}))
		}
		if database := m.databases[id]; database != nil {
			writer.SetKey(makeKey(keyDatabase, id[:]), encodeRecord(databaseRecord{database.tenant.name, database.name}))
		} else {
			writer.DeleteKey(makeKey(keyDatabase, id[:]))
		}
	}
	m.writeCollections(writer, &changes)
	m.writeJobsAndObjects(writer, &changes)
}

func (r *registry) writeCollections(writer statemachine.ChangeWriter, changes *changeSet) {
	for _, id := range changes.removedCollections {
		writer.DeleteKey(makeKey(keyCollection, id[:]))
		if position, hasTombstone := r.tombstones.positions[id]; hasTombstone {
			writer.SetKey(makeKey(keyCollectionTombstone, id[:]), encodeRecord(position))
		} else {
			writer.DeleteKey(makeKey(keyCollectionTombstone, id[:]))
		}
	}
	for _, catalog := range changes.catalogs {
		writer.SetKey(makeNumberKey(keyCatalog, uint64(catalog)), encodeRecord(r.tombstones.finishedBefore[catalog]))
	}
	var key, value []byte
	for _, index := range changes.collections {
		if c := r.collections.getSlot(index); c.isDirty {
			c.isDirty = false
			key, value = append(append(key[:0], keyCollection), c.id[:]...), c.appendStored(value[:0])
			writer.SetKey(key, value)
		}
	}
}

func (t *objectTable) writeJobsAndObjects(writer statemachine.ChangeWriter, changes *changeSet) {
	for _, id := range changes.objects {
		key := binary.BigEndian.AppendUint32(makeNumberKey(keyObject, uint64(id.Epoch)), id.Sequence)
		if object := t.objects[id]; object != nil {
			stored := objectRecord{Size: object.size, CreateTime: object.createTime, DeadRowTime: object.deadRowTime, HasDeadBytes: object.hasDeadBytes}
			if t.heldObjects[id] != nil {
				stored.UnreferencedTime = &object.unreferencedTime
			}
			writer.SetKey(key, encodeRecord(stored))
		} else {
			writer.DeleteKey(key)
		}
	}
	for _, epoch := range changes.jobs {
		if job := t.jobs[epoch]; job != nil {
			writer.SetKey(makeNumberKey(keyJob, uint64(epoch)), encodeRecord(job))
		} else {
			writer.DeleteKey(makeNumberKey(keyJob, uint64(epoch)))
		}
	}
	for _, sequence := range changes.deletions {
		if sequence >= t.deletions.firstSequence {
			writer.SetKey(makeNumberKey(keyDeletion, sequence), encodeRecord(t.deletions.entries[sequence-t.deletions.firstSequence]))
		} else {
			writer.DeleteKey(makeNumberKey(keyDeletion, sequence))
		}
	}
}

func (c *collectionState) appendStored(destination []byte) []byte {
	destination = append(append(destination, checkpointFormatVersion), c.getDatabase().id[:]...)
	destination = append(destination, byte(c.space), c.partitionBits)
	batches, _ := c.findBatches(c.compactedOffset)
	fingerprint := uint64(c.getFingerprint(len(batches)))
	for _, value := range [...]uint64{fingerprint<<32 | uint64(c.dimension), uint64(c.version), uint64(c.compactedOffset), uint64(c.lastFlushTime)} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendBytes(destination, c.getEncodedEntries())
	var previous tailBatch
	for index, batch := range batches {
		endOffset := c.headOffset
		if index+1 < len(batches) {
			endOffset = batches[index+1].startOffset
		}
		for _, value := range [...]uint64{
			uint64(batch.location.Index - previous.location.Index), uint64(batch.time - previous.time),
			uint64(batch.location.Position), uint64(batch.location.Length), uint64(endOffset - batch.startOffset),
		} {
			destination = wire.AppendUvarint(destination, value)
		}
		previous = batch
	}
	return destination
}

var errInconsistentKey = errors.New("malformed, or inconsistent with earlier keys")

// LoadKey implements statemachine.Machine.
func (m *machine) LoadKey(key, value []byte) error {
	if len(key) == 0 || len(value) == 0 || value[0] != checkpointFormatVersion {
		return errcode.Errorf(errcode.Corruption, "load shard=%d key=%x: the format version is not %d", m.shardID, key, checkpointFormatVersion)
	}
	if err := m.loadValue(key[0], key[1:], value[1:]); err != nil {
		return errcode.Errorf(errcode.Corruption, "load shard=%d key=%x: %v", m.shardID, key, err)
	}
	return nil
}

func (m *machine) loadValue(keyType byte, identifier, value []byte) error {
	switch {
	case keyType == keyHeader:
		var header headerRecord
		err := wire.Unmarshal(value, &header)
		m.nextEpoch, m.deletions.firstSequence, m.recentCommits = header.NextEpoch, header.FirstDeletionSequence, header.RecentCommits
		m.feed.endPosition = header.FeedPosition
		return err
	case keyType == keyTenant:
		return wire.Unmarshal(value, &m.ensureTenant(string(identifier)).usage.RecordsWritten)
	case keyType == keyDatabaseTombstone && len(identifier) == 16:
		m.deletedDatabases[collection.DatabaseID(identifier)] = struct{}{}
		return nil
	case keyType == keyDatabase && len(identifier) == 16:
		return m.loadDatabase(collection.DatabaseID(identifier), value)
	case keyType == keyCollectionTombstone && len(identifier) == 16:
		var position IntentPosition
		err := wire.Unmarshal(value, &position)
		m.tombstones.addTombstone(collection.ID(identifier), position)
		return err
	case keyType == keyCatalog && len(identifier) == 8:
		var sequence uint64
		err := wire.Unmarshal(value, &sequence)
		m.tombstones.finishedBefore[statemachine.ShardID(binary.BigEndian.Uint64(identifier))] = sequence
		return err
	case keyType == keyObject && len(identifier) == 12:
		var stored objectRecord
		err := wire.Unmarshal(value, &stored)
		id := collection.ObjectID{
			Epoch: collection.FencingEpoch(binary.BigEndian.Uint64(identifier)), Shard: uint32(m.shardID), Sequence: binary.BigEndian.Uint32(identifier[8:]),
		}
		m.objects[id] = &objectState{id: id, size: stored.Size, createTime: stored.CreateTime, deadRowTime: stored.DeadRowTime, hasDeadBytes: stored.HasDeadBytes}
		if stored.UnreferencedTime != nil {
			m.objects[id].unreferencedTime, m.heldObjects[id] = *stored.UnreferencedTime, m.objects[id]
		}
		return err
	case keyType == keyCollection && len(identifier) == 16:
		return m.loadCollection(collection.ID(identifier), value)
	case keyType == keyJob && len(identifier) == 8:
		return m.loadJob(collection.FencingEpoch(binary.BigEndian.Uint64(identifier)), value)
	case keyType == keyDeletion && len(identifier) == 8 && binary.BigEndian.Uint64(identifier) == m.deletions.getEndSequence():
		return m.loadDeletion(value)
	case keyType == keyHolds:
		return wire.Unmarshal(value, &m.holds)
	case keyType == keyLocks:
		return m.locks.LoadLocks(value)
	case keyType == keyUploads:
		if err := wire.Unmarshal(value, &m.uploads); err != nil || !slices.ContainsFunc(m.uploads, func(u upload) bool { return len(u.Chunks) == 0 }) {
			return err
		}
		return errInconsistentKey
	default:
		return errInconsistentKey
	}
}

func (r *registry) loadDatabase(id collection.DatabaseID, value []byte) error {
	var stored databaseRecord
	if err := wire.Unmarshal(value, &stored); err != nil {
		return err
	}
	database := r.newDatabase(id, stored.Tenant, stored.Name)
	r.insertDatabase(database)
	if _, database.isDeleted = r.deletedDatabases[id]; database.isDeleted {
		r.collections.drainingDatabases[id] = database
	}
	return nil
}

func (m *machine) loadCollection(id collection.ID, value []byte) error {
	reader := wire.NewReader(value)
	database := m.databases[collection.DatabaseID(readID(&reader))]
	if database == nil {
		return errInconsistentKey
	}
	c := m.collections.insertCollection(id, database)
	c.space, c.partitionBits = collection.Space(reader.ReadUint8()), reader.ReadUint8()
	dimensionAndFingerprint := reader.ReadUvarint()
	c.dimension, c.trimmedFingerprint = uint32(dimensionAndFingerprint), uint32(dimensionAndFingerprint>>32)
	c.version, c.compactedOffset = collection.ManifestVersion(reader.ReadUvarint()), collection.Offset(reader.ReadUvarint())
	c.lastFlushTime, c.headOffset = statemachine.Time(reader.ReadUvarint()), c.compactedOffset
	c.setEncodedEntries(reader.ReadBytes())
	var location statemachine.PayloadLocation
	var appendTime statemachine.Time
	for reader.Len() > 0 {
		location.Index += statemachine.RaftIndex(reader.ReadUvarint())
		appendTime += statemachine.Time(reader.ReadUvarint())
		location.Position, location.Length = uint32(reader.ReadUvarint()), uint32(reader.ReadUvarint())
		offsetCount := collection.Offset(reader.ReadUvarint())
		if c.headOffset+offsetCount <= c.headOffset {
			return errInconsistentKey
		}
		m.addBatch(c, location, offsetCount, appendTime)
	}
	entries, err := decodeEntries(c.getEncodedEntries())
	if err := errors.Join(reader.Err(), err, validateEntries(entries, c.partitionBits, c.compactedOffset)); err != nil {
		return err
	}
	for index := range entries {
		if m.objects[entries[index].Object] == nil {
			return errInconsistentKey
		}
		m.addReference(c, &entries[index])
	}
	c.updateSizes(entries)
	m.updateQueues(c, entries)
	return nil
}

func (m *machine) loadJob(epoch collection.FencingEpoch, value []byte) error {
	job := &jobState{}
	if err := wire.Unmarshal(value, job); err != nil {
		return err
	}
	m.jobs[epoch] = job
	for index := range job.Plan.Tasks {
		task := &job.Plan.Tasks[index]
		if c := m.collections.findCollection(task.ID); c != nil {
			activity := c.ensureActivity()
			activity.tasks = append(activity.tasks, task)
			m.updateQueues(c, c.getEntries())
		}
	}
	return nil
}

func (t *objectTable) loadDeletion(value []byte) error {
	var entry deletionEntry
	if err := wire.Unmarshal(value, &entry); err != nil {
		return err
	}
	if object := t.objects[entry.Object]; entry.Scope == scopeBlob && (object == nil || object.referenceCount > 0) {
		return errInconsistentKey
	}
	t.deletions.entries = append(t.deletions.entries, entry)
	return nil
}

// FinishLoad implements statemachine.Machine.
func (m *machine) FinishLoad() error {
	m.changes.markFixedKeys()
	for _, object := range m.objects {
		m.updateRewriteQueue(object)
	}
	return nil
}

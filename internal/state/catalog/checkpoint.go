package catalog

import (
	"bytes"
	"encoding/binary"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// Checkpoint format, version 1. A key is a kind byte and a 16-byte identifier; a number is big-endian
// in the last eight bytes. Kinds are ordered so that a record loads after those it refers to.
//
//	1 header         0                   -> format version (1 byte), next intent sequence (uvarint),
//	                                        latest replacement (uvarint) unless it is 0
//	2 configuration  hash                -> configuration (string)
//	3 database       database ID         -> tenant (string), incarnation (uvarint), name (string), is deleted (1 byte),
//	                                        bin ID (16 bytes) unless that is the database ID
//	4 entry          collection ID       -> database ID (16 bytes), configuration hash (16 bytes), space (1 byte),
//	                                        name (string), metadata (string)
//	5 intent         sequence            -> intent (CBOR)
//	6 deleted tenant incarnation         -> 1 (1 byte)
//	7 deletion epoch incarnation         -> epoch (uvarint)
//	8 locks          0                   -> deletelock.Table
//	9 bin entry      database ID         -> binEntry (CBOR)
//	10 fork tree     collection ID       -> fork count (uvarint)
//	11 lineage       collection ID       -> lineage (CBOR)
//	12 quota copy    incarnation         -> max_collections (uvarint), sequence (uvarint)
//	13 history       0                   -> history (uvarint)
//
// Kinds 9 to 11, the bin ID and the latest replacement need version.RecycleBin, kind 12 version.QuotaCopies, and
// kind 13 version.StateValidation.
const formatVersion = 1

const (
	keyHeader byte = iota + 1
	keyConfiguration
	keyDatabase
	keyEntry
	keyIntent
	keyDeletedTenant
	keyDeletionEpoch
	keyLocks
	keyBinEntry
	keyForkTree
	keyLineage
	keyQuotaCopy
	keyHistory
)

const identifierLength = 16

type checkpointKey [1 + identifierLength]byte

var defaultDatabaseID = collection.DatabaseID(uuid.NewSHA1(uuid.NameSpaceURL, []byte("logvec:"+DefaultDatabaseName)))

func encodeKeyNumber[Number ~uint64](number Number) (identifier [identifierLength]byte) {
	binary.BigEndian.PutUint64(identifier[8:], uint64(number))
	return identifier
}

func decodeKeyNumber(identifier [identifierLength]byte) uint64 {
	return binary.BigEndian.Uint64(identifier[8:])
}

func readIdentifier(reader *wire.Reader) (identifier [identifierLength]byte) {
	copy(identifier[:], reader.ReadFixed(identifierLength))
	return identifier
}

func makeKey(kind byte, identifier [identifierLength]byte) checkpointKey {
	key := checkpointKey{kind}
	copy(key[1:], identifier[:])
	return key
}

func (m *machine) markDirty(kind byte, identifier [identifierLength]byte) {
	m.dirtyKeys[makeKey(kind, identifier)] = struct{}{}
}

func (m *machine) registerKeyTypes() {
	m.AddKeyType(keyHeader, version.Base, m.writeChangedKeys, m.loadKey)
	for kind := keyConfiguration; kind <= keyLocks; kind++ {
		m.AddKeyType(kind, version.Base, nil, m.loadKey)
	}
	for kind := keyBinEntry; kind <= keyLineage; kind++ {
		m.AddKeyType(kind, version.RecycleBin, nil, m.loadKey)
	}
	m.AddKeyType(keyQuotaCopy, version.QuotaCopies, nil, m.loadKey)
	m.AddKeyType(keyHistory, version.StateValidation, nil, m.loadKey)
}

func (m *machine) writeChangedKeys(writer statemachine.ChangeWriter) {
	m.locks.WriteChanges(writer, (&checkpointKey{keyLocks})[:])
	if len(m.dirtyKeys) == 0 {
		return
	}
	m.dirtyKeys[checkpointKey{keyHeader}] = struct{}{}
	var key checkpointKey
	var value []byte
	for key = range m.dirtyKeys {
		var suffix *attribute
		switch value, suffix = m.appendValue(value[:0], key[0], [identifierLength]byte(key[1:])); {
		case suffix != nil && m.store != nil:
			suffix.deferWrite(m.store, bytes.Clone(value))
		case suffix != nil:
			writer.SetKey(key[:], wire.AppendBytes(value, *suffix.data.Load()))
		case len(value) > 0:
			writer.SetKey(key[:], value)
		default:
			writer.DeleteKey(key[:])
		}
	}
	m.dirtyKeys, m.dirtyAttributeBytes = map[checkpointKey]struct{}{}, 0
}

// appendValue appends nothing if the record does not exist. If the record ends with an attribute, it omits that suffix.
func (m *machine) appendValue(value []byte, kind byte, identifier [identifierLength]byte) (_ []byte, suffix *attribute) {
	switch kind {
	case keyHeader:
		value = wire.AppendUvarint(append(value, formatVersion), uint64(m.nextIntent))
		if m.latestReplacement > 0 {
			value = wire.AppendUvarint(value, uint64(m.latestReplacement))
		}
	case keyConfiguration:
		if shared := m.configurations[identifier]; shared != nil {
			suffix = shared.attribute
		}
	case keyDatabase:
		if database := m.databases[identifier]; database != nil {
			value = wire.AppendUvarint(wire.AppendString(value, database.tenantName), database.incarnation)
			value = wire.AppendBool(wire.AppendString(value, database.Name), database.isDeleted)
			if database.binID != database.ID {
				value = append(value, database.binID[:]...)
			}
		}
	case keyEntry:
		if handle, exists := m.entries.FindValue(identifier); exists {
			value = append(value, m.records.GetBytes(handle)[identifierLength:]...)
			if suffix = m.largeMetadata[identifier]; suffix != nil {
				value = value[:len(value)-1] // The last byte is the length of the empty metadata.
			}
		}
	case keyIntent:
		if unfinished, exists := m.intents.Get(intentSequence(decodeKeyNumber(identifier))); exists {
			value = append(value, wire.Marshal(unfinished)...)
		}
	case keyDeletedTenant:
		value = wire.AppendBool(value, m.deletedTenants[decodeKeyNumber(identifier)])
	case keyDeletionEpoch:
		if epoch, exists := m.deletionEpochs[decodeKeyNumber(identifier)]; exists {
			value = wire.AppendUvarint(value, uint64(epoch))
		}
	case keyQuotaCopy:
		if stored, exists := m.quotaCopies[decodeKeyNumber(identifier)]; exists {
			value = wire.AppendUvarint(wire.AppendUvarint(value, uint64(stored.MaxCollections)), stored.Sequence)
		}
	case keyHistory:
		if m.history > 0 {
			value = wire.AppendUvarint(value, uint64(m.history))
		}
	case keyBinEntry:
		if recycled := m.bin.byDatabaseID[identifier]; recycled != nil {
			value = append(value, wire.Marshal(recycled)...)
		}
	case keyForkTree:
		if tree, exists := m.forkTrees[identifier]; exists {
			value = wire.AppendUvarint(value, uint64(tree.forkCount))
		}
	case keyLineage:
		if stored, exists := m.lineages[identifier]; exists {
			value = append(value, wire.Marshal(stored)...)
		}
	}
	return value, suffix
}

func (m *machine) loadKey(key, value []byte) error {
	reader := wire.NewReader(value)
	if len(key) != len(checkpointKey{}) {
		reader.Fail()
	} else if key[0] == keyHeader {
		if err := version.CheckFormat("the catalog checkpoint", reader.ReadUint8(), formatVersion); err != nil {
			return err
		}
		m.nextIntent = intentSequence(reader.ReadUvarint())
		if reader.Len() > 0 {
			m.latestReplacement = intentSequence(reader.ReadUvarint())
		}
	} else {
		m.loadValue(&reader, key[0], [identifierLength]byte(key[1:]))
	}
	if reader.Err() != nil {
		return errcode.Errorf(errcode.Corruption, "catalog checkpoint entry is malformed or refers to a missing one: key=%x", key)
	}
	return nil
}

func (m *machine) loadValue(reader *wire.Reader, kind byte, identifier [identifierLength]byte) {
	switch kind {
	case keyConfiguration:
		m.insertConfiguration(identifier, reader.ReadBytes())
	case keyDatabase:
		loaded := &databaseState{
			tenantName: reader.ReadString(), incarnation: reader.ReadUvarint(),
			Database: Database{ID: identifier, Name: reader.ReadString()}, isDeleted: reader.ReadBool(),
		}
		if reader.Len() > 0 {
			loaded.binID = readIdentifier(reader)
		}
		m.insertDatabase(loaded)
	case keyEntry:
		loaded := m.readEntry(identifier, reader)
		if loaded.database == nil || loaded.configuration == nil {
			reader.Fail()
			return
		}
		m.setMetadata(loaded, loaded.metadata)
		loaded.configuration.referenceCount++
		m.insertEntry(loaded)
	case keyIntent:
		loaded := &intent{}
		if wire.Unmarshal(reader.PeekRemaining(), loaded) != nil {
			reader.Fail()
			return
		}
		m.insertIntent(loaded)
	case keyDeletedTenant:
		m.deletedTenants[decodeKeyNumber(identifier)] = reader.ReadBool()
	case keyDeletionEpoch:
		m.deletionEpochs[decodeKeyNumber(identifier)] = deletelock.Epoch(reader.ReadUvarint())
	case keyQuotaCopy:
		m.quotaCopies[decodeKeyNumber(identifier)] = quotaCopy{MaxCollections: int64(reader.ReadUvarint()), Sequence: reader.ReadUvarint()}
	case keyHistory:
		m.history = statemachine.HistoryNumber(reader.ReadUvarint())
	case keyLocks:
		if m.locks.LoadLocks(reader.PeekRemaining()) != nil {
			reader.Fail()
		}
	case keyBinEntry:
		loaded := &binEntry{}
		if wire.Unmarshal(reader.PeekRemaining(), loaded) != nil || m.databases[loaded.DatabaseID] == nil {
			reader.Fail()
			return
		}
		m.insertBinEntry(loaded)
	case keyForkTree:
		m.forkTrees[identifier] = forkTree{forkCount: int(reader.ReadUvarint())}
	case keyLineage:
		var loaded lineage
		if wire.Unmarshal(reader.PeekRemaining(), &loaded) != nil {
			reader.Fail()
		}
		m.insertLineage(identifier, loaded)
	}
}

// FinishLoad implements statemachine.Machine. In a new cluster it creates the default database. A
// machine does not know the shard count, so every shard gets one; only the default tenant's is ever used.
func (m *machine) FinishLoad() error {
	if m.isLoaded = true; m.nextIntent != 0 {
		m.hasResults = true
		return nil
	}
	m.nextIntent = 1
	return m.createDatabase(&request{
		Tenant: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation, Database: DefaultDatabaseName, DatabaseID: defaultDatabaseID,
	}, nil, nil)
}

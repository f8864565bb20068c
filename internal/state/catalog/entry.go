package catalog

import (
	"bytes"
	"sort"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/slab"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// entry is a collection's decoded record. The machine keeps only records, which have no pointers.
type entry struct {
	id   collection.ID
	name string
	// metadata aliases the record, and is valid until the machine's records change.
	metadata []byte
	// largeMetadata, if not nil, replaces metadata.
	largeMetadata *attribute
	database      *databaseState
	configuration *configuration
	space         collection.Space
	// origin is not part of the record. Only createEntryReply sets it.
	origin shardproto.Origin
}

// A record is the collection ID followed by the value of the entry's checkpoint key, in which large metadata is empty.
const recordNamePosition = 3*identifierLength + 1

func appendRecord(destination []byte, stored *entry) []byte {
	destination = append(append(append(destination, stored.id[:]...), stored.database.ID[:]...), stored.configuration.hash[:]...)
	return wire.AppendBytes(wire.AppendString(append(destination, byte(stored.space)), stored.name), stored.metadata)
}

// readEntry decodes the part of a record after the ID. An unknown database or configuration is nil.
func (m *machine) readEntry(id collection.ID, reader *wire.Reader) *entry {
	return &entry{
		id: id, database: m.databases[readIdentifier(reader)], configuration: m.configurations[readIdentifier(reader)],
		space: collection.Space(reader.ReadUint8()), name: reader.ReadString(), metadata: reader.ReadBytes(),
	}
}

func (m *machine) getEntry(handle slab.Handle) *entry {
	reader := wire.NewReader(m.records.GetBytes(handle))
	found := m.readEntry(readIdentifier(&reader), &reader)
	found.largeMetadata = m.largeMetadata[found.id]
	return found
}

func (m *machine) getID(handle slab.Handle) collection.ID {
	return collection.ID(m.records.GetBytes(handle))
}

func (m *machine) getName(handle slab.Handle) []byte {
	reader := wire.NewReader(m.records.GetBytes(handle)[recordNamePosition:])
	return reader.ReadBytes()
}

func (m *machine) isNameBefore(left, right slab.Handle) bool {
	return bytes.Compare(m.getName(left), m.getName(right)) < 0
}

// findEntryByID returns nil for an unknown ID.
func (m *machine) findEntryByID(id collection.ID) *entry {
	if handle, exists := m.entries.FindValue(id); exists {
		return m.getEntry(handle)
	}
	return nil
}

// findNameOffset returns the number of entries before name. It searches by offset, because name has no handle to compare.
func (m *machine) findNameOffset(database *databaseState, name string) int {
	return sort.Search(database.entries.Len(), func(offset int) bool {
		handle, _ := database.entries.GetAt(offset)
		return string(m.getName(handle)) >= name
	})
}

// findEntryByName returns nil for an unknown name.
func (m *machine) findEntryByName(database *databaseState, name string) *entry {
	if handle, exists := database.entries.GetAt(m.findNameOffset(database, name)); exists && string(m.getName(handle)) == name {
		return m.getEntry(handle)
	}
	return nil
}

func (e *entry) getMetadataBytes() int {
	if e.largeMetadata != nil {
		return e.largeMetadata.length
	}
	return len(e.metadata)
}

// detachEntry makes e valid without the machine's lock, and returns it.
func (e *entry) detachEntry() *entry {
	e.metadata = bytes.Clone(e.metadata)
	return e
}

func (e *entry) needsStore() bool {
	return e.largeMetadata.needsStore() || e.configuration.needsStore()
}

// readCollection reads the disk only for an attribute above maxSmallAttributeBytes. The result is read-only.
func (e *entry) readCollection(store statemachine.KeyStore) (described Collection, err error) {
	described = Collection{ID: e.id, Name: e.name, Space: e.space, Metadata: e.metadata, Origin: e.origin}
	if described.Configuration, err = e.configuration.readBytes(store); err == nil && e.largeMetadata != nil {
		described.Metadata, err = e.largeMetadata.readBytes(store)
	}
	return described, err
}

// getReplyBytes returns the approximate size of the entry in a reply.
func (e *entry) getReplyBytes() int {
	return elementOverheadBytes + len(e.name) + e.getMetadataBytes() + e.configuration.length
}

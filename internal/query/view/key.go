package view

import (
	"strings"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// MaxHashBits is the width of collection.HashRange.Prefix.
const MaxHashBits = 32

// Key identifies a view. The root view of a collection has the zero Hashes.
type Key struct {
	Collection collection.Reference
	Hashes     collection.HashRange
}

// Clone returns a key that shares no memory with a request buffer.
func (k Key) Clone() Key {
	k.Collection.Tenant, k.Collection.Database = strings.Clone(k.Collection.Tenant), strings.Clone(k.Collection.Database)
	return k
}

// AppendKey appends: 16 bytes of collection ID, length-prefixed tenant and database, uint8 hash bits, uvarint hash prefix.
func AppendKey(destination []byte, key *Key) []byte {
	destination = append(destination, key.Collection.ID[:]...)
	destination = wire.AppendString(wire.AppendString(destination, key.Collection.Tenant), key.Collection.Database)
	return wire.AppendUvarint(append(destination, key.Hashes.Bits), uint64(key.Hashes.Prefix))
}

// ReadKey decodes a key written by AppendKey.
func ReadKey(reader *wire.Reader) (key Key) {
	copy(key.Collection.ID[:], reader.ReadFixed(len(key.Collection.ID)))
	key.Collection.Tenant, key.Collection.Database = reader.ReadString(), reader.ReadString()
	key.Hashes = collection.HashRange{Bits: reader.ReadUint8(), Prefix: uint32(reader.ReadUvarint())}
	if key.Hashes.Bits > MaxHashBits || uint64(key.Hashes.Prefix)>>key.Hashes.Bits != 0 {
		reader.Fail()
	}
	return key
}

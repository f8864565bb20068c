package shardproto

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A reference is encoded as 16 bytes of ID, then the length-prefixed tenant and database.
func AppendReference(destination []byte, reference collection.Reference) []byte {
	return wire.AppendString(
		wire.AppendString(append(destination, reference.ID[:]...), reference.Tenant),
		reference.Database,
	)
}

func ReadReference(reader *wire.Reader) EncodedReference {
	return EncodedReference{ID: ReadID(reader), Tenant: reader.ReadBytes(), Database: reader.ReadBytes()}
}

func ReadID(reader *wire.Reader) (id collection.ID) {
	copy(id[:], reader.ReadFixed(len(id)))
	return id
}

func AppendOffsets(destination []byte, offsets collection.OffsetRange) []byte {
	return wire.AppendUvarint(wire.AppendUvarint(destination, uint64(offsets.Start)), uint64(offsets.End))
}

func ReadOffsets(reader *wire.Reader) collection.OffsetRange {
	return collection.OffsetRange{
		Start: collection.Offset(reader.ReadUvarint()),
		End:   collection.Offset(reader.ReadUvarint()),
	}
}

// GetAppendOverhead returns the spare capacity after a batch with which Append does not copy it.
func GetAppendOverhead(reference collection.Reference) int {
	return len(reference.ID) + len(reference.Tenant) + len(reference.Database) + 2*binary.MaxVarintLen32
}

// EncodedReference is a collection.Reference that aliases a message.
type EncodedReference struct {
	ID               collection.ID
	Tenant, Database []byte
}

package registry

import (
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// RequireCollection is ResolveWritable for a decoded reference.
func (r *Registry) RequireCollection(reference collection.Reference) (*Collection, error) {
	return r.ResolveWritable(&shardproto.EncodedReference{
		ID: reference.ID, Tenant: []byte(reference.Tenant), Database: []byte(reference.Database),
	})
}

// AppendBatch adds a batch with at least one offset to the tail of c, and counts it for the tenant. countsByIncarnation is false only in
// the replay of an old log.
func (r *Registry) AppendBatch(
	c *Collection, batch *record.Batch, location statemachine.PayloadLocation, now statemachine.Time, countsByIncarnation bool,
) {
	if c.Stored.Dimension == 0 {
		c.Stored.Dimension = uint32(batch.Dimension)
	}
	tenant, offsetCount := c.GetDatabase().Tenant, batch.GetOffsetCount()
	r.addBatch(c, location, offsetCount, now)
	tenant.usage.RecordsWritten += uint64(offsetCount)
	if incarnationBits, namesIncarnation := c.ID.GetIncarnationBits(); namesIncarnation && countsByIncarnation {
		tenant.incarnationCounts = tenant.incarnationCounts.AddRecords(incarnationBits, uint64(offsetCount))
	}
	r.markTenant(tenant)
	r.MarkCollection(c)
}

// AppendExpiry adds the batch that removes expired records. It is no write of the tenant.
func (r *Registry) AppendExpiry(c *Collection, location statemachine.PayloadLocation, now statemachine.Time) {
	r.addBatch(c, location, 1, now)
	r.MarkCollection(c)
}

// Append is one record batch followed by a reference. The batch comes first, so that the client
// adds the reference without moving it.
type Append struct {
	Target      *Collection
	Batch       record.Batch
	BatchLength int
	IsChecked   bool
	// Chunk is nil unless the command is part of an upload. batch then has no filter and no records.
	Chunk *shardproto.ChunkHeader
	// batchPrefix is the whole batch or its first chunk, and nil for a later chunk.
	batchPrefix []byte
}

// decodeWholeBatch returns an Append without its target.
func decodeWholeBatch(command *statemachine.Command) (Append, shardproto.EncodedReference, error) {
	batch, trailer, err := record.ReadBatch(command.Body)
	if err != nil {
		return Append{}, shardproto.EncodedReference{}, errcode.Errorf(errcode.InvalidArgument, "append: %v", err)
	}
	reader := wire.NewReader(trailer)
	reference := shardproto.ReadReference(&reader)
	if reader.Err() != nil || reader.Len() > 0 {
		return Append{}, reference, errcode.Errorf(
			errcode.InvalidArgument,
			"append: the %d bytes after the batch are not a reference",
			len(trailer),
		)
	}
	return Append{
		Batch:       batch,
		BatchLength: len(command.Body) - len(trailer),
		IsChecked:   command.Kind == shardproto.CommandAppendChecked,
		batchPrefix: command.Body[:len(command.Body)-len(trailer)],
	}, reference, nil
}

func (r *Registry) DecodeAppend(command *statemachine.Command) (decoded Append, err error) {
	var reference shardproto.EncodedReference
	if command.Kind == shardproto.CommandAppendChunk {
		decoded, reference, err = decodeChunk(command.Body)
	} else {
		decoded, reference, err = decodeWholeBatch(command)
	}
	if err != nil {
		return Append{}, err
	}
	batch := &decoded.Batch
	c, err := r.ResolveWritable(&reference)
	if err != nil {
		return Append{}, err
	}
	if c.Stored.Dimension != 0 && batch.Dimension != 0 && batch.Dimension != int(c.Stored.Dimension) {
		return Append{}, errcode.Errorf(
			errcode.InvalidArgument,
			"Collection expecting embedding with dimension of %d, got %d (dimension mismatch)",
			c.Stored.Dimension,
			batch.Dimension,
		)
	}
	decoded.Target = c
	return decoded, nil
}

// decodeChunk returns an Append without its target.
func decodeChunk(body []byte) (Append, shardproto.EncodedReference, error) {
	reader := wire.NewReader(body)
	reference := shardproto.ReadReference(&reader)
	decoded := Append{Chunk: &shardproto.ChunkHeader{UploadID: reader.ReadUint64()}}
	flags := reader.ReadUint8()
	decoded.IsChecked = flags&shardproto.ChunkIsChecked != 0
	decoded.Batch = record.Batch{
		Operation:   record.Operation(reader.ReadUint8()),
		RecordCount: int(reader.ReadUint32()),
		Dimension:   int(reader.ReadUint32()),
	}
	decoded.BatchLength = int(reader.ReadUint32())
	if flags&shardproto.ChunkHasExpiry != 0 {
		decoded.Batch.FirstExpiry = collection.ExpirySecond(reader.ReadUint32())
	}
	decoded.Chunk.Position = int(reader.ReadUint32())
	decoded.Chunk.Length = reader.Len()
	if decoded.Chunk.Position == 0 {
		decoded.batchPrefix = reader.PeekRemaining()
	}
	if reader.Err() != nil || reader.Len() == 0 || decoded.Chunk.Position+reader.Len() > decoded.BatchLength ||
		decoded.Batch.GetOffsetCount() == 0 {
		return Append{}, reference, errcode.Errorf(
			errcode.InvalidArgument,
			"append: malformed chunk command of %d bytes",
			len(body),
		)
	}
	return decoded, reference, nil
}

// IsFinal reports whether the command appends its batch.
func (a *Append) IsFinal() bool {
	return a.Chunk == nil || a.Chunk.Position+a.Chunk.Length == a.BatchLength
}

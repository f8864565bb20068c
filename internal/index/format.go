package index

import (
	"context"
	"io"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wire"
)

// MinIndexedRowCount is the row count below which vectors are searched as a Set, without an Index.
const MinIndexedRowCount = 4096

// BuildInput describes the vectors to index.
type BuildInput struct {
	Space     collection.Space
	Dimension int
	RowCount  int
	Fetch     FetchFunc
}

// Build writes a serialized index to output and returns its size.
func Build(_ context.Context, input BuildInput, output io.Writer) (int64, error) {
	size, err := output.Write(wire.CastToBytes([]uint32{0, uint32(input.Space), uint32(input.Dimension), uint32(input.RowCount)}))
	return int64(size), err
}

// Index is an immutable index.
type Index struct {
	space               collection.Space
	dimension, rowCount int
}

// Open returns the index serialized in data.
func Open(data []byte) (*Index, error) {
	header := wire.CastFromBytes[uint32](data)
	if len(data) != 16 || header[0] != 0 {
		return nil, errcode.Errorf(errcode.Corruption, "open index: invalid header in %d bytes", len(data))
	}
	return &Index{collection.Space(header[1]), int(header[2]), int(header[3])}, nil
}

// GetRowCount returns the number of rows.
func (x *Index) GetRowCount() int { return x.rowCount }

// GetDimension returns the vector dimension.
func (x *Index) GetDimension() int { return x.dimension }

// GetMemorySize returns the heap bytes used beside the serialized data.
func (x *Index) GetMemorySize() int64 { return 32 }

package table

import (
	"context"
	"encoding/binary"
	"math/bits"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// readBatchRowCount is the number of rows whose values a query locates at once.
const readBatchRowCount = 4096

type partRow struct {
	part *part
	row  uint32
}

// storedRow holds the values that a rowReader has read of one row.
type storedRow struct {
	// values is indexed by segment.Column. Its metadata lacks patches.
	values  [segment.ReadableColumnCount][]byte
	patches []record.Metadata
}

func (r *storedRow) getMetadata() record.PatchedMetadata {
	return record.PatchedMetadata{Base: r.values[segment.ColumnMetadata], Patches: r.patches}
}

func (r *storedRow) getInsertionOffset() collection.Offset {
	return collection.Offset(binary.LittleEndian.Uint64(r.values[segment.ColumnInsertionOffset]))
}

// getRecord copies patched metadata.
func (r *storedRow) getRecord() record.Record {
	merged := r.getBaseRecord()
	merged.Metadata = encodeMetadata(r.getMetadata())
	return merged
}

// getBaseRecord omits the patches of the metadata.
func (r *storedRow) getBaseRecord() record.Record {
	return record.Record{
		ID: r.values[segment.ColumnID], Vector: wire.CastFromBytes[float32](r.values[segment.ColumnVector]),
		Document: r.values[segment.ColumnDocument], URI: r.values[segment.ColumnURI],
		Metadata: r.values[segment.ColumnMetadata],
	}
}

// rowReader reads rows of any parts in a given order. It takes a value from its memtable, or from the segment that has
// it through a segment.Reader. The zero value is ready.
//
// The caller sets rows, calls locateRows, and then calls readNextRow or measureNextRow once for each of them.
type rowReader struct {
	rows    []partRow
	columns segment.Columns
	// requests holds the values of rows that are not in memory. Those before readEnd have been read.
	requests                      []segment.ValueRequest
	nextRow, nextRequest, readEnd int
	values                        segment.Reader
	current                       storedRow
}

// reset drops all references.
func (r *rowReader) reset() {
	r.rows, r.requests, r.current = resetSlice(r.rows), resetSlice(r.requests), storedRow{}
	r.values.Reset()
}

func (r *rowReader) setLocations(parts []part, locations []rowLocation) {
	r.rows = resetSlice(r.rows)
	for _, location := range locations {
		r.rows = append(r.rows, partRow{&parts[location.partIndex], location.row})
	}
}

// getFirstColumn returns the lowest of columns.
func getFirstColumn(columns segment.Columns) segment.Column {
	return segment.Column(bits.TrailingZeros8(uint8(columns)))
}

// collectRequests sets requests to the values of rows in columns that are not in memory.
func (r *rowReader) collectRequests(columns segment.Columns) {
	r.columns, r.requests, r.current = columns, resetSlice(r.requests), storedRow{}
	r.nextRow, r.nextRequest, r.readEnd = 0, 0, 0
	for _, row := range r.rows {
		fileColumns := row.part.selectFileColumns(row.row, columns)
		for remaining := fileColumns; remaining != 0; remaining &= remaining - 1 {
			column, source, sourceRow := getFirstColumn(remaining), row.part.segment, row.row
			if source == nil {
				value := row.part.memtable.findLargeValue(row.row, column)
				source, sourceRow = value.source, value.sourceRow
			}
			r.requests = append(r.requests, segment.ValueRequest{
				Segment: source.Indexed, Row: sourceRow, Column: column, IsContinuation: remaining != fileColumns,
			})
		}
	}
}

func (r *rowReader) locateRows(ctx context.Context, columns segment.Columns) error {
	r.collectRequests(columns)
	return r.values.LocateValues(ctx, r.requests)
}

// prefetchRows is segment.Reader.PrefetchValues for rows.
func (r *rowReader) prefetchRows(ctx context.Context, columns segment.Columns) error {
	r.collectRequests(columns)
	return r.values.PrefetchValues(ctx, r.requests)
}

// startNextRow sets the values of current that are in memory, and returns the requests of the others.
func (r *rowReader) startNextRow() []segment.ValueRequest {
	row := r.rows[r.nextRow]
	fileColumns := row.part.selectFileColumns(row.row, r.columns)
	for remaining := r.columns &^ fileColumns; remaining != 0; remaining &= remaining - 1 {
		column := getFirstColumn(remaining)
		r.current.values[column] = row.part.getValue(row.row, column)
	}
	if r.columns.HasColumn(segment.ColumnMetadata) {
		r.current.patches = row.part.getPatches(row.row)
	}
	requests := r.requests[r.nextRequest:][:bits.OnesCount8(uint8(fileColumns))]
	r.nextRow, r.nextRequest = r.nextRow+1, r.nextRequest+len(requests)
	return requests
}

// readNextRow returns a row that is valid until the next call.
func (r *rowReader) readNextRow(ctx context.Context) (*storedRow, error) {
	requests := r.startNextRow()
	if r.nextRequest > r.readEnd {
		readCount, err := r.values.ReadValues(ctx, r.requests[r.readEnd:])
		if err != nil {
			return nil, err
		}
		r.readEnd += readCount
	}
	for index := range requests {
		// A request that kept its value would keep a replaced window in memory.
		r.current.values[requests[index].Column], requests[index].Value = requests[index].Value, nil
	}
	return &r.current, nil
}

// measureNextRow returns the encoded size of the next record without reading its values from a file. If those include
// patched metadata, it omits that field, and lacksMetadata is true.
func (r *rowReader) measureNextRow() (sizeBytes int, lacksMetadata bool) {
	row := r.rows[r.nextRow]
	requests := r.startNextRow()
	memoryColumns := r.columns & segment.AllColumns
	for index := range requests {
		column := requests[index].Column
		memoryColumns &^= column.GetMask()
		if column == segment.ColumnMetadata && r.current.patches != nil {
			lacksMetadata = true
		} else if column != segment.ColumnInsertionOffset {
			sizeBytes += record.GetFieldSize(requests[index].GetSize())
		}
	}
	for ; memoryColumns != 0; memoryColumns &= memoryColumns - 1 {
		column := getFirstColumn(memoryColumns)
		if value := r.current.values[column]; column == segment.ColumnMetadata && r.current.patches != nil {
			sizeBytes += record.GetFieldSize(row.part.memtable.measureMetadata(row.row))
		} else if value != nil {
			// The cache misses of all rows overlap here, and would be serial when they are read.
			vector.Prefetch(value[:min(len(value), maxPrefetchedValueBytes)])
			sizeBytes += record.GetFieldSize(len(value))
		}
	}
	return record.HeaderSize + sizeBytes, lacksMetadata
}

const maxPrefetchedValueBytes = 512

// visitRows passes the index and the values of each of locations to visit, which must not retain them.
func (r *rowReader) visitRows(
	ctx context.Context, parts []part, locations []rowLocation, columns segment.Columns,
	visit func(int, *storedRow) error,
) error {
	for index := range locations {
		if index%readBatchRowCount == 0 {
			r.setLocations(parts, locations[index:min(index+readBatchRowCount, len(locations))])
			if err := r.locateRows(ctx, columns); err != nil {
				return err
			}
		}
		stored, err := r.readNextRow(ctx)
		if err != nil {
			return err
		}
		if err := visit(index, stored); err != nil {
			return err
		}
	}
	return nil
}

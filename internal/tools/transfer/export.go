package transfer

import (
	"context"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/gateway/payload"
)

// pagesPerRowGroup makes a row group about 64 MiB, which the writer holds in memory.
const pagesPerRowGroup = 64 << 20 / maxMergedBytes

// parquetRow stores the metadata as JSON text, because the types of a key can differ between records.
type parquetRow struct {
	ID        string    `parquet:"id,snappy"`
	Embedding []float32 `parquet:"embedding,list"`
	Document  *string   `parquet:"document,optional,snappy"`
	URI       *string   `parquet:"uri,optional,snappy"`
	Metadata  *string   `parquet:"metadata,optional,snappy"`
}

// Export writes every record. progress may be nil.
func (s *Snapshot) Export(ctx context.Context, output io.Writer, format Format, progress Progress) error {
	if format == FormatJSONLines {
		spaceField := formatSpaceField(s.Space)
		if s.RowCount == 0 && spaceField != "" {
			_, err := io.WriteString(output, "{"+spaceField+"}\n")
			return err
		}
		return exportPages(ctx, s, progress, func(rows []table.Row) []byte { return encodeLines(rows, spaceField) }, func(text []byte) error {
			_, err := output.Write(text)
			return err
		})
	}
	options := []parquet.WriterOption{parquet.KeyValueMetadata(spaceKey, spaceNames[s.Space]), parquet.WriteBufferSize(1 << 20)}
	// Statistics hold whole values, and pyarrow refuses a page header above 16 MiB.
	for _, name := range []string{"document", "uri", "metadata"} {
		options = append(options, parquet.SkipPageStatistics(name), parquet.SkipPageBounds(name))
	}
	writer := parquet.NewGenericWriter[parquetRow](output, options...)
	pageCount := 0
	if err := exportPages(ctx, s, progress, convertToParquet, func(rows []parquetRow) error {
		_, err := writer.Write(rows)
		if pageCount++; err == nil && pageCount%pagesPerRowGroup == 0 {
			err = writer.Flush()
		}
		return err
	}); err != nil {
		return err
	}
	return writer.Close()
}

func exportPages[Page any](ctx context.Context, s *Snapshot, progress Progress, encode func([]table.Row) Page, write func(Page) error) error {
	type encodedPage struct {
		page     Page
		rowCount int
	}
	var rowCount int64
	return convertInOrder(ctx, s.readPages, func(rows []table.Row) encodedPage { return encodedPage{encode(rows), len(rows)} }, func(encoded encodedPage) error {
		if rowCount += int64(encoded.rowCount); progress != nil {
			progress(rowCount, rowCount, s.RowCount)
		}
		return write(encoded.page)
	})
}

func encodeLines(rows []table.Row, spaceField string) (text []byte) {
	const lineEnd = "}\n"
	for index := range rows {
		if text = payload.AppendLine(text, &rows[index].Record); spaceField != "" {
			text = append(append(append(text[:len(text)-len(lineEnd)], ','), spaceField...), lineEnd...)
		}
		if index == 0 {
			text = append(make([]byte, 0, min(len(text)*len(rows)*9/8, 4*maxMergedBytes)), text...)
		}
	}
	return text
}

func convertToParquet(rows []table.Row) []parquetRow {
	convertText := func(text []byte) *string {
		if text == nil {
			return nil
		}
		return new(string(text))
	}
	converted := make([]parquetRow, len(rows))
	for index, row := range rows {
		converted[index] = parquetRow{ID: string(row.ID), Embedding: row.Vector, Document: convertText(row.Document), URI: convertText(row.URI)}
		if len(row.Metadata) > 0 {
			converted[index].Metadata = convertText(payload.AppendMetadata(nil, row.Metadata))
		}
	}
	return converted
}

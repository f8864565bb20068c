package transfer

import (
	"context"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/gateway/payload"
)

// pagesPerRowGroup makes a row group about 64 MiB, which the writer holds in memory.
const pagesPerRowGroup = 64 << 20 / maxMergedBytes

// lineEnd ends a record of JSON Lines.
const lineEnd = "}\n"

// parquetRow stores the metadata as JSON text, because the types of a key can differ between records.
type parquetRow struct {
	ID        string    `parquet:"id,snappy"`
	Embedding []float32 `parquet:"embedding,list"`
	Document  *string   `parquet:"document,optional,snappy"`
	URI       *string   `parquet:"uri,optional,snappy"`
	Metadata  *string   `parquet:"metadata,optional,snappy"`
	Space     string    `parquet:"logvec.space,dict"`
	Settings  *string   `parquet:"logvec.settings,optional,dict"`
}

// rowPage is consecutive rows of an export.
type rowPage struct {
	rows    []table.Row
	isFirst bool
}

// Export writes every record. progress may be nil.
func (s *Snapshot) Export(ctx context.Context, output io.Writer, format Format, progress Progress) error {
	if format == FormatJSONLines {
		return s.exportLines(ctx, output, progress)
	}
	options := []parquet.WriterOption{parquet.KeyValueMetadata(spaceKey, spaceNames[s.Space]), parquet.WriteBufferSize(1 << 20)}
	if s.SettingsText != "" {
		options = append(options, parquet.KeyValueMetadata(settingsKey, s.SettingsText))
	}
	// Statistics hold whole values, and pyarrow refuses a page header above 16 MiB.
	for _, name := range []string{"document", "uri", "metadata", settingsKey} {
		options = append(options, parquet.SkipPageStatistics(name), parquet.SkipPageBounds(name))
	}
	writer := parquet.NewGenericWriter[parquetRow](output, options...)
	pageCount := 0
	if err := exportPages(ctx, s, progress, s.convertToParquet, func(rows []parquetRow) error {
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

// exportLines withholds each page's last lineEnd until more is known, so that the output of an export that fails or is
// killed is not a valid file of fewer records.
func (s *Snapshot) exportLines(ctx context.Context, output io.Writer, progress Progress) error {
	if fields := s.formatCollectionFields(true); s.RowCount == 0 && len(fields) > 0 {
		_, err := fmt.Fprintf(output, "{%s}\n", fields[1:])
		return err
	}
	hasLine := false
	err := exportPages(ctx, s, progress, s.encodeLines, func(text []byte) error {
		hasLine = hasLine || len(text) > 0
		_, err := output.Write(text)
		return err
	})
	if err == nil && hasLine {
		_, err = io.WriteString(output, lineEnd)
	}
	return err
}

func exportPages[Page any](
	ctx context.Context, s *Snapshot, progress Progress, encode func(rowPage) Page, write func(Page) error,
) error {
	type encodedPage struct {
		page     Page
		rowCount int
	}
	var rowCount int64
	readPages := func(ctx context.Context, emit func(rowPage) error) error {
		pageCount := 0
		return s.ReadPages(ctx, func(rows []table.Row) error {
			pageCount++
			return emit(rowPage{rows, pageCount == 1})
		})
	}
	encodePage := func(page rowPage) encodedPage {
		for index := range page.rows {
			page.rows[index].Metadata = payload.EscapeMetadata(page.rows[index].Metadata)
		}
		return encodedPage{encode(page), len(page.rows)}
	}
	return convertInOrder(ctx, readPages, encodePage, func(encoded encodedPage) error {
		if rowCount += int64(encoded.rowCount); progress != nil {
			progress(rowCount, rowCount, s.RowCount)
		}
		return write(encoded.page)
	})
}

// encodeLines starts with the lineEnd of the previous page, and omits its own.
func (s *Snapshot) encodeLines(page rowPage) (text []byte) {
	rows, fields := page.rows, s.formatCollectionFields(page.isFirst)
	for index := range rows {
		if index > 0 || !page.isFirst {
			text = append(text, lineEnd...)
		}
		text = payload.AppendLine(text, &rows[index].Record)
		text = append(text[:len(text)-len(lineEnd)], fields...)
		if index == 0 {
			fields = s.formatCollectionFields(false)
			text = append(make([]byte, 0, min(len(text)*len(rows)*9/8, 4*maxMergedBytes)), text...)
		}
	}
	return text
}

func (s *Snapshot) convertToParquet(page rowPage) []parquetRow {
	convertText := func(text []byte) *string {
		if text == nil {
			return nil
		}
		return new(string(text))
	}
	converted := make([]parquetRow, len(page.rows))
	for index, row := range page.rows {
		converted[index] = parquetRow{ID: string(row.ID), Embedding: row.Vector, Document: convertText(row.Document), URI: convertText(row.URI)}
		converted[index].Space = spaceNames[s.Space]
		if settings := s.getRecordSettings(page.isFirst && index == 0); settings != "" {
			converted[index].Settings = new(settings)
		}
		if len(row.Metadata) > 0 {
			converted[index].Metadata = convertText(payload.AppendMetadata(nil, row.Metadata))
		}
	}
	return converted
}

package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/nerola/logvec/internal/gateway/payload"
)

type csvReader struct {
	*lineReader
	separator []byte
}

// OpenCSV reads values with a header. They are separated by commas, or else by the header's tabs or semicolons. size is
// -1 if unknown.
func OpenCSV(input io.Reader, size int64, options *ImportOptions) (*Source, error) {
	const maxHeaderBytes = 4096
	reader := csvReader{newLineReader(input, size), []byte(",")}
	prefix, _ := reader.text.Peek(maxHeaderBytes) // The next read reports an error.
	headerText, _, _ := bytes.Cut(bytes.TrimLeft(prefix, " \r\n"), []byte("\n"))
	if index := bytes.IndexAny(headerText, "\t;"); index >= 0 && !bytes.Contains(headerText, reader.separator) {
		reader.separator = []byte{headerText[index]}
	}
	header, err := reader.readCSVCells()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file has no header")
	} else if err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	columns := make([]textColumn, len(header))
	for index, name := range header {
		if index > 0 || len(name) > 0 { // pandas writes its index first, without a name.
			columns[index] = textColumn{string(name), appendUntypedCell}
		}
	}
	return openTextColumns(reader.lineReader, columns, options, reader.readCSVCells)
}

// readCSVCells returns the next row that is not blank. A cell that is empty without quotes is nil. Package encoding/csv
// cannot tell those apart, and drops the carriage returns inside a quoted document.
func (r csvReader) readCSVCells() (cells [][]byte, err error) {
	var rest []byte
	for len(bytes.TrimSpace(rest)) == 0 {
		if rest, err = r.appendRawLine(nil); err != nil {
			return nil, err
		}
	}
	for hasMore := true; hasMore; {
		var quoted, cell []byte
		if bytes.HasPrefix(rest, []byte(`"`)) {
			if quoted, rest, err = r.readQuotedCell(rest[1:]); err != nil {
				return nil, err
			}
		}
		if cell, rest, hasMore = bytes.Cut(rest, r.separator); !hasMore {
			cell = bytes.TrimRight(cell, "\r\n")
		}
		if len(cell) == 0 {
			cell = quoted
		} else if quoted != nil {
			return nil, fmt.Errorf("expected %q after the quoted value %.40q, got %.20q", r.separator, quoted, cell)
		}
		cells = append(cells, cell)
	}
	return cells, nil
}

// readQuotedCell takes the text after an opening quote, and returns a cell that is not nil, and the text after it.
func (r csvReader) readQuotedCell(text []byte) (cell, rest []byte, err error) {
	for cell = []byte{}; len(cell) <= payload.MaxBodyBytes; {
		part, rest, hasQuote := bytes.Cut(text, []byte(`"`))
		switch cell = append(cell, part...); {
		case bytes.HasPrefix(rest, []byte(`"`)):
			cell, text = append(cell, '"'), rest[1:]
		case hasQuote:
			return cell, rest, nil
		default:
			if text, err = r.appendRawLine(nil); errors.Is(err, io.EOF) {
				return nil, nil, fmt.Errorf("the file ends inside the quoted value %.40q", cell)
			} else if err != nil {
				return nil, nil, err
			}
		}
	}
	return nil, nil, fmt.Errorf("the quoted value %.40q exceeds the limit of %d bytes", cell, payload.MaxBodyBytes)
}

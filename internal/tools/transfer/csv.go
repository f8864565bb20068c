package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"

	"github.com/nerola/logvec/internal/gateway/payload"
)

type csvReader struct {
	*lineReader
	separator []byte
	// hasPadding is set if a space follows each separator of the header. It is then no part of any value.
	hasPadding bool
}

var (
	// csvPreamble matches what precedes the header: blank lines, Excel's sep=; with its separator, and PowerShell's #TYPE.
	csvPreamble = regexp.MustCompile(`^(?:(?: *|"?sep=(.)"?[,;\t]*|#TYPE [^\r\n]*)[\r\n]+)*`)
	// csvHeader matches the header's text, and its line breaks.
	csvHeader = regexp.MustCompile(`^((?:(?:^|[,;\t|] ?)"(?:[^"]|"")*"|[^\r\n])*)([\r\n]*)`)
	// decimalCommaCell matches a number as a spreadsheet writes it in a locale that separates values by semicolons.
	decimalCommaCell = regexp.MustCompile(`(?i)^\s*[-+]?\d[\d.]*,\d+(e[-+]?\d+)?\s*$`)
)

// OpenCSV reads values with a header, which determines the separator and the line terminator. size is -1 if unknown.
func OpenCSV(input io.Reader, size int64, options *ImportOptions) (*Source, error) {
	reader := csvReader{lineReader: newLineReader(input, size)}
	prefix, _ := reader.text.Peek(reader.text.Size()) // The next read reports an error.
	preamble := csvPreamble.FindSubmatch(prefix)
	headerMatch := csvHeader.FindSubmatch(prefix[len(preamble[0]):])
	if len(preamble[0])+len(headerMatch[1]) == reader.text.Size() {
		return nil, fmt.Errorf("the header exceeds the limit of %d bytes", reader.text.Size())
	}
	if len(headerMatch[2]) > 0 && !bytes.ContainsRune(headerMatch[2], '\n') {
		reader.terminator = '\r'
	}
	if reader.separator = bytes.Clone(preamble[1]); reader.separator == nil {
		reader.separator = selectSeparator(headerMatch[1], options.Fields[0])
	}
	separatorCount := bytes.Count(headerMatch[1], reader.separator)
	reader.hasPadding = separatorCount > 0 && separatorCount == bytes.Count(headerMatch[1], append(slices.Clip(reader.separator), ' '))
	_, _ = reader.text.Discard(len(preamble[0])) // It is buffered.
	header, err := reader.readCSVCells()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the file has no header")
	} else if err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	columns := make([]textColumn, len(header))
	for index, name := range header {
		if name = bytes.TrimSpace(name); len(name) > 0 {
			columns[index] = textColumn{name: string(name), encode: reader.appendUntypedCell}
		} else if index == 0 { // pandas writes its index first, without a name.
			columns[index] = textColumn{name: unnamedIndexField, encode: createIndexEncoder(options), isIndex: true}
		} else if options.OtherFields != IgnoreOtherFields {
			columns[index].encode = func(destination, cell []byte) ([]byte, error) {
				return destination, fmt.Errorf("column %d has the value %.40q, but no name in the header", index+1, cell)
			}
		}
	}
	return openTextColumns(reader.lineReader, columns, options, reader.readCSVCells)
}

// createIndexEncoder skips an unnamed index whose first value is an integer, and keeps any other as strings.
func createIndexEncoder(options *ImportOptions) cellEncoder {
	var rowIndex int64
	var isSkipped, isReported bool
	return func(destination, cell []byte) ([]byte, error) {
		number, err := strconv.ParseInt(string(cell), 10, 64)
		if rowIndex == 0 {
			isSkipped = err == nil
		}
		if rowIndex++; !isReported && (!isSkipped || number != rowIndex-1) {
			isReported = true
			reportUnnamedIndex(options, unnamedIndexField, isSkipped)
		}
		if !isSkipped {
			return appendStringCell(destination, cell)
		} else if err != nil {
			return destination, fmt.Errorf("the unnamed index has %.40q after integers; set --column-types %s=string", cell, unnamedIndexField)
		}
		return append(destination, "null"...), nil
	}
}

// selectSeparator returns the comma, tab, semicolon or vertical bar that delimits the column idName, or else the first that header has.
func selectSeparator(header []byte, idName string) []byte {
	separators := slices.DeleteFunc([][]byte{{','}, {'\t'}, {';'}, {'|'}}, func(separator []byte) bool { return !bytes.Contains(header, separator) })
	index := slices.IndexFunc(separators, func(separator []byte) bool {
		return slices.ContainsFunc(bytes.Split(header, separator), func(name []byte) bool { return bytes.EqualFold(bytes.Trim(name, `" `), []byte(idName)) })
	})
	return append(separators, []byte{','})[max(index, 0)]
}

func (r csvReader) appendUntypedCell(destination, cell []byte) ([]byte, error) {
	if r.separator[0] != ',' && decimalCommaCell.Match(cell) {
		return destination, fmt.Errorf("the type of %.40q is ambiguous; write numbers with a decimal point, or set --column-types COLUMN=string", cell)
	}
	return appendUntypedCell(destination, cell)
}

// readCSVCells returns the next row that has a value. A spreadsheet writes an empty row as its separators.
func (r csvReader) readCSVCells() ([][]byte, error) {
	for {
		cells, err := r.readRow()
		if err != nil || slices.ContainsFunc(cells, func(cell []byte) bool { return len(bytes.TrimSpace(cell)) > 0 }) {
			return cells, err
		}
	}
}

// readRow returns nil for a cell that is empty without quotes. Package encoding/csv cannot tell it from "", and drops the
// carriage returns inside a quoted document.
func (r csvReader) readRow() (cells [][]byte, _ error) {
	rest, err := r.appendRawLine(nil)
	if err != nil {
		return nil, err
	}
	if r.terminator == '\r' {
		rest = bytes.TrimPrefix(rest, []byte("\n")) // The previous row has ended with CRLF.
	}
	for hasMore := true; hasMore; {
		var quoted, cell []byte
		if r.hasPadding && len(cells) > 0 {
			rest = bytes.TrimPrefix(rest, []byte(" "))
		}
		if bytes.HasPrefix(rest, []byte(`"`)) {
			if quoted, rest, err = r.readQuotedCell(rest[1:]); err != nil {
				return nil, err
			}
		}
		if cell, rest, hasMore = bytes.Cut(rest, r.separator); !hasMore {
			cell = bytes.TrimRight(cell, "\r\n")
		}
		if len(cell) == 0 || quoted != nil && len(bytes.TrimSpace(cell)) == 0 {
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

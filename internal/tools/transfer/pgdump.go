package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/gateway/payload"
)

var (
	copyLine     = regexp.MustCompile(`(?s)^COPY (` + qualifiedNamePattern + `) +(?:\((.*)\) )?FROM (stdin|'.*');$`)
	encodingLine = regexp.MustCompile(`^SET client_encoding = '(.*)';$`)
	// copyEscapes has the sequences that COPY TO writes.
	copyEscapes = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")
)

// Whole lines of a dump.
const (
	endOfCopy         = `\.`
	dumpHeader        = "-- PostgreSQL database dump"
	dumpTrailer       = "-- PostgreSQL database dump complete"
	clusterDumpHeader = "-- PostgreSQL database cluster dump"
)

// utf8Encodings are read as UTF-8. SQL_ASCII declares no encoding, so its text is only validated.
var utf8Encodings = []string{"UTF8", "SQL_ASCII"}

// archiveFormatsByPrefix has the formats that pg_restore converts. A tar archive starts with the name of its first member.
var archiveFormatsByPrefix = map[string]string{"PGDMP": "custom", "toc.dat\x00": "tar"}

var (
	errTruncatedCopy  = errors.New(`the dump ends before the line \. of its COPY`)
	errMissingTrailer = fmt.Errorf("the dump ends before the line %q, so it is truncated or has lost its comments", dumpTrailer)
	errPartitioned    = errors.New("the table is partitioned; create the dump with its partitions and --load-via-partition-root")
)

// copyStatement is the line that precedes the rows of a table.
type copyStatement struct {
	tableName, columnList string
	// origin is stdin, or the quoted path of a file.
	origin string
}

// dumpReader reads the rows of one table. It returns io.EOF only at the end of a complete dump, in which no other
// table has matched options.
type dumpReader struct {
	*lineReader
	options *ImportOptions
	schema  dumpSchema
	// tableName is empty until the first COPY, which follows every CREATE TABLE. columnList is that of the table's first COPY.
	tableName, columnList string
	// isComplete is set by dumpTrailer, and reset by what continues the dump.
	isComplete bool
	hasRow     bool
	// openQuote is the delimiter of the literal in which the last line of SQL ended, or empty.
	openQuote string
	// descendantName names a table with rows that inherits from the table, or is empty.
	descendantName string
}

// OpenPostgresDump reads one table from the plain format of pg_dump. size is -1 if unknown.
func OpenPostgresDump(input io.Reader, size int64, options *ImportOptions) (*Source, error) {
	r := &dumpReader{lineReader: newLineReader(input, size), options: options}
	r.schema = dumpSchema{tables: map[string]*dumpTable{}, compositeTypes: map[string]*dumpTable{}, baseTypesByDomain: map[string]string{}}
	for expected, formatName := range archiveFormatsByPrefix {
		if prefix, _ := r.text.Peek(len(expected)); string(prefix) == expected {
			return nil, fmt.Errorf("the dump has the %s format; use pg_restore -f - FILE | logvec import - --format pgdump", formatName)
		}
	}
	var err error
	r.columnList, err = r.findTableCopy()
	table := r.schema.tables[r.tableName]
	switch {
	case table != nil && table.isPartitioned && errors.Is(err, io.EOF):
		return nil, errPartitioned
	case errors.Is(err, io.EOF):
		return nil, errors.New("the dump has no COPY for the table; create it without --inserts and --schema-only")
	case errors.Is(err, errMissingTrailer):
		return nil, errors.New("the dump has no COPY for the table and no closing comment, so it is truncated, compressed or not pg_dump's plain output")
	case err != nil:
		return nil, err
	}
	columns, err := table.createColumns(r.columnList, options.Fields[1])
	if err != nil {
		return nil, err
	}
	source, err := openTextColumns(r.lineReader, columns, options, r.readCopyCells)
	if err == nil {
		source.GeneratedColumns = table.generatedColumns
	}
	return source, err
}

// readShortLine returns the next row without its line break, valid until the next read. It skips the rows that exceed
// the buffer, which other tables may have at any length.
func (r *dumpReader) readShortLine() ([]byte, error) {
	for isLong := false; ; {
		line, err := r.text.ReadSlice('\n')
		if err != nil && !errors.Is(err, bufio.ErrBufferFull) && (len(line) == 0 || !errors.Is(err, io.EOF)) {
			return nil, err
		}
		isContinuation := isLong
		if isLong = errors.Is(err, bufio.ErrBufferFull); !isLong && !isContinuation {
			return bytes.TrimRight(line, "\r\n"), nil
		}
	}
}

// readStatementLine returns the next line that does not start inside a literal, such as a comment or a function's body.
// A line break in a quoted identifier does not end it.
func (r *dumpReader) readStatementLine() (string, error) {
	for {
		isQuoted := r.openQuote != ""
		text, err := r.appendRawLine(nil)
		r.openQuote = findOpenQuote(string(text), r.openQuote)
		for err == nil && r.openQuote == `"` && len(text) <= payload.MaxBodyBytes {
			lineStart := len(text)
			text, err = r.appendRawLine(text)
			r.openQuote = findOpenQuote(string(text[lineStart:]), r.openQuote)
		}
		if err != nil || !isQuoted {
			return string(bytes.TrimRight(text, "\r\n")), err
		}
	}
}

// readCopyStatement reads through the next COPY line of any table.
func (r *dumpReader) readCopyStatement() (copyStatement, error) {
	for {
		line, err := r.readStatementLine()
		if errors.Is(err, io.EOF) && !r.isComplete {
			return copyStatement{}, errMissingTrailer
		} else if err != nil {
			return copyStatement{}, err
		}
		if match := copyLine.FindStringSubmatch(line); match != nil {
			r.isComplete = false
			return copyStatement{tableName: match[1], columnList: match[2], origin: match[3]}, nil
		}
		if err := r.processStatementLine(line); err != nil {
			return copyStatement{}, err
		}
	}
}

func (r *dumpReader) processStatementLine(line string) error {
	if match := encodingLine.FindStringSubmatch(line); match != nil && !slices.Contains(utf8Encodings, match[1]) {
		return fmt.Errorf("the dump has client_encoding=%.40q, expected UTF8; create it with pg_dump --encoding=UTF8", match[1])
	}
	switch {
	case line == clusterDumpHeader:
		return errors.New("the dump is from pg_dumpall, and can have the table in several databases; use pg_dump with one database")
	case line == dumpHeader || line == dumpTrailer:
		r.isComplete = line == dumpTrailer
	case r.tableName == "":
		r.schema.addLine(line)
	case createTableLine.MatchString(line):
		return fmt.Errorf("%.80q follows the rows of %s, so the input has several dumps; import each by itself", line, r.tableName)
	}
	return nil
}

// findTableCopy reads through the table's next COPY line.
func (r *dumpReader) findTableCopy() (columnList string, _ error) {
	for {
		statement, err := r.readCopyStatement()
		if err == nil && r.tableName == "" {
			r.tableName, err = r.schema.selectTable(r.options)
		}
		switch {
		case err != nil:
			return "", err
		case statement.origin != "stdin":
			return "", fmt.Errorf("the rows of %s are in the file %.80s; pass the whole archive through pg_restore -f -", statement.tableName, statement.origin)
		case statement.tableName == r.tableName:
			return statement.columnList, nil
		}
		if err := r.skipOtherTable(statement); err != nil {
			return "", err
		}
	}
}

// skipOtherTable reads through the rows of statement, unless they may belong to the import.
func (r *dumpReader) skipOtherTable(statement copyStatement) error {
	table := r.schema.tables[r.tableName]
	isDescendant := r.schema.tables[statement.tableName].isDescendantOf(table)
	switch {
	case isDescendant && table.isPartitioned:
		return fmt.Errorf("%s has its own COPY: %w", statement.tableName, errPartitioned)
	case r.options.matchesTable(statement.tableName, listColumnNames(statement.columnList)):
		return fmt.Errorf("set --table to one of %.80q", []string{r.tableName, statement.tableName})
	}
	for {
		line, err := r.readShortLine()
		if errors.Is(err, io.EOF) {
			return errTruncatedCopy
		} else if err != nil || string(line) == endOfCopy {
			return err
		} else if isDescendant {
			r.descendantName = statement.tableName
		}
	}
}

// openNextCopy follows the end of a COPY. A partitioned table has several.
func (r *dumpReader) openNextCopy() error {
	switch columnList, err := r.findTableCopy(); {
	case errors.Is(err, io.EOF) && !r.hasRow && r.descendantName != "":
		return fmt.Errorf("%s has no rows of its own; set --table to each table that inherits from it, such as %s, or export its rows as CSV",
			r.tableName, r.descendantName)
	case err == nil && columnList != r.columnList:
		return fmt.Errorf("a partition has the columns %.200q, expected %.200q; import each partition from a dump without --load-via-partition-root",
			columnList, r.columnList)
	default:
		return err
	}
}

// readCopyCells returns the next row of COPY's text format.
func (r *dumpReader) readCopyCells() ([][]byte, error) {
	rawLine, err := r.appendRawLine(nil)
	for err == nil && string(bytes.TrimRight(rawLine, "\r\n")) == endOfCopy {
		if err := r.openNextCopy(); err != nil {
			return nil, err
		}
		rawLine, err = r.appendRawLine(nil)
	}
	line := bytes.TrimRight(rawLine, "\r\n")
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case !bytes.HasSuffix(rawLine, []byte("\n")):
		return nil, errTruncatedCopy
	}
	r.hasRow = true
	cells := bytes.Split(line, []byte("\t"))
	for index, cell := range cells {
		if string(cell) == `\N` {
			cells[index] = nil
		} else if bytes.ContainsRune(cell, '\\') {
			cells[index] = []byte(copyEscapes.Replace(string(cell)))
		}
	}
	return cells, nil
}

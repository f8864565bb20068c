package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// These match the lines that pg_dump writes, which are not SQL in general.
const identifierPattern = `(?:"(?:[^"]|"")+"|[^\s",()]+)`

var (
	createTableLine = regexp.MustCompile(`^CREATE (?:UNLOGGED )?TABLE (.+) \($`)
	columnLine      = regexp.MustCompile(`^    (` + identifierPattern + `) (.+?)(?: (?:DEFAULT|NOT NULL|COLLATE|GENERATED|CONSTRAINT)\b.*)?,?$`)
	copyLine        = regexp.MustCompile(`^COPY ((?:"[^"]*"|[^" ])+) +(?:\((.*)\) )?FROM stdin;$`)
	encodingLine    = regexp.MustCompile(`^SET client_encoding = '(.*)';$`)
	identifier      = regexp.MustCompile(identifierPattern)
	arrayElement    = regexp.MustCompile(`(?s)^(?:"((?:[^"\\]|\\.)*)"|([^,"{}]+))[,}]`)
	escapedByte     = regexp.MustCompile(`(?s)\\(.)`)
	// copyEscapes has the sequences that COPY TO writes.
	copyEscapes = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")
)

const endOfCopy = `\.`

// utf8Encodings are read as UTF-8. SQL_ASCII declares no encoding, so its text is only validated.
var utf8Encodings = []string{"UTF8", "SQL_ASCII"}

var errTruncatedDump = errors.New(`the dump ends before the line \. of its COPY`)

// columnTypes maps a table's column names to their SQL types.
type columnTypes map[string]string

// dumpTable is a table of a dump.
type dumpTable struct {
	types columnTypes
	// isPartitioned is set if the table has one COPY per partition, or none.
	isPartitioned bool
}

// OpenPostgresDump reads one table from the plain format of pg_dump. size is -1 if unknown.
func OpenPostgresDump(input io.Reader, size int64, options *ImportOptions) (*Source, error) {
	lines := newLineReader(input, size)
	if prefix, _ := lines.text.Peek(len("PGDMP")); string(prefix) == "PGDMP" {
		return nil, errors.New("the dump has the custom format; use pg_restore -f - FILE | logvec import - --format pgdump")
	}
	tables, header, err := lines.readDumpSchema()
	if err != nil {
		return nil, explainMissingCopy(err, false)
	}
	name, err := selectTable(tables, options)
	if err != nil {
		return nil, err
	}
	reader := copyReader{lineReader: lines, tableName: name, isPartitioned: tables[name].isPartitioned, columnList: string(header[2])}
	if string(header[1]) != name {
		if reader.columnList, err = reader.findCopy(true); err != nil {
			return nil, explainMissingCopy(err, reader.isPartitioned)
		}
	}
	return openTextColumns(lines, tables[name].types.createColumns(reader.columnList), options, reader.readCopyCells)
}

// explainMissingCopy replaces io.EOF.
func explainMissingCopy(err error, isPartitioned bool) error {
	switch {
	case !errors.Is(err, io.EOF):
		return err
	case isPartitioned:
		return errors.New("the table is partitioned; create the dump with its partitions and --load-via-partition-root")
	}
	return errors.New("the dump has no COPY for the table; create it without --inserts and --schema-only")
}

// readDumpSchema reads through the first COPY line, which follows every CREATE TABLE. header is its match of copyLine.
func (r *lineReader) readDumpSchema() (tables map[string]*dumpTable, header [][]byte, _ error) {
	tables = map[string]*dumpTable{}
	var lastTable *dumpTable
	for isInColumnList := false; header == nil; {
		line, err := r.appendLine(nil)
		if err != nil {
			return nil, nil, err
		}
		if match := createTableLine.FindSubmatch(line); match != nil {
			lastTable, isInColumnList = &dumpTable{types: columnTypes{}}, true
			tables[string(match[1])] = lastTable
		} else if match := columnLine.FindSubmatch(line); match != nil && isInColumnList {
			lastTable.types[unquoteIdentifier(string(match[1]))] = string(match[2])
		} else if match := encodingLine.FindSubmatch(line); match != nil && !slices.Contains(utf8Encodings, string(match[1])) {
			return nil, nil, fmt.Errorf("the dump has client_encoding=%.40q, expected UTF8; create it with pg_dump --encoding=UTF8", match[1])
		} else if bytes.HasPrefix(line, []byte(")")) {
			isInColumnList = false
		} else if bytes.HasPrefix(line, []byte("PARTITION BY ")) && lastTable != nil {
			lastTable.isPartitioned = true
		} else {
			header = copyLine.FindSubmatch(line)
		}
	}
	return tables, header, nil
}

func unquoteIdentifier(name string) string {
	if len(name) > 2 && name[0] == '"' {
		return strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
	}
	return name
}

// selectTable returns options.Table, or else the only table with the column of the embeddings.
func selectTable(tables map[string]*dumpTable, options *ImportOptions) (string, error) {
	allNames := slices.Sorted(maps.Keys(tables))
	names := slices.DeleteFunc(slices.Clone(allNames), func(name string) bool {
		if options.Table == "" {
			return tables[name].types[options.Fields[1]] == "" && len(tables) > 1
		}
		_, unqualified, _ := strings.Cut(name, ".")
		return options.Table != name && options.Table != unquoteIdentifier(unqualified)
	})
	switch {
	case len(names) == 1:
		return names[0], nil
	case len(tables) == 0:
		return "", errors.New("the dump has no CREATE TABLE, which gives the columns' types; create it without --data-only")
	case len(names) == 0:
		names = allNames
	}
	return "", fmt.Errorf("set --table to one of %.80q", names[:min(len(names), maxListedFieldCount)])
}

// createColumns takes the column list of a COPY.
func (t columnTypes) createColumns(list string) (columns []textColumn) {
	for _, quotedName := range identifier.FindAllString(list, -1) {
		name := unquoteIdentifier(quotedName)
		columns = append(columns, textColumn{name, selectPostgresEncoder(t[name])})
	}
	return columns
}

func selectPostgresEncoder(sqlType string) cellEncoder {
	if elementType, isArray := strings.CutSuffix(sqlType, "[]"); isArray {
		return createArrayEncoder(selectPostgresEncoder(elementType))
	}
	switch name, _, _ := strings.Cut(sqlType, "("); name {
	case "": // The column is inherited from another table.
		return appendUntypedCell
	case "smallint", "integer", "bigint":
		return appendIntegerCell
	case "real", "double precision":
		return appendFloatCell
	case "numeric":
		return appendDecimalCell
	case "boolean":
		return appendBooleanCell
	case "json", "jsonb":
		return appendJSONCell
	}
	return appendStringCell
}

func createArrayEncoder(encodeElement cellEncoder) cellEncoder {
	return func(destination, cell []byte) (_ []byte, err error) {
		if string(cell) == "{}" {
			return append(destination, "null"...), nil
		}
		rest, isArray := bytes.CutPrefix(cell, []byte("{"))
		for separator := byte('['); separator == '[' || len(rest) > 0; separator = ',' {
			match := arrayElement.FindSubmatch(rest)
			if !isArray || match == nil || string(match[2]) == "NULL" {
				return destination, fmt.Errorf("expected an array of one dimension without NULL, got %.40q", cell)
			}
			element := append(escapedByte.ReplaceAll(match[1], []byte("$1")), match[2]...)
			if destination, err = encodeElement(append(destination, separator), element); err != nil {
				return destination, err
			}
			rest = rest[len(match[0]):]
		}
		return append(destination, ']'), nil
	}
}

// copyReader reads the rows of one table. columnList is that of its first COPY.
type copyReader struct {
	*lineReader
	tableName, columnList string
	isPartitioned         bool
}

// findCopy reads through the table's next COPY line, or returns io.EOF. isInCopy is set within the rows of another table.
func (r *copyReader) findCopy(isInCopy bool) (columnList string, _ error) {
	for {
		line, err := r.appendLine(nil)
		if err != nil {
			return "", err
		}
		if isInCopy {
			isInCopy = string(line) != endOfCopy
		} else if match := copyLine.FindSubmatch(line); match != nil {
			if isInCopy = string(match[1]) != r.tableName; !isInCopy {
				return string(match[2]), nil
			}
		}
	}
}

// openNextPartition follows the end of a COPY, and returns io.EOF after the table's last.
func (r *copyReader) openNextPartition() error {
	if !r.isPartitioned {
		// Reading the rest checks the checksum of a compressed file, and lets the writer of a pipe end normally.
		_, err := io.Copy(io.Discard, r.text)
		return cmp.Or(err, io.EOF)
	}
	columnList, err := r.findCopy(false)
	if err == nil && columnList != r.columnList {
		return fmt.Errorf("a partition has the columns %.200q, expected %.200q; import each partition from a dump without --load-via-partition-root",
			columnList, r.columnList)
	}
	return err
}

// readCopyCells returns the next row of COPY's text format.
func (r *copyReader) readCopyCells() ([][]byte, error) {
	rawLine, err := r.appendRawLine(nil)
	for err == nil && string(bytes.TrimRight(rawLine, "\r\n")) == endOfCopy {
		if err := r.openNextPartition(); err != nil {
			return nil, err
		}
		rawLine, err = r.appendRawLine(nil)
	}
	line := bytes.TrimRight(rawLine, "\r\n")
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case !bytes.HasSuffix(rawLine, []byte("\n")):
		return nil, errTruncatedDump
	}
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

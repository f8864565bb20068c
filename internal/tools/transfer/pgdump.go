package transfer

import (
	"bytes"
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
	identifier      = regexp.MustCompile(identifierPattern)
	arrayElement    = regexp.MustCompile(`(?s)^(?:"((?:[^"\\]|\\.)*)"|([^,"{}]+))[,}]`)
	escapedByte     = regexp.MustCompile(`(?s)\\(.)`)
	// copyEscapes has the sequences that COPY TO writes.
	copyEscapes = strings.NewReplacer(`\\`, `\`, `\b`, "\b", `\f`, "\f", `\n`, "\n", `\r`, "\r", `\t`, "\t", `\v`, "\v")
)

const endOfCopy = `\.`

var errTruncatedDump = errors.New(`the dump ends before the line \. of its COPY`)

// columnTypes maps a table's column names to their SQL types.
type columnTypes map[string]string

// OpenPostgresDump reads one table from the plain format of pg_dump. size is -1 if unknown.
func OpenPostgresDump(input io.Reader, size int64, options *ImportOptions) (*Source, error) {
	lines, tables := newLineReader(input, size), map[string]columnTypes{}
	if prefix, _ := lines.text.Peek(len("PGDMP")); string(prefix) == "PGDMP" {
		return nil, errors.New("the dump has the custom format; use pg_restore -f - FILE | logvec import - --format pgdump")
	}
	var openTable columnTypes
	for isSkipping := false; ; {
		line, err := lines.appendLine(nil)
		if errors.Is(err, io.EOF) {
			return nil, errors.New("the dump has no COPY for the table; create it without --inserts and --schema-only")
		} else if err != nil {
			return nil, err
		}
		if isSkipping {
			isSkipping = string(line) != endOfCopy
		} else if match := createTableLine.FindSubmatch(line); match != nil {
			openTable = columnTypes{}
			tables[string(match[1])] = openTable
		} else if match := columnLine.FindSubmatch(line); match != nil && openTable != nil {
			openTable[unquoteIdentifier(string(match[1]))] = string(match[2])
		} else if bytes.HasPrefix(line, []byte(")")) {
			openTable = nil
		} else if match := copyLine.FindSubmatch(line); match != nil {
			// Every CREATE TABLE precedes the first COPY.
			name, err := selectTable(tables, options)
			if err != nil {
				return nil, err
			} else if isSkipping = string(match[1]) != name; !isSkipping {
				return openTextColumns(lines, tables[name].createColumns(string(match[2])), options, lines.readCopyCells)
			}
		}
	}
}

func unquoteIdentifier(name string) string {
	if len(name) > 2 && name[0] == '"' {
		return strings.ReplaceAll(name[1:len(name)-1], `""`, `"`)
	}
	return name
}

// selectTable returns options.Table, or else the only table with the column of the embeddings.
func selectTable(tables map[string]columnTypes, options *ImportOptions) (string, error) {
	allNames := slices.Sorted(maps.Keys(tables))
	names := slices.DeleteFunc(slices.Clone(allNames), func(name string) bool {
		if options.Table == "" {
			return tables[name][options.Fields[1]] == "" && len(tables) > 1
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

// readCopyCells returns the next row of COPY's text format.
func (r *lineReader) readCopyCells() ([][]byte, error) {
	rawLine, err := r.appendRawLine(nil)
	line := bytes.TrimRight(rawLine, "\r\n")
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case string(line) == endOfCopy:
		// Reading the rest checks the checksum of a compressed file, and lets the writer of a pipe end normally.
		if _, err := io.Copy(io.Discard, r.text); err != nil {
			return nil, err
		}
		return nil, io.EOF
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

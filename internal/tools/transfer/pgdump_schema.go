package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// These match the lines that pg_dump writes, which are not SQL in general.
const (
	identifierPattern    = `(?:"(?:[^"]|"")+"|[^\s",()]+)`
	qualifiedNamePattern = `(?:"[^"]*"|[^" ,()])+`
	typePattern          = `(?s:(.+?)(?: (?:DEFAULT|NOT NULL|COLLATE|GENERATED|CONSTRAINT)\b.*)?)`
)

var (
	createTableLine  = regexp.MustCompile(`^CREATE (?:UNLOGGED )?TABLE (` + qualifiedNamePattern + `)(?: \($| OF (` + qualifiedNamePattern + `?)(?: \(|;)?$)`)
	createTypeLine   = regexp.MustCompile(`^CREATE TYPE (` + qualifiedNamePattern + `) AS \($`)
	columnLine       = regexp.MustCompile(`^(?:    |\t)(` + identifierPattern + `) ` + typePattern + `,?$`)
	createDomainLine = regexp.MustCompile(`^CREATE DOMAIN (` + qualifiedNamePattern + `) AS ` + typePattern + `;?$`)
	inheritsLine     = regexp.MustCompile(`(?s)^INHERITS \((.*)\)`)
	attachLine       = regexp.MustCompile(`^ALTER TABLE ONLY (` + qualifiedNamePattern + `) ATTACH PARTITION (` + qualifiedNamePattern + `) `)
	identifier       = regexp.MustCompile(identifierPattern)
	qualifiedName    = regexp.MustCompile(qualifiedNamePattern)
	quotedIdentifier = regexp.MustCompile(`"(?:[^"]|"")+"`)
	typeModifier     = regexp.MustCompile(`\(.*\)`)
	arrayElement     = regexp.MustCompile(`(?s)^(?:"((?:[^"\\]|\\.)*)"|([^,"{}]+))[,}]`)
	escapedByte      = regexp.MustCompile(`(?s)\\(.)`)
)

// dumpTable is a table of a dump.
type dumpTable struct {
	// types maps the names of its own and its inherited columns to their SQL types, as resolveType returns them.
	types map[string]string
	// isPartitioned is set if the table has one COPY per partition, or none.
	isPartitioned bool
	// generatedColumns are computed by PostgreSQL, and absent from the COPY.
	generatedColumns []string
	// parents are the tables that it inherits from, or is a partition of, or its composite type.
	parents []*dumpTable
}

// dumpSchema has the definitions that precede a dump's rows. Its keys are names as the dump writes them.
type dumpSchema struct {
	tables            map[string]*dumpTable
	baseTypesByDomain map[string]string
	// compositeTypes have the columns of typed tables.
	compositeTypes map[string]*dumpTable
	// lastTable is that of the last CREATE, or nil if that defines neither a table nor a composite type.
	lastTable      *dumpTable
	isInColumnList bool
}

func (s *dumpSchema) addLine(line string) {
	if strings.HasPrefix(line, "CREATE ") {
		s.lastTable, s.isInColumnList = nil, false
	}
	if match := createTableLine.FindStringSubmatch(line); match != nil {
		// The list of a typed table has only options.
		s.lastTable, s.isInColumnList = &dumpTable{types: map[string]string{}}, match[2] == ""
		s.tables[match[1]] = s.lastTable
		s.lastTable.addParent(s.compositeTypes[match[2]])
	} else if match := createTypeLine.FindStringSubmatch(line); match != nil {
		s.lastTable, s.isInColumnList = &dumpTable{types: map[string]string{}}, true
		s.compositeTypes[match[1]] = s.lastTable
	} else if match := columnLine.FindStringSubmatch(line); match != nil && s.isInColumnList {
		s.lastTable.types[unquoteIdentifiers(match[1])] = s.resolveType(match[2])
		if strings.Contains(line, " GENERATED ALWAYS AS (") {
			s.lastTable.generatedColumns = append(s.lastTable.generatedColumns, unquoteIdentifiers(match[1]))
		}
	} else if match := createDomainLine.FindStringSubmatch(line); match != nil {
		s.baseTypesByDomain[unquoteIdentifiers(match[1])] = s.resolveType(match[2])
	} else if match := attachLine.FindStringSubmatch(line); match != nil {
		s.tables[match[2]].addParent(s.tables[match[1]])
	} else if match := inheritsLine.FindStringSubmatch(line); match != nil {
		for _, name := range qualifiedName.FindAllString(match[1], -1) {
			s.lastTable.addParent(s.tables[name])
		}
	} else if strings.HasPrefix(line, ")") {
		s.isInColumnList = false
	} else if strings.HasPrefix(line, "PARTITION BY ") && s.lastTable != nil {
		s.lastTable.isPartitioned = true
	}
}

// addParent does nothing if t or parent is nil, as for a table that the dump omits.
func (t *dumpTable) addParent(parent *dumpTable) {
	if t == nil || parent == nil || parent == t || parent.isDescendantOf(t) {
		return
	}
	t.parents = append(t.parents, parent)
	maps.Copy(t.types, parent.types)
}

func (t *dumpTable) isDescendantOf(ancestor *dumpTable) bool {
	return t != nil && slices.ContainsFunc(t.parents, func(parent *dumpTable) bool { return parent == ancestor || parent.isDescendantOf(ancestor) })
}

// resolveType removes quotes and a modifier such as (3), and replaces a domain with its base type.
func (s *dumpSchema) resolveType(declared string) string {
	name := typeModifier.ReplaceAllString(unquoteIdentifiers(declared), "")
	elementName := strings.TrimSuffix(name, "[]")
	return cmp.Or(s.baseTypesByDomain[elementName], elementName) + name[len(elementName):]
}

func unquoteIdentifiers(text string) string {
	return quotedIdentifier.ReplaceAllStringFunc(text, func(name string) string { return strings.ReplaceAll(name[1:len(name)-1], `""`, `"`) })
}

// listColumnNames takes the column list of a COPY.
func listColumnNames(columnList string) []string {
	names := identifier.FindAllString(columnList, -1)
	for index, name := range names {
		names[index] = unquoteIdentifiers(name)
	}
	return names
}

// matchesTable reports whether a table is options.Table, or else has the column of the embeddings.
func (o *ImportOptions) matchesTable(name string, columnNames []string) bool {
	if o.Table == "" {
		return slices.Contains(columnNames, o.Fields[1])
	}
	_, unqualified, _ := strings.Cut(name, ".")
	return slices.Contains([]string{name, unquoteIdentifiers(name), unquoteIdentifiers(unqualified)}, o.Table)
}

// selectTable returns the name of the only table that matches options.
func (s *dumpSchema) selectTable(options *ImportOptions) (string, error) {
	allNames := slices.Sorted(maps.Keys(s.tables))
	names := slices.DeleteFunc(slices.Clone(allNames), func(name string) bool {
		return !options.matchesTable(name, slices.Collect(maps.Keys(s.tables[name].types)))
	})
	switch {
	case len(names) == 1:
		return names[0], nil
	case len(allNames) == 0:
		return "", errors.New("the dump has no CREATE TABLE, which gives the columns' types; create it without --data-only")
	case len(allNames) == 1 && options.Table == "":
		return allNames[0], nil // bindColumns names the missing column.
	case len(names) == 0:
		names = allNames
	}
	return "", fmt.Errorf("set --table to one of %.80q", names[:min(len(names), maxListedFieldCount)])
}

// packedTypeName matches the types that hold a vector in a form that does not state its elements.
var packedTypeName = regexp.MustCompile(`^(bit|bit varying|bytea|(.*\.)?sparsevec)(\[\])?$`)

// createColumns takes the column list of a COPY.
func (t *dumpTable) createColumns(columnList, embeddingName string) (columns []textColumn, _ error) {
	if sqlType := t.types[embeddingName]; packedTypeName.MatchString(sqlType) {
		return nil, fmt.Errorf("%s: the SQL type %s is not read as an embedding; convert the column to vector, halfvec or real[]", embeddingName, sqlType)
	}
	for _, name := range listColumnNames(columnList) {
		columns = append(columns, textColumn{name: name, encode: selectPostgresEncoder(t.types[name])})
	}
	return columns, nil
}

func selectPostgresEncoder(sqlType string) cellEncoder {
	if elementType, isArray := strings.CutSuffix(sqlType, "[]"); isArray {
		return createArrayEncoder(selectPostgresEncoder(elementType))
	}
	switch sqlType {
	case "": // The column is inherited from a table that the dump omits.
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

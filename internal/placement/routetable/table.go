// Package routetable is the routing table that a cluster publishes for load balancers. It is a hint: a request
// that reaches another node is forwarded.
//
// The table is text. Each line has a key and its values, separated by spaces:
//
//	version 17
//	ranges 96
//	0 server-a server-b
//	5c1d0f0e-8a4e-4c43-9a55-1f0f6f6a2b11 pool-a pool-b
//
// The hash space of XXH64 is divided into equal ranges. A line that starts with a range's index or a collection's
// ID lists nodes, best first. Once slots have moved, catalogs have their own ranges, whose keys start with "catalog-".
package routetable

import (
	"fmt"
	"math/bits"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/google/uuid"
)

const (
	// Path serves the table to the admin key. With ?version=N, it answers 204 while the version is N.
	Path = "/api/v2/routes"
	// NodeHeader is the response header of Path that has the table's name for the answering node.
	NodeHeader = "X-Logvec-Node"
	// MaxRoutedBodyBytes is the body size above which a request goes to any node: the JSON of a bulk load exceeds one link.
	MaxRoutedBodyBytes = 2 << 20
	catalogPrefix      = "catalog-"
)

// Table is immutable.
type Table struct {
	Version uint64
	Ranges  [][]string
	// CatalogRanges is nil if Ranges also applies to tenant names.
	CatalogRanges [][]string
	Collections   map[uuid.UUID][]string
}

// AppendText appends the published form.
func (t *Table) AppendText(text []byte) ([]byte, error) {
	text = fmt.Appendf(text, "version %d\nranges %d\n", t.Version, len(t.Ranges))
	for index, nodes := range t.Ranges {
		text = fmt.Appendln(text, index, strings.Join(nodes, " "))
	}
	if t.CatalogRanges != nil {
		text = fmt.Appendln(text, catalogPrefix+"ranges", len(t.CatalogRanges))
	}
	for index, nodes := range t.CatalogRanges {
		text = fmt.Appendln(text, catalogPrefix+strconv.Itoa(index), strings.Join(nodes, " "))
	}
	for id, nodes := range t.Collections {
		text = fmt.Appendln(text, id, strings.Join(nodes, " "))
	}
	return text, nil
}

// Parse reads the published form.
func Parse(text string) (*Table, error) {
	table := &Table{Collections: map[uuid.UUID][]string{}}
	var rangeCount int
	if _, err := fmt.Sscanf(text, "version %d\nranges %d\n", &table.Version, &rangeCount); err != nil {
		return nil, fmt.Errorf("parse the header of the routing table: %w", err)
	}
	for line := range strings.Lines(text) {
		key, nodes, _ := strings.Cut(line, " ")
		if id, err := uuid.Parse(key); err == nil {
			table.Collections[id] = strings.Fields(nodes)
		} else if key == strconv.Itoa(len(table.Ranges)) {
			table.Ranges = append(table.Ranges, strings.Fields(nodes))
		} else if key == catalogPrefix+strconv.Itoa(len(table.CatalogRanges)) {
			table.CatalogRanges = append(table.CatalogRanges, strings.Fields(nodes))
		}
	}
	if len(table.Ranges) != rangeCount {
		return nil, fmt.Errorf("the routing table has %d ranges, expected %d", len(table.Ranges), rangeCount)
	}
	return table, nil
}

// FindNodes returns the nodes for a request's path, best first, or nil if all are equal. A path with a collection ID
// goes to that collection's owner, and any other path of a tenant to the owner of that tenant's catalog.
func (t *Table) FindNodes(path string) []string {
	_, path, hasTenant := strings.Cut(path, "/tenants/")
	if !hasTenant || len(t.Ranges) == 0 {
		return nil
	}
	// The segments are TENANT, databases, DATABASE, collections and ID.
	var segments [5]string
	for index := range segments {
		segments[index], path, _ = strings.Cut(path, "/")
	}
	hash, ranges := xxhash.Sum64String(segments[0]), t.Ranges
	if id, err := uuid.Parse(segments[4]); err == nil && path != "" {
		if nodes := t.Collections[id]; nodes != nil && (path == "query" || path == "get" || path == "count" || path == "search") {
			return nodes
		}
		hash = xxhash.Sum64(id[:])
	} else if t.CatalogRanges != nil {
		ranges = t.CatalogRanges
	}
	index, _ := bits.Mul64(hash, uint64(len(ranges)))
	return ranges[index]
}

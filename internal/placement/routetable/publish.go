package routetable

import (
	"cmp"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/placement"
)

// GetNodeName returns the name of a query node in the table: that of its machine, if it has one.
func GetNodeName(node placement.Node) string { return cmp.Or(node.Machine, node.Name) }

// NewTable returns the routes of a placement map.
func NewTable(placementMap *placement.Map) *Table {
	table := &Table{Version: placementMap.Version, Collections: map[uuid.UUID][]string{}}
	for _, hashRange := range placementMap.Ranges {
		table.Ranges = append(table.Ranges, listNodeNames(hashRange.Owners))
	}
	for _, hashRange := range placementMap.CatalogRanges {
		table.CatalogRanges = append(table.CatalogRanges, listNodeNames(hashRange.Owners))
	}
	for id, assignment := range placementMap.Collections {
		// The owner of the first slice coordinates the collection's reads.
		slice := assignment.Slices[0]
		if names := listNodeNames([]*placement.Member{placementMap.GetMember(slice.Owner), placementMap.GetMember(slice.Standby)}); names != nil {
			table.Collections[uuid.UUID(id)] = names
		}
	}
	return table
}

// listNodeNames keeps the owner first, and lists slow nodes last. A node that has shed its load is still its shards' standby.
func listNodeNames(members []*placement.Member) []string {
	var names, slowNames []string
	for index, member := range members {
		switch {
		case member == nil:
		case member.IsSlow && index > 0:
			slowNames = append(slowNames, GetNodeName(member.Node))
		default:
			names = append(names, GetNodeName(member.Node))
		}
	}
	return append(names, slowNames...)
}

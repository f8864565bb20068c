package routetable

import (
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/placement"
)

func TestSlowNodeIsListedLastUnlessItIsTheOwner(t *testing.T) {
	first := &placement.Member{Node: placement.Node{Name: "a-query", Machine: "a"}}
	slow := &placement.Member{Node: placement.Node{Name: "b"}, IsSlow: true}
	third := &placement.Member{Node: placement.Node{Name: "c"}}
	table := NewTable(&placement.Map{Ranges: []placement.Range{
		{Owners: []*placement.Member{first, slow, third}}, {Owners: []*placement.Member{slow, first, third}},
	}})
	if expected := [][]string{{"a", "c", "b"}, {"b", "a", "c"}}; !reflect.DeepEqual(table.Ranges, expected) {
		t.Errorf("ranges=%v, expected %v", table.Ranges, expected)
	}
}

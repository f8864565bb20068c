package localcluster

import (
	"reflect"
	"testing"
)

func TestParseCoreSets(t *testing.T) {
	sets, err := ParseCoreSets("0-1/2,4-5/7")
	if expected := [][]int{{0, 1}, {2, 4, 5}, {7}}; err != nil || !reflect.DeepEqual(sets, expected) {
		t.Errorf("sets=%v error=%v, expected %v", sets, err, expected)
	}
	for _, text := range []string{"", "0/", "2-1", "-1", "a", "0-1024"} {
		if _, err := ParseCoreSets(text); err == nil {
			t.Errorf("text=%q was accepted", text)
		}
	}
}

package localcluster

import (
	"reflect"
	"slices"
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

func FuzzParseCoreSets(f *testing.F) {
	f.Add("0-1/2,4-5/7")
	f.Fuzz(func(t *testing.T, text string) {
		sets, _ := ParseCoreSets(text)
		for _, cores := range sets {
			if len(cores) == 0 || slices.Min(cores) < 0 || slices.Max(cores) > maxCoreIndex {
				t.Errorf("cores=%v, expected at least one, from 0 to %d", cores, maxCoreIndex)
			}
		}
	})
}

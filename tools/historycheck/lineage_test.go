package main

import "testing"

func TestLineageRejectsWrongRows(t *testing.T) {
	deleted, old, unchanged := Row{Vector: 1}, Row{Index: 1, Vector: 1}, Row{Index: 2, Vector: 1}
	updated, inserted := Row{Index: 1, Vector: 2}, Row{Index: 3, Vector: 2}
	expected := mergeLineageRows([]Row{deleted, old, unchanged}, []Row{inserted, updated}, false)
	expected = mergeLineageRows(expected, []Row{deleted, {Index: 4}}, true)
	for name, actual := range map[string][]Row{
		"correct":         {updated, unchanged, inserted},
		"lost row":        {updated, unchanged},
		"stale row":       {old, unchanged, inserted},
		"resurrected row": {deleted, updated, unchanged, inserted},
		"wrong order":     {unchanged, inserted, updated},
	} {
		var read Operation
		compareLineageRows(&read, actual, expected)
		if (read.Violation == "") != (name == "correct") {
			t.Errorf("case %q has violation=%q", name, read.Violation)
		}
	}
}

package shardproto

import (
	"strings"
	"testing"
)

func FuzzParseIssueTime(f *testing.F) {
	f.Add(IssueTime{Generation: 1, Sequence: 255}.String())
	f.Add(IssueTime{Sequence: 1}.String())
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, isValid := ParseIssueTime(text); isValid && (parsed.Generation == 0 || !strings.EqualFold(parsed.String(), text)) {
			t.Errorf("text=%q was accepted as %+v", text, parsed)
		}
	})
}

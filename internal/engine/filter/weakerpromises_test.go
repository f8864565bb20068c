package filter

import (
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestKnownIssueShortRustPatternIsRefusedForItsExpansion(t *testing.T) {
	for _, pattern := range []string{strings.Repeat(`\p{Cans}`, 100), "(?i)" + strings.Repeat(`[\x{80}-\x{10FFFF}]`, 33)} {
		if _, err := NewDocumentRegex([]byte(pattern)); errcode.GetCode(err) != errcode.InvalidArgument {
			t.Errorf("pattern=%.40s has error=%v; remove that case of R11 from docs/known-issues.md", pattern, err)
		}
	}
}

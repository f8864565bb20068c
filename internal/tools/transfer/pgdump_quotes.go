package transfer

import (
	"regexp"
	"strings"
)

// quoteOrComment matches the start of a literal, of a quoted identifier or of a comment. pg_dump doubles each quote
// within quotes, also in an escape string, and writes block comments only inside literals.
var quoteOrComment = regexp.MustCompile(`['"]|--|\$(?:[\pL_][\pL\d_]*)?\$`)

// findOpenQuote returns the delimiter that is open at the end of a line of SQL, or "". openQuote is that of its start.
func findOpenQuote(line, openQuote string) string {
	for {
		if openQuote == "" {
			bounds := quoteOrComment.FindStringIndex(line)
			if bounds == nil || line[bounds[0]] == '-' {
				return ""
			}
			openQuote, line = line[bounds[0]:bounds[1]], line[bounds[1]:]
		}
		var isClosed bool
		if _, line, isClosed = strings.Cut(line, openQuote); !isClosed {
			return openQuote
		}
		openQuote = ""
	}
}

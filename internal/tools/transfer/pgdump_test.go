package transfer

import (
	"fmt"
	"strings"
	"testing"
)

// The sample has the bytes C3 A9, which are two characters in LATIN1 and one in UTF-8.
func TestDumpInAnotherEncodingIsRefused(t *testing.T) {
	for encoding, isRefused := range map[string]bool{"LATIN1": true, "WIN1252": true, "SQL_ASCII": false} {
		dump := strings.Replace(string(readSample(t, "text-postgres.sql")), "'UTF8'", "'"+encoding+"'", 1)
		records, err := importText(t, dump, ImportOptions{})
		if strings.Contains(fmt.Sprint(err), fmt.Sprintf("client_encoding=%q", encoding)) != isRefused || (records == "") != isRefused {
			t.Errorf("encoding=%s: error = %v, records:\n%s", encoding, err, records)
		}
	}
}

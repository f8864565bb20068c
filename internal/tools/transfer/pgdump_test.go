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

func TestDumpWithLineBreaksInIdentifiersIsImported(t *testing.T) {
	const dump = `--
CREATE TABLE public.items (
    name text,
    "unit
price" integer
);
CREATE TABLE public.notes (
    id text,
    embedding real[],
    "row
count" integer
);
COPY public.items (name, "unit
price") FROM stdin;
men's shirt	20
\.
COPY public.notes (id, embedding, "row
count") FROM stdin;
a	{1}	2
\.
` + dumpTrailer
	const expected = `{"id":"a","embedding":[1.0],"metadata":{"row\ncount":2}}` + "\n"
	if records, err := importText(t, dump, ImportOptions{}); err != nil || records != expected {
		t.Errorf("error = %v, records = %s, expected %s", err, records, expected)
	}
}

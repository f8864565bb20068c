package transfer

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// spaceKey names an export's distance function. In Parquet it is key-value metadata. In JSON Lines it is a field of
// every line, unless the space is l2; the export of an empty collection is one line with only that field.
const spaceKey = "logvec.space"

// spaceNames holds the API's name of each distance function.
var spaceNames = [...]string{collection.SpaceL2: "l2", collection.SpaceCosine: "cosine", collection.SpaceInnerProduct: "ip"}

// formatSpaceField returns the field of a line of JSON that names space, or nothing for the default.
func formatSpaceField(space collection.Space) string {
	if space == collection.SpaceL2 {
		return ""
	}
	return fmt.Sprintf("%q:%q", spaceKey, spaceNames[space])
}

// parseLineSpace returns the space that a line names, or "", and whether the line has no other field. It leaves the
// report of an invalid line to the record parser.
func parseLineSpace(line []byte) (space string, isOnlyField bool) {
	var fields map[string]json.RawMessage
	if !bytes.Contains(line, []byte(spaceKey)) || json.Unmarshal(line, &fields) != nil ||
		json.Unmarshal(fields[spaceKey], &space) != nil || !slices.Contains(spaceNames[:], space) {
		return "", false
	}
	return space, len(fields) == 1
}

// checkLineSpace rejects the JSON value of a line's spaceKey unless it is the file's space.
func (s *Source) checkLineSpace(value []byte) error {
	if s.Space == "" || string(bytes.Trim(value, `"`)) != s.Space {
		return fmt.Errorf("expected one of %q, and the same as on the first line, got %.40s", spaceNames, value)
	}
	return nil
}

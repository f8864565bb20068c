package transfer

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
	"github.com/nerola/logvec/internal/gateway/payload"
)

// maxListedFieldCount bounds the other field names that an error lists.
const maxListedFieldCount = 64

// findMissingField returns the index in Fields of the first explicitly named field that fileNames lacks, or -1.
func (o *ImportOptions) findMissingField(fileNames []string) int {
	for index, name := range o.Fields {
		if slices.Contains(o.NamedFields, name) && !slices.Contains(fileNames, name) {
			return index
		}
	}
	return -1
}

// CheckNamedFields reads JSON Lines until each of options.NamedFields has occurred, also as null. It fails if one
// occurs in no record. It leaves the report of an invalid line to Import.
func CheckNamedFields(input io.Reader, options *ImportOptions) error {
	return OpenJSONLines(input, -1).checkNamedFields(options)
}

func (s *Source) checkNamedFields(options *ImportOptions) error {
	var decoder jsoncodec.Decoder
	var names []string
	var line []byte
	hasRecord := false
	for number := 1; ; number++ {
		missingIndex := options.findMissingField(names)
		if missingIndex < 0 {
			return nil
		}
		var err error
		line, err = s.appendLine(line[:0])
		switch {
		case errors.Is(err, io.EOF) && hasRecord:
			return fmt.Errorf("no line has the field %q; set --%s-field to one of %.80q",
				options.Fields[missingIndex], payload.DefaultLineFields[missingIndex], names)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return fmt.Errorf("%s %d: %w", s.unit, number, err)
		}
		decoder.Reset(line)
		for key := range decoder.IterateObject() {
			isListed := len(names) < maxListedFieldCount || slices.Contains(options.NamedFields, string(key))
			if isListed && !slices.Contains(names, string(key)) {
				names = append(names, string(key))
			}
			decoder.SkipValueWithNaN()
		}
		hasRecord = hasRecord || !decoder.HasFailed()
	}
}

package transfer

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/gateway/payload"
)

// OtherFields is what an import does with a field that ImportOptions.Fields does not name.
type OtherFields string

// The treatments of other fields.
const (
	RejectOtherFields OtherFields = "error"
	StoreOtherFields  OtherFields = "metadata"
	IgnoreOtherFields OtherFields = "ignore"
)

// DefaultBatchSize is the default of ImportOptions.BatchSize.
const DefaultBatchSize = 4096

// ImportOptions describes an import.
type ImportOptions struct {
	Fields      payload.LineFields
	OtherFields OtherFields
	// NamedFields are the elements of Fields that the user chose. The file must have each of them.
	NamedFields []string
	// IgnoredFields are other fields that the import skips, whatever OtherFields is.
	IgnoredFields  []string
	NestedMetadata NestedMetadata
	ElementType    ElementType
	// SkipsMissingVectors skips the rows without an embedding, which are otherwise an error.
	SkipsMissingVectors bool
	// RejectsRepeatedIDs makes the second row of an ID an error.
	RejectsRepeatedIDs bool
	PartitionValues    PartitionValues
	// DirectoryFields names the levels of the subdirectories whose names are values without a key.
	DirectoryFields []string
	// ColumnTypes has the types of columns of CSV or of a dump, and Table selects one of the dump's tables.
	ColumnTypes map[string]string
	Table       string
	// SkipsExisting says that the Destination adds records, instead of upserting them.
	SkipsExisting bool
	// IgnoresTTL keeps the Destination's TTL from applying to the records without an expiry time.
	IgnoresTTL bool
	// BatchSize bounds the records of one request.
	BatchSize int
	// Concurrency bounds the requests in flight. It is 1 by default, because only then is the insertion order
	// that of the file. Raise it for a distant cluster; journal/decisions/import-export.md has the gain.
	Concurrency int
	// Progress may be nil. Calls do not overlap.
	Progress Progress
	// ReportNotice receives a sentence about each part of the input that is skipped, converted or assumed. It may be nil.
	// Calls can overlap, and repeat a notice for each record.
	ReportNotice func(notice string)
}

// Validate checks the options that a user sets.
func (o *ImportOptions) Validate() error {
	switch _, isElementType := codecsByElementType[o.ElementType]; {
	case !slices.Contains([]OtherFields{RejectOtherFields, StoreOtherFields, IgnoreOtherFields}, o.OtherFields):
		return fmt.Errorf("--other-fields=%s: expected error, metadata or ignore", o.OtherFields)
	case !slices.Contains([]NestedMetadata{"", RejectNested, SerializeNested, FlattenNested}, o.NestedMetadata):
		return fmt.Errorf("--nested-metadata=%s: expected json, flatten or error", o.NestedMetadata)
	case !slices.Contains([]PartitionValues{"", StringPartitionValues, LiteralPartitionValues}, o.PartitionValues):
		return fmt.Errorf("--partition-values=%s: expected string or literal", o.PartitionValues)
	case o.ElementType != "" && !isElementType:
		return fmt.Errorf("--embedding-type=%s: expected %s", o.ElementType, ElementTypeNames)
	case o.BatchSize < 1 || o.Concurrency < 1:
		return errors.New("--batch-size and --concurrency must be at least 1")
	case len(slices.Compact(slices.Sorted(slices.Values(o.Fields[:])))) < len(o.Fields):
		return fmt.Errorf("the field names %q are not distinct", o.Fields)
	case slices.Contains(o.DirectoryFields, "") || len(slices.Compact(slices.Sorted(slices.Values(o.DirectoryFields)))) < len(o.DirectoryFields):
		return fmt.Errorf("--directory-fields=%q: expected distinct names", o.DirectoryFields)
	case slices.ContainsFunc(o.IgnoredFields, o.isRecordField):
		return fmt.Errorf("--ignore-fields=%q: expected none of %q", o.IgnoredFields, o.Fields)
	}
	return nil
}

// CheckFormat refuses the options that would have no effect on format.
func (o *ImportOptions) CheckFormat(format Format, encodingName string) error {
	switch {
	case o.Table != "" && format != FormatPostgresDump:
		return errors.New("--table needs the format pgdump")
	case len(o.ColumnTypes) > 0 && format != FormatCSV && format != FormatPostgresDump:
		return errors.New("--column-types needs the format csv or pgdump")
	case encodingName != "" && format == FormatParquet:
		return errors.New("--encoding does not apply to Parquet")
	}
	return nil
}

func (o *ImportOptions) reportNotice(format string, arguments ...any) {
	if o.ReportNotice != nil {
		o.ReportNotice(fmt.Sprintf(format, arguments...))
	}
}

// isRecordField reports whether name is one of Fields, or has the settings of an export.
func (o *ImportOptions) isRecordField(name string) bool {
	return slices.Contains(o.Fields[:], name) || name == spaceKey || name == settingsKey
}

func (o *ImportOptions) ignoresField(name string) bool {
	return (o.OtherFields == IgnoreOtherFields || slices.Contains(o.IgnoredFields, name)) && !o.isRecordField(name)
}

func (o *ImportOptions) storesAsMetadata(name string) bool {
	return o.OtherFields == StoreOtherFields && !o.isRecordField(name) && !o.ignoresField(name)
}

// matchFieldCase returns the options for a file with fileNames. If the file lacks the ID's or the embedding's exact name,
// each field that the user has not named takes the only one of fileNames that differs from it in letter case.
func (o *ImportOptions) matchFieldCase(fileNames []string) *ImportOptions {
	if slices.Contains(fileNames, o.Fields[0]) && slices.Contains(fileNames, o.Fields[1]) {
		return o
	}
	matched := *o
	for index, field := range o.Fields {
		candidates := slices.DeleteFunc(slices.Clone(fileNames), func(name string) bool { return !strings.EqualFold(name, field) })
		if len(candidates) == 1 && !slices.Contains(o.NamedFields, field) && !o.isRecordField(candidates[0]) {
			matched.Fields[index] = candidates[0]
		}
	}
	return &matched
}

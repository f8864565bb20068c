// Package transfer imports and exports the records of one collection, as JSON Lines or Parquet. It also imports CSV and
// the output of pg_dump.
//
// Invariants:
//  1. An import validates records with the gateway's own parser. It stops at the first invalid one, after
//     writing every earlier record and no later one.
//  2. Two writes of one ID reach the cluster in the order of the file.
//  3. An export is the collection at one log offset, in insertion order.
//  4. Memory does not depend on the size of the file, except for hashes of each ID.
//  5. Whatever a file holds is imported, or an error or a notice names it, unless the options say to ignore it.
package transfer

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// Format is a file format.
type Format string

// The formats.
const (
	FormatJSONLines Format = "jsonl"
	FormatParquet   Format = "parquet"
	// These are only imported.
	FormatCSV          Format = "csv"
	FormatPostgresDump Format = "pgdump"
)

// SelectFormat returns the named format or, if name is empty, that of the path's extension.
func SelectFormat(name, path string) (Format, error) {
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case name == string(FormatJSONLines) || name == string(FormatParquet):
		return Format(name), nil
	case name != "":
		return "", fmt.Errorf("--format=%s: expected jsonl or parquet", name)
	case extension == ".parquet" || extension == ".pq":
		return FormatParquet, nil
	case extension == ".jsonl" || extension == ".ndjson" || extension == ".json" || path == "-":
		return FormatJSONLines, nil
	default:
		return "", fmt.Errorf("%s ends in neither .jsonl nor .parquet; set --format", path)
	}
}

// SelectImportFormat is SelectFormat with the formats that are only imported.
func SelectImportFormat(name, path string) (Format, error) {
	formatsByExtension := map[string]Format{".csv": FormatCSV, ".tsv": FormatCSV, ".tab": FormatCSV, ".psv": FormatCSV, ".sql": FormatPostgresDump, ".dump": FormatPostgresDump}
	format := cmp.Or(Format(name), formatsByExtension[strings.ToLower(filepath.Ext(path))])
	if format == FormatCSV || format == FormatPostgresDump {
		return format, nil
	}
	// The manual of pandas gives this suffix to Parquet whose pages are compressed.
	format, err := SelectFormat(name, strings.Replace(path, ".parquet.gzip", ".parquet", 1))
	switch {
	case err == nil:
		return format, nil
	case name != "":
		return "", fmt.Errorf("--format=%s: expected jsonl, parquet, csv or pgdump", name)
	}
	return "", fmt.Errorf("%s does not end in .jsonl, .parquet, .csv or .sql; set --format", path)
}

// Progress reports the records transferred, and the position in a total that is -1 if unknown.
type Progress func(recordCount, position, total int64)

// maxConversions bounds the chunks between the two ends of convertInOrder.
const maxConversions = 12

// convertInOrder converts what produce emits on several cores, and consumes the results in their order. An
// error of produce is returned after its earlier results were consumed.
func convertInOrder[Input, Output any](
	ctx context.Context, produce func(ctx context.Context, emit func(Input) error) error, convert func(Input) Output, consume func(Output) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan chan Output, min(runtime.GOMAXPROCS(0), maxConversions))
	var producer errgroup.Group
	producer.Go(func() error {
		defer close(results)
		return produce(ctx, func(input Input) error {
			result := make(chan Output, 1)
			select {
			case results <- result:
				go func() { result <- convert(input) }()
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	// The producer is not awaited after a failure, because it may be blocked on standard input.
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case result, isOpen := <-results:
			if !isOpen {
				return producer.Wait()
			}
			if err := consume(<-result); err != nil {
				return err
			}
		}
	}
}

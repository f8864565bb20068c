package transfer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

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
	NamedFields     []string
	PartitionValues PartitionValues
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
}

// Destination receives the records of an import.
type Destination interface {
	// GetDimension returns 0 for a collection without vectors.
	GetDimension() int
	// UpsertRecords returns nil once body is applied. No attempt takes effect after it has returned nil.
	UpsertRecords(ctx context.Context, body []byte) error
}

// importer sends batches in the order of the file.
type importer struct {
	source      *Source
	destination Destination
	options     *ImportOptions
	dimension   int
	requests    *errgroup.Group
	// sent holds the requests that may still be in flight.
	sent []sentBatch

	mutex                 sync.Mutex // guards the fields below
	recordCount, position int64
}

type sentBatch struct {
	idHashes map[uint64]bool
	applied  chan struct{}
}

// Import upserts the records of source, and returns the number that were acknowledged, also with an error.
func Import(ctx context.Context, source *Source, destination Destination, options *ImportOptions) (int64, error) {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(max(1, options.Concurrency))
	i := &importer{source: source, destination: destination, options: options, dimension: destination.GetDimension(), requests: requests}
	err := convertInOrder(ctx,
		func(ctx context.Context, emit func(*chunk) error) error {
			return source.readChunks(ctx, min(cmp.Or(options.BatchSize, DefaultBatchSize), payload.MaxLineCount), emit)
		},
		func(c *chunk) *batch { return c.encodeBatch(source, options) },
		func(encoded *batch) error { return cmp.Or(i.sendBatch(ctx, encoded), encoded.err) })
	err = cmp.Or(requests.Wait(), err)
	return i.recordCount, err
}

func (i *importer) sendBatch(ctx context.Context, encoded *batch) error {
	if len(encoded.idHashes) == 0 {
		return nil
	}
	if i.dimension = cmp.Or(i.dimension, encoded.dimension); encoded.dimension != i.dimension {
		return fmt.Errorf("%s %d: %w", i.source.unit, encoded.firstNumber, newDimensionError(i.options, encoded.dimension, i.dimension))
	}
	applied := make(chan struct{})
	if i.options.Concurrency > 1 {
		if err := i.waitForEarlierWrites(ctx, encoded.idHashes, applied); err != nil {
			return err
		}
	}
	i.requests.Go(func() error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := i.destination.UpsertRecords(ctx, encoded.body); err != nil {
			return fmt.Errorf("%ss %d to %d: %w", i.source.unit, encoded.firstNumber, encoded.lastNumber, err)
		}
		close(applied)
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.recordCount, i.position = i.recordCount+int64(len(encoded.idHashes)), max(i.position, encoded.position)
		if i.options.Progress != nil {
			i.options.Progress(i.recordCount, i.position, i.source.total)
		}
		return nil
	})
	return nil
}

// waitForEarlierWrites returns when no request in flight has one of idHashes, and registers the next request.
func (i *importer) waitForEarlierWrites(ctx context.Context, idHashes []uint64, applied chan struct{}) error {
	i.sent = slices.DeleteFunc(i.sent, func(earlier sentBatch) bool {
		select {
		case <-earlier.applied:
			return true
		default:
			return false
		}
	})
	for _, earlier := range i.sent {
		if slices.ContainsFunc(idHashes, func(hash uint64) bool { return earlier.idHashes[hash] }) {
			select {
			case <-earlier.applied:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	next := sentBatch{idHashes: make(map[uint64]bool, len(idHashes)), applied: applied}
	for _, hash := range idHashes {
		next.idHashes[hash] = true
	}
	i.sent = append(i.sent, next)
	return nil
}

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
	sent       []sentBatch
	earlierIDs idTracker

	mutex              sync.Mutex // guards the fields below
	summary            ImportSummary
	rowCount, position int64
}

type sentBatch struct {
	ids     map[idDigest]bool
	applied chan struct{}
}

// Import upserts the records of source, and returns the effects of the acknowledged requests, also with an error.
func Import(ctx context.Context, source *Source, destination Destination, options *ImportOptions) (ImportSummary, error) {
	options = options.matchFieldCase(source.fieldNames)
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(max(1, options.Concurrency))
	i := &importer{source: source, destination: destination, options: options, dimension: destination.GetDimension(), requests: requests, earlierIDs: idTracker{}}
	err := convertInOrder(ctx,
		func(ctx context.Context, emit func(*chunk) error) error {
			return source.readChunks(ctx, min(cmp.Or(options.BatchSize, DefaultBatchSize), payload.MaxLineCount), emit)
		},
		func(c *chunk) *batch { return c.encodeBatch(source, options) },
		func(encoded *batch) error {
			summary, rejected := i.earlierIDs.addRows(encoded.rows, options)
			lines := encoded.chunk
			if rejected != nil {
				encoded = lines.encodeBeforeRepetition(rejected.lineIndex, source, options)
			}
			chunkPool.Put(lines)
			summary.SkippedCount = encoded.skippedCount
			return cmp.Or(i.sendBatch(ctx, encoded, summary), encoded.err)
		})
	err = cmp.Or(requests.Wait(), err)
	return i.summary, err
}

func (i *importer) sendBatch(ctx context.Context, encoded *batch, summary ImportSummary) error {
	if len(encoded.rows) == 0 {
		i.recordProgress(summary, encoded)
		return nil
	}
	if i.dimension = cmp.Or(i.dimension, encoded.dimension); encoded.dimension != i.dimension {
		return fmt.Errorf("%s %d: %w", i.source.unit, encoded.firstNumber, newDimensionError(i.options, encoded.dimension, i.dimension))
	}
	applied := make(chan struct{})
	if i.options.Concurrency > 1 {
		if err := i.waitForEarlierWrites(ctx, encoded.rows, applied); err != nil {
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
		i.recordProgress(summary, encoded)
		return nil
	})
	return nil
}

func (i *importer) recordProgress(summary ImportSummary, encoded *batch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.summary.addSummary(summary)
	if i.rowCount, i.position = i.rowCount+int64(len(encoded.rows)), max(i.position, encoded.position); i.options.Progress != nil {
		i.options.Progress(i.rowCount, i.position, i.source.total)
	}
}

// waitForEarlierWrites returns when no request in flight has an ID of rows, and registers the next request.
func (i *importer) waitForEarlierWrites(ctx context.Context, rows []batchRow, applied chan struct{}) error {
	i.sent = slices.DeleteFunc(i.sent, func(earlier sentBatch) bool {
		select {
		case <-earlier.applied:
			return true
		default:
			return false
		}
	})
	for _, earlier := range i.sent {
		if slices.ContainsFunc(rows, func(row batchRow) bool { return earlier.ids[row.id] }) {
			select {
			case <-earlier.applied:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	next := sentBatch{ids: make(map[idDigest]bool, len(rows)), applied: applied}
	for _, row := range rows {
		next.ids[row.id] = true
	}
	i.sent = append(i.sent, next)
	return nil
}

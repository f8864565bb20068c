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
			var previous chan struct{}
			return source.readChunks(ctx, min(cmp.Or(options.BatchSize, DefaultBatchSize), payload.MaxLineCount), func(c *chunk) error {
				c.previousTracked, c.tracked = previous, make(chan struct{})
				previous = c.tracked
				return emit(c)
			})
		},
		i.convertChunk,
		func(encoded *batch) error { return cmp.Or(i.sendBatch(ctx, encoded), encoded.err) })
	err = cmp.Or(requests.Wait(), err)
	return i.summary, err
}

// convertChunk runs on several cores, and adds the IDs to earlierIDs in the order of the file. The consumer of the batches
// could do that only if every waiting batch kept its chunk.
func (i *importer) convertChunk(c *chunk) *batch {
	defer chunkPool.Put(c)
	encoded := c.encodeBatch(i.source, i.options)
	if c.previousTracked != nil {
		<-c.previousTracked
	}
	summary, rejected := i.earlierIDs.addRows(encoded.rows, i.options)
	if close(c.tracked); rejected != nil {
		encoded = c.encodeBeforeRepetition(rejected.lineIndex, i.source, i.options)
	}
	encoded.summary.addSummary(summary)
	return encoded
}

func (i *importer) sendBatch(ctx context.Context, encoded *batch) error {
	if len(encoded.rows) == 0 {
		i.recordProgress(encoded)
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
		i.recordProgress(encoded)
		return nil
	})
	return nil
}

func (i *importer) recordProgress(encoded *batch) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.summary.addSummary(encoded.summary)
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

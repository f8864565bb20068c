package query

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

// An early search asks the partitions at the offset of the previous barrier, while its own barrier runs. That barrier returns
// the writes in between. Only the rows that they name can differ, so the result at the new offset is the early one with those
// rows searched again. Most writes are too far from the query to need that (journal/measurements/large-query-stages.md).

// These bound the coordinator's work per written record, which no Meter sees.
const maxEarlyResultCount, maxEarlyFilterBytes = 256, 4 << 10

// canSearchEarly reports whether op is a search for one vector that an early search may answer.
func (op *operation) canSearchEarly() bool {
	return len(op.Vectors) == 1 && op.IDs == nil && !op.isHedge && op.Limit > 0 && op.Limit <= maxEarlyResultCount &&
		len(op.Filter) <= maxEarlyFilterBytes
}

// searchEarly answers op at a new barrier of root. View.HasRecentState holds for root.
func (e *executor) searchEarly(ctx context.Context, root *view.View, op *operation, startTime time.Time) (answer, error) {
	defer e.metrics.observeStage(stageCoordination, op, startTime)
	release, err := e.admitScatter(ctx, op, root.GetLastState().PartitionBits)
	if err != nil {
		return answer{}, err
	}
	defer release()
	// Only the last barriers are retained, so no wait may separate earlier from the barrier, nor that from ListBatchesAfter.
	earlier, barrierStartTime := root.GetLastState(), time.Now()
	var state view.State
	var batchParts [][]byte
	var areBatchesKnown bool
	var barrier errgroup.Group
	earlyContext, cancel := context.WithCancel(ctx)
	defer cancel()
	barrier.Go(func() (err error) {
		defer panics.Recover(&err)
		if state, err = e.takeBarrier(ctx, root, op, barrierStartTime); err == nil {
			batchParts, areBatchesKnown = state.ListBatchesAfter(&earlier)
		}
		if areBatchesKnown = areBatchesKnown && !slices.ContainsFunc(batchParts, record.ContainsFilter); !areBatchesKnown {
			cancel()
		}
		return err
	})
	early, err := e.readPartitions(earlyContext, op, earlier)
	if barrierErr := barrier.Wait(); barrierErr != nil {
		return answer{}, barrierErr
	}
	switch code := errcode.GetCode(err); {
	case !areBatchesKnown, needsNewBarrier(err), code == errcode.TooLarge: // Those errors may apply only to the earlier offset.
	case err == nil:
		if corrected, isValid, err := e.correctAnswer(ctx, op, early, batchParts, state); isValid || err != nil {
			return corrected, err
		}
	default:
		return answer{}, err
	}
	e.metrics.repeatedSearchCount.Inc()
	answered, err := e.readPartitions(ctx, op, state)
	answered.tier = max(answered.tier, early.tier)
	return answered, err
}

// correctAnswer turns the answer of op before batchParts into that at state. If isValid is false, only a whole search can.
func (e *executor) correctAnswer(
	ctx context.Context, op *operation, early answer, batchParts [][]byte, state view.State,
) (_ answer, isValid bool, _ error) {
	if len(batchParts) == 0 {
		return early, true, nil
	}
	rows := early.Lists[0]
	changes, err := newChangeDetector(op, state.Space, rows)
	for index := 0; index < len(batchParts) && err == nil; index++ {
		err = changes.addBatches(batchParts[index])
	}
	if err != nil || len(changes.ids) == 0 {
		return early, true, err
	}

	partitions, changed := e.createScatter(op, state), *op
	changed.IDs = changes.ids
	changedLists, err := partitions.searchPartitions(ctx, &changed)
	if err != nil {
		return answer{}, false, err
	}
	var unchanged table.Rows
	for row := range rows.IterateRows() {
		if !changes.isChanged[string(row.ID)] {
			unchanged = table.AppendRow(unchanged, &row)
		}
	}
	lists := []table.Rows{table.MergeByDistance([]table.Rows{unchanged, changedLists[0]}, op.Limit)}
	// The early search has omitted the rows after its last one, and the result may now reach them.
	if lastRow := getLastRow(lists[0], op.Limit); changes.lastRow.HasRankingDistance &&
		(!lastRow.HasRankingDistance || table.CompareByDistance(&lastRow, &changes.lastRow) > 0) {
		return answer{}, false, nil
	}
	err = partitions.addMissedCopies(ctx, op, lists)
	partitions.tier, partitions.heldRowCount = max(partitions.tier, early.tier), max(partitions.heldRowCount, early.heldRowCount)
	corrected, err := partitions.createAnswer(plan.Output{Lists: lists}, err)
	return corrected, true, err
}

// changeDetector collects the IDs that writes may have added to the result of a search, or changed in it.
type changeDetector struct {
	query  []float32
	space  collection.Space
	filter *filter.Filter
	// lastRow lacks a ranking distance if the result has fewer rows than its limit.
	lastRow table.Row
	// isChanged has a key for each row of the result, and for each of ids.
	isChanged map[string]bool
	ids       [][]byte
}

func newChangeDetector(op *operation, space collection.Space, rows table.Rows) (d changeDetector, err error) {
	d = changeDetector{query: op.Vectors[0], space: space, lastRow: getLastRow(rows, op.Limit), isChanged: map[string]bool{}}
	for row := range rows.IterateRows() {
		d.isChanged[string(row.ID)] = false
	}
	// The compilation of a regular expression needs a memory reservation.
	if len(op.Filter) > 0 && filter.EstimateRegexBytes(op.Filter) > 0 {
		d.filter = &filter.Filter{Kind: filter.KindAnd}
	} else if len(op.Filter) > 0 {
		d.filter, err = filter.Decode(op.Filter)
	}
	return d, err
}

func (d *changeDetector) addBatches(batches []byte) error {
	for len(batches) > 0 {
		batch, remaining, err := record.ReadBatch(batches)
		if err != nil {
			return err
		}
		for _, written := range batch.IterateRecords() {
			isChanged, isListed := d.isChanged[string(written.ID)]
			if !isChanged && (isListed || !batch.GetOperation(&written).IsDelete() && d.canEnterResult(&written)) {
				d.isChanged[string(written.ID)], d.ids = true, append(d.ids, written.ID)
			}
		}
		batches = remaining
	}
	return nil
}

// canEnterResult reports whether a row that the result lacks can belong to it after a merge of written.
func (d *changeDetector) canEnterResult(written *record.Record) bool {
	if written.Vector == nil && d.filter == nil {
		return false
	}
	if len(written.Vector) == len(d.query) && d.lastRow.HasRankingDistance &&
		vector.ComputeRankingDistance(d.space, d.query, written.Vector) > d.lastRow.RankingDistance {
		return false
	}
	return d.filter.VisitImpliedEqualities(func(equality *filter.Filter) bool {
		value := written.Metadata.FindValue(equality.Key)
		return !value.IsScalar() || equality.MatchValue(value)
	})
}

package query

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/query/admission"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/record"
	"github.com/nerola/logvec/internal/table"
)

// pageSlackRowCount is how many rows outside a page the partitions may send, per end of the page.
const pageSlackRowCount = 256

// A coordinator runs at most maxScatterCount searches at once. Partitions then never refuse one for a full scan
// queue, which under overload would discard the work of all other partitions (journal/full-load.md).
const (
	maxScatterCount       = 128
	maxScatterQueueLength = 256
)

func newScatterLimiter() *admission.Limiter {
	return admission.NewLimiter(admission.LimiterConfig{
		Name: "searches of partitioned collections", Capacity: maxScatterCount,
		MaxQueueLength: maxScatterQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// scatter is one query's connection to all partitions, at one offset.
type scatter struct {
	service       *Service
	routes        []routing.Route
	partitionBits uint8
	snapshot      view.Snapshot
	// tier is the slowest tier of any answer so far.
	tier Tier
}

// coordinateOperation answers op from all partitions at snapshot.
func (s *Service) coordinateOperation(ctx context.Context, op *operation, placement *routing.Placement, snapshot view.Snapshot) (answer, error) {
	partitions := scatter{service: s, routes: placement.Routes, partitionBits: placement.Bits, snapshot: snapshot}
	if op.kind == kindSearch {
		release, err := s.scatterLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, 1)
		if err != nil {
			return answer{}, err
		}
		defer release()
		if placement.Bits >= minTwoRoundBits {
			return partitions.searchInTwoRounds(ctx, op)
		}
	}
	partitionOperation, skipCount := *op, op.skipCount
	if op.kind == kindGet {
		var err error
		if partitionOperation.insertionOffsets, skipCount, err = partitions.locatePage(ctx, op); err != nil {
			return answer{}, err
		}
		partitionOperation.skipCount = 0
		if op.limit != NoLimit {
			partitionOperation.limit += skipCount
		}
	}
	answers, err := partitions.gatherAnswers(ctx, &partitionOperation)
	if err != nil {
		return answer{}, err
	}
	merged := answer{tier: partitions.tier, count: sumCounts(answers), lists: make([]table.Rows, len(answers[0].lists))}
	lists := make([]table.Rows, len(answers))
	for listIndex := range merged.lists {
		for prefix := range answers {
			lists[prefix] = answers[prefix].lists[listIndex]
		}
		if op.kind == kindSearch {
			merged.lists[listIndex] = table.MergeByDistance(lists, op.limit)
		} else {
			merged.lists[listIndex] = table.MergeByInsertion(lists, skipCount, op.limit)
		}
	}
	if sizeBytes := merged.getSizeBytes(); sizeBytes > MaxResultBytes {
		return answer{}, errcode.Errorf(errcode.TooLarge, "result of %d bytes exceeds the limit of %d", sizeBytes, MaxResultBytes)
	}
	return merged, nil
}

// gatherAnswers runs op on every partition, and fails if any of them fails. A partition on this node is
// hedged like the others, because it may be cold here and warm on its previous owner.
func (s *scatter) gatherAnswers(ctx context.Context, op *operation) ([]answer, error) {
	var idsByPrefix [][][]byte
	if op.IDs != nil {
		idsByPrefix = make([][][]byte, len(s.routes))
		for _, id := range op.IDs {
			prefix := s.findPrefix(id)
			idsByPrefix[prefix] = append(idsByPrefix[prefix], id)
		}
	}
	answers := make([]answer, len(s.routes))
	calls, ctx := errgroup.WithContext(ctx)
	for prefix, route := range s.routes {
		partitionOperation := *op
		partitionOperation.key.Hashes = collection.HashRange{Prefix: uint32(prefix), Bits: s.partitionBits}
		partitionOperation.snapshot = s.snapshot
		if op.IDs != nil {
			if partitionOperation.IDs = idsByPrefix[prefix]; partitionOperation.IDs == nil {
				answers[prefix].lists = make([]table.Rows, op.getListCount())
				continue
			}
		}
		calls.Go(func() (err error) {
			if partitionOperation.snapshot.Batches, err = record.FilterBatches(nil, s.snapshot.Batches, partitionOperation.key.Hashes); err != nil {
				return err
			}
			answers[prefix], err = s.service.forwardOperation(ctx, route, route.SelectNode(), &partitionOperation)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	for prefix := range answers {
		if listCount := len(answers[prefix].lists); listCount != op.getListCount() {
			return nil, errcode.Errorf(errcode.Internal, "partition %d returned %d lists, expected %d", prefix, listCount, op.getListCount())
		}
		s.tier = max(s.tier, answers[prefix].tier)
	}
	return answers, nil
}

func (s *scatter) findPrefix(id []byte) uint64 {
	return collection.HashRecordID(id) >> (64 - s.partitionBits)
}

func sumCounts(answers []answer) (count int) {
	for index := range answers {
		count += answers[index].count
	}
	return count
}

// rankedOffset is an insertion offset and the number of matching rows inserted before it.
type rankedOffset struct {
	offset collection.Offset
	rank   int
}

// locatePage returns a range of insertion offsets that holds the page of the get op and few other rows, and
// the number of rows to skip within it. Only counts cross the network, however deep the page is.
func (s *scatter) locatePage(ctx context.Context, op *operation) (offsets collection.OffsetRange, skipCount int, err error) {
	if op.IDs != nil || (op.skipCount <= pageSlackRowCount && op.limit <= pageSlackRowCount) || s.snapshot.HeadOffset == 0 {
		return collection.OffsetRange{}, op.skipCount, nil
	}
	countRows := func(end collection.Offset) (int, error) {
		answers, err := s.gatherAnswers(ctx, &operation{
			kind: kindCount, key: op.key, Selector: op.Selector, insertionOffsets: collection.OffsetRange{End: end},
		})
		return sumCounts(answers), err
	}
	end := rankedOffset{offset: s.snapshot.HeadOffset}
	if end.rank, err = countRows(end.offset); err != nil {
		return offsets, 0, err
	}
	var start rankedOffset
	if start, err = findOffsetByRank(start, end, op.skipCount-pageSlackRowCount, countRows); err != nil {
		return offsets, 0, err
	}
	if op.limit > pageSlackRowCount {
		end, err = findOffsetByRank(start, end, op.skipCount+op.limit, countRows)
	}
	return collection.OffsetRange{Start: start.offset, End: end.offset}, op.skipCount - start.rank, err
}

// findOffsetByRank returns an offset between low and high whose rank is in [minRank, minRank +
// pageSlackRowCount], or high if its rank is lower. It alternates interpolation, which usually needs one
// probe, with bisection, which bounds the probes by twice the logarithm of the range. The search ends,
// because one offset inserts at most one row.
func findOffsetByRank(low, high rankedOffset, minRank int, countRows func(end collection.Offset) (int, error)) (rankedOffset, error) {
	for probeCount := 0; low.rank < minRank; probeCount++ {
		if high.rank <= minRank+pageSlackRowCount {
			return high, nil
		}
		fraction := 0.5
		if probeCount%2 == 0 {
			fraction = float64(minRank+pageSlackRowCount/2-low.rank) / float64(high.rank-low.rank)
		}
		probe := rankedOffset{offset: min(low.offset+1+collection.Offset(fraction*float64(high.offset-low.offset)), high.offset-1)}
		var err error
		if probe.rank, err = countRows(probe.offset); err != nil {
			return rankedOffset{}, err
		}
		if probe.rank < minRank {
			low = probe
		} else {
			high = probe
		}
	}
	return low, nil
}

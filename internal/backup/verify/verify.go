// Package verify checks manifests against the objects and the checksums that they refer to.
//
// Invariant: a collection of a running cluster is reported only if its manifest still has the segment after
// the read failed. A blob is deleted only after it has left every manifest, so compaction causes no report.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// readConcurrency bounds the reads in progress, each of up to 32 MiB.
	readConcurrency = 16
	// maxRunBytes bounds the neighbours in a pack that share one request.
	maxRunBytes = objectstore.PartBytes
	// maxGroupLength bounds the manifests in memory. A pack is read once per group that refers to it.
	maxGroupLength, scrubGroupLength = 1 << 18, 1 << 13
)

// Damage is a segment that is missing or fails its checksum.
type Damage struct {
	Collection shardproto.CollectionSpec
	// CollectionName is empty unless the caller of the check sets it.
	CollectionName string
	IsInRecycleBin bool
	Segment        collection.Segment
	Err            error
}

// Report is the result of a check.
type Report struct {
	// CollectionCount omits the collections in the recycle bin, whose segments are checked too.
	CollectionCount, SegmentCount int
	SegmentBytes                  int64
	Damages                       []Damage
}

// AddReport adds the counts and the damages of other.
func (r *Report) AddReport(other Report) {
	r.CollectionCount += other.CollectionCount
	r.SegmentCount += other.SegmentCount
	r.SegmentBytes += other.SegmentBytes
	r.Damages = append(r.Damages, other.Damages...)
}

// GetError returns nil if nothing is damaged.
func (r *Report) GetError() error {
	if len(r.Damages) == 0 {
		return nil
	}
	first := r.Damages[0]
	return fmt.Errorf("damaged_segment_count=%d; the first is in collection_id=%s of tenant=%q: %w",
		len(r.Damages), first.Collection.Reference.ID, first.Collection.Reference.Tenant, first.Err)
}

// CheckCluster checks the collections of a running cluster for which isSelected is true.
func CheckCluster(ctx context.Context, shards *shardclient.Client, store objectstore.Store, isSelected func(*shardproto.CollectionInfo) bool) (total Report, _ error) {
	err := shards.VisitShards(ctx, func(shardID statemachine.ShardID, isNew func(collection.ID) bool) error {
		isChecked := func(info *shardproto.CollectionInfo) bool { return isNew(info.Reference.ID) && isSelected(info) }
		return checker{store, readConcurrency, maxGroupLength}.checkShard(ctx, shards, shardID, isChecked, total.AddReport)
	})
	return total, err
}

// ScrubShard checks the collections of a running shard with little memory, and passes addReport one part at a time.
func ScrubShard(ctx context.Context, shards *shardclient.Client, store objectstore.Store, shardID statemachine.ShardID, addReport func(Report)) error {
	return checker{store, 1, scrubGroupLength}.checkShard(ctx, shards, shardID, func(*shardproto.CollectionInfo) bool { return true }, addReport)
}

type checker struct {
	store                           objectstore.Store
	readConcurrency, maxGroupLength int
}

func (c checker) checkShard(
	ctx context.Context, shards *shardclient.Client, shardID statemachine.ShardID, isSelected func(*shardproto.CollectionInfo) bool, addReport func(Report),
) error {
	var group []shardproto.CollectionInfo
	for after, isLast := (collection.ID{}), false; !isLast; {
		page, err := shards.ScanCollections(ctx, shardID, after, c.maxGroupLength)
		if err != nil {
			return err
		}
		for _, info := range page {
			if after = info.Reference.ID; isSelected(&info) {
				group = append(group, info)
			}
		}
		if isLast = len(page) == 0; isLast || len(group) >= c.maxGroupLength {
			report, err := c.checkLiveCollections(ctx, shards, group)
			if addReport(report); err != nil {
				return err
			}
			group = nil
		}
	}
	return nil
}

// checkLiveCollections checks again, with its current manifest, each collection whose failed segment was replaced.
func (c checker) checkLiveCollections(ctx context.Context, shards *shardclient.Client, infos []shardproto.CollectionInfo) (Report, error) {
	report, err := c.checkCollections(ctx, infos)
	suspects := report.Damages
	report.Damages = nil
	for err == nil && len(suspects) > 0 {
		var changed []shardproto.CollectionInfo
		suspectsByCollection := map[shardproto.CollectionSpec][]Damage{}
		for _, suspect := range suspects {
			suspectsByCollection[suspect.Collection] = append(suspectsByCollection[suspect.Collection], suspect)
		}
		for spec, suspects := range suspectsByCollection {
			current, err := shards.FindCollection(ctx, spec.Reference.ID)
			if err != nil {
				return report, err
			} else if current == nil {
				continue
			}
			confirmed := slices.DeleteFunc(suspects, func(suspect Damage) bool {
				return !slices.ContainsFunc(current.Manifest.Segments, func(entry collection.Segment) bool {
					return compareSegments(entry, suspect.Segment) == 0
				})
			})
			if report.Damages = append(report.Damages, confirmed...); len(confirmed) == 0 {
				changed = append(changed, *current)
			}
		}
		var repeated Report
		repeated, err = c.checkCollections(ctx, changed)
		suspects = repeated.Damages
	}
	return report, err
}

// compareSegments orders by location. The partitions of a split refer to equal segments.
func compareSegments(left, right collection.Segment) int {
	return cmp.Or(collection.CompareObjectIDs(left.Object, right.Object), cmp.Compare(left.Position, right.Position))
}

// CheckCollections reads every segment of manifests of one shard. An unavailable store is an error, not damage.
func CheckCollections(ctx context.Context, store objectstore.Store, infos []shardproto.CollectionInfo) (Report, error) {
	return checker{store: store, readConcurrency: readConcurrency}.checkCollections(ctx, infos)
}

func (c checker) checkCollections(ctx context.Context, infos []shardproto.CollectionInfo) (Report, error) {
	// A reference is a Damage without an error. Forks share segments, so only the first reference to each is read.
	var references []Damage
	var report Report
	for index := range infos {
		info := &infos[index]
		if !info.IsHidden {
			report.CollectionCount++
		}
		for _, entry := range info.Manifest.Segments {
			references = append(references,
				Damage{Collection: info.CollectionSpec, IsInRecycleBin: info.IsHidden, Segment: entry})
		}
	}
	slices.SortStableFunc(references, compareDamages)
	references = slices.CompactFunc(references, func(left, right Damage) bool {
		return compareDamages(left, right) == 0 && left.Collection == right.Collection
	})
	candidates := slices.CompactFunc(slices.Clone(references), func(left, right Damage) bool {
		return compareDamages(left, right) == 0
	})
	report.SegmentCount = len(candidates)

	var mutex sync.Mutex // guards report
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(c.readConcurrency)
	for len(candidates) > 0 {
		first, runLength := &candidates[0].Segment, 1
		for ; runLength < len(candidates); runLength++ {
			if next := &candidates[runLength].Segment; next.Object != first.Object || next.Position+next.Length-first.Position > maxRunBytes {
				break
			}
		}
		run := candidates[:runLength]
		candidates = candidates[runLength:]
		reads.Go(func() (err error) {
			checkRun(ctx, c.store, run)
			// A response can be corrupt although the object is intact.
			if slices.ContainsFunc(run, func(checked Damage) bool { return IsDamage(checked.Err) }) {
				checkRun(ctx, c.store, run)
			}
			mutex.Lock()
			defer mutex.Unlock()
			for _, checked := range run {
				report.SegmentBytes += int64(checked.Segment.Length)
				if IsDamage(checked.Err) {
					report.Damages = appendDamages(report.Damages, references, checked)
				} else {
					err = cmp.Or(err, checked.Err)
				}
			}
			return err
		})
	}
	err := reads.Wait()
	return report, err
}

func compareDamages(left, right Damage) int { return compareSegments(left.Segment, right.Segment) }

// appendDamages reports the error of checked for each of the sorted references to its segment.
func appendDamages(damages, references []Damage, checked Damage) []Damage {
	firstIndex, _ := slices.BinarySearchFunc(references, checked, compareDamages)
	for _, damage := range references[firstIndex:] {
		if compareDamages(damage, checked) != 0 {
			break
		}
		damage.Err = checked.Err
		damages = append(damages, damage)
	}
	return damages
}

// IsDamage reports whether a read found a missing or corrupt object, as opposed to an unavailable store.
func IsDamage(err error) bool {
	coded, isCoded := errors.AsType[*errcode.Error](err)
	return isCoded && (coded.Code == errcode.NotFound || coded.Code == errcode.Corruption)
}

// checkRun sets the Err of segments that are neighbours in one blob.
func checkRun(ctx context.Context, store objectstore.Store, run []Damage) {
	first, last := &run[0].Segment, &run[len(run)-1].Segment
	key := first.Object.FormatKey()
	if len(run) == 1 && first.Length > maxRunBytes {
		run[0].Err = segment.VerifyRanges(first, func(position int64, destination []byte) error {
			return objectstore.ReadBlobRange(ctx, store, key, int64(first.Position)+position, destination)
		})
		return
	}
	data := make([]byte, last.Position+last.Length-first.Position)
	err := objectstore.ReadBlobRange(ctx, store, key, int64(first.Position), data)
	if len(run) > 1 && IsDamage(err) {
		// The blob may be truncated or lack one part, which leaves some of the segments intact.
		checkRun(ctx, store, run[:len(run)/2])
		checkRun(ctx, store, run[len(run)/2:])
		return
	}
	for index := range run {
		if entry := &run[index].Segment; err == nil {
			run[index].Err = segment.Verify(entry, data[entry.Position-first.Position:][:entry.Length])
		} else {
			run[index].Err = err
		}
	}
}

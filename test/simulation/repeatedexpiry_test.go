package simulation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// compactionState is the part of a cluster's unfinished work at one instant.
type compactionState struct {
	infos            []shardproto.CollectionInfo
	unreferencedKeys []string
}

// waitForCompaction requires that checkCompaction succeeds, unless an expiry repeats. A large collection logs one for
// each read until a merge has dropped its expired records, and its standby reads every 2 s (docs/guide/expiry.md). The
// cluster then need never be idle. After strictDuration, all work of one instant must therefore end instead.
func (c *cluster) waitForCompaction() {
	c.t.Helper()
	const strictDuration = 30 * time.Second
	var earlier *compactionState
	startTime := time.Now()
	c.waitUntil(func() error {
		err := c.checkCompaction()
		if err == nil || time.Since(startTime) < strictDuration || c.backgroundCount.Load() > 0 {
			return err
		}
		current, readErr := c.readCompactionState()
		switch {
		case readErr != nil || !slices.ContainsFunc(current.infos, hasExpiredRecord):
			return err
		case earlier == nil:
			earlier = current
			return err
		}
		c.counters.addCount("repeated expiry", 1)
		return errors.Join(current.checkProgress(earlier), c.checkCatalog(current.infos))
	})
}

func hasExpiredRecord(info shardproto.CollectionInfo) bool {
	return slices.ContainsFunc(info.Manifest.Segments, func(entry collection.Segment) bool {
		return entry.FirstExpiry != 0 && int64(entry.FirstExpiry) <= time.Now().Unix()
	})
}

func (c *cluster) readCompactionState() (*compactionState, error) {
	infos, scanErr := c.scanCollections()
	objects, err := c.store.memory.ListObjects(context.Background(), collection.SegmentKeyPrefix, "", 1<<20)
	state, isReferenced := &compactionState{infos: infos}, map[string]bool{}
	for _, info := range infos {
		for _, entry := range info.Manifest.Segments {
			isReferenced[entry.Object.FormatKey()] = true
		}
	}
	for _, object := range objects {
		if !isReferenced[getBlobKey(object.Key)] {
			state.unreferencedKeys = append(state.unreferencedKeys, object.Key)
		}
	}
	return state, errors.Join(scanErr, err)
}

// checkProgress requires that every offset of earlier is indexed, and that none of its unreferenced objects remains.
func (s *compactionState) checkProgress(earlier *compactionState) error {
	heads := map[collection.ID]collection.Offset{}
	for _, info := range earlier.infos {
		heads[info.Reference.ID] = info.HeadOffset
	}
	for _, info := range s.infos {
		head := heads[info.Reference.ID]
		isEarlierDelta := func(entry collection.Segment) bool {
			return entry.Kind == collection.SegmentDelta && entry.Offsets.Start < head
		}
		if info.Manifest.CompactedOffset < head || slices.ContainsFunc(info.Manifest.Segments, isEarlierDelta) {
			return fmt.Errorf("collection has a backlog below offset=%d: %+v", head, info)
		}
	}
	for _, key := range s.unreferencedKeys {
		if slices.Contains(earlier.unreferencedKeys, key) {
			return fmt.Errorf("key=%s has leaked", key)
		}
	}
	return nil
}

package view

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// maxDownloadCount bounds the views that copy whole segments to the disk cache in the background.
	maxDownloadCount = 4
	// A prefetch or a standby may fill maxPrefetchDiskShare of the disk cache with open segments. The rest
	// is for queried views, and for the merged segments that they download beside the inputs.
	maxPrefetchDiskShare = 0.6
)

// download is the background copy of a view's large segments to the disk cache. The View's mutex guards it.
type download struct {
	// cancel is nil unless the download's goroutine runs.
	cancel context.CancelFunc
	// isTableChanged is set if the table may have segments that are not downloaded.
	isTableChanged bool
	// postponed holds the merged segments of the latest manifest whose inputs the table still uses.
	postponed []collection.Segment
	// finished holds those of them whose download has ended. A full disk counts too: the table then opens
	// the segment and releases the inputs, which frees their disk space.
	finished []collection.Segment
}

func hasLargeSegment(segments []collection.Segment) bool {
	return slices.ContainsFunc(segments, func(entry collection.Segment) bool { return !segment.IsSmall(&entry) })
}

func sumLengths(segments []collection.Segment) (sizeBytes int64) {
	for index := range segments {
		sizeBytes += int64(segments[index].Length)
	}
	return sizeBytes
}

// hasDiskSpace reports whether optional work may open segments.
func (v *View) hasDiskSpace(segments []collection.Segment) bool {
	blobs := v.cache.config.Blobs
	_, capacityBytes := blobs.GetUsage()
	if capacityBytes > 0 && float64(blobs.GetOpenBytes()+sumLengths(segments)) > maxPrefetchDiskShare*float64(capacityBytes) {
		return false
	}
	return !v.isSecondary() || v.cache.hasStandbySpace(segments, standbyAdmissionShare)
}

// postponeMerges returns manifest with the table's present segments in place of the merged ones that the disk
// cache lacks, and those merged segments. A merge can write gigabytes, and flushes must not wait for their download.
func (v *View) postponeMerges(rows *table.Table, manifest *collection.Manifest) (*collection.Manifest, []collection.Segment) {
	if _, capacityBytes := v.cache.config.Blobs.GetUsage(); capacityBytes == 0 || v.isPartial() {
		return manifest, nil
	}
	var finished []collection.Segment
	v.mutex.Lock()
	if v.download != nil {
		finished = v.download.finished
	}
	v.mutex.Unlock()
	return rows.PostponeMerges(manifest, func(entry *collection.Segment) bool {
		return segment.IsSmall(entry) || slices.Contains(finished, *entry)
	})
}

// startDownload copies the table's large segments, and then the postponed ones, to the disk cache, so that
// searches do not read the object store. It does not pin the view.
func (v *View) startDownload(manifest *collection.Manifest, postponed []collection.Segment) {
	if !hasLargeSegment(manifest.SelectSegments(v.key.Hashes)) {
		return
	}
	v.cache.markMapped(v)
	v.mutex.Lock()
	if v.download == nil {
		v.download = &download{}
	}
	state := v.download
	state.isTableChanged, state.postponed = true, postponed
	state.finished = slices.DeleteFunc(slices.Clone(state.finished), func(entry collection.Segment) bool { return !slices.Contains(postponed, entry) })
	if len(state.finished) > 0 {
		v.requestManifest()
	}
	if state.cancel != nil {
		v.mutex.Unlock()
		return
	}
	ctx, cancel := context.WithCancel(v.cache.ctx)
	state.cancel = cancel
	v.mutex.Unlock()
	v.cache.StartTask(func(context.Context) {
		defer cancel()
		for v.runDownloadStep(ctx, state) {
		}
	})
}

// requestManifest makes the next barrier apply the current manifest in the background.
func (v *View) requestManifest() {
	v.knownVersion.Store(0)
	v.seenVersion.Store(0)
}

// runDownloadStep downloads the table's segments and one postponed segment, and returns false if nothing is left.
func (v *View) runDownloadStep(ctx context.Context, state *download) bool {
	v.mutex.Lock()
	isTableChanged := state.isTableChanged
	state.isTableChanged = false
	hasPostponed := len(state.postponed) > 0
	v.mutex.Unlock()
	var err error
	if rows := v.table.Load(); rows != nil && isTableChanged {
		err = v.downloadTable(ctx, rows)
	}
	defer func() {
		if err != nil && ctx.Err() == nil {
			v.cache.config.Logger.Warn("segment download failed", "collection_id", v.key.Collection.ID, "error", err)
		}
	}()
	if hasPostponed {
		defer acquireDownloadSlot(ctx, v.cache.pacedDownloadSlots)()
	}

	v.mutex.Lock()
	postponed := state.postponed
	// The newest merge is the smallest, and replaces the most segments per byte.
	index := len(postponed) - 1
	for index >= 0 && slices.Contains(state.finished, postponed[index]) {
		index--
	}
	if v.table.Load() == nil || ctx.Err() != nil || (!state.isTableChanged && index < 0) {
		state.cancel = nil
		v.mutex.Unlock()
		return false
	}
	v.mutex.Unlock()

	if hasPostponed && index >= 0 {
		entry := postponed[index]
		fetchErr := v.cache.config.Blobs.FetchFile(v.cache.config.Blobs.WithPacing(ctx), entry.Object, int64(entry.Position), int64(entry.Length))
		v.mutex.Lock()
		if errcode.GetCode(fetchErr) == errcode.NotFound || v.hasStoreFailed(ctx, fetchErr) {
			// A later merge has replaced it, or the next manifest postpones it again.
			state.postponed = slices.DeleteFunc(slices.Clone(state.postponed), func(other collection.Segment) bool { return other == entry })
		} else {
			state.finished, err = append(slices.Clip(state.finished), entry), errors.Join(err, fetchErr)
		}
		v.mutex.Unlock()
		v.requestManifest()
	}
	return true
}

// downloadTable tries again if the disk cache is full, because the node then closes the files of its standbys.
func (v *View) downloadTable(ctx context.Context, rows *table.Table) error {
	const maxAttemptCount, retryDelay = 2, 2 * time.Second
	for attemptCount := 1; ; attemptCount++ {
		release := acquireDownloadSlot(ctx, v.cache.downloadSlots)
		err := rows.Prefetch(ctx)
		release()
		if !errors.Is(err, blobcache.ErrFull) || attemptCount == maxAttemptCount || !clock.SleepFor(ctx, retryDelay) {
			return err
		}
	}
}

// acquireDownloadSlot returns without a slot if ctx ends first.
func acquireDownloadSlot(ctx context.Context, slots chan struct{}) (release func()) {
	select {
	case slots <- struct{}{}:
		return func() { <-slots }
	case <-ctx.Done():
		return func() {}
	}
}

package blobcache

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The cached small ranges of a blob are in two files. NAME.ranges is sparse, and has each range at its position
// in the blob. NAME.index has the position and the length of each range, both as int64.
const (
	packNameFormat   = "%x-%x-%x"
	rangeDataSuffix  = ".ranges"
	rangeIndexSuffix = ".index"
	indexRecordBytes = 16
	// rangeOverheadBytes is charged for the partly used disk blocks at the ends of a range.
	rangeOverheadBytes = 4 << 10
	packLockCount      = 64
)

type span struct{ position, length int64 }

type rangeState struct {
	// sequence identifies the range's entry in the eviction queue.
	sequence uint32
	isUsed   bool
}

// queuedRange is an entry of the eviction queue. It is stale once its range is removed.
type queuedRange struct {
	key       rangeKey
	queueTime int64 // Unix nanoseconds
	sequence  uint32
}

func (k rangeKey) getSpan() span { return span{k.position, k.length} }

func (c *Cache) formatPackPath(object collection.ObjectID) string {
	return filepath.Join(c.directory, fmt.Sprintf(packNameFormat, object.Shard, object.Epoch, object.Sequence))
}

// getPackLock returns the lock that orders changes to the files of object. It is acquired before Cache.mutex.
func (c *Cache) getPackLock(object collection.ObjectID) *sync.Mutex {
	return &c.packLocks[(uint64(object.Epoch)+uint64(object.Shard)*7+uint64(object.Sequence))%packLockCount]
}

func (c *Cache) hasRangeLocked(key rangeKey) bool {
	_, isPresent := c.packs[key.object][key.getSpan()]
	return isPresent
}

func (c *Cache) isQueuedLocked(queued queuedRange) bool {
	state, isPresent := c.packs[queued.key.object][queued.key.getSpan()]
	return isPresent && state.sequence == queued.sequence
}

// addRangeLocked adds a range, or moves it to the back of the eviction queue.
func (c *Cache) addRangeLocked(key rangeKey) {
	if c.packs[key.object] == nil {
		c.packs[key.object] = map[span]rangeState{}
	}
	if !c.hasRangeLocked(key) {
		c.rangeCount++
		c.usedBytes += key.length + rangeOverheadBytes
	}
	if len(c.evictionQueue) > 2*c.rangeCount {
		c.evictionQueue = slices.DeleteFunc(c.evictionQueue, func(queued queuedRange) bool { return !c.isQueuedLocked(queued) })
	}
	c.lastSequence++
	c.packs[key.object][key.getSpan()] = rangeState{sequence: c.lastSequence}
	c.evictionQueue = append(c.evictionQueue, queuedRange{key, time.Now().UnixNano(), c.lastSequence})
}

// removeRangeLocked leaves the range's bytes to eraseRemovedRanges.
func (c *Cache) removeRangeLocked(key rangeKey) {
	if !c.hasRangeLocked(key) {
		return
	}
	if delete(c.packs[key.object], key.getSpan()); len(c.packs[key.object]) == 0 {
		delete(c.packs, key.object)
	}
	c.setSecondaryRangeLocked(key, false)
	c.rangeCount--
	c.usedBytes -= key.length + rangeOverheadBytes
	c.erasures[key.object] = append(c.erasures[key.object], key.getSpan())
}

// advanceEvictionLocked is one step of the CLOCK algorithm.
func (c *Cache) advanceEvictionLocked() {
	front := c.evictionQueue[0]
	c.evictionQueue = c.evictionQueue[1:]
	switch {
	case !c.isQueuedLocked(front):
	case c.packs[front.key.object][front.key.getSpan()].isUsed:
		c.addRangeLocked(front.key)
	default:
		c.removeRangeLocked(front.key)
	}
}

// eraseRemovedRanges frees the disk blocks of removed ranges. Every caller that may have removed one calls it
// after it has released its locks, so the disk exceeds the capacity only by the writes in progress.
func (c *Cache) eraseRemovedRanges() {
	c.mutex.Lock()
	erasures := c.erasures
	if len(erasures) == 0 {
		c.mutex.Unlock()
		return
	}
	c.erasures = map[collection.ObjectID][]span{}
	c.mutex.Unlock()
	for object, spans := range erasures {
		if err := c.eraseSpans(object, spans); err != nil && !errors.Is(err, os.ErrNotExist) {
			c.config.Logger.Warn("cannot erase cached ranges", "error", err)
		}
	}
}

func (c *Cache) eraseSpans(object collection.ObjectID, spans []span) error {
	packLock := c.getPackLock(object)
	packLock.Lock()
	defer packLock.Unlock()
	c.mutex.Lock()
	isEmpty := c.packs[object] == nil
	spans = slices.DeleteFunc(spans, func(erased span) bool { return c.hasRangeLocked(rangeKey{object, erased.position, erased.length}) })
	c.mutex.Unlock()
	path := c.formatPackPath(object)
	if isEmpty {
		return errors.Join(os.Remove(path+rangeDataSuffix), os.Remove(path+rangeIndexSuffix))
	}
	file, err := os.OpenFile(path+rangeDataSuffix, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, erased := range joinAdjacentSpans(spans) {
		err = errors.Join(err, eraseFileRange(file, erased.position, erased.length))
	}
	return errors.Join(err, file.Close(), c.writeIndex(object))
}

func joinAdjacentSpans(spans []span) []span {
	slices.SortFunc(spans, func(left, right span) int { return int(left.position - right.position) })
	joined := spans[:0]
	for _, next := range spans {
		if last := len(joined) - 1; last >= 0 && joined[last].position+joined[last].length == next.position {
			joined[last].length += next.length
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// overwriteWithZeros erases a range where the file system cannot free it.
func overwriteWithZeros(file *os.File, position, length int64) error {
	_, err := file.WriteAt(make([]byte, length), position)
	return err
}

// writeIndex needs the pack's lock.
func (c *Cache) writeIndex(object collection.ObjectID) error {
	c.mutex.Lock()
	fields := make([]int64, 0, 2*len(c.packs[object]))
	for cached := range c.packs[object] {
		fields = append(fields, cached.position, cached.length)
	}
	c.mutex.Unlock()
	// O_TRUNC would make ext4 flush the file when it is closed.
	file, err := os.OpenFile(c.formatPackPath(object)+rangeIndexSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	byteCount, err := file.Write(wire.CastToBytes(fields))
	return errors.Join(err, file.Truncate(int64(byteCount)), file.Close())
}

// storeRanges caches spans of object, which are in position order. data starts at dataPosition of the blob.
// A failure only leaves them uncached.
func (c *Cache) storeRanges(object collection.ObjectID, spans []span, dataPosition int64, data []byte) {
	if c.directory == "" || len(spans) == 0 {
		return
	}
	defer c.eraseRemovedRanges()
	packLock := c.getPackLock(object)
	packLock.Lock()
	defer packLock.Unlock()
	var byteCount int64
	for _, stored := range spans {
		byteCount += stored.length + rangeOverheadBytes
	}
	c.mutex.Lock()
	isReserved := c.ctx.Err() == nil && c.reserveBytesLocked(byteCount) == nil
	c.mutex.Unlock()
	if !isReserved {
		return
	}
	err := c.writeSpans(object, joinAdjacentSpans(slices.Clone(spans)), dataPosition, data)
	c.mutex.Lock()
	c.usedBytes -= byteCount
	_, isDeleted := c.deletedObjects[object]
	for _, stored := range spans {
		key := rangeKey{object, stored.position, stored.length}
		if c.addRangeLocked(key); err != nil || isDeleted {
			c.removeRangeLocked(key)
		}
	}
	c.mutex.Unlock()
	if err = errors.Join(err, c.writeIndex(object)); err != nil {
		c.config.Logger.Warn("cannot write to the disk cache", "error", err)
	}
}

func (c *Cache) writeSpans(object collection.ObjectID, spans []span, dataPosition int64, data []byte) error {
	file, err := os.OpenFile(c.formatPackPath(object)+rangeDataSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	for index := 0; index < len(spans) && err == nil; index++ {
		_, err = file.WriteAt(data[spans[index].position-dataPosition:][:spans[index].length], spans[index].position)
	}
	c.queueWriteback(file.Name(), span{dataPosition, int64(len(data))})
	return errors.Join(err, file.Close())
}

// loadPacks runs before the cache is shared.
func (c *Cache) loadPacks() error {
	entries, err := os.ReadDir(c.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var object collection.ObjectID
		name, isData := strings.CutSuffix(entry.Name(), rangeDataSuffix)
		if _, err := fmt.Sscanf(name, packNameFormat, &object.Shard, &object.Epoch, &object.Sequence); err != nil || !isData {
			continue
		}
		// An unreadable index is an empty one.
		index, _ := os.ReadFile(c.formatPackPath(object) + rangeIndexSuffix)
		for ; len(index) >= indexRecordBytes; index = index[indexRecordBytes:] {
			reader := wire.NewReader(index)
			key := rangeKey{object, int64(reader.ReadUint64()), int64(reader.ReadUint64())}
			if key.position >= 0 && key.length > 0 && key.length <= c.config.CapacityBytes {
				c.addRangeLocked(key)
			}
		}
		if c.packs[object] == nil {
			c.erasures[object] = nil
		}
	}
	c.eraseRemovedRanges()
	return nil
}

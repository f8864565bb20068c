package bench

import (
	"fmt"
	"math/rand/v2"
	"sync"
)

type sizeClass string

const (
	classSmall  sizeClass = "small"
	classMedium sizeClass = "medium"
	classLarge  sizeClass = "large"
	classBulk   sizeClass = "bulk"
)

type writeKind string

const (
	writeInsert    writeKind = "add"
	writeOverwrite writeKind = "upsert"
	writeDelete    writeKind = "delete"
)

// outcome is what a client knows about a write after its response.
type outcome uint8

const (
	outcomeAcknowledged outcome = iota
	outcomeRejected
	outcomeUnknown
)

// A slot packs the model of one key: 29 bits of version, three flags, and the collection's
// acknowledgement sequence at the key's last change.
type slot uint64

const (
	slotLive slot = 1 << (29 + iota)
	// slotPending is set while a write is in flight, and permanently after an unknown outcome. No other
	// write touches a pending key, so it holds either its acknowledged state or the result of that write.
	slotPending
	slotPendingDelete
	slotVersionMask = slotLive - 1
)

func (s slot) getVersion() uint32     { return uint32(s & slotVersionMask) }
func (s slot) getSequence() uint32    { return uint32(s >> 32) }
func (s slot) hasFlag(flag slot) bool { return s&flag != 0 }

// collectionModel is the expected state of this copy's keys of one collection. The exported fields are saved between runs.
type collectionModel struct {
	Index  int
	Class  sizeClass
	Tenant int
	// Path is the collection's URL path.
	Path string
	// Slot i holds the key i*KeyStride + KeyOffset. A stride above 1 means that other copies write too.
	KeyStride, KeyOffset int
	InitialSize, Cap     int
	UserCount            int
	// wasWritten is set if the collection had records when this run created or found it.
	wasWritten bool

	mutex sync.Mutex // guards the fields below
	Slots []slot
	// FreeSlots are absent and not pending.
	FreeSlots []int32
	Sequence  uint32
	isTouched bool
}

func (c *collectionModel) formatName() string { return fmt.Sprintf("%s-%d", c.Class, c.Index) }

func (c *collectionModel) getKey(slotIndex int) int { return slotIndex*c.KeyStride + c.KeyOffset }

// getKeyCount estimates the number of keys that all copies have used.
func (c *collectionModel) getKeyCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.Slots) * c.KeyStride
}

func (c *collectionModel) getUser(key int) int {
	return int((uint64(key) * 0x9e3779b97f4a7c15 >> 32) % uint64(c.UserCount))
}

// keyVersion is one record of a write.
type keyVersion struct {
	slotIndex int
	version   uint32
}

// startWrite reserves up to recordCount keys. At the cap an insert becomes an overwrite, and without
// live keys any write becomes an insert.
func (c *collectionModel) startWrite(kind writeKind, recordCount int) (writeKind, []keyVersion) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	room := c.Cap - len(c.Slots) + len(c.FreeSlots)
	if kind == writeInsert && room <= 0 {
		kind = writeOverwrite
	}
	records := make([]keyVersion, 0, recordCount)
	reserveSlot := func(slotIndex int) {
		c.Slots[slotIndex] |= slotPending
		if kind == writeDelete {
			c.Slots[slotIndex] |= slotPendingDelete
		}
		records = append(records, keyVersion{slotIndex, c.Slots[slotIndex].getVersion() + 1})
	}
	for attempt := 0; kind != writeInsert && len(c.Slots) > 0 && len(records) < recordCount && attempt < 4*recordCount+8; attempt++ {
		if slotIndex := rand.IntN(len(c.Slots)); c.Slots[slotIndex]&(slotLive|slotPending) == slotLive {
			reserveSlot(slotIndex)
		}
	}
	if len(records) > 0 {
		return kind, records
	}
	kind = writeInsert
	for range max(min(recordCount, room), 1) {
		if last := len(c.FreeSlots) - 1; last >= 0 {
			reserveSlot(int(c.FreeSlots[last]))
			c.FreeSlots = c.FreeSlots[:last]
		} else {
			c.Slots = append(c.Slots, 0)
			reserveSlot(len(c.Slots) - 1)
		}
	}
	return kind, records
}

// finishWrite records the outcome of a write.
func (c *collectionModel) finishWrite(kind writeKind, records []keyVersion, result outcome) {
	if result == outcomeUnknown {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Sequence++
	for _, record := range records {
		state := c.Slots[record.slotIndex] &^ (slotPending | slotPendingDelete)
		if result == outcomeAcknowledged {
			if state = slot(c.Sequence)<<32 | slot(record.version); kind != writeDelete {
				state |= slotLive
			}
		}
		if c.Slots[record.slotIndex] = state; !state.hasFlag(slotLive) {
			c.FreeSlots = append(c.FreeSlots, int32(record.slotIndex))
		}
	}
}

// startRead returns the sequence that a read starting now must reflect, and whether it is this run's first read.
func (c *collectionModel) startRead() (sequence uint32, isFirstTouch bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	isFirstTouch, c.isTouched = !c.isTouched, true
	return c.Sequence, isFirstTouch
}

// getSlot returns the model of key, and false if another copy owns it.
func (c *collectionModel) getSlot(key int) (slot, bool) {
	if key%c.KeyStride != c.KeyOffset {
		return 0, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if slotIndex := key / c.KeyStride; slotIndex < len(c.Slots) {
		return c.Slots[slotIndex], true
	}
	return 0, true
}

// checkVersion reports a returned record that cannot exist during a read that began at startSequence.
func (c *collectionModel) checkVersion(key int, version, startSequence uint32) error {
	state, isOwned := c.getSlot(key)
	current := state.getVersion()
	switch {
	case !isOwned,
		version == current && state.hasFlag(slotLive),
		version == current+1 && state&(slotPending|slotPendingDelete) == slotPending,
		version < current && state.getSequence() > startSequence:
		return nil
	case version < current:
		return fmt.Errorf("resurrected record: key=%d has version=%d, but version=%d (live=%t) was acknowledged before the read",
			key, version, current, state.hasFlag(slotLive))
	}
	return fmt.Errorf("record that was never written or was rejected: key=%d version=%d, acknowledged version=%d", key, version, current)
}

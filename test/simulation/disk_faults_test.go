package simulation

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// waitForReplication returns false if the fault period ends first.
func (f *fault) waitForReplication() bool {
	if f.HasSlotMoves && pollUntil(f.ctx, f.checkReplication) == nil {
		f.pauseNextMove() // The earlier pause may have ended meanwhile.
	}
	return pollUntil(f.ctx, f.checkReplication) == nil
}

// damageDisk calls damage once the cluster is fully replicated, and prevents other damage until it is again.
// damage reports whether it did anything.
func (f *fault) damageDisk(damage func(*host) bool) {
	if !f.isDiskDamaged.CompareAndSwap(false, true) {
		return
	}
	if !f.waitForReplication() {
		return
	}
	if h := f.pickLogHost(); damage(h) {
		f.recordFault("node", h)
		if !clock.SleepFor(f.ctx, statusDelay) || pollUntil(f.ctx, f.checkReadiness) != nil || !clock.SleepFor(f.ctx, statusDelay) {
			return
		}
	}
	f.isDiskDamaged.Store(false)
}

func (f *fault) replaceDisk(h *host, replace func(*waltest.Disk) *waltest.Disk) bool {
	return h.stopProcess(outage{duration: f.duration / 2, replaceDisk: replace})
}

func createEmptyDisk(*waltest.Disk) *waltest.Disk { return waltest.NewDisk() }

func (f *fault) eraseDisk() {
	f.damageDisk(func(h *host) bool { return f.replaceDisk(h, createEmptyDisk) })
}

// drawRollbackDuration spans from less than one write to several seconds.
func (f *fault) drawRollbackDuration() time.Duration {
	return drawDuration(f.random, pickValue(f.random, 20*time.Millisecond, 300*time.Millisecond, 1500*time.Millisecond))
}

// rollBackDisk restores a new image, or an earlier one, which may precede restarts, moves and other disks of the node.
func (f *fault) rollBackDisk() {
	f.damageDisk(func(h *host) bool {
		if f.random.IntN(3) > 0 {
			h.saveImage()
			clock.SleepFor(f.ctx, f.drawRollbackDuration())
		}
		return f.replaceDisk(h, h.restoreImage)
	})
}

func (f *fault) damageLastBatch() {
	f.damageDisk(func(h *host) bool { return f.replaceDisk(h, f.flipLastBatchBit) })
}

// flipLastBatchBit damages the synced WAL batch with the highest sequence. Without its seal, that looks like a torn write.
func (f *fault) flipLastBatchBit(disk *waltest.Disk) *waltest.Disk {
	// These restate the layout of a batch.
	const lengthPosition, sequencePosition, headerBytes, sealBodyLength, alignment = 4, 8, 20, 1, 512
	var lastPath string
	var lastSequence uint64
	var position int
	for path, contents := range disk.ReadFiles(walDirectory) {
		for offset, previous := 0, uint64(0); strings.HasSuffix(path, walSuffix) && offset+headerBytes <= len(contents); {
			length := headerBytes + int(binary.LittleEndian.Uint32(contents[offset+lengthPosition:]))
			sequence := binary.LittleEndian.Uint64(contents[offset+sequencePosition:])
			if offset > 0 && sequence != previous+1 || offset+length > len(contents) || length == headerBytes+sealBodyLength {
				break
			}
			if sequence > lastSequence {
				lastPath, lastSequence, position = path, sequence, offset+f.random.IntN(length)
			}
			offset, previous = offset+(length+alignment-1)/alignment*alignment, sequence
		}
	}
	if lastPath != "" {
		disk.FlipBit(f.t, lastPath, position)
	}
	return disk
}

// damageMinimalQuorum takes disk images, stops a minority and, in half of the cases, makes the store unreachable, in any
// order. After more writes the other log nodes crash too, and a minority of them loses some of those writes. The two
// minorities return first, and form a majority that lacks the writes. The addresses of the intact nodes may reach them
// meanwhile. The fault runs to its end, also after the fault period.
func (f *fault) damageMinimalQuorum() {
	const intactOutage = 4 * time.Second
	f.damageDisk(func(*host) (isDamaged bool) {
		hosts, minorityCount := f.pickHosts(membership.RoleLog, allHosts), f.ReplicationFactor/2
		intactIndex := minorityCount + 1 + f.random.IntN(minorityCount)
		absent, damaged, intact := hosts[:minorityCount], hosts[minorityCount:intactIndex], hosts[intactIndex:]
		stepInterval, writePeriod := pickValue(f.random, 50*time.Millisecond, 1500*time.Millisecond), f.drawRollbackDuration()
		crashTime := time.Now().Add(3*stepInterval + writePeriod)
		steps := []func(){
			func() {
				for _, h := range damaged {
					h.saveImage()
				}
			},
			func() { f.store.isUnreachable.Store(f.random.IntN(2) == 0) },
			func() {
				for _, h := range absent {
					h.stopProcess(outage{duration: time.Until(crashTime) + drawDuration(f.random, 200*time.Millisecond)})
				}
			},
		}
		order := f.random.Perm(len(steps))
		f.logger.Info("SIMULATION start of a "+f.name, "absent", absent, "damaged", damaged, "order", order)
		for _, index := range order {
			time.Sleep(stepInterval)
			steps[index]()
		}
		time.Sleep(writePeriod)
		f.recordPausedMove()
		for _, h := range intact {
			if h.stopProcess(outage{duration: intactOutage}); f.random.IntN(2) == 0 {
				defer f.redirectAddress(h, pickValue(f.random, hosts[:intactIndex]...))()
			}
		}
		for _, h := range damaged {
			isDamaged = f.replaceDisk(h, pickValue(f.random, h.restoreImage, h.restoreImage, f.flipLastBatchBit, createEmptyDisk)) || isDamaged
		}
		f.store.isUnreachable.Store(false)
		time.Sleep(intactOutage)
		return isDamaged
	})
}

// corruptDisk flips one bit. No disk is damaged after it, because the node may find the flipped bit much later.
func (f *fault) corruptDisk() {
	if f.isDiskDamaged.Swap(true) || !f.waitForReplication() {
		return
	}
	h := f.pickLogHost()
	isStopped := f.replaceDisk(h, func(disk *waltest.Disk) *waltest.Disk {
		files := disk.ReadFiles(dataDirectory)
		maps.DeleteFunc(files, func(_ string, contents []byte) bool { return len(contents) == 0 })
		path := pickValue(f.random, slices.Sorted(maps.Keys(files))...)
		offset := f.random.IntN(len(files[path]))
		// Most of a WAL file is padding.
		for offset > 0 && files[path][offset] == 0 {
			offset--
		}
		f.recordFault("node", h, "path", path, "offset", offset)
		disk.FlipBit(f.t, path, offset)
		return disk
	})
	if isStopped {
		f.recordPausedMove()
	}
}

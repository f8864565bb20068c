// Package waltest is an in-memory disk with faults. It works inside a testing/synctest bubble.
package waltest

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// startupFilePattern matches the files that pebble.Open writes under a mutex that its compaction scheduler also
// locks. A wait for space there stops virtual time, because a blocked Lock is not durable in a synctest bubble.
var startupFilePattern = regexp.MustCompile(`\.log$|\.dbtmp$|marker\.format-version\.`)

// Disk is a crashable file system whose faults can be switched at any time.
type Disk struct {
	vfs.FS
	memory    *vfs.MemFS
	writeback *writebackTable
	// IsFull fails every write and file creation with ENOSPC.
	IsFull atomic.Bool
	// ReservesStartupFiles exempts the files that match startupFilePattern from ENOSPC.
	ReservesStartupFiles atomic.Bool
	// CapacityBytes, if not 0, is the size that GetDiskUsage reports. The disk is full while its files have that size.
	CapacityBytes atomic.Int64
	// ForeignBytes is the part of CapacityBytes that other programs use.
	ForeignBytes atomic.Int64
	// FailsSync fails every fdatasync of a WAL file with EIO. Its dirty bytes stay readable, and are not written.
	FailsSync atomic.Bool
	// SyncDelay is the time.Duration that every fdatasync of a WAL file takes.
	SyncDelay atomic.Int64
	// unlinkedBytes is the space that Preallocate has given to open files without a name.
	unlinkedBytes atomic.Int64
}

// NewDisk returns an empty disk.
func NewDisk() *Disk { return wrapMemory(vfs.NewCrashableMem()) }

func wrapMemory(memory *vfs.MemFS) *Disk {
	d := &Disk{memory: memory, writeback: newWritebackTable()}
	d.FS = errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt:
			if d.ReservesStartupFiles.Load() && startupFilePattern.MatchString(operation.Path) {
				return nil
			}
			if usage, err := d.GetDiskUsage(""); d.IsFull.Load() || err == nil && usage.AvailBytes == 0 {
				return syscall.ENOSPC
			}
		default:
		}
		return nil
	}))
	return d
}

// GetDiskUsage returns vfs.ErrUnsupported without CapacityBytes.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	capacityBytes := d.CapacityBytes.Load()
	if capacityBytes == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	usedBytes := min(d.measureBytes("/")+d.unlinkedBytes.Load()+d.ForeignBytes.Load(), capacityBytes)
	return vfs.DiskUsage{AvailBytes: uint64(capacityBytes - usedBytes), TotalBytes: uint64(capacityBytes), UsedBytes: uint64(usedBytes)}, nil
}

func (d *Disk) measureBytes(path string) (size int64) {
	if info, err := d.memory.Stat(path); err == nil && !info.IsDir() {
		return info.Size()
	}
	names, _ := d.memory.List(path) // a deleted path has no files
	for _, name := range names {
		size += d.measureBytes(d.PathJoin(path, name))
	}
	return size
}

// OpenReadWrite is how the WAL opens its files.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil {
		return nil, err
	}
	return &walFile{File: file, disk: d, path: name}, nil
}

type walFile struct {
	vfs.File
	disk          *Disk
	path          string
	unlinkedBytes atomic.Int64
}

// Preallocate uses space only for a file that was removed.
func (f *walFile) Preallocate(_, length int64) error {
	if _, err := f.disk.memory.Stat(f.path); err == nil {
		return nil
	}
	if usage, err := f.disk.GetDiskUsage(""); f.disk.IsFull.Load() || err == nil && int64(usage.AvailBytes) < length {
		return syscall.ENOSPC
	}
	f.unlinkedBytes.Add(length)
	f.disk.unlinkedBytes.Add(length)
	return nil
}

func (f *walFile) Close() error {
	f.disk.unlinkedBytes.Add(-f.unlinkedBytes.Swap(0))
	return f.File.Close()
}

func (f *walFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.File.WriteAt(data, offset)
	f.disk.writeback.recordWrite(f.path, byteRange{offset, offset + int64(count)})
	return count, err
}

func (f *walFile) SyncData() error {
	time.Sleep(time.Duration(f.disk.SyncDelay.Load()))
	if f.disk.FailsSync.Load() {
		f.disk.writeback.recordFailedSync(f.path, f.disk.CloneAfterPowerLoss(nil, 0).ReadFiles(f.disk.PathDir(f.path))[f.path])
		return syscall.EIO
	}
	f.disk.writeback.recordSync(f.path)
	return f.Sync()
}

// CloneAfterPowerLoss returns a disk with the synced data, and unsyncedPercent of the other blocks.
func (d *Disk) CloneAfterPowerLoss(random *rand.Rand, unsyncedPercent int) *Disk {
	clone := wrapMemory(d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: random}))
	d.writeback.revertFailedRanges(clone.memory)
	clone.SyncDelay.Store(d.SyncDelay.Load())
	return clone
}

// ReadFiles returns the contents of the files under directory, by path.
func (d *Disk) ReadFiles(directory string) map[string][]byte {
	files := map[string][]byte{}
	names, _ := d.memory.List(directory) // a missing directory has no files
	for _, name := range names {
		path := d.PathJoin(directory, name)
		if info, err := d.memory.Stat(path); err == nil && info.IsDir() {
			maps.Copy(files, d.ReadFiles(path))
			continue
		}
		file, err := d.memory.Open(path)
		if err != nil {
			continue // deleted meanwhile
		}
		var contents bytes.Buffer
		if _, err := contents.ReadFrom(file); err == nil {
			files[path] = contents.Bytes()
		}
		_ = file.Close()
	}
	return files
}

// FlipBit durably inverts the lowest bit of the byte at offset.
func (d *Disk) FlipBit(t testing.TB, path string, offset int) {
	t.Helper()
	file, err := d.memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	var value [1]byte
	if _, err := file.ReadAt(value[:], int64(offset)); err != nil {
		t.Fatal(err)
	}
	value[0] ^= 1
	_, _ = file.WriteAt(value[:], int64(offset)) // a memory file does not fail
	_ = file.Sync()
	_ = file.Close()
}

package simulation

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/wal/waltest"
)

// cloneAfterKill returns a disk with all the data, on which what was unsynced is still unsynced, so that a
// later power loss drops it. The contents of a file whose directory entry was unsynced count as synced,
// and an unsynced removal is undone.
func (c *cluster) cloneAfterKill(disk *waltest.Disk) *waltest.Disk {
	synced, current := disk.CloneAfterPowerLoss(nil, 0), disk.CloneAfterPowerLoss(c.noise, 100)
	if !maps.EqualFunc(synced.ReadFiles(""), disk.CloneAfterPowerLoss(nil, 0).ReadFiles(""), bytes.Equal) {
		return current // A sync ran between the two clones.
	}
	if err := copyChanges(current, synced, ""); err != nil {
		c.reportViolation("copy the unsynced data: %v", err)
	}
	return synced
}

// copyChanges copies directory from source to target, and syncs only the files and directories that it creates.
func copyChanges(source, target vfs.FS, directory string) error {
	sourceNames, sourceErr := source.List(directory)
	targetNames, targetErr := target.List(directory)
	if err := errors.Join(sourceErr, targetErr); err != nil {
		return err
	}
	for _, name := range sourceNames {
		path, isNew := source.PathJoin(directory, name), !slices.Contains(targetNames, name)
		info, err := source.Stat(path)
		switch {
		case err != nil:
		case info.IsDir():
			err = errors.Join(target.MkdirAll(path, 0o700), copyChanges(source, target, path))
		case !isNew && directory != walDirectory && !bytes.HasPrefix(readFile(source, path), readFile(target, path)):
			// Only the WAL overwrites files, so an unsynced rename has replaced this one with a synced file.
			err = errors.Join(target.Remove(path), copyFile(source, target, path), syncPath(target, path))
		default:
			err = copyFile(source, target, path)
		}
		if err == nil && isNew {
			err = syncPath(target, path)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// readFile needs no error, because path exists on a disk without faults.
func readFile(disk vfs.FS, path string) []byte {
	file, _ := disk.Open(path)
	contents, _ := io.ReadAll(file)
	_ = file.Close()
	return contents
}

func copyFile(source, target vfs.FS, path string) error {
	output, err := target.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = output.WriteAt(readFile(source, path), 0)
	return errors.Join(err, output.Close())
}

func syncPath(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func TestKillKeepsAnUnsyncedRenameAtomic(t *testing.T) {
	disk := waltest.NewDisk()
	writeFile := func(path, contents string) {
		file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		_, err = file.Write([]byte(contents))
		requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
	}
	writeFile("file", "longer old contents")
	requireNoError(t, syncPath(disk, ""))
	writeFile("temporary", "new")
	requireNoError(t, disk.Rename("temporary", "file"))
	killed := (&cluster{t: t, noise: rand.New(rand.NewPCG(1, 1))}).cloneAfterKill(disk)
	if contents := string(killed.ReadFiles("")["file"]); contents != "new" {
		t.Errorf("after the kill contents=%q, expected the new ones", contents)
	}
	if contents := string(killed.CloneAfterPowerLoss(nil, 0).ReadFiles("")["file"]); contents != "longer old contents" {
		t.Errorf("after a later power loss contents=%q, expected the old ones", contents)
	}
}

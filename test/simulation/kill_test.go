package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/wal/waltest"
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
		default:
			err = copyFile(source, target, path, info.Size())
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

func copyFile(source, target vfs.FS, path string, size int64) error {
	input, err := source.Open(path)
	if err != nil {
		return err
	}
	output, err := target.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		contents := make([]byte, size)
		_, _ = input.ReadAt(contents, 0) // A memory file fails only if it is empty.
		_, err = output.WriteAt(contents, 0)
		err = errors.Join(err, output.Close())
	}
	return errors.Join(err, input.Close())
}

func syncPath(disk vfs.FS, path string) error {
	file, err := disk.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

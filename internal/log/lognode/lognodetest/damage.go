package lognodetest

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// DamageCheckpoint overwrites the first half of each table of a node's checkpoint store.
func (c *Cluster) DamageCheckpoint(index int) {
	const directory = "data/state/checkpoint"
	names, err := c.disks[index].List(directory)
	for _, name := range names {
		if path.Ext(name) == ".sst" {
			err = errors.Join(err, overwriteFirstHalf(c.disks[index], path.Join(directory, name)))
		}
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

func overwriteFirstHalf(disk vfs.FS, path string) error {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil {
		_, err = file.WriteAt(make([]byte, info.Size()/2), 0)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// CopyDisk returns a function that restores the node's synced data as of now. The node must be stopped for that.
func (c *Cluster) CopyDisk(index int) (restoreDisk func()) {
	image := c.disks[index].CrashClone(vfs.CrashCloneCfg{})
	return func() { c.disks[index] = image }
}

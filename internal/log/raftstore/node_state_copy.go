package raftstore

import (
	"cmp"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// The WAL cannot be read without the node state, so each commit of the checkpoint store also writes that to a file:
//
//	checksum:u32 state    (checksum is the CRC-32C of state)
//
// A crash, or a run of release 52382ff, can leave a copy of another commit than the last. A start refuses one that
// does not match the WAL, and any other is a rollback of the disk, which every start assumes.

const nodeStateCopyName = "node-state"

func (c *CheckpointStore) writeNodeStateCopy(encodedState []byte) error {
	data := append(wire.AppendUint32(nil, wire.ComputeChecksum(encodedState)), encodedState...)
	path := getSiblingPath(c.fs, c.directory, nodeStateCopyName)
	return c.fs.retryWhileFull(func() error { return atomicfile.ReplaceFileInFS(c.fs.FS, path, data) })
}

// ReadNodeStateCopy returns the node state of the store in directory, without opening that.
func ReadNodeStateCopy(fs vfs.FS, directory string) ([]byte, error) {
	path := getSiblingPath(fs, directory, nodeStateCopyName)
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	data, err := io.ReadAll(file)
	reader := wire.NewReader(data)
	checksum := reader.ReadUint32()
	err = cmp.Or(err, file.Close(), reader.Err())
	if err != nil {
		return nil, err
	}
	if checksum != wire.ComputeChecksum(reader.PeekRemaining()) {
		return nil, errcode.Errorf(errcode.Corruption, "path=%q has a wrong checksum", path)
	}
	return reader.PeekRemaining(), nil
}

func getSiblingPath(fs vfs.FS, directory, name string) string {
	return fs.PathJoin(fs.PathDir(directory), name)
}

package identity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A log and a disk cache may share a directory, so each has its own file.
const (
	logFileName   = "log-identity.json"
	cacheFileName = "cache-identity.json"
)

// directoryRecord is the content of an identity file, which is a wire document.
type directoryRecord struct {
	ClusterID ClusterID `json:"cluster_id,omitempty"`
	// CandidateID is what a log node without a ClusterID writes to a prefix that has no ID.
	CandidateID ClusterID `json:"candidate_id,omitempty"`
	// NodeName is empty until a log that is older than the file has opened, which compares the name with its replicas.
	NodeName string `json:"node_name,omitempty"`
	// Location is where the node has last run. Release e462288 does not record it.
	Location string `json:"location,omitempty"`
	// ProcessID is set only in a reply to methodIdentify.
	ProcessID string `json:"process_id,omitempty"`
}

// readDirectoryRecord returns a zero record for a missing or damaged file.
func (c *Config) readDirectoryRecord(fileName string) (record directoryRecord, isDamaged bool, _ error) {
	path := c.FS.PathJoin(c.Directory, fileName)
	file, err := c.FS.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return record, false, nil
	}
	if err != nil {
		return record, false, err
	}
	data, err := io.ReadAll(file)
	if err = cmp.Or(err, file.Close()); err == nil {
		err = wire.DecodeDocument(data, formatVersion, &record)
	}
	if err == nil {
		return record, false, nil
	}
	c.Logger.Warn("the identity file is damaged; requesting the cluster ID from the log nodes", "path", path, "error", err)
	return directoryRecord{}, true, nil
}

func (c *Config) writeDirectoryRecord(fileName string, record directoryRecord) error {
	data, err := wire.EncodeDocument(formatVersion, record)
	if err == nil {
		err = atomicfile.WriteFileInFS(c.FS, c.FS.PathJoin(c.Directory, fileName), data)
	}
	if err != nil {
		return fmt.Errorf("write %s in --data-dir=%s: %w", fileName, c.Directory, err)
	}
	return nil
}

// writeLogRecord waits while the disk is full, as the log's other writes do.
func (c *Config) writeLogRecord(ctx context.Context, record directoryRecord) error {
	isFinal := func(err error) bool { return !errors.Is(err, syscall.ENOSPC) }
	return retryCheck(ctx, c.Logger, "waiting for disk space", isFinal, func() error { return c.writeDirectoryRecord(logFileName, record) })
}

// BindCacheDirectory records id in the directory of a disk cache, unless that belongs to another cluster.
func BindCacheDirectory(config *Config, id ClusterID) error {
	if config.Directory == "" {
		return nil
	}
	record, _, err := config.readDirectoryRecord(cacheFileName)
	switch {
	case err != nil || record.ClusterID == id:
		return err
	case record.ClusterID != "":
		return createRefusal("--data-dir=%s has the disk cache of cluster_id=%s, but --seeds=%v belong to cluster_id=%s; correct the flag or empty the directory",
			config.Directory, record.ClusterID, config.Seeds, id)
	}
	// A cache works on a full disk, and a later start writes the file.
	if err := config.writeDirectoryRecord(cacheFileName, directoryRecord{ClusterID: id}); !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return nil
}

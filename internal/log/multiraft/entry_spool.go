package multiraft

// The entries of an open checkpoint can outlast the WAL's budget for them, because a backup opens all checkpoints at once and
// uploads them in turn. So the unread ones move to a spool once their pin holds spoolShare of the budget, and the pin ends.

import (
	"context"
	"crypto/rand"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

var errNoSpoolSpace = errors.New("the disk has no space beyond --wal-bytes")

// entrySpool is a queue of entries in an unlinked file. The zero value is empty.
type entrySpool struct {
	file                        vfs.File
	readPosition, writePosition int64
	entries                     []spooledEntry
}

type spooledEntry struct{ length, checksum uint32 }

func (p *entrySpool) pushEntry(s *session, data []byte) (err error) {
	if s.disk.spoolBytes.Add(-int64(len(data))) < 0 {
		return errNoSpoolSpace
	}
	if p.file == nil {
		path := s.host.getPath("spool-" + rand.Text())
		if p.file, err = s.config.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := s.config.FS.Remove(path); err != nil {
			return err
		}
	}
	if _, err := p.file.WriteAt(data, p.writePosition); err != nil {
		return err
	}
	p.writePosition += int64(len(data))
	p.entries = append(p.entries, spooledEntry{uint32(len(data)), wire.ComputeChecksum(data)})
	return nil
}

func (p *entrySpool) popEntry() ([]byte, error) {
	expected := p.entries[0]
	data := make([]byte, expected.length)
	if count, err := p.file.ReadAt(data, p.readPosition); count < len(data) {
		return nil, errcode.Errorf(errcode.Unavailable, "read the spooled entry at position=%d: %v", p.readPosition, err)
	}
	if checksum := wire.ComputeChecksum(data); checksum != expected.checksum {
		return nil, errcode.Errorf(errcode.Unavailable,
			"the spooled entry at position=%d has checksum=%08x, expected %08x", p.readPosition, checksum, expected.checksum)
	}
	p.entries, p.readPosition = p.entries[1:], p.readPosition+int64(len(data))
	return data, nil
}

func (p *entrySpool) closeFile() {
	if p.file != nil {
		_ = p.file.Close() // Its content is discarded.
	}
	*p = entrySpool{}
}

// runSpooling waits for the demand of walRetention, and empties the pin into the spool. After a failure the pin can be canceled.
func (c *CheckpointReader) runSpooling(ctx context.Context) {
	s := c.replica.session
	select {
	case <-c.pin.spoolDemand:
	case <-ctx.Done():
		return
	}
	var err error
	isComplete := false
	for err == nil && !isComplete && ctx.Err() == nil {
		isComplete, err = c.spoolNextEntry()
	}
	s.runLocked(func() {
		if c.pin.spoolDemand = nil; isComplete {
			delete(s.retention.pins, c.pin)
		}
	})
	if err != nil {
		s.logger.Warn("copying a checkpoint's entries out of the WAL failed, so further writes can cancel its backup or export",
			"group", c.replica.group, "error", err)
	}
}

func (c *CheckpointReader) spoolNextEntry() (isComplete bool, _ error) {
	c.entryLock.acquire()
	defer c.entryLock.release()
	if c.pinnedIndex > c.state.AppliedIndex {
		return true, nil
	}
	entry, err := c.replica.readPinnedEntry(c.pin, c.pinnedIndex)
	if err == nil {
		err = c.spool.pushEntry(c.replica.session, entry.Data)
	}
	if err == nil {
		c.pinnedIndex++
	}
	return false, err
}

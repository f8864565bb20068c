package multiraft

import (
	"errors"
	"io/fs"
)

// DeleteUnneededQuarantine deletes discarded state, if there is any and isUnneeded returns true. It deletes nothing if
// the host discards its state during isUnneeded, because that result would not cover the new quarantine.
func (h *Host) DeleteUnneededQuarantine(isUnneeded func() bool) error {
	s := h.session.Load()
	_, err := h.config.FS.Stat(h.getPath(quarantineDirectoryName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !isUnneeded() || !s.addTask() {
		return err
	}
	defer s.tasks.Done()
	h.config.Logger.Info("deleting the quarantine, because other nodes have all replicas")
	return s.snapshots.removeQuarantineDirectory()
}

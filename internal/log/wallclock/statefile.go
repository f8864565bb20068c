package wallclock

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"time"

	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/wire"
)

const stateFileName = "clock"

// storedState is the accepted setting of the wall clock in one boot. Its file is
//
//	bootID:bytes origin:u64 firstUptime:u64 isSettled:u8 isConfirmed:u8 followsReboot:u8 crc32c:u32
//
// Any other content counts as that of another boot.
type storedState struct {
	bootID string
	// The setting has lasted since firstUptime.
	origin, firstUptime time.Duration
	isSettled           bool
	// isConfirmed says that the store's clock has agreed with origin within confirmationTolerance.
	isConfirmed bool
	// followsReboot says that the node ran in an earlier boot. A store on this machine then confirms nothing.
	followsReboot bool
}

func encodeState(state storedState) []byte {
	data := wire.AppendUint64(wire.AppendString(nil, state.bootID), uint64(state.origin))
	data = wire.AppendUint64(data, uint64(state.firstUptime))
	data = wire.AppendBool(wire.AppendBool(wire.AppendBool(data, state.isSettled), state.isConfirmed), state.followsReboot)
	return wire.AppendUint32(data, wire.ComputeChecksum(data))
}

func decodeState(data []byte) (_ storedState, isValid bool) {
	reader := wire.NewReader(data)
	state := storedState{
		reader.ReadString(), time.Duration(reader.ReadUint64()), time.Duration(reader.ReadUint64()),
		reader.ReadBool(), reader.ReadBool(), reader.ReadBool(),
	}
	return state, bytes.Equal(data, encodeState(state))
}

func (c *Clock) getStatePath() string { return c.config.FS.PathJoin(c.config.Directory, stateFileName) }

func (c *Clock) loadState() {
	file, err := c.config.FS.Open(c.getStatePath())
	if c.followsReboot = !errors.Is(err, fs.ErrNotExist); err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	data, _ := io.ReadAll(file) // An incomplete state is invalid.
	state, isValid := decodeState(data)
	if !isValid || state.bootID != c.config.Machine.BootID {
		return
	}
	c.saved, c.filter.accepted.origin, c.isConfirmed, c.followsReboot = state, state.origin, state.isConfirmed, state.followsReboot
	// Only a reading of the same origin extends the setting over the time since firstUptime.
	accepted := &c.filter.accepted
	if accepted.firstUptime, accepted.lastUptime = state.firstUptime, state.firstUptime; state.isSettled {
		accepted.lastUptime += settlingDuration
	}
}

// saveState writes the state file if its content has changed.
func (c *Clock) saveState() {
	c.mutex.Lock()
	accepted := &c.filter.accepted
	state := storedState{c.config.Machine.BootID, accepted.origin, accepted.firstUptime, accepted.isSettled(), c.isConfirmed, c.followsReboot}
	c.mutex.Unlock()
	if state == c.saved || state.bootID == "" {
		return
	}
	if err := atomicfile.ReplaceFileInFS(c.config.FS, c.getStatePath(), encodeState(state)); err != nil {
		c.config.Logger.Warn("cannot store the setting of the wall clock", "path", c.getStatePath(), "error", err)
		return
	}
	c.saved = state
}

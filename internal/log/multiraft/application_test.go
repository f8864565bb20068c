package multiraft

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

var errUnknownOutcome = errors.New("unknown outcome")

// appliedCommand is the state that testApplication keeps per command.
type appliedCommand struct {
	ID       uint64
	Location statemachine.PayloadLocation
}

// testApplication is a list of commands. A command is its ID and a length, repeated to that length. ID 0
// releases the payloads of all earlier commands.
type testApplication struct {
	replica *Replica
	onStart func(*testApplication)
	// applyDelay is the time.Duration that the next Apply takes.
	applyDelay atomic.Int64

	mutex                       sync.Mutex
	commands                    []appliedCommand
	writtenCount, releasedCount int
	isLeader, isStopped         bool
	queue                       [][]byte
	waiters                     map[uint64]func(error)
}

func encodeCommand(id uint64, length int) []byte {
	return bytes.Repeat(wire.AppendUint64(wire.AppendUint64(nil, id), uint64(length/16*16)), length/16)
}

func (a *testApplication) addCommand(command appliedCommand) {
	a.commands = append(a.commands, command)
	if command.ID == 0 {
		a.releasedCount = len(a.commands)
	}
}

func (a *testApplication) LoadKey(key, value []byte) error {
	if index := binary.BigEndian.Uint64(key); index != uint64(len(a.commands)) {
		return fmt.Errorf("key=%d, expected %d", index, len(a.commands))
	}
	var command appliedCommand
	_, err := binary.Decode(value, binary.LittleEndian, &command)
	a.addCommand(command)
	return err
}

func (a *testApplication) FinishLoad() error {
	a.writtenCount = len(a.commands)
	return nil
}

func (a *testApplication) Start() { a.onStart(a) }

func (a *testApplication) Apply(entry Entry) {
	time.Sleep(time.Duration(a.applyDelay.Swap(0)))
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for position := 0; position < len(entry.Data); {
		id, length := binary.LittleEndian.Uint64(entry.Data[position:]), int(binary.LittleEndian.Uint64(entry.Data[position+8:]))
		a.addCommand(appliedCommand{id, statemachine.PayloadLocation{Index: entry.Index, Position: uint32(position), Length: uint32(length)}})
		if waiter := a.waiters[id]; waiter != nil {
			waiter(nil)
			delete(a.waiters, id)
		}
		position += length
	}
}

func (a *testApplication) BuildProposal(uint64, statemachine.RaftIndex) []byte {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	data := slices.Concat(a.queue...)
	a.queue = nil
	return data
}

func (a *testApplication) SetLeadership(leadership Leadership) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, waiter := range a.waiters {
		waiter(errUnknownOutcome)
	}
	a.isLeader, a.queue, a.waiters = leadership.IsLeader, nil, map[uint64]func(error){}
}

func (a *testApplication) WriteChanges(writer statemachine.ChangeWriter) {
	for ; a.writtenCount < len(a.commands); a.writtenCount++ {
		command := a.commands[a.writtenCount]
		value := wire.AppendUint64(wire.AppendUint64(make([]byte, 0, 24), command.ID), uint64(command.Location.Index))
		value = wire.AppendUint32(wire.AppendUint32(value, command.Location.Position), command.Location.Length)
		writer.SetKey(binary.BigEndian.AppendUint64(nil, uint64(a.writtenCount)), value)
	}
}

func (a *testApplication) MarkAllKeysChanged() { a.writtenCount = 0 }

func (a *testApplication) GetRetainedIndex() (statemachine.RaftIndex, bool) {
	if a.releasedCount == len(a.commands) {
		return 0, false
	}
	return a.commands[a.releasedCount].Location.Index, true
}

func (a *testApplication) Stop() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isStopped = true
}

// startCommand queues a command, and calls done with its result.
func (a *testApplication) startCommand(id uint64, length int, done func(error)) {
	command := encodeCommand(id, length)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch err := a.replica.CheckWritable(); {
	case err != nil:
		done(err)
	case !a.isLeader || a.waiters[id] != nil:
		done(ErrNotLeader)
	default:
		a.queue, a.waiters[id] = append(a.queue, command), done
		a.replica.NotifyProposal()
	}
}

func (a *testApplication) submitCommand(id uint64, length int) chan error {
	result := make(chan error, 1)
	a.startCommand(id, length, func(err error) { result <- err })
	return result
}

// getCommands returns all commands, and those whose payloads are retained.
func (a *testApplication) getCommands() (all, retained []appliedCommand) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.commands, a.commands[a.releasedCount:]
}

// readCommands is a linearizable getCommands.
func (a *testApplication) readCommands() (commands []appliedCommand, err error) {
	result := make(chan error, 1)
	a.replica.ReadIndex(func(err error) {
		commands, _ = a.getCommands()
		result <- err
	})
	err = <-result
	return commands, err
}

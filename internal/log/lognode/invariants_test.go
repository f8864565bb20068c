package lognode

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
)

type invalidMachine struct{ *countingMachine }

func (invalidMachine) CheckLastChange() error { return errors.New("planted violation") }

func TestViolatedInvariantStopsTheNodeBeforeAnyAnswer(t *testing.T) {
	machine := &countingMachine{}
	replica := createDetachedReplica(machine)
	replica.machines[1] = invalidMachine{machine}
	defer func() {
		if message := fmt.Sprint(recover()); !strings.Contains(message, "planted violation") {
			t.Errorf("panic=%q, expected the violation", message)
		}
		if isReadable := replica.stateMutex.TryRLock(); isReadable || replica.results.resultCount != 0 {
			t.Errorf("is_readable=%t result_count=%d, expected neither a read nor a result", isReadable, replica.results.resultCount)
		}
	}()
	replica.Apply(multiraft.Entry{Data: encodeEntry(0, logproto.NewRequestID())})
}

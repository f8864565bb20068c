package statemachine

import (
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
)

type discardingWriter struct{}

func (discardingWriter) SetKey(_, _ []byte) {}
func (discardingWriter) DeleteKey([]byte)   {}

func TestKeyAboveTheShardVersionIsNeverWritten(t *testing.T) {
	for _, test := range []struct {
		key          string
		active       version.Version
		expectsPanic bool
	}{{"new", version.JoinCheck, false}, {"new", version.Base, true}, {"unregistered", version.JoinCheck, true}} {
		t.Run(test.key, func(t *testing.T) {
			machine := NewVersionMachine(version.Binary)
			writeKey := func(writer ChangeWriter) { writer.SetKey([]byte(test.key), nil) }
			machine.AddKeyType('n', version.JoinCheck, writeKey, func(_, _ []byte) error { return nil })
			defer func() {
				if cause := recover(); (cause != nil) != test.expectsPanic {
					t.Errorf("panic=%v with test=%+v", cause, test)
				}
			}()
			WriteCheckedChanges(machine, test.active, discardingWriter{})
		})
	}
}

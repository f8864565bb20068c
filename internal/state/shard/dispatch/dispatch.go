// Package dispatch maps the command kinds, read kinds and checkpoint key types of the collections service to the
// parts of the machine that handle them.
package dispatch

import (
	"fmt"
	"math"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// AnyLength is the identifier length of a key type whose identifiers vary in length.
const AnyLength = -1

// Table belongs to one machine. The zero value is empty. Registering a number twice panics.
type Table struct {
	statemachine.Registry
	reads [math.MaxUint8 + 1]func(*statemachine.Query) (statemachine.Reply, error)
}

// AddCommand registers a command whose request and result are CBOR, and which needs only the shard time.
func AddCommand[Request, Result any](
	t *Table, kind statemachine.Kind, minVersion version.Version, apply func(Request, statemachine.Time) (Result, error),
) {
	handle := func(request Request, command *statemachine.Command) (Result, error) {
		return apply(request, command.Time)
	}
	t.AddCommand(kind, minVersion, statemachine.HandleControl(handle))
}

// AddRead registers a read whose request and result are CBOR.
func AddRead[Request, Result any](
	t *Table, kind statemachine.Kind, read func(Request, *statemachine.Query) (Result, error),
) {
	t.AddRawRead(kind, func(query *statemachine.Query) (statemachine.Reply, error) {
		var request Request
		if err := shardproto.DecodeRequest(query.Body, &request); err != nil {
			return statemachine.Reply{}, err
		}
		result, err := read(request, query)
		if err != nil {
			return statemachine.Reply{}, err
		}
		return statemachine.Reply{Body: wire.Marshal(result)}, nil
	})
}

// AddRawRead registers a read that has its own encoding.
func (t *Table) AddRawRead(kind statemachine.Kind, read func(*statemachine.Query) (statemachine.Reply, error)) {
	if t.reads[kind] != nil {
		panic(fmt.Sprintf("read kind=%d is registered twice", kind))
	}
	t.reads[kind] = read
}

// AddLoader registers the keys that consist of keyType and identifierLength further bytes. load receives a value
// without its format version, and its error is reported as errcode.Corruption.
func (t *Table) AddLoader(
	keyType byte, minVersion version.Version, identifierLength int, load func(identifier, value []byte) error,
) {
	t.AddKeyType(keyType, minVersion, nil, func(key, value []byte) error {
		if len(value) == 0 || identifierLength != AnyLength && len(key) != 1+identifierLength {
			return errcode.Errorf(errcode.Corruption, "key_length=%d or value_length=%d is invalid", len(key), len(value))
		}
		if err := version.CheckFormat("the value", value[0], checkpoint.FormatVersion); err != nil {
			return err
		}
		if err := load(key[1:], value[1:]); err != nil {
			return errcode.Errorf(errcode.Corruption, "%v", err)
		}
		return nil
	})
}

// AnswerQuery calls the handler of query.Kind.
func (t *Table) AnswerQuery(query *statemachine.Query) (statemachine.Reply, error) {
	if read := t.reads[query.Kind]; read != nil {
		return read(query)
	}
	err := errcode.Errorf(errcode.InvalidArgument, "unknown collections read: kind=%d", query.Kind)
	return statemachine.Reply{}, err
}

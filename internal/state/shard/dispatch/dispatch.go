// Package dispatch maps the command kinds, read kinds and checkpoint key types of the collections service to the
// parts of the machine that handle them.
package dispatch

import (
	"fmt"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/checkpoint"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// AnyLength is the identifier length of a key type whose identifiers vary in length.
const AnyLength = -1

type (
	applyFunc = func(*statemachine.Command) ([]byte, error)
	readFunc  = func(*statemachine.Query) (statemachine.Reply, error)
	loadFunc  = func(identifier, value []byte) error
)

// Table belongs to one machine. The zero value is empty. Registering a number twice panics.
type Table struct {
	commands [256]applyFunc
	reads    [256]readFunc
	keyTypes [256]loadFunc
}

func setHandler[Handler applyFunc | readFunc | loadFunc](handlers *[256]Handler, number uint8, handler Handler) {
	if handlers[number] != nil {
		panic(fmt.Sprintf("dispatch: number=%d already has a handler of type=%T", number, handler))
	}
	handlers[number] = handler
}

// AddRawCommand registers a command that has its own encoding.
func (t *Table) AddRawCommand(kind statemachine.Kind, apply applyFunc) {
	setHandler(&t.commands, uint8(kind), apply)
}

// AddRawRead registers a read that has its own encoding.
func (t *Table) AddRawRead(kind statemachine.Kind, read readFunc) {
	setHandler(&t.reads, uint8(kind), read)
}

// AddKeyType registers the loader of the keys that consist of keyType and identifierLength further bytes.
func (t *Table) AddKeyType(keyType byte, identifierLength int, load loadFunc) {
	setHandler(&t.keyTypes, keyType, func(identifier, value []byte) error {
		if identifierLength != AnyLength && len(identifier) != identifierLength {
			return checkpoint.ErrInconsistentKey
		}
		return load(identifier, value)
	})
}

// AddCommand registers a command whose request and result are CBOR.
func AddCommand[Request, Result any](
	t *Table, kind statemachine.Kind, apply func(Request, statemachine.Time) (Result, error),
) {
	t.AddRawCommand(kind, func(command *statemachine.Command) ([]byte, error) {
		return CallHandler(apply, command.Body, command.Time)
	})
}

// AddRead registers a read whose request and result are CBOR.
func AddRead[Request, Result any](
	t *Table, kind statemachine.Kind, read func(Request, *statemachine.Query) (Result, error),
) {
	t.AddRawRead(kind, func(query *statemachine.Query) (statemachine.Reply, error) {
		body, err := CallHandler(read, query.Body, query)
		return statemachine.Reply{Body: body}, err
	})
}

// CallHandler decodes body as CBOR, calls handle, and encodes its result.
func CallHandler[Request, Argument, Result any](
	handle func(Request, Argument) (Result, error), body []byte, argument Argument,
) ([]byte, error) {
	var request Request
	if err := shardproto.DecodeRequest(body, &request); err != nil {
		return nil, err
	}
	result, err := handle(request, argument)
	if err != nil {
		return nil, err
	}
	return wire.Marshal(result), nil
}

// ApplyCommand calls the handler of command.Kind.
func (t *Table) ApplyCommand(command *statemachine.Command) ([]byte, error) {
	if apply := t.commands[command.Kind]; apply != nil {
		return apply(command)
	}
	return nil, errcode.Errorf(errcode.InvalidArgument, "unknown collections command: kind=%d", command.Kind)
}

// AnswerQuery calls the handler of query.Kind.
func (t *Table) AnswerQuery(query *statemachine.Query) (statemachine.Reply, error) {
	if read := t.reads[query.Kind]; read != nil {
		return read(query)
	}
	err := errcode.Errorf(errcode.InvalidArgument, "unknown collections read: kind=%d", query.Kind)
	return statemachine.Reply{}, err
}

// LoadValue calls the loader of keyType.
func (t *Table) LoadValue(keyType byte, identifier, value []byte) error {
	if load := t.keyTypes[keyType]; load != nil {
		return load(identifier, value)
	}
	return checkpoint.ErrInconsistentKey
}

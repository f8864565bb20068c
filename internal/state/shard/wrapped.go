package shard

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Some requests concern all collections of a database or a tenant. Once a shard has taken part in a move, their sender
// must learn which slots they have reached, so the shard accepts them only inside a shardproto.WrappedRequest.

func isShardWideCommand(command *statemachine.Command) bool {
	switch command.Kind {
	case shardproto.CommandDeleteDatabase, shardproto.CommandHideDatabase, deletelock.CommandLock:
		return true
	case deletelock.CommandUnlock:
		// A shard resolves its expired locks by itself.
		var lock deletelock.Lock
		return shardproto.DecodeRequest(command.Body, &lock) == nil && lock.IsFinished
	}
	return false
}

func (m *Machine) newUnwrappedError(kind statemachine.Kind) error {
	return errcode.Errorf(errcode.Moved, "shard=%d has moved slots, so a request of kind=%d must be wrapped", m.shardID, kind)
}

// Apply implements statemachine.Machine.
func (m *Machine) Apply(command *statemachine.Command) ([]byte, error) {
	if m.slots.HasTable() && isShardWideCommand(command) {
		return nil, m.newUnwrappedError(command.Kind)
	}
	m.commandVersion = command.Version
	return m.Registry.Apply(command)
}

// unwrapCommand returns the command inside a shardproto.CommandWithSlots.
func unwrapCommand(command *statemachine.Command) (*statemachine.Command, error) {
	var request shardproto.WrappedRequest
	if err := shardproto.DecodeRequest(command.Body, &request); err != nil {
		return nil, err
	}
	inner := *command
	if inner.Kind, inner.Body = request.Kind, request.Body; !isShardWideCommand(&inner) && inner.Kind != deletelock.CommandUnlock {
		return nil, errcode.Errorf(errcode.InvalidArgument, "a command of kind=%d cannot be wrapped", inner.Kind)
	}
	return &inner, nil
}

func (m *Machine) applyWrappedCommand(command *statemachine.Command) ([]byte, error) {
	inner, err := unwrapCommand(command)
	if err != nil {
		return nil, err
	}
	body, err := m.Registry.Apply(inner)
	if err != nil {
		return nil, err
	}
	return m.wrapReply(body), nil
}

func (m *Machine) readWrapped(query *statemachine.Query) (statemachine.Reply, error) {
	var request shardproto.WrappedRequest
	if err := shardproto.DecodeRequest(query.Body, &request); err != nil {
		return statemachine.Reply{}, err
	}
	inner := *query
	if inner.Kind, inner.Body = request.Kind, request.Body; !isShardWideRead(inner.Kind) {
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "a read of kind=%d cannot be wrapped", inner.Kind)
	}
	reply, err := m.handlers.AnswerQuery(&inner)
	return statemachine.Reply{Body: m.wrapReply(reply.Body)}, err
}

func isShardWideRead(kind statemachine.Kind) bool {
	return kind == shardproto.ReadUsage || kind == shardproto.ReadStoredBytes || kind == shardproto.ReadLiveData
}

// wrapReply lists only the shard's own runs, because the deduplication table keeps the result.
func (m *Machine) wrapReply(body []byte) []byte {
	ownership := m.slots.GetOwnership()
	return wire.Marshal(shardproto.WrappedReply{
		HasTable: m.slots.HasTable(), OwnedRuns: ownership.Table.ListOwnedRuns(m.shardID), Frozen: ownership.Frozen, Body: body,
	})
}

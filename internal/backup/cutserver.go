package backup

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// These methods take a checkpointRequest with a CutID.
const (
	methodPinCutCheckpoint rpc.Method = 0x0505
	// methodKeepCutCheckpoint blocks, and ends the pin when it is canceled. So a caller that crashes leaves no pin.
	methodKeepCutCheckpoint rpc.Method = 0x0506
	// methodWriteCutCheckpoint is methodWriteCheckpoint for the pinned checkpoint, and ends the pin.
	methodWriteCutCheckpoint rpc.Method = 0x0507
)

type cutPinKey struct {
	cutID   uint64
	shardID statemachine.ShardID
}

var errCutUnpinned = errcode.Errorf(errcode.Unavailable, "the replica has released the checkpoint of this backup")

// cutServer keeps the checkpoints of cuts open on one log node.
type cutServer struct {
	node *lognode.Node
	// pins maps a cutPinKey to its *cutPin.
	pins sync.Map
}

type cutPin struct {
	cancel context.CancelFunc
	// keepTimer ends a pin for which methodKeepCutCheckpoint does not arrive.
	keepTimer *time.Timer
	// reads takes the only read of the checkpoint.
	reads chan readCheckpointFunc
	// err is valid once ended is closed. It is nil only after a successful read.
	ended chan struct{}
	err   error
}

func registerCutHandlers(node *lognode.Node, server *rpc.Server) *cutServer {
	s := &cutServer{node: node}
	for method, handle := range map[rpc.Method]func(context.Context, *checkpointRequest) error{
		methodPinCutCheckpoint: s.pinCheckpoint, methodKeepCutCheckpoint: s.keepCheckpoint,
	} {
		server.HandleBlocking(method, func(ctx context.Context, body []byte) ([]byte, error) {
			var arguments checkpointRequest
			if err := wire.Unmarshal(body, &arguments); err != nil {
				return nil, err
			}
			return nil, handle(ctx, &arguments)
		})
	}
	return s
}

func (s *cutServer) pinCheckpoint(ctx context.Context, arguments *checkpointRequest) error {
	pinContext, cancel := context.WithCancel(context.Background())
	pin := &cutPin{cancel: cancel, keepTimer: time.AfterFunc(2*hedgeDelay, cancel), reads: make(chan readCheckpointFunc), ended: make(chan struct{})}
	key, opened := cutPinKey{arguments.CutID, arguments.Shard}, make(chan struct{})
	s.pins.Store(key, pin)
	go func() {
		defer close(pin.ended)
		defer s.pins.CompareAndDelete(key, pin)
		pin.err = s.node.ReadCheckpoint(pinContext, arguments.Shard, arguments.MinIndex, func(ctx context.Context, reader *multiraft.CheckpointReader) error {
			close(opened)
			select {
			case read := <-pin.reads:
				return read(ctx, reader)
			case <-ctx.Done():
				return errCutUnpinned
			}
		})
	}()
	select {
	case <-opened:
		return nil
	case <-pin.ended:
		return pin.err
	case <-ctx.Done():
		cancel()
		return ctx.Err()
	}
}

func (s *cutServer) findPin(arguments *checkpointRequest) (*cutPin, error) {
	if pin, isFound := s.pins.Load(cutPinKey{arguments.CutID, arguments.Shard}); isFound {
		return pin.(*cutPin), nil
	}
	return nil, errCutUnpinned
}

func (s *cutServer) keepCheckpoint(ctx context.Context, arguments *checkpointRequest) error {
	pin, err := s.findPin(arguments)
	if err != nil {
		return err
	}
	defer pin.cancel()
	pin.keepTimer.Stop()
	select {
	case <-pin.ended:
	case <-ctx.Done():
	}
	return nil
}

// readCheckpoint passes the pinned checkpoint to read, and ends the pin.
func (s *cutServer) readCheckpoint(ctx context.Context, arguments *checkpointRequest, read readCheckpointFunc) error {
	pin, err := s.findPin(arguments)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, pin.cancel)()
	select {
	case pin.reads <- read:
		<-pin.ended
		return pin.err
	case <-pin.ended:
		return errCutUnpinned
	}
}

package backup

// A replica keeps a checkpoint open for an export, which downloads it only if it needs it. That takes no object store.
// The pin ends with the download, at methodUnpinCheckpoint, after an idle timeout, or when the WAL needs its space.

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// methodPinCheckpoint takes a checkpointRequest, and returns the token that the other two methods take.
	methodPinCheckpoint rpc.Method = 0x0502
	// methodReadCheckpointPage returns the next length-prefixed keys and values. An empty page ends the entries, and a second one the keys.
	methodReadCheckpointPage rpc.Method = 0x0503
	methodUnpinCheckpoint    rpc.Method = 0x0504

	checkpointPageBytes = 1 << 20
	pinCallTimeout      = 5 * time.Second
	maxPinIdleTimeout   = 10 * time.Minute
)

var errUnpinned = errcode.Errorf(errcode.Unavailable, "the replica has released the checkpoint of this export")

type pinServer struct {
	node        *lognode.Node
	idleTimeout time.Duration
	// pins maps a token to its *checkpointPin.
	pins sync.Map
}

type checkpointPin struct {
	pages  chan []byte
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func registerPinHandlers(node *lognode.Node, server *rpc.Server, idleTimeout time.Duration) {
	s := &pinServer{node: node, idleTimeout: min(idleTimeout, maxPinIdleTimeout)}
	server.HandleBlocking(methodPinCheckpoint, s.pinCheckpoint)
	server.HandleBlocking(methodReadCheckpointPage, func(ctx context.Context, token []byte) ([]byte, error) {
		pin, isFound := s.pins.Load(string(token))
		if !isFound {
			return nil, errUnpinned
		}
		return pin.(*checkpointPin).receivePage(ctx)
	})
	server.HandleBlocking(methodUnpinCheckpoint, func(_ context.Context, token []byte) ([]byte, error) {
		if pin, isFound := s.pins.Load(string(token)); isFound {
			pin.(*checkpointPin).cancel(errUnpinned)
		}
		return nil, nil
	})
}

func (s *pinServer) pinCheckpoint(ctx context.Context, body []byte) ([]byte, error) {
	var arguments checkpointRequest
	if err := wire.Unmarshal(body, &arguments); err != nil {
		return nil, err
	}
	pin, token := &checkpointPin{pages: make(chan []byte)}, rand.Text()
	pin.ctx, pin.cancel = context.WithCancelCause(context.Background())
	s.pins.Store(token, pin)
	go func() {
		defer s.pins.Delete(token)
		pin.cancel(s.node.ReadCheckpoint(pin.ctx, arguments.Shard, arguments.MinIndex, func(ctx context.Context, reader *multiraft.CheckpointReader) error {
			sendPage := func(page []byte) error {
				select {
				case pin.pages <- page:
					return nil
				case <-time.After(s.idleTimeout):
				case <-ctx.Done():
				}
				return errUnpinned
			}
			if err := sendPage([]byte(token)); err != nil {
				return err
			}
			if err := sendPairs(sendPage, func(visit visitFunc) error { return visitAndReleaseEntries(reader, visit) }); err != nil {
				return err
			}
			return sendPairs(sendPage, func(visit visitFunc) error { return visitBackupKeys(reader, arguments.Shard, visit) })
		}))
	}()
	return pin.receivePage(ctx)
}

func (p *checkpointPin) receivePage(ctx context.Context) ([]byte, error) {
	select {
	case page := <-p.pages:
		return page, nil
	case <-ctx.Done():
		p.cancel(errUnpinned)
	case <-p.ctx.Done():
	}
	return nil, context.Cause(p.ctx)
}

// sendPairs sends the pairs that produce passes to its argument, and then an empty page.
func sendPairs(sendPage func([]byte) error, produce func(visitFunc) error) error {
	var page []byte
	err := produce(func(key, value []byte) (err error) {
		if page = wire.AppendBytes(wire.AppendBytes(page, key), value); len(page) >= checkpointPageBytes {
			page, err = nil, sendPage(page)
		}
		return err
	})
	if err == nil && len(page) > 0 {
		err = sendPage(page)
	}
	if err != nil {
		return err
	}
	return sendPage(nil)
}

// PinnedCheckpoint is a checkpoint that a replica keeps open.
type PinnedCheckpoint struct {
	hold     Hold
	replicas replicaClient
	address  string
	token    []byte
}

// PinCheckpoint returns a checkpoint that has every command from before the hold. The caller closes it.
func (h Hold) PinCheckpoint(ctx context.Context) (*PinnedCheckpoint, error) {
	replicas, err := h.cluster.connectToReplicas(ctx)
	if err != nil {
		return nil, err
	}
	err = fmt.Errorf("no replica of shard=%d has pinned a checkpoint", h.request.Shard)
	for _, address := range replicas.listAddresses(h.request.Shard) {
		callContext, cancel := context.WithTimeout(ctx, pinCallTimeout)
		token, callErr := replicas.Call(callContext, address, methodPinCheckpoint, wire.Marshal(h.request))
		if cancel(); callErr == nil {
			return &PinnedCheckpoint{h, replicas, address, token}, nil
		}
		err = errors.Join(err, fmt.Errorf("address=%s: %w", address, callErr))
	}
	replicas.Close()
	return nil, err
}

// Close releases the checkpoint, also after ctx has ended.
func (p *PinnedCheckpoint) Close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pinCallTimeout)
	defer cancel()
	_, _ = p.replicas.Call(ctx, p.address, methodUnpinCheckpoint, p.token) // Otherwise it expires.
	p.replicas.Close()
}

// ReadCopy is Hold.ReadCopy for the pinned checkpoint. It may be called once.
func (p *PinnedCheckpoint) ReadCopy(ctx context.Context, read func(*shardclient.Client) error) error {
	spool, err := createEntrySpool()
	if err != nil {
		return err
	}
	defer func() { _ = spool.Close() }()
	payloads, position := &entryFile{file: spool}, int64(0)
	if err := p.receivePairs(ctx, func(key, value []byte) error {
		_, err := spool.Write(value)
		err = errors.Join(err, payloads.addEntry(key, position, int64(len(value))))
		position += int64(len(value))
		return err
	}); err != nil {
		return err
	}
	keyStore := objectstore.NewMemory()
	keys, err := writeKeyFile(ctx, keyStore, "keys", func(visit visitFunc) error { return p.receivePairs(ctx, visit) })
	if err != nil {
		return err
	}
	return p.hold.readImage(ctx, keyStore, keys, payloads, read)
}

// receivePairs visits the pairs of one call of sendPairs. It repeats no call, because that could skip a page.
func (p *PinnedCheckpoint) receivePairs(ctx context.Context, visit visitFunc) error {
	for {
		page, err := p.replicas.Call(ctx, p.address, methodReadCheckpointPage, p.token)
		if err != nil || len(page) == 0 {
			return err
		}
		for reader := wire.NewReader(page); reader.Len() > 0; {
			key, value := reader.ReadBytes(), reader.ReadBytes()
			if err := reader.Err(); err != nil {
				return err
			}
			if err := visit(key, value); err != nil {
				return err
			}
		}
	}
}

package logclient

import (
	"context"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// relayDelay is how long a discovery waits for the leader that a follower has named, before it also asks
// through that follower.
const relayDelay = 100 * time.Millisecond

// path leads to the log node at address, directly or through the follower at relayAddress.
type path struct{ address, relayAddress string }

// sendCall has the results of rpc.Client.CallWithBuffer. The transport errors of a relay count as the client's own.
func (p path) sendCall(
	ctx context.Context, transport *rpc.Client, method rpc.Method, replyBuffer *bufferpool.Buffer, header, body []byte,
) ([]byte, error) {
	if p.relayAddress == "" {
		return transport.CallWithBuffer(ctx, p.address, method, replyBuffer, header, body)
	}
	reply, err := transport.Call(ctx, p.relayAddress, logproto.MethodRelay, logproto.AppendRelayHeader(nil, method), header, body)
	if err != nil {
		return nil, err
	}
	if len(reply) > 0 && reply[0] == logproto.RelayAnswered {
		return reply[1:], nil
	}
	class := rpc.ErrNoReply
	if len(reply) > 0 && reply[0] == logproto.RelayNotSent {
		class = rpc.ErrNotSent
	}
	return nil, fmt.Errorf("%w: address=%s relay_address=%s", class, p.address, p.relayAddress)
}

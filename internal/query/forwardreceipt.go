package query

import (
	"context"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A node that forwards a read does not contact the shard, and its receipt may be the only evidence of a rolled-back
// write. So the read carries that receipt, and the receiver has it checked before it answers (K64).
//
//	body = shard:u32 receipt operation

// ReceiptClient is the part of logclient.Client that forwarded reads use.
type ReceiptClient interface {
	GetReceipt(shard statemachine.ShardID) logproto.Receipt
	VerifyReceipt(ctx context.Context, shard statemachine.ShardID, receipt logproto.Receipt) error
}

// forwardedReceipt is the sender's receipt for the shard that its slot table selects.
type forwardedReceipt struct {
	shard   statemachine.ShardID
	receipt logproto.Receipt
}

// appendForwardedReceipt returns the method that replaces method, which is methodExecute or methodHedge. It changes
// nothing if the node has no receipt for the collection's shard.
func (c *Config) appendForwardedReceipt(destination []byte, method rpc.Method, id collection.ID) ([]byte, rpc.Method) {
	if c.Receipts == nil {
		return destination, method
	}
	shard := c.Shards.SelectShard(id)
	receipt := c.Receipts.GetReceipt(shard)
	if receipt.Term == 0 {
		return destination, method
	}
	destination = logproto.AppendReceipt(wire.AppendUint32(destination, uint32(shard)), receipt)
	if method == methodHedge {
		return destination, methodHedgeWithReceipt
	}
	return destination, methodExecuteWithReceipt
}

// decodeForwardedOperation decodes the body of method. The receipt is zero for a method without one.
func decodeForwardedOperation(method rpc.Method, body []byte) (_ operation, forwarded forwardedReceipt, _ error) {
	reader := wire.NewReader(body)
	if method == methodExecuteWithReceipt || method == methodHedgeWithReceipt {
		forwarded = forwardedReceipt{shard: statemachine.ShardID(reader.ReadUint32()), receipt: logproto.ReadReceipt(&reader)}
	}
	if reader.Err() != nil {
		return operation{}, forwarded, errcode.Errorf(errcode.Internal, "malformed receipt of a query operation: length=%d", len(body))
	}
	op, err := decodeOperation(reader.PeekRemaining())
	op.isHedge = method == methodHedge || method == methodHedgeWithReceipt
	return op, forwarded, err
}

// verifyForwardedReceipt must follow the read of the collection, so that the leader of its barrier or a later one checks
// the receipt. It ignores the receipt of another shard, because a read must not depend on a collection's former shard.
func (c *Config) verifyForwardedReceipt(ctx context.Context, forwarded forwardedReceipt, id collection.ID) error {
	if forwarded.receipt.Term == 0 || forwarded.shard != c.Shards.SelectShard(id) {
		return nil
	}
	return c.Receipts.VerifyReceipt(ctx, forwarded.shard, forwarded.receipt)
}

package uplink

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// batchTimeout covers one BatchInterval and one election.
const batchTimeout = 1500 * time.Millisecond

// readRequests takes a list of requests, and returns their replies, or nothing if one has failed. Both use wire.Marshal.
const readRequests statemachine.Kind = 64

// readMode values are transmitted.
type readMode uint8

const (
	modeLinearizable readMode = iota + 1
	modeHint
	// modeWatch is a hint that waits for a change. It is never batched.
	modeWatch
)

// request is a read of the system shard.
type request struct {
	_       struct{} `cbor:",toarray"`
	Mode    readMode
	Service statemachine.ServiceID
	Kind    statemachine.Kind
	Body    []byte
}

// readDirectly sends r to the system shard's leader.
func (r *request) readDirectly(ctx context.Context, log statemachine.Client) ([]byte, error) {
	address := statemachine.Address{Shard: statemachine.SystemShard, Service: r.Service, Kind: r.Kind}
	if r.Mode == modeLinearizable {
		return log.Read(ctx, address, r.Body)
	}
	return log.ReadHint(ctx, address, r.Body)
}

// forwardRequests returns one reply per request, from the aggregator of shard.
func forwardRequests(ctx context.Context, log statemachine.Client, shard statemachine.ShardID, requests ...request) (replies [][]byte, err error) {
	body, err := log.ReadHint(ctx, statemachine.Address{Shard: shard, Service: statemachine.ServiceUplink, Kind: readRequests}, wire.Marshal(requests))
	if err == nil && (wire.Unmarshal(body, &replies) != nil || len(replies) != len(requests)) {
		err = errcode.Errorf(errcode.Unavailable, "the leader of shard=%d could not read the system shard", shard)
	}
	return replies, err
}

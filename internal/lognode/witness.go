package lognode

import (
	"github.com/nerola/logvec/internal/logproto"
	"github.com/nerola/logvec/internal/multiraft"
	"github.com/nerola/logvec/internal/rpc"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/wire"
)

func isVoterOfThree(status multiraft.Status, address string) bool {
	for _, member := range status.Members {
		if member.Address == address && !member.IsLearner {
			return len(status.Members) == 3
		}
	}
	return false
}

// handleReadWithWitness relies on a leader applying each write before it acknowledges it.
func (n *Node) handleReadWithWitness(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	address, witness := logproto.ReadRequestHeader(&reader), string(reader.ReadBytes())
	if leadership := n.routeRequest(call, address, reader.Err()); leadership != nil {
		n.background.countRequest(0)
		leadership.submitRead(&read{
			call: call, service: address.Service,
			query: statemachine.Query{Kind: address.Kind, Body: reader.PeekRemaining()},
		}, witness == n.config.Address || !isVoterOfThree(leadership.replica.handle.GetStatus(), witness))
	}
}

func (n *Node) handleGetVoterTerm(call *rpc.ServerCall) {
	reader := wire.NewReader(call.Body)
	var term uint64
	if found := (*n.replicas.Load())[logproto.ReadRequestHeader(&reader).Shard]; found != nil {
		if status := found.handle.GetStatus(); isVoterOfThree(status, n.config.Address) {
			term = status.Term
		}
	}
	call.Reply(reader.Err(), wire.AppendUvarint(nil, term))
}

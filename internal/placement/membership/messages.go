package membership

import (
	"context"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Bodies are encoded by wire.Marshal. Command kinds and their field names are stored.
const (
	commandCreate      statemachine.Kind = iota + 1 // createCommand
	commandJoin                                     // Node
	commandLeave                                    // Node
	commandSetDraining                              // drainCommand
	commandRemove                                   // node name
	commandApplyPlan                                // plan
)

const (
	readHeartbeat statemachine.Kind = iota + 64 // heartbeat -> heartbeatReply, or nothing if the sender is up to date
	readPlan                                    // controller ID -> plan, or nothing if no change is needed
	readStatus                                  // nothing -> Status
)

type createCommand struct {
	ReplicationFactor int
	Placement         Placement
}

type drainCommand struct {
	Name       string
	IsDraining bool
}

// plan holds the changes that the controller derives from heartbeats.
type plan struct {
	NeedsCreation bool
	// PlacementVersion is the version from which DeadNames and Targets were derived.
	PlacementVersion uint64
	// ExpiredNames holds silent query nodes and compactors, and DeadNames silent log nodes.
	ExpiredNames, DeadNames []string
	// RetiredNames holds the removed log nodes for which the controller calls ServiceConfig.RetireNode.
	RetiredNames []string `cbor:",omitempty"`
	// Targets is nil if no shard changes.
	Targets [][]string
}

type heartbeat struct {
	Node Node
	// Version is that of the sender's Placement if it is a log node, and otherwise of its QueryNodes.
	Version    uint64
	Statistics map[string]float64 `cbor:",omitempty"`
	Shards     []ShardReport      `cbor:",omitempty"`
}

type heartbeatReply struct {
	NeedsJoin  bool
	Version    uint64
	Placement  *Placement
	QueryNodes *QueryNodes
}

func getAddress(kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: statemachine.SystemShard, Service: statemachine.ServiceMembership, Kind: kind}
}

func proposeCommand(ctx context.Context, client statemachine.Client, kind statemachine.Kind, command any) error {
	_, err := client.Propose(ctx, getAddress(kind), wire.Marshal(command))
	return err
}

// handleMessage decodes body and passes it to handle.
func handleMessage[Message any](body []byte, handle func(Message) error) error {
	var message Message
	if err := wire.Unmarshal(body, &message); err != nil {
		return errcode.Errorf(errcode.InvalidArgument, "membership request: %v", err)
	}
	return handle(message)
}

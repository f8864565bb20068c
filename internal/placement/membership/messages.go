package membership

import (
	"context"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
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
	readHeartbeat      statemachine.Kind = iota + 64 // heartbeat -> heartbeatReply, or nothing if the sender is registered
	readPlan                                         // controller ID -> plan, or nothing if no change is needed
	readStatus                                       // nothing -> Status
	readMap                                          // mapRequest -> mapUpdate, or nothing after watchTimeout
	readSilentLogNodes                               // nothing -> addresses
	readActivation                                   // nothing -> activation, or nothing if no shard is due
)

type createCommand struct {
	ReplicationFactor int
	CellSize          int `cbor:",omitempty"`
	Placement         initialPlacement
}

type drainCommand struct {
	Name       string
	IsDraining bool
}

// plan holds the changes that the controller derives from heartbeats.
type plan struct {
	NeedsCreation bool
	// PlacementVersion is the version from which DeadNames and Layout were derived.
	PlacementVersion uint64
	// ExpiredNames holds silent query nodes and compactors, and DeadNames silent log nodes.
	ExpiredNames, DeadNames []string
	// RetiredNames holds the removed log nodes for which the controller calls ServiceConfig.RetireNode.
	RetiredNames []string `cbor:",omitempty"`
	// Layout is empty if it does not change.
	placement.Layout
	// Leaders holds the shards that have elected a leader.
	Leaders map[statemachine.ShardID]leaderRecord `cbor:",omitempty"`
	// Collections holds the changed assignments of large collections, with nil for a removed one.
	Collections pool.Table `cbor:",omitempty"`
	// MinMapVersion is set if a member has a higher version than this replica, which was then upgraded after another.
	MinMapVersion uint64 `cbor:",omitempty"`
	// CopyToken and State are the two steps of a copy of the leader's state (convergence.go). Such a plan has no other change.
	CopyToken uint64           `cbor:",omitempty"`
	State     *replicatedState `cbor:",omitempty"`
}

type heartbeat struct {
	Node Node
	// Sequence starts at a random value in each process, because a direct heartbeat can overtake a batched one.
	Sequence uint64 `cbor:",omitempty"`
	// MapVersion is that of the sender's map.
	MapVersion uint64
	Build      version.Build
	Statistics map[string]float64 `cbor:",omitempty"`
	LogReport
	Pool *pool.Report `cbor:",omitempty"`
	// IsStopping announces a graceful shutdown.
	IsStopping bool `cbor:",omitempty"`
}

type heartbeatReply struct {
	NeedsJoin bool
	// AwaitsHandovers tells a stopping node that it leads a shard that another node can take over.
	AwaitsHandovers bool `cbor:",omitempty"`
}

// mapRequest identifies the map that a member has.
type mapRequest struct{ Version, Checksum uint64 }

type mapUpdate struct {
	// IsWhole is set if Delta starts from the empty state instead of the member's.
	IsWhole  bool `cbor:",omitempty"`
	Delta    placement.Delta
	Checksum uint64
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

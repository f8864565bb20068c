// Package logproto defines the messages between logclient and lognode. The rpc preamble carries their version.
//
// A read request is a RequestHeader and the body. A proposal is a RequestHeader, an Envelope and the
// body. Every reply to either is a ReplyHeader and a payload.
package logproto

import (
	"math/rand/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// MethodPropose applies a command at most once.
	MethodPropose rpc.Method = 0x0200 + iota
	// MethodRead answers a query after a read barrier.
	MethodRead
	// MethodReadHint answers a query from the presumed leader's state.
	MethodReadHint
	// MethodGetRoute takes a request header, optionally a Receipt, and then optionally the client's version.Binary as a
	// uvarint. It returns a Route. Any log node answers it, without a quorum.
	MethodGetRoute
	// MethodRelay takes a relay header and a request of one of the methods above, which a follower passes to its leader.
	MethodRelay
	// MethodReadFollower answers a query from the state that any replica has applied. The reply's Stamp has only a RestoreID.
	MethodReadFollower
	// MethodStage takes a request header, a RequestID and a command's body, which a replica keeps in memory. The reply is
	// the replica's rpc target. An empty body discards the staged one.
	MethodStage
	// MethodProposeStaged is MethodPropose for a body that the leader has staged. It has a uvarint count instead, and
	// the length-prefixed targets of the followers that have staged it too.
	MethodProposeStaged
	// MethodAdmitStaging takes a request header. A leader whose replication is behind answers errcode.Overloaded.
	MethodAdmitStaging
	// MethodReadClock takes the expected node name. The reply is uint64 Unix nanoseconds and the boolean IsSettled.
	MethodReadClock
)

// The reply to MethodRelay starts with one of these bytes. An error means that the request was not appended.
const (
	// RelayAnswered precedes the leader's reply.
	RelayAnswered byte = iota + 1
	// RelayNotSent means that no leader has received the request or will.
	RelayNotSent
	// RelayNoReply means that a leader may have received the request.
	RelayNoReply
)

// AppendRelayHeader appends method as a uvarint.
func AppendRelayHeader(destination []byte, method rpc.Method) []byte {
	return wire.AppendUvarint(destination, uint64(method))
}

// ReadRelayHeader decodes the output of AppendRelayHeader, and fails reader for a method that is not relayed.
func ReadRelayHeader(reader *wire.Reader) rpc.Method {
	method := reader.ReadUvarint()
	if method < uint64(MethodPropose) || method > uint64(MethodGetRoute) {
		reader.Fail()
	}
	return rpc.Method(method)
}

// MaxCommandBytes bounds the body of one command, so that it fits in a Raft entry.
const MaxCommandBytes = 47 << 20

// RequestID identifies all attempts of one command that a leader can append.
type RequestID [16]byte

// NewRequestID returns 128 random bits.
func NewRequestID() RequestID {
	var id RequestID
	wire.AppendUint64(wire.AppendUint64(id[:0], rand.Uint64()), rand.Uint64())
	return id
}

// ReadRequestID decodes the 16 bytes of a RequestID.
func ReadRequestID(reader *wire.Reader) RequestID {
	var id RequestID
	copy(id[:], reader.ReadFixed(len(id)))
	return id
}

// RequestHeaderBytes is the size of: uint32 shard, uint8 service, uint8 kind.
const RequestHeaderBytes = 6

// AppendRequestHeader appends the encoding of address.
func AppendRequestHeader(destination []byte, address statemachine.Address) []byte {
	return append(wire.AppendUint32(destination, uint32(address.Shard)), byte(address.Service), byte(address.Kind))
}

// ReadRequestHeader decodes the output of AppendRequestHeader.
func ReadRequestHeader(reader *wire.Reader) statemachine.Address {
	return statemachine.Address{
		Shard:   statemachine.ShardID(reader.ReadUint32()),
		Service: statemachine.ServiceID(reader.ReadUint8()),
		Kind:    statemachine.Kind(reader.ReadUint8()),
	}
}

// Stamp is a reading of the clock of the leader of Term.
type Stamp struct {
	// Term is a result of ComputeStampTerm.
	Term uint64
	Time statemachine.Time
	// RestoreID is random in a restored cluster, and otherwise zero. A restored cluster has its source's
	// collection IDs with another history, so a client accepts only the value that it saw first.
	RestoreID uint64
}

// stampVersionShift puts the version above every Raft term, which can be a time in Unix milliseconds, and below needsReceiptFlag.
const stampVersionShift = 48

// ComputeStampTerm returns a term that increases at each election and at each activation. At a reply of another term, a
// client discards its route and the result of a read. It then needs MethodGetRoute, which refuses a binary below shardVersion.
func ComputeStampTerm(raftTerm uint64, shardVersion version.Version) uint64 {
	return raftTerm + uint64(shardVersion)<<stampVersionShift
}

// IsBelowFloor reports whether the stamp is from an earlier release that serves its shard below version.Floor. Such a leader
// sends the Raft term alone.
func (s Stamp) IsBelowFloor() bool { return s.Term != 0 && s.Term>>stampVersionShift == 0 }

func appendStamp(destination []byte, stamp Stamp) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(destination, stamp.Term), uint64(stamp.Time)), stamp.RestoreID)
}

func readStamp(reader *wire.Reader) Stamp {
	return Stamp{Term: reader.ReadUint64(), Time: statemachine.Time(reader.ReadUint64()), RestoreID: reader.ReadUint64()}
}

// Receipt is a rollback.Receipt. A client shows its latest to each new leader, which exposes a rollback of the shard's disks.
type Receipt struct{ Term, Index, RecordID uint64 }

// ReceiptBytes is the size of the three fields as uint64.
const ReceiptBytes = 24

// AppendReceipt appends the encoding of receipt.
func AppendReceipt(destination []byte, receipt Receipt) []byte {
	return wire.AppendUint64(wire.AppendUint64(wire.AppendUint64(destination, receipt.Term), receipt.Index), receipt.RecordID)
}

// ReadReceipt decodes the output of AppendReceipt.
func ReadReceipt(reader *wire.Reader) Receipt {
	return Receipt{Term: reader.ReadUint64(), Index: reader.ReadUint64(), RecordID: reader.ReadUint64()}
}

// Envelope makes a command safe to retry and safe to abandon.
type Envelope struct {
	ID RequestID
	// Deadline names the only leader that may append this attempt, and the time on its clock from which it may not.
	Deadline Stamp
	// FirstAttemptTime selects the deduplication bucket. It is equal in all attempts with one ID.
	FirstAttemptTime statemachine.Time
	// Order is sent only if its Key is set.
	Order Order
	// NeedsReceipt asks for StatusApplied.
	NeedsReceipt bool
}

// Order lets the leader keep the promise of statemachine.OrderKey.
type Order struct {
	Key statemachine.OrderKey
	// CheckTime is the Time of a Stamp of Deadline.Term that the client had received before its latest CallerCheck.
	CheckTime statemachine.Time
	Action    Action
	// ExpiryCount is the number of the command's confirmations that arrived too late.
	ExpiryCount uint8
}

// Action is what an attempt asks for. Like any attempt, each gets the result of a command that is applied or in progress.
type Action uint8

const (
	// ActionPropose is the only action with a body.
	ActionPropose Action = iota
	// ActionConfirm answers StatusUnconfirmed after a successful CallerCheck.
	ActionConfirm
	// ActionWithdraw rejects the command permanently, unless it is too late for that.
	ActionWithdraw
)

// hasOrderFlag is set in the encoded term of an envelope with an Order. A log node without ordering therefore relays the
// attempt unchanged, and as a leader takes it for one of another term.
const hasOrderFlag = 1 << 63

// needsReceiptFlag encodes Envelope.NeedsReceipt in the same way.
const needsReceiptFlag = 1 << 62

// EnvelopeBytes is the size of: 16 bytes ID, uint64 term, uint64 deadline, uint64 restore ID, uint64 first attempt time.
const EnvelopeBytes = 48

// OrderBytes is the size of what follows with hasOrderFlag: uint64 key, uint64 check time, uint8 action, uint8 expiry count.
const OrderBytes = 18

// AppendEnvelope appends the encoding of envelope.
func AppendEnvelope(destination []byte, envelope *Envelope) []byte {
	deadline, order := envelope.Deadline, &envelope.Order
	if order.Key != 0 {
		deadline.Term |= hasOrderFlag
	}
	if envelope.NeedsReceipt {
		deadline.Term |= needsReceiptFlag
	}
	destination = wire.AppendUint64(appendStamp(append(destination, envelope.ID[:]...), deadline), uint64(envelope.FirstAttemptTime))
	if order.Key == 0 {
		return destination
	}
	return append(wire.AppendUint64(wire.AppendUint64(destination, uint64(order.Key)), uint64(order.CheckTime)), byte(order.Action), order.ExpiryCount)
}

// ReadEnvelope decodes the output of AppendEnvelope.
func ReadEnvelope(reader *wire.Reader) Envelope {
	envelope := Envelope{ID: ReadRequestID(reader), Deadline: readStamp(reader), FirstAttemptTime: statemachine.Time(reader.ReadUint64())}
	envelope.NeedsReceipt = envelope.Deadline.Term&needsReceiptFlag != 0
	envelope.Deadline.Term &^= needsReceiptFlag
	if envelope.Deadline.Term&hasOrderFlag != 0 {
		envelope.Deadline.Term &^= hasOrderFlag
		envelope.Order = Order{
			Key: statemachine.OrderKey(reader.ReadUint64()), CheckTime: statemachine.Time(reader.ReadUint64()),
			Action: Action(reader.ReadUint8()), ExpiryCount: reader.ReadUint8(),
		}
		if envelope.Order.Key == 0 {
			reader.Fail()
		}
	}
	return envelope
}

// Status is the outcome of one attempt. StatusSucceeded and StatusFailed are stored in the deduplication table.
type Status uint8

const (
	// StatusSucceeded is final. The payload is the machine's result.
	StatusSucceeded Status = iota + 1
	// StatusFailed is final. The payload is the machine's error, encoded by errcode.AppendError.
	StatusFailed
	// StatusRejected means that this attempt was not appended. The payload is the reason, encoded by errcode.AppendError.
	StatusRejected
	// StatusNotLeader means that this attempt was not appended, because the node does not lead the shard.
	StatusNotLeader
	// StatusStaleEnvelope means that this attempt was not appended, because its term is not the
	// leader's, its deadline has passed, or its deduplication bucket, its staged body or its position has expired,
	// or because an unconfirmed attempt with its ID has another bucket.
	StatusStaleEnvelope
	// StatusAmbiguous means that the command may be appended, and that this node will not report its result.
	StatusAmbiguous
	// StatusUnconfirmed means that the leader appends the command only after an attempt with ActionConfirm.
	StatusUnconfirmed
	// StatusApplied wraps the result of an applied command, or a permanent rejection.
	// The payload is a Receipt, a Status as a uint8, and the payload of that status.
	StatusApplied
)

// IsRejectionPermanent reports whether the reason of StatusRejected states a fact about the shard. The leader then
// appends no other attempt of the command in its term.
func IsRejectionPermanent(reason error) bool {
	code := errcode.GetCode(reason)
	return code != errcode.OK && code != errcode.Overloaded && code != errcode.Unavailable
}

// ReplyHeader starts every reply. Stamp is zero unless the node leads the shard.
type ReplyHeader struct {
	Status Status
	Stamp  Stamp
}

// ReplyHeaderBytes is the size of: uint8 status, uint64 term, uint64 time, uint64 restore ID.
const ReplyHeaderBytes = 25

// AppendReplyHeader appends the encoding of header.
func AppendReplyHeader(destination []byte, header ReplyHeader) []byte {
	return appendStamp(append(destination, byte(header.Status)), header.Stamp)
}

// ReadReplyHeader decodes the output of AppendReplyHeader.
func ReadReplyHeader(reader *wire.Reader) ReplyHeader {
	return ReplyHeader{Status: Status(reader.ReadUint8()), Stamp: readStamp(reader)}
}

// Route is what one log node knows about a shard. It is encoded by wire.Marshal.
type Route struct {
	// ShardCount is zero if the node has not learned it yet.
	ShardCount int `cbor:"1,keyasint"`
	// Stamp is zero unless the answering node leads the shard.
	Stamp Stamp `cbor:"2,keyasint"`
	// Replicas holds the addresses of the shard's replicas.
	Replicas []string `cbor:"3,keyasint"`
	// LogNodes holds the addresses of all known log nodes.
	LogNodes []string `cbor:"4,keyasint"`
	// Leader is the address of the leader that the answering node follows, if any.
	Leader string `cbor:"5,keyasint,omitempty"`
	// The key 6 is retired.
	// RelayedBytes grows while the answering node receives large replies from Leader, which it relays only when complete.
	RelayedBytes int64 `cbor:"7,keyasint,omitempty"`
	// Receipt accompanies Stamp. A leader omits both if it lacks the entry of the request's Receipt.
	Receipt Receipt `cbor:"8,keyasint,omitzero"`
	// BinaryVersion is that of the answering node. Releases up to 8c53c575 omit it.
	BinaryVersion version.Version `cbor:"20,keyasint,omitempty"`
}

// LocalCaller is implemented by the context of a request whose client is in the leader's process.
type LocalCaller interface {
	// SetRoundPending gets true on the client's goroutine when the read is queued, and false before its quorum round starts.
	SetRoundPending(isPending bool)
	// AnnounceTime follows the arrival of a command, so that the next one with its key needs no confirmation.
	AnnounceTime(stamp Stamp)
	// AnnounceReceipt precedes the reply that has stamp and receipt. It does not block.
	AnnounceReceipt(stamp Stamp, receipt Receipt)
}

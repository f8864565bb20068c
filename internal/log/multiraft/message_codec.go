package multiraft

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A frame carries the messages of all groups from one node to another. Fields without a type are uvarints.
//
//	frame   = version:u8 flags:u8 diskUsage:u8 name:bytes address:bytes incarnation:u64 bootID:u64
//	          reserved reserved message*
//	message = type:u8 group from to term logTerm index commitIndex isRejected:u8 rejectHint context:bytes
//	          reclaimIndex appliedIndex entryCount entry*
//	entry   = term index type:u8 data:bytes
const (
	frameVersion = 1

	// flagReplyRequested asks for a frame in return, even without messages.
	flagReplyRequested = 1 << 0
	// flagRefusesLeadership marks a node that is shutting down, or whose disk is full or stalled.
	flagRefusesLeadership = 1 << 1
	// flagCannotStoreVote marks a node whose disk is full or stalled.
	flagCannotStoreVote = 1 << 3
	// flagIsSlow is leadership.Faults.IsSlow.
	flagIsSlow = 1 << 4
	// flagIsNotRecording marks a node that has uploaded no commit record since its start.
	flagIsNotRecording = 1 << 5
	// flagIsResponsive is set unless the node is severely slow.
	flagIsResponsive = 1 << 6

	diskUsageScale = 255

	// messageProbe belongs to no group. term is the sender's boot ID, index its clock, and commitIndex its
	// median round trip to the receiver, or zero. logTerm is its Health.Delay plus 1, and from its onlyLinkDelay.
	// Times are in nanoseconds.
	messageProbe raftpb.MessageType = 102
	// messageProbeReply returns the term and index of a probe.
	messageProbeReply raftpb.MessageType = 103
	// messageEpoch belongs to no group, and follows the messages of an aligned batch. index is its epoch, and commitIndex
	// its duration in nanoseconds.
	messageEpoch raftpb.MessageType = 105

	// minReferencedBytes is the entry size from which a frame references data instead of copying it.
	minReferencedBytes = 512
)

// nodeIdentity says with which disk a node speaks.
type nodeIdentity struct {
	Incarnation incarnation
	BootID      uint64
}

type frameHeader struct {
	flags, diskUsage uint8
	name, address    []byte
	nodeIdentity
}

func appendFrameHeader(destination []byte, flags, diskUsage uint8, node Node, identity nodeIdentity) []byte {
	destination = append(destination, frameVersion, flags, diskUsage)
	destination = wire.AppendString(wire.AppendString(destination, node.Name), node.Address)
	destination = wire.AppendUint64(wire.AppendUint64(destination, uint64(identity.Incarnation)), identity.BootID)
	return append(destination, 0, 0)
}

func readFrameHeader(reader *wire.Reader) frameHeader {
	if reader.ReadUint8() != frameVersion {
		reader.Fail()
	}
	header := frameHeader{
		flags: reader.ReadUint8(), diskUsage: reader.ReadUint8(), name: reader.ReadBytes(), address: reader.ReadBytes(),
		nodeIdentity: nodeIdentity{
			Incarnation: incarnation(reader.ReadUint64()), BootID: reader.ReadUint64(),
		},
	}
	reader.ReadUvarint() // Both reserved values are ignored.
	reader.ReadUvarint()
	return header
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = wire.AppendUvarint(destination, value)
	}
	return destination
}

// replicaReport is what a replica tells its leader beside each message.
type replicaReport struct{ reclaimIndex, appliedIndex uint64 }

// frameBuilder encodes a frame as parts that alternate between its buffer and entry data.
type frameBuilder struct {
	buffer    []byte
	partStart int
	parts     [][]byte // the first is reserved for the header
}

func (b *frameBuilder) appendMessage(group statemachine.ShardID, m *raftpb.Message, report replicaReport) {
	buffer := append(b.buffer, byte(m.GetType()))
	buffer = appendUvarints(buffer, uint64(group), m.GetFrom(), m.GetTo(), m.GetTerm(), m.GetLogTerm(), m.GetIndex(), m.GetCommit())
	buffer = wire.AppendUvarint(wire.AppendBool(buffer, m.GetReject()), m.GetRejectHint())
	buffer = wire.AppendBytes(buffer, m.Context)
	b.buffer = appendUvarints(buffer, report.reclaimIndex, report.appliedIndex, uint64(len(m.Entries)))
	for _, entry := range m.Entries {
		b.buffer = appendEntryHeader(b.buffer, entry)
		if len(entry.Data) < minReferencedBytes {
			b.buffer = append(b.buffer, entry.Data...)
			continue
		}
		b.finishPart()
		b.parts = append(b.parts, entry.Data)
	}
}

func (b *frameBuilder) isEmpty() bool { return len(b.buffer) == 0 }

func (b *frameBuilder) finishPart() {
	if len(b.parts) == 0 {
		b.parts = append(b.parts, nil)
	}
	b.parts = append(b.parts, b.buffer[b.partStart:])
	b.partStart = len(b.buffer)
}

// finishFrame returns the parts of the frame, which are valid until reset.
func (b *frameBuilder) finishFrame(header []byte) [][]byte {
	b.finishPart()
	b.parts[0] = header
	return b.parts
}

func (b *frameBuilder) reset() {
	clear(b.parts)
	b.buffer, b.partStart, b.parts = b.buffer[:0], 0, b.parts[:0]
}

// appendEntryHeader appends an entry up to the length of its data.
func appendEntryHeader(destination []byte, entry *raftpb.Entry) []byte {
	destination = append(appendUvarints(destination, entry.GetTerm(), entry.GetIndex()), byte(entry.GetType()))
	return wire.AppendUvarint(destination, uint64(len(entry.Data)))
}

func readEntry(reader *wire.Reader) *raftpb.Entry {
	return raftstore.NewEntry(reader.ReadUvarint(), reader.ReadUvarint(), raftpb.EntryType(reader.ReadUint8()), reader.ReadBytes())
}

// receivedMessage holds a message together with the fields that it points to. It aliases its frame.
type receivedMessage struct {
	message raftpb.Message
	messageFields
}

type messageFields struct {
	group                                                   statemachine.ShardID
	messageType                                             raftpb.MessageType
	from, to, term, logTerm, index, commitIndex, rejectHint uint64
	isRejected                                              bool
	report                                                  replicaReport
}

// decodeMessage overwrites r, and the array of its entries.
func (r *receivedMessage) decodeMessage(reader *wire.Reader) {
	entries := r.message.Entries
	clear(entries)
	r.messageFields = messageFields{
		messageType: raftpb.MessageType(reader.ReadUint8()), group: statemachine.ShardID(reader.ReadUvarint()),
		from: reader.ReadUvarint(), to: reader.ReadUvarint(), term: reader.ReadUvarint(), logTerm: reader.ReadUvarint(),
		index: reader.ReadUvarint(), commitIndex: reader.ReadUvarint(), isRejected: reader.ReadBool(), rejectHint: reader.ReadUvarint(),
	}
	r.linkFields()
	r.message.Context, r.message.Entries = reader.ReadBytes(), entries[:0]
	r.report = replicaReport{reclaimIndex: reader.ReadUvarint(), appliedIndex: reader.ReadUvarint()}
	for entryCount := reader.ReadCount(); entryCount > 0 && reader.Err() == nil; entryCount-- {
		r.message.Entries = append(r.message.Entries, readEntry(reader))
	}
}

func (r *receivedMessage) linkFields() {
	m := &r.message
	m.Type, m.From, m.To, m.Term, m.LogTerm = &r.messageType, &r.from, &r.to, &r.term, &r.logTerm
	m.Index, m.Commit, m.Reject, m.RejectHint = &r.index, &r.commitIndex, &r.isRejected, &r.rejectHint
}

// cloneMessage returns a copy that outlasts the next decodeMessage.
func (r *receivedMessage) cloneMessage() *receivedMessage {
	clone := &receivedMessage{messageFields: r.messageFields}
	clone.linkFields()
	clone.message.Context, clone.message.Entries = r.message.Context, append([]*raftpb.Entry(nil), r.message.Entries...)
	return clone
}

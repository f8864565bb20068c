package lognode

import (
	"encoding/binary"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// A Raft entry is a shardHeader followed by commands. The WAL supplies its length and checksum.
//
//	shardHeader: uint8   format version
//	             uint64  shard time
//	             uvarint shard count of the cluster; 0 if the leader does not know it yet
//	command:     16 bytes request ID
//	             uvarint deduplication bucket
//	             uint8   service
//	             uint8   kind
//	             uvarint body length, and the body
const (
	formatVersion           = 1
	maxShardHeaderBytes     = 1 + 8 + binary.MaxVarintLen64
	maxCommandOverheadBytes = 16 + 2 + 2*binary.MaxVarintLen64
	// targetEntryBytes limits the commands of one entry, unless its first is larger.
	targetEntryBytes = 1 << 20
	// entryBufferBytes holds the entry of a bulk load's batch, which the Raft loop would otherwise allocate.
	entryBufferBytes = 4<<20 + 64<<10
)

// This does not compile unless the largest command fits in an entry.
const _ = uint(multiraft.MaxEntryBytes - maxShardHeaderBytes - maxCommandOverheadBytes - logproto.MaxCommandBytes)

// shardHeader is the replicated state of a shard that belongs to no service.
type shardHeader struct {
	time       statemachine.Time
	shardCount int
}

func appendShardHeader(destination []byte, header shardHeader) []byte {
	return wire.AppendUvarint(wire.AppendUint64(append(destination, formatVersion), uint64(header.time)), uint64(header.shardCount))
}

func readShardHeader(reader *wire.Reader) (shardHeader, error) {
	if err := version.CheckFormat("shard header", reader.ReadUint8(), formatVersion); err != nil {
		return shardHeader{}, err
	}
	header := shardHeader{time: statemachine.Time(reader.ReadUint64()), shardCount: int(reader.ReadUvarint())}
	return header, reader.Err()
}

// loggedCommand is a command of an entry. Its body aliases the entry and ends where the next command starts.
type loggedCommand struct {
	id      logproto.RequestID
	bucket  bucketNumber
	service statemachine.ServiceID
	kind    statemachine.Kind
	body    []byte
}

func appendLoggedCommand(destination []byte, command loggedCommand) []byte {
	destination = wire.AppendUvarint(append(destination, command.id[:]...), uint64(command.bucket))
	return wire.AppendBytes(append(destination, byte(command.service), byte(command.kind)), command.body)
}

func readLoggedCommand(reader *wire.Reader) loggedCommand {
	return loggedCommand{
		id: logproto.ReadRequestID(reader), bucket: bucketNumber(reader.ReadUvarint()),
		service: statemachine.ServiceID(reader.ReadUint8()), kind: statemachine.Kind(reader.ReadUint8()), body: reader.ReadBytes(),
	}
}

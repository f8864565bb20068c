// Package usage keeps what each tenant has used per UTC day, in a replicated ledger on the first founding data shards.
//
// A Meter on each query node counts requests and reports them. One sampler in the cluster measures the stored rows.
//
// Invariants:
//   - A report is applied at most once, so a count never exceeds the requests that succeeded.
//   - The ledger has no tenant's name, and outlasts the tenant. It does not move with hash slots.
//   - Only the shard's replicated time expires a record, so a wrong wall clock cannot.
//
// See usage.md in journal/decisions.
package usage

import (
	"crypto/sha256"
	"encoding/binary"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// Retention is the time for which the ledger keeps a record.
	Retention = 45 * 24 * time.Hour
	// maxLedgerShardCount bounds the commands that one node sends per reportInterval. Stored records depend on it.
	maxLedgerShardCount = 16
	// maxCommandEntryCount bounds a command at about 40 KiB, and its Apply at a millisecond.
	maxCommandEntryCount = 1024
	secondsPerDay        = 24 * 60 * 60
)

// The kinds of commands and reads.
const (
	// commandAddCounts is uint64 reporter ID, uvarint sequence, and then pairs of a Key and Counts.
	commandAddCounts statemachine.Kind = iota + 1
	// commandSetStorage is pairs of a Key and Storage.
	commandSetStorage
	// commandExpireRecords has no body.
	commandExpireRecords
	// readRecords takes a ListRequest, and returns Records.
	readRecords
)

// Day counts UTC days since 1970-01-01.
type Day uint32

// ConvertToDay returns the day of moment, which must not precede 1970.
func ConvertToDay(moment time.Time) Day { return Day(moment.Unix() / secondsPerDay) }

func (d Day) String() string {
	return time.Unix(int64(d)*secondsPerDay, 0).UTC().Format(time.DateOnly)
}

// HashName returns the first 8 bytes of the SHA-256 of a tenant's name.
func HashName(tenantName string) uint64 {
	sum := sha256.Sum256([]byte(tenantName))
	return binary.BigEndian.Uint64(sum[:])
}

// Key identifies a record. Its fields are in sort order.
type Key struct {
	NameHash, Incarnation uint64
	Day                   Day
}

// keyBytes is the length of an encoded Key, and accountBytes that of its part before the day.
const keyBytes, accountBytes = 20, 16

func createKey(owner *tenant.Tenant, day Day) Key {
	return Key{NameHash: HashName(owner.Name), Incarnation: owner.Incarnation, Day: day}
}

// AppendKey appends the fields in big-endian order, so that encoded keys sort like keys.
func AppendKey(destination []byte, key Key) []byte {
	destination = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(destination, key.NameHash), key.Incarnation)
	return binary.BigEndian.AppendUint32(destination, uint32(key.Day))
}

// ReadKey reverses AppendKey.
func ReadKey(reader *wire.Reader) Key {
	encoded := reader.ReadFixed(keyBytes)
	if reader.Err() != nil {
		return Key{}
	}
	return Key{
		NameHash: binary.BigEndian.Uint64(encoded), Incarnation: binary.BigEndian.Uint64(encoded[8:]),
		Day: Day(binary.BigEndian.Uint32(encoded[accountBytes:])),
	}
}

// Counts are sums over the requests that succeeded. docs/operations/usage.md defines each figure.
type Counts struct {
	ReadCount          uint64 `json:"reads"`
	ScannedRowCount    uint64 `json:"rows_scanned"`
	WriteCount         uint64 `json:"writes"`
	WrittenRecordCount uint64 `json:"records_written"`
}

func (c *Counts) addCounts(added Counts) {
	c.ReadCount += added.ReadCount
	c.ScannedRowCount += added.ScannedRowCount
	c.WriteCount += added.WriteCount
	c.WrittenRecordCount += added.WrittenRecordCount
}

func appendCounts(destination []byte, counts Counts) []byte {
	return appendUvarints(destination, counts.ReadCount, counts.ScannedRowCount, counts.WriteCount, counts.WrittenRecordCount)
}

func readCounts(reader *wire.Reader) Counts {
	return Counts{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
}

// Storage is one sample of a tenant's collections.
type Storage struct {
	LiveRowCount           uint64 `json:"live_rows"`
	LiveBytes              uint64 `json:"live_bytes"`
	UnmergedOperationCount uint64 `json:"unmerged_operations"`
}

func appendStorage(destination []byte, storage Storage) []byte {
	return appendUvarints(destination, storage.LiveRowCount, storage.LiveBytes, storage.UnmergedOperationCount)
}

func readStorage(reader *wire.Reader) Storage {
	return Storage{reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()}
}

// Figures is the usage of one tenant in one day. Storage is the day's latest sample.
type Figures struct {
	Counts
	Storage
	PeakLiveBytes uint64 `json:"peak_live_bytes"`
}

// Record is one result of a listing.
type Record struct {
	Key     Key
	Figures Figures
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = wire.AppendUvarint(destination, value)
	}
	return destination
}

func countLedgerShards(log statemachine.Client) int {
	return min(log.GetShardCount(), maxLedgerShardCount)
}

// selectShard does not decrease with nameHash, so a listing reads the shards in order.
func selectShard(log statemachine.Client, nameHash uint64) statemachine.ShardID {
	return statemachine.SelectShard(nameHash, countLedgerShards(log))
}

func getAddress(shardID statemachine.ShardID, kind statemachine.Kind) statemachine.Address {
	return statemachine.Address{Shard: shardID, Service: statemachine.ServiceUsage, Kind: kind}
}

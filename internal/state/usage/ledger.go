package usage

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// ledger is the replicated state of one shard.
type ledger struct {
	statemachine.Registry
	// accounts is keyed by formatAccountKey, and has no account without records.
	accounts       btree.Map[string, *account]
	reporters      map[uint64]reporter
	dirtyRecords   map[Key]struct{}
	dirtyReporters map[uint64]struct{}
}

// account has the records of one tenant, in the order of their days.
type account struct {
	nameHash, incarnation uint64
	records               []storedRecord
}

type storedRecord struct {
	Figures
	creationTime statemachine.Time
	day          Day
}

// reporter has the latest report of one Meter.
type reporter struct {
	sequence   uint64
	reportTime statemachine.Time
}

// NewLedger returns the empty machine of one shard.
func NewLedger() statemachine.Machine {
	l := &ledger{reporters: map[uint64]reporter{}, dirtyRecords: map[Key]struct{}{}, dirtyReporters: map[uint64]struct{}{}}
	l.AddCommand(commandAddCounts, version.Usage, l.addCounts)
	l.AddCommand(commandSetStorage, version.Usage, l.setStorage)
	l.AddCommand(commandExpireRecords, version.Usage, l.expireRecords)
	l.AddKeyType(recordKeyPrefix, version.Usage, l.writeRecords, l.loadRecord)
	l.AddKeyType(reporterKeyPrefix, version.Usage, l.writeReporters, l.loadReporter)
	return l
}

func formatAccountKey(key Key) string {
	var buffer [keyBytes]byte
	return string(AppendKey(buffer[:0], key)[:accountBytes])
}

func (a *account) getKey(day Day) Key {
	return Key{NameHash: a.nameHash, Incarnation: a.incarnation, Day: day}
}

func (a *account) searchDay(day Day) (index int, exists bool) {
	return slices.BinarySearchFunc(a.records, day, func(record storedRecord, day Day) int { return cmp.Compare(record.day, day) })
}

// findRecord returns nil for an absent key.
func (l *ledger) findRecord(key Key) *storedRecord {
	if owner, exists := l.accounts.Get(formatAccountKey(key)); exists {
		if index, exists := owner.searchDay(key.Day); exists {
			return &owner.records[index]
		}
	}
	return nil
}

// findEarlierStorage returns the last sample of the day before that of key.
func (l *ledger) findEarlierStorage(key Key) Storage {
	key.Day--
	if earlier := l.findRecord(key); earlier != nil {
		return earlier.Storage
	}
	return Storage{}
}

// ensureRecord returns a pointer that is valid until the next call. A new record starts with the previous day's sample.
func (l *ledger) ensureRecord(key Key, now statemachine.Time) *storedRecord {
	accountKey := formatAccountKey(key)
	owner, exists := l.accounts.Get(accountKey)
	if !exists {
		owner = &account{nameHash: key.NameHash, incarnation: key.Incarnation}
		l.accounts.Set(accountKey, owner)
	}
	index, exists := owner.searchDay(key.Day)
	if !exists {
		storage := l.findEarlierStorage(key)
		figures := Figures{Storage: storage, PeakLiveBytes: storage.LiveBytes}
		owner.records = slices.Insert(owner.records, index, storedRecord{Figures: figures, day: key.Day, creationTime: now})
	}
	return &owner.records[index]
}

type entry[Value any] struct {
	key   Key
	value Value
}

// readEntries decodes the rest of a command, so that a malformed one changes nothing.
func readEntries[Value any](reader *wire.Reader, readValue func(*wire.Reader) Value) ([]entry[Value], error) {
	entries := make([]entry[Value], 0, reader.Len()/keyBytes)
	for reader.Len() > 0 {
		entries = append(entries, entry[Value]{ReadKey(reader), readValue(reader)})
	}
	if reader.Err() != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "usage command is malformed: entry_count=%d", len(entries))
	}
	return entries, nil
}

func (l *ledger) addCounts(command *statemachine.Command) ([]byte, error) {
	reader := wire.NewReader(command.Body)
	reporterID, sequence := reader.ReadUint64(), reader.ReadUvarint()
	entries, err := readEntries(&reader, readCounts)
	if err != nil || sequence <= l.reporters[reporterID].sequence {
		return nil, err
	}
	l.reporters[reporterID], l.dirtyReporters[reporterID] = reporter{sequence, command.Time}, struct{}{}
	for _, added := range entries {
		l.ensureRecord(added.key, command.Time).addCounts(added.value)
		l.dirtyRecords[added.key] = struct{}{}
	}
	return nil, nil
}

func (l *ledger) setStorage(command *statemachine.Command) ([]byte, error) {
	entries, err := readEntries(new(wire.NewReader(command.Body)), readStorage)
	for _, sample := range entries {
		if sample.value != (Storage{}) || l.findRecord(sample.key) != nil || l.findEarlierStorage(sample.key) != (Storage{}) {
			record := l.ensureRecord(sample.key, command.Time)
			record.Storage, record.PeakLiveBytes = sample.value, max(record.PeakLiveBytes, sample.value.LiveBytes)
			l.dirtyRecords[sample.key] = struct{}{}
		}
	}
	return nil, err
}

func (l *ledger) expireRecords(command *statemachine.Command) ([]byte, error) {
	expiredTime := command.Time - statemachine.Time(Retention)
	for _, owner := range l.accounts.Values() {
		owner.records = slices.DeleteFunc(owner.records, func(record storedRecord) bool {
			isExpired := record.creationTime < expiredTime
			if isExpired {
				l.dirtyRecords[owner.getKey(record.day)] = struct{}{}
			}
			return isExpired
		})
		if len(owner.records) == 0 {
			l.accounts.Delete(formatAccountKey(owner.getKey(0)))
		}
	}
	for reporterID, latest := range l.reporters {
		if latest.reportTime < expiredTime {
			delete(l.reporters, reporterID)
			l.dirtyReporters[reporterID] = struct{}{}
		}
	}
	return nil, nil
}

// Admit implements statemachine.Admitter. It leaves the rest of a full WAL to the commands that free it.
func (l *ledger) Admit(_ *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	if log.DiskUsage >= statemachine.MaxWriteDiskUsage {
		return statemachine.Admission{}, errcode.Errorf(errcode.Overloaded, "usage is not recorded at wal_disk_usage=%.2f", log.DiskUsage)
	}
	return statemachine.Admission{}, nil
}

// Read implements statemachine.Machine.
func (l *ledger) Read(query *statemachine.Query) (statemachine.Reply, error) {
	const estimatedRecordBytes = 256
	var request ListRequest
	if query.Kind != readRecords || wire.Unmarshal(query.Body, &request) != nil {
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "usage read of kind=%d is unknown or malformed", query.Kind)
	}
	records := l.collectRecords(&request)
	return statemachine.Reply{
		Complete:     func([]byte, statemachine.PayloadReader) ([]byte, error) { return wire.Marshal(records), nil },
		PayloadBytes: len(records) * estimatedRecordBytes,
	}, nil
}

func (l *ledger) collectRecords(request *ListRequest) (records []Record) {
	l.accounts.Ascend(formatAccountKey(request.FirstKey), func(_ string, owner *account) bool {
		if owner.nameHash > request.LastNameHash {
			return false
		}
		firstDay := request.FirstDay
		if owner.getKey(request.FirstKey.Day) == request.FirstKey {
			firstDay = max(firstDay, request.FirstKey.Day)
		}
		firstIndex, _ := owner.searchDay(firstDay)
		for _, record := range owner.records[firstIndex:] {
			if record.day <= request.LastDay && len(records) < request.Limit {
				records = append(records, Record{owner.getKey(record.day), record.Figures})
			}
		}
		return len(records) < request.Limit
	})
	return records
}

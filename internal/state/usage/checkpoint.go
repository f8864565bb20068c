package usage

import (
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// Checkpoint format, version 1. Each value is that version (1 byte), and then uvarints:
//
//	"d" Key                   -> Counts, Storage, PeakLiveBytes, creation time
//	"r" reporter ID (8 bytes) -> sequence, report time
const (
	formatVersion     = 1
	recordKeyPrefix   = 'd'
	reporterKeyPrefix = 'r'
)

func (l *ledger) writeRecords(writer statemachine.ChangeWriter) {
	var storedKey, value []byte
	for key := range l.dirtyRecords {
		storedKey = AppendKey(append(storedKey[:0], recordKeyPrefix), key)
		if record := l.findRecord(key); record != nil {
			value = appendStorage(appendCounts(append(value[:0], formatVersion), record.Counts), record.Storage)
			value = appendUvarints(value, record.PeakLiveBytes, uint64(record.creationTime))
			writer.SetKey(storedKey, value)
		} else {
			writer.DeleteKey(storedKey)
		}
	}
	if len(l.dirtyRecords) > 0 {
		l.dirtyRecords = map[Key]struct{}{} // After MarkAllKeysChanged, clear would retain memory for every record.
	}
}

func (l *ledger) writeReporters(writer statemachine.ChangeWriter) {
	for reporterID := range l.dirtyReporters {
		storedKey := wire.AppendUint64([]byte{reporterKeyPrefix}, reporterID)
		if latest, exists := l.reporters[reporterID]; exists {
			writer.SetKey(storedKey, appendUvarints([]byte{formatVersion}, latest.sequence, uint64(latest.reportTime)))
		} else {
			writer.DeleteKey(storedKey)
		}
	}
	clear(l.dirtyReporters)
}

// MarkAllKeysChanged implements statemachine.Machine.
func (l *ledger) MarkAllKeysChanged() {
	for _, owner := range l.accounts.Values() {
		for _, record := range owner.records {
			l.dirtyRecords[owner.getKey(record.day)] = struct{}{}
		}
	}
	for reporterID := range l.reporters {
		l.dirtyReporters[reporterID] = struct{}{}
	}
}

func (l *ledger) loadRecord(key, value []byte) error {
	return decodePair(key, value, func(identifier, fields *wire.Reader) {
		figures := Figures{readCounts(fields), readStorage(fields), fields.ReadUvarint()}
		l.ensureRecord(ReadKey(identifier), statemachine.Time(fields.ReadUvarint())).Figures = figures
	})
}

func (l *ledger) loadReporter(key, value []byte) error {
	return decodePair(key, value, func(identifier, fields *wire.Reader) {
		l.reporters[identifier.ReadUint64()] = reporter{fields.ReadUvarint(), statemachine.Time(fields.ReadUvarint())}
	})
}

// decodePair checks the format version, and that decode reads all of key and value.
func decodePair(key, value []byte, decode func(identifier, fields *wire.Reader)) error {
	identifier, fields := wire.NewReader(key[1:]), wire.NewReader(value)
	if err := version.CheckFormat("the usage checkpoint", fields.ReadUint8(), formatVersion); err != nil {
		return err
	}
	if decode(&identifier, &fields); identifier.Err() != nil || fields.Err() != nil || identifier.Len()+fields.Len() > 0 {
		return errcode.Errorf(errcode.Corruption, "usage checkpoint entry is malformed: %s", statemachine.DescribeKey(key))
	}
	return nil
}

// FinishLoad implements statemachine.Machine.
func (l *ledger) FinishLoad() error { return nil }

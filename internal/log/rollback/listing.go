package rollback

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// A record is damaged if maxRecordReadCount responses in a row are invalid.
const maxRecordReadCount = 3

// Listing is the evidence in the object store.
type Listing struct {
	// History is the latest one.
	History statemachine.HistoryNumber
	// Records belong to History, and include its history object.
	Records []Record
	// voidRecords belong to earlier histories, and are not read.
	voidRecords []Record
}

// recordReader reads the records of minHistory, or of a later history if the store has one.
type recordReader struct {
	store      objectstore.Store
	minHistory statemachine.HistoryNumber
	logger     *slog.Logger
}

// listRecords returns records that are all unread.
func (r recordReader) listRecords(ctx context.Context) (*Listing, error) {
	var recordObjects, historyObjects []objectstore.Object
	var requests errgroup.Group
	requests.Go(func() (err error) {
		recordObjects, err = r.store.ListObjects(ctx, RecordKeyPrefix, "", math.MaxInt16)
		return err
	})
	requests.Go(func() (err error) {
		historyObjects, err = r.store.ListObjects(ctx, historyKeyPrefix, "", math.MaxInt16)
		return err
	})
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	records := parseHistoryKeys(historyObjects)
	for _, object := range recordObjects {
		records = append(records, parseRecordKey(object.Key))
	}
	listing := &Listing{History: max(r.minHistory, findLatestHistory(records))}
	for _, record := range records {
		if record.history == listing.History {
			listing.Records = append(listing.Records, record)
		} else {
			listing.voidRecords = append(listing.voidRecords, record)
		}
	}
	return listing, nil
}

func parseHistoryKeys(objects []objectstore.Object) (records []Record) {
	for _, object := range objects {
		number, err := strconv.ParseUint(strings.TrimPrefix(object.Key, historyKeyPrefix), 10, 32)
		if err == nil {
			history := statemachine.HistoryNumber(number)
			records = append(records, Record{NodeName: historyOwner, IsUnread: true, key: object.Key, history: history})
		}
	}
	return records
}

func findLatestHistory(records []Record) (latest statemachine.HistoryNumber) {
	for _, record := range records {
		latest = max(latest, record.history)
	}
	return latest
}

// readRecords returns nil after an error of the listing. The error of a GET accompanies the other records.
// reportProgress is called after each successful GET, and must not retain its argument.
func (r recordReader) readRecords(ctx context.Context, reportProgress func(*Listing)) (*Listing, error) {
	// A listed record that is not found has moved to a new key, unless the next listing still has it.
	var missingKeys []string
	for {
		listing, err := r.listRecords(ctx)
		if err != nil {
			return nil, err
		}
		var readers errgroup.Group
		var mutex sync.Mutex // guards listing, missingKeys and hasMoved
		hasMoved := false
		for index, listed := range slices.Clone(listing.Records) {
			readers.Go(func() error {
				record, isFound, err := r.readRecord(ctx, listed)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case err != nil:
				case isFound || slices.Contains(missingKeys, record.key):
					listing.Records[index] = record
					reportProgress(listing)
				default:
					missingKeys, hasMoved = append(missingKeys, record.key), true
				}
				return err
			})
		}
		err = readers.Wait()
		if !hasMoved {
			return listing, err
		}
	}
}

// readRecord returns a record without points for a damaged object, because the other records still count.
func (r recordReader) readRecord(ctx context.Context, record Record) (_ Record, isFound bool, _ error) {
	record.IsUnread = false
	for readCount := 1; ; readCount++ {
		data, _, err := r.store.GetObjectWithETag(ctx, record.key)
		if errcode.GetCode(err) == errcode.NotFound {
			return record, false, nil
		} else if err != nil {
			return Record{}, false, fmt.Errorf("read commit record: key=%q: %w", record.key, err)
		}
		record.id, record.Points, err = decodeRecord(data)
		if err == nil {
			return record, true, nil
		}
		if readCount == maxRecordReadCount {
			r.logger.Error("ignoring an object that is not a valid commit record", "key", record.key, "error", err)
			return record, true, nil
		}
	}
}

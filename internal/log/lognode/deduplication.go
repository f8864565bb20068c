package lognode

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	bucketDuration = time.Second
	// resultRetention covers every retry of a request. A shorter time could cause unknown outcomes, but no duplicates.
	resultRetention = statemachine.RequestTimeout + 5*time.Second
)

// bucketNumber groups requests by the shard time of their first attempt, which all attempts carry. A
// retry therefore looks in one bucket, and is refused if that bucket has expired.
type bucketNumber uint64

func getBucketNumber(firstAttemptTime statemachine.Time) bucketNumber {
	return bucketNumber(max(time.Duration(firstAttemptTime), 0) / bucketDuration)
}

// getFirstLiveBucket returns the oldest bucket that has not expired at shard time now.
func getFirstLiveBucket(now statemachine.Time) bucketNumber {
	return getBucketNumber(now - statemachine.Time(resultRetention))
}

// result is the recorded outcome of a command: logproto.StatusSucceeded or logproto.StatusFailed, and the reply's payload.
type result struct {
	status  logproto.Status
	payload []byte
}

// resultBucket holds no pointers per request, so the garbage collector does not scan it.
type resultBucket struct {
	// records is append-only. A record is: 16 bytes request ID, uint8 status, uvarint length, payload.
	records   []byte
	positions resultIndex
	// chunkPositions holds the start of each checkpointed range of records. The last ends at storedLength.
	chunkPositions []int
	storedLength   int
}

// deduplicationTable maps the IDs of recently applied requests to their results. It is replicated state.
//
// Each checkpoint stores the new records of a bucket as one chunk, under the key: big-endian uint64
// bucket number, big-endian uint64 position in the bucket.
type deduplicationTable struct {
	buckets         map[bucketNumber]*resultBucket
	firstLiveBucket bucketNumber
	// expiredKeys holds the chunks that the next checkpoint deletes.
	expiredKeys [][]byte
	resultCount int
	// rewritesChunks makes the next writeChanges repeat the stored chunks. Their positions stay, because its output may be dropped.
	rewritesChunks bool
}

func newDeduplicationTable() *deduplicationTable {
	return &deduplicationTable{buckets: map[bucketNumber]*resultBucket{}}
}

func readResultRecord(reader *wire.Reader) (logproto.RequestID, result) {
	return logproto.ReadRequestID(reader), result{status: logproto.Status(reader.ReadUint8()), payload: reader.ReadBytes()}
}

// findResult returns a result whose payload is immutable.
func (t *deduplicationTable) findResult(number bucketNumber, id logproto.RequestID) (result, bool) {
	if bucket := t.buckets[number]; bucket != nil {
		if position, isFound := bucket.positions.findPosition(bucket.records, id); isFound {
			reader := wire.NewReader(bucket.records[position:])
			_, recorded := readResultRecord(&reader)
			return recorded, true
		}
	}
	return result{}, false
}

// getOrCreateBucket sizes a new bucket like its predecessor, which avoids growing it under steady load.
func (t *deduplicationTable) getOrCreateBucket(number bucketNumber) *resultBucket {
	bucket := t.buckets[number]
	if bucket == nil {
		var previous resultBucket
		if existing := t.buckets[number-1]; existing != nil {
			previous = *existing
		}
		bucket = &resultBucket{records: make([]byte, 0, len(previous.records)*9/8), positions: newResultIndex(previous.positions.count)}
		t.buckets[number] = bucket
	}
	return bucket
}

// recordResult stores a copy of the output of Machine.Apply, and returns it with an immutable payload.
func (t *deduplicationTable) recordResult(number bucketNumber, id logproto.RequestID, payload []byte, err error) result {
	status := logproto.StatusSucceeded
	if err != nil {
		status, payload = logproto.StatusFailed, errcode.AppendError(nil, err)
	}
	bucket := t.getOrCreateBucket(number)
	bucket.positions.addPosition(id, len(bucket.records))
	bucket.records = wire.AppendBytes(append(append(bucket.records, id[:]...), byte(status)), payload)
	t.resultCount++
	return result{status: status, payload: bucket.records[len(bucket.records)-len(payload):]}
}

// expireBuckets drops the buckets that have expired at shard time now.
func (t *deduplicationTable) expireBuckets(now statemachine.Time) {
	firstLiveBucket := getFirstLiveBucket(now)
	if firstLiveBucket <= t.firstLiveBucket {
		return
	}
	t.firstLiveBucket = firstLiveBucket
	for number, bucket := range t.buckets {
		if number < firstLiveBucket {
			t.deleteChunks(number, bucket)
			t.resultCount -= bucket.positions.count
			delete(t.buckets, number)
		}
	}
}

func (t *deduplicationTable) deleteChunks(number bucketNumber, bucket *resultBucket) {
	for _, position := range bucket.chunkPositions {
		t.expiredKeys = append(t.expiredKeys, encodeChunkKey(number, position))
	}
}

func encodeChunkKey(number bucketNumber, position int) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(number)), uint64(position))
}

func (t *deduplicationTable) writeChanges(writer statemachine.ChangeWriter) {
	for _, key := range t.expiredKeys {
		writer.DeleteKey(key)
	}
	t.expiredKeys = nil
	for number, bucket := range t.buckets {
		if t.rewritesChunks {
			bucket.writeStoredChunks(number, writer)
		}
		if bucket.storedLength < len(bucket.records) {
			writer.SetKey(encodeChunkKey(number, bucket.storedLength), bucket.records[bucket.storedLength:])
			bucket.chunkPositions = append(bucket.chunkPositions, bucket.storedLength)
			bucket.storedLength = len(bucket.records)
		}
	}
	t.rewritesChunks = false
}

func (b *resultBucket) writeStoredChunks(number bucketNumber, writer statemachine.ChangeWriter) {
	end := b.storedLength
	for _, position := range slices.Backward(b.chunkPositions) {
		writer.SetKey(encodeChunkKey(number, position), b.records[position:end])
		end = position
	}
}

// loadChunk restores one key of writeChanges. Keys must arrive in ascending order.
func (t *deduplicationTable) loadChunk(key, chunk []byte) error {
	if len(key) != 16 {
		return errcode.Errorf(errcode.Corruption, "deduplication key=%x is not 16 bytes long", key)
	}
	number := bucketNumber(binary.BigEndian.Uint64(key))
	if number < t.firstLiveBucket { // Release 7af6b8b leaves such chunks after a failed rebuild of the checkpoint store.
		t.expiredKeys = append(t.expiredKeys, slices.Clone(key))
		return nil
	}
	bucket := t.getOrCreateBucket(number)
	if binary.BigEndian.Uint64(key[8:]) != uint64(bucket.storedLength) {
		return errcode.Errorf(errcode.Corruption, "deduplication key=%x does not continue at position=%d", key, bucket.storedLength)
	}
	bucket.chunkPositions = append(bucket.chunkPositions, bucket.storedLength)
	bucket.records = append(bucket.records, chunk...)
	bucket.storedLength = len(bucket.records)
	for reader := wire.NewReader(chunk); reader.Len() > 0; t.resultCount++ {
		position := bucket.storedLength - reader.Len()
		id, _ := readResultRecord(&reader)
		if err := reader.Err(); err != nil {
			return errcode.Errorf(errcode.Corruption, "deduplication key=%x at position=%d: %v", key, position, err)
		}
		bucket.positions.addPosition(id, position)
	}
	return nil
}

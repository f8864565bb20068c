package shard

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// logPageBytes is the size of one reply of a job's log read. Assembling it holds a processor for about 2 ms.
	logPageBytes = 1 << 20
	// logPageConcurrency overlaps the log node's disk reads with the transfer.
	logPageConcurrency = 4
	// drainPageConcurrency is spread over the followers, and over several connections to each.
	drainPageConcurrency = 8
)

// logRange is a part of one task's log input. It ends at the first batch that reaches logPageBytes.
type logRange struct {
	TaskIndex int
	ID        collection.ID
	Offsets   collection.OffsetRange
	ByteCount int
}

// logRangeList is encoded by hand inside control messages, like taskList.
type logRangeList []logRange

func (l logRangeList) MarshalBinary() ([]byte, error) {
	encoded := make([]byte, 0, 28*len(l))
	for _, part := range l {
		encoded = appendOffsets(append(wire.AppendUvarint(encoded, uint64(part.TaskIndex)), part.ID[:]...), part.Offsets)
		encoded = wire.AppendUvarint(encoded, uint64(part.ByteCount))
	}
	return encoded, nil
}

func (l *logRangeList) UnmarshalBinary(encoded []byte) error {
	*l = make(logRangeList, 0, len(encoded)/20)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		*l = append(*l, logRange{
			TaskIndex: int(reader.ReadUvarint()), ID: readID(&reader), Offsets: readOffsets(&reader), ByteCount: int(reader.ReadUvarint()),
		})
	}
	return reader.Err()
}

// appendLogRanges appends the ranges that cover offsets, a part of the tail.
func (c *collectionState) appendLogRanges(ranges []logRange, taskIndex int, offsets collection.OffsetRange) []logRange {
	for offset := offsets.Start; offset < offsets.End; {
		batches, _ := c.findBatches(offset)
		batches, nextOffset := c.cutBatches(batches, logSize{uint64(offsets.End - offset), logPageBytes})
		ranges = append(ranges, logRange{
			TaskIndex: taskIndex, ID: c.id, ByteCount: int(sumBatchBytes(batches)),
			Offsets: collection.OffsetRange{Start: offset, End: nextOffset},
		})
		offset = nextOffset
	}
	return ranges
}

// readLogRanges replies, per range, with a boolean and then, if that is true, ByteCount bytes. One
// unreadable range does not fail the others.
func (m *machine) readLogRanges(query *statemachine.Query) (statemachine.Reply, error) {
	var ranges logRangeList
	if err := decodeRequest(query.Body, &ranges); err != nil {
		return statemachine.Reply{}, err
	}
	batchLists := make([][]tailBatch, len(ranges))
	payloadBytes := 0
	for index, requested := range ranges {
		c := m.findVisible(requested.ID)
		if c == nil {
			continue
		}
		if requested.Offsets.End > c.headOffset {
			return statemachine.Reply{}, c.newCursorError(requested.Offsets.End)
		}
		if batches, isReadable := c.findReadableBatches(requested.Offsets.Start, query.Log); isReadable {
			batches, endOffset := c.cutBatches(batches, logSize{uint64(requested.Offsets.End - requested.Offsets.Start), logPageBytes})
			if endOffset == requested.Offsets.End {
				batchLists[index] = batches
				payloadBytes += int(sumBatchBytes(batches))
			}
		}
	}
	uploads := m.uploads
	complete := func(body []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		body = wire.GrowBytes(body, payloadBytes+len(batchLists))
		for _, batches := range batchLists {
			if extended, err := appendPayloads(wire.AppendBool(body, len(batches) > 0), batches, uploadReader{payloads, uploads}); err == nil {
				body = extended
			} else {
				body = wire.AppendBool(body, false)
			}
		}
		return body, nil
	}
	return statemachine.Reply{Complete: complete, PayloadBytes: payloadBytes, IsBackground: true}, nil
}

// logPart is the result of reading one logRange.
type logPart struct {
	// data aliases the reply, unless it was preallocated as a part of a task's buffer.
	data   []byte
	isRead bool
}

// ReadJobLog sets Input.Batches of every flush task of job. It sets Input.Err instead if the task's
// range is no longer readable.
func (c *Client) ReadJobLog(ctx context.Context, job *Job) error {
	parts := allocateLogParts(job)
	group, ctx := errgroup.WithContext(ctx)
	concurrency := logPageConcurrency
	if job.Class == ClassDrain {
		concurrency = drainPageConcurrency
	}
	// A page takes the selector of the last one that has arrived, so a faster follower serves more pages.
	selectors := make(chan int, concurrency)
	for selector := range concurrency {
		selectors <- selector
	}
	for start, end, pageBytes := 0, 0, 0; end < len(parts); {
		pageBytes += job.logRanges[end].ByteCount
		if end++; pageBytes >= logPageBytes || end == len(parts) {
			pageRanges, pageParts := job.logRanges[start:end], parts[start:end]
			selector := <-selectors
			group.Go(func() error {
				defer func() { selectors <- selector }()
				return c.readLogPage(ctx, job, pageRanges, pageParts, selector)
			})
			start, pageBytes = end, 0
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, requested := range job.logRanges {
		if input := &job.Inputs[requested.TaskIndex]; !parts[index].isRead {
			input.Err = errcode.Errorf(errcode.Truncated, "read log: collection_id=%s is not readable from offset=%d", requested.ID, requested.Offsets.Start)
		} else if input.Batches == nil {
			input.Batches = parts[index].data
		}
	}
	return nil
}

// ProbeJobLog reads and discards a job's log, up to the range that reaches sizeBytes.
func (c *Client) ProbeJobLog(ctx context.Context, job Job, sizeBytes int) error {
	if err := c.ReadJob(ctx, &job); err != nil {
		return err
	}
	for index, requested := range job.logRanges {
		if sizeBytes -= requested.ByteCount; sizeBytes <= 0 {
			job.logRanges = job.logRanges[:index+1]
			break
		}
	}
	return c.ReadJobLog(ctx, &job)
}

// GetLogBytes returns the size of what ReadJobLog reads. It is valid after ReadJob.
func (j *Job) GetLogBytes() (sizeBytes int64) {
	for _, requested := range j.logRanges {
		sizeBytes += int64(requested.ByteCount)
	}
	return sizeBytes
}

// allocateLogParts gives each task of several ranges one buffer, which the pages fill in parallel.
func allocateLogParts(job *Job) []logPart {
	ranges := job.logRanges
	parts := make([]logPart, len(ranges))
	for start, end, taskBytes := 0, 0, 0; end < len(ranges); {
		taskBytes += ranges[end].ByteCount
		if end++; end < len(ranges) && ranges[end].TaskIndex == ranges[start].TaskIndex {
			continue
		}
		if end > start+1 {
			buffer := job.LogBuffer
			if job.LogBuffer = nil; cap(buffer) < taskBytes {
				buffer = make([]byte, taskBytes, taskBytes+taskBytes/16) // The next flush is about as large.
			}
			buffer = buffer[:taskBytes]
			job.Inputs[ranges[start].TaskIndex].Batches = buffer
			for index := start; index < end; index++ {
				parts[index].data, buffer = buffer[:ranges[index].ByteCount], buffer[ranges[index].ByteCount:]
			}
		}
		start, taskBytes = end, 0
	}
	return parts
}

// readLogPage needs no quorum, because ReadJob was linearizable. A drain job reads from the followers: during a
// bulk load the leader already sends each byte to both of them.
func (c *Client) readLogPage(ctx context.Context, job *Job, ranges logRangeList, parts []logPart, selector int) error {
	address, body := getAddress(job.Shard, readLogRanges), wire.Marshal(ranges)
	if job.Class == ClassDrain {
		reply, isRead := c.readFollower(ctx, address, body, statemachine.FollowerOptions{Selector: selector, IsBackground: true})
		if isRead && decodeLogPage(reply, ranges, parts) == nil && !slices.ContainsFunc(parts, func(part logPart) bool { return !part.isRead }) {
			return nil
		}
	}
	reply, err := c.log.ReadBulkHint(ctx, address, body)
	if err != nil {
		return err
	}
	return decodeLogPage(reply, ranges, parts)
}

func decodeLogPage(reply []byte, ranges logRangeList, parts []logPart) error {
	reader := wire.NewReader(reply)
	for index := range parts {
		part := &parts[index]
		if part.isRead = reader.ReadBool(); !part.isRead {
			continue
		}
		if data := reader.ReadFixed(ranges[index].ByteCount); part.data == nil {
			part.data = data
		} else {
			part.data = wire.AppendLarge(part.data[:0], data)
		}
	}
	if reader.Err() != nil || reader.Len() > 0 {
		return errcode.Errorf(errcode.Corruption, "read log: a reply of %d bytes does not match range_count=%d", len(reply), len(ranges))
	}
	return nil
}

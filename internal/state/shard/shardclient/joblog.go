package shardclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// logPageConcurrency overlaps the log node's disk reads with the transfer.
	logPageConcurrency = 4
	// drainPageConcurrency is spread over the followers, and over several connections to each.
	drainPageConcurrency = 8
)

// logPart is the result of reading one LogRange.
type logPart struct {
	// data aliases the reply, unless it was preallocated as a part of a task's buffer.
	data   []byte
	isRead bool
	// reply is set in the first part of a page whose parts alias it.
	reply bufferpool.Buffer
}

// LogMemory owns the pooled memory that the Batches of a job's inputs alias.
type LogMemory []bufferpool.Buffer

func (m *LogMemory) addBuffer(buffer bufferpool.Buffer) {
	if buffer != (bufferpool.Buffer{}) {
		*m = append(*m, buffer)
	}
}

// Release invalidates those Batches. It is optional and idempotent.
func (m LogMemory) Release() {
	for index := range m {
		m[index].Release()
	}
}

// ReadJobLog sets Input.Batches of every flush task of job. It sets Input.Err instead if the task's
// range is no longer readable.
func (c *Client) ReadJobLog(ctx context.Context, job *Job) error {
	parts := allocateLogParts(job)
	group, ctx := errgroup.WithContext(ctx)
	concurrency := logPageConcurrency
	if job.Class == shardproto.ClassDrain {
		concurrency = drainPageConcurrency
	}
	// A page takes the selector of the last one that has arrived, so a faster follower serves more pages.
	selectors := make(chan int, concurrency)
	for selector := range concurrency {
		selectors <- selector
	}
	for start, end, pageBytes := 0, 0, 0; end < len(parts); {
		pageBytes += job.logRanges[end].ByteCount
		if end++; pageBytes >= shardproto.LogPageBytes || end == len(parts) {
			pageRanges, pageParts, byteCount := job.logRanges[start:end], parts[start:end], pageBytes
			selector := <-selectors
			group.Go(func() error {
				defer func() { selectors <- selector }()
				if job.ObserveLogRead != nil {
					defer job.ObserveLogRead(byteCount)()
				}
				return c.readLogPage(ctx, job, pageRanges, pageParts, selector)
			})
			start, pageBytes = end, 0
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, requested := range job.logRanges {
		job.LogMemory.addBuffer(parts[index].reply)
		if input := &job.Inputs[requested.TaskIndex]; !parts[index].isRead {
			input.Err = errcode.Errorf(
				errcode.Truncated,
				"read log: collection_id=%s is not readable from offset=%d",
				requested.ID,
				requested.Offsets.Start,
			)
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
				var pooled bufferpool.Buffer
				buffer, pooled = bufferpool.AcquireBuffer(taskBytes + taskBytes/16) // The next flush is about as large.
				job.LogMemory.addBuffer(pooled)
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
func (c *Client) readLogPage(
	ctx context.Context,
	job *Job,
	ranges shardproto.LogRangeList,
	parts []logPart,
	selector int,
) error {
	address, body := shardproto.GetAddress(job.Shard, shardproto.ReadLogRanges), wire.Marshal(ranges)
	// A part without preallocated data keeps the reply.
	address.ReplyBuffer = &parts[0].reply
	if !slices.ContainsFunc(parts, func(part logPart) bool { return part.data == nil }) {
		defer address.ReplyBuffer.Release()
	}
	if job.Class == shardproto.ClassDrain {
		reply, isRead := c.readFollower(
			ctx,
			address,
			body,
			statemachine.FollowerOptions{Selector: selector, IsBackground: true},
		)
		if isRead && decodeLogPage(reply, ranges, parts) == nil &&
			!slices.ContainsFunc(parts, func(part logPart) bool { return !part.isRead }) {
			return nil
		}
		address.ReplyBuffer = nil // Some parts may alias the follower's reply.
	}
	reply, err := c.log.ReadBulkHint(ctx, address, body)
	if err != nil {
		return err
	}
	return decodeLogPage(reply, ranges, parts)
}

func decodeLogPage(reply []byte, ranges shardproto.LogRangeList, parts []logPart) error {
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
		return errcode.Errorf(
			errcode.Corruption,
			"read log: a reply of %d bytes does not match range_count=%d",
			len(reply),
			len(ranges),
		)
	}
	return nil
}

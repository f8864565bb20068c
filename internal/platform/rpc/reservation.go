package rpc

import "context"

// maxReservedBytes bounds the large replies of one connection that are being assembled or wait for the writer. A larger
// reply is admitted alone.
const maxReservedBytes = 64 << 20

// ReserveReply waits until the call's connection can queue a reply of about sizeBytes, or until ctx ends. Without it, large
// replies that outpace the link exceed maxQueuedBytes, which ends the connection. It may be called once, and Reply must follow.
func (c *ServerCall) ReserveReply(ctx context.Context, sizeBytes int) error {
	if c.connection == nil || c.isOneWay || sizeBytes < MinLargeMessageBytes {
		return nil
	}
	queue := c.connection.queue
	if err := queue.capacity.Acquire(ctx, int64(min(sizeBytes, maxReservedBytes))); err != nil {
		return err
	}
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	c.reservedBytes = sizeBytes
	queue.reservedBytes += sizeBytes
	return nil
}

// endReservation releases the reservation of a pushed frame once the writer has taken that frame.
func (q *sendQueue) endReservation(sizeBytes int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedReservations = append(q.queuedReservations, sizeBytes); len(q.frames) == 0 {
		q.releaseReservationsLocked()
	}
}

func (q *sendQueue) releaseReservationsLocked() {
	for _, sizeBytes := range q.queuedReservations {
		q.reservedBytes -= sizeBytes
		q.capacity.Release(int64(min(sizeBytes, maxReservedBytes)))
	}
	q.queuedReservations = q.queuedReservations[:0]
}

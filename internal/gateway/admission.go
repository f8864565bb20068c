package gateway

import (
	"context"
	"strconv"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// queueTimeoutHeader bounds the wait for admission. A load balancer sets it while it has few connections left.
	queueTimeoutHeader          = "x-logvec-queue-timeout-ms"
	maxQueueTimeoutMilliseconds = 10_000
)

// admitRequest waits until the node can start e. It must precede the read of the body.
func (g *Gateway) admitRequest(ctx context.Context, e *exchange) error {
	queueTimeout, err := parseQueueTimeout(e.connection.input.header.Peek(queueTimeoutHeader))
	if err != nil {
		return err
	}
	// Thousands of waiting requests would otherwise hold hundreds of MiB, which evicts views.
	g.buffers.detachBuffers(e)
	defer g.buffers.attachBuffers(e)
	e.admitted, err = g.scheduler.AdmitRequestWithin(ctx, &e.contexts.admitted, e.reference.Tenant, queueTimeout)
	return err
}

// parseQueueTimeout returns 0 for an empty value.
func parseQueueTimeout(value []byte) (time.Duration, error) {
	if len(value) == 0 {
		return 0, nil
	}
	milliseconds, err := strconv.Atoi(aliasString(value))
	if err != nil || milliseconds < 1 || milliseconds > maxQueueTimeoutMilliseconds {
		return 0, errcode.Errorf(errcode.InvalidArgument, "header %s=%.32q: expected an integer from 1 to %d",
			queueTimeoutHeader, value, maxQueueTimeoutMilliseconds)
	}
	return time.Duration(milliseconds) * time.Millisecond, nil
}

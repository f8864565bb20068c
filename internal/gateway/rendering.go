package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	// responseByteCost estimates the time to render a response.
	responseByteCost = 2 * time.Nanosecond
	// maxRendererCount bounds the goroutines of one response. They run only within their tenant's share of the CPU.
	maxRendererCount = 4
)

// renderResponse reserves estimatedBytes, and then calls appendBody as a metered computation.
func (g *Gateway) renderResponse(ctx context.Context, e *exchange, estimatedBytes int, appendBody func(destination []byte) []byte) error {
	if err := e.admitted.ReserveMemory(ctx, estimatedBytes); err != nil {
		return err
	}
	e.meter.Start(ctx, g.scheduler, e.reference.Tenant)
	defer e.meter.Stop()
	if err := e.meter.Charge(time.Duration(estimatedBytes) * responseByteCost); err != nil {
		return err
	}
	g.buffers.lendResponseBuffer(e, estimatedBytes)
	e.responseBody = appendBody(slices.Grow(e.responseBody, estimatedBytes))
	return nil
}

// renderResult sets the cache header and the body for e.result.
func (g *Gateway) renderResult(ctx context.Context, e *exchange, include payload.Include, isQuery bool) error {
	e.cacheTier = cacheTierNames[e.result.Tier]
	var partErr error
	runParts := func(partCount int, renderPart func(index int)) {
		e.meter.Stop() // The renderers need its slot.
		partErr = cmp.Or(partErr, g.renderParts(ctx, e.reference.Tenant, partCount, renderPart), e.meter.Charge(payload.PartCost))
	}
	err := g.renderResponse(ctx, e, payload.EstimateResponseBytes(e.result.Lists), func(destination []byte) []byte {
		if isQuery {
			return payload.AppendQueryResponse(destination, e.result.Lists, include, runParts)
		}
		return payload.AppendGetResponse(destination, e.result.Lists, include, runParts)
	})
	return cmp.Or(err, partErr)
}

func (g *Gateway) renderParts(ctx context.Context, tenantName string, partCount int, renderPart func(index int)) error {
	var renderers errgroup.Group
	var startedCount atomic.Int64
	for range min(partCount, maxRendererCount) {
		renderers.Go(func() error {
			var meter overload.Meter
			meter.Start(ctx, g.scheduler, tenantName)
			defer meter.Stop()
			for meter.Charge(payload.PartCost) == nil {
				index := int(startedCount.Add(1)) - 1
				if index >= partCount {
					break
				}
				renderPart(index)
			}
			return meter.GetError()
		})
	}
	return renderers.Wait()
}

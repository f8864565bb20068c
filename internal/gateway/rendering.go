package gateway

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/query"
)

const (
	// responseByteCost estimates the time to render a response.
	responseByteCost = 2 * time.Nanosecond
	// maxRendererCount bounds the goroutines of one response. They run only within their tenant's share of the CPU.
	maxRendererCount = 4
	// A response above maxBufferedBytes is rendered while it is sent. Its text can be six times its reserved rows.
	maxBufferedBytes = 64 << 20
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
	if cap(e.responseBody) < estimatedBytes {
		e.responseBody = make([]byte, 0, estimatedBytes+estimatedBytes/8) // Unlike slices.Grow, this can be preempted.
	}
	e.responseBody = appendBody(e.responseBody)
	return nil
}

// resultRenderer appends the response that has lists.
type resultRenderer func(destination []byte, lists [][]query.Row, include payload.Include, options payload.RenderOptions) []byte

// resultFormat says how a result becomes a response.
type resultFormat struct {
	render      resultRenderer
	include     payload.Include
	extraFields []byte
}

func (f resultFormat) appendResult(destination []byte, lists [][]query.Row, options payload.RenderOptions) []byte {
	options.ExtraFields = f.extraFields
	return f.render(destination, lists, f.include, options)
}

// renderResult sets the cache header and the body for e.result.
func (g *Gateway) renderResult(ctx context.Context, e *exchange, format resultFormat) error {
	e.cacheTier = cacheTierNames[e.result.Tier]
	sizeBytes, err := g.estimateResultBytes(ctx, e)
	if err != nil {
		return err
	}
	if sizeBytes > maxBufferedBytes {
		e.bodyStream, e.result = g.streamResult(e.reference.Tenant, e.result.Lists, format), query.Result{}
		return nil
	}
	var options payload.RenderOptions
	getPartError := func() error { return nil }
	if sizeBytes >= payload.MinPartedBytes {
		var partErr error
		getPartError = func() error { return partErr }
		options.RunParts = func(partCount int, renderPart func(index int)) {
			e.meter.Stop() // The renderers need its slot.
			partErr = cmp.Or(partErr, g.renderParts(ctx, e.reference.Tenant, partCount, renderPart), e.meter.Charge(payload.PartCost))
		}
	}
	err = g.renderResponse(ctx, e, sizeBytes+len(format.extraFields), func(destination []byte) []byte {
		return format.appendResult(destination, e.result.Lists, options)
	})
	return cmp.Or(err, getPartError())
}

// estimateResultBytes counts escapes only where they can matter.
func (g *Gateway) estimateResultBytes(ctx context.Context, e *exchange) (int, error) {
	sizeBytes := payload.EstimateResponseBytes(e.result.Lists)
	if sizeBytes <= overload.SmallAllocationBytes || sizeBytes > maxBufferedBytes {
		return sizeBytes, nil
	}
	e.meter.Start(ctx, g.scheduler, e.reference.Tenant)
	defer e.meter.Stop()
	if err := e.meter.Charge(time.Duration(sizeBytes)); err != nil {
		return 0, err
	}
	return sizeBytes + payload.EstimateEscapeBytes(e.result.Lists), nil
}

// streamResult renders lists on a new goroutine, which ends when the returned body is read completely or closed.
func (g *Gateway) streamResult(tenantName string, lists [][]query.Row, format resultFormat) io.ReadCloser {
	body, output := io.Pipe()
	g.server.goroutines.Go(func() {
		var err error
		defer func() { _ = output.CloseWithError(err) }()
		defer panics.Recover(&err)
		var meter overload.Meter
		meter.Start(context.Background(), g.scheduler, tenantName)
		defer meter.Stop()
		stream := payload.Stream{WriteText: func(text []byte) error {
			meter.Stop()
			_, err := output.Write(text)
			return cmp.Or(err, meter.Charge(time.Duration(len(text))*responseByteCost))
		}}
		err = stream.WriteText(format.appendResult(nil, lists, payload.RenderOptions{Stream: &stream}))
	})
	return body
}

func (g *Gateway) renderParts(ctx context.Context, tenantName string, partCount int, renderPart func(index int)) error {
	var renderers errgroup.Group
	var startedCount atomic.Int64
	for range min(partCount, maxRendererCount) {
		renderers.Go(func() (err error) {
			defer panics.Recover(&err)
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

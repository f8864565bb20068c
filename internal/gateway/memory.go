package gateway

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/catalog"
)

const (
	// requestExpansionFactor counts a body, its decoded vectors and the encoded batch.
	requestExpansionFactor = 3
	// A body up to maxUnqueuedBodyBytes is decoded at once: that takes microseconds, so few overlap.
	maxUnqueuedBodyBytes = 16 << 10
)

// decodeBody calls parse, which uses e.parser, and refuses a request that needs a later cluster version or a
// disabled index.
func decodeBody[T any](ctx context.Context, g *Gateway, e *exchange, parse func(body []byte) (T, error)) (T, error) {
	decoded, err := parseMetered(ctx, g, e, parse)
	if err == nil {
		err = g.checkRequirements(ctx, e)
	}
	return decoded, err
}

// checkRequirements checks the body that e.parser has decoded against the collection of e.reference.
func (g *Gateway) checkRequirements(ctx context.Context, e *exchange) error {
	if catalog.MayRestrictFilters(e.reference.ID) && e.parser.HasFilter() {
		return g.checkWithSchema(ctx, e, e.parser.CheckFilters)
	}
	return nil
}

// parseMetered calls parse as a metered computation. A body of short IDs decodes to 60 times its
// size, so the worst case is reserved for the parse, and the actual size until the response.
func parseMetered[T any](ctx context.Context, g *Gateway, e *exchange, parse func(body []byte) (T, error)) (decoded T, err error) {
	bodyBytes := len(e.requestBody)
	if bodyBytes > maxUnqueuedBodyBytes {
		// The limits on a batch and on its elements end the decoding of a large body before its worst case.
		// Only the actual size may exceed the request's limit, and so refuse it.
		maxBytes := min(bodyBytes+payload.GetMaxDecodedBytes(bodyBytes), requestExpansionFactor*payload.MaxBodyBytes, e.admitted.GetMaxMemoryBytes())
		if err := e.admitted.ResizeMemory(ctx, maxBytes); err != nil {
			return decoded, err
		}
	}
	e.meter.Start(ctx, g.scheduler, e.reference.Tenant)
	defer e.meter.Stop()
	e.parser.Meter, e.parser.HasJavaScriptNumbers = &e.meter, e.isFromFetch
	decoded, err = parse(e.requestBody)
	if e.parser.Meter, e.parser.HasJavaScriptNumbers = nil, false; err != nil {
		return decoded, err
	}
	return decoded, e.admitted.ResizeMemory(&e.meter, max(requestExpansionFactor*bodyBytes, bodyBytes+e.parser.GetDecodedBytes()))
}

// growBody makes room for addedBytes in e.requestBody. Page faults are most of the cost of reading a large body, so it
// takes them as a metered computation.
func (g *Gateway) growBody(ctx context.Context, e *exchange, addedBytes int) error {
	const pageBytes, pageCost = 4 << 10, 2 * time.Microsecond
	sizeBytes := len(e.requestBody) + addedBytes
	if sizeBytes <= max(cap(e.requestBody), overload.SmallAllocationBytes) {
		e.requestBody = wire.GrowBytes(e.requestBody, addedBytes)
		return nil
	}
	e.meter.Start(ctx, g.scheduler, e.reference.Tenant)
	defer e.meter.Stop()
	if err := e.meter.Charge(time.Duration(sizeBytes)); err != nil {
		return err
	}
	e.requestBody = wire.GrowBytes(e.requestBody, addedBytes)
	for index := len(e.requestBody); index < sizeBytes && e.meter.Charge(pageCost) == nil; index += pageBytes {
		e.requestBody[:sizeBytes][index] = 0
	}
	return e.meter.GetError()
}

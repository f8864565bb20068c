package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// largeBodyBytes is the size above which a request's upload time does not count against the request timeout.
const largeBodyBytes = 1 << 20

// bodyBytesPerTimeout is the body size for which a request gets one more request timeout, to log its chunks.
const bodyBytesPerTimeout = 64 << 20

// unknownContentLength is the length of a chunked body.
const unknownContentLength = -1

// exchange is one request and its response.
type exchange struct {
	request
	response
	scope
	// exchangeBuffers is nil during the wait for admission.
	*exchangeBuffers
	meter overload.Meter
}

// request is filled in by the connection. The method and the keys alias its input, and are valid until the body is read.
type request struct {
	method, path, rawQuery     string
	hasQuery                   bool // also for an empty rawQuery after "?"
	chromaToken, authorization string
	// permanentHeaderValue is read only for a DELETE.
	permanentHeaderValue string
	contentLength        int
	bodyReader           io.Reader
	connection           *connection
	isHead, isHTTP11     bool
	// isFromFetch says that JavaScript's fetch has sent the request.
	isFromFetch bool
	// isLast says that the connection ends after the response.
	isLast bool
}

// response is the part of a response that is not its body.
type response struct {
	status     int
	requestID  requestID
	retryAfter time.Duration
	// duration is the time from the request header to the rendered response.
	duration       time.Duration
	stageDurations stages.Durations
	// cacheTier is the x-logvec-cache header, or empty.
	cacheTier string
	// bodyStream, if not nil, replaces responseBody.
	bodyStream io.ReadCloser
	// writtenRecordCount is what the request has logged.
	writtenRecordCount uint64
	// hasRouteTable marks the only response that is not JSON.
	hasRouteTable bool
}

// scope is what routing, authorization and admission established.
type scope struct {
	route *route
	// reference has the path's tenant, database and collection ID, as far as the route has them.
	reference collection.Reference
	// resourceName is the path's collection name, key ID or ID in a recycle bin.
	resourceName string
	// principal is the zero value for the admin key.
	principal tenant.Principal
	owner     *tenant.Tenant
	// writeKey is nil without an Idempotency-Key header.
	writeKey *shardproto.WriteKey
	contexts *requestContexts
	// admitted is nil for a route without a tenant, and for administration.
	admitted                  *overload.Request
	isDisconnected            bool
	isBodyStarted, isBodyRead bool
}

// requestContexts holds the contexts of a request in one allocation. It is not reused, because detached work may retain it.
type requestContexts struct {
	timer      stages.Timer
	admitted   overload.Request
	cancelable lazy.Context
	checked    statemachine.CheckedContext
}

// handleExchange fills in the response of e.
func (g *Gateway) handleExchange(e *exchange) {
	startTime := time.Now()
	e.requestID, e.contexts = createRequestID(e.connection.peekTraceparent()), &requestContexts{}
	e.route, e.status = &g.unknownRoute, http.StatusOK

	err := g.dispatchRequest(e.contexts.timer.AttachTo(g.deadlines.getContext(startTime, g.config.RequestTimeout), startTime), e)
	if err != nil {
		e.setErrorResponse(err)
	} else if len(e.responseBody) == 0 {
		e.responseBody = append(e.responseBody, "{}"...)
	}
	g.finishProcessing(e)
	e.duration, e.stageDurations = e.contexts.timer.Measure()
	e.route.metrics.observeResponse(&e.response)
	g.accountExchange(e)
	g.logExchange(e, err)
}

func (g *Gateway) dispatchRequest(ctx context.Context, e *exchange) (err error) {
	// One tenant's request must not stop the node that serves the others.
	defer panics.Recover(&err)
	collectionID, err := g.matchRoute(e)
	if err != nil {
		return err
	}
	if e.route.hasCollectionID {
		e.reference.ID, err = parseCollectionID(collectionID)
	}
	if err := cmp.Or(g.authorizeRequest(ctx, e), err); err != nil {
		return err
	}
	if err := e.validateQueryParameters(); err != nil {
		return err
	}
	if e.route.isWrite() {
		if err := e.parseIdempotencyHeaders(); err != nil {
			return err
		}
	}
	if e.route.hasTenant && e.route.access != accessAdmin {
		if err := g.admitRequest(ctx, e); err != nil {
			return err
		}
	}
	if e.route.hasBody {
		err = g.readBody(ctx, e)
	} else if e.contentLength != 0 {
		err = g.checkUnexpectedBody(ctx, e)
	}
	if err != nil {
		return err
	}
	if len(e.requestBody) > largeBodyBytes {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), g.config.RequestTimeout*time.Duration(1+len(e.requestBody)/bodyBytesPerTimeout))
		defer cancel()
	}
	if err := g.confirmKey(ctx, e); err != nil {
		return err
	}
	if e.route.isWrite() {
		// The log repeats this check. Here it keeps an abandoned write from logging chunks or taking locks.
		if err := e.connection.checkConnected(); err != nil {
			return err
		}
		checked := &e.contexts.checked
		checked.Context, checked.Check, ctx = ctx, e.connection.callerCheck, checked
	}
	if e.admitted != nil {
		// A write is not canceled, because its chunks or its deletion lock would stay until they expire.
		if e.route.access == accessRead {
			cancelable := &e.contexts.cancelable
			cancelable.Parent, ctx = ctx, cancelable
			e.connection.watchDisconnect(cancelable)
			defer func() { e.isDisconnected = e.connection.stopWatching() }()
		}
		ctx = e.admitted.AttachTo(ctx)
	}
	return g.confirmMissingTenant(ctx, e, g.confirmMissingCollection(ctx, e, e.route.handleRequest(ctx, e)))
}

// checkUnexpectedBody refuses the fields of a GET or DELETE, such as a filter, which the route would ignore.
func (g *Gateway) checkUnexpectedBody(ctx context.Context, e *exchange) error {
	// No memory budget covers a request that has neither a tenant nor admin access.
	if e.route.method == anyMethod || (!e.route.hasTenant && e.route.access != accessAdmin) {
		return nil
	}
	if err := g.readBody(ctx, e); err != nil {
		return err
	}
	return e.parser.ParseEmpty(e.requestBody)
}

// readBody reserves memory for the request body and what is decoded from it, and then reads it.
func (g *Gateway) readBody(ctx context.Context, e *exchange) error {
	// A chunked body is read in steps that double in size.
	const firstChunkBytes = 16 << 10
	isChunked := e.contentLength == unknownContentLength
	for !e.isBodyRead {
		readCount, stepBytes := len(e.requestBody), e.contentLength
		if isChunked {
			stepBytes = max(1, min(max(readCount, firstChunkBytes), payload.MaxBodyBytes-readCount))
		}
		if max(readCount, e.contentLength) > payload.MaxBodyBytes {
			return errcode.Errorf(errcode.TooLarge, "the request body exceeds the limit of %d bytes", payload.MaxBodyBytes)
		}
		if readCount > 0 {
			// The waits of this step get their own timeout, because transferTimeout bounds the upload.
			ctx = e.contexts.timer.AttachToDetached(g.deadlines.getContext(time.Now(), g.config.RequestTimeout))
		}
		if err := e.admitted.ReserveMemory(ctx, requestExpansionFactor*stepBytes); err != nil {
			return err
		}
		if readCount == 0 {
			e.isBodyStarted = true
			g.buffers.lendRequestBuffers(e, stepBytes)
		}
		if err := g.growBody(ctx, e, stepBytes); err != nil {
			return err
		}
		count, err := g.readBodyPart(ctx, e, e.requestBody[readCount:readCount+stepBytes])
		e.requestBody = e.requestBody[:readCount+count]
		if isChunked && (errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
			e.isBodyRead = true
		} else if err != nil {
			return errcode.Errorf(errcode.InvalidArgument, "read the request body: failed after %d bytes: %v", len(e.requestBody), err)
		} else {
			e.isBodyRead = !isChunked
		}
	}
	e.connection.releaseInput()
	return nil
}

// readBodyPart is io.ReadFull on the body of e.
func (g *Gateway) readBodyPart(ctx context.Context, e *exchange, destination []byte) (int, error) {
	if e.contentLength == unknownContentLength {
		e.meter.StartUninterruptible(ctx, g.scheduler, e.reference.Tenant)
		e.connection.chunkMeter = &e.meter
		defer func() {
			e.meter.Stop()
			e.connection.chunkMeter = nil
		}()
	}
	if len(destination) > e.connection.input.reader.Buffered() {
		defer stages.BeginSpan(ctx, stages.Network).End()
	}
	return io.ReadFull(e.bodyReader, destination)
}

// setJSONResponse renders the response of a route that is not on a hot path.
func (e *exchange) setJSONResponse(value any) error {
	text, err := json.Marshal(value)
	e.responseBody = append(e.responseBody[:0], text...)
	return err
}

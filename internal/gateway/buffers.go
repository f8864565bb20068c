package gateway

import (
	"math"
	"sync"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/query"
)

const (
	// An exchange keeps buffers up to maxOwnedBytes. It borrows larger ones only after it has reserved the memory, so
	// that requests which wait hold none.
	maxOwnedBytes = 128 << 10
	// maxPooledBodyBytes holds a batch of 3,000 records at 384 dimensions.
	maxPooledBodyBytes = 8 << 20
)

// requestBuffers holds a request body and what is decoded from it.
type requestBuffers struct {
	requestBody []byte
	parser      payload.Parser
}

// exchangeBuffers is the memory that consecutive requests reuse.
type exchangeBuffers struct {
	requestBuffers
	responseBody []byte
	result       query.Result
}

// bufferPools is ready as the zero value.
type bufferPools struct {
	// These hold *exchange, *exchangeBuffers, *requestInput and *bufio.Writer.
	exchanges, exchangeBuffers, inputs, outputs sync.Pool
	// These hold *requestBuffers up to largeBodyBytes and above it, and *[]byte up to largeBodyBytes.
	mediumRequests, largeRequests, responses sync.Pool
}

func (p *bufferPools) selectRequestPool(bodyBytes int) *sync.Pool {
	if bodyBytes > largeBodyBytes {
		return &p.largeRequests
	}
	return &p.mediumRequests
}

func (p *bufferPools) lendRequestBuffers(e *exchange, bodyBytes int) {
	if bodyBytes > maxOwnedBytes {
		if buffers, isFound := p.selectRequestPool(bodyBytes).Get().(*requestBuffers); isFound {
			e.requestBuffers = *buffers
		}
	}
}

func (p *bufferPools) lendResponseBuffer(e *exchange, sizeBytes int) {
	if sizeBytes > maxOwnedBytes && sizeBytes <= largeBodyBytes {
		if buffer, isFound := p.responses.Get().(*[]byte); isFound {
			e.responseBody = *buffer
		}
	}
}

func (p *bufferPools) attachBuffers(e *exchange) {
	if e.exchangeBuffers, _ = p.exchangeBuffers.Get().(*exchangeBuffers); e.exchangeBuffers == nil {
		e.exchangeBuffers = &exchangeBuffers{}
	}
}

func (p *bufferPools) detachBuffers(e *exchange) {
	e.requestBody, e.responseBody = e.requestBody[:0], e.responseBody[:0]
	p.exchangeBuffers.Put(e.exchangeBuffers)
	e.exchangeBuffers = nil
}

func (g *Gateway) acquireExchange() *exchange {
	e, isFound := g.buffers.exchanges.Get().(*exchange)
	if !isFound {
		e = &exchange{}
	}
	g.buffers.attachBuffers(e)
	return e
}

// finishProcessing frees all but the response, which a slow client can hold for transferTimeout.
func (g *Gateway) finishProcessing(e *exchange) {
	if capacity, canPool := cap(e.requestBody), e.parser.CanPool(); capacity > maxOwnedBytes || !canPool {
		if canPool && capacity <= maxPooledBodyBytes {
			g.buffers.selectRequestPool(capacity).Put(&requestBuffers{e.requestBody[:0], e.parser})
		}
		e.requestBuffers = requestBuffers{}
	}
	if e.result.Reset(); e.admitted != nil {
		retainedBytes := len(e.responseBody)
		if e.bodyStream != nil {
			retainedBytes = math.MaxInt
		}
		e.admitted.FinishProcessing(retainedBytes)
	}
}

// releaseExchange is called after the response was written or abandoned.
func (g *Gateway) releaseExchange(e *exchange) {
	if capacity := cap(e.responseBody); capacity > maxOwnedBytes {
		if capacity <= largeBodyBytes {
			g.buffers.responses.Put(new(e.responseBody[:0]))
		}
		e.responseBody = nil
	}
	if e.bodyStream != nil {
		_ = e.bodyStream.Close()
	}
	if e.admitted != nil {
		e.admitted.Close()
	}
	e.request, e.response, e.scope = request{}, response{}, scope{}
	g.buffers.detachBuffers(e)
	g.buffers.exchanges.Put(e)
}

package bench

import (
	"os"
	"runtime"
	"sync"

	"github.com/valyala/fasthttp"
)

// backlogMemoryBytes is about what maxRequestsInFlight requests hold.
const backlogMemoryBytes = 1 << 30

// reserveBacklogMemory maps the pages that a backlog of requests needs. Their page faults and the collections of a
// small heap would stall the generator for seconds at the start of an overload. The heap keeps those pages while the
// result, which uses no memory itself, is alive.
func reserveBacklogMemory() (ballast []byte) {
	ballast = make([]byte, backlogMemoryBytes)
	pages := make([]byte, backlogMemoryBytes)
	for offset := 0; offset < len(pages); offset += os.Getpagesize() {
		pages[offset] = 1
	}
	runtime.GC()
	return ballast
}

// openConnections fills the pool of each endpoint that is up, for the same reason.
func (c *apiClient) openConnections() {
	var fills sync.WaitGroup
	for _, endpoint := range c.endpoints {
		fills.Go(func() {
			fillPool(endpoint.reads.client)
			fillPool(endpoint.writes.client)
		})
	}
	fills.Wait()
}

func fillPool(client *fasthttp.HostClient) {
	for range client.MaxConns {
		connection, err := client.AcquireConn(connectTimeout, false)
		if err != nil {
			return
		}
		defer client.ReleaseConn(connection)
	}
}

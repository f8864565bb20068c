package routetable

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/httpclient"
)

// These are the values of deploy/haproxy/routes.lua.
const (
	pollInterval = 200 * time.Millisecond
	pollTimeout  = 500 * time.Millisecond
)

// startTimeout bounds the first request to each endpoint.
const startTimeout = 5 * time.Second

// Follower lets a load generator route as deploy/haproxy does. It is safe for concurrent use.
type Follower struct {
	endpoints []string
	adminKey  string
	table     atomic.Pointer[Table]
	// endpointIndexes maps the name of each node that has answered to its index in endpoints.
	endpointIndexes sync.Map
}

// StartFollower polls the endpoints in turn until ctx ends. It fails if none of them serves the table.
func StartFollower(ctx context.Context, endpoints []string, adminKey string) (*Follower, error) {
	f := &Follower{endpoints: endpoints, adminKey: adminKey}
	errs := make([]error, len(endpoints))
	var polls sync.WaitGroup
	for index := range endpoints {
		polls.Go(func() { errs[index] = f.pollEndpoint(ctx, index, startTimeout) })
	}
	polls.Wait()
	if f.table.Load() == nil {
		return nil, fmt.Errorf("read the routing table: %w", errors.Join(errs...))
	}
	go func() {
		for index := 0; ctx.Err() == nil; index = (index + 1) % len(endpoints) {
			time.Sleep(pollInterval)
			_ = f.pollEndpoint(ctx, index, pollTimeout) // The next endpoint answers instead.
		}
	}()
	return f, nil
}

func (f *Follower) pollEndpoint(ctx context.Context, index int, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	url := f.endpoints[index] + Path
	if table := f.table.Load(); table != nil {
		url += fmt.Sprint("?version=", table.Version)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	request.Header.Set("X-Chroma-Token", f.adminKey)
	response, err := httpclient.SendRequest(http.DefaultClient, request)
	if err != nil {
		return err
	}
	body, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return err
	}
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("GET %s: status=%d body=%.200s", url, response.StatusCode, body)
	}
	f.endpointIndexes.Store(response.Header.Get(NodeHeader), index)
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	table, err := Parse(string(body))
	if err == nil {
		f.table.Store(table)
	}
	return err
}

// SelectEndpoint returns the index of the first usable one of the two best endpoints for path.
func (f *Follower) SelectEndpoint(path string, isUsable func(index int) bool) (index int, isFound bool) {
	nodes := f.table.Load().FindNodes(path)
	for _, name := range nodes[:min(len(nodes), 2)] {
		if index, isKnown := f.endpointIndexes.Load(name); isKnown && isUsable(index.(int)) {
			return index.(int), true
		}
	}
	return 0, false
}

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

const (
	writerCount     = 8
	vectorDimension = 64
)

// writeLoad adds and deletes records, with one writer per collection, and remembers every outcome.
type writeLoad struct {
	t                              *testing.T
	cancel                         context.CancelFunc
	goroutines                     sync.WaitGroup
	writers                        [writerCount]writer
	acknowledgedCount, failedCount atomic.Int64
}

type writer struct {
	path string
	// isPresent omits a record whose latest write has an unknown outcome.
	isPresent         map[string]bool
	acknowledgedCount atomic.Int64
}

func startLoad(t *testing.T, getAPI func(index int) nodetest.API) *writeLoad {
	ctx, cancel := context.WithCancel(t.Context())
	load := &writeLoad{t: t, cancel: cancel}
	t.Cleanup(load.stopLoad)
	for index := range load.writers {
		api, w := getAPI(index), &load.writers[index]
		w.path, w.isPresent = api.GetOrCreateCollection(t, fmt.Sprint("collection-", index)), map[string]bool{}
		load.goroutines.Go(func() {
			for sequence := 0; ctx.Err() == nil; sequence++ {
				load.sendWrite(api, w, sequence)
			}
		})
	}
	return load
}

// sendWrite adds a record, or with every fifth request deletes an earlier one.
func (l *writeLoad) sendWrite(api nodetest.API, w *writer, sequence int) {
	vector := make([]int, vectorDimension)
	vector[0] = sequence
	id, operation := fmt.Sprint("record-", sequence), "/add"
	body := nodetest.Object{"ids": []string{id}, "embeddings": [][]int{vector}}
	if sequence%5 == 4 {
		id, operation = fmt.Sprint("record-", sequence/2), "/delete"
		body = nodetest.Object{"ids": []string{id}}
	}
	status, err := api.SendRequest(context.Background(), http.MethodPost, w.path+operation, body, nil)
	switch {
	case err == nil:
		w.isPresent[id] = operation == "/add"
		w.acknowledgedCount.Add(1)
		l.acknowledgedCount.Add(1)
		time.Sleep(time.Millisecond)
		return
	case status == 0 || status == http.StatusGatewayTimeout:
		delete(w.isPresent, id)
	case status == http.StatusServiceUnavailable || status == http.StatusTooManyRequests:
		if operation == "/add" {
			w.isPresent[id] = false
		}
	default:
		l.t.Error(err)
	}
	l.failedCount.Add(1)
	time.Sleep(20 * time.Millisecond)
}

// waitForProgress returns when every writer has got 100 more acknowledgements.
func (l *writeLoad) waitForProgress() {
	l.t.Helper()
	var targets [writerCount]int64
	for index := range targets {
		targets[index] = l.writers[index].acknowledgedCount.Load() + 100
	}
	for index, target := range targets {
		nodetest.WaitUntil(l.t, "every writer makes progress", func() bool { return l.writers[index].acknowledgedCount.Load() >= target })
	}
}

func (l *writeLoad) stopLoad() {
	l.cancel()
	l.goroutines.Wait()
}

func (l *writeLoad) requireNoFailure() {
	l.t.Helper()
	if failedCount := l.failedCount.Load(); failedCount > 0 {
		l.t.Fatalf("failed_count=%d, expected 0", failedCount)
	}
}

// auditRecords stops the load, and checks every known outcome.
func (l *writeLoad) auditRecords(api nodetest.API) {
	l.t.Helper()
	l.stopLoad()
	for index := range l.writers {
		w, isStored := &l.writers[index], map[string]bool{}
		for _, id := range api.GetIDs(l.t, w.path) {
			isStored[id] = true
		}
		for id, expected := range w.isPresent {
			if isStored[id] != expected {
				l.t.Fatalf("collection-%d: %s has is_stored=%t, expected %t", index, id, isStored[id], expected)
			}
		}
	}
	l.t.Logf("audited acknowledged_count=%d failed_count=%d", l.acknowledgedCount.Load(), l.failedCount.Load())
}

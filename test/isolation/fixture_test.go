package isolation

import (
	"fmt"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/overload"
)

const (
	memoryBytes    = 64 << 20
	workMetric     = "logvec_scheduler_long_work_seconds_total"
	waitingMetric  = "logvec_scheduler_waiting_requests"
	reservedMetric = "logvec_http_in_flight_bytes"
)

var queryNodeNames = []string{"query-0", "query-1"}

type object = nodetest.Object

// fixture has two query nodes, so one of them forwards each collection's reads to the other.
type fixture struct {
	*nodetest.Cluster
	t          *testing.T
	registries []*prometheus.Registry
	// path is the sender's collection, and neighborPath another tenant's.
	path, neighborPath string
	// requestTimeout is 0 for the default.
	requestTimeout time.Duration
	// stallsLargeWrites stands for the full buffer of a socket, which the in-memory network lacks.
	stallsLargeWrites atomic.Bool
}

type stallingListener struct {
	net.Listener
	fixture *fixture
}

func (l stallingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return stallingSocket{socket, l.fixture}, err
}

type stallingSocket struct {
	net.Conn
	fixture *fixture
}

func (s stallingSocket) Write(data []byte) (int, error) {
	if len(data) > 1<<20 && s.fixture.stallsLargeWrites.Load() {
		<-s.fixture.t.Context().Done()
	}
	return s.Conn.Write(data)
}

func startFixture(t *testing.T, logEdits ...func(*node.LogConfig)) *fixture {
	f := &fixture{t: t, registries: make([]*prometheus.Registry, len(queryNodeNames))}
	f.Cluster = nodetest.Start(t, nodetest.Options{
		ConfigureLog: func(config *node.LogConfig) {
			config.WALBytes = 256 << 20
			for _, edit := range logEdits {
				edit(config)
			}
		},
		ConfigureQuery: func(config *node.QueryConfig) {
			registry := prometheus.NewRegistry()
			config.Registerer, f.registries[slices.Index(queryNodeNames, config.Name)] = registry, registry
			config.HTTPListener = stallingListener{config.HTTPListener, f}
			config.Query.Scheduling, config.Gateway.RequestTimeout = overload.Config{MemoryBytes: memoryBytes, ProcessorCount: 2}, f.requestTimeout
		},
	})
	api := f.GetAPI(0)
	var created struct{ ID string }
	api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "neighbor"}, nil)
	api.RequireSuccess(t, http.MethodPost, "/tenants/neighbor/databases", object{"name": "main"}, nil)
	api.RequireSuccess(t, http.MethodPost, "/tenants/neighbor/databases/main/collections", object{"name": "notes"}, &created)
	f.path, f.neighborPath = api.GetOrCreateCollection(t, "expensive"), "/tenants/neighbor/databases/main/collections/"+created.ID
	return f
}

// setRequestTimeout restarts the query nodes, and waits until they have loaded the sender's collection.
func (f *fixture) setRequestTimeout(requestTimeout time.Duration) {
	f.requestTimeout = requestTimeout
	for _, name := range queryNodeNames {
		f.ShutDownNode(name)
	}
	f.StartNodes(queryNodeNames...)
	f.WaitUntilReady()
	for index := range f.Endpoints {
		nodetest.WaitUntil(f.t, "the collection is loaded", func() bool {
			_, err := f.GetAPI(index).SendRequest(f.t.Context(), http.MethodGet, f.path+"/count", nil, nil)
			return err == nil
		})
	}
}

func (f *fixture) addRecords(recordCount int, document string) {
	columns := map[string][]any{}
	for index := range recordCount {
		for name, cell := range (object{"ids": fmt.Sprint(index), "embeddings": []int{index, 1}, "documents": document, "metadatas": object{"user": index}}) {
			columns[name] = append(columns[name], cell)
		}
	}
	f.GetAPI(0).RequireSuccess(f.t, http.MethodPost, f.path+"/add", columns, nil)
	for index := range f.Endpoints {
		f.GetAPI(index).RequireSuccess(f.t, http.MethodGet, f.path+"/count", nil, nil)
	}
}

func (f *fixture) requireNeighborIsServed() {
	f.t.Helper()
	for index := range f.Endpoints {
		f.GetAPI(index).RequireSuccess(f.t, http.MethodPost, f.neighborPath+"/upsert", object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}, nil)
		f.GetAPI(index).RequireSuccess(f.t, http.MethodPost, f.neighborPath+"/query", object{"query_embeddings": [][]int{{1}}}, nil)
	}
}

// sumMetric adds all series of a counter or gauge on all query nodes.
func (f *fixture) sumMetric(name string) (sum float64) {
	for _, registry := range f.registries {
		families, err := registry.Gather()
		if err != nil {
			f.t.Fatal(err)
		}
		for _, family := range families {
			for _, series := range family.GetMetric() {
				if family.GetName() == name {
					sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}

// measureAllocatedBytes covers the whole process, so no test of this package is parallel.
func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

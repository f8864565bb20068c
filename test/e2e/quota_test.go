package e2e

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

var quotaDuration = flag.Duration("quota-duration", 0, "time for which TestTenantAtTenTimesItsQuota measures each protocol")

const quotaRate, neighborRate = 1000, 200

func makeRandomVectors(vectorCount int) [][384]float32 {
	vectors := make([][384]float32, vectorCount)
	for index := range vectors {
		for component := range vectors[index] {
			vectors[index][component] = rand.Float32()
		}
	}
	return vectors
}

// queryingTenant has its own key and connections, and one collection of 1,000 records.
type queryingTenant struct {
	api       nodetest.API
	queryPath string
}

func createQueryingTenant(t *testing.T, admin nodetest.API, name string, requestRate int) queryingTenant {
	var key struct{ Key string }
	var created struct{ ID string }
	tenantPath := "/tenants/" + name
	admin.RequireSuccess(t, http.MethodPost, "/tenants", map[string]any{"name": name}, nil)
	admin.RequireSuccess(t, http.MethodPost, tenantPath+"/keys", map[string]any{}, &key)
	admin.RequireSuccess(t, http.MethodPut, tenantPath+"/quota", map[string]any{"requests_per_second": requestRate}, nil)
	admin.RequireSuccess(t, http.MethodPost, tenantPath+"/databases", map[string]any{"name": "main"}, nil)
	admin.RequireSuccess(t, http.MethodPost, tenantPath+"/databases/main/collections", map[string]any{"name": "notes"}, &created)
	collectionPath, ids := tenantPath+"/databases/main/collections/"+created.ID, make([]string, 1000)
	for index := range ids {
		ids[index] = fmt.Sprint(index)
	}
	admin.RequireSuccess(t, http.MethodPost, collectionPath+"/add", map[string]any{"ids": ids, "embeddings": makeRandomVectors(len(ids))}, nil)
	transport := admin.HTTPClient.Transport.(*http.Transport).Clone()
	transport.MaxConnsPerHost, transport.MaxIdleConnsPerHost = 1024, 1024
	t.Cleanup(transport.CloseIdleConnections)
	return queryingTenant{nodetest.API{HTTPClient: &http.Client{Transport: transport}, Endpoint: admin.Endpoint, Key: key.Key}, collectionPath + "/query"}
}

// sendQueries sends Poisson arrivals, and returns the p99 of the successes from their scheduled times.
func (q queryingTenant) sendQueries(t *testing.T, requestRate float64) (p99 time.Duration, countsByStatus map[int]int) {
	bodies := make([]json.RawMessage, 256)
	for index := range bodies {
		bodies[index], _ = json.Marshal(map[string]any{"query_embeddings": makeRandomVectors(1)}) // The floats are finite.
	}
	var mutex sync.Mutex
	var requests sync.WaitGroup
	var latencies []time.Duration
	countsByStatus = map[int]int{}
	for sendTime, endTime := time.Now(), time.Now().Add(*quotaDuration); sendTime.Before(endTime); {
		time.Sleep(time.Until(sendTime))
		scheduledTime := sendTime
		requests.Go(func() {
			status, _ := q.api.SendRequest(t.Context(), http.MethodPost, q.queryPath, bodies[rand.IntN(len(bodies))], nil)
			latency := time.Since(scheduledTime)
			mutex.Lock()
			defer mutex.Unlock()
			if countsByStatus[status]++; status == http.StatusOK {
				latencies = append(latencies, latency)
			}
		})
		sendTime = sendTime.Add(time.Duration(rand.ExpFloat64() / requestRate * float64(time.Second)))
	}
	requests.Wait()
	if slices.Sort(latencies); len(latencies) > 0 {
		p99 = latencies[len(latencies)*99/100]
	}
	return p99, countsByStatus
}

func TestTenantAtTenTimesItsQuota(t *testing.T) {
	if *quotaDuration == 0 {
		t.Skip("this measurement needs -quota-duration")
	}
	certificatePath, keyPath, httpsClient := createServerCertificate(t)
	for scheme, flags := range map[string][]string{"http": nil, "https": {"--tls-cert", certificatePath, "--tls-key", keyPath}} {
		t.Run(scheme, func(t *testing.T) {
			c := startCluster(t, "--query-nodes", "1")
			_, endpoint, _ := c.startQueryNode(append(flags, "--processors", "4")...)
			admin := nodetest.API{HTTPClient: httpsClient, Endpoint: strings.Replace(endpoint, "http", scheme, 1), Key: c.AdminKey}
			limited, neighbor := createQueryingTenant(t, admin, "limited", quotaRate), createQueryingTenant(t, admin, "neighbor", 0)
			aloneP99, _ := neighbor.sendQueries(t, neighborRate)
			var overload sync.WaitGroup
			var limitedCounts map[int]int
			overload.Go(func() { _, limitedCounts = limited.sendQueries(t, 10*quotaRate) })
			besideP99, neighborCounts := neighbor.sendQueries(t, neighborRate)
			overload.Wait()
			t.Logf("%s: p99 alone=%v, beside=%v; statuses: neighbor=%v, limited=%v", scheme, aloneP99, besideP99, neighborCounts, limitedCounts)
			if maxCount := 1.1 * quotaRate * (quotaDuration.Seconds() + 1); len(neighborCounts) != 1 || besideP99 == 0 || float64(limitedCounts[http.StatusOK]) > maxCount {
				t.Errorf("expected only successes of the neighbor, and at most %.0f of the limited tenant", maxCount)
			}
		})
	}
}

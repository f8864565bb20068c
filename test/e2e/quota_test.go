package e2e

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

var (
	quotaDuration = flag.Duration("quota-duration", 0, "time for which TestTenantAtTenTimesItsQuota measures each protocol")
	quotaCores    = flag.String("quota-cores", "", "taskset lists NODE:LIMITED:NEIGHBOR for the query node and the two clients (default: no affinity)")
)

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

// createQueryingTenant creates a tenant with one collection of 1,000 records, and returns a load without a rate.
func createQueryingTenant(t *testing.T, admin nodetest.API, name string, requestRate int, certificatePath string) queryLoad {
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
	return queryLoad{URL: admin.Endpoint + "/api/v2" + collectionPath + "/query", Key: key.Key, CertificatePath: certificatePath, Duration: *quotaDuration}
}

// startQueryLoad runs load in a new process on cores, or on any if that is empty. The result waits for the process.
func startQueryLoad(t *testing.T, load queryLoad, requestRate float64, cores string) (waitForResult func() queryLoadResult) {
	executablePath, err := os.Executable()
	requireNoError(t, err)
	load.RequestRate = requestRate
	encodedLoad, err := json.Marshal(load)
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), executablePath)
	if cores != "" {
		command = exec.CommandContext(t.Context(), "taskset", "-c", cores, executablePath)
	}
	var output bytes.Buffer
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), queryLoadVariable+"="+string(encodedLoad)), &output, os.Stderr
	requireNoError(t, command.Start())
	return func() (result queryLoadResult) {
		requireNoError(t, command.Wait())
		requireNoError(t, json.Unmarshal(output.Bytes(), &result))
		result.CPUTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
		return result
	}
}

func TestTenantAtTenTimesItsQuota(t *testing.T) {
	if *quotaDuration == 0 {
		t.Skip("this measurement needs -quota-duration")
	}
	nodeCores, clientCores, _ := strings.Cut(*quotaCores, ":")
	limitedCores, neighborCores, _ := strings.Cut(clientCores, ":")
	certificatePath, keyPath, httpsClient := createServerCertificate(t)
	for scheme, flags := range map[string][]string{"http": nil, "https": {"--tls-cert", certificatePath, "--tls-key", keyPath}} {
		t.Run(scheme, func(t *testing.T) {
			c := startCluster(t, "--query-nodes", "1")
			node, endpoint, _ := c.startQueryNode(append(flags, "--processors", "4")...)
			if nodeCores != "" {
				requireNoError(t, exec.Command("taskset", "-a", "-p", "-c", nodeCores, fmt.Sprint(node.Process.Pid)).Run())
			}
			admin := nodetest.API{HTTPClient: httpsClient, Endpoint: strings.Replace(endpoint, "http", scheme, 1), Key: c.AdminKey}
			limitedLoad := createQueryingTenant(t, admin, "limited", quotaRate, certificatePath)
			neighborLoad := createQueryingTenant(t, admin, "neighbor", 0, certificatePath)
			alone := startQueryLoad(t, neighborLoad, neighborRate, neighborCores)()
			waitForLimited := startQueryLoad(t, limitedLoad, 10*quotaRate, limitedCores)
			beside := startQueryLoad(t, neighborLoad, neighborRate, neighborCores)()
			limited := waitForLimited()
			t.Logf("%s\nneighbor alone: %+v\nneighbor beside: %+v\nlimited: %+v", scheme, alone, beside, limited)
			maxCount := 1.1 * quotaRate * (quotaDuration.Seconds() + 1)
			if len(beside.CountsByStatus) != 1 || beside.P99 == 0 || float64(limited.CountsByStatus[http.StatusOK]) > maxCount {
				t.Errorf("expected only successes of the neighbor, and at most %.0f of the limited tenant", maxCount)
			}
		})
	}
}

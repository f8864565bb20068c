package isolation

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestConjunctionMemoryDoesNotGrowWithItsTerms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, termCount = 50_000, 4000
		f := startFixture(t)
		f.addRecords(rowCount, "")
		terms := make([]object, termCount)
		for index := range terms {
			terms[index] = object{"user": object{"$ne": index}}
		}
		var page struct{ IDs []string }
		synctest.Wait()
		allocatedBytes := measureAllocatedBytes(func() {
			f.GetAPI(0).RequireSuccess(t, http.MethodPost, f.path+"/get", object{"where": object{"$and": terms}, "limit": 1}, &page)
		})
		if bitmapBytes := uint64(termCount * rowCount / 8); allocatedBytes > bitmapBytes/2 || fmt.Sprint(page.IDs) != "[4000]" {
			t.Errorf("ids=%v allocated_bytes=%d, expected far less than the %d of one bitmap per term", page.IDs, allocatedBytes, bitmapBytes)
		}
	})
}

func TestResultsOfSlowReadersAreNotBuiltBeyondTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount, resultBytes = 300, 8 << 20
		f := startFixture(t)
		f.addRecords(8, strings.Repeat("x", resultBytes/8))
		f.stallsLargeWrites.Store(true)
		allocatedBytes := measureAllocatedBytes(func() {
			for index := range readerCount {
				socket, err := f.Network.GetHost("client").Dial(t.Context(), fmt.Sprintf("query-%d:80", index%2))
				if err == nil {
					t.Cleanup(func() { _ = socket.Close() })
					_, err = fmt.Fprintf(socket, "POST /api/v2%s/get HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: %s\r\nContent-Length: 2\r\n\r\n{}", f.path, nodetest.AdminKey)
				}
				if err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(5 * time.Second)
			f.requireNeighborIsServed()
			time.Sleep(10 * time.Second)
		})
		if reservedBytes := f.sumMetric(reservedMetric); reservedBytes < resultBytes || allocatedBytes > readerCount*resultBytes/4 {
			t.Errorf("reserved_bytes=%v allocated_bytes=%d, expected only the few results that fit", reservedBytes, allocatedBytes)
		}
	})
}

func TestBurstOfLargeGetsWaitsForMemoryAndRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.addRecords(1, strings.Repeat("x", 900<<10))
		var requests sync.WaitGroup
		defer requests.Wait()
		for index := range 200 {
			requests.Go(func() {
				if _, err := f.GetAPI(index%2).SendRequest(t.Context(), http.MethodPost, f.path+"/get", object{}, nil); err != nil {
					t.Error(err)
				}
			})
		}
		f.requireNeighborIsServed()
	})
}

func getLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestLargeCollectionMetadataLeavesMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const collectionCount, metadataBytes, replicaCount = 140, 900 << 10, 3
		const path = "/tenants/neighbor/databases/main/collections"
		f := startFixture(t, func(config *node.LogConfig) { config.WALBytes, config.CacheBytes = 32<<20, 1<<20 })
		initialBytes, api := 0, f.GetAPI(0)
		var described struct {
			ID       string
			Metadata struct{ Text string }
		}
		formatText := func(index int) string { return fmt.Sprint(index, strings.Repeat("x", metadataBytes)) }
		for index := range collectionCount {
			if index == collectionCount/2 {
				time.Sleep(time.Minute)
				initialBytes = getLiveHeapBytes()
			}
			api.RequireSuccess(t, http.MethodPost, path, object{"name": fmt.Sprint("collection-", index), "metadata": object{"text": formatText(index)}}, &described)
		}
		for _, name := range []string{"renamed", "renamed-after-restart"} {
			time.Sleep(time.Minute)
			if addedBytes := (getLiveHeapBytes() - initialBytes) / replicaCount; addedBytes > collectionCount/2*metadataBytes/3 {
				t.Errorf("%s: a replica and its in-memory disk have grown by %d bytes with the second half of the collections", name, addedBytes)
			}
			api.RequireSuccess(t, http.MethodPut, path+"/"+described.ID, object{"new_name": name}, nil)
			time.Sleep(time.Minute)
			logNodeNames := []string{"log-0", "log-1", "log-2"}
			for _, nodeName := range logNodeNames {
				f.CrashNode(nodeName)
			}
			f.StartNodes(logNodeNames...)
			f.WaitUntilReady()
			described.Metadata.Text = ""
			if api.RequireSuccess(t, http.MethodPost, path, object{"name": name, "get_or_create": true}, &described); described.Metadata.Text != formatText(collectionCount-1) {
				t.Errorf("%s: metadata=%.20q of %d bytes", name, described.Metadata.Text, len(described.Metadata.Text))
			}
		}
	})
}

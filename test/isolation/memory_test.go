package isolation

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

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

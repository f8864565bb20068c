package usage

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// runLedgerTest runs test in virtual time, without a sampler.
func runLedgerTest(t *testing.T, shardCount int, test func(t *testing.T, log *statemachinetest.Cluster, meter *Meter)) {
	synctest.Test(t, func(t *testing.T) {
		service := NewService()
		service.RunLeader = nil
		log := statemachinetest.NewCluster(shardCount, service)
		defer log.Close()
		test(t, log, NewMeter(log))
	})
}

func listAllRecords(t *testing.T, meter *Meter, limit int) map[Key]Figures {
	t.Helper()
	listed := map[Key]Figures{}
	for request := (ListRequest{LastNameHash: math.MaxUint64, LastDay: math.MaxUint32, Limit: limit}); ; request.FirstKey.Day++ {
		page, err := meter.ListRecords(t.Context(), request)
		if err != nil || len(page) > limit {
			t.Fatalf("page_length=%d err=%v, expected at most limit=%d", len(page), err, limit)
		}
		for _, record := range page {
			if _, isRepeated := listed[record.Key]; isRepeated {
				t.Fatalf("key=%+v is listed twice", record.Key)
			}
			listed[record.Key], request.FirstKey = record.Figures, record.Key
		}
		if len(page) < limit {
			return listed
		}
	}
}

func TestCountsAreExactAfterLostCommandsRepliesAndRestarts(t *testing.T) {
	for _, shardCount := range []int{1, 3, 2 * maxLedgerShardCount} {
		runLedgerTest(t, shardCount, func(t *testing.T, log *statemachinetest.Cluster, first *Meter) {
			var mutex sync.Mutex // guards faults
			faults, random := rand.New(rand.NewPCG(1, 1)), rand.New(rand.NewPCG(2, 2))
			log.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
				mutex.Lock()
				defer mutex.Unlock()
				switch faults.IntN(3) {
				case 0:
					return execute()
				case 1:
					_, _ = execute()
				}
				return nil, errcode.Errorf(errcode.UnknownOutcome, "injected")
			})
			meters, expected := []*Meter{first, NewMeter(log)}, map[Key]Figures{}
			for round := range 12 {
				meter := meters[round%len(meters)]
				for range 2 * maxCommandEntryCount {
					incarnation := random.Uint64N(3000)
					owner := &tenant.Tenant{Name: fmt.Sprint(incarnation / 2), Incarnation: incarnation}
					added, key := Counts{1, random.Uint64N(1 << 40), 2, 3}, createKey(owner, ConvertToDay(time.Now()))
					meter.AddCounts(owner, added)
					figures := expected[key]
					figures.addCounts(added)
					expected[key] = figures
				}
				meter.ReportCounts(t.Context())
				log.Restart()
				time.Sleep(5 * time.Hour)
			}
			log.SetInterceptor(nil)
			for _, meter := range meters {
				meter.ReportCounts(t.Context())
			}
			if listed := listAllRecords(t, first, 97); !maps.Equal(listed, expected) {
				t.Errorf("shard_count=%d: the %d listed records differ from the %d expected ones", shardCount, len(listed), len(expected))
			}
			entryCount := log.GetEntryCount()
			if first.ReportCounts(t.Context()); log.GetEntryCount() != entryCount {
				t.Error("an idle Meter logged a command")
			}
		})
	}
}

func TestCountsWaitForSpaceInTheWAL(t *testing.T) {
	runLedgerTest(t, 1, func(t *testing.T, log *statemachinetest.Cluster, meter *Meter) {
		meter.AddCounts(&tenant.Tenant{}, Counts{ReadCount: 1})
		for expectedCount, diskUsage := range []float64{statemachine.MaxWriteDiskUsage, 0} {
			log.SetDiskPressure(diskUsage, false)
			meter.ReportCounts(t.Context())
			if listed := listAllRecords(t, meter, 10); len(listed) != expectedCount {
				t.Errorf("disk_usage=%v: records=%v, expected %d", diskUsage, listed, expectedCount)
			}
		}
	})
}

func TestStorageCarriesOverToTheNextDayAndExpires(t *testing.T) {
	runLedgerTest(t, 1, func(t *testing.T, log *statemachinetest.Cluster, meter *Meter) {
		owner, samples := &tenant.Tenant{Name: "acme"}, sampler{log: log, storedSamples: map[uint64]Storage{}}
		expected, small, large := map[Key]Figures{}, Storage{1, 10, 0}, Storage{9, 90, 3}
		for _, day := range []struct {
			samples  []Storage
			expected Figures
		}{
			{[]Storage{large, small}, Figures{Storage: small, PeakLiveBytes: 90}},
			{nil, Figures{Counts: Counts{ReadCount: 1}, Storage: small, PeakLiveBytes: 10}},
			{[]Storage{{}}, Figures{PeakLiveBytes: 10}},
			{[]Storage{{}}, Figures{}},
		} {
			key := createKey(owner, ConvertToDay(time.Now()))
			for _, sample := range day.samples {
				if err := samples.storeSamples(t.Context(), 1, []entry[Storage]{{key, sample}}); err != nil {
					t.Fatal(err)
				}
			}
			if day.samples == nil {
				meter.AddCounts(owner, day.expected.Counts)
				meter.ReportCounts(t.Context())
			}
			if day.expected != (Figures{}) {
				expected[key] = day.expected
			}
			time.Sleep(24 * time.Hour)
		}
		if listed := listAllRecords(t, meter, 1); !maps.Equal(listed, expected) {
			t.Errorf("records=%+v, expected %+v", listed, expected)
		}
		time.Sleep(Retention - 4*24*time.Hour - time.Hour)
		for _, expectedCount := range []int{3, 2, 1, 0} {
			samples.day++
			if err := samples.expireRecords(t.Context()); err != nil {
				t.Fatal(err)
			}
			log.Restart()
			if listed := listAllRecords(t, meter, 10); len(listed) != expectedCount {
				t.Errorf("records=%+v, expected %d", listed, expectedCount)
			}
			time.Sleep(24 * time.Hour)
		}
	})
}

func FuzzLedger(f *testing.F) {
	f.Add(uint8(0), appendCounts(AppendKey([]byte("reporter\x01"), Key{1, 2, 3}), Counts{4, 5, 6, 7}))
	f.Add(uint8(1), appendStorage(AppendKey(nil, Key{1, 2, 3}), Storage{4, 5, 6}))
	f.Fuzz(func(t *testing.T, kindIndex uint8, body []byte) {
		applied, _ := NewLedger().(*ledger)
		_, err := applied.Apply(&statemachine.Command{Kind: commandAddCounts + statemachine.Kind(kindIndex%3), Body: body})
		if err != nil && applied.accounts.Len()+len(applied.reporters) > 0 {
			t.Errorf("a command changed the ledger, and failed with err=%v", err)
		}
		if err := applied.CheckInvariants(); err != nil {
			t.Fatal(err)
		}
		_ = applied.LoadKey(AppendKey([]byte{recordKeyPrefix}, Key{}), body)
		_ = applied.LoadKey(wire.AppendUint64([]byte{reporterKeyPrefix}, 1), body)
		_ = applied.LoadKey(body, nil)
	})
}

func BenchmarkAddCounts(b *testing.B) {
	meter, tenants := NewMeter(nil), make([]tenant.Tenant, 40_000)
	for index := range tenants {
		tenants[index].Incarnation = 4 * uint64(index)
	}
	b.ReportAllocs()
	for b.Loop() {
		meter.AddCounts(&tenants[rand.IntN(len(tenants))], Counts{ReadCount: 1})
	}
}

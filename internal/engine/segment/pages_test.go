package segment

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

// recordingLoader records the order of its calls.
type recordingLoader struct {
	Source
	PageLoader
	calls      []string
	isResident bool
}

func (l *recordingLoader) HasResidentPages(int64, int64) bool { return l.isResident }

func (l *recordingLoader) RequestPages(int64, int64) bool {
	l.calls = append(l.calls, "request")
	return true
}

func (l *recordingLoader) LoadPages(int64, int64) { l.calls = append(l.calls, "load") }

func TestPagesAreRequestedTogetherOnlyAfterASlowAccess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loader := &recordingLoader{}
		file, strideBytes := &blockFile{source: loader, body: make([]byte, 64<<10)}, 16<<10
		checkRound := func(secondAccessTime time.Duration, expectedCount int) {
			t.Helper()
			var reader pageReader
			for index := range 4 {
				if reader.addExtent(file, extent{index * strideBytes, 1}); index == 0 {
					time.Sleep(secondAccessTime)
				}
			}
			reader.waitForPages()
			if expected := append(slices.Repeat([]string{"request"}, expectedCount), slices.Repeat([]string{"load"}, expectedCount)...); !slices.Equal(loader.calls, expected) {
				t.Errorf("calls=%v, expected %v", loader.calls, expected)
			}
			loader.calls = nil
		}
		checkRound(0, 0)
		checkRound(minDiskReadTime, 2)
		checkRound(0, 4)
		strideBytes = 3000 // Values in adjacent pages share a request.
		checkRound(0, 1)
		for range 3 { // While values are paged out, no access faults.
			time.Sleep(4 * time.Second)
			checkRound(0, 1)
		}
		loader.isResident = true
		checkRound(0, 0)
		loader.isResident = false
		time.Sleep(pagedOutDuration)
		checkRound(0, 0)
	})
}

// blockingLoader reads from the disk until isLoaded is closed.
type blockingLoader struct {
	recordingLoader
	isLoaded chan struct{}
}

func (l *blockingLoader) LoadPages(int64, int64) { <-l.isLoaded }

func TestDiskReadFreesTheProcessorSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, loader := overload.NewScheduler(overload.Config{ProcessorCount: 1}, nil), &blockingLoader{isLoaded: make(chan struct{})}
		var reading, other overload.Meter
		reading.Start(t.Context(), scheduler, "tenant")
		defer reading.Stop()
		requireNoError(t, reading.Charge(time.Second))
		go func() {
			defer close(loader.isLoaded)
			other.Start(t.Context(), scheduler, "tenant")
			defer other.Stop()
			if err := other.Charge(time.Second); err != nil {
				t.Error(err)
			}
		}()
		loader.Source = newMappedSource(t, make([]byte, 1))
		file := &blockFile{source: loader, body: loader.GetBytes()}
		reader := Reader{pages: pageReader{isPagedOut: true}}
		requireNoError(t, reader.fetchRuns(&reading, []run{{file: file, extent: extent{0, 1}, unitSize: 1}}))
	})
}

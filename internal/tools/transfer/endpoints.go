package transfer

import (
	"slices"
	"sync"
	"time"
)

// avoidanceFactor bounds the share of an import's time that one failing endpoint takes.
const avoidanceFactor = 10

// endpointSelector rotates through the endpoints without a recent failure. It is safe for concurrent use.
type endpointSelector struct {
	mutex          sync.Mutex
	selectionCount int
	retryTimes     map[string]time.Time
}

// selectEndpoint returns the candidate with the earliest retry time if all have failed recently.
func (s *endpointSelector) selectEndpoint(candidates []string) string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for range candidates {
		s.selectionCount++
		if endpoint := candidates[s.selectionCount%len(candidates)]; !time.Now().Before(s.retryTimes[endpoint]) {
			return endpoint
		}
	}
	return slices.MinFunc(candidates, func(left, right string) int { return s.retryTimes[left].Compare(s.retryTimes[right]) })
}

// recordFailure takes the duration by which the failure delays its request.
func (s *endpointSelector) recordFailure(endpoint string, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.retryTimes == nil {
		s.retryTimes = map[string]time.Time{}
	}
	s.retryTimes[endpoint] = time.Now().Add(avoidanceFactor * delay)
}

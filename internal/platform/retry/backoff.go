// Package retry computes the delays between the attempts of an operation.
package retry

import "time"

// Backoff is an exponential backoff. Its delay starts at Initial, and doubles up to Max.
type Backoff struct{ Initial, Max time.Duration }

// GetDelay returns the delay after the failure of attempt number attemptIndex, counted from 0.
func (b Backoff) GetDelay(attemptIndex int) time.Duration {
	if b.Initial > b.Max>>attemptIndex {
		return b.Max
	}
	return b.Initial << attemptIndex
}

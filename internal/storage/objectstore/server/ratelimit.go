package server

import (
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/time/rate"
)

const (
	// S3GetRate is the GETs per second that Amazon S3 documents for one partitioned prefix.
	S3GetRate = 5500
	// ShardPrefixDepth makes segments/SHARD/ a prefix, as in a bucket that S3 has partitioned under load.
	ShardPrefixDepth = 2
	// maxLimiterCount bounds the memory. Further prefixes share limiters.
	maxLimiterCount = 1 << 20
)

// RateLimit answers 503 SlowDown to the GETs of a key prefix that exceed GetRate per second, with a burst of one second.
type RateLimit struct {
	// GetRate is zero for no limit.
	GetRate int
	// PrefixDepth is the number of path components in a prefix. With zero the limit covers all keys, as in a new bucket.
	PrefixDepth int
}

type prefixLimiter struct {
	RateLimit
	mutex    sync.Mutex // guards limiters
	limiters map[uint64]*rate.Limiter
}

func (l *prefixLimiter) allowGet(key string) bool {
	if l.GetRate == 0 {
		return true
	}
	prefixLength := 0
	for range l.PrefixDepth {
		prefixLength += strings.IndexByte(key[prefixLength:], '/') + 1
	}
	index := xxhash.Sum64String(key[:prefixLength]) % maxLimiterCount
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limiters[index] == nil {
		l.limiters[index] = rate.NewLimiter(rate.Limit(l.GetRate), l.GetRate)
	}
	return l.limiters[index].Allow()
}

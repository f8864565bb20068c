package history

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	maxListedViolations = 5
	maxInFlightPerGroup = 5
	// maxConcurrentPerGroup also counts the writes whose connection broke, which never end.
	maxConcurrentPerGroup = 7
)

// Config describes the clients.
type Config struct {
	Endpoints []string
	// Key must give access to default_tenant. It must be the admin key unless TenantCount is zero.
	Key string
	// Transport defaults to one that keeps a connection per client. Its dial errors must be *net.OpError with Op "dial".
	Transport http.RoundTripper
	// Seed determines the clients' choices and the collection names, so each run on a cluster needs its own.
	Seed uint64
	// ClientCount defaults to 32, CollectionCount to 9 and Dimension, at least 2, to 8.
	ClientCount, CollectionCount, Dimension int
	// TenantCount further tenants have their own collections and clients. They and their databases are deleted and created again.
	TenantCount int
	// ThinkTime is the mean pause of a client between requests.
	ThinkTime time.Duration
	// FillerCount is the number of further records that a third of the collections grow to, so that they are indexed and split.
	FillerCount int
	// RecreateInterval is the mean lifetime of the other collections; the default is 20 s.
	RecreateInterval time.Duration
	// HasExactClocks says that the client's wall clock and all of the cluster's agree. Recent expiry times need that.
	HasExactClocks bool
	// HasEarlierRelease says that a node may lack a route. Before Recorder.EnableExpiry, the clients then send only future
	// expiry times, and write no expired ID again, because 7af6b8b loses such writes.
	HasEarlierRelease bool
	// IsFinalized says that the cluster has every feature, so that no request may get 501.
	IsFinalized bool
	// These are the times for which the cluster keeps a bin entry, an issue time and a cursor. 0 permits any expiry.
	RecycleAge, IdempotencyAge, CursorAge time.Duration
	// CheckTimeout bounds the check of one group; the default is 5 minutes.
	CheckTimeout time.Duration
}

// Recorder runs the clients and keeps their history. Call Run, then Audit once the faults have ended, then Check.
type Recorder struct {
	deletionCount atomic.Uint64

	config          Config
	startTime       time.Time
	lastWriter      atomic.Uint32
	isExpiryEnabled atomic.Bool
	// names starts with the Config.CollectionCount names of the default database.
	names      []*collectionName
	lifecycles []*lifecycle
	family     family

	mutex         sync.Mutex // guards the fields below
	result        Result
	slowestRecent SlowAnswer
}

// EnableExpiry follows the upgrade of the last node that can lose a write beside an expiry.
func (r *Recorder) EnableExpiry() { r.isExpiryEnabled.Store(true) }

func (r *Recorder) sendsExpiry() bool { return !r.config.HasEarlierRelease || r.isExpiryEnabled.Load() }

// Result summarizes a checked history.
type Result struct {
	// CheckedCount is the number of operations that took part in the linearizability check.
	CheckedCount int `json:"checked_operations"`
	// Outcomes counts all reads and writes by HTTP status, or as "connection".
	Outcomes map[string]int `json:"outcomes"`
	// ConditionalWrites counts patches, expiries, writes with if_versions and commits by kind and outcome.
	ConditionalWrites map[string]int `json:"conditional_writes"`
	// FeedPages counts the requests for changes by outcome.
	FeedPages map[string]int `json:"feed_pages"`
	// FamilySteps counts the forks, swaps, restores, keyed writes and other requests of the family by kind and outcome.
	FamilySteps map[string]int `json:"family_steps"`
	// Deletions counts the deletions of collections, databases and tenants by target and outcome.
	Deletions map[string]int `json:"deletions"`
	// SlowestAnswer is the highest latency of a request that got an HTTP response.
	SlowestAnswer time.Duration `json:"slowest_answer_ns"`
	// SlowestOperation describes that request.
	SlowestOperation string   `json:"slowest_operation"`
	ViolationCount   int      `json:"violation_count"`
	Violations       []string `json:"first_violations"`
}

// SlowAnswer is the slowest request of a period that got an HTTP response.
type SlowAnswer struct {
	Latency time.Duration
	kind    operationKind
	err     error
}

func (a SlowAnswer) String() string {
	switch latency := a.Latency.Round(time.Millisecond); {
	case a.Latency == 0:
		return "none"
	case a.err != nil:
		return fmt.Sprintf("%s (%s, %v)", latency, a.kind, a.err)
	default:
		return fmt.Sprintf("%s (%s, success)", latency, a.kind)
	}
}

// operationLog is the history of one group or name.
type operationLog struct {
	mutex      sync.Mutex // guards the fields below
	operations []*operation
	// inFlightCount counts running requests, and openCount the writes that may be applied at any later time.
	inFlightCount, openCount int
}

// NewRecorder returns a recorder that has sent nothing.
func NewRecorder(config Config) *Recorder {
	setDefault(&config.ClientCount, 32)
	setDefault(&config.CollectionCount, 9)
	setDefault(&config.Dimension, 8)
	setDefault(&config.RecreateInterval, 20*time.Second)
	setDefault(&config.CheckTimeout, 5*time.Minute)
	if config.Transport == nil {
		config.Transport = &http.Transport{MaxIdleConnsPerHost: config.ClientCount + 2*config.CollectionCount, IdleConnTimeout: 30 * time.Second}
	}
	recorder := &Recorder{config: config, startTime: time.Now(), result: Result{
		Outcomes: map[string]int{}, Deletions: map[string]int{}, ConditionalWrites: map[string]int{}, FeedPages: map[string]int{},
		FamilySteps: map[string]int{},
	}}
	for index := range config.CollectionCount {
		recorder.addLifecycle("", &collectionName{
			tenant: "default_tenant", database: "default_database",
			name: fmt.Sprintf("history-%d-%d", config.Seed, index), shape: collectionShape(index % shapeCount),
		})
	}
	for index := range config.TenantCount {
		recorder.addTenant(fmt.Sprintf("history-%d-%d", config.Seed, index))
	}
	return recorder
}

func setDefault[T comparable](setting *T, value T) {
	var zero T
	if *setting == zero {
		*setting = value
	}
}

func (r *Recorder) getTime() int64 { return int64(time.Since(r.startTime)) }

func (r *Recorder) reportViolation(subject string, violation error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.result.ViolationCount++; r.result.ViolationCount <= maxListedViolations {
		r.result.Violations = append(r.result.Violations, fmt.Sprintf("%s: %v", subject, violation))
	}
}

// recordOperation times send, which sets the response of op, and adds op to log unless it certainly had no effect and saw nothing.
func (r *Recorder) recordOperation(log *operationLog, op *operation, send func() error) {
	op.startTime = r.getTime()
	err := send()
	op.endTime = r.getTime()
	if errors.Is(err, errMalformedAnswer) {
		r.reportViolation(op.String(), err)
	}
	label := formatOutcome(err)
	r.mutex.Lock()
	if r.result.Outcomes[label]++; label != "connection" {
		if latency := time.Duration(op.endTime - op.startTime); latency > r.slowestRecent.Latency {
			r.slowestRecent = SlowAnswer{latency, op.kind, err}
			if latency > r.result.SlowestAnswer {
				r.result.SlowestAnswer, r.result.SlowestOperation = latency, r.slowestRecent.String()
			}
		}
	}
	r.mutex.Unlock()
	if op.outcome <= outcomeNotFound || op.outcome != outcomeRejected && op.kind.isRecordWrite() {
		log.addOperation(op)
	}
}

func (l *operationLog) addOperation(op *operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, op)
	if op.outcome == outcomeDisconnected {
		l.openCount++
	}
}

// startRequest admits a request unless the check, which is exponential in the number of concurrent
// operations, would become too slow. The caller of an admitted request calls finishRequest.
func (l *operationLog) startRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.inFlightCount >= maxInFlightPerGroup || l.inFlightCount+l.openCount >= maxConcurrentPerGroup {
		return false
	}
	l.inFlightCount++
	return true
}

func (l *operationLog) finishRequest() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.inFlightCount--
}

// isFull reports whether the group should give way to a new one.
func (l *operationLog) isFull(operationLimit int) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.operations) > operationLimit || l.openCount >= maxConcurrentPerGroup/2
}

func (l *operationLog) getLength() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.operations)
}

// TakeProgress returns the outcomes so far, and the slowest answer since its previous call.
func (r *Recorder) TakeProgress() (map[string]int, SlowAnswer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	slowestAnswer := r.slowestRecent
	r.slowestRecent = SlowAnswer{}
	return maps.Clone(r.result.Outcomes), slowestAnswer
}

// Check verifies every name, group and filler batch.
func (r *Recorder) Check() Result {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	checkedCount := 0
	startCheck := func(subject string, operations []*operation) {
		checkedCount += len(operations)
		checks.Go(func() error {
			if err := checkOperations(operations, r.config.CheckTimeout); err != nil {
				r.reportViolation(subject, err)
			}
			return nil
		})
	}
	for _, name := range r.names {
		startCheck("name "+name.getCollectionsPath()+"/"+name.name, name.log.operations)
		for _, collection := range name.incarnations {
			for batchIndex := range collection.fillerBatches {
				startCheck(fmt.Sprintf("%s filler_batch=%d", collection.path, batchIndex), collection.fillerBatches[batchIndex].operations)
			}
			for groupIndex, group := range collection.iterateGroups {
				startCheck(fmt.Sprintf("%s group=%d", collection.path, groupIndex), slices.Concat(group.operations, collection.drops))
			}
		}
	}
	_ = checks.Wait()
	r.result.CheckedCount = checkedCount
	return r.result
}

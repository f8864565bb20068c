package usage

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// samplerShard is the shard whose leader runs the sampler.
	samplerShard statemachine.ShardID = 1
	// The sampler pauses for pauseFactor times the duration of its last measurement, within these bounds.
	pauseFactor                          = 200
	MinSampleInterval, maxSampleInterval = time.Minute, time.Hour
	// A new leader first samples at a multiple of firstSamplePeriod in Unix time. The period is a prime number of seconds,
	// so that restarts on a schedule cannot interrupt every such sample.
	firstSamplePeriod = 59 * time.Second
)

// NewService returns the service of the ledger.
func NewService() statemachine.Service {
	warmupEndTime := time.Now().Add(MinSampleInterval)
	return statemachine.Service{
		ID:         statemachine.ServiceUsage,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return NewLedger() },
		RunLeader: func(ctx context.Context, shardID statemachine.ShardID, log statemachine.Client) {
			if shardID == samplerShard {
				(&sampler{log: log, shards: shardclient.NewClient(log)}).runSamples(ctx, warmupEndTime)
			}
		},
	}
}

// sampler sends each tenant's Storage once per day, and whenever it has changed.
type sampler struct {
	log    statemachine.Client
	shards *shardclient.Client
	// day is that of storedSamples, which is keyed by incarnation. The ledger has been expired on expiryDay.
	day, expiryDay Day
	storedSamples  map[uint64]Storage
}

// runSamples starts at a time that depends on neither the leadership nor the process, so that their changes do not
// postpone the sample. One before warmupEndTime may wait for the elections of a start, so it does not lengthen the pause.
func (s *sampler) runSamples(ctx context.Context, warmupEndTime time.Time) {
	firstDelay := firstSamplePeriod - time.Duration(time.Now().UnixNano())%firstSamplePeriod
	for interval := firstDelay; clock.SleepFor(ctx, interval); {
		startTime := time.Now()
		interval = MinSampleInterval
		if s.takeSample(ctx) == nil && !startTime.Before(warmupEndTime) {
			interval = min(max(interval, pauseFactor*time.Since(startTime)), maxSampleInterval)
		}
	}
}

func (s *sampler) takeSample(ctx context.Context) error {
	// The shards know tenants by name. A tenant that exists before and after the measurement had its name throughout.
	earlierVersion, err := tenant.ReadVersion(ctx, s.log)
	if err != nil {
		return err
	}
	totals, err := s.shards.MeasureLiveData(ctx)
	if err != nil {
		return err
	}
	tenants, _, err := tenant.ReadAllTenants(ctx, s.log)
	if err != nil {
		return err
	}
	if day := ConvertToDay(time.Now()); s.storedSamples == nil || day != s.day {
		s.day, s.storedSamples = day, map[uint64]Storage{}
	}
	changedSamples := make([][]entry[Storage], countLedgerShards(s.log))
	for _, owner := range tenants {
		sample := Storage(totals[owner.Name])
		if stored, isStored := s.storedSamples[owner.Incarnation]; owner.GetCreationVersion() <= earlierVersion && (!isStored || stored != sample) {
			key := createKey(owner, s.day)
			index := selectShard(s.log, key.NameHash) - 1
			changedSamples[index] = append(changedSamples[index], entry[Storage]{key, sample})
		}
	}
	for index, samples := range changedSamples {
		err = errors.Join(err, s.storeSamples(ctx, statemachine.ShardID(index+1), samples))
	}
	return errors.Join(err, s.expireRecords(ctx))
}

func (s *sampler) storeSamples(ctx context.Context, shardID statemachine.ShardID, samples []entry[Storage]) error {
	for batch := range slices.Chunk(samples, maxCommandEntryCount) {
		var body []byte
		for _, sample := range batch {
			body = appendStorage(AppendKey(body, sample.key), sample.value)
			delete(s.storedSamples, sample.key.Incarnation) // A command that fails may have been applied.
		}
		if _, err := s.log.Propose(ctx, getAddress(shardID, commandSetStorage), body); err != nil {
			return err
		}
		for _, sample := range batch {
			s.storedSamples[sample.key.Incarnation] = sample.value
		}
	}
	return nil
}

func (s *sampler) expireRecords(ctx context.Context) error {
	for index := 0; s.expiryDay != s.day && index < countLedgerShards(s.log); index++ {
		if _, err := s.log.Propose(ctx, getAddress(statemachine.ShardID(index+1), commandExpireRecords), nil); err != nil {
			return err
		}
	}
	s.expiryDay = s.day
	return nil
}

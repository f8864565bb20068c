package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// Defaults of Policy.
const (
	DefaultInterval  = time.Hour
	DefaultRetention = 24 * time.Hour
	// NoSchedule as Policy.Interval turns scheduled backups off.
	NoSchedule time.Duration = -1
)

const (
	pollInterval = time.Second
	// retryDelay follows a failed backup or sweep.
	retryDelay = time.Minute
	// sweepInterval finds late uploads and holds. A change of the registry starts a sweep at once.
	sweepInterval = 10 * time.Minute
	// An election postpones the first backup by at most Policy.Interval / clockDivisor.
	clockDivisor = 20
)

// Policy schedules backups. The policy of a cluster is that of the system shard's leader.
type Policy struct {
	// Interval is the time between two backups, and from the cluster's creation to the first.
	Interval time.Duration
	// Retention is how long a scheduled backup is kept. The newest one is kept until it has a successor.
	Retention time.Duration
}

// ServiceConfig configures the backup service of one log node. Logger and Registerer may be nil.
type ServiceConfig struct {
	Policy
	Network    rpc.Network
	Store      objectstore.Store
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// MaxSweepInterval shortens the time between two sweeps, if it is positive.
	MaxSweepInterval time.Duration
	// GetShardCount, if not nil, returns the number of data shards including the added ones, or 0 if that is unknown.
	GetShardCount func() int
	// LeaseDuration is a result of ComputeLeaseDuration.
	LeaseDuration time.Duration
	// Flow, if not nil, paces the transfers.
	Flow *overload.Flow
}

type service struct {
	ServiceConfig
	newestTime, heldBytes, damageCount prometheus.Gauge
	failures                           prometheus.Counter
	leases                             leaseState
}

// NewService returns the system shard's backup service.
func NewService(config ServiceConfig) statemachine.Service {
	config.Interval, config.Retention = cmp.Or(config.Interval, DefaultInterval), cmp.Or(config.Retention, DefaultRetention)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.MaxSweepInterval = cmp.Or(config.MaxSweepInterval, sweepInterval)
	factory := promauto.With(config.Registerer)
	s := &service{
		ServiceConfig: config,
		newestTime:    factory.NewGauge(prometheus.GaugeOpts{Name: "logvec_backup_newest_timestamp_seconds", Help: "Start of the newest backup; 0 except on the system shard's leader."}),
		heldBytes:     factory.NewGauge(prometheus.GaugeOpts{Name: "logvec_backup_held_bytes", Help: "Blobs that only backups and exports refer to; 0 except on the system shard's leader."}),
		damageCount:   factory.NewGauge(prometheus.GaugeOpts{Name: "logvec_backup_damages", Help: "Damaged segments and checkpoint files that the scrub of scheduled backups has found; 0 except on the system shard's leader."}),
		failures:      factory.NewCounter(prometheus.CounterOpts{Name: "logvec_backup_failures_total", Help: "Scheduled backups that failed."}),
	}
	return statemachine.Service{
		ID: statemachine.ServiceBackups, IsSystem: true,
		NewMachine:        func(statemachine.ShardID) statemachine.Machine { return newRegistryMachine(&s.leases) },
		NeedsCommitRecord: func(kind statemachine.Kind, _ []byte) bool { return kind == commandCommit },
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, log statemachine.Client) {
			ctx = config.Flow.AttachTo(ctx)
			cluster := Cluster{Log: log, Network: config.Network, Store: config.Store}
			var schedule sync.WaitGroup
			if config.Interval > 0 {
				schedule.Go(func() { s.runSchedule(ctx, cluster) })
				schedule.Go(func() { s.runScrubs(ctx, cluster) })
			}
			schedule.Go(func() { s.runKeyPublication(ctx, cluster) })
			s.runSweeps(ctx, cluster)
			schedule.Wait()
		},
	}
}

func (s *service) runSchedule(ctx context.Context, cluster Cluster) {
	// observationTime is when this leader first saw the backup newestID.
	var newestID ID
	var observationTime time.Time
	markTime := time.Now()
	for delay := pollInterval; clock.SleepFor(ctx, delay); {
		state, err := callRegistry(ctx, cluster.Log.Read, readRegistry, request{})
		if err != nil {
			delay = pollInterval
			continue
		}
		age, maxDelay := time.Duration(state.Time), retryDelay
		if newest := state.Registry.getNewest(true); newest != nil {
			if newest.ID != newestID {
				newestID, observationTime = newest.ID, time.Now()
			}
			// A wrong wall clock may cause an early backup, but must not postpone one.
			if age = time.Since(newest.StartTime); age < 0 {
				age = s.Interval
			}
			age = max(age, time.Since(observationTime))
		} else if age < s.Interval {
			// A new leader continues the shard's clock from the last entry.
			if maxDelay = min(maxDelay, s.Interval/clockDivisor); time.Since(markTime) >= s.Interval/clockDivisor {
				markTime = time.Now()
				_, _ = callRegistry(ctx, cluster.Log.Propose, commandMark, request{})
			}
		}
		if delay = min(s.Interval-age, maxDelay); delay > 0 {
			continue
		}
		if surplus := state.Registry.selectSurplusBackup(); surplus != nil {
			if delay = pollInterval; cluster.dropEntry(ctx, *surplus) == nil {
				delay = 0
				s.Logger.Warn("deleted a scheduled backup before its expiry; raise --backup-interval or lower --backup-retention",
					"backup_id", surplus.ID, "backup_count", len(state.Registry.Entries))
			}
			continue
		}
		if manifest, err := cluster.createBackup(ctx, s.Retention, true); err == nil {
			s.Logger.Info("backup is complete", "backup_id", manifest.ID, "written_bytes", manifest.GetWrittenBytes(), "duration", manifest.EndTime.Sub(manifest.StartTime))
		} else if ctx.Err() == nil {
			s.failures.Inc()
			s.Logger.Error("backup failed", "error", err)
			delay = min(s.Interval, retryDelay)
		}
	}
}

// runSweeps drops expired entries, and makes the object store and the holds agree with the registry.
func (s *service) runSweeps(ctx context.Context, cluster Cluster) {
	defer s.newestTime.Set(0)
	defer s.heldBytes.Set(0)
	defer s.leases.silentIDs.Store(nil)
	var sweptVersion string
	var sweepTime time.Time
	expiry, historyWarning := expiryTracker{}, rate.Sometimes{Interval: retryDelay}
	for clock.SleepFor(ctx, pollInterval) {
		result, err := callRegistry(ctx, cluster.Log.ReadHint, readRegistry, request{})
		state := &result.Registry
		if err == nil && result.History > state.getHistory() {
			if retention, err := cluster.startHistory(ctx, result.History); err == nil {
				s.Logger.Info("keeping the objects of earlier histories", "history", result.History, "duration", retention)
			} else {
				historyWarning.Do(func() { s.Logger.Warn("starting a history failed; retrying", "error", err) })
			}
			continue
		}
		if err != nil || state.LastID == 0 {
			continue
		}
		lastScheduled, version := state.getNewest(true), fmt.Sprint(state.LastID, result.HasRollback)
		expiry.observeRegistry(state)
		expiry.observeRenewals(&s.leases.renewedIDs, s.LeaseDuration)
		s.leases.silentIDs.Store(new(expiry.listSilentIDs(state)))
		for _, entry := range state.Entries {
			version += fmt.Sprint(",", entry.ID, entry.Manifest != nil)
			if isLast := s.Interval > 0 && lastScheduled != nil && entry.ID == lastScheduled.ID; !isLast && expiry.isExpired(entry) {
				_ = cluster.dropEntry(ctx, entry) // The next poll repeats it.
			}
		}
		if version == sweptVersion && time.Now().Before(sweepTime) {
			continue
		}
		sweptVersion, sweepTime = version, time.Now().Add(min(sweepInterval, s.MaxSweepInterval))
		if result.HasRollback {
			state.LastID = 0 // A registry that has issued no ID deletes nothing, and releases no hold.
		}
		if err := s.sweepBackups(ctx, cluster, state, expiry); err != nil && ctx.Err() == nil {
			sweepTime = time.Now().Add(min(retryDelay, s.MaxSweepInterval))
			s.Logger.Warn("sweep of backups failed", "error", err)
		}
	}
}

func (s *service) sweepBackups(ctx context.Context, cluster Cluster, state *registry, expiry expiryTracker) error {
	isReleased, err := sweepStore(ctx, cluster.Store, state)
	if err != nil && cluster.delegateSweep(ctx, state) == nil {
		s.Logger.Warn("sweep of backups failed here, and was delegated", "error", err)
		isReleased, err = state.isDropped, nil
	}
	if newest := state.getNewest(false); newest != nil && err == nil {
		s.newestTime.Set(float64(newest.StartTime.Unix()))
	}
	return errors.Join(err, s.sweepHolds(ctx, shardclient.NewClient(cluster.Log), state.getHistory(), expiry, isReleased))
}

// sweepHolds reports the age of every hold to expiry, and releases those that isReleased selects.
// It waits until each shard has started history, whose hold succeeds the released ones.
func (s *service) sweepHolds(
	ctx context.Context, shards *shardclient.Client, history statemachine.HistoryNumber, expiry expiryTracker,
	isReleased func(ID) bool,
) (err error) {
	var heldBytes uint64
	shardCount := shards.GetShardCount()
	if s.GetShardCount != nil {
		shardCount = max(shardCount, s.GetShardCount())
	}
	for shardID := statemachine.ShardID(1); int(shardID) <= shardCount && ctx.Err() == nil; shardID++ {
		holds, shardErr := shards.ListHolds(ctx, shardID)
		for deadline := time.Now().Add(statemachine.RequestTimeout); shardErr == nil && holds.History < history; {
			if time.Now().After(deadline) || !clock.SleepFor(ctx, pollInterval) {
				return errcode.Errorf(errcode.Unavailable, "shard=%d has not started history=%d", shardID, history)
			}
			holds, shardErr = shards.ListHolds(ctx, shardID)
		}
		if shardErr != nil {
			err = errors.Join(err, shardErr)
			continue
		}
		for id, age := range holds.Ages {
			expiry.observeHold(ID(id), age)
		}
		if released := slices.DeleteFunc(holds.IDs, func(id shardproto.HoldID) bool { return !isReleased(ID(id)) }); len(released) > 0 {
			if shardErr = shards.ReleaseHolds(ctx, shardID, released...); shardErr == nil {
				holds, shardErr = shards.ListHolds(ctx, shardID)
			}
		}
		heldBytes, err = heldBytes+holds.HeldBytes, errors.Join(err, shardErr)
	}
	s.heldBytes.Set(float64(heldBytes))
	return err
}

package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/objectstore"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/state/shard"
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
}

type service struct {
	ServiceConfig
	newestTime, heldBytes prometheus.Gauge
	failures              prometheus.Counter
}

// NewService returns the system shard's backup service.
func NewService(config ServiceConfig) statemachine.Service {
	config.Interval, config.Retention = cmp.Or(config.Interval, DefaultInterval), cmp.Or(config.Retention, DefaultRetention)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	factory := promauto.With(config.Registerer)
	s := &service{
		ServiceConfig: config,
		newestTime:    factory.NewGauge(prometheus.GaugeOpts{Name: "logvec_backup_newest_timestamp_seconds", Help: "Start of the newest backup; 0 except on the system shard's leader."}),
		heldBytes:     factory.NewGauge(prometheus.GaugeOpts{Name: "logvec_backup_held_bytes", Help: "Blobs that only backups and exports refer to; 0 except on the system shard's leader."}),
		failures:      factory.NewCounter(prometheus.CounterOpts{Name: "logvec_backup_failures_total", Help: "Scheduled backups that failed."}),
	}
	return statemachine.Service{
		ID: statemachine.ServiceBackups, IsSystem: true,
		NewMachine: func(statemachine.ShardID) statemachine.Machine { return &registryMachine{} },
		RunLeader: func(ctx context.Context, _ statemachine.ShardID, log statemachine.Client) {
			cluster := Cluster{Log: log, Network: config.Network, Store: config.Store}
			var schedule sync.WaitGroup
			if config.Interval > 0 {
				schedule.Go(func() { s.runSchedule(ctx, cluster) })
			}
			s.runSweeps(ctx, cluster)
			schedule.Wait()
		},
	}
}

func (s *service) runSchedule(ctx context.Context, cluster Cluster) {
	for delay := pollInterval; clock.SleepFor(ctx, delay); {
		state, err := callRegistry(ctx, cluster.Log.Read, readRegistry, request{})
		if err != nil {
			delay = pollInterval
			continue
		}
		age := time.Duration(state.Time)
		if newest := state.Registry.getNewest(true); newest != nil {
			age = time.Since(newest.StartTime)
		}
		if delay = min(s.Interval-age, retryDelay); delay > 0 {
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
	var sweptVersion string
	var sweepTime time.Time
	for clock.SleepFor(ctx, pollInterval) {
		result, err := callRegistry(ctx, cluster.Log.ReadHint, readRegistry, request{})
		state := &result.Registry
		if err != nil || state.LastID == 0 {
			continue
		}
		lastScheduled, version := state.getNewest(true), fmt.Sprint(state.LastID)
		if newest := state.getNewest(false); newest != nil {
			s.newestTime.Set(float64(newest.StartTime.Unix()))
		}
		for _, entry := range state.Entries {
			version += fmt.Sprint(",", entry.ID, entry.Manifest != nil)
			if isLast := s.Interval > 0 && lastScheduled != nil && entry.ID == lastScheduled.ID; !isLast && time.Now().After(entry.ExpireTime) {
				_ = cluster.dropEntry(ctx, entry) // The next poll repeats it.
			}
		}
		if version == sweptVersion && time.Now().Before(sweepTime) {
			continue
		}
		sweptVersion, sweepTime = version, time.Now().Add(sweepInterval)
		if err := s.sweepBackups(ctx, cluster, state); err != nil && ctx.Err() == nil {
			sweepTime = time.Now().Add(retryDelay)
			s.Logger.Warn("sweep of backups failed", "error", err)
		}
	}
}

func (s *service) sweepBackups(ctx context.Context, cluster Cluster, state *registry) error {
	published, err := deleteDroppedKeys(ctx, cluster.Store, manifestPrefix, func(id ID, _ string) bool { return state.isDropped(id) })
	if err != nil {
		return err
	}
	usedBlobs := map[string]bool{}
	for _, entry := range state.Entries {
		if entry.Manifest == nil {
			continue
		}
		if key := formatManifestKey(entry.ID); !slices.Contains(published, key) {
			err = errors.Join(err, putDocument(ctx, cluster.Store, key, entry.Manifest))
		}
		for _, checkpoint := range entry.Manifest.Checkpoints {
			usedBlobs[checkpoint.Keys.Key], usedBlobs[checkpoint.Entries.Key] = true, true
		}
	}
	_, deletionErr := deleteDroppedKeys(ctx, cluster.Store, checkpointPrefix, func(id ID, key string) bool {
		blobKey, _, _ := strings.Cut(key, ".")
		return state.isDropped(id) && !usedBlobs[blobKey]
	})
	return errors.Join(err, deletionErr, s.releaseHolds(ctx, shard.NewClient(cluster.Log), state))
}

// deleteDroppedKeys considers the keys in which an ID follows prefix, and returns all listed keys.
func deleteDroppedKeys(ctx context.Context, store objectstore.Store, prefix string, isDropped func(id ID, key string) bool) ([]string, error) {
	keys, err := listKeys(ctx, store, prefix)
	for index := 0; index < len(keys) && err == nil; index++ {
		var id ID
		if _, parseErr := fmt.Sscanf(keys[index], prefix+"%016x", &id); parseErr == nil && isDropped(id, keys[index]) {
			err = store.DeleteObject(ctx, keys[index])
		}
	}
	return keys, err
}

func (s *service) releaseHolds(ctx context.Context, shards *shard.Client, state *registry) (err error) {
	var heldBytes uint64
	for shardID := statemachine.ShardID(1); int(shardID) <= shards.GetShardCount() && ctx.Err() == nil; shardID++ {
		holds, shardErr := shards.ListHolds(ctx, shardID)
		if dropped := slices.DeleteFunc(holds.IDs, func(id shard.HoldID) bool { return !state.isDropped(ID(id)) }); len(dropped) > 0 {
			if shardErr = shards.ReleaseHolds(ctx, shardID, dropped...); shardErr == nil {
				holds, shardErr = shards.ListHolds(ctx, shardID)
			}
		}
		heldBytes, err = heldBytes+holds.HeldBytes, errors.Join(err, shardErr)
	}
	s.heldBytes.Set(float64(heldBytes))
	return err
}

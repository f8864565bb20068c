package backup

// A scheduled backup copies no segment, so only a read shows whether it can be restored. After each one, the leader reads its
// checkpoints and the segments of the current manifests. Those are the backup's, except for the ones that a merge has verified
// and replaced since. The backup's own manifests would need the memory of a restore.

import (
	"cmp"
	"context"
	"io"
	"math/rand/v2"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/backup/verify"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// scrubBytesPerSecond reads 56 GiB within DefaultInterval. A longer scrub continues across the next backups.
const scrubBytesPerSecond = 16 << 20

// pacedStore limits the bytes of ReadRange, each call of which reads at most objectstore.PartBytes.
type pacedStore struct {
	objectstore.Store
	limiter *rate.Limiter
}

func (s pacedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if err := s.limiter.WaitN(ctx, len(destination)); err != nil {
		return err
	}
	return s.Store.ReadRange(ctx, key, position, destination)
}

// runScrubs starts a scrub whenever the newest scheduled backup has had none under this leader.
func (s *service) runScrubs(ctx context.Context, cluster Cluster) {
	defer s.damageCount.Set(0)
	cluster.Store = pacedStore{cluster.Store, rate.NewLimiter(scrubBytesPerSecond, objectstore.PartBytes)}
	var scrubbedID ID
	for reportedCount := 0; clock.SleepFor(ctx, min(s.Interval/clockDivisor+pollInterval, retryDelay)); {
		state, err := callRegistry(ctx, cluster.Log.ReadHint, readRegistry, request{})
		newest := state.Registry.getNewest(true)
		if err != nil || newest == nil || newest.ID == scrubbedID {
			continue
		}
		damageCount := 0
		err = cluster.scrubBackup(ctx, newest, func(count int, damage error) {
			damageCount += count
			reportedCount = max(reportedCount, damageCount)
			s.damageCount.Set(float64(reportedCount))
			s.Logger.Error("a backup cannot be restored whole; run 'logvec verify', also with --backup", "backup_id", newest.ID, "error", damage)
		})
		if scrubbedID = newest.ID; err == nil {
			reportedCount = damageCount
			s.damageCount.Set(float64(reportedCount))
		} else if ctx.Err() == nil {
			s.Logger.Warn("the scrub of a backup is incomplete", "backup_id", newest.ID, "error", err)
		}
	}
}

// scrubBackup continues after an error. It takes the shards in a random order, because an election ends it.
func (c Cluster) scrubBackup(ctx context.Context, manifest *Manifest, reportDamage func(count int, damage error)) (err error) {
	for _, checkpoint := range manifest.Checkpoints {
		for _, file := range []File{checkpoint.Keys, checkpoint.Entries} {
			fileErr := retryCorruptRead(func() error { return file.downloadContent(ctx, c.Store, io.Discard) })
			if !verify.IsDamage(fileErr) {
				err = cmp.Or(err, fileErr)
			} else if CheckRetained(ctx, c.Store, manifest.ID) == nil {
				reportDamage(1, fileErr)
			}
		}
	}
	shards := shardclient.NewClient(c.Log)
	table, tableErr := shards.ReadCurrentTable(ctx)
	if tableErr != nil {
		return tableErr
	}
	owners := table.ListOwners()
	for _, index := range rand.Perm(len(owners)) {
		err = cmp.Or(err, verify.ScrubShard(ctx, shards, c.Store, owners[index], func(report verify.Report) {
			if damage := report.GetError(); damage != nil {
				reportDamage(len(report.Damages), damage)
			}
		}))
	}
	return err
}

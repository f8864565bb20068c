package compactor

import (
	"context"
	"fmt"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// Invariant: a compactor holds the lease of a drain or a merge only while its disk responds. Such a job claims segments, and
// delays all deletions of its shard.
const diskProbeInterval, diskProbeTimeout = 10 * time.Second, 20 * time.Second

var errDiskStalled = fmt.Errorf("the disk cache did not respond within timeout=%s", diskProbeTimeout)

func requiresDisk(class shardproto.JobClass) bool {
	return class != shardproto.ClassFlush && class != shardproto.ClassDelete
}

// watchDisk aborts the job, which stops its renewals even if it is blocked in a system call.
func (r *jobRun) watchDisk(ctx context.Context) {
	for clock.SleepFor(ctx, diskProbeInterval) {
		hasResponded := make(chan struct{})
		timer := time.AfterFunc(diskProbeTimeout, func() {
			r.stalledProbeCount.Add(1)
			defer r.stalledProbeCount.Add(-1)
			r.abort(errDiskStalled)
			<-hasResponded
		})
		r.config.ProbeDisk()
		timer.Stop()
		close(hasResponded)
	}
}

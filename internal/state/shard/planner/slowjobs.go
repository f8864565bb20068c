package planner

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// slowJobTable holds the latest report on each running job. It is not replicated.
type slowJobTable struct {
	mutex   sync.Mutex // guards reports
	reports map[collection.FencingEpoch]slowJobReport
}

type slowJobReport struct {
	shardproto.SlowJob
	expiryTime statemachine.Time
}

// exchangeSlowJobs records the reports of scope, and returns those of other compactors on jobs that scope could run.
func (p *Planner) exchangeSlowJobs(scope *shardproto.JobScope, now statemachine.Time) (slowJobs []shardproto.SlowJob) {
	table := &p.slowJobs
	table.mutex.Lock()
	defer table.mutex.Unlock()
	maps.DeleteFunc(table.reports, func(_ collection.FencingEpoch, report slowJobReport) bool { return now > report.expiryTime })
	for epoch, job := range p.jobs.IterateJobs() {
		responsibility := scope.Default
		if plan := &job.Plan; plan.Class == shardproto.ClassDrain || plan.Class == shardproto.ClassLargeMerge {
			responsibility = scope.GetResponsibility(plan.Tasks[0].ID)
		}
		if index := slices.IndexFunc(scope.SlowJobs, func(own shardproto.SlowJob) bool { return own.Epoch == epoch }); index >= 0 {
			table.reports[epoch] = slowJobReport{scope.SlowJobs[index], now + statemachine.Time(time.Second+2*p.getPollDelay(scope))}
		} else if report, exists := table.reports[epoch]; exists && responsibility != shardproto.Excluded {
			slowJobs = append(slowJobs, report.SlowJob)
		}
	}
	slices.SortFunc(slowJobs, func(left, right shardproto.SlowJob) int {
		return cmp.Compare(left.MaxBytesPerSecond, right.MaxBytesPerSecond)
	})
	return slowJobs
}

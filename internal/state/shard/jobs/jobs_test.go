package jobs

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestOnlyALargeMergeExtendsItsLease(t *testing.T) {
	for _, test := range []struct {
		class              shardproto.JobClass
		age, expectedLease time.Duration
	}{
		{shardproto.ClassDrain, time.Minute, 5 * time.Second},
		{shardproto.ClassLargeMerge, 0, 5 * time.Second},
		{shardproto.ClassLargeMerge, time.Minute, 20 * time.Second},
		{shardproto.ClassLargeMerge, time.Hour, 35 * time.Second},
	} {
		job := Job{Plan: shardproto.JobPlan{Class: test.class, LeaseDuration: 5 * time.Second}, RenewTime: statemachine.Time(test.age)}
		if endTime := statemachine.Time(test.age + test.expectedLease); job.IsLeaseExpired(endTime) || !job.IsLeaseExpired(endTime+1) {
			t.Errorf("%+v: the lease ends at another time", test)
		}
	}
}

package lognode_test

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestBulkReadDoesNotWaitBehindALongTransfer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithLargeList(t, 24, 2<<20)
		// The transfer continues after its caller's deadline.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := cluster.Client.ReadBulk(ctx, getAddress(dataShard, kindList), nil)
		checkCode(t, err, errcode.Unavailable)
		_, err = cluster.Client.Propose(t.Context(), getAddress(dataShard, kindClear), nil)
		checkCode(t, err, errcode.OK)
		cluster.appendValue(strings.Repeat("x", 1<<20-1))
		startTime := time.Now()
		if cluster.checkBulkRead(1); time.Since(startTime) > 2*time.Second {
			t.Errorf("the read of 1 MiB took %v, expected at most 2s", time.Since(startTime))
		}
	})
}

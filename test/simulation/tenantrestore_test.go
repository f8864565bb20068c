package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/tools/tenantrestore"
)

// TestTenantRestoreUnderFaults restores a tenant again and again during faults and slot moves, while its original is
// written. It interrupts most runs, and resumes them.
func TestTenantRestoreUnderFaults(t *testing.T) {
	runSeeds(t, 1, []string{"restored backup of a tenant", "interrupted restore"}, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 5))
		runCluster(t, random, totals, func(c *cluster) {
			defer c.startManifestMonitor()()
			c.runTenantRestores(random)
		}, func(selected *scenario) { selected.HasSlotMoves = seed%2 == 0 })
	})
}

// restoringClient restores one backup into new tenants, and compares them with the rows of the backup.
type restoringClient struct {
	*recyclingClient
	request    tenantrestore.Request
	backupRows []modelRow
	isRestored bool
}

// restoreOnce resumes the current restore for at most timeout, and verifies its result. The next call then starts a new one.
func (r *restoringClient) restoreOnce(timeout time.Duration) error {
	c := r.cluster
	if r.request.TargetTenant == "" {
		r.request.TargetTenant, r.isRestored = r.generateName(), false
	}
	if !r.isRestored {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		// A run that is interrupted after its last command leaves a finished tenant.
		_, err := tenantrestore.Restore(ctx, c.log, r.request)
		if r.isRestored = err == nil || errcode.GetCode(err) == errcode.AlreadyExists; !r.isRestored {
			c.counters.addCount("interrupted restore", 1)
			return err
		}
	}
	r.names, r.rows = [...]string{r.request.TargetTenant, catalog.DefaultDatabaseName, "model"}, r.backupRows
	status, err := r.openResource(collectionLevel, "model")
	if status == http.StatusNotFound {
		c.reportViolation("the restored tenant=%s lacks its collection", r.request.TargetTenant)
	}
	if err == nil {
		err = r.compareAllRows()
	}
	if err == nil {
		c.counters.addCount("restored backup of a tenant", 1)
		r.request.TargetTenant = ""
	}
	return err
}

func (c *cluster) runTenantRestores(random *rand.Rand) {
	model := c.createModelClient(deriveRandom(random), "model", pickValue(random, 30, 120))
	for range 20 {
		c.waitUntil(model.writeRandomBatch)
		time.Sleep(drawDuration(random, c.Policy.FlushAge/4))
	}
	backups := backup.Cluster{Log: c.log, Network: c.network.GetHost(clientHost), Store: c.store.memory}
	manifest, err := backups.CreateBackup(c.t.Context(), time.Hour)
	if err != nil {
		c.t.Fatal(err)
	}
	restorer := &restoringClient{
		recyclingClient: &recyclingClient{modelClient: modelClient{cluster: c, random: deriveRandom(random), idCount: model.idCount}},
		backupRows:      slices.Clone(model.rows),
		request: tenantrestore.Request{
			Source: backups.Store, Manifest: &manifest, Selection: backup.Selection{Tenant: tenant.DefaultName}, RetryTimeout: time.Minute,
			ReportProgress: func(_, _, _ int64) {}, ReportRetry: func(error, time.Duration) {},
		},
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), c.FaultPeriod)
	defer cancel()
	var clients sync.WaitGroup
	clients.Go(func() {
		for clock.SleepFor(ctx, drawDuration(model.random, c.ThinkTime)) {
			_ = model.sendRandomRequest() // Requests may fail during faults.
		}
	})
	clients.Go(func() {
		for clock.SleepFor(ctx, drawDuration(restorer.random, c.ThinkTime)) {
			_ = restorer.restoreOnce(10 * time.Millisecond << restorer.random.IntN(10))
		}
	})
	if c.HasSlotMoves {
		moveRandom := deriveRandom(random)
		clients.Go(func() { c.runSlotMoves(ctx, moveRandom) })
	}
	c.injectFaults(ctx, deriveRandom(random))
	clients.Wait()
	c.restoreAfterDestroyedNodes()
	c.waitUntil(func() error { return restorer.restoreOnce(time.Minute) })
	c.waitUntil(func() error { return backups.DeleteBackup(c.t.Context(), manifest.ID) })
	c.waitUntil(model.compareEveryRead)
	c.waitForConvergence()
	c.waitUntil(restorer.compareEveryRead)
	c.compareReplicas()
}

package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/tools/tenantrestore"
)

// The model's tenant is backed up, and restored into a new tenant while the model takes further steps. Most runs of the
// restore are interrupted and resumed. The model then continues with the copy or with the original.
var _ = registerOperation(operation{
	name: "tenant-restore", percent: 20, effects: []string{"restored backup of a tenant", "interrupted restore"}, adjustScenario: limitBackupLease,
	startOnModel: func(m *modelClient) workload {
		r := &tenantRestore{model: m}
		return workload{
			stepWeight: 3, runStep: r.runStep, settle: r.finishRestore,
			returnToPoint: func(recoveryPoint) error {
				r.copied = nil // The model has purged its other tenants.
				return nil
			},
			finish: func() { m.cluster.waitUntil(m.cluster.deleteBackups) },
		}
	},
})

type tenantRestore struct {
	model   *modelClient
	request tenantrestore.Request
	// copied is the model of the target tenant, or nil without a backup.
	copied     *modelClient
	isRestored bool
}

func (r *tenantRestore) runStep() error {
	if r.copied == nil {
		return r.createBackup()
	}
	return r.resumeRestore(10 * time.Millisecond << r.model.random.IntN(10))
}

func (r *tenantRestore) finishRestore() error {
	if r.copied != nil {
		if err := r.resumeRestore(time.Minute); err != nil {
			return err
		}
	}
	return r.model.runPendingSteps()
}

func (r *tenantRestore) createBackup() error {
	m := r.model
	manifest, err := m.cluster.createVerifiedBackup()
	if err != nil {
		return err
	}
	m.hasOtherLineage, r.isRestored = true, false
	r.copied = &modelClient{cluster: m.cluster, random: m.random, rows: m.rows, lifetimes: slices.Clone(m.lifetimes), idCount: m.idCount}
	r.copied.names = [...]string{m.generateName(), m.names[1], m.names[collectionLevel]}
	r.request = tenantrestore.Request{
		Source: m.cluster.store.memory, Manifest: manifest, Selection: backup.Selection{Tenant: m.names[0]}, TargetTenant: r.copied.names[0],
		RetryTimeout: time.Minute, ReportProgress: func(_, _, _ int64) {}, ReportRetry: func(error, time.Duration) {},
	}
	return nil
}

// resumeRestore runs the restore for at most timeout, and verifies its result.
func (r *tenantRestore) resumeRestore(timeout time.Duration) error {
	m, c, copied := r.model, r.model.cluster, r.copied
	if !r.isRestored {
		if time.Now().After(r.request.Manifest.ExpireTime) {
			c.counters.addCount("expired backup of a tenant", 1)
			r.planPurge(copied.names[0])
			return nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		// A run that is interrupted after its last command leaves a finished tenant.
		_, err := tenantrestore.Restore(ctx, c.log, r.request)
		if r.isRestored = err == nil || errcode.GetCode(err) == errcode.AlreadyExists; !r.isRestored {
			c.counters.addCount("interrupted restore", 1)
			return err
		}
	}
	if err := copied.openCollection(); err != nil {
		return err
	}
	if err := copied.compareEveryRead(); err != nil {
		return err
	}
	c.recordEvent("restored backup of a tenant", "path", copied.path)
	if m.random.IntN(2) == 0 {
		r.planPurge(copied.names[0])
		return nil
	}
	r.planPurge(m.names[0])
	m.names, m.rows = copied.names, copied.rows
	m.replaceLifetimes(copied.lifetimes)
	m.planSteps(m.openCollection)
	m.addSnapshot()
	return nil
}

// planPurge ends the restore.
func (r *tenantRestore) planPurge(tenantName string) {
	r.copied = nil
	r.model.planSteps(func() error { return r.model.purgeResource(0, tenantName) })
}

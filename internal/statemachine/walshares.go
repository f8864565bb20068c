package statemachine

import (
	"sync"
	"sync/atomic"
	"time"
)

// The thresholds are values of LogStatus.DiskUsage. See journal/decisions/backpressure.md.
const (
	// From SharedDiskUsage on, a tenant may write a share of the free space per shareInterval.
	SharedDiskUsage = 0.7
	// From ReservedDiskUsage on, that share is not renewed, so the rest is left to tenants that write less.
	ReservedDiskUsage = 0.85
	// Writes stop at MaxWriteDiskUsage, and deletes at MaxDeleteDiskUsage. The rest is for the commits that free the log.
	MaxWriteDiskUsage  = 0.93
	MaxDeleteDiskUsage = 0.96
	// MaxCatalogDeletionDiskUsage admits some deletions of collections and databases to a full WAL, because they free it.
	MaxCatalogDeletionDiskUsage = 1.02

	// CommandOverheadBytes approximates what the WAL stores beside the body of a command that has its own entry.
	CommandOverheadBytes = 96

	// freeSpaceDivisor lets one tenant take 3/11 of the free space of a WAL that three leaders write to.
	freeSpaceDivisor = 8
	// deletionReserveDivisor is the ratio of a tenant's share to its reserve for deletions of collections and databases.
	deletionReserveDivisor = 8
	// shareInterval exceeds the age of LogStatus.DiskUsage.
	shareInterval = 200 * time.Millisecond
)

// WALShares divides the end of a node's WAL budget between tenants. It counts the commands of all shards and services
// that the node leads, whether or not their data still exists. The zero value is ready, and safe for concurrent use.
type WALShares struct {
	isCounting atomic.Bool

	mutex         sync.Mutex // guards the fields below
	startTime     time.Time
	bytesByTenant map[string]int
}

// ChargeTenant counts a command of sizeBytes, unless that would bring the tenant's usedBytes above limitBytes. The
// free space ends at maxDiskUsage.
func (l *LogStatus) ChargeTenant(tenant string, sizeBytes int, maxDiskUsage float64) (usedBytes, limitBytes int) {
	s := l.Shares
	if s == nil || l.DiskUsage < SharedDiskUsage && !s.isCounting.Load() {
		return 0, 0
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isCounting.Store(l.DiskUsage >= SharedDiskUsage)
	isRenewable := l.DiskUsage < ReservedDiskUsage
	if s.bytesByTenant == nil || l.DiskUsage < SharedDiskUsage || isRenewable && time.Since(s.startTime) >= shareInterval {
		s.startTime, s.bytesByTenant = time.Now(), map[string]int{}
	}
	usedBytes, limitBytes = s.bytesByTenant[tenant]+sizeBytes, int(max(0, maxDiskUsage-l.DiskUsage)*float64(l.BudgetBytes))/freeSpaceDivisor
	if isRenewable {
		limitBytes = max(limitBytes, sizeBytes)
	}
	if usedBytes <= limitBytes {
		s.bytesByTenant[tenant] = usedBytes
	}
	return usedBytes, limitBytes
}

// AdmitTenantWrite is ChargeTenant for a command that waits until its deadline. Deletions of collections and
// databases have a reserve beyond the share, because the writes that they free may have used all of it.
func (l *LogStatus) AdmitTenantWrite(tenant string, sizeBytes int, maxDiskUsage float64) Admission {
	sizeBytes += CommandOverheadBytes
	usedBytes, limitBytes := l.ChargeTenant(tenant, sizeBytes, maxDiskUsage)
	if usedBytes > limitBytes && maxDiskUsage == MaxCatalogDeletionDiskUsage {
		usedBytes, limitBytes = l.ChargeTenant(tenant+"\x00deletions", deletionReserveDivisor*sizeBytes, maxDiskUsage)
	}
	if usedBytes > limitBytes {
		return Admission{Retry: true, Delay: shareInterval / 4, Tenant: tenant}
	}
	return Admission{}
}

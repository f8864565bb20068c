package tenant

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// This asserts the known issue K32. A service without a RevocationList admits a suspension before commandSkipVersions, as
// release 7af6b8b does. The expected code is errcode.PermissionDenied, also if that leader stops before the skip.
func TestKnownIssueListedResumptionEndsASuspensionThatPrecedesTheVersionSkip(t *testing.T) {
	for leaderDuration, expectedCode := range map[time.Duration]errcode.Code{0: errcode.OK, 3 * binPollInterval: errcode.PermissionDenied} {
		runWithList(t, version.CreationFences, func(t *testing.T, f *listFixture) {
			ctx, owner := t.Context(), &Tenant{Name: "acme"}
			restartCluster := func(disks []statemachinetest.Disk, service statemachine.Service) {
				f.stopCluster()
				time.Sleep(time.Second)
				f.cluster = statemachinetest.NewClusterAfterLoss(disks, 1, service)
				f.local = NewClient(Config{Client: f.cluster})
			}
			_, secret := f.createTenantWithKey(t, owner.Name, false)
			earlierDisks := f.cluster.CopyDisks()
			f.upgradeDisks(earlierDisks)
			for _, isSuspended := range []bool{true, false} {
				requireCode(t, f.local.SetSuspended(ctx, owner, isSuspended), errcode.OK)
			}

			restartCluster(earlierDisks, NewService(DataOperations{}, time.Hour))
			requireCode(t, f.local.SetSuspended(ctx, owner, true), errcode.OK)
			requireAuthentication(t, f.local, secret, errcode.PermissionDenied)
			time.Sleep(leaderDuration)

			restartCluster(statemachinetest.RaiseDisks(f.cluster.CopyDisks(), version.Floor), f.createService())
			time.Sleep(time.Minute)
			requireAuthentication(t, f.local, secret, expectedCode)
		})
	}
}

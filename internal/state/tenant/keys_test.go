package tenant

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

func TestRestrictionsWaitForTheClusterVersion(t *testing.T) {
	cluster := statemachinetest.NewClusterAtVersion(version.KeyRestrictions-1, 1, NewService(DataOperations{}, time.Hour))
	t.Cleanup(cluster.Close)
	client := NewClient(Config{Client: cluster})
	t.Cleanup(client.Close)
	target, scoped := &Tenant{Name: DefaultName}, KeyOptions{Restrictions: Restrictions{Scope: ScopeApplication}}
	for options, expected := range map[KeyOptions]errcode.Code{
		{IsReadOnly: true}: errcode.OK, {Name: "ci"}: errcode.VersionNotActive, scoped: errcode.VersionNotActive,
		{Restrictions: Restrictions{ExpiresAt: 1}}: errcode.VersionNotActive,
	} {
		_, _, err := client.CreateKey(t.Context(), target, options)
		requireCode(t, err, expected)
	}
	requireCode(t, client.SetSuspended(t.Context(), target, true), errcode.VersionNotActive)

	requireCode(t, statemachine.RaiseVersion(t.Context(), cluster, statemachine.SystemShard, version.KeyRestrictions), errcode.OK)
	key, _, err := client.CreateKey(t.Context(), target, scoped)
	requireCode(t, err, errcode.OK)
	// An earlier binary proposes this rotation, whose secret it would accept without the scope.
	unrestricted, _ := generateKey(Key{ID: key.ID})
	_, err = client.proposeCommand(t.Context(), commandRotateKey, request{Name: DefaultName, Key: unrestricted})
	requireCode(t, err, errcode.InvalidArgument)
}

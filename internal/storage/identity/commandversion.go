package identity

import (
	"context"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

// commandVersion grows with each release that adds a logged command. Version 1 has the reset of a tenant's usage.
const commandVersion = 1

// IsLogNodeUpgraded reports whether the node's latest registered process knows every command of this release.
// It is false if the registration cannot be read.
func IsLogNodeUpgraded(ctx context.Context, store objectstore.Store, nodeName string) bool {
	registered, _, err := readProcessRecord(ctx, store, nodeName)
	return err == nil && registered.CommandVersion >= commandVersion
}

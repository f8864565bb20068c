package statemachine

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

// ReadVersion returns the version of shard. That of SystemShard is the cluster's version, and no shard's is higher.
func ReadVersion(ctx context.Context, client Client, shard ShardID) (version.Version, error) {
	body, err := client.Read(ctx, Address{Shard: shard, Service: ServiceVersion, Kind: readVersion}, nil)
	if err != nil {
		return 0, err
	}
	return DecodeVersion(body)
}

// RaiseVersion raises the version of shard to at least target. That stops each replica whose binary is below target.
func RaiseVersion(ctx context.Context, client Client, shard ShardID, target version.Version) error {
	address := Address{Shard: shard, Service: ServiceVersion, Kind: CommandRaiseVersion}
	_, err := client.Propose(ctx, address, wire.Marshal(target))
	return err
}

// VersionCache remembers the versions that shards have reached, which never decrease. The zero value is ready, and safe
// for concurrent use.
type VersionCache struct {
	versions sync.Map // of version.Version, by ShardID
}

// RequireVersion is version.CheckActive for shard. It sends no request once shard is known to have reached required.
func (c *VersionCache) RequireVersion(
	ctx context.Context, client Client, shard ShardID, required version.Version, feature string,
) error {
	if cached, isCached := c.versions.Load(shard); isCached && cached.(version.Version) >= required {
		return nil
	}
	active, err := ReadVersion(ctx, client, shard)
	if err != nil {
		return err
	}
	c.versions.Store(shard, active)
	return version.CheckActive(active, required, feature)
}

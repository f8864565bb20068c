package localcluster

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nerola/logvec/internal/placement/membership"
)

// Defaults of Options.
const (
	DefaultLogNodeCount   = 3
	DefaultQueryNodeCount = 2
	DefaultCompactorCount = 2
	DefaultObjectLatency  = "s3"
)

const (
	layoutFile          = "layout.json"
	layoutFormatVersion = 1
)

// layout is what must stay the same when a data directory is reopened. It is stored as JSON.
type layout struct {
	FormatVersion int `json:"format_version"`
	// FounderCount is the number of log nodes at creation. Later ones, up to LogNodeCount, joined through seeds.
	FounderCount      int `json:"founder_count"`
	LogNodeCount      int `json:"log_nodes"`
	ShardCount        int `json:"shards"`
	ReplicationFactor int `json:"replication_factor"`
	ZoneCount         int `json:"zones"`
	ObjectStoreCount  int `json:"object_stores"`
	// IsRestoring is set until a restore has filled the object store.
	IsRestoring bool `json:"is_restoring,omitempty"`
}

// resolveLayout combines options with the stored layout, if there is one, and rejects a conflict.
func resolveLayout(options *Options) (layout, error) {
	var resolved layout
	err := readJSONFile(filepath.Join(options.DataDirectory, layoutFile), &resolved)
	if errors.Is(err, os.ErrNotExist) {
		return createLayout(options)
	}
	if err != nil {
		return layout{}, err
	}
	if resolved.FormatVersion != layoutFormatVersion {
		return layout{}, fmt.Errorf("%s has format_version=%d, expected %d", layoutFile, resolved.FormatVersion, layoutFormatVersion)
	}
	if resolved.IsRestoring {
		return layout{}, fmt.Errorf("the restore into --data-dir=%s is incomplete; repeat the command to resume it", options.DataDirectory)
	}
	for _, setting := range []struct {
		flag              string
		requested, stored int
	}{
		{"shards", options.ShardCount, resolved.ShardCount},
		{"replication-factor", options.ReplicationFactor, resolved.ReplicationFactor},
		{"zones", options.ZoneCount, resolved.ZoneCount},
		{"object-stores", options.ObjectStoreCount, resolved.ObjectStoreCount},
	} {
		if setting.requested != 0 && setting.requested != setting.stored {
			return layout{}, fmt.Errorf("--%s=%d: the cluster in %s was created with %d, which cannot change",
				setting.flag, setting.requested, options.DataDirectory, setting.stored)
		}
	}
	if options.LogNodeCount != 0 && options.LogNodeCount < resolved.LogNodeCount {
		return layout{}, fmt.Errorf("--log-nodes=%d: the cluster in %s has %d log nodes, and their number can only grow",
			options.LogNodeCount, options.DataDirectory, resolved.LogNodeCount)
	}
	resolved.LogNodeCount = max(resolved.LogNodeCount, options.LogNodeCount)
	return resolved, nil
}

func createLayout(options *Options) (layout, error) {
	logNodeCount := cmp.Or(options.LogNodeCount, DefaultLogNodeCount)
	initial := membership.InitialCluster{ShardCount: options.ShardCount, ReplicationFactor: options.ReplicationFactor}
	for index := range logNodeCount {
		name := formatNodeName(RoleLog, index)
		initial.LogNodes = append(initial.LogNodes, membership.Node{Name: name, Address: name})
	}
	initial, err := initial.ApplyDefaults()
	return layout{
		FormatVersion: layoutFormatVersion, FounderCount: logNodeCount, LogNodeCount: logNodeCount,
		ShardCount: initial.ShardCount, ReplicationFactor: initial.ReplicationFactor,
		ZoneCount: cmp.Or(options.ZoneCount, logNodeCount), ObjectStoreCount: cmp.Or(options.ObjectStoreCount, 1),
	}, err
}

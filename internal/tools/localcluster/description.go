package localcluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// DescriptionFile is in the data directory while the cluster is ready. Outside scripts read it.
const DescriptionFile = "cluster.json"

// addressesFile is the Description from before the start of the log nodes, which may wait for an operator's command.
const addressesFile = "addresses.json"

// The roles of nodes. Each is also the subcommand that runs it.
const (
	RoleObjectStore = "objectstore"
	RoleLog         = "log"
	RoleQuery       = "query"
	RoleCompactor   = "compactor"
)

// CommandServer is the subcommand that runs several roles in one process.
const CommandServer = "server"

// Description is the content of DescriptionFile.
type Description struct {
	// Endpoints holds the base URL of each query node.
	Endpoints []string `json:"endpoints"`
	AdminKey  string   `json:"admin_key"`
	Nodes     []Node   `json:"nodes"`
	// Seeds holds the RPC addresses of the log nodes.
	Seeds                []string `json:"seeds"`
	CredentialsDirectory string   `json:"credentials_dir"`
	ObjectStoreEndpoints []string `json:"object_store_endpoints"`
}

// Node is one role. The roles of a server have the same PID, command and metrics.
type Node struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// PID is that of the node's latest process, which may have exited.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_dir"`
	// Command starts the node from any working directory, and needs no environment.
	Command    []string `json:"command"`
	MetricsURL string   `json:"metrics_url"`
	// cores is nil unless the process is pinned.
	cores []int
}

func (n Node) sharesProcess(other Node) bool { return n.MetricsURL == other.MetricsURL }

// GetStatusURL returns the status page of the first query node.
func (d Description) GetStatusURL() string {
	node := d.Nodes[slices.IndexFunc(d.Nodes, func(node Node) bool { return node.Role == RoleQuery })]
	return strings.TrimSuffix(node.MetricsURL, process.MetricsPath) + process.StatusPath
}

// ListMachineNames returns, for each endpoint, its name in the routing table.
func (d Description) ListMachineNames() (names []string) {
	for _, described := range d.Nodes {
		if described.Role == RoleQuery {
			names = append(names, strings.TrimSuffix(described.Name, node.QuerySuffix))
		}
	}
	return names
}

// ReadDescription returns the description of the cluster that runs in dataDirectory.
func ReadDescription(dataDirectory string) (Description, error) {
	var description Description
	err := readJSONFile(filepath.Join(dataDirectory, DescriptionFile), &description)
	return description, err
}

func readJSONFile(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteFile(path, append(data, '\n'))
}

func connectToStore(description Description) (_ objectstore.Store, err error) {
	config := objectstore.S3Config{Bucket: Bucket, Endpoints: description.ObjectStoreEndpoints}
	if config.AccessKey, err = credentials.ReadSecretFile(description.CredentialsDirectory, credentials.S3AccessKey); err == nil {
		config.SecretKey, err = credentials.ReadSecretFile(description.CredentialsDirectory, credentials.S3SecretKey)
	}
	if err != nil {
		return nil, err
	}
	return objectstore.NewS3(config)
}

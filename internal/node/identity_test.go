package node_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/atomicfile"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const logIdentityPath = "data/log-identity.json"

var logNodeNames = []string{"log-0", "log-1", "log-2"}

// configurableCluster applies its fields to every later start of a node.
type configurableCluster struct {
	*nodetest.Cluster
	t              *testing.T
	store          objectstore.Store
	disks          map[string]*vfs.MemFS
	cacheDirectory string
	// configureLog, unless nil, runs last.
	configureLog func(*node.LogConfig)

	collectionPath string
	expectedIDs    []string
}

func newConfigurableCluster(t *testing.T, store objectstore.Store) *configurableCluster {
	c := &configurableCluster{t: t, store: store, disks: map[string]*vfs.MemFS{}}
	c.Cluster = nodetest.New(t, nodetest.Options{
		ConfigureLog: func(config *node.LogConfig) {
			config.Store, config.Policy.FlushAge = c.store, time.Second
			if disk := c.disks[config.Name]; disk != nil {
				config.FS = disk
			}
			if c.configureLog != nil {
				c.configureLog(config)
			}
		},
		ConfigureQuery:     func(config *node.QueryConfig) { config.Store, config.Directory = c.store, c.cacheDirectory },
		ConfigureCompactor: func(config *node.CompactorConfig) { config.Store, config.Directory = c.store, c.cacheDirectory },
	})
	return c
}

func startConfigurableCluster(t *testing.T, store objectstore.Store) *configurableCluster {
	c := newConfigurableCluster(t, store)
	c.StartNodes(c.Names...)
	c.requireService()
	return c
}

// requireService adds a record through query-0, lets it flush, and compares all records.
func (c *configurableCluster) requireService() {
	c.t.Helper()
	c.WaitUntilReady()
	c.collectionPath = c.GetAPI(0).GetOrCreateCollection(c.t, "memories")
	c.expectedIDs = append(c.expectedIDs, addRecord(c.t, c.GetAPI(0), c.collectionPath, len(c.expectedIDs)))
	time.Sleep(3 * time.Second)
	requireIDs(c.t, c.GetAPI(0), c.collectionPath, c.expectedIDs)
}

func (c *configurableCluster) shutDownNodes(names ...string) {
	for _, name := range slices.Backward(names) {
		c.ShutDownNode(name)
	}
}

// requireRefusal restarts nodes, and requires reason in the error of each.
func (c *configurableCluster) requireRefusal(reason string, names ...string) {
	c.t.Helper()
	c.shutDownNodes(names...)
	for _, err := range c.TryStartNodes(names...) {
		requireReason(c.t, err, reason)
	}
}

func requireReason(t *testing.T, err error, reason string) {
	t.Helper()
	if !errors.Is(err, identity.ErrRefused) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("error = %v, expected a refusal with %q", err, reason)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listObjects(t *testing.T, store objectstore.Store) []objectstore.Object {
	objects, err := store.ListObjects(t.Context(), "", "", 1000)
	requireNoError(t, err)
	return objects
}

// removeIdentity stops the cluster, and leaves the data of a release without cluster IDs.
func (c *configurableCluster) removeIdentity() {
	c.shutDownNodes(c.Names...)
	for _, name := range logNodeNames {
		requireNoError(c.t, c.GetDisk(name).Remove(logIdentityPath))
	}
	for _, stripe := range objectstore.GetStripes(c.store) {
		requireNoError(c.t, objectstore.DeletePrefix(c.t.Context(), stripe, "identity/"))
	}
}

func failRequest(context.Context, objectstore.Method, string, func() error) error {
	return errors.New("injected outage")
}

func TestSecondClusterOnOnePrefixIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := startConfigurableCluster(t, objectstore.NewMemory())
		second := newConfigurableCluster(t, first.store)
		second.requireRefusal("belongs to cluster_id=", logNodeNames...)
		first.requireService()
		first.removeIdentity()
		second.requireRefusal("belongs to a cluster of an earlier release", logNodeNames...)
		second.store = objectstore.NewMemory()
		second.StartNodes(second.Names...)
		second.requireService()
	})
}

func TestNodeWithAnotherStoreIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stripes := []objectstore.Store{objectstore.NewMemory(), objectstore.NewMemory(), objectstore.NewMemory()}
		c, emptyStore := startConfigurableCluster(t, objectstore.NewStriped(stripes...)), objectstore.NewMemory()
		wrongStores := map[string]objectstore.Store{
			"lacks key=identity/endpoints/0000": emptyStore,
			"lacks key=identity/endpoints/0002": objectstore.NewStriped(stripes[0], stripes[1], emptyStore),
			"prefix belongs to cluster_id=":     startConfigurableCluster(t, objectstore.NewMemory()).store,
			"--s3-endpoints is reordered":       objectstore.NewStriped(stripes[0], stripes[2], stripes[1]),
			"endpoint_count=2":                  objectstore.NewStriped(stripes[:2]...),
		}
		// The second round has an empty log directory.
		for range 2 {
			for reason, store := range wrongStores {
				c.store = store
				c.requireRefusal(reason, "log-0", "query-1", "compactor-0")
			}
			c.EraseDisk("log-0")
		}
		if objects := listObjects(t, emptyStore); len(objects) > 0 {
			t.Fatalf("the wrong prefix has objects=%v", objects)
		}
		c.store = objectstore.NewStriped(stripes...)
		c.StartNodes("log-0", "query-1", "compactor-0")
		c.requireService()
	})
}

func TestEndpointsMayServeOneBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := objectstore.NewMemory()
		c := startConfigurableCluster(t, objectstore.NewStriped(bucket, bucket))
		c.removeIdentity()
		c.StartNodes(c.Names...)
		c.requireService()
	})
}

func TestDirectoryOfAnotherNodeOrClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, other := startConfigurableCluster(t, objectstore.NewMemory()), startConfigurableCluster(t, objectstore.NewMemory())
		other.cacheDirectory = t.TempDir()
		other.ShutDownNode("query-1")
		other.StartNode("query-1")
		other.shutDownNodes(other.Names...)
		c.cacheDirectory = other.cacheDirectory
		c.requireRefusal("has the disk cache of cluster_id=", "query-1", "compactor-0")

		c.disks["log-0"] = c.GetDisk("log-1").CrashClone(vfs.CrashCloneCfg{})
		c.requireRefusal("belongs to node=log-1", "log-0")
		c.disks["log-0"] = other.GetDisk("log-0")
		c.requireRefusal("but --data-dir or --seeds belong to cluster_id=", "log-0")
		other.removeIdentity()
		c.requireRefusal("has a log without a cluster ID", "log-0")
		c.requireService()
	})
}

func TestCopyOfARunningClusterIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original := startConfigurableCluster(t, objectstore.NewMemory())
		startCopy := func(address string) (*node.Node, error) {
			return node.StartLog(t.Context(), node.LogConfig{FS: original.GetDisk("log-0").CrashClone(vfs.CrashCloneCfg{}), WALBytes: 16 << 20, Config: node.Config{
				Name: "log-0", Address: address, Seeds: []string{address}, Directory: "data", Store: original.store,
				Network: nodetest.New(t, nodetest.Options{}).Network.GetHost("log-0"),
			}})
		}
		_, err := startCopy("log-0:7100")
		requireReason(t, err, "node=log-0 is already running")

		// A copy at an equal location starts, and then fails.
		copied, err := startCopy(original.GetSeeds()[0])
		requireNoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		failure := copied.WaitForFailure(ctx)
		requireNoError(t, errors.Join(copied.Close(), original.GetNode("log-0").WaitForFailure(ctx)))
		requireReason(t, failure, "node=log-0 is already running")
		original.requireService()
	})
}

// unconditionalStore ignores If-Match, or else If-None-Match.
type unconditionalStore struct {
	objectstore.Store
	ignoresIfMatch bool
}

func (s unconditionalStore) PutObjectIfMatch(ctx context.Context, key string, data []byte, expected objectstore.ETag) (objectstore.ETag, error) {
	if (expected != "") == s.ignoresIfMatch {
		return "", s.PutObject(ctx, key, data)
	}
	return s.Store.PutObjectIfMatch(ctx, key, data, expected)
}

func TestStoreThatIgnoresPreconditionsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for reason, ignoresIfMatch := range map[string]bool{"ignores If-Match": true, "ignores If-None-Match": false} {
			newConfigurableCluster(t, unconditionalStore{objectstore.NewMemory(), ignoresIfMatch}).requireRefusal(reason, logNodeNames...)
			c := startConfigurableCluster(t, objectstore.NewMemory())
			c.store = unconditionalStore{c.store, ignoresIfMatch}
			c.requireRefusal(reason, "log-0", "compactor-0")
		}
	})
}

func (c *configurableCluster) resumeWithoutRecords() {
	client := rpc.NewClient(c.Network.GetHost("operator"), rpc.ClientOptions{})
	defer client.Close()
	time.Sleep(2 * time.Second)
	for _, address := range c.GetSeeds() {
		if isResumed, err := multiraft.ResumeWithoutRecords(c.t.Context(), client, address); !isResumed {
			c.t.Fatalf("address=%s did not wait for the object store: error=%v", address, err)
		}
	}
}

func TestNodesRestartDuringAStoreOutageAndCheckThePrefixAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, wrongStore := objectstore.NewMemory(), objectstore.NewMemory()
		c := startConfigurableCluster(t, store)
		store.SetInterceptor(failRequest)
		wrongStore.SetInterceptor(failRequest)
		c.shutDownNodes(c.Names...)
		c.StartNodes("log-0", "log-1", "query-0")
		c.store = wrongStore
		c.StartNodes("log-2")
		c.resumeWithoutRecords()
		c.WaitUntilReady()
		c.expectedIDs = append(c.expectedIDs, addRecord(t, c.GetAPI(0), c.collectionPath, len(c.expectedIDs)))

		store.SetInterceptor(nil)
		wrongStore.SetInterceptor(nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		requireReason(t, c.GetNode("log-2").WaitForFailure(ctx), "lacks key=")
		c.ShutDownNode("log-2")
		if objects := listObjects(t, wrongStore); len(objects) > 0 {
			t.Fatalf("the wrong prefix has objects=%v", objects)
		}
		c.requireService()
	})
}

func TestUpgradeAcquiresAnIdentityOnlyOnItsOwnPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stripes := []objectstore.Store{objectstore.NewMemory(), objectstore.NewMemory(), objectstore.NewMemory()}
		c := startConfigurableCluster(t, objectstore.NewStriped(stripes...))
		c.removeIdentity()
		c.store = objectstore.NewMemory()
		c.requireRefusal("lacks key=nodes/log-0", "log-0")
		// The node's marker stays at its index.
		reordered, markerIndex := slices.Clone(stripes), objectstore.SelectStripe("nodes/log-0", len(stripes))
		reordered[(markerIndex+1)%3], reordered[(markerIndex+2)%3] = stripes[(markerIndex+2)%3], stripes[(markerIndex+1)%3]
		c.store = objectstore.NewStriped(reordered...)
		c.requireRefusal("--s3-endpoints is reordered", "log-0")

		c.store = objectstore.NewStriped(stripes...)
		c.StartNodes(c.Names...)
		c.requireService()
		newConfigurableCluster(t, c.store).requireRefusal("belongs to cluster_id=", logNodeNames...)
	})
}

func TestDamagedIdentityFileIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startConfigurableCluster(t, objectstore.NewMemory())
		c.ShutDownNode("log-0")
		requireNoError(t, atomicfile.WriteFileInFS(c.GetDisk("log-0"), logIdentityPath, []byte(`{"format_version":1,"checksum":1,"content":{"cluster_id":"X"}}`)))
		c.StartNode("log-0")
		c.requireService()
	})
}

func TestEmptyMinorityCreatesNoIdentity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newConfigurableCluster(t, objectstore.NewMemory())
		if err := c.TryStartNodes("log-0")[0]; !errors.Is(err, context.DeadlineExceeded) || len(listObjects(t, c.store)) > 0 {
			t.Fatalf("error = %v and objects = %v, expected a timeout and none", err, listObjects(t, c.store))
		}
		c.StartNodes("log-0", "log-1")
		c.StartNodes(c.Names[2:]...)
		c.requireService()
	})
}

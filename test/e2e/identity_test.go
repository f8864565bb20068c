package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestMisconfiguredProcessesStateTheReason(t *testing.T) {
	c, sparePort := startCluster(t, "--shards=3", "--object-stores=2", "--query-nodes=1", "--compactors=1", "--wal-bytes=32MiB"), findFreePorts(t)
	otherCredentials := filepath.Join(t.TempDir(), "credentials")
	requireCommand(t, "init", "--credentials-dir", otherCredentials)
	t.Setenv("LOGVEC_CREDENTIALS_DIR", c.CredentialsDirectory)
	t.Setenv("LOGVEC_S3_ENDPOINTS", strings.Join(c.ObjectStoreEndpoints, ","))
	t.Setenv("LOGVEC_DATA_DIR", "data")
	seeds, spareAddress := "--seeds="+strings.Join(c.Seeds, ","), fmt.Sprint("127.0.0.1:", sparePort)

	requireFailure(t, "correct --s3-endpoints, --s3-bucket and --s3-prefix", "compactor", seeds, "--s3-prefix=other/")
	requireFailure(t, "correct --s3-endpoints, --s3-bucket and --s3-prefix", "backup", "create", seeds, "--s3-prefix=other/")
	requireFailure(t, "--s3-endpoints is reordered", "compactor", seeds, "--s3-endpoints="+c.ObjectStoreEndpoints[1]+","+c.ObjectStoreEndpoints[0])
	requireFailure(t, "bucket=other does not exist", "compactor", seeds, "--s3-bucket=other")
	secondCluster := []string{"log", "--name=log-0", "--listen=" + spareAddress, "--initial-cluster=log-0=" + spareAddress}
	requireFailure(t, "a new cluster needs its own --s3-bucket or --s3-prefix", secondCluster...)
	deniedStore := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
	}))
	defer deniedStore.Close()
	requireFailure(t, "need the permission s3:ListBucket", append(secondCluster, "--s3-endpoints="+deniedStore.URL)...)
	t.Run("secret", func(t *testing.T) {
		t.Setenv("LOGVEC_S3_SECRET_KEY", "wrong")
		requireFailure(t, "the secret key or the session token is wrong", "compactor", seeds)
	})

	// A restore beside its source, with the source's credentials and node name.
	requireCommand(t, "backup", "create", seeds)
	requireCommand(t, "restore", "--backup=latest", "--from-s3-endpoints="+os.Getenv("LOGVEC_S3_ENDPOINTS"), "--s3-prefix=restored/")
	restored := slices.Concat(secondCluster, []string{"--s3-prefix=restored/", "--shards=3", "--wal-bytes=32MiB"})
	requireFailure(t, "is not that of cluster_id=", append(restored, seeds)...)
	startProcess(t, append([]string{binaryPath}, restored...)...)
	requireFailure(t, "but --data-dir or --seeds belong to cluster_id=", "compactor", "--seeds="+spareAddress)
	requireFailure(t, "but --data-dir or --seeds belong to cluster_id=", "compactor", seeds, "--s3-prefix=restored/")

	metricsAddress := fmt.Sprint("127.0.0.1:", sparePort+1)
	compactor := startProcess(t, binaryPath, "compactor", seeds, "--credentials-dir="+otherCredentials, "--metrics-listen="+metricsAddress)
	nodetest.WaitUntil(t, "the compactor reports its credentials", func() bool { return strings.Contains(compactor.readOutput(), "--credentials-dir differs") })
	if status := getStatus(t, http.DefaultClient, "http://"+metricsAddress+"/readyz"); status != http.StatusServiceUnavailable {
		t.Fatalf("readiness status = %d with the wrong credentials", status)
	}
}

func TestIdentitySurvivesNewCertificates(t *testing.T) {
	flags := []string{"--query-nodes=1", "--compactors=1", "--wal-bytes=32MiB"}
	c := startCluster(t, flags...)
	path := c.getAPI(0).GetOrCreateCollection(t, "memories")
	c.supervisor.stopProcess(syscall.SIGTERM)
	requireNoError(t, os.RemoveAll(c.CredentialsDirectory))
	requireNoError(t, os.RemoveAll(c.getNode("log-0").DataDirectory))
	c.port = findFreePorts(t)
	c.startSupervisor(flags...)
	if reopenedPath := c.getAPI(0).GetOrCreateCollection(t, "memories"); reopenedPath != path {
		t.Fatalf("collection path = %s, expected %s", reopenedPath, path)
	}
}

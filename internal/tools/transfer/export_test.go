package transfer

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// testCluster splits collections early, and deletes an unreferenced object at once.
type testCluster struct {
	*nodetest.Cluster
	t       *testing.T
	backups backup.Cluster
}

func startCluster(t *testing.T) *testCluster { return startClusterWithPartitionRows(t, 500) }

func startClusterWithPartitionRows(t *testing.T, partitionRows int, logEdits ...func(*node.LogConfig)) *testCluster {
	cluster := nodetest.Start(t, nodetest.Options{ConfigureLog: func(config *node.LogConfig) {
		config.Policy = shard.Config{FlushAge: time.Second, DeletionDelay: shard.NoDelay, PartitionRows: partitionRows, LargeBytes: 16 << 10}
		for _, edit := range logEdits {
			edit(config)
		}
	}})
	log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: cluster.GetSeeds(), Network: cluster.Network.GetHost("operator")})
	requireNoError(t, err)
	t.Cleanup(log.Close)
	return &testCluster{Cluster: cluster, t: t, backups: backup.Cluster{Log: log, Network: cluster.Network.GetHost("operator"), Store: cluster.Store}}
}

func (c *testCluster) openCollection(name, space string) *Client {
	client := &Client{HTTPClient: c.HTTPClient, Endpoints: c.Endpoints, Key: nodetest.AdminKey, Tenant: tenant.DefaultName, Database: catalog.DefaultDatabaseName}
	requireNoError(c.t, client.OpenCollection(c.t.Context(), name, Settings{Space: space}))
	return client
}

// delayedFetcher reads only after a delay, in which compaction replaces the segments.
type delayedFetcher struct {
	table.Fetcher
	delay time.Duration
}

func (f delayedFetcher) ReadRange(ctx context.Context, object collection.ObjectID, position, length int64, verify func([]byte) error) ([]byte, error) {
	time.Sleep(f.delay)
	return f.Fetcher.ReadRange(ctx, object, position, length, verify)
}

func (c *testCluster) exportCollection(client *Client, format Format, fetchDelay time.Duration) ([]byte, *Snapshot) {
	c.t.Helper()
	var output bytes.Buffer
	snapshot := c.exportCollectionTo(&output, client, format, fetchDelay)
	return output.Bytes(), snapshot
}

func (c *testCluster) exportCollectionTo(output io.Writer, client *Client, format Format, fetchDelay time.Duration) *Snapshot {
	c.t.Helper()
	cache, err := blobcache.Open(blobcache.Config{Store: c.Store})
	requireNoError(c.t, err)
	defer func() { _ = cache.Close() }()
	reference := collection.Reference{Tenant: client.Tenant, Database: client.Database, ID: collection.ID(uuid.MustParse(client.collection.ID))}
	snapshot, err := OpenSnapshot(c.t.Context(), c.backups, delayedFetcher{table.CacheFetcher{Cache: cache}, fetchDelay}, reference, time.Hour)
	requireNoError(c.t, err)
	defer snapshot.Close()
	requireNoError(c.t, snapshot.Export(c.t.Context(), output, format, nil))
	return snapshot
}

func TestRoundTripKeepsBitsTypesAndOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, random := startCluster(t), rand.New(rand.NewPCG(2, 2))
		original := []byte(`{"id":"edge\n\u0000","embedding":[-0.0,1e-45,3.4028235e+38],"document":"","uri":"","metadata":` +
			`{"a":1,"b":1.0,"c":"1","d":true,"e":[1.0,2.0],"f":[9223372036854775807],"g":-0.0}}` + "\n")
		for _, index := range random.Perm(3000) {
			vector := make([]float32, 3)
			for element := range vector {
				vector[element] = math.Float32frombits(random.Uint32() &^ (1 << 30))
			}
			original = payload.AppendLine(original, &record.Record{ID: fmt.Append(nil, index), Vector: vector})
		}
		client := cluster.openCollection("original", "cosine")
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, original, client, ImportOptions{BatchSize: 700}))
		time.Sleep(3 * time.Second)
		data, snapshot := cluster.exportCollection(client, FormatParquet, 0)
		source, err := OpenParquet(bytes.NewReader(data), int64(len(data)), &ImportOptions{Fields: payload.DefaultLineFields})
		requireNoError(t, err)
		if source.Space != "cosine" || len(snapshot.partitions) < 2 {
			t.Fatalf("space=%q, partition_count=%d", source.Space, len(snapshot.partitions))
		}
		copied := cluster.openCollection("copied", source.Space)
		requireNoError(t, importBytes(t.Context(), FormatParquet, data, copied, ImportOptions{}))
		lines, _ := cluster.exportCollection(copied, FormatJSONLines, 0)
		if !bytes.Equal(lines, bytes.ReplaceAll(original, []byte("}\n"), []byte(`,"logvec.space":"cosine"}`+"\n"))) {
			t.Fatalf("the export differs from the original; it starts with %.400s", lines)
		}
		emptyLines, _ := cluster.exportCollection(cluster.openCollection("empty-cosine", "cosine"), FormatJSONLines, 0)
		for text, expected := range map[string][]byte{"\n" + string(lines): original, string(emptyLines): nil} {
			var recorder lineRecorder
			source := OpenJSONLines(strings.NewReader(text), -1)
			_, err := Import(t.Context(), source, &recorder, &ImportOptions{Fields: payload.DefaultLineFields, OtherFields: RejectOtherFields})
			if err != nil || source.Space != "cosine" || !bytes.Equal(recorder.lines, expected) {
				t.Fatalf("text=%.100s: space=%q error=%v records=%.100s", text, source.Space, err, recorder.lines)
			}
		}
		if err := copied.OpenCollection(t.Context(), "copied", Settings{Space: "ip"}); err == nil || !strings.Contains(err.Error(), "space=cosine") {
			t.Fatalf("opening with another space returned %v", err)
		}
		for _, format := range []Format{FormatJSONLines, FormatParquet} {
			empty := cluster.openCollection("empty", "")
			data, _ := cluster.exportCollection(empty, format, 0)
			requireNoError(t, importBytes(t.Context(), format, data, empty, ImportOptions{}))
		}
	})
}

// Each write sets all records, in every partition, to one version, so a snapshot has exactly one.
func TestExportIsOneSnapshotUnderWritesMergesAndDeletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 2000
		cluster := startCluster(t)
		client := cluster.openCollection("notes", "")
		writeVersion := func(ctx context.Context, version int) error {
			var builder payload.WriteBuilder
			for index := range recordCount {
				builder.AddRecord(&record.Record{ID: fmt.Append(nil, index), Vector: []float32{float32(version)}})
			}
			return client.UpsertRecords(ctx, builder.FinishBody())
		}
		requireNoError(t, writeVersion(t.Context(), 1))
		var writer sync.WaitGroup
		ctx, stopWriter := context.WithCancel(t.Context())
		defer writer.Wait()
		defer stopWriter()
		writer.Go(func() {
			for version := 2; writeVersion(ctx, version) == nil; version++ {
				time.Sleep(700 * time.Millisecond)
			}
		})
		for round := range 3 {
			time.Sleep(3 * time.Second)
			if round == 2 {
				writer.Go(func() {
					time.Sleep(time.Second)
					cluster.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/notes")
				})
			}
			actual, snapshot := cluster.exportCollection(client, FormatJSONLines, 8*time.Second)
			var expected []byte
			for index := range recordCount {
				expected = payload.AppendLine(expected, &record.Record{ID: fmt.Append(nil, index), Vector: []float32{float32(snapshot.Offset / recordCount)}})
			}
			if !bytes.Equal(actual, expected) || len(snapshot.partitions) < 2 {
				t.Fatalf("the export of %d partitions at offset=%d is not one version: %.200s", len(snapshot.partitions), snapshot.Offset, actual)
			}
		}
		nodetest.WaitUntil(t, "the objects of the exports are deleted", func() bool {
			objects, err := cluster.Store.ListObjects(t.Context(), collection.SegmentKeyPrefix, "", 1)
			return err == nil && len(objects) == 0
		})
	})
}

// Statistics would repeat the document in a page header, whose size pyarrow limits.
func TestParquetExportHasNoStatisticsOfDocuments(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, document := startCluster(t), bytes.Repeat([]byte("x"), 1<<20)
		client := cluster.openCollection("notes", "")
		line := payload.AppendLine(nil, &record.Record{ID: []byte("a"), Vector: []float32{1}, Document: document})
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, line, client, ImportOptions{}))
		if data, _ := cluster.exportCollection(client, FormatParquet, 0); len(data) > len(document) {
			t.Fatalf("file_bytes=%d for one compressible document of %d bytes", len(data), len(document))
		}
	})
}

func TestExportOfMergedRecordIsImported(t *testing.T) {
	for keyCount, valueBytes := range map[int]int{5000: 1, 18: 1_000_000} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t)
			client := cluster.openCollection("notes", "")
			for part := range 2 {
				metadata := nodetest.Object{}
				for index := range keyCount / 2 {
					metadata[fmt.Sprint(index, "-", part)] = strings.Repeat("x", valueBytes)
				}
				cluster.GetAPI(0).RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath+"/"+client.collection.ID+"/upsert",
					nodetest.Object{"ids": []string{"a"}, "embeddings": [][]int{{1}}, "documents": []string{"text"}, "metadatas": []nodetest.Object{metadata}}, nil)
			}
			expected, _ := cluster.exportCollection(client, FormatJSONLines, 0)
			copied := cluster.openCollection("copied", "")
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, expected, copied, ImportOptions{}))
			// Compaction finds the oversized record, and the gateway then checks each upsert.
			time.Sleep(time.Minute)
			requireNoError(t, importBytes(t.Context(), FormatJSONLines, expected, copied, ImportOptions{}))
			if actual, _ := cluster.exportCollection(copied, FormatJSONLines, 0); !bytes.Equal(actual, expected) {
				t.Errorf("key_count=%d: the copy has %d bytes, expected %d equal ones", keyCount, len(actual), len(expected))
			}
		})
	}
}

// delayedLog and delayedStore delay each read of records by one second.
type delayedLog struct{ statemachine.Client }

func (l delayedLog) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	time.Sleep(time.Second)
	return l.Client.ReadBulk(ctx, address, body)
}

type delayedStore struct{ objectstore.Store }

func (s delayedStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	time.Sleep(time.Second)
	return s.Store.ReadRange(ctx, key, position, destination)
}

func TestDeletionDoesNotAffectExportOfLongTail(t *testing.T) {
	defer func(original int) { tailPageBytes = original }(tailPageBytes)
	tailPageBytes = 1
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.ShutDownNode("compactor-0")
		cluster.backups.Log, cluster.backups.Store = delayedLog{cluster.backups.Log}, delayedStore{cluster.Store}
		var expected []byte
		for index := range 5 {
			expected = payload.AppendLine(expected, &record.Record{ID: fmt.Append(nil, index), Vector: []float32{1}})
		}
		client := cluster.openCollection("notes", "")
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, expected, client, ImportOptions{BatchSize: 1}))
		deletion := time.AfterFunc(1800*time.Millisecond, func() {
			cluster.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/notes")
		})
		if actual, _ := cluster.exportCollection(client, FormatJSONLines, 0); deletion.Stop() || !bytes.Equal(actual, expected) {
			t.Fatalf("the export ended before the deletion, or has other records:\n%s", actual)
		}
		nodetest.WaitUntil(t, "the checkpoint of the export is deleted", func() bool {
			objects, err := cluster.Store.ListObjects(t.Context(), "backups/", "", 1)
			return err == nil && len(objects) == 0
		})
	})
}

func TestExportOfLongTailNeedsNoCheckpoint(t *testing.T) {
	defer func(original int) { tailPageBytes = original }(tailPageBytes)
	tailPageBytes = 1
	synctest.Test(t, func(t *testing.T) {
		cluster := startClusterWithPartitionRows(t, 500, func(config *node.LogConfig) { config.Store = fullStore{config.Store} })
		cluster.ShutDownNode("compactor-0")
		client, lines := cluster.openCollection("notes", ""), `{"id":"a","embedding":[1]}`+"\n"+`{"id":"b","embedding":[1]}`
		requireNoError(t, importBytes(t.Context(), FormatJSONLines, []byte(lines), client, ImportOptions{BatchSize: 1}))
		if _, snapshot := cluster.exportCollection(client, FormatJSONLines, 0); snapshot.RowCount != 2 {
			t.Fatalf("row_count=%d, expected 2", snapshot.RowCount)
		}
	})
}

// fullStore refuses the upload of a checkpoint.
type fullStore struct{ objectstore.Store }

func (s fullStore) PutObject(ctx context.Context, key string, data []byte) error {
	if strings.HasPrefix(key, "backups/") {
		return fmt.Errorf("no space for key=%s", key)
	}
	return s.Store.PutObject(ctx, key, data)
}

// corruptingStore changes one bit of the first response that has at least 1 MiB.
type corruptingStore struct {
	objectstore.Store
	hasCorrupted atomic.Bool
}

func (s *corruptingStore) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	err := s.Store.ReadRange(ctx, key, position, destination)
	if len(destination) >= 1<<20 && !s.hasCorrupted.Swap(true) {
		destination[len(destination)/2] ^= 1
	}
	return err
}

func TestOpenSnapshotNeedsAndHoldsNoObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, random := startClusterWithPartitionRows(t, 5000), rand.New(rand.NewPCG(3, 3))
		client := cluster.openCollection("notes", "")
		// The segment is too large to be read whole when it is opened.
		var builder payload.WriteBuilder
		for index := range 2000 {
			document := make([]byte, 4096)
			for position := range document {
				document[position] = 'a' + byte(random.IntN(26))
			}
			builder.AddRecord(&record.Record{ID: fmt.Append(nil, index), Vector: []float32{1}, Document: document})
		}
		requireNoError(t, client.UpsertRecords(t.Context(), builder.FinishBody()))
		time.Sleep(10 * time.Second)
		cache, err := blobcache.Open(blobcache.Config{Store: &corruptingStore{Store: cluster.Store}})
		requireNoError(t, err)
		defer func() { _ = cache.Close() }()
		reference := collection.Reference{Tenant: client.Tenant, Database: client.Database, ID: collection.ID(uuid.MustParse(client.collection.ID))}
		snapshot, err := OpenSnapshot(t.Context(), cluster.backups, table.CacheFetcher{Cache: cache}, reference, time.Hour)
		requireNoError(t, err)
		defer snapshot.Close()
		cluster.GetAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/notes")
		time.Sleep(time.Minute)
		if objects, err := cluster.Store.ListObjects(t.Context(), collection.SegmentKeyPrefix, "", 1); err != nil || len(objects) > 0 {
			t.Errorf("objects = %v, expected none; error = %v", objects, err)
		}
		requireNoError(t, snapshot.Export(t.Context(), new(bytes.Buffer), FormatParquet, nil))
	})
}

package e2e

import (
	"archive/tar"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/fixturetest"
	"github.com/nerola/logvec/internal/platform/version"
)

var (
	fixtureName   = flag.String("write-fixture", "", "write testdata/NAME.tar.zst")
	fixtureBinary = flag.String("fixture-binary", "", "logvec binary that writes the fixture (default: the current source)")
)

const (
	fixtureSuffix   = ".tar.zst"
	maxFixtureBytes = 3 << 20
	// expectationFile is in the archive beside the data directory's own files.
	expectationFile    = "expected.json"
	fixtureTenant      = "/tenants/fixture-tenant"
	fixtureCollections = fixtureTenant + "/databases/main/collections"
)

// columns is the body of a write, and the response to a get.
type columns struct {
	IDs        []string          `json:"ids"`
	Embeddings [][]float32       `json:"embeddings"`
	Documents  []string          `json:"documents"`
	Metadatas  []json.RawMessage `json:"metadatas"`
}

// expectation is computed from the generator's requests, not read from its cluster.
type expectation struct {
	TenantKey string
	// Live and Backup hold the records of each collection, by name.
	Live, Backup map[string]*columns
	// Lifecycle is empty before v4.
	Lifecycle lifecycleExpectation
	// Validation is empty before v5.
	Validation validationExpectation
}

func TestFixturesOfEarlierReleasesOpen(t *testing.T) {
	if *fixtureName != "" {
		writeFixture(t, filepath.Join("testdata", *fixtureName+fixtureSuffix))
		time.Sleep(pendingExpiryDelay)
	}
	paths, _ := filepath.Glob(filepath.Join("testdata", "*"+fixtureSuffix))
	if len(paths) == 0 {
		t.Fatal("there is no fixture")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			directory, expected := extractFixture(t, path)
			restoredDirectory := t.TempDir()
			requireCommand(t, "restore", "--from-data-dir", directory, "--backup", "1", "--data-dir", restoredDirectory)
			for dataDirectory, collections := range map[string]map[string]*columns{directory: expected.Live, restoredDirectory: expected.Backup} {
				c := &cluster{t: t, dataDirectory: dataDirectory, port: findFreePorts(t)}
				c.startSupervisor("--compactors=0", "--wal-bytes=32MiB")
				requireFinalizedVersion(t, dataDirectory)
				requireCommand(t, "verify", "--data-dir", dataDirectory)
				requireCollections(t, newAPI(c.Endpoints[0], expected.TenantKey), collections)
				expected.Lifecycle.requireStages(t, c.getAPI(0), dataDirectory == restoredDirectory)
				expected.Validation.requireState(t, c.getAPI(0), dataDirectory == restoredDirectory)
				// The current compactor reads the old segments too.
				c.supervisor.stopProcess(syscall.SIGTERM)
				c.startSupervisor("--flush-age=100ms", "--wal-bytes=32MiB")
				api := newAPI(c.Endpoints[0], expected.TenantKey)
				for name := range collections {
					waitUntilIndexed(t, api, getFixturePath(t, api, name))
				}
				requireCollections(t, newAPI(c.Endpoints[1], expected.TenantKey), collections)
				if dataDirectory == restoredDirectory {
					api.Key = c.AdminKey
					api.DeletePermanently(t, fixtureTenant)
					output := requireCommand(t, "restore", "--from-data-dir", directory, "--backup=1", "--data-dir", dataDirectory,
						"--tenant=fixture-tenant", "--to-tenant=fixture-tenant")
					if requireCollections(t, api, collections); !strings.Contains(output, "deletes after") {
						t.Errorf("the output does not mention later deletes: %s", output)
					}
				}
				c.supervisor.stopProcess(syscall.SIGTERM)
			}
		})
	}
}

// The backup of v3 has cluster version 0, which knows no suspension, and the disks of both precede the list of revocations.
func TestSuspensionOutlastsARestoreAndARollbackToAnEarlierRelease(t *testing.T) {
	for _, name := range []string{"v3", "v4"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join("testdata", name+fixtureSuffix)
			directory, expected := extractFixture(t, path)
			c := &cluster{t: t, dataDirectory: directory, port: findFreePorts(t)}
			c.startSupervisor("--compactors=0", "--wal-bytes=32MiB")
			c.getAPI(0).RequireSuccess(t, http.MethodPost, fixtureTenant+"/suspend", nodetest.Object{}, nil)
			c.supervisor.stopProcess(syscall.SIGTERM)

			restored := &cluster{t: t, dataDirectory: t.TempDir(), port: findFreePorts(t)}
			requireCommand(t, "restore", "--from-data-dir", directory, "--backup", "1", "--data-dir", restored.dataDirectory)
			restored.startSupervisor("--compactors=0", "--wal-bytes=32MiB")
			expectedStatus := map[string]int{"v3": http.StatusUnauthorized, "v4": http.StatusForbidden}[name]
			requireKeyStatus(t, restored.Endpoints[0], expected.TenantKey, expectedStatus)
			restored.supervisor.stopProcess(syscall.SIGTERM)

			earlierDirectory, _ := extractFixture(t, path)
			for _, logName := range []string{"log-0", "log-1", "log-2"} {
				disk := filepath.Join(directory, logName)
				requireNoError(t, errors.Join(os.RemoveAll(disk), os.Rename(filepath.Join(earlierDirectory, logName), disk)))
			}
			requireCommand(t, "cluster", "accept-loss", "--offline", "--data-dir", directory)
			c.startSupervisor("--compactors=0", "--wal-bytes=32MiB")
			requireKeyStatus(t, c.Endpoints[0], expected.TenantKey, http.StatusForbidden)
			requireFinalizedVersion(t, directory)
			c.getAPI(0).RequireSuccess(t, http.MethodPost, fixtureTenant+"/resume", nodetest.Object{}, nil)
			requireCollections(t, newAPI(c.Endpoints[0], expected.TenantKey), expected.Live)
		})
	}
}

func extractFixture(t *testing.T, path string) (directory string, expected expectation) {
	directory = t.TempDir()
	fixturetest.ExtractArchive(t, path, directory)
	removeClockSettings(t, directory)
	data, err := os.ReadFile(filepath.Join(directory, expectationFile))
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &expected)))
	return directory, expected
}

// removeClockSettings makes the test independent of the machine. The settings name the boot that wrote the fixture,
// and after another boot without NTP, a local cluster expires records 10 minutes late (docs/guide/expiry.md).
func removeClockSettings(t *testing.T, dataDirectory string) {
	paths, err := filepath.Glob(filepath.Join(dataDirectory, "log-*", "clock"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
}

func requireFinalizedVersion(t *testing.T, dataDirectory string) {
	t.Helper()
	var status membership.Status
	output := requireCommand(t, "cluster", "status", "--json", "--data-dir", dataDirectory)
	requireNoError(t, json.Unmarshal([]byte(output), &status))
	if status.Version != version.Binary {
		t.Fatalf("%s Expected version %d.", status.DescribeVersion(), version.Binary)
	}
}

func getFixturePath(t *testing.T, api nodetest.API, name string) string {
	var found struct{ ID string }
	api.RequireSuccess(t, http.MethodPost, fixtureCollections, nodetest.Object{"name": name, "get_or_create": true, "metadata": nodetest.Object{"label": name}}, &found)
	return fixtureCollections + "/" + found.ID
}

func waitUntilIndexed(t *testing.T, api nodetest.API, path string) {
	nodetest.WaitUntil(t, path+" is indexed", func() bool {
		var status struct {
			Count int `json:"num_unindexed_ops"`
		}
		api.RequireSuccess(t, http.MethodGet, path+"/indexing_status", nil, &status)
		return status.Count == 0
	})
}

// requireCollections compares every record, and searches through the vector codes and the postings.
func requireCollections(t *testing.T, api nodetest.API, collections map[string]*columns) {
	t.Helper()
	var listed []struct {
		ID, Name string
		Metadata struct{ Label string }
	}
	if api.RequireSuccess(t, http.MethodGet, fixtureCollections, nil, &listed); len(listed) != len(collections) {
		t.Fatalf("collections = %v, expected %d", listed, len(collections))
	}
	for _, entry := range listed {
		path, expected := fixtureCollections+"/"+entry.ID, collections[entry.Name]
		var actual columns
		api.RequireSuccess(t, http.MethodPost, path+"/get", nodetest.Object{"include": []string{"embeddings", "documents", "metadatas"}}, &actual)
		if entry.Metadata.Label != entry.Name || !reflect.DeepEqual(&actual, expected) {
			t.Fatalf("collection=%+v differs from the expected one; it has %d records", entry, len(actual.IDs))
		}
		for index := 0; index < len(actual.IDs); index += 97 {
			var metadata struct{ Group int }
			requireNoError(t, json.Unmarshal(actual.Metadatas[index], &metadata))
			for _, filter := range []any{nil, nodetest.Object{"group": metadata.Group}} {
				var result struct{ IDs [][]string }
				request := nodetest.Object{"query_embeddings": actual.Embeddings[index : index+1], "n_results": 1, "where": filter}
				if api.RequireSuccess(t, http.MethodPost, path+"/query", request, &result); !slices.Equal(result.IDs[0], actual.IDs[index:index+1]) {
					t.Fatalf("collection=%s filter=%v: nearest IDs = %v, expected %s", entry.Name, filter, result.IDs, actual.IDs[index])
				}
			}
		}
	}
}

// fixtureWriter sends writes to a cluster and applies them to a model.
type fixtureWriter struct {
	t      *testing.T
	api    nodetest.API
	random *rand.Rand
	model  map[string]*columns
}

func (w *fixtureWriter) upsertRecords(name string, start, end int, version string) {
	if w.model[name] == nil {
		w.model[name] = &columns{}
	}
	var request columns
	for number := start; number < end; number++ {
		vector := make([]float32, 32)
		for element := range vector {
			vector[element] = float32(w.random.IntN(4)) - 1.5
		}
		metadata := fmt.Appendf(nil, `{"group":%d,"is_even":%t,"tags":["a",%q],"weight":%d.5}`, number%10, number%2 == 0, version, number%7)
		for _, target := range []*columns{&request, w.model[name]} {
			index := slices.Index(target.IDs, fmt.Sprint("record-", number))
			if index < 0 {
				index, target.IDs = len(target.IDs), append(target.IDs, fmt.Sprint("record-", number))
				target.Embeddings, target.Documents, target.Metadatas = append(target.Embeddings, nil), append(target.Documents, ""), append(target.Metadatas, nil)
			}
			target.Embeddings[index], target.Documents[index], target.Metadatas[index] = vector, "café "+version, metadata
		}
	}
	w.api.RequireSuccess(w.t, http.MethodPost, getFixturePath(w.t, w.api, name)+"/upsert", request, nil)
}

// deleteRecords deletes one record by ID, and one group by filter.
func (w *fixtureWriter) deleteRecords(name, id string, group int) {
	path, stored := getFixturePath(w.t, w.api, name), w.model[name]
	w.api.RequireSuccess(w.t, http.MethodPost, path+"/delete", nodetest.Object{"ids": []string{id}}, nil)
	w.api.RequireSuccess(w.t, http.MethodPost, path+"/delete", nodetest.Object{"where": nodetest.Object{"group": group}}, nil)
	var kept columns
	for index := range stored.IDs {
		if stored.IDs[index] != id && !bytes.HasPrefix(stored.Metadatas[index], fmt.Appendf(nil, `{"group":%d,`, group)) {
			kept.IDs, kept.Embeddings = append(kept.IDs, stored.IDs[index]), append(kept.Embeddings, stored.Embeddings[index])
			kept.Documents, kept.Metadatas = append(kept.Documents, stored.Documents[index]), append(kept.Metadatas, stored.Metadatas[index])
		}
	}
	w.model[name] = &kept
}

// writeFixture leaves records in indexed segments of two partitions, in delta segments, in checkpointed
// tails and in entries that only the WAL has, with a backup from before the last writes. Slots move after the last flush.
func writeFixture(t *testing.T, path string) {
	defer func(original string) { binaryPath = original }(binaryPath)
	binaryPath = cmp.Or(*fixtureBinary, binaryPath)
	const flushAge = time.Second
	flags := []string{"--wal-bytes=32MiB", "--deletion-delay=0s", "--partition-rows=6000", "--large-collection-bytes=512KiB", fmt.Sprint("--flush-age=", flushAge)}
	c := startCluster(t, flags...)
	var key struct{ Key string }
	c.getAPI(0).RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": "fixture-tenant"}, nil)
	c.getAPI(0).RequireSuccess(t, http.MethodPost, fixtureTenant+"/databases", nodetest.Object{"name": "main"}, nil)
	c.getAPI(0).RequireSuccess(t, http.MethodPost, fixtureTenant+"/keys", nodetest.Object{}, &key)
	w := &fixtureWriter{t: t, api: newAPI(c.Endpoints[0], key.Key), random: rand.New(rand.NewPCG(1, 1)), model: map[string]*columns{}}
	names := []string{"large", "small", "deleted"}
	for index, recordCount := range []int{10_000, 100, 100} {
		w.upsertRecords(names[index], 0, recordCount, "indexed")
	}
	time.Sleep(2 * flushAge)
	for _, name := range names {
		w.deleteRecords(name, "record-1", 0)
	}
	for _, name := range names {
		waitUntilIndexed(t, w.api, getFixturePath(t, w.api, name))
	}
	for _, name := range names {
		w.upsertRecords(name, 90, 110, "delta")
		w.deleteRecords(name, "record-2", 3)
	}
	var lifecycle lifecycleExpectation
	lifecycle.writeStage(t, c.getAPI(0), "flushed")
	var validation validationExpectation
	validation.writeTextIndex(t, c.getAPI(0))
	time.Sleep(2 * flushAge)
	c.supervisor.stopProcess(syscall.SIGTERM)
	c.startSupervisor(append(flags, "--compactors=0", "--no-restart")...)
	lifecycle.writeStage(t, c.getAPI(0), "moved")
	requireCommand(t, "cluster", "reshard", "--shards=7", "--data-dir", c.dataDirectory)
	for _, name := range append(names, "unflushed") {
		w.upsertRecords(name, 105, 120, "tail")
	}
	requireCommand(t, "backup", "create", "--data-dir", c.dataDirectory, "--retention=876000h")
	expected := expectation{TenantKey: key.Key, Live: w.model}
	data, err := json.Marshal(w.model)
	requireNoError(t, errors.Join(err, json.Unmarshal(data, &expected.Backup)))
	w.api.RequireSuccess(t, http.MethodDelete, fixtureCollections+"/deleted", nil, nil)
	delete(w.model, "deleted")
	for name := range w.model {
		w.upsertRecords(name, 115, 130, "replayed")
		w.deleteRecords(name, "record-106", 4)
	}
	lifecycle.writeStage(t, c.getAPI(0), "replayed")
	validation.writeLogEntries(t, c.getAPI(0))
	expected.Lifecycle, expected.Validation = lifecycle, validation
	for _, node := range slices.Backward(c.Nodes) {
		c.killNode(node.Name)
	}
	c.supervisor.stopProcess(syscall.SIGTERM)

	for _, name := range []string{"credentials", "logs", "lock", "compactor-0", "compactor-1"} {
		requireNoError(t, os.RemoveAll(filepath.Join(c.dataDirectory, name)))
	}
	// A query node keeps its receipts and its identity, but not the directories of its cache.
	queryPaths, _ := filepath.Glob(filepath.Join(c.dataDirectory, "query-*", "*"))
	for _, queryPath := range queryPaths {
		if info, err := os.Stat(queryPath); err == nil && info.IsDir() {
			requireNoError(t, os.RemoveAll(queryPath))
		}
	}
	data, err = json.Marshal(expected)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(c.dataDirectory, expectationFile), data, 0o600)))
	var archive bytes.Buffer
	compressor, err := zstd.NewWriter(&archive, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(64<<20))
	requireNoError(t, err)
	files := tar.NewWriter(compressor)
	requireNoError(t, errors.Join(files.AddFS(os.DirFS(c.dataDirectory)), files.Close(), compressor.Close()))
	if archive.Len() > maxFixtureBytes {
		t.Fatalf("the fixture has %d bytes, expected at most %d", archive.Len(), maxFixtureBytes)
	}
	requireNoError(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, archive.Bytes(), 0o644)))
}

package differential

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/shard"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first random seed")
	seedCount = flag.Uint64("seed-count", 3, "number of seeds; three give each collection shape every distance function")
	stepCount = flag.Int("step-count", 200, "requests per collection and seed")
)

const (
	// meanStepDelay is virtual time. It spreads a collection's steps over several flushes, merges and splits.
	meanStepDelay = 50 * time.Millisecond
	minRecall     = 0.9
)

// shapes covers packed, indexed and partitioned collections under the policy of startCluster.
var shapes = []shape{{idCount: 10, dimension: 3}, {idCount: 60, dimension: 1}, {idCount: 300, dimension: 70}, {idCount: 3000, dimension: 16}}

func startCluster(t *testing.T) *nodetest.Cluster {
	return nodetest.Start(t, nodetest.Options{QueryNodeCount: 3, ConfigureLog: func(config *node.LogConfig) {
		config.WALBytes = 256 << 20
		config.Policy = shard.Config{FlushAge: 500 * time.Millisecond, DeletionDelay: shard.NoDelay, PartitionRows: 800, LargeBytes: 64 << 10}
	}})
}

func TestAnswersMatchTheModel(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t)
				var drivers sync.WaitGroup
				defer drivers.Wait()
				for index := range shapes {
					writer, reader := createDrivers(t, cluster, seed, index)
					drivers.Go(func() { runSteps(t, reader, *stepCount/4, 4*meanStepDelay, reader.checkConcurrentRead) })
					drivers.Go(func() {
						runSteps(t, writer, *stepCount, meanStepDelay, writer.runStep)
						if writer.resultCount == 0 || float64(writer.hitCount) < minRecall*float64(writer.resultCount) {
							t.Errorf("%+v: hit_count=%d of result_count=%d, expected a recall of at least %v", writer.shape, writer.hitCount, writer.resultCount, minRecall)
						}
					})
				}
			})
		})
	}
}

// createDrivers creates the collection of shapes[shapeIndex].
func createDrivers(t *testing.T, cluster *nodetest.Cluster, seed uint64, shapeIndex int) (writer, reader *driver) {
	spaces := []string{"l2", "cosine", "ip"}
	space := spaces[(seed+uint64(shapeIndex))%uint64(len(spaces))]
	var created struct{ ID string }
	cluster.GetAPI(0).RequireSuccess(t, http.MethodPost, nodetest.DefaultCollectionsPath,
		object{"name": fmt.Sprint("collection-", shapeIndex), "metadata": object{"hnsw:space": space}}, &created)
	createDriver := func(stream int) *driver {
		return &driver{
			generator: newGenerator(rand.New(rand.NewPCG(seed, uint64(stream))), shapes[shapeIndex]), model: model{rowsByID: map[string]*row{}},
			cluster: cluster, path: nodetest.DefaultCollectionsPath + "/" + created.ID, space: space,
		}
	}
	return createDriver(2 * shapeIndex), createDriver(2*shapeIndex + 1)
}

// runSteps stops at the first failure, after which the model may differ from the collection.
func runSteps(t *testing.T, d *driver, count int, meanDelay time.Duration, runStep func(context.Context) error) {
	for step := range count {
		if err := runStep(t.Context()); err != nil {
			request, _ := json.Marshal(d.lastRequest)
			t.Errorf("%+v space=%s step=%d: %.1000v\nrequest=%.2000s", d.shape, d.space, step, err, request)
			return
		}
		time.Sleep(time.Duration(d.random.ExpFloat64() * float64(meanDelay)))
	}
}

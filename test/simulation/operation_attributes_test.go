package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/nerola/logvec/internal/node/nodetest"
)

var _ = registerOperation(operation{
	name: "attributes", percent: 30, effects: []string{"changed attribute"},
	start: func(c *cluster, random *rand.Rand) workload {
		client := &attributeClient{cluster: c, random: random}
		return workload{sendRequests: func(ctx context.Context) { repeatStep(ctx, random, 3*c.ThinkTime, client.runRandomStep) }}
	},
})

// attributeClient creates collections, and gives them a TTL and a dimension later. It has no model: compareAttributes
// accepts any outcome on which the shards agree.
type attributeClient struct {
	cluster       *cluster
	random        *rand.Rand
	creationCount int
	// path is that of the latest collection, which a recovery may have lost.
	path string
}

func (a *attributeClient) runRandomStep() (err error) {
	api, ctx := a.cluster.getAPI(a.random), context.Background()
	switch draw := a.random.IntN(3); {
	case draw == 0 || a.path == "":
		a.creationCount++
		var created struct{ ID string }
		body := jsonObject{"name": fmt.Sprint("attributes-", a.creationCount), "metadata": jsonObject{"hnsw:space": pickValue(a.random, spaceNames[:]...)}}
		if _, err = api.SendRequest(ctx, http.MethodPost, nodetest.DefaultCollectionsPath, body, &created); err == nil {
			a.path = nodetest.DefaultCollectionsPath + "/" + created.ID
		}
	case draw == 1:
		_, err = api.SendRequest(ctx, http.MethodPut, a.path, jsonObject{"new_metadata": jsonObject{ttlKey: 3600}}, nil)
	default:
		body := jsonObject{"ids": []string{"a"}, "embeddings": [][]int{[]int{1, 2, 3}[:1+a.random.IntN(3)]}}
		_, err = api.SendRequest(ctx, http.MethodPost, a.path+"/upsert", body, nil)
	}
	if err == nil {
		a.cluster.counters.addCount("changed attribute", 1)
	}
	return err
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// resourceKinds are the levels of a collection's path.
var resourceKinds = [...]string{"tenants", "databases", "collections"}

const collectionLevel = len(resourceKinds) - 1

// recyclingClient is a modelClient whose collection, database and tenant are deleted and restored, or whose collection
// is replaced by a fork. None of that may change the model. Each step uses a new name, so a late request has no effect.
type recyclingClient struct {
	modelClient
	names      [len(resourceKinds)]string
	nameCount  int
	deleteTime time.Time
	// pendingSteps are repeated until they succeed, in order.
	pendingSteps []func() error
}

var errEntryExpired = errors.New("the bin entry has expired")

func (c *cluster) createRecyclingClient(random *rand.Rand) *recyclingClient {
	r := &recyclingClient{modelClient: modelClient{cluster: c, random: random, idCount: 60}}
	r.planCreation()
	return r
}

func (r *recyclingClient) generateName() string {
	r.nameCount++
	return fmt.Sprint("recycled-", r.nameCount)
}

// getListPath returns the path that lists the resources of level, or with prefix "deleted_" their bin.
func (r *recyclingClient) getListPath(level int, prefix string) (path string) {
	for index := range level {
		path += "/" + resourceKinds[index] + "/" + r.names[index]
	}
	return path + "/" + prefix + resourceKinds[level]
}

// sendChange also accepts repeatedStatus, which an earlier attempt with an unknown outcome can cause.
func (r *recyclingClient) sendChange(method, path string, body any, isPermanent bool, repeatedStatus int) error {
	api := r.cluster.getAPI(r.random)
	api.SkipsRecycleBin = isPermanent
	status, err := api.SendRequest(context.Background(), method, path, body, nil)
	if status == repeatedStatus {
		return nil
	}
	return err
}

// openResource makes name the client's resource of level, and returns the status of its lookup.
func (r *recyclingClient) openResource(level int, name string) (int, error) {
	var found struct{ ID string }
	path := r.getListPath(level, "") + "/"
	status, err := r.cluster.getAPI(r.random).SendRequest(context.Background(), http.MethodGet, path+name, nil, &found)
	if err == nil {
		r.names[level], r.path = name, path+found.ID
	}
	return status, err
}

// openCollection follows a change of the collection's ID, to which the idempotency keys belong.
func (r *recyclingClient) openCollection() error {
	r.keyedWrites, r.issueTime = nil, ""
	_, err := r.openResource(collectionLevel, r.names[collectionLevel])
	return err
}

func (r *recyclingClient) planCreation() {
	r.rows, r.pendingSteps = nil, nil
	for level := range resourceKinds {
		r.names[level] = r.generateName()
		r.pendingSteps = append(r.pendingSteps, func() error {
			body := jsonObject{"name": r.names[level]}
			return r.sendChange(http.MethodPost, r.getListPath(level, ""), body, false, http.StatusConflict)
		})
	}
	r.pendingSteps = append(r.pendingSteps, r.openCollection)
}

// planRecycling deletes levels, which are ordered from the inside, and restores them from the outside.
func (r *recyclingClient) planRecycling(levels []int) {
	r.deleteTime = time.Now()
	for _, level := range levels {
		// The listing fails until the shard that commits the deletion has the recycle bin.
		r.pendingSteps = append(r.pendingSteps, func() error {
			_, err := r.cluster.listResources(r.getListPath(level, "deleted_"))
			return err
		}, func() error {
			return r.sendChange(http.MethodDelete, r.getListPath(level, "")+"/"+r.names[level], nil, false, http.StatusNotFound)
		})
	}
	for _, level := range slices.Backward(levels) {
		name := r.generateName()
		r.pendingSteps = append(r.pendingSteps, func() error { return r.restoreResource(level, name) })
	}
	r.pendingSteps = append(r.pendingSteps, r.openCollection, r.compareAllRows)
}

func (r *recyclingClient) restoreResource(level int, name string) error {
	binPath := r.getListPath(level, "deleted_")
	entries, err := r.cluster.listResources(binPath)
	index := slices.IndexFunc(entries, func(entry listedResource) bool { return entry.Name == r.names[level] })
	if index >= 0 {
		path := binPath + "/" + entries[index].ID + "/restore"
		err = r.sendChange(http.MethodPost, path, jsonObject{"name": name}, false, http.StatusNotFound)
	}
	if err != nil {
		return err
	}
	status, err := r.openResource(level, name)
	if status == http.StatusNotFound {
		if age := time.Since(r.deleteTime); age < r.cluster.Policy.GetRecycleAge() {
			r.cluster.reportViolation("name=%s has left %s at age=%v", r.names[level], binPath, age)
		}
		return errEntryExpired
	}
	if err == nil {
		r.cluster.counters.addCount("restored "+resourceKinds[level], 1)
	}
	return err
}

func (r *recyclingClient) planFork() {
	sourcePath := r.getListPath(collectionLevel, "") + "/" + r.names[collectionLevel]
	r.names[collectionLevel] = r.generateName()
	r.pendingSteps = append(r.pendingSteps, func() error {
		body := jsonObject{"new_name": r.names[collectionLevel]}
		return r.sendChange(http.MethodPost, r.path+"/fork", body, false, http.StatusConflict)
	}, func() error {
		r.cluster.counters.addCount("purged source of a fork", 1)
		return r.sendChange(http.MethodDelete, sourcePath, nil, true, http.StatusNotFound)
	}, r.openCollection, r.compareAllRows)
}

func (r *recyclingClient) runPendingSteps() error {
	for len(r.pendingSteps) > 0 {
		switch err := r.pendingSteps[0](); {
		case errors.Is(err, errEntryExpired):
			r.planCreation()
		case err != nil:
			return err
		default:
			r.pendingSteps = r.pendingSteps[1:]
		}
	}
	return nil
}

// sendRequests runs until ctx ends. Requests may fail during faults.
func (r *recyclingClient) sendRequests(ctx context.Context) {
	for clock.SleepFor(ctx, drawDuration(r.random, r.cluster.ThinkTime/2)) {
		r.runRandomStep()
	}
}

func (r *recyclingClient) runRandomStep() {
	switch draw := r.random.IntN(30); {
	case r.runPendingSteps() != nil:
	case r.isUncertain || len(r.rows) == 0 || draw > 3:
		_ = r.sendRandomRequest()
	case draw == 0:
		r.planFork()
	default:
		r.planRecycling(pickValue(r.random, []int{2}, []int{1}, []int{0}, []int{2, 1}, []int{2, 1, 0}))
	}
}

type listedResource struct{ ID, Name string }

func (c *cluster) listResources(path string) (listed []listedResource, _ error) {
	_, err := c.getAPI(c.noise).SendRequest(context.Background(), http.MethodGet, path, nil, &listed)
	return listed, err
}

// purgeBins purges the bin of level below parentPath, and all bins below the live resources of that level.
func (c *cluster) purgeBins(parentPath string, level int) error {
	binPath, listPath := parentPath+"/deleted_"+resourceKinds[level], parentPath+"/"+resourceKinds[level]
	entries, err := c.listResources(binPath)
	for _, entry := range entries {
		_, purgeErr := c.getAPI(c.noise).SendRequest(context.Background(), http.MethodPost,
			binPath+"/"+entry.ID+"/purge", nil, nil)
		err = errors.Join(err, purgeErr)
	}
	if level == collectionLevel || err != nil {
		return err
	}
	parents, err := c.listResources(listPath)
	for _, parent := range parents {
		err = errors.Join(err, c.purgeBins(listPath+"/"+parent.Name, level+1))
	}
	return err
}

// removeHiddenCollections succeeds only if a purge of the listed bin entries removes every hidden collection.
func (c *cluster) removeHiddenCollections() error {
	infos, err := c.scanCollections()
	index := slices.IndexFunc(infos, func(info shardproto.CollectionInfo) bool { return info.IsHidden })
	if index < 0 {
		return err
	}
	return errors.Join(fmt.Errorf("collection is hidden: %+v", infos[index]), c.purgeBins("", 0))
}

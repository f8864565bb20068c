package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// resourceKinds are the levels of a collection's path.
var resourceKinds = [...]string{"tenants", "databases", "collections"}

const collectionLevel = len(resourceKinds) - 1

// resourcePath holds the names of a model's tenant, database and collection. Each change uses a new name, so a late
// request has no effect.
type resourcePath struct {
	names     [len(resourceKinds)]string
	nameCount int
	// pendingSteps are repeated until they succeed, in order.
	pendingSteps []func() error
	// isCreating is set while pendingSteps create an empty collection.
	isCreating bool
	// deleteTime is not zero while pendingSteps may have moved the collection to a recycle bin.
	deleteTime time.Time
	// tenantDeleteTime is the end of the latest request to delete a tenant.
	tenantDeleteTime time.Time
	// hasOtherLineage is set once the model's names may include a collection that does not descend from its present one.
	hasOtherLineage bool
}

var errEntryExpired = errors.New("the bin entry has expired")

func (m *modelClient) getNamePrefix() string { return fmt.Sprintf("model-%d-", m.index) }

func (m *modelClient) generateName() string {
	m.nameCount++
	return fmt.Sprint(m.getNamePrefix(), m.nameCount)
}

// getCollectionID returns the last element of the model's path. Keys, versions and cursors belong to it.
func (m *modelClient) getCollectionID() string { return path.Base(m.path) }

// getListPath returns the path that lists the resources of level, or with prefix "deleted_" their bin.
func (m *modelClient) getListPath(level int, prefix string) (path string) {
	for index := range level {
		path += "/" + resourceKinds[index] + "/" + m.names[index]
	}
	return path + "/" + prefix + resourceKinds[level]
}

// sendChange also accepts repeatedStatus, which an earlier attempt with an unknown outcome can cause.
func (m *modelClient) sendChange(method, path string, body any, isPermanent bool, repeatedStatus int) error {
	api := m.cluster.getAPI(m.random)
	api.SkipsRecycleBin = isPermanent
	status, err := api.SendRequest(context.Background(), method, path, body, nil)
	if status == repeatedStatus {
		return nil
	}
	return err
}

func (m *modelClient) deleteResource(level int, name string, isPermanent bool) error {
	err := m.sendChange(http.MethodDelete, m.getListPath(level, "")+"/"+name, nil, isPermanent, http.StatusNotFound)
	if level == 0 {
		m.tenantDeleteTime = time.Now()
	}
	return err
}

func (m *modelClient) purgeResource(level int, name string) error {
	return m.deleteResource(level, name, true)
}

func (m *modelClient) lookUpResource(level int, name string) (id string, status int, err error) {
	var found listedResource
	status, err = m.cluster.getAPI(m.random).SendRequest(context.Background(), http.MethodGet, m.getListPath(level, "")+"/"+name, nil, &found)
	return found.ID, status, err
}

// openCollection sets the model's path to that of its names, which must exist.
func (m *modelClient) openCollection() error {
	id, status, err := m.lookUpResource(collectionLevel, m.names[collectionLevel])
	if err != nil {
		return m.classifyError(status, err)
	}
	if id != m.getCollectionID() {
		m.keyedWrites, m.issueTime = nil, ""
	}
	m.path = m.getListPath(collectionLevel, "") + "/" + id
	return nil
}

// planCreation replaces the pending steps, and continues with an empty collection in a new tenant.
func (m *modelClient) planCreation() {
	m.hasOtherLineage, m.isCreating = m.nameCount > 0, true
	m.rows, m.pendingSteps = nil, nil
	m.replaceLifetimes(nil)
	for level := range resourceKinds {
		m.names[level] = m.generateName()
		m.planSteps(func() error {
			return m.sendChange(http.MethodPost, m.getListPath(level, ""), jsonObject{"name": m.names[level]}, false, http.StatusConflict)
		})
	}
	if m.planSteps(m.openCollection); m.ttl > 0 {
		m.planSteps(func() error {
			return m.sendChange(http.MethodPut, m.path, jsonObject{"new_metadata": jsonObject{ttlKey: m.ttl.Seconds()}}, false, http.StatusOK)
		})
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

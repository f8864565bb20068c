package simulation

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// checkTimeout bounds the requests of one check, which is then repeated.
const checkTimeout = time.Second

// queueGauges are 0 on a shard without work.
var queueGauges = []string{"logvec_shard_tail_bytes", "logvec_shard_merge_lag_seconds", "logvec_shard_running_jobs", "logvec_shard_queued_deletions"}

func (c *cluster) checkReadiness() error {
	for _, h := range c.listHosts("") {
		if !h.isReady() {
			return fmt.Errorf("node=%s is not ready", h)
		}
	}
	return nil
}

// checkReplication requires that every shard has exactly its target voters, all on ready nodes.
func (c *cluster) checkReplication() error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	status, err := c.membership.GetStatus(ctx)
	if err != nil {
		return err
	}
	var readyNames []string
	for _, h := range c.listHosts(membership.RoleLog) {
		if !h.isReady() {
			return fmt.Errorf("node=%s is not ready; shards=%+v", h, status.Shards)
		}
		readyNames = append(readyNames, h.name)
	}
	for _, reported := range status.Shards {
		voters := slices.Sorted(slices.Values(reported.Replicas))
		if len(reported.Learners) > 0 || len(voters) != c.ReplicationFactor || !slices.Equal(voters, slices.Sorted(slices.Values(reported.Target))) ||
			slices.ContainsFunc(voters, func(name string) bool { return !slices.Contains(readyNames, name) }) {
			return fmt.Errorf("shard is not fully replicated: %+v, nodes=%+v", reported, status.Nodes)
		}
	}
	return nil
}

// scanCollections reads every manifest, and requires that its objects existed when the scan began.
func (c *cluster) scanCollections() ([]shardproto.CollectionInfo, error) {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	startTime := time.Now()
	var infos []shardproto.CollectionInfo
	err := c.shards.VisitShards(ctx, func(shardID statemachine.ShardID, _ func(collection.ID) bool) error {
		for after := (collection.ID{}); ; after = infos[len(infos)-1].Reference.ID {
			page, err := c.shards.ScanCollections(ctx, shardID, after, 100)
			if err != nil || len(page) == 0 {
				return err
			}
			infos = append(infos, page...)
		}
	})
	if err != nil {
		return nil, err
	}
	for _, info := range infos {
		for _, entry := range info.Manifest.Segments {
			if !c.store.isBlobReadable(entry.Object, startTime) && !c.t.Failed() {
				c.reportViolation("collection_id=%s refers to the missing blob=%s", info.Reference.ID, entry.Object.FormatKey())
			}
		}
	}
	return infos, nil
}

func (c *cluster) startManifestMonitor() (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var monitor sync.WaitGroup
	monitor.Go(func() { c.monitorManifests(ctx) })
	return func() {
		cancel()
		monitor.Wait()
	}
}

// monitorManifests checks, until ctx ends, that offsets, versions and partition counts only grow.
func (c *cluster) monitorManifests(ctx context.Context) {
	latest, owners := map[collection.ID]shardproto.CollectionInfo{}, map[collection.ID]statemachine.ShardID{}
	for clock.SleepFor(ctx, pollInterval) {
		infos, _ := c.scanCollections() // A shard may have no quorum.
		for _, info := range infos {
			previous, manifest := latest[info.Reference.ID], info.Manifest
			if info.HeadOffset < max(previous.HeadOffset, manifest.CompactedOffset) || manifest.CompactedOffset < previous.Manifest.CompactedOffset ||
				manifest.Version < previous.Manifest.Version || manifest.PartitionBits < previous.Manifest.PartitionBits {
				c.reportViolation("collection state went from %+v to %+v", previous, info)
			}
			if slices.ContainsFunc(manifest.Segments, func(entry collection.Segment) bool { return !segment.IsSmall(&entry) }) {
				c.counters.addCount("manifest with a large segment", 1)
			}
			c.counters.addCount("split", int(manifest.PartitionBits)-int(previous.Manifest.PartitionBits))
			id := info.Reference.ID
			if owners[id] != 0 && owners[id] != c.shards.SelectShard(id) {
				c.counters.addCount("moved collection", 1)
			}
			latest[id], owners[id] = info, c.shards.SelectShard(id)
		}
	}
}

// checkCompaction requires an empty backlog, empty queues, and exactly the referenced blobs in the store.
func (c *cluster) checkCompaction() error {
	if count := c.backgroundCount.Load(); count > 0 {
		return fmt.Errorf("%d late requests or paused jobs remain", count)
	}
	infos, err := c.scanCollections()
	if err != nil {
		return err
	}
	isReferenced := map[string]bool{}
	for _, info := range infos {
		hasDelta := false
		for _, entry := range info.Manifest.Segments {
			isReferenced[entry.Object.FormatKey()] = true
			hasDelta = hasDelta || entry.Kind == collection.SegmentDelta
		}
		if hasDelta || info.Manifest.CompactedOffset < info.HeadOffset {
			return fmt.Errorf("collection has a backlog: %+v", info)
		}
	}
	objects, err := c.store.memory.ListObjects(context.Background(), collection.SegmentKeyPrefix, "", 1<<20)
	for _, object := range objects {
		if !isReferenced[getBlobKey(object.Key)] {
			return fmt.Errorf("key=%s has leaked", object.Key)
		}
	}
	for _, h := range c.listHosts(membership.RoleLog) {
		for name, value := range h.process.Load().sumMetrics(queueGauges...) {
			if value != 0 {
				return fmt.Errorf("node=%s has %s=%v", h, name, value)
			}
		}
	}
	return errors.Join(err, c.checkCatalog(infos))
}

// checkCatalog requires that the catalog names exactly the collections that the data shards hold outside
// the recycle bin.
func (c *cluster) checkCatalog(infos []shardproto.CollectionInfo) error {
	namedIDs, storedIDs := map[string]bool{}, map[string]bool{}
	if err := c.collectNamedIDs(namedIDs, "/tenants", "databases", "collections"); err != nil {
		return err
	}
	for _, info := range infos {
		if !info.IsHidden {
			storedIDs[info.Reference.ID.String()] = true
		}
	}
	if !maps.Equal(namedIDs, storedIDs) {
		return fmt.Errorf("the catalog has collections=%v, but the data shards have %v", namedIDs, storedIDs)
	}
	return nil
}

// collectNamedIDs lists path and then each of childRoutes below its entries, and adds the IDs of the last level to ids.
func (c *cluster) collectNamedIDs(ids map[string]bool, path string, childRoutes ...string) error {
	var listed []struct{ ID, Name string }
	_, err := c.getAPI(c.noise).SendRequest(context.Background(), http.MethodGet, path, nil, &listed)
	for _, entry := range listed {
		if len(childRoutes) == 0 {
			ids[entry.ID] = true
		} else if err == nil {
			err = c.collectNamedIDs(ids, path+"/"+entry.Name+"/"+childRoutes[0], childRoutes[1:]...)
		}
	}
	return err
}

// listWALFiles returns the names of the WAL files, prefixed with their hosts' names.
func (c *cluster) listWALFiles() (names []string) {
	for _, h := range c.listHosts(membership.RoleLog) {
		files, _ := h.process.Load().disk.List(walDirectory) // A node that discards its state briefly has none.
		for _, name := range files {
			if strings.HasSuffix(name, walSuffix) {
				names = append(names, h.name+"/"+name)
			}
		}
	}
	return names
}

// waitForConvergence is called after the last write. It requires full replication, a finished compaction before
// and after a purge of the recycle bins, and the deletion of every WAL file but the newest of each node.
func (c *cluster) waitForConvergence() {
	c.t.Helper()
	oldFiles := c.listWALFiles()
	if len(oldFiles) == 0 {
		c.t.Fatalf("directory=%s has no file with suffix=%s on any node", walDirectory, walSuffix)
	}
	c.waitUntil(c.checkSlots)
	c.waitUntil(c.checkReplication)
	c.waitUntil(c.checkCompaction)
	c.waitUntil(c.removeHiddenCollections)
	c.waitUntil(c.checkCompaction)
	c.waitUntil(func() error {
		files := c.listWALFiles()
		slices.Sort(files)
		for index := 1; index < len(files); index++ {
			hostName, _, _ := strings.Cut(files[index], "/")
			if strings.HasPrefix(files[index-1], hostName+"/") && slices.Contains(oldFiles, files[index-1]) {
				return fmt.Errorf("WAL file=%s is not deleted; files=%v", files[index-1], files)
			}
		}
		return nil
	})
}

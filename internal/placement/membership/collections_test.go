package membership

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
)

func TestOwnerKeepsItsSliceWhileItsFirstHeartbeatsLackAReport(t *testing.T) {
	c, id := newGrownCluster(t, 3), collection.ID{1}
	var names []string
	for _, node := range c.state.listNodes(RoleQuery) {
		names = append(names, node.Name)
	}
	c.state.Collections = pool.Table{id: {Collection: collection.Reference{ID: id}, Slices: []pool.Slice{{Owner: names[0], Standby: names[1]}}}}
	runWithReports := func(duration time.Duration, reportingNames []string) string {
		for range duration / time.Second {
			heartbeats := c.encodeHeartbeats()
			for _, name := range reportingNames {
				heartbeats = append(heartbeats, wire.Marshal(heartbeat{Node: c.state.Nodes[name].Node, Build: version.GetBuild(), Pool: &pool.Report{}}))
			}
			c.runSecond(heartbeats)
		}
		return c.state.Collections[id].Slices[0].Owner
	}
	runWithReports(5*time.Second, names)
	if owner := runWithReports(2*time.Second, names[1:]); owner != names[0] {
		t.Errorf("owner=%s after 2 s without a report, expected %s", owner, names[0])
	}
	if owner := runWithReports(LivenessTimeout, names[1:]); owner != names[1] {
		t.Errorf("owner=%s after the liveness timeout, expected %s", owner, names[1])
	}
}

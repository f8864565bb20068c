package query

import (
	"reflect"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/version"
)

func TestViewFromBeforeTheFinalizationReportsTheWriteOffsetsOfANewView(t *testing.T) {
	for name, request := range map[string]GetRequest{
		"versions": {Limit: 30, Include: IncludeVersion},
		"order":    {Limit: 30, NeedsLastSortKey: true, Order: &table.Order{Keys: []table.OrderKey{{Source: table.OrderByLastWrite, IsDescending: true}}}},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, clusterOptions{startVersion: version.Histories}, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 4)
				model.insertRows(100)
				model.checkCount(cluster.nodes[0])
				time.Sleep(2 * time.Second) // The flush has ended, and the log still has its batches.
				cluster.log.RaiseVersion(version.Binary)
				request.Collection = model.reference
				var earlier, later Result
				requireNoError(t, cluster.nodes[0].Get(t.Context(), &request, &earlier))
				cluster.truncateLog()
				cluster.restartNodes()
				requireNoError(t, cluster.nodes[0].Get(t.Context(), &request, &later))
				if !reflect.DeepEqual(earlier.Lists, later.Lists) || !reflect.DeepEqual(earlier.LastSortKey, later.LastSortKey) {
					t.Errorf("first_row=%+v before the restart, and %+v after it", earlier.Lists[0][0], later.Lists[0][0])
				}
			})
		})
	}
}

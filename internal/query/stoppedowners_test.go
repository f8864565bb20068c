package query

import "testing"

func TestFirstReadRunsLocallyIfAllOwnersHaveStopped(t *testing.T) {
	for name, options := range map[string]clusterOptions{"unpartitioned": {}, "partitioned": partitionedOptions} {
		t.Run(name, func(t *testing.T) {
			options.nodeCount = 8
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", 4)
				model.insertRows(5)
				if name == "partitioned" {
					cluster.growUntilSplit(model, 2, func() {})
				}
				cluster.truncateLog()
				for _, node := range cluster.nodes {
					node.stopNode()
				}
				// The placement map lacks this node, and it has no connection state for the stopped nodes.
				reader := &testNode{address: "reader:1"}
				cluster.startNode(reader)
				defer reader.stopNode()
				model.checkCount(reader)
			})
		})
	}
}

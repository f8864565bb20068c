// Package placementtest builds placement maps for tests.
package placementtest

import (
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

// NewMap returns the map of a new cluster with up to three replicas. nodes need not contain a log node.
func NewMap(shardCount int, nodes ...placement.Node) *placement.Map {
	var logNodes []placement.Node
	for _, node := range nodes {
		if node.Role == placement.RoleLog {
			logNodes = append(logNodes, node)
		}
	}
	layout := placement.Layout{Targets: make([][]string, shardCount+1), ShardCells: make([]placement.CellID, shardCount+1)}
	if len(logNodes) > 0 {
		layout = placement.ComputeInitialLayout(logNodes, shardCount, min(3, len(logNodes)), 0)
	}
	state := placement.State{Version: 1, Members: map[string]placement.Member{}, Assignments: map[statemachine.ShardID]placement.Assignment{}}
	for _, node := range nodes {
		state.Members[node.Name] = placement.Member{Node: node, Cell: layout.NodeCells[node.Name]}
	}
	for id, target := range layout.Targets {
		state.Assignments[statemachine.ShardID(id)] = placement.Assignment{Cell: layout.ShardCells[id], Replicas: target}
	}
	return placement.NewMap(state, nil)
}

// DescribeQueryNodes returns standalone query nodes whose names equal their addresses.
func DescribeQueryNodes(addresses ...string) (nodes []placement.Node) {
	for _, address := range addresses {
		nodes = append(nodes, placement.Node{Name: address, Role: placement.RoleQuery, Address: address})
	}
	return nodes
}

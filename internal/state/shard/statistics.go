package shard

import (
	"context"

	"github.com/nerola/logvec/internal/statemachine"
)

// GetStatistics returns the gauges of one data shard by metric name, from its presumed leader.
func (c *Client) GetStatistics(ctx context.Context, shardID statemachine.ShardID) (map[string]float64, error) {
	reply, err := callControl[maintenanceReply](ctx, c.log.ReadHint, shardID, readMaintenance, empty{})
	if err != nil {
		return nil, err
	}
	statistics := make(map[string]float64, gaugeCount)
	for index, options := range gaugeOptions {
		statistics[options.Name] = reply.Gauges[index]
	}
	return statistics, nil
}

package membership

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxListedNodeCount bounds the node names in a message.
const maxListedNodeCount = 8

// Finalize activates the version of the nodes' binaries in every shard, and returns it. The cluster then refuses older
// binaries. It returns errcode.VersionNotActive, and changes nothing, unless every registered node runs that version.
func (c *Client) Finalize(ctx context.Context) (version.Version, error) {
	target, err := c.waitForEqualBinaries(ctx)
	if err == nil {
		err = statemachine.RaiseVersion(ctx, c.client, statemachine.SystemShard, target)
	}
	if err != nil {
		return 0, err
	}
	status, err := c.GetStatus(ctx)
	if err == nil {
		err = raiseShardVersions(ctx, c.client, listDataShards(status.ShardCount), target)
	}
	if err != nil {
		return target, fmt.Errorf("cluster_version=%d is active, and each shard follows once it has a leader: %w", target, err)
	}
	return target, nil
}

// waitForEqualBinaries gives a new leader time to receive heartbeats, and to remove stopped query nodes and compactors.
// Once all reports are equal, it waits for another heartbeat of each node, which may have stopped for a downgrade.
func (c *Client) waitForEqualBinaries(ctx context.Context) (version.Version, error) {
	var equalSince time.Time
	for deadline := time.Now().Add(2 * LivenessTimeout); ; {
		requestTime := time.Now()
		status, err := c.GetStatus(ctx)
		if err != nil {
			return 0, err
		}
		target := status.getUpgradeTarget()
		if slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.BinaryVersion < target }) {
			equalSince = time.Time{}
		} else if equalSince.IsZero() {
			equalSince = time.Now()
		}
		maxHeartbeatAge := LivenessTimeout
		if !equalSince.IsZero() {
			maxHeartbeatAge = requestTime.Sub(equalSince)
		}
		awaitedNodes := status.formatAwaitedNodes(target, maxHeartbeatAge)
		// A node without a report may have a newer binary than target.
		isTargetKnown := status.Version >= version.Binary ||
			!slices.ContainsFunc(status.Nodes, func(node NodeStatus) bool { return node.Release == "" })
		if awaitedNodes == "" || status.Version >= target && isTargetKnown {
			return max(target, status.Version), nil
		}
		if time.Now().After(deadline) {
			if status.Version >= target { // Only the missing reports can name a later version.
				target = version.Binary
			}
			return 0, errcode.Errorf(errcode.VersionNotActive,
				"cannot activate cluster_version=%d before these nodes report it: %s; start them with the new binary, "+
					"or remove a replaced log node with 'logvec cluster remove'", target, awaitedNodes)
		}
		if !clock.SleepFor(ctx, planInterval) {
			// awaitedNodes also lists the running nodes whose next heartbeat is not due yet.
			return 0, fmt.Errorf("wait for a heartbeat of every node: %w. %s", ctx.Err(), status.DescribeVersion())
		}
	}
}

// getUpgradeTarget returns the highest version of any node's binary.
func (s *Status) getUpgradeTarget() version.Version {
	target := version.Floor
	for _, node := range s.Nodes {
		target = max(target, node.BinaryVersion)
	}
	return target
}

func (s *Status) formatAwaitedNodes(target version.Version, maxHeartbeatAge time.Duration) string {
	var labels []string
	for _, node := range s.Nodes {
		if node.BinaryVersion < target {
			labels = append(labels, fmt.Sprintf("%s (release %s)", node.Name, cmp.Or(node.Release, "not reported")))
		} else if !node.IsLive || node.HeartbeatAge >= maxHeartbeatAge {
			labels = append(labels, node.Name+" (silent)")
		}
	}
	if omittedCount := len(labels) - maxListedNodeCount; omittedCount > 0 {
		labels = append(labels[:maxListedNodeCount], fmt.Sprintf("and %d more", omittedCount))
	}
	return strings.Join(labels, ", ")
}

// DescribeVersion returns the cluster's version and the state of an upgrade, as sentences for an operator.
func (s *Status) DescribeVersion() string {
	target := s.getUpgradeTarget()
	prefix := fmt.Sprintf("Cluster version %d.", s.Version)
	switch awaitedNodes := s.formatAwaitedNodes(target, LivenessTimeout); {
	case s.Version >= target:
		return prefix
	case awaitedNodes != "":
		return fmt.Sprintf("%s Version %d waits for %s.", prefix, target, awaitedNodes)
	case s.TimeUntilFinalization > 0:
		return fmt.Sprintf("%s Version %d is activated in %s, or by 'logvec cluster finalize'.",
			prefix, target, s.TimeUntilFinalization.Round(time.Second))
	}
	return fmt.Sprintf("%s Version %d waits for 'logvec cluster finalize'.", prefix, target)
}

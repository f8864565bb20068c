package chaos

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRollingUpgradeCanBeUndoneUntilItIsFinalized(t *testing.T) {
	clients, paths := startPreviousRelease(t)
	members := slices.Concat(clients.logNodes, clients.queryNodes, clients.compactors)
	for _, target := range members {
		clients.replaceBinary(target, logvecPath, paths)
	}
	for _, target := range slices.Backward(members) {
		clients.replaceBinary(target, *previousFlag, paths)
	}
	for index, target := range members {
		if index == len(members)-1 {
			_, err := clients.membership.Finalize(t.Context())
			if errcode.GetCode(err) != errcode.VersionNotActive || !strings.Contains(err.Error(), target.name) {
				t.Fatalf("error=%v, expected a refusal that names node=%s", err, target)
			}
		}
		clients.replaceBinary(target, logvecPath, paths)
	}
	clients.requireShardVersions(version.Floor)
	clients.requireNoFailedRequest("finalization", nil, paths, clients.finalizeUpgrade)

	for _, target := range []*node{clients.logNodes[1], clients.queryNodes[1]} {
		clients.requireExit(target, *previousFlag, "cluster_version")
		clients.restartWithBinary(target, logvecPath)
	}
	for _, member := range clients.logNodes {
		if _, err := os.Stat(filepath.Join(member.getDataPath(), "quarantine")); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("node=%s has discarded its state; stat error=%v", member, err)
		}
	}
	clients.finishUpgrade()
}

func (c *cluster) finalizeUpgrade() {
	c.runCommand("cluster", "finalize", c.formatSeedsFlag())
	c.requireShardVersions(version.Binary)
}

func (c *cluster) requireShardVersions(expected version.Version) {
	c.t.Helper()
	for shard := range statemachine.ShardID(shardCount + 1) {
		if active, err := statemachine.ReadVersion(c.t.Context(), c.log, shard); err != nil || active != expected {
			c.t.Fatalf("shard=%d has version=%d, expected %d; error=%v", shard, active, expected, err)
		}
	}
}

// requireExit stops target, and requires that binaryPath fails on its directory with expectedText.
func (c *cluster) requireExit(target *node, binaryPath, expectedText string) {
	target.stopProcess(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(c.t.Context(), hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, target.arguments[1:]...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() <= 0 || !strings.Contains(string(output), expectedText) {
		c.t.Fatalf("binary=%s ended with error=%v, expected an exit with text=%q:\n%s", binaryPath, err, expectedText, output)
	}
}

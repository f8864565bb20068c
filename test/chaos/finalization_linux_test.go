package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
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
	previousVersion, err := statemachine.ReadVersion(t.Context(), clients.log, statemachine.SystemShard)
	requireNoError(t, err)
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
	clients.requireShardVersions(previousVersion)
	clients.recorder.EnableExpiry()
	clients.requireNoFailedRequest("finalization", nil, paths, clients.finalizeUpgrade)

	clients.requirePreviousNodeExits(clients.logNodes[1])
	if previousVersion >= version.JoinCheck {
		clients.requirePreviousNodeExits(clients.queryNodes[1])
	} else {
		clients.requirePreviousQueryNodeReadsNothing(clients.queryNodes[1], paths[1])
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

func (c *cluster) requirePreviousNodeExits(target *node) {
	target.stopProcess(syscall.SIGTERM)
	ctx, cancel := context.WithTimeout(c.t.Context(), hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, *previousFlag, target.arguments[1:]...)
	output, err := command.CombinedOutput()
	// Release 52382ff prints the key of the version in hexadecimal.
	namesVersion := strings.Contains(string(output), fmt.Sprintf("%x", statemachine.VersionKey)) ||
		strings.Contains(string(output), "cluster_version")
	if command.ProcessState.ExitCode() <= 0 || !namesVersion {
		c.t.Fatalf("the previous release ended with error=%v, expected an exit at the version:\n%s", err, output)
	}
	c.restartWithBinary(target, logvecPath)
}

func (c *cluster) requirePreviousQueryNodeReadsNothing(target *node, collectionPath string) {
	target.stopProcess(syscall.SIGTERM)
	target.arguments[0] = *previousFlag
	target.startProcess()
	c.waitUntil(target.name+" logs its refusal", func() error {
		if !strings.Contains(target.readOutput(), "is finalized") {
			return errors.New(target.readOutputTail())
		}
		return nil
	})
	status, err := c.getAPI(target).SendRequest(c.t.Context(), http.MethodGet, collectionPath+"/count", nil, nil)
	if status != http.StatusServiceUnavailable || target.checkReadiness() == nil {
		c.t.Fatalf("status=%d error=%v, expected 503 from a node that is not ready", status, err)
	}
	c.restartWithBinary(target, logvecPath)
}

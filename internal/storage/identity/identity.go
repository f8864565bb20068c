// Package identity binds a cluster's data directories, bucket prefix and connections to one cluster ID (I13).
//
// Invariants:
//  1. A prefix gets its ID once, from a conditional PUT of a log node that has stored that ID as its candidate.
//  2. Any other directory gets its ID from a log node, over mutual TLS. Access to the prefix alone never
//     makes a node a member, and the ID does not depend on the certificates. adoptUpgradedID has the rule for an upgrade.
//  3. A log node sends no Raft message before its directory has an ID.
//  4. A node sends no other request to the object store before the prefix has shown the node's ID.
//  5. A node writes no object outside identity/ before it has shown that it shares the log's bucket (nonce.go), and a
//     log node also that it is no copy of a running one (registration.go).
//  6. Only founders with one configuration create Raft groups on a prefix (founders.go).
//
// docs/operations/identity.md lists each refusal with its remedy.
package identity

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/retry"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// formatVersion is the version of the identity files and of the prefix records.
	formatVersion = 1

	initialRetryDelay = 10 * time.Millisecond
	maxRetryDelay     = 250 * time.Millisecond
	// reportInterval is the time between two log lines about the same wait.
	reportInterval = 5 * time.Second
	// firstReportDelay omits the log line for nodes that start together.
	firstReportDelay = time.Second
)

// ClusterID is random, and never changes. A restored cluster gets a new one.
type ClusterID string

// ErrRefused is a configuration mistake that no retry resolves.
var ErrRefused = errors.New("configuration refused")

func createRefusal(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrRefused, fmt.Sprintf(format, arguments...))
}

// Config describes the node whose identity is checked.
type Config struct {
	// NodeName and the addresses are used only for a log node.
	NodeName, Address, ListenAddress string
	// Founders holds the RPC addresses of the other founding log nodes, and Seeds those of any log nodes.
	Founders, Seeds []string
	IsFounder       bool
	// FoundingConfiguration describes all that determines a founder's initial Raft groups.
	FoundingConfiguration string
	// CheckRestore returns errcode.InvalidArgument if a founder's flags contradict a restore in the prefix.
	CheckRestore func(context.Context) error
	FS           vfs.FS
	Directory    string
	Network      rpc.Network
	Store        objectstore.Store
	Logger       *slog.Logger
}

func isRefusal(err error) bool { return errors.Is(err, ErrRefused) }

func isPermanentError(err error) bool {
	return isRefusal(err) || errors.Is(err, objectstore.ErrMisconfigured)
}

// retryCheck repeats check until it succeeds, isFinal accepts its error, or ctx ends. It logs the other errors with message.
func retryCheck(ctx context.Context, logger *slog.Logger, message string, isFinal func(error) bool, check func() error) error {
	return retryCheckAfter(ctx, logger, firstReportDelay, message, isFinal, check)
}

// retryCheckAfter is retryCheck that logs nothing during reportDelay.
func retryCheckAfter(ctx context.Context, logger *slog.Logger, reportDelay time.Duration, message string, isFinal func(error) bool, check func() error) error {
	reportTime := time.Now().Add(reportDelay)
	backoff := retry.Backoff{Initial: initialRetryDelay, Max: maxRetryDelay}
	for attemptIndex := 0; ; attemptIndex++ {
		err := check()
		if err == nil || isFinal(err) {
			return err
		}
		if !clock.SleepFor(ctx, backoff.GetDelay(attemptIndex)) {
			return fmt.Errorf("%s: %w: %w", message, ctx.Err(), err)
		}
		if time.Now().After(reportTime) {
			reportTime = time.Now().Add(reportInterval)
			logger.Warn(message, "reason", err)
		}
	}
}

func isClosed(event <-chan struct{}) bool {
	select {
	case <-event:
		return true
	default:
		return false
	}
}

// waitUntilClosed returns nil for a closed event, also if ctx has ended.
func waitUntilClosed(ctx context.Context, event <-chan struct{}) error {
	select {
	case <-event:
	case <-ctx.Done():
	}
	if isClosed(event) {
		return nil
	}
	return ctx.Err()
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// callLogNodes needs no quorum. It returns the result and the error of each address.
func callLogNodes[Result any](
	ctx context.Context, network rpc.Network, addresses []string,
	call func(ctx context.Context, client *rpc.Client, address string) (Result, error),
) ([]Result, []error) {
	// An earlier request may have used up --timeout.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), waitingRequestTimeout)
	defer cancel()
	client := rpc.NewClient(network, rpc.ClientOptions{})
	defer client.Close()
	results, callErrors := make([]Result, len(addresses)), make([]error, len(addresses))
	var calls sync.WaitGroup
	for index, address := range addresses {
		calls.Go(func() { results[index], callErrors[index] = call(ctx, client, address) })
	}
	calls.Wait()
	return results, callErrors
}

func newResumeCommand(connection *connectionFlags) *cobra.Command {
	var skipsRecords bool
	command := &cobra.Command{
		Use: "resume --without-records", Args: cobra.NoArgs,
		Short: "Let a restarted majority of log nodes serve while the object store is down",
	}
	command.Flags().BoolVar(&skipsRecords, "without-records", false,
		"confirm that no log disk was restored from a copy; otherwise deleted records can return")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !skipsRecords {
			return errors.New("--without-records is required: it confirms that no log disk was restored from a copy")
		}
		ctx := command.Context()
		log, err := connection.connectToLog(ctx)
		if err != nil {
			return err
		}
		defer log.Close()
		return resumeLogNodes(ctx, log, connection.network, command.OutOrStdout())
	}
	return command
}

// resumeLogNodes asks the seeds' cells first, because only the system shard knows the other nodes.
func resumeLogNodes(ctx context.Context, log *logclient.Client, network rpc.Network, output io.Writer) error {
	var lines strings.Builder
	resumedCount := 0
	resumeNodes := func(addresses []string) {
		isResumed, callErrors := callLogNodes(ctx, network, addresses, multiraft.ResumeWithoutRecords)
		for index, address := range addresses {
			if callErrors[index] != nil {
				fmt.Fprintf(&lines, "%s did not answer: %v\n", address, callErrors[index])
			} else if isResumed[index] {
				resumedCount++
				fmt.Fprintf(&lines, "%s resumes without its commit records\n", address)
			}
		}
	}
	knownAddresses := log.GetLogNodeAddresses()
	resumeNodes(knownAddresses)
	if status, err := membership.NewClient(log).GetStatus(ctx); err != nil {
		fmt.Fprintf(&lines, "The system shard did not answer, so cells without a seed were not asked: %v\n", err)
	} else {
		var otherAddresses []string
		for _, node := range status.Nodes {
			if node.Role == membership.RoleLog && !slices.Contains(knownAddresses, node.Address) {
				otherAddresses = append(otherAddresses, node.Address)
			}
		}
		resumeNodes(otherAddresses)
	}
	_, err := io.WriteString(output, lines.String())
	if resumedCount == 0 {
		return errors.New("no log node waits with the reason 'store'; see 'logvec cluster status'")
	}
	return err
}

func newAcceptLossCommand(connection *connectionFlags) *cobra.Command {
	data := dataFlags{writesObjects: true}
	var isOffline bool
	var acceptance lossAcceptance
	command := &cobra.Command{
		Use: "accept-loss", Args: cobra.NoArgs,
		Short: "Continue from rolled-back log disks, without the writes that they lack",
	}
	data.store.addFlags(command.Flags(), "URLs of the object store of a multi-host cluster; needed with --seeds")
	command.Flags().BoolVar(&acceptance.skipsVerification, "no-verify", false, "do not read all segments afterwards")
	command.Flags().BoolVar(&isOffline, "offline", false,
		"all log nodes are stopped: accept whatever the log disks lack at their next start")
	command.RunE = func(command *cobra.Command, _ []string) error {
		data.connectionFlags = *connection
		acceptance.output = command.OutOrStdout()
		acceptance.logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
		if isOffline {
			return acceptance.acceptAllLosses(command.Context(), data)
		}
		return data.runWithLog(command.Context(), func(cluster backup.Cluster, log *logclient.Client) error {
			return acceptance.acceptReportedLosses(command.Context(), cluster, log.GetLogNodeAddresses())
		})
	}
	return command
}

// lossAcceptance runs `cluster accept-loss`.
type lossAcceptance struct {
	output            io.Writer
	logger            *slog.Logger
	skipsVerification bool
}

func (a lossAcceptance) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(a.output, format+"\n", arguments...) // A closed output must not interrupt the recovery.
}

func (a lossAcceptance) startHistory(
	ctx context.Context, store objectstore.Store, isLossAccepted func(statemachine.ShardID) bool, usedShards ...statemachine.ShardID,
) (statemachine.HistoryNumber, error) {
	if err := identity.FenceReleasesWithoutHistories(ctx, store); err != nil {
		return 0, err
	}
	return rollback.StartHistory(ctx, store, a.logger, isLossAccepted, usedShards...)
}

func (a lossAcceptance) acceptAllLosses(ctx context.Context, data dataFlags) (err error) {
	var store *localcluster.Store
	switch {
	case len(data.seeds) == 0 && len(data.store.Endpoints) == 0:
		store, err = localcluster.OpenStoppedStore(data.dataDirectory)
	case len(data.seeds) == 0 || len(data.store.Endpoints) == 0:
		err = errors.New("--seeds and --s3-endpoints are required together")
	default:
		if err = data.requireStoppedNodes(ctx); err == nil {
			store, err = data.store.openStore(ctx, data.dataDirectory, data.credentialsDirectory, true)
		}
	}
	if err != nil {
		return err
	}
	history, err := a.startHistory(ctx, store.Store, rollback.AcceptAllLosses)
	if err == nil {
		a.printLine("Started history %d. Start the nodes, then run 'logvec verify'. "+
			"If a shard has no replica on any disk, first repeat this command without --offline.", history)
	}
	return errors.Join(err, store.Close())
}

func (c *connectionFlags) requireStoppedNodes(ctx context.Context) error {
	tlsConfig, err := loadNodeTLS(c.credentialsDirectory)
	if err != nil {
		return err
	}
	_, callErrors := callLogNodes(ctx, rpc.NewTLSNetwork(tlsConfig), c.seeds, multiraft.FetchWaitingReplicas)
	if index := slices.Index(callErrors, nil); index >= 0 {
		return fmt.Errorf("the log node at %s is running; stop all log nodes, or omit --offline", c.seeds[index])
	}
	return nil
}

// foundLosses is what one history accepts.
type foundLosses struct {
	// reported and undecided are the results of collectLosses.
	reported  map[statemachine.ShardID]*multiraft.Loss
	undecided map[statemachine.ShardID]multiraft.WaitingReplica
	// lostShards have no replica on any disk.
	lostShards membership.ShardFounders
}

func (a lossAcceptance) acceptReportedLosses(ctx context.Context, cluster backup.Cluster, addresses []string) error {
	points, _, readErr := rollback.ReadPoints(ctx, cluster.Store, slog.New(slog.DiscardHandler)) // startHistory logs the same.
	addresses = addRecordedAddresses(addresses, points)
	reported, undecided, err := collectLosses(ctx, func() []multiraft.WaitingReplica {
		replies, _ := callLogNodes(ctx, cluster.Network, addresses, multiraft.FetchWaitingReplicas)
		return slices.Concat(replies...)
	})
	survey, surveyErr := surveyDisks(ctx, cluster, addresses, points)
	if surveyErr != nil {
		return surveyErr
	}
	lostShards, withheldShards := survey.selectLostShards()
	// A shard without a replica cannot report its loss. Without the map, it may run in a cell that the survey lacks.
	if errors.Is(err, errNoRollback) && survey.state != nil {
		if len(lostShards) > 0 {
			err = nil
		} else {
			a.printWithheldShards(withheldShards)
		}
	}
	if err = cmp.Or(err, readErr); err != nil {
		return err
	}
	if reported[statemachine.SystemShard] != nil {
		if err := a.requireDisksOfAddedShards(ctx, cluster, survey, withheldShards); err != nil {
			return err
		}
	}
	if err := a.acceptLosses(ctx, cluster, addresses, foundLosses{reported, undecided, lostShards}); err != nil {
		a.printWithheldShards(withheldShards)
		return err
	}
	if survey.state == nil { // The system shard has waited for the history.
		if survey, err = surveyDisks(ctx, cluster, addresses, points); err != nil {
			return describeUnfinishedRecovery(err)
		}
		var furtherShards membership.ShardFounders
		furtherShards, withheldShards = survey.selectLostShards()
		for shard := range lostShards {
			delete(furtherShards, shard)
			delete(withheldShards, shard)
		}
		if len(furtherShards) > 0 && survey.state != nil {
			err = a.acceptLosses(ctx, cluster, addresses, foundLosses{lostShards: furtherShards})
		}
	}
	if a.printWithheldShards(withheldShards); err != nil {
		return err
	}
	return describeUnfinishedRecovery(a.verifyRecovery(ctx, cluster))
}

// requireDisksOfAddedShards precedes a loss of the system shard, which creates each added shard with slots that it has forgotten.
// If only a minority of a shard's voters is absent, the others were rolled back, which is the loss to accept.
func (a lossAcceptance) requireDisksOfAddedShards(
	ctx context.Context, cluster backup.Cluster, survey *diskSurvey, withheldShards absentDisksByShard,
) error {
	foundingShardCount := cluster.Log.GetShardCount()
	usedShards, err := listUsedShards(ctx, cluster.Store, foundingShardCount)
	if err != nil {
		return err
	}
	for _, shard := range usedShards[foundingShardCount+1:] {
		if survey.hasVoterMajority(shard, withheldShards[shard]) {
			a.printWithheldShards(withheldShards)
			return fmt.Errorf("no loss was accepted, because the system shard may then create shard=%d again, empty; "+
				"--offline omits this check, and is safe only if those disks never return", shard)
		}
	}
	return nil
}

// acceptLosses starts a history, and waits until the system shard serves.
func (a lossAcceptance) acceptLosses(ctx context.Context, cluster backup.Cluster, addresses []string, losses foundLosses) error {
	for index, err := range announceHistory(ctx, cluster.Network, addresses, 0) {
		if errors.Is(err, rpc.ErrNoHandler) {
			return fmt.Errorf("the log node at %s runs a release without histories; upgrade it first", addresses[index])
		}
	}
	isLossAccepted := func(shard statemachine.ShardID) bool {
		return losses.reported[shard] != nil || losses.lostShards[shard] != nil
	}
	usedShards, err := listUsedShards(ctx, cluster.Store, cluster.Log.GetShardCount())
	if err != nil {
		return err
	}
	history, err := a.startHistory(ctx, cluster.Store, isLossAccepted, usedShards...)
	if err != nil {
		return err
	}
	a.printLosses(losses)
	// A node that misses the announcement learns the history from a poll or from the object store.
	announceHistory(ctx, cluster.Network, addFounderAddresses(addresses, losses.lostShards), history)
	a.printLine("Started history %d.", history)
	if err = recreateShards(ctx, cluster.Log, history, losses.lostShards); err == nil {
		_, err = statemachine.ReadVersion(ctx, cluster.Log, statemachine.SystemShard)
		err = describeWaitingCluster(err)
	}
	return describeUnfinishedRecovery(err)
}

func (a lossAcceptance) printLosses(losses foundLosses) {
	for _, shard := range slices.Sorted(maps.Keys(losses.reported)) {
		last, recorded := losses.reported[shard].LastEntry, losses.reported[shard].RecordedEntry
		if last.CompareTo(recorded) >= 0 || recorded.Index == rollback.EndOfTermIndex {
			a.printLine("A majority of the disks of shard %s were rolled back. It continues from index %d of term %d, and loses any later entries.",
				formatShard(shard), last.Index, last.Term)
			continue
		}
		a.printLine("Shard %s has lost entries up to index %d of term %d. It continues from index %d of term %d.",
			formatShard(shard), recorded.Index, recorded.Term, last.Index, last.Term)
	}
	for _, shard := range slices.Sorted(maps.Keys(losses.lostShards)) {
		a.printLine("Shard %s has no replica on any disk. It is created again, empty.", formatShard(shard))
	}
	for _, shard := range slices.Sorted(maps.Keys(losses.undecided)) {
		a.printLine("Shard %s is not included: it waits for %s, which may have its writes. "+
			"If it reports a rollback after their start, repeat this command.",
			formatShard(shard), losses.undecided[shard].FormatAwaitedNames())
	}
}

func (a lossAcceptance) printWithheldShards(withheldShards absentDisksByShard) {
	for _, shard := range slices.Sorted(maps.Keys(withheldShards)) {
		a.printLine("Shard %s is not included: no answering node has a replica, but an absent disk of %s may have one. "+
			"Stop those nodes, start them on their latest disks, and repeat this command if the shard still waits. "+
			"If those disks are lost, restore the cluster from a backup.",
			formatShard(shard), strings.Join(withheldShards[shard], ","))
	}
}

func describeUnfinishedRecovery(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the loss is accepted, but %w", err)
}

func describeWaitingCluster(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the cluster still waits; see 'logvec cluster status': %w", err)
}

// verifyRecovery waits for the repairs of the slots, and then verifies the collections.
func (a lossAcceptance) verifyRecovery(ctx context.Context, cluster backup.Cluster) error {
	if a.skipsVerification {
		return nil
	}
	if err := waitForRepairs(ctx, shardclient.NewClient(cluster.Log)); err != nil {
		return describeWaitingCluster(err)
	}
	a.printLine("The cluster serves again. Checking for unreadable collections; an interrupt stops only this check.")
	return verifyCluster(ctx, cluster, "", a.output)
}

func announceHistory(
	ctx context.Context, network rpc.Network, addresses []string, history statemachine.HistoryNumber,
) []error {
	announce := func(ctx context.Context, client *rpc.Client, address string) (struct{}, error) {
		return struct{}{}, multiraft.AnnounceHistory(ctx, client, address, history)
	}
	_, callErrors := callLogNodes(ctx, network, addresses, announce)
	return callErrors
}

package simulation

import (
	"bytes"
	"os"
	"os/exec"
	"path"
	"regexp"
	"strings"
	"testing"
)

const raftDirectory, restartDirectory = "log/multiraft/", "log/restart/"

// restartMutations each remove one part of the restart rule. A name starts with the part's number in rule.go.
var restartMutations = []mutation{
	{"1_confirmation", raftDirectory + "recovery.go", []string{"restart.NewUnconfirmedRule()", "restart.Rule{}"}},
	{"2_poll_of_learners", restartDirectory + "round.go", []string{"&& !isListed", "&& !isListed && !m.IsLearner"}},
	{"2_newest_configuration", raftDirectory + "restart.go", []string{"r.session.poller.learnConfig(r.group, answer.GetNewestConfig())", "if !r.restart.IsUnconfirmed() { r.session.poller.learnConfig(r.group, answer.GetNewestConfig()) }"}},
	{"2_sender_name", raftDirectory + "poll.go", []string{"p.queuedRounds, p.getTarget()", "p.queuedRounds, p.Address", " || reply.Name != p.name", ""}},
	{"3_answer_while_unconfirmed", raftDirectory + "poll.go", []string{"if r == nil {", "if r == nil || r.restart.IsUnconfirmed() {"}},
	{"3_no_vote_for_removed_replicas", raftDirectory + "poll.go", []string{"poller.learnConfig(group, request.Configs[group])", ""}},
	{"4_second_round", restartDirectory + "rule.go", []string{"r.round = newRound(o, &result)", "r.round, round.previous = newRound(o, &result), &result"}},
	{"4_complete_rounds", restartDirectory + "round.go", []string{"len(r.ListSilentNodes()) == 0", "len(r.ListSilentNodes()) <= len(r.Config.Members)/5"}},
	{"4_answer_with_data", restartDirectory + "round.go", []string{" && r.hasData()", ""}},
	{"5_polled_terms", restartDirectory + "rule.go", []string{"max(round.previous.term, result.term, o.Term)+1", "o.Term+1"}},
	{"5_term_increment", restartDirectory + "rule.go", []string{"result.term, o.Term)+1", "result.term, o.Term)"}},
	{"5_own_vote", raftDirectory + "restart.go", []string{"r.writeVote(term, r.id)", "r.writeVote(term, 0)"}},
	{"5_immediate_election", raftDirectory + "restart.go", []string{"case isFromLeader(m.messageType) && ", "case false && isFromLeader(m.messageType) && "}},
	{"6_vote_floor", restartDirectory + "rule.go", []string{"= false, term, floor", "= false, term, raftgroup.Position{}"}},
	{"6_floor_of_both_rounds", restartDirectory + "rule.go", []string{"raftgroup.SelectLaterPosition(round.previous.lastEntry, result.lastEntry)", "result.lastEntry"}},
	{"6_falling_floor", restartDirectory + "rule.go", []string{"floor.CompareTo(r.voteFloor) < 0", "false"}},
	{"6_floor_of_voters_only", restartDirectory + "round.go", []string{" && !m.IsLearner && answer.Config.IsVoter(m.ReplicaID)", ""}},
	{"7_creation_by_one_process", raftDirectory + "snapshot_receive.go", []string{"!isExisting && own.BootID != s.bootID", "false"}},
	{"7_replacement_of_missing_replicas", raftDirectory + "membership.go", []string{" || remote.isMissing", ""}},
	{"7_replacement_of_restarted_learners", raftDirectory + "membership.go", []string{"(m.IsLearner && hasRestarted)", "(false && hasRestarted)"}},
	{"8_no_proposal_during_a_change", raftDirectory + "replica_raft.go", []string{"r.isChangingConfig() || ", ""}},
	{"8_no_promotion_beside_a_predecessor", raftDirectory + "membership.go", []string{" && !r.config.HasPredecessor(m.Name, m.ReplicaID)", ""}},
	{"8_removal_stored_by_all_voters", restartDirectory + "rule.go", []string{" && round.isStoredByAllVoters()", ""}},
	{"8_configuration_of_a_removed_replica", raftDirectory + "recovery.go", []string{"maps.Copy(s.poller.learnedConfigs, s.checkpointer.state.LearnedConfigs)", ""}},
	{"retired_name", raftDirectory + "marker.go", []string{"case stored.IsRetired:", "case false:"}},
}

var failedTestPattern = regexp.MustCompile(`(?m)^(?:--- FAIL|panic): .{0,100}`)

// listRestartTests omits the package's other tests, so that a failure of one of them does not count as a detection.
func listRestartTests(t *testing.T) (names []string) {
	for _, subject := range []string{"restart", "poll", "learner", "membership", "marker"} {
		source, err := os.ReadFile(path.Join("../../internal", raftDirectory, subject+"_test.go"))
		requireNoError(t, err)
		for _, match := range regexp.MustCompile(`(?m)^func (Test\w+)`).FindAllSubmatch(source, -1) {
			names = append(names, string(match[1]))
		}
	}
	return names
}

// TestRestartMutationsAreDetected requires that a test of the mutated package fails. Most parts of the rule matter
// only in a race that random faults do not reach, so those tests script the messages.
func TestRestartMutationsAreDetected(t *testing.T) {
	requireScriptedDetection(t, raftDirectory, "^("+strings.Join(listRestartTests(t), "|")+")$", restartMutations)
}

// requireScriptedDetection runs the tests that match pattern, in a directory below internal.
func requireScriptedDetection(t *testing.T, directory, pattern string, mutations []mutation) {
	mutations = selectMutations(t, mutations)
	runTests := func(t *testing.T, m mutation) ([]byte, error) {
		return exec.CommandContext(t.Context(), "go", "test", "-overlay", m.writeOverlay(t), "-vet=off", "-count=1", "-timeout=2m", "-run="+pattern,
			path.Join("../../internal", directory)).CombinedOutput()
	}
	if output, err := runTests(t, mutation{path: mutations[0].path}); err != nil {
		t.Fatalf("the tests fail without a mutation: %v\n%s", err, output)
	}
	for _, m := range mutations {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			output, _ := runTests(t, m)
			failures := failedTestPattern.FindAll(output, -1)
			if len(failures) == 0 || bytes.Contains(failures[0], []byte("test timed out")) {
				t.Fatalf("the mutation was not detected:\n%s", output)
			}
			t.Logf("failure_count=%d, first: %s", len(failures), failures[:min(3, len(failures))])
		})
	}
}

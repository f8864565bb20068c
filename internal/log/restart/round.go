package restart

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
)

// Round collects the answers to requests that were sent after its creation. Only its Rule changes it.
type Round struct {
	Config    raftgroup.Config
	StartTick int64
	// Answers is keyed by node name.
	Answers map[string]Answer

	// These identify the polling replica.
	nodeName  string
	replicaID uint64
	// previous is the result of the preceding complete round of Config, or nil.
	previous *roundResult
}

// roundResult holds the highest term of a round's members, and the highest last position of its voters.
type roundResult struct {
	term      uint64
	lastEntry raftgroup.Position
}

func newRound(o Observation, previous *roundResult) *Round {
	return &Round{
		Config: o.Config, StartTick: o.Tick, Answers: map[string]Answer{},
		nodeName: o.NodeName, replicaID: o.ReplicaID, previous: previous,
	}
}

// ListPolledNodes returns each node that must answer, once.
func (r *Round) ListPolledNodes() (nodes []raftgroup.Node) {
	for _, m := range r.Config.Members {
		isListed := slices.ContainsFunc(nodes, func(node raftgroup.Node) bool { return node.Name == m.Name })
		if m.Name != r.nodeName && !isListed {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// ListSilentNodes returns the polled nodes that have not answered.
func (r *Round) ListSilentNodes() []raftgroup.Node {
	return slices.DeleteFunc(r.ListPolledNodes(), func(node raftgroup.Node) bool {
		_, hasAnswered := r.Answers[node.Name]
		return hasAnswered
	})
}

// IsComplete reports whether all polled nodes have answered, and not all from empty disks.
func (r *Round) IsComplete() bool { return len(r.ListSilentNodes()) == 0 && r.hasData() }

// hasData is true for an only voter, which is not a minority, and whose learners may have no replica yet.
func (r *Round) hasData() bool {
	hasConfig := func(m raftgroup.Member) bool { return r.Answers[m.Name].GetNewestConfig().GetVersion() > 0 }
	isOnlyVoter := slices.Equal(r.Config.GetConfState().Voters, []uint64{r.replicaID})
	return isOnlyVoter || slices.ContainsFunc(r.Config.Members, hasConfig)
}

func (r *Round) isStoredByAllVoters() bool {
	return !slices.ContainsFunc(r.Config.Members, func(m raftgroup.Member) bool {
		return !m.IsLearner && r.Answers[m.Name].StoredConfigVersion < r.Config.GetVersion()
	})
}

func (r *Round) computeResult(o Observation) roundResult {
	result := roundResult{term: o.RecordedEntry.Term, lastEntry: o.RecordedEntry}
	for _, m := range r.Config.Members {
		answer := r.Answers[m.Name]
		result.term = max(result.term, answer.Term)
		// A replica that does not know that it is a voter cannot campaign, so nobody could reach its floor.
		if answer.ReplicaID == m.ReplicaID && !m.IsLearner && answer.Config.IsVoter(m.ReplicaID) {
			result.lastEntry = raftgroup.SelectLaterPosition(result.lastEntry, answer.LastEntry)
		}
	}
	if IsMajorityRecovering(r.Config, r.Answers) {
		result.term = generateUniqueTerm(max(result.term, o.Term), o.Time)
	}
	return result
}

// DescribeRestart is for the round that would confirm the polling replica, whose log ends at lastEntry.
//
// A replica records only entries of its current term. So the later records of a confirmed member have at least the term of
// its answer. A restarted one first takes a term above those of all logs, and so exceeds the last entry of the preceding round.
func (r *Round) DescribeRestart(lastEntry raftgroup.Position) rollback.UncheckedRestart {
	restartLimit := raftgroup.SelectLaterPosition(r.previous.lastEntry, lastEntry)
	logs := map[string]rollback.PolledLog{}
	for _, m := range r.Config.Members {
		answer := r.Answers[m.Name]
		log := rollback.PolledLog{ReplicaID: answer.ReplicaID, LastEntry: answer.LastEntry, RecordLimit: restartLimit}
		if !answer.hasRestarted(m) {
			log.RecordLimit = raftgroup.Position{Term: answer.Term}
		}
		logs[m.Name] = log
	}
	logs[r.nodeName] = rollback.PolledLog{ReplicaID: r.replicaID, LastEntry: lastEntry, RecordLimit: restartLimit}
	return rollback.UncheckedRestart{Config: r.Config, Logs: logs}
}

// generateUniqueTerm returns at least minTerm+rollback.MinRestartTermIncrease. The result is random if an earlier clock
// error has put minTerm ahead of now.
func generateUniqueTerm(minTerm uint64, now time.Time) uint64 {
	const maxSkewMilliseconds, randomTermCount = 1000, 1 << 16
	clockTerm := uint64(max(0, now.UnixMilli()))
	if minTerm > clockTerm+maxSkewMilliseconds {
		minTerm += rand.Uint64N(randomTermCount)
	}
	return max(minTerm+rollback.MinRestartTermIncrease, clockTerm)
}

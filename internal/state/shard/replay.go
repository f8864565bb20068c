package shard

// This file has every difference between Apply at version.Floor and Apply at an earlier version. Only the log of an earlier
// release has such commands, and each replica must compute the state that this release computed.

import (
	"cmp"
	"math"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// applyRules is the shard's version at a command.
type applyRules struct{ active version.Version }

// currentRules apply to an image, which has no log.
var currentRules = applyRules{version.Binary}

func getRules(command *statemachine.Command) applyRules { return applyRules{command.Version} }

func (r applyRules) validatesState() bool { return r.active >= version.StateValidation }

func (r applyRules) tracksWrites() bool         { return r.active >= version.ConditionalWrites }
func (r applyRules) countsByIncarnation() bool  { return r.validatesState() }
func (r applyRules) countsExpiries() bool       { return r.validatesState() }
func (r applyRules) renewsKeyGenerations() bool { return r.validatesState() }
func (r applyRules) movesUsageExactly() bool    { return r.validatesState() }

func (r applyRules) losesForksWithoutSource(history statemachine.HistoryNumber) bool {
	return r.validatesState() || history > 0
}

func (r applyRules) restrictForks(specs []shardproto.ForkSpec) {
	for index := range specs {
		specs[index].HasTTL = specs[index].HasTTL && r.validatesState()
	}
}

func (r applyRules) restrictPlan(plan *shardproto.JobPlan) {
	if !r.validatesState() {
		plan.DeadRowTime = nil
	}
}

// restrictOutput drops case-folded segments, because release 7af6b8b reads their flag as an unknown kind and rejects the output.
func (r applyRules) restrictOutput(segments []collection.Segment) []collection.Segment {
	if !r.validatesState() && slices.ContainsFunc(segments, func(output collection.Segment) bool { return output.IsTextCaseFolded }) {
		return nil
	}
	return segments
}

// applyCommit refuses the segments of an old job, which lack write offsets, once clients can see those. They would change the
// versions and the order of records that nobody has written.
func (m *Machine) applyCommit(request shardproto.CommitRequest, command *statemachine.Command) (shardproto.CommitResult, error) {
	rules := getRules(command)
	if request.LacksWriteOffsets && rules.validatesState() && m.jobs.FindJob(request.Epoch) != nil {
		return shardproto.CommitResult{}, errcode.Errorf(errcode.Fenced,
			"commit job: epoch=%d has written the format of an earlier version than shard_version=%d", request.Epoch, command.Version)
	}
	result, err := m.commitJob(request, command.Time, rules)
	if !rules.tracksWrites() {
		// A view that folded these batches later would have other write offsets than their segments. This state is not stored.
		m.registry.TrimHistory(command.Location.Index, command.Time, math.MaxInt)
	}
	return result, err
}

func (m *Machine) validateKeys(moved *shardproto.MovedKeys, ids []collection.ID, rules applyRules) error {
	if rules.validatesState() {
		return m.writeKeys.ValidateImport(moved, ids)
	}
	moved.FirstSequences = nil
	return m.writeKeys.CheckCursors(moved)
}

func (m *Machine) validateTransfer(transfer *shardproto.Transfer, rules applyRules) error {
	err := m.validateKeys(&transfer.Keys, transfer.ListCollectionIDs(), rules)
	if rules.validatesState() {
		return cmp.Or(err, m.blobs.ValidateImport(transfer))
	}
	return cmp.Or(removeNewerFields(transfer), err)
}

// removeNewerFields makes a transfer what release 7af6b8b decodes. It refuses the manifests that that release cannot read.
func removeNewerFields(t *shardproto.Transfer) error {
	t.History, t.TargetRemovalCount, t.IncarnationCounts = 0, 0, nil
	return t.VisitManifests(func(moved *shardproto.MovedCollection, encoded []byte) error {
		moved.NeedsCaseFoldedText, moved.ExpiryCount = false, 0
		entries, _ := manifest.DecodeEntries(encoded) // They were validated.
		if len(t.PackedManifests) > 0 || slices.ContainsFunc(entries, func(entry manifest.Entry) bool { return entry.IsTextCaseFolded }) {
			return errcode.Errorf(errcode.InvalidArgument,
				"slot transfer of shard=%d: the manifest of collection_id=%s needs shard_version=%d", t.Source, moved.ID, version.StateValidation)
		}
		return nil
	})
}

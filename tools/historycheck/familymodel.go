package main

import (
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// member is a live or deleted collection of a family.
type member struct {
	// id is 0 until a response reveals it.
	id, version int64
	nameIndex   int
	// writeStart is the latest start of an applied upsert. deleteStart is 0 for a live collection.
	writeStart, deleteStart int64
}

// familyState has the live members by name index, and then the recycle bin, newest first.
type familyState []member

func (s familyState) findName(nameIndex int) int {
	return slices.IndexFunc(s, func(m member) bool { return m.deleteStart == 0 && m.nameIndex == nameIndex })
}

func (s familyState) findID(id int64, isDeleted bool) int {
	return slices.IndexFunc(s, func(m member) bool { return m.id == id && (m.deleteStart != 0) == isDeleted })
}

func (s familyState) sortMembers() {
	getRank := func(m member) int {
		if m.deleteStart != 0 {
			return familyNameCount
		}
		return m.nameIndex
	}
	slices.SortStableFunc(s, func(left, right member) int { return getRank(left) - getRank(right) })
}

// addMember applies a creation, a fork or a restore, of which the result has the record version.
func (s familyState) addMember(o *Operation, version int64) (next familyState, isExpected bool) {
	if s.findName(o.Sent[0].Index) >= 0 {
		return s, o.Status == 409
	}
	added := member{nameIndex: o.Sent[0].Index, version: version}
	if len(o.Returned) == 1 {
		added.id = o.Returned[0].Vector
		isExpected = o.Returned[0].Index == added.nameIndex && s.findID(added.id, false) < 0 && s.findID(added.id, true) < 0
	}
	return append(s, added), isExpected
}

// matchListing stores the IDs that the listing o reveals.
func (s familyState) matchListing(o *Operation) bool {
	rows := o.Returned
	for index, m := range s {
		if (m.deleteStart != 0) != (o.Kind == "list_bin") {
			continue
		}
		if len(rows) == 0 || rows[0].Index != m.nameIndex || (m.id != 0 && m.id != rows[0].Vector) {
			return false
		}
		s[index].id, rows = rows[0].Vector, rows[1:]
	}
	return o.isSuccess() && len(rows) == 0
}

// applyFamilyOperation may modify s. It reports whether the recorded response is the expected one.
func applyFamilyOperation(s familyState, o *Operation) (next familyState, isExpected bool) {
	index := s.findID(o.Generation, o.Kind == "restore" || o.Kind == "purge")
	switch o.Kind {
	case "list", "list_bin":
		return s, s.matchListing(o)
	case "create":
		return s.addMember(o, 0)
	case "swap", "drop", "drop_permanently":
		index = s.findName(o.Sent[0].Index)
	}
	if index < 0 {
		return s, o.Status == 404
	}
	target := s[index]
	if o.Status == 504 && target.writeStart > o.End && slices.Contains([]string{"upsert", "drop", "drop_permanently"}, o.Kind) {
		return s, false
	}
	switch o.Kind {
	case "fork":
		if o.isIndeterminate() && target.writeStart > o.End {
			return s, false
		}
		return s.addMember(o, target.version)
	case "restore":
		next, isExpected = s.addMember(o, target.version)
		if len(next) > len(s) {
			next = slices.Delete(next, index, index+1)
		}
		return next, isExpected
	case "swap":
		otherIndex := s.findName(o.Sent[1].Index)
		if otherIndex < 0 {
			return s, o.Status == 404
		}
		s[index].nameIndex, s[otherIndex].nameIndex = s[otherIndex].nameIndex, target.nameIndex
	case "drop":
		target.deleteStart = max(1, o.Start)
		s = slices.Insert(slices.Delete(s, index, index+1), 0, target)
	case "drop_permanently", "purge":
		s = slices.Delete(s, index, index+1)
	case "upsert":
		s[index].version, s[index].writeStart = o.ID, max(target.writeStart, o.Start)
	case "get":
		return s, o.isSuccess() && o.getVersion() == target.version
	}
	return s, o.isSuccess()
}

func computeFamilyStates(state familyState, o *Operation, recycleAge time.Duration) (states []any) {
	if o.isIndeterminate() {
		states = append(states, state)
	}
	for {
		next, isExpected := applyFamilyOperation(slices.Clone(state), o)
		if isExpected || o.isIndeterminate() {
			next.sortMembers()
			states = append(states, next)
		}
		// Entries expire oldest first, and only requests to the bin observe that.
		if len(state) == 0 || !slices.Contains([]string{"restore", "purge", "list_bin"}, o.Kind) {
			return states
		}
		oldest := state[len(state)-1]
		if oldest.deleteStart == 0 || o.End-oldest.deleteStart < int64(recycleAge) {
			return states
		}
		state = state[:len(state)-1]
	}
}

func (c *checker) checkFamily(all []*Operation) {
	model := porcupine.NondeterministicModel{
		Init:  func() []any { return []any{familyState{}} },
		Equal: func(left, right any) bool { return slices.Equal(left.(familyState), right.(familyState)) },
		Step: func(state, input, _ any) []any {
			return computeFamilyStates(state.(familyState), input.(*Operation), c.header.RecycleAge)
		},
	}
	var history []porcupine.Operation
	var operations []*Operation
	for _, o := range all {
		if isCatalogResult(o) || (o.isWrite() && o.isIndeterminate()) {
			history = append(history, porcupine.Operation{Input: o, Call: o.Start, Return: getCommandDeadline(o, all)})
			operations = append(operations, o)
		}
	}
	if len(history) > 0 {
		c.searchLinearization(model.ToModel(), history, operations, false)
	}
}

// Package history records what concurrent clients send and receive through the HTTP API, and checks the
// record for linearizability against a sequential model of Chroma's semantics.
//
// Requests address a group of groupSize record IDs, so that each group is a separate, small history in
// which writers conflict and batches are visible whole or not at all. Every written value is the
// writer's unique ID. The model shares no code with the server.
package history

import (
	"fmt"
	"slices"
)

const groupSize = 4

type operationKind uint8

const (
	kindAdd operationKind = iota
	kindUpsert
	kindUpdate
	kindDelete
	kindDeleteWhere
	// kindPatch increments the counters of the records that its members or the filter of kindDeleteWhere select.
	kindPatch
	// kindExpire gives its members an expiry time in the past.
	kindExpire
	// kindIfVersions and kindCommit write what they computed from operation.returned, if that is still current.
	kindIfVersions
	kindCommit
	// kindDrop deletes the collection, its database or its tenant.
	kindDrop
	// kindCreate and kindLookup belong to the history of a collection name, with kindDrop.
	kindCreate
	kindLookup
	kindGet
	kindQuery
	kindCount
	// kindChanges is the copy of a feed's consumer, which has no order.
	kindChanges
)

func (k operationKind) String() string {
	return [...]string{
		"add", "upsert", "update", "delete", "delete_where", "patch", "expire", "if_versions", "commit",
		"drop", "create", "lookup", "get", "query", "count", "changes",
	}[k]
}

func (k operationKind) isRecordWrite() bool { return k <= kindCommit }

type outcome uint8

const (
	outcomeSuccess outcome = iota
	outcomeNotFound
	// outcomeRejected operations must have no effect, so they are left out of the check: a value that
	// one of them wrote matches no state.
	outcomeRejected
	// outcomeTimedOut is a 504: possibly applied, but not after a write that began after the response.
	outcomeTimedOut
	// outcomeDisconnected may be applied at any later time.
	outcomeDisconnected
)

func (o outcome) String() string {
	return [...]string{"success", "not_found", "rejected", "timed_out", "disconnected"}[o]
}

// A row has one writer ID per field; zero is absent.
const (
	fieldVector = iota
	fieldDocument
	fieldFirstKey
	fieldSecondKey
	fieldCount
)

type row struct {
	// member is the record's index in its group.
	member  uint8
	writers [fieldCount]uint32
	counter uint32
}

// rowList holds the present records of a group in insertion order.
type rowList struct {
	rows     [groupSize]row
	rowCount int
}

func (l *rowList) findRow(member uint8) int {
	return slices.IndexFunc(l.rows[:l.rowCount], func(candidate row) bool { return candidate.member == member })
}

func (l *rowList) addRow(added row) {
	l.rows[l.rowCount] = added
	l.rowCount++
}

func (l *rowList) removeRows(isRemoved func(row) bool) (removedCount int) {
	removedCount = l.rowCount - len(slices.DeleteFunc(l.rows[:l.rowCount], isRemoved))
	l.rowCount -= removedCount
	return removedCount
}

func (l *rowList) sortByMember() {
	slices.SortFunc(l.rows[:l.rowCount], func(left, right row) int { return int(left.member) - int(right.member) })
}

// operation is one request with its response. Times are nanoseconds on the recorder's monotonic clock.
type operation struct {
	startTime, endTime int64
	kind               operationKind
	outcome            outcome
	// writer is the written value, for kindCreate the collection's incarnation, and for kindDrop the latest incarnation that it may delete.
	writer uint32
	// members and fields are bit sets of what a write names.
	members, fields uint8
	// removesSecondKey makes a write send null for the second metadata key.
	removesSecondKey bool
	// isIdempotent lets a kindDrop succeed on a deleted collection: a tenant's deletion joins an unfinished one.
	isIdempotent bool

	// returned is the answer to a read, or what a conditional write has read.
	returned rowList
	// count is the answer to a count, a patch or a delete by filter, or the incarnation that a lookup found.
	count int
}

func (o *operation) String() string {
	return fmt.Sprintf("[%.6f, %.6f] %s writer=%d members=%04b fields=%04b removes_second_key=%t -> %s count=%d rows=%v",
		float64(o.startTime)/1e9, float64(o.endTime)/1e9, o.kind, o.writer, o.members, o.fields, o.removesSecondKey,
		o.outcome, o.count, o.returned.rows[:o.returned.rowCount])
}

// modelState is a group of records, or a collection name.
type modelState struct {
	rowList
	isDropped bool
	// incarnation is the collection that holds the name, or zero.
	incarnation uint32
	// latestWriteStart is the latest start time of an acknowledged write that is already ordered.
	latestWriteStart int64
}

// applyOperation returns whether the response is possible in state, and the next state. An operation
// with an unknown outcome always applies if it can: the search orders one that was lost after all others.
func applyOperation(state modelState, op *operation) (bool, modelState) {
	isUnknown := op.outcome == outcomeTimedOut || op.outcome == outcomeDisconnected
	switch {
	case op.kind == kindCreate:
		return true, modelState{incarnation: op.writer}
	case op.kind == kindLookup:
		return op.count == int(state.incarnation), state
	case op.kind == kindDrop:
		return applyDrop(state, op, isUnknown)
	case state.isDropped || op.outcome == outcomeNotFound:
		return state.isDropped && op.outcome != outcomeSuccess, state
	case op.kind == kindGet:
		return op.returned == state.rowList, state
	case op.kind == kindQuery || op.kind == kindChanges:
		expected, returned := state.rowList, op.returned
		expected.sortByMember()
		returned.sortByMember()
		return returned == expected, state
	case op.kind == kindCount:
		return op.count == state.rowCount, state
	case op.outcome == outcomeTimedOut && state.latestWriteStart > op.endTime:
		return true, state
	}
	if !isUnknown {
		state.latestWriteStart = max(state.latestWriteStart, op.startTime)
	}
	switch op.kind {
	case kindDelete, kindExpire:
		state.removeRows(func(candidate row) bool { return op.members&(1<<candidate.member) != 0 })
	case kindDeleteWhere:
		removedCount := state.removeRows(func(candidate row) bool { return isOdd(candidate.writers[fieldFirstKey]) })
		return isUnknown || removedCount == op.count, state
	case kindPatch:
		patchedCount := applyPatch(&state.rowList, op)
		return isUnknown || patchedCount == op.count, state
	case kindIfVersions, kindCommit:
		isApplied := applyConditionalWrite(&state.rowList, op)
		return isUnknown || isApplied, state
	default:
		for member := range uint8(groupSize) {
			if op.members&(1<<member) != 0 {
				writeRow(&state.rowList, op, member)
			}
		}
	}
	return true, state
}

func applyDrop(state modelState, op *operation, isUnknown bool) (bool, modelState) {
	switch {
	case op.outcome == outcomeNotFound:
		return state.isDropped, state
	case state.incarnation > op.writer || op.outcome == outcomeTimedOut && state.latestWriteStart > op.endTime:
		return isUnknown, state
	default:
		return isUnknown || op.isIdempotent || !state.isDropped, modelState{isDropped: true}
	}
}

// isOdd is the predicate of a delete by filter. It is stored as a metadata key beside the first key.
func isOdd(writer uint32) bool { return writer%2 == 1 }

func writeRow(list *rowList, op *operation, member uint8) {
	index := list.findRow(member)
	if index >= 0 && op.kind == kindAdd || index < 0 && op.kind == kindUpdate {
		return
	}
	if index < 0 {
		index = list.rowCount
		list.addRow(row{member: member})
	}
	for field := range fieldCount {
		if op.fields&(1<<field) != 0 {
			list.rows[index].writers[field] = op.writer
		}
	}
	if op.removesSecondKey {
		list.rows[index].writers[fieldSecondKey] = 0
	}
}

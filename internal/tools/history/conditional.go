package history

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// conditionalShare of the requests are a transaction's read, followed by a patch, an expiry or a conditional write.
const conditionalShare = 0.15

// applyPatch returns the number of selected records.
func applyPatch(list *rowList, op *operation) (patchedCount int) {
	for index := range list.rowCount {
		selected := &list.rows[index]
		if op.members&(1<<selected.member) != 0 || op.members == 0 && isOdd(selected.writers[fieldFirstKey]) {
			selected.counter++
			patchedCount++
		}
	}
	return patchedCount
}

// getRow returns the zero row for an absent member.
func (l *rowList) getRow(member uint8) row {
	if index := l.findRow(member); index >= 0 {
		return l.rows[index]
	}
	return row{}
}

// getWrittenMembers returns the member that a conditional write upserts, and the one that a commit also deletes.
func (o *operation) getWrittenMembers() (upserted, deleted uint8) {
	return uint8(o.writer % groupSize), uint8((o.writer + 1) % groupSize)
}

// applyConditionalWrite returns false if a record that op depends on differs from what it has read.
func applyConditionalWrite(list *rowList, op *operation) (isApplied bool) {
	upserted, deleted := op.getWrittenMembers()
	if list.getRow(upserted) != op.returned.getRow(upserted) || op.kind == kindCommit && *list != op.returned {
		return false
	}
	writeRow(list, op, upserted)
	list.rows[list.findRow(upserted)].counter++
	list.removeRows(func(candidate row) bool { return op.kind == kindCommit && candidate.member == deleted })
	return true
}

type snapshotAnswer struct {
	getAnswer
	Versions  []uint64
	ReadToken uint64 `json:"read_token"`
}

// readSnapshot sets the response of op. token is nil for the current snapshot.
func (r *Recorder) readSnapshot(
	endpoint, collectionPath string, groupIndex int, token *uint64, op *operation,
) (answer snapshotAnswer, err error) {
	body := jsonObject{"read_token": token, "include": []string{"embeddings", "documents", "metadatas", "versions"}}
	if body["ids"] = listRecordIDs(groupIndex, allMembers); isOdd(op.writer) {
		body["ids"], body["where"] = nil, jsonObject{"group": groupIndex}
	}
	op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collectionPath+"/conditional/get", body, &answer)
	if err == nil && len(answer.Versions) != len(answer.IDs) {
		err = fmt.Errorf("%w: versions=%v for ids=%v", errMalformedAnswer, answer.Versions, answer.IDs)
	}
	if err == nil {
		op.returned, err = r.convertToRows(&answer.getAnswer, groupIndex)
	}
	return answer, err
}

// sendConditionalWrite reads a group, writes it, and sometimes reads the first snapshot again. It reports
// whether the server answered.
func (r *Recorder) sendConditionalWrite(
	random *rand.Rand, endpoint, collectionPath string, groupIndex int, group *operationLog,
) bool {
	var snapshot snapshotAnswer
	var err error
	read := &operation{kind: kindGet, writer: r.lastWriter.Add(1)}
	r.recordOperation(group, read, func() error {
		snapshot, err = r.readSnapshot(endpoint, collectionPath, groupIndex, nil, read)
		return err
	})
	if err != nil {
		return read.outcome <= outcomeNotFound || formatOutcome(err) == fmt.Sprint(http.StatusNotImplemented)
	}
	op := &operation{
		kind: kindPatch + operationKind(random.IntN(4)), writer: r.lastWriter.Add(1),
		members: uint8(random.IntN(2) * random.IntN(allMembers+1)), fields: 1 << fieldVector, returned: read.returned,
	}
	if op.kind == kindExpire && !r.sendsExpiry() {
		op.kind = kindPatch
	}
	route, body := r.createConditionalBody(groupIndex, op, &snapshot)
	r.recordOperation(group, op, func() error {
		var answer struct{ Patched int }
		op.outcome, err = r.sendRequest(endpoint, http.MethodPost, collectionPath+"/"+route, body, &answer)
		op.count = answer.Patched
		return err
	})
	r.mutex.Lock()
	r.result.ConditionalWrites[op.kind.String()+" "+formatOutcome(err)]++
	r.mutex.Unlock()
	if err == nil && random.IntN(4) == 0 {
		repeated := &operation{kind: kindGet, writer: r.lastWriter.Add(1)}
		_, err = r.readSnapshot(endpoint, collectionPath, groupIndex, &snapshot.ReadToken, repeated)
		if errors.Is(err, errMalformedAnswer) || err == nil && repeated.returned != read.returned {
			r.reportViolation(collectionPath, errors.Join(err, fmt.Errorf("one token gave %s and %s", read, repeated)))
		}
	}
	return op.outcome <= outcomeNotFound || formatOutcome(err) == fmt.Sprint(http.StatusConflict)
}

func (r *Recorder) createConditionalBody(
	groupIndex int, op *operation, snapshot *snapshotAnswer,
) (route string, body jsonObject) {
	if op.kind == kindExpire {
		ids := append([]string{}, listRecordIDs(groupIndex, op.members)...)
		unixSeconds := 1e9
		if age := maxExpiryDelay + time.Duration(op.writer%128)*100*time.Millisecond; r.config.HasExactClocks && age <= maxRecentExpiryAge {
			unixSeconds = float64(time.Now().Add(-age).UnixMilli()) / 1000
		}
		return "patch", jsonObject{"ids": ids, "metadata": jsonObject{"logvec:expires_at": unixSeconds}}
	}
	if op.kind == kindPatch {
		body = jsonObject{"increment": jsonObject{"counter": 1}, "ids": listRecordIDs(groupIndex, op.members)}
		if op.members == 0 {
			body["where"] = jsonObject{"$and": []jsonObject{{"group": groupIndex}, {"odd": true}}}
		}
		return "patch", body
	}
	upserted, deleted := op.getWrittenMembers()
	id := formatRecordID(groupIndex, upserted)
	body = jsonObject{
		"ids": []string{id}, "embeddings": [][]float32{r.createVector(op.writer)},
		"metadatas": []jsonObject{{"group": groupIndex, "counter": op.returned.getRow(upserted).counter + 1}},
	}
	if op.kind == kindIfVersions {
		body["if_versions"] = []uint64{0}
		if index := slices.Index(snapshot.IDs, id); index >= 0 {
			body["if_versions"] = snapshot.Versions[index : index+1]
		}
		return "upsert", body
	}
	return "conditional/commit", jsonObject{
		"read_token": snapshot.ReadToken, "read_ids": listRecordIDs(groupIndex, allMembers),
		"operations": []jsonObject{
			{"operation": "upsert", "payload": body},
			{"operation": "delete", "payload": jsonObject{"ids": []string{formatRecordID(groupIndex, deleted)}}},
		},
	}
}

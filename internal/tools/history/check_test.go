package history

import (
	"testing"
	"time"
)

func createUpsert(startTime int64, writer uint32, members uint8, result outcome) *operation {
	return &operation{startTime: startTime, endTime: startTime + 5, kind: kindUpsert, writer: writer, members: members, fields: 1 << fieldVector, outcome: result}
}

func createDrop(startTime int64, result outcome) *operation {
	return &operation{startTime: startTime, endTime: startTime + 5, kind: kindDrop, writer: 1, outcome: result}
}

// createGet returns a get that saw one row per writer, for members 0, 1 and so on.
func createGet(startTime int64, writers ...uint32) *operation {
	op := &operation{startTime: startTime, endTime: startTime + 5, kind: kindGet}
	for member, writer := range writers {
		op.returned.addRow(row{member: uint8(member), writers: [fieldCount]uint32{writer}})
	}
	return op
}

func TestCheckerSeparatesValidFromInvalidHistories(t *testing.T) {
	deletion := &operation{startTime: 20, endTime: 25, kind: kindDelete, members: allMembers}
	drop, timedOutDrop := createDrop(20, outcomeSuccess), createDrop(0, outcomeTimedOut)
	laterWrite, missingRead := createUpsert(10, 1, 1, outcomeSuccess), &operation{startTime: 16, endTime: 18, kind: kindGet, outcome: outcomeNotFound}
	for _, testCase := range []struct {
		name       string
		isValid    bool
		operations []*operation
	}{
		{"concurrent read misses write", true, []*operation{createUpsert(0, 1, 1, outcomeSuccess), createGet(3)}},
		{"later read misses write", false, []*operation{createUpsert(0, 1, 1, outcomeSuccess), createGet(10)}},
		{"partial batch", false, []*operation{createUpsert(0, 1, 3, outcomeSuccess), createGet(3, 1)}},
		{"value that was never accepted", false, []*operation{createGet(10, 1)}},
		{"resurrected record", false, []*operation{createUpsert(0, 1, 1, outcomeSuccess), deletion, createGet(30, 1)}},
		{"resurrected collection", false, []*operation{drop, createGet(30)}},
		{"404 for a live collection", false, []*operation{createUpsert(0, 1, 1, outcomeNotFound)}},
		{"504 is lost", true, []*operation{createUpsert(0, 1, 1, outcomeTimedOut), createGet(10), deletion, createGet(30)}},
		{"504 appears late", true, []*operation{createUpsert(0, 1, 1, outcomeTimedOut), createGet(10), createGet(30, 1)}},
		{"504 appears after a later write", false, []*operation{createUpsert(0, 1, 1, outcomeTimedOut), deletion, createGet(30, 1)}},
		{"lost connection appears after a later write", true, []*operation{createUpsert(0, 1, 1, outcomeDisconnected), deletion, createGet(30, 1)}},
		{"unknown write applies twice", false, []*operation{createUpsert(0, 1, 1, outcomeDisconnected), createGet(10, 1), deletion, createGet(30, 1)}},
		{"504 drop is lost", true, []*operation{timedOutDrop, laterWrite, drop}},
		{"504 drop appears late", true, []*operation{timedOutDrop, createGet(10), missingRead, createDrop(20, outcomeNotFound)}},
		{"504 drop appears after a concurrent write", true, []*operation{timedOutDrop, createUpsert(4, 1, 1, outcomeSuccess), missingRead}},
		{"504 drop appears after a later write", false, []*operation{timedOutDrop, laterWrite, missingRead, drop}},
		{"repeated drop finds nothing after a later write", false, []*operation{timedOutDrop, laterWrite, createDrop(20, outcomeNotFound)}},
		{"drop with a lost connection appears after a later write", true, []*operation{createDrop(0, outcomeDisconnected), laterWrite, missingRead}},
		{"collection is deleted twice", false, []*operation{timedOutDrop, missingRead, drop}},
		{"504 drop deletes the next collection", false, []*operation{
			{kind: kindCreate, writer: 1}, timedOutDrop, drop, {startTime: 30, endTime: 35, kind: kindCreate, writer: 2}, {startTime: 40, endTime: 45, kind: kindLookup},
		}},
		{"wrong count of deleted records", false, []*operation{{kind: kindDeleteWhere, count: 1}}},
		{"lookup finds a deleted name", false, []*operation{{kind: kindCreate, writer: 1}, drop, {startTime: 30, endTime: 35, kind: kindLookup, count: 1}}},
	} {
		if err := checkOperations(testCase.operations, time.Minute); (err == nil) != testCase.isValid {
			t.Errorf("%s: expected valid=%t, got %v", testCase.name, testCase.isValid, err)
		}
	}
}

func TestCheckerFinishesWithManyDisconnectedWrites(t *testing.T) {
	// The final read shows that all 40 writes to member 1 were lost, which is one of 2^40 possibilities.
	var operations []*operation
	for index := range uint32(40) {
		startTime := int64(100 * index)
		operations = append(operations, createUpsert(startTime, 100+index, 2, outcomeDisconnected), createUpsert(startTime+10, 1+index, 1, outcomeSuccess))
	}
	if err := checkOperations(append(operations, createGet(5000, 40)), time.Minute); err != nil {
		t.Error(err)
	}
}

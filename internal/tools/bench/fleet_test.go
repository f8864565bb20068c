package bench

import "testing"

func TestFleetFiltersEncodeAndMatchEveryTerm(t *testing.T) {
	// The record is a "plan" that was created at 1,790,000,005.
	const hash = 15_000_000_000_000_000_005
	model := &collectionModel{UserCount: 3}
	for _, test := range []struct {
		user          int
		filter        contentFilter
		expectedWhere string
		isMatch       bool
	}{
		{noUser, contentFilter{}, ``, true},
		{1, contentFilter{}, `,"where":{"user_id":"user-1"}`, false},
		{0, contentFilter{kind: "plan"}, `,"where":{"$and":[{"kind":"plan"},{"user_id":"user-0"}]}`, true},
		{0, contentFilter{kind: "fact"}, `,"where":{"$and":[{"kind":"fact"},{"user_id":"user-0"}]}`, false},
		{0, contentFilter{minTime: 1790000006}, `,"where":{"$and":[{"created_at":{"$gte":1790000006}},{"user_id":"user-0"}]}`, false},
		{noUser, contentFilter{minTime: 1, endTime: 1790000005}, `,"where":{"$and":[{"created_at":{"$gte":1}},{"created_at":{"$lt":1790000005}}]}`, false},
	} {
		search := searchRequest{model: model, user: test.user, filter: test.filter}
		if where, isMatch := string(search.appendWhere(nil)), search.matchesRecord(0, hash); where != test.expectedWhere || isMatch != test.isMatch {
			t.Errorf("where=%s is_match=%v, expected where=%s is_match=%v", where, isMatch, test.expectedWhere, test.isMatch)
		}
	}
}

func TestCopiesSplitEveryFleetCollection(t *testing.T) {
	recordCount := 0
	for copyIndex := range 3 {
		planned := planDataset(&Options{Workload: WorkloadFleet, Scale: 1, LargeScale: 0.001, FleetCollectionCount: 10, CopyIndex: copyIndex, CopyCount: 3})
		if len(planned.Large) != 10 || len(planned.Ranked) > 0 {
			t.Fatalf("copy %d has %d large and %d other collections", copyIndex, len(planned.Large), len(planned.Ranked))
		}
		for _, model := range planned.Large {
			recordCount += model.InitialSize
		}
	}
	if recordCount != 100_000 {
		t.Errorf("record_count = %d, expected 100000", recordCount)
	}
}

package segment

import (
	"cmp"
	"reflect"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/version"
)

func TestCoveringIndexSelectsTheLikelyFilterKey(t *testing.T) {
	const rowCount = 8192
	type field struct {
		class      fieldClass
		key        string
		valueCount int
	}
	for _, test := range []struct {
		expectedKey string
		fields      []field
	}{
		{"userId", []field{{classText, "agent_id", 200}, {classText, "run_id", 1000}, {classNumber, "userId", 100}}},
		{"tenant", []field{{classText, "session_id", 1000}, {classText, "tenant", 100}, {classText, "user_id", 3}}},
		{"chat_id", []field{{classNumber, "chat_id", 100}, {classText, "topic", 500}}},
		{"source", []field{{classText, "language", 100}, {classText, "source", 500}}},
		{"", []field{{classText, "hash", rowCount}, {classText, "kind", 4}, {classNumber, "day", 365}, {classElement, "user", 100}}},
	} {
		var builder coveringBuilder
		for _, offered := range test.fields {
			postings := make([]posting, rowCount)
			for row := range postings {
				postings[row] = posting{sortKey: uint64(row % offered.valueCount), row: uint32(row)}
			}
			slices.SortStableFunc(postings, func(left, right posting) int { return cmp.Compare(left.sortKey, right.sortKey) })
			builder.offerField(string(rune(offered.class))+offered.key, postings, rowCount)
		}
		if key := builder.fieldName[min(1, len(builder.fieldName)):]; key != test.expectedKey {
			t.Errorf("fields=%v: key=%q, expected %q", test.fields, key, test.expectedKey)
		}
	}
}

// makeUserRecords returns records of 100 users. It defines a fixture: do not change its output.
func makeUserRecords() recordList {
	records := makeRecords(index.MinIndexedRowCount)
	for row := range records {
		records[row].Metadata = record.AppendMetadata(nil, []record.Field{{Key: []byte("user"), Value: record.AppendIntValue(nil, int64(row%100))}})
	}
	return records
}

func TestSeededCodesWaitForTheirClusterVersion(t *testing.T) {
	for active, expected := range map[version.Version][2]int{version.ScaleOut - 1: {3, 6}, version.ScaleOut: {4, 8}} {
		entry, data := writeSegmentAtVersion(t, makeUserRecords(), active)
		s, err := OpenBytes(&entry, data)
		requireNoError(t, err)
		if formats := [2]int{int(data[s.directory.vectorIndex.position+4]), int(s.directory.covering.kind)}; formats != expected {
			t.Errorf("cluster_version=%d: index version and covering section type=%v, expected %v", active, formats, expected)
		}
	}
}

func TestCoveringIndexFixture(t *testing.T) {
	checkCoveringFixture(t, "testdata/v2-covering.segment.gz")
	checkCoveringFixture(t, "testdata/v2-seeded-covering.segment.gz")
}

func checkCoveringFixture(t *testing.T, path string) {
	records, user := makeUserRecords(), record.AppendIntValue(nil, 7)
	s, source := openCompressedFixture(t, path, records)
	checkContents(t, s, records)
	builder, err := OpenExcerptBuilder(t.Context(), &s.file.entry, source)
	requireNoError(t, err)
	candidates, err := builder.FindCandidates(t.Context(), user, records[7].Vector)
	requireNoError(t, err)
	var locators []RowLocator
	var rows []uint32
	for _, candidate := range candidates {
		distance := vector.ComputeRankingDistance(s.directory.space, records[7].Vector, records[candidate.getRow()].Vector)
		if candidate.MinDistance > distance || candidate.EstimatedDistance > distance+0.1 {
			t.Errorf("path=%s: candidate=%+v has distance=%g", path, candidate, distance)
		}
		locators, rows = append(locators, candidate.RowLocator), append(rows, candidate.getRow())
	}
	requireNoError(t, builder.AddRows(t.Context(), locators, []HashPrefix{ComputeHashPrefix(records[4095].ID)}))
	entry, data, err := builder.EncodeExcerpt(t.Context())
	requireNoError(t, err)
	excerpt, err := OpenBytes(&entry, data)
	if requireNoError(t, err); excerpt.GetRowCount() != 42 {
		t.Fatalf("row_count=%d, expected the 41 of the user and the one found by its ID", excerpt.GetRowCount())
	}
	for row := range uint32(excerpt.GetRowCount()) {
		if found, expected := excerpt.GetRecord(row), records[min(7+100*row, 4095)]; !reflect.DeepEqual(found, expected) {
			t.Fatalf("row=%d: record=%v, expected %v", row, found, expected)
		}
	}
	term := s.FindCoveredTerm(filter.NewEquals([]byte("user"), user))
	requireNoError(t, s.FetchPostings(t.Context(), term))
	if flat := s.LocateFlatRecords(term, rows, make([]uint32, len(rows))); flat.File == nil || flat.Positions[40] != flat.Positions[0]+40 {
		t.Errorf("positions=%v, expected one range", flat.Positions)
	}
}

func TestPreloadFieldsLoadsOnlyWhatFiltersHaveUsed(t *testing.T) {
	earlier, _ := openCompressedFixture(t, "testdata/v2-covering.segment.gz", nil)
	later, _ := openCompressedFixture(t, "testdata/v2-covering.segment.gz", nil)
	requireNoError(t, later.Prefetch(t.Context()))
	if requireNoError(t, later.PreloadFields(t.Context(), earlier)); later.fields[0].Load() != nil {
		t.Fatal("an unused field was loaded")
	}
	used, err := earlier.fetchField(t.Context(), 0)
	requireNoError(t, err)
	used.getRanks()
	requireNoError(t, later.PreloadFields(t.Context(), earlier))
	if field := later.fields[0].Load(); field == nil || field.ranks == nil {
		t.Error("the postings or the ranks of a used field were not loaded")
	}
}

package index

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// countingFile is the RecordFile of an index whose ChecksumSeed is 0.
type countingFile struct {
	data      []byte
	layout    Layout
	readCount atomic.Int64
	err       error
}

func (*countingFile) IsResident() bool { return false }

func (*countingFile) ReadRecords(_ context.Context, locations []RecordLocation, visit func(int, []byte)) error {
	for index, location := range locations {
		file := location.File.(*countingFile)
		if file.readCount.Add(1); file.err != nil {
			return file.err
		}
		offset := file.layout.RecordsOffset + int(location.Position)*file.layout.RecordStride
		record := file.data[offset:][:file.layout.RecordStride]
		if end := len(record) - recordChecksumSize; file.layout.HasChecksums {
			if wire.UpdateChecksum(uint32(offset), record[:end]) != binary.LittleEndian.Uint32(record[end:]) {
				return fmt.Errorf("the record at position=%d fails its checksum", location.Position)
			}
			record = record[:end]
		}
		visit(index, record)
	}
	return nil
}

func (d *dataset) openWithRecordFile(t testing.TB, serialized []byte) (Part, *countingFile) {
	t.Helper()
	layout, layoutErr := ReadLayout(serialized[:HeaderSize], len(serialized))
	file := &countingFile{data: serialized, layout: layout}
	x, openErr := OpenStorage(Storage{Data: serialized, ScanCodes: bytes.Clone(serialized[:layout.ScanBytes]), Records: file})
	if err := errors.Join(layoutErr, openErr); err != nil {
		t.Fatal(err)
	}
	x.records = nil
	return Part{Index: x, Fetch: d.fetchVectors}, file
}

func TestSearchReadsFewRecordsInEveryFormat(t *testing.T) {
	const space = collection.SpaceL2
	for _, distribution := range []string{"uniform", "clustered"} {
		for _, usesFirstFormat := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/uses_first_format=%t", distribution, usesFirstFormat), func(t *testing.T) {
				t.Parallel()
				data := newDataset(distribution, minPartitionedRowCount, 128, 10)
				input := BuildInput{Dimension: data.dimension, RowCount: data.rowCount, Fetch: data.fetchVectors, UsesFirstFormat: usesFirstFormat}
				var output bytes.Buffer
				if _, err := Build(t.Context(), input, &output); err != nil {
					t.Fatal(err)
				}
				part, file := data.openWithRecordFile(t, output.Bytes())
				scenarios := []recallScenario{{"all", 10, data.chooseRows(1)}, {"70%", 10, data.chooseRows(0.7)}, {"0.9%", 10, data.chooseRows(0.009)}}
				for _, scenario := range scenarios {
					recall := data.measureRecall(t, space, []recallScenario{scenario}, part)[0][0]
					readCount := int(file.readCount.Swap(0)) / len(data.queries)
					if recall < minRecall || readCount < scenario.count || readCount >= min(data.rowCount/6, len(scenario.allowedRows)) {
						t.Errorf("scenario=%s: recall=%.3f after read_count=%d per query", scenario.name, recall, readCount)
					}
				}
				file.err = errors.New("read failed")
				if _, err := (*Searcher)(nil).Search(t.Context(), Query{Vector: data.queries[0], Count: 1}, []Part{part}, nil); !errors.Is(err, file.err) {
					t.Errorf("error=%v, expected that of the RecordFile", err)
				}
			})
		}
	}
}

// The fixtures were built with a lower minPartitionedRowCount. They are never rewritten.
func TestPagedFixtures(t *testing.T) {
	for name, distribution := range map[string]string{"v3-second-bits": "uniform", "v3-lists": "drifting"} {
		serialized, err := os.ReadFile("testdata/" + name + ".index")
		if err != nil {
			t.Fatal(err)
		}
		data := newDataset(distribution, 1500, 64, 20)
		part, _ := data.openWithRecordFile(t, serialized)
		scenarios := []recallScenario{{"all", 10, data.chooseRows(1)}, {"50%", 10, data.chooseRows(0.5)}}
		recalls := data.measureRecall(t, part.Index.space, scenarios, part)[0]
		if slices.Min(recalls) < minRecall || part.Index.HasLists() != (name == "v3-lists") {
			t.Errorf("fixture=%s: has_lists=%t, recall by scenario %.3f", name, part.Index.HasLists(), recalls)
		}
	}
}

// Lists cross the boundaries of work units, and each search has scanned other lists before it joins the pass.
func TestSharedPassOverListsVisitsEveryRowOnce(t *testing.T) {
	data := newDataset("shifted_queries", unitRowCount+5000, 24, 3)
	part := data.buildIndexPart(t, collection.SpaceL2)
	if !part.Index.HasLists() {
		t.Fatal("the index has no lists")
	}
	searcher := NewSearcher(SearcherConfig{WorkerCount: 2})
	defer searcher.Close()
	runInParallel(len(data.queries), func(index int) {
		parts, query := slices.Repeat([]Part{part}, 5), Query{Vector: data.queries[index], Count: data.rowCount}
		for partIndex := range parts {
			parts[partIndex].AllowedRows = data.chooseRows(0.1)[500*partIndex+index:][:500]
		}
		results := searchParts(t, searcher, query, parts...)
		query.Exact = true
		if !slices.Equal(results, searchParts(t, nil, query, parts...)) {
			t.Errorf("query %d: result_count=%d, and the results differ from the exact ones", index, len(results))
		}
	})
}

func TestSelectNearestRows(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		rows, valueCount := make([]scoredRow, 1+random.IntN(60)), 1+random.IntN(40)
		for index := range rows {
			rows[index].distance = float64(random.IntN(valueCount))
		}
		expected, count := slices.SortedFunc(slices.Values(rows), compareDistances), random.IntN(len(rows)+1)
		selectNearestRows(rows, count)
		slices.SortFunc(rows[:count], compareDistances)
		if slices.SortFunc(rows[count:], compareDistances); !slices.Equal(rows, expected) {
			t.Fatalf("count=%d: rows=%v, expected %v", count, rows, expected)
		}
	}
}

func TestSortByLocation(t *testing.T) {
	var sorter locationSorter
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		rows, partCount, shift := make([]scoredRow, random.IntN(200)), 1+random.Int32N(40), random.IntN(33)
		for index := range rows {
			rows[index] = scoredRow{partIndex: random.Int32N(partCount), row: random.Uint32() >> shift}
		}
		expected := slices.SortedFunc(slices.Values(rows), compareLocations)
		if sorter.sortByLocation(rows); !slices.Equal(rows, expected) {
			t.Fatalf("rows=%v, expected %v", rows, expected)
		}
	}
}

package segment

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

var shouldWriteFixtures = flag.Bool("write-fixtures", false, "add the missing fixtures of the current format version to testdata")

// readFixtures returns the fixture name of every format version. A fixture is a manifest entry, as
// collection.AppendSegment writes it, and then the segment. Existing fixtures are never rewritten.
func readFixtures(t *testing.T, name string, currentEntry collection.Segment, currentData []byte) (entries []collection.Segment, segments [][]byte) {
	t.Helper()
	for version := 1; version <= formatVersion; version++ {
		path := filepath.Join("testdata", fmt.Sprintf("v%d-%s.segment", version, name))
		if _, err := os.Stat(path); err != nil && *shouldWriteFixtures && version == formatVersion {
			requireNoError(t, os.WriteFile(path, append(collection.AppendSegment(nil, &currentEntry), currentData...), 0o600))
		}
		fixture, err := os.ReadFile(path)
		requireNoError(t, err)
		reader := wire.NewReader(fixture)
		entry := collection.ReadSegment(&reader)
		requireNoError(t, Verify(&entry, reader.PeekRemaining()))
		entries, segments = append(entries, entry), append(segments, reader.PeekRemaining())
	}
	return entries, segments
}

func TestIndexedFixtures(t *testing.T) {
	for name, rowCount := range map[string]int{"small": 5, "postings": 1024} {
		records := makeRecords(rowCount)
		entry, data := writeTestSegment(t, records)
		entries, segments := readFixtures(t, name, entry, data)
		for index := range entries {
			s, err := OpenBytes(&entries[index], segments[index])
			requireNoError(t, err)
			checkContents(t, s, records)
		}
	}
}

func TestDeltaFixtures(t *testing.T) {
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, makeTestBatches())
	requireNoError(t, err)
	entries, segments := readFixtures(t, "delta", entry, output.Bytes())
	for index := range entries {
		batches, err := ReadDelta(&entries[index], segments[index])
		requireNoError(t, err)
		if !bytes.Equal(batches, makeTestBatches()) {
			t.Errorf("version=%d: batches=%x, expected %x", index+1, batches, makeTestBatches())
		}
	}
}

// FuzzOpenBytes bypasses the checksums, so that the decoder sees every mutation.
func FuzzOpenBytes(f *testing.F) {
	for _, rowCount := range []int{0, 6, minPostingsRowCount} {
		_, data := writeTestSegment(f, makeRecords(rowCount))
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := OpenBytes(&collection.Segment{Length: uint64(len(data)), Offsets: testOffsets}, data)
		if err == nil {
			err = readEverything(t.Context(), s)
		}
		if err != nil {
			requireCorruption(t, err, "mutated segment")
		}
	})
}

func FuzzReadDelta(f *testing.F) {
	var output bytes.Buffer
	entry, err := WriteDelta(&output, 7, makeTestBatches())
	requireNoError(f, err)
	f.Add(output.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		mutatedEntry := entry
		mutatedEntry.Length = uint64(len(data))
		for _, err := range []error{Verify(&mutatedEntry, data), getError(ReadDelta(&mutatedEntry, data))} {
			if code := errcode.GetCode(err); code != errcode.OK && code != errcode.Corruption {
				t.Fatalf("error=%v, expected none or a corruption error", err)
			}
		}
	})
}

func getError[T any](_ T, err error) error { return err }

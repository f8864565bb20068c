package identity

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestProcessIsFirstOnlyWithoutAnyRecordOfAnEarlierOne(t *testing.T) {
	bucket, closed := objectstore.NewMemory(), make(chan struct{})
	close(closed)
	if err := bucket.PutObject(t.Context(), registrationKeyPrefix+"damaged", []byte("{")); err != nil {
		t.Fatal(err)
	}
	for _, start := range []struct {
		nodeName, recordedLocation string
		isExpected                 bool
	}{{"log-0", "", true}, {"log-0", "", false}, {"log-1", "here", false}, {"damaged", "", false}} {
		r := &Registration{
			store: &GuardedStore{attempted: closed, verified: closed, config: &Config{Store: bucket, NodeName: start.nodeName, FS: vfs.NewMem()}},
			own:   processRecord{ProcessID: "process", Location: "here"}, directory: directoryRecord{Location: start.recordedLocation},
		}
		if err := r.updateRecord(t.Context(), func() bool { return false }); err != nil || r.IsFirstProcess() != start.isExpected {
			t.Errorf("start=%+v: is_first_process=%t, error=%v", start, r.IsFirstProcess(), err)
		}
	}
}

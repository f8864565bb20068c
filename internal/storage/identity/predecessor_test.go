package identity

import (
	"testing"

	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestLateConfirmationOfAKilledPredecessorRefusesNobody(t *testing.T) {
	bucket, closed := objectstore.NewMemory(), make(chan struct{})
	close(closed)
	store := &GuardedStore{attempted: closed, verified: closed, config: &Config{Store: bucket, NodeName: "log-0"}}
	createRegistration := func(processID string) *Registration {
		return &Registration{store: store, own: processRecord{ProcessID: processID, Location: "here"}, directory: directoryRecord{Location: "here"}}
	}
	killed, restarted := createRegistration("killed"), createRegistration("restarted")
	restarted.recordPredecessor(killed.own)
	killed.own.Generation++
	if err := killed.writeRecord(t.Context(), killed.own, ""); err != nil {
		t.Fatal(err)
	}
	if err := restarted.updateRecord(t.Context(), func() bool { return false }); err != nil || restarted.own.Generation != restarted.predecessor.Generation {
		t.Errorf("error = %v with generation=%d, expected an unconfirmed registration", err, restarted.own.Generation)
	}
}

package lognode_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

func refuseSecondValue(command *statemachine.Command, valueCount int) (statemachine.Admission, error) {
	if command.Kind == kindAppend && valueCount > 0 {
		return statemachine.Admission{}, errcode.Errorf(errcode.AlreadyExists, "a value exists")
	}
	return statemachine.Admission{}, nil
}

// A client takes the refusal of its retry for the success of the first attempt.
func TestRefusalWaitsForTheCommitRecordOfItsCause(t *testing.T) {
	for _, kind := range []statemachine.Kind{kindAppend, kindFail} { // refused by Admit, and by Apply
		synctest.Test(t, func(t *testing.T) {
			store := &objectstoretest.RevocableStore{Store: objectstore.NewMemory()}
			cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
				config.ObjectStore, config.SyncsCommitRecords = store, true
			}})
			cluster.hooks.setAdmit(refuseSecondValue)
			time.Sleep(5 * time.Second)
			store.IsRevoked.Store(true)
			_, err := proposeValue(cluster.Client, "unrecorded")
			checkCode(t, err, errcode.UnknownOutcome)
			// The leader repeats its refusal to the attempt that follows the reset.
			client := cluster.NewClient("retrying")
			time.AfterFunc(time.Second, func() { cluster.Network.ResetConnections("retrying") })
			_, err = client.Propose(t.Context(), getAddress(dataShard, kind), nil)
			checkCode(t, err, errcode.UnknownOutcome)
			store.IsRevoked.Store(false)
			_, err = client.Propose(t.Context(), getAddress(dataShard, kind), nil)
			checkCode(t, err, errcode.AlreadyExists)
		})
	}
}

func TestRefusalHasAReceiptForItsCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{})
		cluster.hooks.setAdmit(refuseSecondValue)
		client := cluster.NewClient("retrying")
		_, err := client.Read(t.Context(), getAddress(dataShard, kindList), nil)
		checkCode(t, err, errcode.OK)
		cluster.appendValue("first")
		_, err = proposeValue(client, "second")
		checkCode(t, err, errcode.AlreadyExists)
		if actual, expected := client.GetReceipt(dataShard), cluster.Client.GetReceipt(dataShard); actual.Index < expected.Index {
			t.Errorf("receipt=%+v, expected at least %+v", actual, expected)
		}
	})
}

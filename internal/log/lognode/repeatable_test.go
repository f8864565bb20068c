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

func TestRepeatableCommandNeedsNoCommitRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := &objectstoretest.RevocableStore{Store: objectstore.NewMemory()}
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			config.ObjectStore, config.SyncsCommitRecords = store, true
			config.Services[0].RepeatableKinds = []statemachine.Kind{kindClear}
		}})
		time.Sleep(5 * time.Second)
		store.IsRevoked.Store(true)
		_, err := cluster.Client.Propose(t.Context(), getAddress(dataShard, kindClear), nil)
		checkCode(t, err, errcode.OK)
		_, err = cluster.Client.Propose(t.Context(), getAddress(dataShard, kindAppend), []byte("value"))
		checkCode(t, err, errcode.UnknownOutcome)
	})
}

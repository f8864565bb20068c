package tenantrestore

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
)

// createClientCollection reports whether it has created the collection notes, which needs the database.
func (c *testCluster) createClientCollection(tenantName string) bool {
	status, _ := c.api.SendRequest(c.t.Context(), http.MethodPost, "/tenants/"+tenantName+"/databases/main/collections", object{"name": "notes"}, nil)
	return status == http.StatusOK
}

func TestRestoreFailsIfAClientHasTakenAName(t *testing.T) {
	refusalCount := 0
	runAtEveryCommand(t, func(c *testCluster, creationNumber int64, request Request, requireTarget func() string) bool {
		isTaken := false
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if commandNumber == creationNumber {
				isTaken = c.createClientCollection(request.TargetTenant)
			}
			return propose()
		}}
		_, err := c.runRestore(c.t.Context(), log, request)
		if isTaken {
			refusalCount++
			requireError(c.t, err, "a restore replaces no")
			_, err = c.runRestore(c.t.Context(), nil, request)
			requireError(c.t, err, "a restore replaces no")
			c.api.DeletePermanently(c.t, "/tenants/"+request.TargetTenant+"/databases/main/collections/notes")
			_, err = c.runRestore(c.t.Context(), nil, request)
		}
		requireNoError(c.t, err)
		requireTarget()
		return log.commandCount.Load() >= creationNumber
	})
	if refusalCount < 6 {
		t.Fatalf("refusal_count=%d, expected at least three for each selection", refusalCount)
	}
}

func TestResumedRestoreSkipsAFinishedCollectionThatWasDeleted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.writeRecords(c.openCollection("acme", "finished", nil), 0, 3, "text")
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, 3, "text")
		c.createBackup()
		expected, request := c.readTenant("acme"), Request{Selection: wholeTenant, TargetTenant: "target"}
		log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
			c.createClientCollection(request.TargetTenant)
			return propose()
		}}
		_, err := c.runRestore(t.Context(), log, request)
		requireError(t, err, `collection "notes" of database "main": a client has taken its name`)
		for name := range expected["main"] {
			c.api.DeletePermanently(t, "/tenants/target/databases/main/collections/"+name)
		}
		_, err = c.runRestore(t.Context(), nil, request)
		requireNoError(t, err)
		delete(expected["main"], "finished")
		c.requireTenant(request.TargetTenant, expected)
	})
}

func TestRetryOfAPausedRestoreRecreatesNoDeletedCollection(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, pausedNumber int64, request Request, requireTarget func() string) bool {
		isDeleted := false
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			reply, err := propose()
			// The restore of a collection begins with its second command, which creates the staging collection.
			if commandNumber != pausedNumber || pausedNumber == 1 {
				return reply, err
			}
			if _, err := c.runRestore(c.t.Context(), nil, request); errcode.GetCode(err) != errcode.AlreadyExists {
				requireNoError(c.t, err)
			}
			requireTarget()
			c.api.DeletePermanently(c.t, "/tenants/"+request.TargetTenant+"/databases/main/collections/notes")
			isDeleted = true
			return nil, errcode.Errorf(errcode.UnknownOutcome, "the request has timed out")
		}}
		_, _ = c.runRestore(c.t.Context(), log, request)
		if contents := c.readTenant(request.TargetTenant); isDeleted && len(contents["main"]) > 0 {
			c.t.Fatalf("after a pause in command %d, the tenant has %.40v", pausedNumber, contents)
		}
		return log.commandCount.Load() >= pausedNumber
	})
}

func TestRestoreNeedsOnlyTheVersionOfItsBackup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, newer := startClusterAtVersion(t, version.Floor), startCluster(t)
		for _, source := range []*testCluster{c, newer} {
			source.writeRecords(source.openCollection("acme", "notes", nil), 0, 3, "text")
			source.createBackup()
		}
		result, err := c.runRestore(t.Context(), nil, Request{Selection: wholeTenant})
		requireNoError(t, err)
		c.requireTenant(result.TargetTenant, c.readTenant("acme"))
		c.manifest = newer.manifest
		_, err = c.runRestore(t.Context(), nil, Request{Source: newer.Store, Selection: wholeTenant, TargetTenant: "newer"})
		requireError(t, err, "but version 24 is active")
	})
}

func TestClientsForkOfAStagingCollectionIsNotTheResult(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, forkNumber int64, request Request, requireTarget func() string) bool {
		path, forkStatus := "/tenants/"+request.TargetTenant+"/databases/main/collections", make(chan int, 1)
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if commandNumber == forkNumber {
				var listed []struct{ ID string }
				status := 0
				if _, _ = c.api.SendRequest(c.t.Context(), http.MethodGet, path, nil, &listed); len(listed) == 1 {
					status, _ = c.api.SendRequest(c.t.Context(), http.MethodPost, path+"/"+listed[0].ID+"/fork", object{"new_name": "snapshot"}, nil)
				}
				forkStatus <- status
			}
			return propose()
		}}
		_, err := c.runRestore(c.t.Context(), log, request)
		isReached := len(forkStatus) > 0
		if isReached && <-forkStatus == http.StatusOK {
			c.api.DeletePermanently(c.t, path+"/snapshot")
		}
		// A fork that fences the restore's own cannot be told from it, so the restore may fail.
		if !errors.Is(err, errForkMissing) {
			requireNoError(c.t, err)
			requireTarget()
		}
		return isReached
	})
}

func TestRetryOfAForkRecreatesNoDeletedCollection(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, lostNumber int64, request Request, _ func() string) bool {
		path, isDeleted := "/tenants/"+request.TargetTenant+"/databases/main/collections/notes", false
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if reply, err := propose(); commandNumber != lostNumber {
				return reply, err
			}
			status, _ := c.api.SendRequest(c.t.Context(), http.MethodDelete, path, nil, nil)
			isDeleted = status == http.StatusOK
			return nil, errcode.Errorf(errcode.UnknownOutcome, "the request has timed out")
		}}
		_, _ = c.runRestore(c.t.Context(), log, request)
		if _, exists := c.readTenant(request.TargetTenant)["main"]["notes"]; exists == isDeleted {
			c.t.Fatalf("after a lost reply to command %d: exists=%t is_deleted=%t", lostNumber, exists, isDeleted)
		}
		return log.commandCount.Load() >= lostNumber
	})
}

package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	familyDatabasePath = tenantsPath + "/default_tenant/databases/default_database"
	familyPath         = familyDatabasePath + "/collections"
	counterID          = "counter"
	issueTimeHeader    = "X-Logvec-Issue-Time"
	maxExpiringCount   = 256
	// clockTolerance is the time by which the client's wall clock may be behind the cluster's.
	clockTolerance = time.Second
	// A record is absent for a request that starts maxExpiryDelay after its time. maxRecentExpiryAge exceeds a request's deadline.
	maxExpiryDelay, maxRecentExpiryAge = 2 * time.Second, 12 * time.Second
)

// family is the only client of one collection, which it replaces by forks, swaps and restores from the recycle bin.
// None of those may change its records: a counter that keyed patches increment, and records that expire.
// Each step uses new names, so a late request has no effect.
type family struct {
	*Recorder
	random      *rand.Rand
	uniqueCount int
	name        string
	// id is empty while the collection may be in the recycle bin, or lack its counter.
	id    string
	model familyModel
	// pendingSteps are repeated in order, each until it returns true.
	pendingSteps []func() bool
}

// familyModel has the states that the collection may be in.
type familyModel struct {
	minCounter, maxCounter uint32
	expiring               map[string]*expiringRecord
	// pendingID and pendingExpiryTime describe an add that is not settled. The audit can read while it may have been applied.
	pendingID         string
	pendingExpiryTime time.Time
}

type expiringRecord struct {
	expiryTime time.Time
	wasAbsent  bool
}

type familyAnswer struct {
	IDs       []string
	Metadatas []rowMetadata
}

// checkAnswer takes all records from a read that ended at endTime, and restricts the model to them.
func (m *familyModel) checkAnswer(answer *familyAnswer, endTime time.Time) error {
	index := slices.Index(answer.IDs, counterID)
	if index < 0 || len(answer.Metadatas) != len(answer.IDs) {
		return fmt.Errorf("the counter is missing from %+v", answer)
	}
	counter := answer.Metadatas[index].Counter
	if counter < m.minCounter || counter > m.maxCounter {
		return fmt.Errorf("counter=%d, expected %d to %d", counter, m.minCounter, m.maxCounter)
	}
	m.minCounter = counter
	for id, expected := range m.expiring {
		index := slices.Index(answer.IDs, id)
		isPresent := index >= 0
		if isPresent && id == m.pendingID && answer.Metadatas[index].ExpiresAt == float64(m.pendingExpiryTime.Unix()) {
			*expected, m.pendingID = expiringRecord{expiryTime: m.pendingExpiryTime}, ""
		}
		if isPresent && expected.wasAbsent {
			return fmt.Errorf("the expired record id=%s has returned", id)
		} else if isPresent && answer.Metadatas[index].ExpiresAt != float64(expected.expiryTime.Unix()) {
			return fmt.Errorf("record id=%s has expires_at=%v, expected %d", id, answer.Metadatas[index].ExpiresAt, expected.expiryTime.Unix())
		} else if remaining := expected.expiryTime.Sub(endTime); !isPresent && remaining > clockTolerance {
			return fmt.Errorf("record id=%s is absent %s before its expiry time", id, remaining)
		}
		expected.wasAbsent = !isPresent
	}
	return nil
}

func (f *family) generateName() string {
	f.uniqueCount++
	return fmt.Sprintf("family-%d-%d", f.config.Seed, f.uniqueCount)
}

// sendStep counts the outcome under kind. header may be nil.
func (f *family) sendStep(kind, method, path string, header http.Header, body, answer any) (outcome, error) {
	result, err := f.sendWithHeader(f.selectEndpoint(f.random), method, path, header, body, answer)
	// An issue time can expire, and these routes need a finalized upgrade.
	if status := formatOutcome(err); status == fmt.Sprint(http.StatusPreconditionFailed) && header.Get(issueTimeHeader) != "" ||
		status == fmt.Sprint(http.StatusNotImplemented) && !f.config.IsFinalized {
		result = outcomeRejected
	} else if f.config.HasEarlierRelease && result == outcomeNotFound && strings.Contains(err.Error(), "no route matches") {
		// A node of 52382ff lacks these routes, so its 404 says nothing about the collection.
		result, err = outcomeRejected, &statusError{http.StatusNotImplemented, err.Error()}
	} else if errors.Is(err, errMalformedAnswer) {
		f.reportViolation(method+" "+path, err)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.result.FamilySteps[kind+" "+formatOutcome(err)]++
	return result, err
}

// planRequest repeats a request until it succeeds, or gets repeatedStatus, which an earlier attempt can cause.
func (f *family) planRequest(kind, method, path string, header http.Header, body any, repeatedStatus int) {
	f.planStep(func() bool {
		result, err := f.sendStep(kind, method, path, header, body, nil)
		return result == outcomeSuccess || formatOutcome(err) == fmt.Sprint(repeatedStatus)
	})
}

func (f *family) planStep(step func() bool) { f.pendingSteps = append(f.pendingSteps, step) }

// planLookup passes the ID of name to continuePlan, or "" if that is absent. It must be the last step of a plan.
func (f *family) planLookup(name string, continuePlan func(id string)) {
	f.planStep(func() bool {
		var found struct{ ID string }
		result, _ := f.sendStep("lookup", http.MethodGet, familyPath+"/"+name, nil, nil, &found)
		if result <= outcomeNotFound {
			continuePlan(found.ID)
		}
		return result <= outcomeNotFound
	})
}

func (f *family) planPurge(name string) {
	f.planRequest("purge", http.MethodDelete, familyPath+"/"+name, http.Header{permanentHeader: {"true"}}, nil, http.StatusNotFound)
}

// planKeyedWrite sends one write until it has succeeded twice, or its issue time has expired.
func (f *family) planKeyedWrite(id, route string, body jsonObject, finishWrite func(isAcknowledged bool)) {
	var issued struct {
		IssueTime string `json:"issue_time"`
	}
	key, successCount := f.generateName(), 0
	var requestTime time.Time
	f.planStep(func() bool {
		requestTime = time.Now()
		result, _ := f.sendStep("issue_time", http.MethodPost, familyPath+"/"+id+"/issue_time", nil, nil, &issued)
		return result == outcomeSuccess
	})
	f.planStep(func() bool {
		header := http.Header{"Idempotency-Key": {key}, issueTimeHeader: {issued.IssueTime}}
		result, err := f.sendStep("keyed "+route, http.MethodPost, familyPath+"/"+id+"/"+route, header, body, nil)
		if result == outcomeSuccess {
			successCount++
		}
		isExpired := formatOutcome(err) == fmt.Sprint(http.StatusPreconditionFailed)
		if isExpired {
			f.checkRetention("the issue time of "+familyPath+"/"+id, requestTime, f.config.IdempotencyAge)
		}
		isSettled := successCount == 2 || isExpired
		if isSettled {
			finishWrite(successCount > 0)
		}
		return isSettled
	})
}

func (f *family) planCreation() {
	f.name, f.id, f.model = f.generateName(), "", familyModel{expiring: map[string]*expiringRecord{}}
	f.planRequest("create", http.MethodPost, familyPath, nil, jsonObject{"name": f.name}, http.StatusConflict)
	f.planLookup(f.name, func(id string) {
		body := jsonObject{"ids": []string{counterID}, "embeddings": [][]int{{1}}, "metadatas": []jsonObject{{"counter": 0}}}
		f.planKeyedWrite(id, "add", body, func(isAcknowledged bool) {
			if isAcknowledged {
				f.id = id
			}
		})
	})
}

func createIncrement() jsonObject {
	return jsonObject{"ids": []string{counterID}, "increment": jsonObject{"counter": 1}}
}

func (f *family) planIncrement() {
	earlierMin := f.model.minCounter
	f.model.maxCounter++
	f.planKeyedWrite(f.id, "patch", createIncrement(), func(isAcknowledged bool) {
		if isAcknowledged {
			f.model.minCounter = earlierMin + 1
		}
	})
}

// planExpiringRecord adds a record. With exact clocks it may add that ID again once it has expired, without a read in between.
func (f *family) planExpiringRecord() {
	recentAge := time.Duration(f.random.Int64N(int64(maxRecentExpiryAge)))
	lifetimes := [...]time.Duration{-recentAge, 0, time.Second, 3 * time.Second, 30 * time.Minute}
	id, lifetime := f.generateName(), lifetimes[f.random.IntN(len(lifetimes))]
	if !f.sendsExpiry() {
		lifetime = max(lifetime, time.Second)
	}
	expiryTime := time.Now().Add(lifetime).Round(time.Second)
	f.planExpiringAdd(id, expiryTime)
	if f.config.HasExactClocks && f.sendsExpiry() && lifetime <= time.Second && f.random.IntN(2) == 0 {
		f.planStep(func() bool { return time.Since(expiryTime) > maxExpiryDelay })
		f.planExpiringAdd(id, expiryTime.Add(time.Hour))
	}
}

func (f *family) planExpiringAdd(id string, expiryTime time.Time) {
	body := jsonObject{"ids": []string{id}, "embeddings": [][]int{{1}}, "metadatas": []jsonObject{{"logvec:expires_at": expiryTime.Unix()}}}
	f.planStep(func() bool {
		f.model.pendingID, f.model.pendingExpiryTime = id, expiryTime
		return true
	})
	f.planKeyedWrite(f.id, "add", body, func(isAcknowledged bool) {
		f.model.pendingID = ""
		if delete(f.model.expiring, id); isAcknowledged {
			f.model.expiring[id] = &expiringRecord{expiryTime: expiryTime}
		}
	})
}

// planFork continues with a fork. It increments the source, swaps the two names, and purges the source.
func (f *family) planFork() {
	sourceID, names, discardedName := f.id, []string{f.name, f.generateName()}, f.generateName()
	f.planRequest("fork", http.MethodPost, familyPath+"/"+sourceID+"/fork", nil, jsonObject{"new_name": names[1]}, http.StatusConflict)
	f.planLookup(names[1], func(forkID string) {
		if f.id = forkID; forkID == "" {
			f.reportViolation(familyPath+"/"+names[1], errors.New("the fork does not exist"))
			return
		}
		f.planKeyedWrite(sourceID, "patch", createIncrement(), func(bool) {})
		var swapOutcome outcome
		f.planStep(func() bool {
			swapOutcome, _ = f.sendStep("swap", http.MethodPost, familyDatabasePath+"/swap_collections", nil, jsonObject{"names": names}, nil)
			return true
		})
		// A late swap then lacks one of its names.
		f.planRequest("rename", http.MethodPut, familyPath+"/"+sourceID, nil, jsonObject{"new_name": discardedName}, http.StatusOK)
		f.planPurge(discardedName)
		f.planLookup(names[0], func(id string) {
			isSwapped := id == forkID
			if f.name = names[1]; isSwapped {
				f.name = names[0]
			}
			isUnknown := swapOutcome == outcomeTimedOut || swapOutcome == outcomeDisconnected
			if swapOutcome == outcomeNotFound || !isUnknown && isSwapped != (swapOutcome == outcomeSuccess) {
				f.reportViolation(familyPath+"/"+names[0], fmt.Errorf("id=%q after a swap with fork_id=%s and outcome=%s", id, forkID, swapOutcome))
			}
		})
	})
}

// planRestore starts a new family if the entry has left the recycle bin.
func (f *family) planRestore() {
	restorePath, planTime := familyDatabasePath+"/deleted_collections/"+f.id+"/restore", time.Now()
	f.planRequest("recycle", http.MethodDelete, familyPath+"/"+f.name, nil, nil, http.StatusNotFound)
	f.name, f.id = f.generateName(), ""
	isAcknowledged := false
	f.planStep(func() bool {
		result, _ := f.sendStep("restore", http.MethodPost, restorePath, nil, jsonObject{"name": f.name}, nil)
		isAcknowledged = result == outcomeSuccess
		return result <= outcomeNotFound
	})
	f.planLookup(f.name, func(id string) {
		if f.id = id; id == "" && isAcknowledged {
			f.reportViolation(restorePath, errors.New("the restored collection does not exist"))
		} else if id == "" {
			f.checkRetention("the bin entry of "+restorePath, planTime, f.config.RecycleAge)
		}
	})
}

// compareRecords reports whether the server answered. After a violation, the next step starts a new family.
func (f *family) compareRecords(endpoint string) bool {
	if f.id == "" {
		return true
	}
	var answer familyAnswer
	path := familyPath + "/" + f.id
	result, err := f.sendRequest(endpoint, http.MethodPost, path+"/get", jsonObject{}, &answer)
	if result == outcomeSuccess {
		err = f.model.checkAnswer(&answer, time.Now())
	} else if result != outcomeNotFound && !errors.Is(err, errMalformedAnswer) {
		return false
	}
	if err != nil {
		f.reportViolation(path, err)
		f.id = ""
	}
	return true
}

func (f *family) planNextSteps() {
	switch {
	case f.id == "" || len(f.model.expiring) == maxExpiringCount:
		if f.name != "" {
			f.planPurge(f.name)
		}
		f.planCreation()
	case f.compareRecords(f.selectEndpoint(f.random)) && f.id != "":
		plans := [...]func(){f.planIncrement, f.planIncrement, f.planExpiringRecord, f.planExpiringRecord, f.planFork, f.planRestore}
		plans[f.random.IntN(len(plans))]()
	}
}

func (f *family) runFamily(ctx context.Context) {
	for ctx.Err() == nil {
		if len(f.pendingSteps) > 0 && f.pendingSteps[0]() {
			f.pendingSteps = f.pendingSteps[1:]
		} else if clock.SleepFor(ctx, retryDelay) && len(f.pendingSteps) == 0 {
			f.planNextSteps()
		}
	}
}

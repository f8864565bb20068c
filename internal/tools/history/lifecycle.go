package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	tenantsPath = "/api/v2/tenants"
	// Each created tenant has databasesPerTenant databases of collectionsPerDatabase collections.
	databasesPerTenant, collectionsPerDatabase = 2, 2
	// deletionObservationTime lets a deletion that got 504 take effect before its repetition could explain that.
	deletionObservationTime = 3 * time.Second
)

// lifecycle is the only client that creates and deletes its names: one in the default database, or all of a tenant.
// After a lost connection a request may still run at any time, so it could delete the next collection: the names
// are then left alone.
type lifecycle struct {
	*Recorder
	// tenant is empty for a name in the default database.
	tenant      string
	ownNames    []*collectionName
	random      *rand.Rand
	isAbandoned bool
	// generation counts the rounds of creations. It identifies a collection among those of its name.
	generation uint32
}

// deletion is a request, and the names that it covers.
type deletion struct {
	target, path string
	names        []*collectionName
}

func (r *Recorder) addLifecycle(tenant string, names ...*collectionName) {
	r.lifecycles, r.names = append(r.lifecycles, &lifecycle{Recorder: r, tenant: tenant, ownNames: names}), append(r.names, names...)
}

func (r *Recorder) addTenant(tenant string) {
	var names []*collectionName
	for index := range databasesPerTenant * collectionsPerDatabase {
		names = append(names, &collectionName{
			tenant: tenant, database: fmt.Sprint("database-", index/collectionsPerDatabase), name: fmt.Sprint("history-", index), shape: shapeManyGroups,
		})
	}
	r.addLifecycle(tenant, names...)
}

// runLifecycle alternates between creating the missing names and deleting some.
func (l *lifecycle) runLifecycle(ctx context.Context) {
	for missing := l.ownNames; !l.isAbandoned && l.createCollections(ctx, missing); {
		if first := l.ownNames[0]; first.shape == shapeFilled {
			l.writeFiller(ctx, l.random, first.getLatestIncarnation())
			return
		}
		l.waitForLifetime(ctx)
		selected := l.selectDeletion()
		if ctx.Err() != nil || l.isAbandoned || !l.deleteCollections(ctx, selected) {
			return
		}
		missing = selected.names
	}
}

func (l *lifecycle) waitForLifetime(ctx context.Context) {
	first, meanLifetime := l.ownNames[0], l.config.RecreateInterval/time.Duration(len(l.ownNames))
	endTime := time.Now().Add(time.Duration((0.5 + l.random.Float64()) * float64(meanLifetime)))
	for clock.SleepFor(ctx, retryDelay) && time.Now().Before(endTime) {
		if first.shape == shapeSingleGroup && first.getLatestIncarnation().groups[0].isFull(singleGroupOperationLimit) {
			return
		}
	}
}

func (l *lifecycle) selectDeletion() deletion {
	name := l.ownNames[l.random.IntN(len(l.ownNames))]
	switch choice := l.random.IntN(3); {
	case l.tenant == "" || choice == 0:
		return deletion{"collection", name.getCollectionsPath() + "/" + name.name, []*collectionName{name}}
	case choice == 1:
		isInOtherDatabase := func(other *collectionName) bool { return other.database != name.database }
		return deletion{"database", name.getDatabasePath(), slices.DeleteFunc(slices.Clone(l.ownNames), isInOtherDatabase)}
	default:
		return deletion{"tenant", tenantsPath + "/" + l.tenant, l.ownNames}
	}
}

// sendAttempt sends one request through any endpoint.
func (l *lifecycle) sendAttempt(ctx context.Context, method, path string, body, answer any) (outcome, error) {
	startTime := time.Now()
	result, err := l.sendRequest(l.selectEndpoint(l.random), method, path, body, answer)
	if errors.Is(err, errMalformedAnswer) {
		l.reportViolation(method+" "+path, err)
	}
	if result == outcomeDisconnected {
		l.isAbandoned = l.isAbandoned || time.Since(startTime) >= clientTimeout
		// A gateway that crashed may have forwarded the request, which is valid until its deadline.
		clock.SleepFor(ctx, clientTimeout-time.Since(startTime))
	}
	return result, err
}

// repeatCreation returns true once an attempt has succeeded or has got 409, and false if ctx ends first.
func (l *lifecycle) repeatCreation(ctx context.Context, path string, body jsonObject, answer any) bool {
	for {
		result, err := l.sendAttempt(ctx, http.MethodPost, path, body, answer)
		if result == outcomeSuccess || answer == nil && formatOutcome(err) == fmt.Sprint(http.StatusConflict) {
			return true
		}
		if !clock.SleepFor(ctx, retryDelay) {
			return false
		}
	}
}

// createCollections records each creation as one operation that lasts until an attempt succeeds. If ctx ends first,
// the operation stays open.
func (l *lifecycle) createCollections(ctx context.Context, names []*collectionName) bool {
	l.generation++
	if l.tenant != "" && !l.repeatCreation(ctx, tenantsPath, jsonObject{"name": l.tenant}, nil) {
		return false
	}
	for _, name := range names {
		if l.tenant != "" && !l.repeatCreation(ctx, tenantsPath+"/"+l.tenant+"/databases", jsonObject{"name": name.database}, nil) {
			return false
		}
		var created struct{ ID string }
		create := &operation{kind: kindCreate, writer: l.generation, startTime: l.getTime()}
		body := jsonObject{"name": name.name, "get_or_create": true, "metadata": jsonObject{"first": l.generation}}
		if !l.repeatCreation(ctx, name.getCollectionsPath(), body, &created) {
			create.outcome = outcomeDisconnected
		}
		create.endTime = l.getTime()
		if name.log.addOperation(create); create.outcome != outcomeSuccess {
			return false
		}
		name.mutex.Lock()
		name.incarnations = append(name.incarnations, &incarnation{path: name.getCollectionsPath() + "/" + created.ID, groups: []*operationLog{{}}})
		name.mutex.Unlock()
	}
	return true
}

// deleteCollections repeats a deletion until it succeeds or gets 404, and returns false if ctx ends first. Each
// attempt that is not rejected is an operation in the history of every covered name and group.
func (l *lifecycle) deleteCollections(ctx context.Context, selected deletion) bool {
	for {
		drop := &operation{kind: kindDrop, writer: l.generation, isIdempotent: selected.target == "tenant", startTime: l.getTime()}
		var err error
		drop.outcome, err = l.sendAttempt(ctx, http.MethodDelete, selected.path, nil, nil)
		drop.endTime = l.getTime()
		l.mutex.Lock()
		l.result.Deletions[selected.target+" "+formatOutcome(err)]++
		l.mutex.Unlock()
		for _, name := range selected.names {
			if collection := name.getLatestIncarnation(); drop.outcome != outcomeRejected {
				collection.drops = append(collection.drops, drop)
				name.log.addOperation(drop)
			}
		}
		if drop.outcome <= outcomeNotFound {
			return true
		}
		if drop.outcome == outcomeTimedOut {
			l.sendLaterWrites(ctx, selected.names)
		}
		if !clock.SleepFor(ctx, retryDelay) {
			return false
		}
	}
}

// sendLaterWrites tests the 504 of a deletion at once: the other clients may all be waiting for earlier requests.
func (l *lifecycle) sendLaterWrites(ctx context.Context, names []*collectionName) {
	var bursts sync.WaitGroup
	for _, name := range names {
		if random := rand.New(rand.NewPCG(l.random.Uint64(), 0)); name.shape != shapeSingleGroup {
			bursts.Go(func() { l.sendBurst(random, name) })
		}
	}
	bursts.Wait()
	clock.SleepFor(ctx, deletionObservationTime)
}

package history

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/clock"
)

const (
	allMembers = 1<<groupSize - 1
	// groupOperationTarget keeps histories short, because the check's memory is quadratic in their length.
	groupOperationTarget = 400
	// singleGroupOperationLimit ends the life of a collection with one group.
	singleGroupOperationLimit = 3000
	// oldGroupShare of the requests go to any earlier group, whose records are already compacted.
	oldGroupShare = 0.4
	// staleCollectionShare of the requests go to a deleted collection.
	staleCollectionShare = 0.02
	retryDelay           = 50 * time.Millisecond
)

type collectionShape int

const (
	// shapeSingleGroup collections hold one group, so their count is checked too.
	shapeSingleGroup collectionShape = iota
	shapeManyGroups
	// shapeFilled collections also receive filler records, and are never deleted.
	shapeFilled
	shapeCount = iota
)

// collectionName is a name that one client creates and deletes while the others use its collections.
type collectionName struct {
	name  string
	shape collectionShape
	log   operationLog

	mutex        sync.Mutex // guards incarnations and their groups
	incarnations []*incarnation
}

type incarnation struct {
	id     string
	groups []*operationLog
	// drop is the deletion, from its first attempt to its first certain answer.
	drop *operation
	// fillerBatches holds the history of each batch of filler records.
	fillerBatches []operationLog
}

func (r *Recorder) selectEndpoint(random *rand.Rand) string {
	return r.config.Endpoints[random.IntN(len(r.config.Endpoints))]
}

// Run sends requests until ctx ends, and waits for their responses.
func (r *Recorder) Run(ctx context.Context) {
	var clients sync.WaitGroup
	clientIndex := uint64(0)
	startClient := func(run func(*rand.Rand)) {
		clientIndex++
		random := rand.New(rand.NewPCG(r.config.Seed, clientIndex))
		clients.Go(func() { run(random) })
	}
	for _, name := range r.names {
		startClient(func(random *rand.Rand) { r.runLifecycle(ctx, random, name) })
	}
	for index := range r.config.ClientCount {
		// If clients chose an endpoint per request, one stalled node would soon hold all of them.
		endpoint := r.config.Endpoints[index%len(r.config.Endpoints)]
		startClient(func(random *rand.Rand) {
			for ctx.Err() == nil {
				delay := time.Duration(random.ExpFloat64() * float64(r.config.ThinkTime))
				if !r.sendRandomRequest(random, endpoint) {
					delay += retryDelay
				}
				clock.SleepFor(ctx, delay)
			}
		})
	}
	clients.Wait()
}

// repeatUntilCertain records a request as one operation that lasts until an attempt has a certain
// answer. If ctx ends first, the operation stays open.
func (r *Recorder) repeatUntilCertain(ctx context.Context, op *operation, attempt func() outcome) bool {
	for op.startTime = r.getTime(); ; {
		result := attempt()
		if op.endTime = r.getTime(); result == outcomeSuccess || result == outcomeNotFound && op.kind == kindDrop {
			return true
		}
		if !clock.SleepFor(ctx, retryDelay) {
			op.outcome = outcomeDisconnected
			return false
		}
	}
}

// runLifecycle creates and deletes a name. After a lost connection a request may still run at any time,
// so it could delete the next collection: the name is then left alone.
func (r *Recorder) runLifecycle(ctx context.Context, random *rand.Rand, name *collectionName) {
	isAbandoned := false
	sendRequest := func(method, path string, body, answer any) outcome {
		startTime := time.Now()
		result, err := r.sendRequest(r.selectEndpoint(random), method, path, body, answer)
		if errors.Is(err, errMalformedAnswer) {
			r.reportViolation(method+" "+name.name, err)
		}
		isAbandoned = isAbandoned || result == outcomeDisconnected && time.Since(startTime) >= clientTimeout
		if result == outcomeDisconnected {
			// A gateway that crashed may have forwarded the request, which is valid until its deadline.
			clock.SleepFor(ctx, clientTimeout-time.Since(startTime))
		}
		return result
	}
	for number := uint32(1); !isAbandoned; number++ {
		var created struct{ ID string }
		create := &operation{kind: kindCreate, writer: number}
		isCreated := r.repeatUntilCertain(ctx, create, func() outcome {
			return sendRequest(http.MethodPost, "", jsonObject{"name": name.name, "get_or_create": true, "metadata": jsonObject{"first": number}}, &created)
		})
		if name.log.addOperation(create); !isCreated {
			return
		}
		collection := &incarnation{id: created.ID, groups: []*operationLog{{}}}
		name.mutex.Lock()
		name.incarnations = append(name.incarnations, collection)
		name.mutex.Unlock()
		if name.shape == shapeFilled {
			r.writeFiller(ctx, random, collection)
			return
		}
		endTime := time.Now().Add(time.Duration((0.5 + random.Float64()) * float64(r.config.RecreateInterval)))
		for clock.SleepFor(ctx, retryDelay) && time.Now().Before(endTime) {
			if name.shape == shapeSingleGroup && collection.groups[0].isFull(singleGroupOperationLimit) {
				break
			}
		}
		if ctx.Err() != nil || isAbandoned {
			return
		}
		collection.drop = &operation{kind: kindDrop}
		isDropped := r.repeatUntilCertain(ctx, collection.drop, func() outcome { return sendRequest(http.MethodDelete, "/"+name.name, nil, nil) })
		if name.log.addOperation(collection.drop); !isDropped {
			return
		}
	}
}

// selectGroup returns a nil collection before the name's first creation.
func (n *collectionName) selectGroup(random *rand.Rand) (*incarnation, int, *operationLog) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.incarnations) == 0 {
		return nil, 0, nil
	}
	collection := n.incarnations[len(n.incarnations)-1]
	if random.Float64() < staleCollectionShare {
		collection = n.incarnations[random.IntN(len(n.incarnations))]
	} else if n.shape != shapeSingleGroup && collection.groups[len(collection.groups)-1].isFull(groupOperationTarget) {
		collection.groups = append(collection.groups, &operationLog{})
	}
	groupIndex := len(collection.groups) - 1
	if random.Float64() < oldGroupShare {
		groupIndex = random.IntN(len(collection.groups))
	}
	// An abandoned name with one group would otherwise collect a history too long to check.
	if collection.groups[groupIndex].getLength() > 4*singleGroupOperationLimit {
		return nil, 0, nil
	}
	return collection, groupIndex, collection.groups[groupIndex]
}

var kindMix = [...]operationKind{
	kindAdd, kindAdd, kindUpsert, kindUpsert, kindUpsert, kindUpdate, kindUpdate, kindDelete, kindDelete, kindDeleteWhere,
	kindGet, kindGet, kindGet, kindGet, kindGet, kindQuery, kindQuery, kindQuery, kindQuery, kindCount,
}

// sendRandomRequest reports whether the server answered.
func (r *Recorder) sendRandomRequest(random *rand.Rand, endpoint string) bool {
	const selectionAttempts = 8
	for range selectionAttempts {
		name := r.names[random.IntN(len(r.names))]
		if collection, groupIndex, group := name.selectGroup(random); collection != nil && group.startRequest() {
			defer group.finishRequest()
			return r.sendGroupRequest(random, endpoint, name, collection, groupIndex, group)
		}
	}
	return false
}

func (r *Recorder) sendGroupRequest(random *rand.Rand, endpoint string, name *collectionName, collection *incarnation, groupIndex int, group *operationLog) bool {
	const lookupsPerName = 5000
	if random.IntN(100) == 0 && name.log.getLength() < lookupsPerName {
		return r.lookUpName(endpoint, name)
	}
	op := &operation{kind: kindMix[random.IntN(len(kindMix))], writer: r.lastWriter.Add(1)}
	if op.kind == kindCount && name.shape != shapeSingleGroup {
		op.kind = kindGet
	}
	if op.kind.isRecordWrite() {
		op.members, op.fields = 1+uint8(random.IntN(allMembers)), uint8(random.IntN(1<<fieldCount))
		if op.kind != kindUpdate {
			op.fields |= 1 << fieldVector
		}
		op.removesSecondKey = op.kind != kindAdd && random.IntN(4) == 0
	}
	r.recordOperation(group, op, func() error { return r.sendOperation(endpoint, collection.id, groupIndex, op) })
	return op.outcome <= outcomeNotFound
}

func (r *Recorder) lookUpName(endpoint string, name *collectionName) bool {
	op := &operation{kind: kindLookup}
	r.recordOperation(&name.log, op, func() (err error) {
		var answer struct{ Metadata rowMetadata }
		op.outcome, err = r.sendRequest(endpoint, http.MethodGet, "/"+name.name, nil, &answer)
		op.count = int(answer.Metadata.First)
		return err
	})
	return op.outcome <= outcomeNotFound
}

// Audit reads every name, group and filler batch, also of deleted collections, retrying until ctx ends. The caller
// first empties the query nodes' caches, so that the answers come from the log and the object store.
func (r *Recorder) Audit(ctx context.Context) error {
	var reads errgroup.Group
	reads.SetLimit(r.config.ClientCount)
	startRead := func(subject string, read func(endpoint string) bool) {
		reads.Go(func() error {
			for attempt := rand.IntN(len(r.config.Endpoints)); !read(r.config.Endpoints[attempt%len(r.config.Endpoints)]); attempt++ {
				if !clock.SleepFor(ctx, retryDelay) {
					return fmt.Errorf("audit of %s got no answer: %w", subject, ctx.Err())
				}
			}
			return nil
		})
	}
	for _, name := range r.names {
		startRead(name.name, func(endpoint string) bool { return r.lookUpName(endpoint, name) })
		for _, collection := range name.incarnations {
			for batchIndex := range collection.fillerBatches {
				startRead(collection.id, func(endpoint string) bool { return r.readFillerBatch(endpoint, collection, batchIndex) })
			}
			for groupIndex, group := range collection.groups {
				startRead(collection.id, func(endpoint string) bool {
					op := &operation{kind: kindGet}
					r.recordOperation(group, op, func() error { return r.sendOperation(endpoint, collection.id, groupIndex, op) })
					return op.outcome <= outcomeNotFound
				})
			}
		}
	}
	return reads.Wait()
}

package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/clock"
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
	// clientsPerTenant use each created tenant, in addition to Config.ClientCount.
	clientsPerTenant = 3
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

// collectionName is a name that one lifecycle creates and deletes while other clients use its collections.
type collectionName struct {
	tenant, database, name string
	shape                  collectionShape
	log                    operationLog

	mutex        sync.Mutex // guards incarnations, and their groups and bursts
	incarnations []*incarnation
}

func (n *collectionName) getDatabasePath() string {
	return tenantsPath + "/" + n.tenant + "/databases/" + n.database
}

func (n *collectionName) getCollectionsPath() string { return n.getDatabasePath() + "/collections" }

// getLatestIncarnation returns nil before the name's first creation.
func (n *collectionName) getLatestIncarnation() *incarnation {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if len(n.incarnations) == 0 {
		return nil
	}
	return n.incarnations[len(n.incarnations)-1]
}

type incarnation struct {
	// path ends with the collection's ID.
	path           string
	groups, bursts []*operationLog
	// drops holds the attempts to delete the collection, its database or its tenant.
	drops []*operation
	// fillerBatches holds the history of each batch of filler records.
	fillerBatches []operationLog
}

// iterateGroups yields the groups and the bursts with their group indexes. The clients must have ended.
func (i *incarnation) iterateGroups(yield func(int, *operationLog) bool) {
	for groupIndex, group := range i.groups {
		if !yield(groupIndex, group) {
			return
		}
	}
	for burstIndex, group := range i.bursts {
		if !yield(getBurstGroupIndex(burstIndex), group) {
			return
		}
	}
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
	startGroupClient := func(names []*collectionName) {
		// If clients chose an endpoint per request, one stalled node would soon hold all of them.
		endpoint := r.config.Endpoints[int(clientIndex)%len(r.config.Endpoints)]
		startClient(func(random *rand.Rand) {
			for ctx.Err() == nil {
				delay := time.Duration(random.ExpFloat64() * float64(r.config.ThinkTime))
				if !r.sendRandomRequest(random, endpoint, names) {
					delay += retryDelay
				}
				clock.SleepFor(ctx, delay)
			}
		})
	}
	for range r.config.ClientCount {
		startGroupClient(r.names[:r.config.CollectionCount])
	}
	for _, owner := range r.lifecycles {
		startClient(func(random *rand.Rand) {
			owner.random = random
			owner.runLifecycle(ctx)
		})
		for index := 0; owner.tenant != "" && index < clientsPerTenant; index++ {
			startGroupClient(owner.ownNames)
		}
	}
	startClient(func(random *rand.Rand) { r.runBursts(ctx, random) })
	// A feed changes what merges keep, so only every second name has one.
	for index := int(r.config.Seed % 2); index < len(r.names); index += 2 {
		startClient(func(random *rand.Rand) { r.followFeed(ctx, random, r.names[index]) })
	}
	startClient(func(random *rand.Rand) {
		r.family = family{Recorder: r, random: random}
		r.family.runFamily(ctx)
	})
	clients.Wait()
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
func (r *Recorder) sendRandomRequest(random *rand.Rand, endpoint string, names []*collectionName) bool {
	const selectionAttempts = 8
	for range selectionAttempts {
		name := names[random.IntN(len(names))]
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
	if random.Float64() < conditionalShare {
		return r.sendConditionalWrite(random, endpoint, collection.path, groupIndex, group)
	}
	op := r.createOperation(random, name.shape)
	r.recordOperation(group, op, func() error { return r.sendOperation(endpoint, collection.path, groupIndex, op) })
	return op.outcome <= outcomeNotFound
}

func (r *Recorder) createOperation(random *rand.Rand, shape collectionShape) *operation {
	op := &operation{kind: kindMix[random.IntN(len(kindMix))], writer: r.lastWriter.Add(1)}
	if op.kind == kindCount && shape != shapeSingleGroup {
		op.kind = kindGet
	}
	if op.kind.isRecordWrite() {
		op.members, op.fields = 1+uint8(random.IntN(allMembers)), uint8(random.IntN(1<<fieldCount))
		if op.kind != kindUpdate {
			op.fields |= 1 << fieldVector
		}
		op.removesSecondKey = op.kind != kindAdd && random.IntN(4) == 0
	}
	return op
}

func (r *Recorder) lookUpName(endpoint string, name *collectionName) bool {
	op := &operation{kind: kindLookup}
	r.recordOperation(&name.log, op, func() (err error) {
		var answer struct{ Metadata rowMetadata }
		op.outcome, err = r.sendRequest(endpoint, http.MethodGet, name.getCollectionsPath()+"/"+name.name, nil, &answer)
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
	startRead(r.family.name, r.family.compareRecords)
	for _, name := range r.names {
		startRead(name.name, func(endpoint string) bool { return r.lookUpName(endpoint, name) })
		for _, collection := range name.incarnations {
			for batchIndex := range collection.fillerBatches {
				startRead(collection.path, func(endpoint string) bool { return r.readFillerBatch(endpoint, collection, batchIndex) })
			}
			for groupIndex, group := range collection.iterateGroups {
				startRead(collection.path, func(endpoint string) bool {
					op := &operation{kind: kindGet}
					r.recordOperation(group, op, func() error { return r.sendOperation(endpoint, collection.path, groupIndex, op) })
					return op.outcome <= outcomeNotFound
				})
			}
		}
	}
	return reads.Wait()
}

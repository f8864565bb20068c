package bench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// maxRequestsInFlight bounds the generator's memory. An arrival beyond it counts as a failed request.
	maxRequestsInFlight = 20_000
	// ratePollInterval is how often a stream without arrivals reads its rate.
	ratePollInterval = 10 * time.Millisecond
	// burstRequestGap is the mean time between two requests of one burst.
	burstRequestGap                    = 100 * time.Millisecond
	minBurstLength, maxBurstLength     = 10, 100
	misroutedFollowUpShare             = 0.1
	lookupShare                        = 0.5
	insertShare, overwriteShare        = 0.75, 0.15
	bulkOverwritePeriod, bulkDeleteGap = 10, 5
	bulkChangeSize                     = 100
)

var errGeneratorFull = errors.New("the generator's limit on requests in flight was reached")

// generateArrivals calls start at Poisson times, with the scheduled time, until ctx ends. It catches up after a delay.
func generateArrivals(ctx context.Context, random *rand.Rand, perSecond float64, start func(scheduledTime time.Time)) {
	if perSecond > 0 {
		generateVariableArrivals(ctx, random, func() float64 { return perSecond }, start)
	}
}

// generateVariableArrivals reads the arrivals per second from getRate before each arrival.
func generateVariableArrivals(ctx context.Context, random *rand.Rand, getRate func() float64, start func(time.Time)) {
	for scheduledTime := time.Now(); ctx.Err() == nil; {
		perSecond := getRate()
		if perSecond == 0 {
			clock.SleepFor(ctx, ratePollInterval)
			scheduledTime = time.Now()
			continue
		}
		scheduledTime = scheduledTime.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
		if !clock.SleepUntil(ctx, scheduledTime) {
			return
		}
		start(scheduledTime)
	}
}

// startRequest runs send on its own goroutine, or records a failure in series.
func (r *runner) startRequest(scheduledTime time.Time, series string, send func()) {
	isStarted := r.requests.TryGo(func() error {
		if rand.IntN(latenessSamplePeriod) == 0 {
			r.recorder.recordReference(scheduledTime, seriesLateness)
		}
		send()
		return nil
	})
	if !isStarted {
		r.recorder.recordLatency(scheduledTime, errGeneratorFull, series)
	}
}

// sampleBatchSize has mean 4 and median 2. One write in 2,000 is a backfill.
func sampleBatchSize(random *rand.Rand) int {
	switch uniform := random.Float64(); {
	case uniform < 0.35:
		return 1
	case uniform < 0.60:
		return 2
	case uniform < 0.80:
		return 3 + random.IntN(2)
	case uniform < 0.93:
		return 5 + random.IntN(4)
	case uniform < 0.9995:
		return 9 + random.IntN(24)
	}
	return 100 + random.IntN(600)
}

func sampleWriteKind(random *rand.Rand) writeKind {
	switch uniform := random.Float64(); {
	case uniform < insertShare:
		return writeInsert
	case uniform < insertShare+overwriteShare:
		return writeOverwrite
	}
	return writeDelete
}

func (r *runner) createRandom(stream uint64) *rand.Rand {
	return rand.New(rand.NewPCG(r.content.hashValues(uint64(r.options.CopyIndex), uint64(r.data.RunCount)), stream))
}

// arrivalsPerSecond counts writes and queries at rate 1, except the queries that follow a write.
const arrivalsPerSecond = writesPerSecond + queriesPerSecond - followUpShare*writesPerSecond

// startAgentRequest starts a query or a write. series is that of a write.
func (r *runner) startAgentRequest(random *rand.Rand, model *collectionModel, scheduledTime time.Time, series string) {
	if random.Float64() >= writesPerSecond/arrivalsPerSecond {
		r.startSearch(random, model, scheduledTime, getQuerySeries(model, series)...)
		return
	}
	kind, recordCount, hasFollowUp := sampleWriteKind(random), sampleBatchSize(random), random.Float64() < followUpShare
	r.startRequest(scheduledTime, series, func() { r.runWrite(model, kind, recordCount, hasFollowUp, scheduledTime, series) })
}

func getQuerySeries(model *collectionModel, writeSeries string) []string {
	if writeSeries == seriesHotWrite {
		return []string{seriesHotQuery}
	}
	switch model.Class {
	case classBulk:
		return []string{seriesBulkQuery}
	case classLarge:
		return []string{seriesQuery, seriesLargeQuery}
	default:
		return []string{seriesQuery, seriesSmallQuery}
	}
}

func (r *runner) sampleUser(uniform float64, user int) int {
	if uniform < r.options.FilteredShare {
		return user
	}
	return noUser
}

func (r *runner) startSearch(random *rand.Rand, model *collectionModel, scheduledTime time.Time, series ...string) {
	hash, user := random.Uint64(), r.sampleUser(random.Float64(), random.IntN(model.UserCount))
	r.startRequest(scheduledTime, series[0], func() {
		search := &searchRequest{model: model, user: user, avoidedEndpoint: -1}
		r.content.setQueryVector(search, hash)
		r.extendFilter(search, hash)
		_, _ = r.runSearch(search, scheduledTime, series)
	})
}

func (r *runner) runSearch(search *searchRequest, scheduledTime time.Time, series []string) (searchAnswer, error) {
	answer, err := r.sendSearch(search)
	if err == nil && slices.Contains(series, seriesSmallQuery) {
		if series = append(series, seriesTierPrefix+answer.cacheTier); answer.isFirstTouch {
			series = append(series, seriesFirstTouchQuery)
		}
	} else if err == nil && series[0] == seriesWakeQuery {
		series = append(series, "wake_"+seriesTierPrefix+answer.cacheTier)
	}
	r.recorder.recordRequest(scheduledTime, answer.stageDurations, err, series...)
	return answer, err
}

// runWrite returns the number of records that it inserted.
func (r *runner) runWrite(model *collectionModel, kind writeKind, recordCount int, hasFollowUp bool, scheduledTime time.Time, series string) int {
	kind, records := model.startWrite(kind, recordCount)
	endpointIndex, stageDurations, err := r.sendWrite(model, kind, records)
	model.finishWrite(kind, records, classifyOutcome(err))
	r.recorder.recordRequest(scheduledTime, stageDurations, err, series)
	if err != nil {
		return 0
	}
	r.recorder.recordWrittenRecords(scheduledTime, series, len(records))
	if hasFollowUp {
		r.runFollowUp(model, kind, records[rand.IntN(len(records))], endpointIndex, series)
	}
	if kind != writeInsert {
		return 0
	}
	return len(records)
}

// runFollowUp queries another endpoint for the vector just written, or just deleted. With routing, only
// misroutedFollowUpShare of these queries avoid the endpoint of the write.
func (r *runner) runFollowUp(model *collectionModel, kind writeKind, written keyVersion, endpoint int, series string) {
	key, scheduledTime := model.getKey(written.slotIndex), time.Now()
	search := &searchRequest{model: model, user: r.sampleUser(rand.Float64(), model.getUser(key)), avoidedEndpoint: endpoint}
	if r.options.IsRouted && rand.Float64() >= misroutedFollowUpShare {
		search.avoidedEndpoint = -1
	}
	vectorVersion := written.version
	if kind == writeDelete {
		vectorVersion--
	}
	r.content.fillRecordVector(&search.vector, recordVersion{model.Index, key, vectorVersion})
	answer, err := r.runSearch(search, scheduledTime, getQuerySeries(model, series))
	if err != nil || kind == writeDelete {
		return
	}
	state, _ := model.getSlot(key)
	isUnchanged := state.getVersion() == written.version && !state.hasFlag(slotPending)
	if isUnchanged && !slices.ContainsFunc(answer.records, func(record returnedRecord) bool { return record.key == key }) {
		r.reportViolation(model, fmt.Errorf("lost write: a query for the vector of key=%d version=%d did not return it", key, written.version))
	}
}

func (r *runner) runLookup(model *collectionModel, scheduledTime time.Time) {
	response := fasthttp.AcquireResponse()
	defer fasthttp.ReleaseResponse(response)
	r.recorder.recordLatency(scheduledTime, r.client.sendRequest(&apiRequest{
		path: r.formatCollectionsPath(model.Tenant), key: r.data.TenantKeys[model.Tenant], body: formatCreateBody(model.formatName()),
		isRepeatable: true, endpointIndex: -1,
	}, response), seriesLookup)
}

// runRankedTraffic sends bursts to the small and medium collections. Each arrival continues one of the
// active bursts, and a finished burst is replaced by one on a collection drawn by popularity.
func (r *runner) runRankedTraffic(ctx context.Context) {
	var weights cumulativeWeights
	for _, model := range r.data.Ranked {
		weights.addWeight(getPopularity(model.Index))
	}
	if len(weights) == 0 {
		return
	}
	perSecond := arrivalsPerSecond * r.options.Rate * r.options.getBackgroundShare() * weights.getTotal() / r.data.GlobalWeight
	if len(r.data.Large) > 0 {
		perSecond *= 1 - largeCollectionShare
	}
	type activeBurst struct {
		model          *collectionModel
		remainingCount int
	}
	var bursts []activeBurst
	random, getRate := r.createRandom(1), func() float64 { return perSecond * r.loads.agents.getValue() }
	generateVariableArrivals(ctx, random, getRate, func(scheduledTime time.Time) {
		burstCount := int(getRate()*burstRequestGap.Seconds()) + 1
		for len(bursts) < burstCount {
			bursts = append(bursts, activeBurst{})
		}
		burst := &bursts[random.IntN(burstCount)]
		if burst.remainingCount == 0 {
			model := r.data.Ranked[weights.sampleIndex(random.Float64())]
			burst.model, burst.remainingCount = model, minBurstLength+random.IntN(maxBurstLength-minBurstLength+1)
			if random.Float64() < lookupShare && r.selectWriteSeries(model) == seriesWrite {
				r.startRequest(scheduledTime, seriesLookup, func() { r.runLookup(model, scheduledTime) })
				return
			}
		}
		burst.remainingCount--
		r.startAgentRequest(random, burst.model, scheduledTime, r.selectWriteSeries(burst.model))
	})
}

func (r *runner) runLargeTraffic(ctx context.Context) {
	if len(r.data.Large) == 0 {
		return
	}
	var weights cumulativeWeights
	for rank := range r.data.Large {
		if r.options.hasFleet() {
			weights.addWeight(getPopularity(rank))
		} else {
			weights.addWeight(1)
		}
	}
	random := r.createRandom(2)
	perSecond := arrivalsPerSecond * largeCollectionShare * r.options.Rate * r.options.getBackgroundShare() / float64(r.options.CopyCount)
	getRate := func() float64 { return perSecond * r.loads.agents.getValue() }
	generateVariableArrivals(ctx, random, getRate, func(scheduledTime time.Time) {
		r.startAgentRequest(random, r.data.Large[weights.sampleIndex(random.Float64())], scheduledTime, seriesWrite)
	})
}

func (r *runner) runBulkQueries(ctx context.Context) {
	random := r.createRandom(3)
	generateArrivals(ctx, random, r.options.BulkQueryRate/float64(r.options.CopyCount), func(scheduledTime time.Time) {
		r.startSearch(random, r.data.Bulk, scheduledTime, seriesBulkQuery)
	})
}

// runBulkLoader inserts batches with a bounded number of writers, so that pacing by the server slows it.
// One batch in ten is followed by overwrites, and one by deletes. A refused batch is not repeated.
func (r *runner) runBulkLoader(ctx context.Context) {
	model, startTime := r.data.Bulk, time.Now()
	recordCount := model.Cap - len(model.Slots)
	var mutex sync.Mutex
	insertedCount := 0
	_ = runInParallel(ctx, r.getSharedWriterCount(), (recordCount+loadBatchSize-1)/loadBatchSize, func(batchIndex int) error {
		if r.options.BulkRate > 0 {
			elapsed := float64(batchIndex*loadBatchSize*r.options.CopyCount) / r.options.BulkRate
			if !clock.SleepUntil(ctx, startTime.Add(time.Duration(elapsed*float64(time.Second)))) {
				return nil
			}
		}
		batchSize := min(loadBatchSize, recordCount-batchIndex*loadBatchSize)
		inserted := r.runWrite(model, writeInsert, batchSize, batchIndex%bulkOverwritePeriod == 1, time.Now(), seriesBulkWrite)
		switch batchIndex % bulkOverwritePeriod {
		case 0:
			r.runWrite(model, writeOverwrite, bulkChangeSize, true, time.Now(), seriesBulkWrite)
		case bulkDeleteGap:
			r.runWrite(model, writeDelete, bulkChangeSize, true, time.Now(), seriesBulkWrite)
		}
		mutex.Lock()
		defer mutex.Unlock()
		insertedCount += inserted
		return nil
	})
	if insertedCount > 0 {
		r.report.Rates["bulk_inserts_while_loading"] = float64(insertedCount) / time.Since(startTime).Seconds()
	}
}

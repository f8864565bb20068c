package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
)

const (
	auditBatchSize = 2000
	// Recall is sampled with recallQueryCount queries per size class, half of them filtered.
	recallQueryCount = 200
	minRecall        = 0.9
)

// auditDataset reads the keys of the model back, and compares counts. No write may be in flight.
func (r *runner) auditDataset(ctx context.Context) error {
	type auditRange struct {
		model     *collectionModel
		firstSlot int
	}
	var ranges []auditRange
	for _, model := range r.data.listCollections() {
		for firstSlot := 0; firstSlot < len(model.Slots); firstSlot += auditBatchSize {
			if rand.Float64() < r.options.AuditShare {
				ranges = append(ranges, auditRange{model, firstSlot})
			}
		}
	}
	return r.runPhase(ctx, "audit_ranges", len(ranges), func(index int) error {
		if model := ranges[index].model; ranges[index].firstSlot == 0 && model.KeyStride == 1 {
			if err := r.auditCount(model); err != nil {
				return err
			}
		}
		return r.auditRange(ranges[index].model, ranges[index].firstSlot)
	})
}

// isCertainlyLive is true unless the key is absent, or a delete of it had an unknown outcome.
func (s slot) isCertainlyLive() bool { return s&(slotLive|slotPendingDelete) == slotLive }

func (r *runner) auditCount(model *collectionModel) error {
	var count, minCount, maxCount int
	if err := r.client.callSetup(model.Path+"/count", r.data.TenantKeys[model.Tenant], nil, &count); err != nil {
		return err
	}
	for _, state := range model.Slots {
		if state.isCertainlyLive() {
			minCount++
		}
		if state.hasFlag(slotLive | slotPending) {
			maxCount++
		}
	}
	if count < minCount || count > maxCount {
		r.reportViolation(model, fmt.Errorf("count=%d, expected %d to %d", count, minCount, maxCount))
	}
	return nil
}

func (r *runner) auditRange(model *collectionModel, firstSlot int) error {
	slots := model.Slots[firstSlot:min(firstSlot+auditBatchSize, len(model.Slots))]
	body := appendArray(nil, `{"include":["documents","metadatas"],"ids":`, len(slots), func(body []byte, index int) []byte {
		return appendRecordID(body, model.getKey(firstSlot+index))
	})
	var answer json.RawMessage
	if err := r.client.callSetup(model.Path+"/get", r.data.TenantKeys[model.Tenant], append(body, '}'), &answer); err != nil {
		return err
	}
	records, err := parseRecords(answer, len(slots))
	if err == nil {
		err = r.checkRecords(model, records, model.Sequence)
	}
	r.reportViolation(model, err)
	isReturned := make(map[int]bool, len(records))
	for _, record := range records {
		isReturned[record.key] = true
	}
	for index, state := range slots {
		if key := model.getKey(firstSlot + index); state.isCertainlyLive() && !isReturned[key] {
			r.reportViolation(model, fmt.Errorf("lost write: key=%d version=%d is missing", key, state.getVersion()))
		}
	}
	r.auditedKeyCount.Add(int64(len(slots)))
	return nil
}

// recallSample is a fresh query with the server's answer and the exact nearest keys.
type recallSample struct {
	search   searchRequest
	returned []returnedRecord
	nearest  []returnedRecord
}

// addCandidate keeps the resultCount nearest records.
func (s *recallSample) addCandidate(candidate returnedRecord, resultCount int) {
	if len(s.nearest) == resultCount && candidate.distance >= s.nearest[resultCount-1].distance {
		return
	}
	index, _ := slices.BinarySearchFunc(s.nearest, candidate, func(left, right returnedRecord) int { return cmp.Compare(left.distance, right.distance) })
	s.nearest = slices.Insert(s.nearest, index, candidate)
	s.nearest = s.nearest[:min(len(s.nearest), resultCount)]
}

// measureRecall compares fresh queries with exact search, per size class. No write may be in flight.
func (r *runner) measureRecall(ctx context.Context) error {
	classes := map[sizeClass][]*collectionModel{}
	for _, model := range r.data.listCollections() {
		classes[model.Class] = append(classes[model.Class], model)
	}
	samples := map[*collectionModel][]*recallSample{}
	var sampled []*collectionModel
	for _, models := range classes {
		for index := range recallQueryCount {
			model := models[rand.IntN(len(models))]
			sample := &recallSample{search: searchRequest{model: model, user: noUser, avoidedEndpoint: -1}}
			r.content.setQueryVector(&sample.search, rand.Uint64())
			if index%2 == 1 {
				sample.search.user = rand.IntN(model.UserCount)
				r.extendFilter(&sample.search, rand.Uint64())
			}
			if samples[model] = append(samples[model], sample); len(samples[model]) == 1 {
				sampled = append(sampled, model)
			}
		}
	}
	var mutex sync.Mutex
	return r.runPhase(ctx, "recall_collections", len(sampled), func(index int) error {
		model := sampled[index]
		for _, sample := range samples[model] {
			if err := retrySetup(func() error {
				answer, err := r.sendSearch(&sample.search)
				sample.returned = answer.records
				return err
			}); err != nil {
				return fmt.Errorf("recall query on %s: %w", model.formatName(), err)
			}
		}
		err := r.searchExactly(ctx, model, samples[model])
		mutex.Lock()
		defer mutex.Unlock()
		for _, sample := range samples[model] {
			r.scoreSample(sample)
		}
		return err
	})
}

// searchExactly scans the keys whose state is certain, regenerating each vector once for all samples.
func (r *runner) searchExactly(ctx context.Context, model *collectionModel, samples []*recallSample) error {
	const chunkSize = 1 << 14
	var mutex sync.Mutex
	return runInParallel(ctx, runtime.GOMAXPROCS(0), (len(model.Slots)+chunkSize-1)/chunkSize, func(chunkIndex int) error {
		chunkResults := make([]recallSample, len(samples))
		var vector embedding
		for slotIndex := chunkIndex * chunkSize; slotIndex < min((chunkIndex+1)*chunkSize, len(model.Slots)); slotIndex++ {
			state, key := model.Slots[slotIndex], model.getKey(slotIndex)
			if state&(slotLive|slotPending) != slotLive {
				continue
			}
			hash := r.content.hashRecord(model.Index, key, state.getVersion())
			r.content.fillRecordVector(&vector, recordVersion{model.Index, key, state.getVersion()})
			for index, sample := range samples {
				if sample.search.matchesRecord(key, hash) {
					chunkResults[index].addCandidate(returnedRecord{key: key, distance: computeDistance(&vector, &sample.search.vector)}, r.options.ResultCount)
				}
			}
		}
		mutex.Lock()
		defer mutex.Unlock()
		for index, sample := range samples {
			for _, candidate := range chunkResults[index].nearest {
				sample.addCandidate(candidate, r.options.ResultCount)
			}
		}
		return nil
	})
}

// scoreSample counts the scanned keys among the true nearest. Returned records that the scan could not
// know, such as another copy's, take their rank but are not scored.
func (r *runner) scoreSample(sample *recallSample) {
	model := sample.search.model
	isScanned := func(record returnedRecord) bool {
		state, isOwned := model.getSlot(record.key)
		return isOwned && !state.hasFlag(slotPending)
	}
	for _, record := range sample.returned {
		if !isScanned(record) {
			sample.addCandidate(record, r.options.ResultCount)
		}
	}
	if len(sample.returned) < len(sample.nearest) {
		r.reportViolation(model, fmt.Errorf("query returned %d records, but at least %d match", len(sample.returned), len(sample.nearest)))
	}
	name := string(model.Class)
	if sample.search.isFiltered() {
		name += "_filtered"
	}
	score := r.report.Recall[name]
	for _, expected := range sample.nearest {
		if isScanned(expected) {
			score.ExpectedCount++
			if slices.ContainsFunc(sample.returned, func(record returnedRecord) bool { return record.key == expected.key }) {
				score.FoundCount++
			}
		}
	}
	r.report.Recall[name] = score
}

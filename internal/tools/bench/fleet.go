package bench

import (
	"fmt"
	"math/rand/v2"
)

const (
	// fleetRecordCount is the total of all collections at large scale 1.
	fleetRecordCount = 100_000_000
	// firstFleetIndex follows the indexes of the large collections and the bulk collection.
	firstFleetIndex = -2 - len(largeCollectionSizes)
	// recentAgeDivisor makes a filter on recent records select the last tenth of the creation times.
	recentAgeDivisor = 10
)

// DefaultFleetCollectionCounts has the default of Options.FleetCollectionCount for each workload that uses it.
var DefaultFleetCollectionCounts = map[string]int{WorkloadFleet: 300, WorkloadMixed: 3}

// hasFleet reports whether the workload has only large collections, of equal size.
func (o *Options) hasFleet() bool { return o.Workload == WorkloadFleet || o.Workload == WorkloadMixed }

// planFleet returns collections of equal size, most popular first.
func planFleet(options *Options) (models []*collectionModel) {
	size := max(1, scaleCount(fleetRecordCount, options.LargeScale/float64(options.FleetCollectionCount)))
	for rank := range options.FleetCollectionCount {
		models = append(models, planLargeCollection(options, firstFleetIndex-rank, size))
	}
	return models
}

// contentFilter holds the terms of a filter that depend on a record's version. The zero value has none.
type contentFilter struct {
	kind string
	// created_at must be in [minTime, endTime). Zero omits a bound.
	minTime, endTime uint64
}

func (f contentFilter) matchesRecord(hash uint64) bool {
	createdTime := getCreatedTime(hash)
	return (f.kind == "" || f.kind == getKind(hash)) && createdTime >= f.minTime && (f.endTime == 0 || createdTime < f.endTime)
}

// extendFilter turns three in four of the fleet's filters on a user into one with several terms: a kind and the user;
// recent records of those; or, without the user, a time range of about rowsPerUser records.
func (r *runner) extendFilter(search *searchRequest, hash uint64) {
	if !r.options.hasFleet() || search.user == noUser {
		return
	}
	random := rand.New(rand.NewPCG(hash, 0))
	switch random.IntN(4) {
	case 1:
		search.filter.kind = getKind(random.Uint64())
	case 2:
		search.filter = contentFilter{kind: getKind(random.Uint64()), minTime: firstCreatedTime + createdTimeCount - createdTimeCount/recentAgeDivisor}
	case 3:
		width := createdTimeCount / uint64(search.model.UserCount)
		minTime := firstCreatedTime + random.Uint64N(createdTimeCount-width)
		search.user, search.filter = noUser, contentFilter{minTime: minTime, endTime: minTime + width}
	}
}

func (s *searchRequest) isFiltered() bool { return s.user != noUser || s.filter != contentFilter{} }

// matchesRecord reports whether the version of key that has hash passes the filter.
func (s *searchRequest) matchesRecord(key int, hash uint64) bool {
	return (s.user == noUser || s.user == s.model.getUser(key)) && s.filter.matchesRecord(hash)
}

// appendWhere appends the filter's JSON member, with the most selective term last.
func (s *searchRequest) appendWhere(body []byte) []byte {
	appendUserTerm := func(body []byte) []byte { return append(appendUser(append(body, `{"user_id":`...), s.user), '}') }
	if s.filter == (contentFilter{}) {
		if s.user == noUser {
			return body
		}
		return appendUserTerm(append(body, `,"where":`...))
	}
	body = append(body, `,"where":{"$and":[`...)
	if s.filter.kind != "" {
		body = fmt.Appendf(body, `{"kind":%q},`, s.filter.kind)
	}
	if s.filter.minTime > 0 {
		body = fmt.Appendf(body, `{"created_at":{"$gte":%d}},`, s.filter.minTime)
	}
	if s.filter.endTime > 0 {
		body = fmt.Appendf(body, `{"created_at":{"$lt":%d}},`, s.filter.endTime)
	}
	if s.user != noUser {
		body = append(appendUserTerm(body), ',')
	}
	return append(body[:len(body)-1], "]}"...)
}

package fusion

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
)

// encodeKeys returns the concatenated sort keys of the candidate's values under keys.
func (c *candidate) encodeKeys(keys []string) (encoded []byte) {
	for _, key := range keys {
		switch score := c.score; {
		case key != plan.ScoreKey:
			encoded = filter.AppendSortKey(encoded, c.Metadata.FindValue([]byte(key)))
		case math.IsNaN(score):
			encoded = filter.AppendNumberSortKey(encoded, math.MaxUint64, 0)
		default:
			encoded = filter.AppendNumberSortKey(encoded, filter.ComputeOrderedBits(score), 0)
		}
	}
	return encoded
}

// applyGrouping removes the candidates beyond the limit of their group. The order of candidates breaks ties, and is kept.
func applyGrouping(grouping *plan.Grouping, candidates []*candidate, meter *overload.Meter) ([]*candidate, error) {
	type member struct {
		groupKey, sortKey []byte
		index             int
	}
	// Each of the two keys has at most twice the bytes of the metadata.
	const keyBytesFactor = 4
	sizeBytes := 0
	for _, current := range candidates {
		sizeBytes += candidateBytes + keyBytesFactor*len(current.Metadata)
	}
	if err := meter.ReserveMemory(sizeBytes); err != nil {
		return nil, err
	}
	members := make([]member, len(candidates))
	for index, current := range candidates {
		if err := meter.Charge(2*candidateCost + time.Duration(keyBytesFactor*len(current.Metadata))); err != nil {
			return nil, err
		}
		members[index] = member{current.encodeKeys(grouping.GroupKeys), current.encodeKeys(grouping.SortKeys), index}
	}
	direction := 1
	if grouping.IsDescending {
		direction = -1
	}
	slices.SortFunc(members, func(left, right member) int {
		return cmp.Or(bytes.Compare(left.groupKey, right.groupKey), direction*bytes.Compare(left.sortKey, right.sortKey), left.index-right.index)
	})
	for index := grouping.Limit; index < len(members); index++ {
		if bytes.Equal(members[index].groupKey, members[index-grouping.Limit].groupKey) {
			candidates[members[index].index] = nil
		}
	}
	return slices.DeleteFunc(candidates, func(current *candidate) bool { return current == nil }), nil
}

package localcluster

import (
	"fmt"
	"strconv"
	"strings"
)

// maxCoreIndex is the limit of a Linux affinity mask of the default size.
const maxCoreIndex = 1023

// ParseCoreSets parses lists in the format of taskset that are separated by slashes, such as 0-1/2,4/6.
func ParseCoreSets(text string) (sets [][]int, _ error) {
	for list := range strings.SplitSeq(text, "/") {
		var cores []int
		for item := range strings.SplitSeq(list, ",") {
			firstText, lastText, isRange := strings.Cut(item, "-")
			if !isRange {
				lastText = firstText
			}
			first, firstErr := strconv.Atoi(firstText)
			last, lastErr := strconv.Atoi(lastText)
			if firstErr != nil || lastErr != nil || first > last || last > maxCoreIndex {
				return nil, fmt.Errorf("%q is not a core or a range of cores from 0 to %d", item, maxCoreIndex)
			}
			for core := first; core <= last; core++ {
				cores = append(cores, core)
			}
		}
		sets = append(sets, cores)
	}
	return sets, nil
}

// getServerCores returns nil if servers are not pinned.
func (o *Options) getServerCores(index int) []int {
	if len(o.ServerCores) == 0 {
		return nil
	}
	return o.ServerCores[index%len(o.ServerCores)]
}

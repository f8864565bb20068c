package simulation

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"
)

const (
	// Two operations, or an operation and a fault, meet if both have an effect within meetingInterval of virtual time.
	meetingInterval = time.Second
	meetingPrefix   = "meeting of "
)

// meetingRecorder counts the meetings of one period.
type meetingRecorder struct {
	counters *counters

	mutex sync.Mutex // guards effectTimes
	// effectTimes has the latest effect of each operation and kind of fault.
	effectTimes map[string]time.Time
}

func formatMeeting(left, right string) string {
	return meetingPrefix + min(left, right) + " and " + max(left, right)
}

// observeCounter ignores a counter that is neither a fault nor the effect of an operation.
func (r *meetingRecorder) observeCounter(name string) {
	if index := slices.IndexFunc(operations, func(o *operation) bool { return slices.Contains(o.effects, name) }); index >= 0 {
		name = operations[index].name
	} else if !slices.ContainsFunc(faultKinds, func(kind faultKind) bool { return kind.name == name }) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.effectTimes[name] = time.Now()
	for otherName, effectTime := range r.effectTimes {
		if time.Since(effectTime) <= meetingInterval {
			r.counters.addCount(formatMeeting(name, otherName), 1)
		}
	}
}

func (c *cluster) startMeetingRecorder() (stop func()) {
	recorder := &meetingRecorder{counters: c.counters, effectTimes: map[string]time.Time{}}
	c.counters.observer.Store(new(recorder.observeCounter))
	return func() { c.counters.observer.Store(nil) }
}

// logMeetings prints the number of runs in which each pair has met, as a Markdown table. The diagonal has those with any effect.
func logMeetings(t *testing.T, totals *counters) {
	header, separator, rowNames := "| |", "|---|", []string{}
	for index, o := range operations {
		header, separator, rowNames = fmt.Sprintf("%s %d |", header, index+1), separator+"--:|", append(rowNames, o.name)
	}
	for _, kind := range faultKinds {
		rowNames = append(rowNames, kind.name)
	}
	lines := []string{header, separator}
	for index, name := range rowNames {
		line := "| " + name + " |"
		if index < len(operations) {
			line = fmt.Sprintf("| %d %s |", index+1, name)
		}
		for _, o := range operations {
			line += fmt.Sprintf(" %d |", totals.getCount(coveringPrefix+formatMeeting(name, o.name)))
		}
		lines = append(lines, line)
	}
	t.Log("runs in which each pair has met:\n" + strings.Join(lines, "\n"))
}

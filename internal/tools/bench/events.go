package bench

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// scenarioCapacity raises the load until the query p99 exceeds latencyTarget.
const scenarioCapacity = "capacity"

// namedScenarios assume that Options.Rate is the capacity of three servers.
var namedScenarios = map[string]string{
	"steady":         "40:end",
	"overload":       "0:load=0.6,5:load=3,35:load=0.6,50:end",
	"kill":           "0:load=0.75,5:kill=1,7:mark,40:end",
	"successor":      "0:load=0.75,5:kill=1,7:start=4,60:end",
	"restart":        "0:load=0.75,5:kill=1,17:start=1,50:end",
	"restart-empty":  "0:load=0.75,5:kill=1,6:erase=1,17:start=1,50:end",
	"pause":          "0:load=0.75,5:pause=1,7:continue=1,25:pause=2,35:continue=2,50:end",
	"stall":          "0:load=0.75,5:stall=1,35:continue=1,50:end",
	"rolling":        "0:load=0.75,5:rolling,50:end",
	"scale-out":      "5:start=3,5:start=4,5:start=5,90:end",
	"hot-tenant":     "0:load=0.6,5:hot-tenant=2,35:hot-tenant=0,45:end",
	"hot-collection": "0:load=0.6,5:hot-collection=1,35:hot-collection=0,45:end",
}

// ListScenarios returns the names that ParseScenario accepts.
func ListScenarios() []string {
	return append([]string{scenarioCapacity}, slices.Sorted(maps.Keys(namedScenarios))...)
}

// Actions whose value is a multiple of Options.Rate.
const (
	actionLoad          = "load"
	actionHotTenant     = "hot-tenant"
	actionHotCollection = "hot-collection"
	maxLoad             = 1000
)

// Actions without a value. Those whose value is a server's index are the keys of serverActions.
const (
	actionMark    = "mark"
	actionRolling = "rolling"
	actionEnd     = "end"
)

type event struct {
	second int
	// description is ACTION[=VALUE].
	description, action string
	load                float64
	serverIndex         int
}

// Scenario is a schedule of load changes and faults.
type Scenario struct {
	// events is ordered by time, and ends with actionEnd. It is empty for the capacity search.
	events []event
}

// ParseScenario accepts a scenario's name, or events of the form SECOND:ACTION[=VALUE] that are separated by commas.
func ParseScenario(text string) (*Scenario, error) {
	if text == scenarioCapacity {
		return &Scenario{}, nil
	}
	if events, isNamed := namedScenarios[text]; isNamed {
		text = events
	}
	var scenario Scenario
	var last event
	for item := range strings.SplitSeq(text, ",") {
		parsed, err := parseEvent(item)
		if err != nil {
			return nil, fmt.Errorf("event=%q: %w", item, err)
		}
		if parsed.second < last.second || last.action == actionEnd {
			return nil, fmt.Errorf("event=%q is out of order", item)
		}
		scenario.events, last = append(scenario.events, parsed), parsed
	}
	if last.action != actionEnd || last.second == 0 {
		return nil, fmt.Errorf("scenario=%q must end with SECOND:end, after second 0", text)
	}
	return &scenario, nil
}

func parseEvent(text string) (event, error) {
	secondText, description, _ := strings.Cut(text, ":")
	action, value, hasValue := strings.Cut(description, "=")
	second, err := strconv.ParseUint(secondText, 10, 16)
	if err != nil {
		return event{}, fmt.Errorf("expected SECOND:ACTION[=VALUE] or one of %q", ListScenarios())
	}
	parsed := event{second: int(second), description: description, action: action}
	switch {
	case action == actionLoad, action == actionHotTenant, action == actionHotCollection:
		parsed.load, err = strconv.ParseFloat(value, 64)
		if isInRange := parsed.load >= 0 && parsed.load <= maxLoad; err != nil || !isInRange {
			return event{}, fmt.Errorf("value=%q is not a multiple of --rate from 0 to %d", value, maxLoad)
		}
	case serverActions[action] != nil:
		parsed.serverIndex, err = strconv.Atoi(value)
		if err != nil || parsed.serverIndex < 0 {
			return event{}, fmt.Errorf("value=%q is not a server's index", value)
		}
	case hasValue || !slices.Contains([]string{actionMark, actionRolling, actionEnd}, action):
		return event{}, fmt.Errorf("unknown action=%q", description)
	}
	return parsed, nil
}

// ListServerIndexes returns, in ascending order, the first serverCount indexes and those that events name.
func (s *Scenario) ListServerIndexes(serverCount int) (indexes []int) {
	for index := range serverCount {
		indexes = append(indexes, index)
	}
	for _, event := range s.events {
		if serverActions[event.action] != nil {
			indexes = append(indexes, event.serverIndex)
		}
	}
	slices.Sort(indexes)
	return slices.Compact(indexes)
}

func (e event) isFault() bool { return e.action == actionRolling || serverActions[e.action] != nil }

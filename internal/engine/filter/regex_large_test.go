package filter

import (
	"context"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/overload"
)

func TestInstructionCountBoundsTheProgramLength(t *testing.T) {
	for _, pattern := range []string{``, `()`, `abc`, `a*`, `(?:a?b?)*`, `(a|bc|)+`, `^\b.$`, `[^\s\S]|a`, `(?:ab){2,900}`, `(?:a*){1000}`, `(?:a{0}b){3,}`} {
		regex := createRegexFilter(t, pattern).regex
		if length := len(regex.program.Inst); regex.instructionCount < length || regex.instructionCount > 2*length {
			t.Errorf("pattern=%q: instruction_count=%d, expected %d to %d", pattern, regex.instructionCount, length, 2*length)
		}
	}
}

func TestLargeProgramIsOneThatEarlierReleasesRefuse(t *testing.T) {
	prefix := strings.Repeat("a{1000}", 9)
	for pattern, expected := range map[string]bool{prefix + "b{998}": false, prefix + "b{999}": true, `(?:a*b*c*d*){1000}`: false, prefix + prefix + prefix: true} {
		if actual := HasLargeProgram(AppendFilter(nil, createRegexFilter(t, pattern))); actual != expected {
			t.Errorf("pattern=%q: HasLargeProgram=%t, expected %t", pattern, actual, expected)
		}
	}
}

// Beyond maxDFARuneTransitions, each rune costs a step of the simulation although the automaton has few states.
func TestAutomatonStopsWhenItsMeterFails(t *testing.T) {
	const runeCount = 100_000
	var document strings.Builder
	for index := range rune(runeCount) {
		document.WriteRune(0x20000 + index)
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var meter overload.Meter
	meter.Start(ctx, overload.NewScheduler(overload.Config{}, nil), "")
	defer meter.Stop()
	leaf := createRegexFilter(t, `(?:a?){100}b`)
	leaf.regex.matchDocument(&meter, []byte(document.String()))
	if stepCount := leaf.regex.idleAutomaton.Load().simulation.stepNumber; meter.GetError() == nil || stepCount > runeCount/100 {
		t.Errorf("error=%v step_count=%d, expected an error within %d steps", meter.GetError(), stepCount, runeCount/100)
	}
}

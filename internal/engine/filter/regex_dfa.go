package filter

import (
	"regexp/syntax"
	"slices"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/platform/wire"
)

// These bound a lazyDFA to about 1 MiB.
const (
	maxDFAStateCount      = 1024
	maxDFAKeyBytes        = 256 << 10
	maxDFARuneTransitions = 8192
)

// dfaState is the index of a state's first ASCII transition, or one of the negative outcomes. The start
// state, 0, is never a successor, so 0 also marks a transition that has not been computed.
type dfaState int32

const (
	stateMatched dfaState = -1 - iota
	stateUnmatched
	stateOverflow
)

// endOfText stands for the rune before the first one and after the last one.
const endOfText rune = -1

// lazyDFA caches the steps of an nfaSimulation, so that most bytes cost one table lookup
// (journal/measurements/route-timings.md). It is not safe for concurrent use.
type lazyDFA struct {
	simulation nfaSimulation
	// A key is the class of the previous rune, followed by the ascending instruction indexes.
	keys             [][]uint32
	statesByKey      map[string]dfaState
	keyBytes         int
	asciiTransitions []dfaState
	runeTransitions  map[runeTransition]dfaState
}

type runeTransition struct {
	state   dfaState
	current rune
}

func newLazyDFA(program *syntax.Prog) *lazyDFA {
	d := &lazyDFA{
		simulation:  nfaSimulation{program: program, visitedAt: make([]int, len(program.Inst))},
		statesByKey: map[string]dfaState{}, runeTransitions: map[runeTransition]dfaState{},
	}
	d.findOrAddState([]uint32{classifyRune(endOfText)})
	return d
}

// classifyRune returns a representative of the runes that satisfy the same assertions as value.
func classifyRune(value rune) uint32 {
	switch {
	case value == endOfText || value == '\n':
		return uint32(value)
	case syntax.IsWordChar(foldWordRune(value)):
		return 'a'
	default:
		return ' '
	}
}

// matchDocument returns stateMatched, stateUnmatched, or stateOverflow if it needs a state beyond the limits.
// It computes no transition once the meter has an error.
func (d *lazyDFA) matchDocument(document []byte) dfaState {
	state := dfaState(0)
	for position := 0; state >= 0; {
		for transitions := d.asciiTransitions; position < len(document) && document[position] < utf8.RuneSelf; position++ {
			next := transitions[int(state)+int(document[position])]
			if next <= 0 {
				break
			}
			state = next
		}
		if d.simulation.meter.GetError() != nil {
			return stateUnmatched
		}
		current, width := utf8.DecodeRune(document[position:])
		if width == 0 {
			current = endOfText
		}
		state, position = d.followTransition(state, current), position+width
	}
	return state
}

func (d *lazyDFA) followTransition(state dfaState, current rune) dfaState {
	if 0 <= current && current < utf8.RuneSelf {
		index := int(state) + int(current)
		if d.asciiTransitions[index] == 0 {
			next := d.computeSuccessor(state, current)
			d.asciiTransitions[index] = next
		}
		return d.asciiTransitions[index]
	}
	next, isCached := d.runeTransitions[runeTransition{state, current}]
	if !isCached {
		if next = d.computeSuccessor(state, current); len(d.runeTransitions) < maxDFARuneTransitions {
			d.runeTransitions[runeTransition{state, current}] = next
		}
	}
	return next
}

func (d *lazyDFA) computeSuccessor(state dfaState, current rune) dfaState {
	s, key := &d.simulation, d.keys[state/utf8.RuneSelf]
	s.states = append(append(s.states[:0], key[1:]...), uint32(s.program.Start))
	if s.advanceStates(syntax.EmptyOpContext(rune(key[0]), foldWordRune(current)), current) {
		return stateMatched
	}
	if current == endOfText || (len(s.states) == 0 && s.program.StartCond()&syntax.EmptyBeginText != 0) {
		return stateUnmatched
	}
	slices.Sort(s.states)
	s.states = slices.Insert(slices.Compact(s.states), 0, classifyRune(current))
	return d.findOrAddState(s.states)
}

func (d *lazyDFA) findOrAddState(key []uint32) dfaState {
	encoded := wire.CastToBytes(key)
	if state, isFound := d.statesByKey[string(encoded)]; isFound {
		return state
	}
	if len(d.keys) == maxDFAStateCount || d.keyBytes+len(encoded) > maxDFAKeyBytes {
		return stateOverflow
	}
	state := dfaState(len(d.asciiTransitions))
	d.keys, d.keyBytes, d.statesByKey[string(encoded)] = append(d.keys, slices.Clone(key)), d.keyBytes+len(encoded), state
	d.asciiTransitions = append(d.asciiTransitions, make([]dfaState, utf8.RuneSelf)...)
	return state
}

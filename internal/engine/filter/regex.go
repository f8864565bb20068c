package filter

import (
	"bytes"
	"errors"
	"fmt"
	"regexp/syntax"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

// Matching takes time proportional to the document length times the instruction count. A logged
// filter must always decode, so these limits may rise but never fall.
const (
	// MaxPatternBytes is the greatest length of a $regex pattern.
	MaxPatternBytes = 2048
	// MaxInstructionCount bounds the programs of a filter in total, and so their memory and their compilation, which cannot yield.
	// Rust's regex crate refuses a pattern from about 328,000 states.
	MaxInstructionCount = 500_000
	// maxSmallInstructionCount bounds a small program. Only those are compiled before their first use, and only those
	// may be logged: earlier releases decode no other, and a fold reserves no memory.
	maxSmallInstructionCount = 10_000
)

// RegexCompilationCost estimates the time of NewDocumentRegex for a pattern with Unicode classes or repetitions.
const RegexCompilationCost = 300 * time.Microsecond

// regexMemoryBytes covers a small program and its lazyDFA. A class such as \pL has three bytes, and
// ranges of up to three times classBytesPerPatternByte.
const regexMemoryBytes, classBytesPerPatternByte = 2 << 20, 3 << 10

// bytesPerInstruction covers an instruction of a large program, its node of the simplified expression, and its nfaSimulation.
const bytesPerInstruction = 256

// documentRegex is a compiled pattern with the semantics of Rust's regex crate.
type documentRegex struct {
	expression *syntax.Regexp
	// instructionCount is an upper bound, and at most twice the length of program.
	instructionCount int
	// ensureCompiled sets program and prefix, once.
	ensureCompiled func()
	program        *syntax.Prog
	// prefix starts every match.
	prefix []byte
	// idleAutomaton may be nil. A sync.Pool would retain it for two garbage collections after its request.
	idleAutomaton atomic.Pointer[lazyDFA]
}

func compileRegex(pattern string) (*documentRegex, error) {
	regex, err := buildRegex(pattern)
	if err != nil {
		return nil, newPatternError(pattern, err)
	}
	return regex, nil
}

func newPatternError(pattern string, cause error) error {
	if syntaxError, ok := errors.AsType[*syntax.Error](cause); ok {
		cause = fmt.Errorf("%s: %.40s", syntaxError.Code, syntaxError.Expr)
	}
	return errcode.Errorf(errcode.InvalidArgument, "invalid regular expression %.100q: %v", pattern, cause)
}

func buildRegex(pattern string) (*documentRegex, error) {
	if len(pattern) > MaxPatternBytes {
		return nil, fmt.Errorf("length %d exceeds the limit of %d bytes", len(pattern), MaxPatternBytes)
	}
	translated, err := translatePattern(pattern)
	if err != nil {
		return nil, err
	}
	parsed, err := syntax.Parse(translated, syntax.Perl)
	if err != nil {
		return nil, err
	}
	const fixedInstructionCount = 2 // InstFail and InstMatch
	regex := &documentRegex{expression: parsed, instructionCount: fixedInstructionCount + countMaxInstructions(parsed.Simplify())}
	if regex.instructionCount > MaxInstructionCount {
		return nil, fmt.Errorf("compiles to more than the limit of %d instructions", MaxInstructionCount)
	}
	// The simplified expression is not retained, because its size can be proportional to instructionCount.
	regex.ensureCompiled = sync.OnceFunc(func() {
		regex.program, _ = syntax.Compile(parsed.Simplify()) // Its error is always nil.
		prefix, _ := regex.program.Prefix()
		regex.prefix = []byte(prefix[:min(len(prefix), maxShortTextBytes)])
	})
	if regex.instructionCount <= maxSmallInstructionCount {
		regex.ensureCompiled()
	}
	return regex, nil
}

// countMaxInstructions returns an upper bound on the instructions of a simplified expression. It stops above MaxInstructionCount.
func countMaxInstructions(expression *syntax.Regexp) (count int) {
	switch expression.Op {
	case syntax.OpLiteral:
		count = len(expression.Rune)
	case syntax.OpConcat:
	case syntax.OpAlternate:
		count = len(expression.Sub) - 1
	case syntax.OpCapture, syntax.OpStar:
		count = 2
	default:
		count = 1
	}
	for index := 0; index < len(expression.Sub) && count <= MaxInstructionCount; index++ {
		count += countMaxInstructions(expression.Sub[index])
	}
	return max(count, 1)
}

func (r *documentRegex) hasSmallProgram() bool {
	if r.instructionCount > 2*maxSmallInstructionCount {
		return false
	}
	r.ensureCompiled()
	return len(r.program.Inst) <= maxSmallInstructionCount
}

func (r *documentRegex) matchDocument(meter *overload.Meter, document []byte) bool {
	r.ensureCompiled()
	if !bytes.Contains(document, r.prefix) {
		return false
	}
	automaton := r.idleAutomaton.Swap(nil)
	if automaton == nil {
		automaton = newLazyDFA(r.program)
	}
	defer r.idleAutomaton.Store(automaton)
	automaton.simulation.meter = meter
	if state := automaton.matchDocument(document); state != stateOverflow {
		return state == stateMatched
	}
	return automaton.simulation.matchDocument(document)
}

// nfaSimulation runs a compiled pattern with Unicode word boundaries, in linear time.
type nfaSimulation struct {
	program *syntax.Prog
	meter   *overload.Meter
	// visitedAt holds the last stepNumber at which each instruction was visited.
	visitedAt             []int
	stepNumber            int
	states, successorList []uint32
}

func (s *nfaSimulation) matchDocument(document []byte) bool {
	s.states = s.states[:0]
	for previous := endOfText; ; {
		current, width := utf8.DecodeRune(document)
		if width == 0 {
			current = endOfText
		}
		s.states = append(s.states, uint32(s.program.Start))
		if s.advanceStates(syntax.EmptyOpContext(foldWordRune(previous), foldWordRune(current)), current) {
			return true
		}
		if width == 0 || s.meter.GetError() != nil {
			return false
		}
		previous, document = current, document[width:]
	}
}

// advanceStates replaces states with their successors after current, and reports whether a match
// ends before current.
func (s *nfaSimulation) advanceStates(assertions syntax.EmptyOp, current rune) bool {
	s.stepNumber++
	s.successorList = s.successorList[:0]
	for index := 0; index < len(s.states); index++ {
		state := s.states[index]
		if s.visitedAt[state] == s.stepNumber {
			continue
		}
		s.visitedAt[state] = s.stepNumber
		switch instruction := &s.program.Inst[state]; instruction.Op {
		case syntax.InstMatch:
			return true
		case syntax.InstFail:
		case syntax.InstAlt, syntax.InstAltMatch:
			s.states = append(s.states, instruction.Out, instruction.Arg)
		case syntax.InstCapture, syntax.InstNop:
			s.states = append(s.states, instruction.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(instruction.Arg)&^assertions == 0 {
				s.states = append(s.states, instruction.Out)
			}
		case syntax.InstRuneAnyNotNL:
			if current != '\n' {
				s.successorList = append(s.successorList, instruction.Out)
			}
		default:
			if instruction.MatchRune(current) {
				s.successorList = append(s.successorList, instruction.Out)
			}
		}
	}
	const stateCost = 4 * time.Nanosecond
	_ = s.meter.Charge(time.Duration(len(s.states)) * stateCost) // A step is always completed, because a lazyDFA caches it.
	s.states, s.successorList = s.successorList, s.states
	return false
}

var getWordBounds = sync.OnceValue(func() []rune { return parseClass("[" + wordClass + "]") })

// foldWordRune maps a non-ASCII word character to an ASCII one, for syntax.EmptyOpContext.
func foldWordRune(value rune) rune {
	if value >= utf8.RuneSelf {
		if index, isBound := slices.BinarySearch(getWordBounds(), value); isBound || index%2 == 1 {
			return 'a'
		}
	}
	return value
}

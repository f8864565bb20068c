package filter

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/errcode"
)

// Matching takes time proportional to the document length times the instruction count. A logged
// filter must always decode, so these limits may rise but never fall.
const (
	// MaxPatternBytes is the greatest length of a $regex pattern.
	MaxPatternBytes     = 2048
	maxTranslatedBytes  = 256 << 10
	maxInstructionCount = 10_000
)

// documentRegex is a compiled pattern with the semantics of Rust's regex crate.
type documentRegex struct {
	compiled *regexp.Regexp
	// boundaryProgram is set if the pattern has \b or \B, which regexp defines for ASCII only.
	boundaryProgram *syntax.Prog
	simulations     sync.Pool
}

func compileRegex(pattern string) (*documentRegex, error) {
	regex, err := buildRegex(pattern)
	if err != nil {
		if syntaxError, ok := errors.AsType[*syntax.Error](err); ok {
			err = fmt.Errorf("%s: %.40s", syntaxError.Code, syntaxError.Expr)
		}
		return nil, errcode.Errorf(errcode.InvalidArgument, "invalid regular expression %.100q: %v", pattern, err)
	}
	return regex, nil
}

func buildRegex(pattern string) (*documentRegex, error) {
	if len(pattern) > MaxPatternBytes {
		return nil, fmt.Errorf("length %d exceeds the limit of %d bytes", len(pattern), MaxPatternBytes)
	}
	translated, err := translatePattern(pattern)
	if err != nil {
		return nil, err
	}
	if len(translated) > maxTranslatedBytes {
		return nil, fmt.Errorf("character classes expand to %d bytes, above the limit of %d", len(translated), maxTranslatedBytes)
	}
	parsed, err := syntax.Parse(translated, syntax.Perl)
	if err != nil {
		return nil, err
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, err
	}
	if len(program.Inst) > maxInstructionCount {
		return nil, fmt.Errorf("compiles to %d instructions, above the limit of %d", len(program.Inst), maxInstructionCount)
	}
	regex := &documentRegex{}
	if slices.ContainsFunc(program.Inst, isWordBoundaryAssertion) {
		regex.boundaryProgram = program
	}
	regex.compiled, err = regexp.Compile(translated)
	return regex, err
}

func isWordBoundaryAssertion(instruction syntax.Inst) bool {
	return instruction.Op == syntax.InstEmptyWidth &&
		syntax.EmptyOp(instruction.Arg)&(syntax.EmptyWordBoundary|syntax.EmptyNoWordBoundary) != 0
}

func (r *documentRegex) matchDocument(document []byte) bool {
	if r.boundaryProgram == nil || !slices.ContainsFunc(document, func(value byte) bool { return value >= utf8.RuneSelf }) {
		return r.compiled.Match(document)
	}
	simulation, ok := r.simulations.Get().(*nfaSimulation)
	if !ok {
		simulation = &nfaSimulation{program: r.boundaryProgram, visitedAt: make([]int, len(r.boundaryProgram.Inst))}
	}
	defer r.simulations.Put(simulation)
	return simulation.matchDocument(document)
}

// nfaSimulation runs a compiled pattern with Unicode word boundaries, in linear time.
type nfaSimulation struct {
	program *syntax.Prog
	// visitedAt holds the last stepNumber at which each instruction was visited.
	visitedAt             []int
	stepNumber            int
	states, successorList []uint32
}

func (s *nfaSimulation) matchDocument(document []byte) bool {
	const noRune = -1
	s.states = s.states[:0]
	for previous := rune(noRune); ; {
		current, width := utf8.DecodeRune(document)
		if width == 0 {
			current = noRune
		}
		s.states = append(s.states, uint32(s.program.Start))
		if s.advanceStates(syntax.EmptyOpContext(foldWordRune(previous), foldWordRune(current)), current) {
			return true
		}
		if width == 0 {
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
		default:
			if instruction.MatchRune(current) {
				s.successorList = append(s.successorList, instruction.Out)
			}
		}
	}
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

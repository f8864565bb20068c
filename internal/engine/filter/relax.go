package filter

import (
	"regexp/syntax"
	"slices"
	"strings"
	"unicode/utf8"
)

// RelaxFilter returns a filter without a pattern and with at most maxTermCount leaves that matches every record that f
// matches. It returns nil if it finds none, or if f has a pattern of more than maxInstructionCount instructions.
func RelaxFilter(f *Filter, maxTermCount, maxInstructionCount int) *Filter {
	if hasLongerProgram(f, maxInstructionCount) {
		return nil
	}
	relaxed, _ := limitTerms(replacePatterns(f), maxTermCount)
	return relaxed
}

func hasLongerProgram(f *Filter, maxInstructionCount int) bool {
	return f.Kind == KindDocumentRegex && f.GetInstructionCount() > maxInstructionCount ||
		slices.ContainsFunc(f.Children, func(child *Filter) bool { return hasLongerProgram(child, maxInstructionCount) })
}

// combineRelaxed takes nil for a child that may match every record, and may return nil.
func combineRelaxed[Child any](kind Kind, children []Child, relaxChild func(Child) *Filter) *Filter {
	relaxed := make([]*Filter, len(children))
	for index, child := range children {
		if relaxed[index] = relaxChild(child); relaxed[index] == nil && kind == KindOr {
			return nil
		}
	}
	return newCombination(kind, relaxed)
}

func replacePatterns(f *Filter) *Filter {
	switch {
	case f.Kind == KindAnd || f.Kind == KindOr:
		return combineRelaxed(f.Kind, f.Children, replacePatterns)
	case f.Kind != KindDocumentRegex:
		return f
	case f.IsNegated:
		return nil
	default:
		return convertToSubstrings(f.regex.expression)
	}
}

// convertToSubstrings returns a condition on the case-sensitive literals of expression that every match satisfies.
func convertToSubstrings(expression *syntax.Regexp) *Filter {
	switch op, text := expression.Op, string(expression.Rune); {
	case op == syntax.OpLiteral && expression.Flags&syntax.FoldCase == 0 && !strings.ContainsRune(text, utf8.RuneError):
		return NewDocumentContains([]byte(text))
	case op == syntax.OpAlternate:
		return combineRelaxed(KindOr, expression.Sub, convertToSubstrings)
	case op == syntax.OpConcat, op == syntax.OpCapture, op == syntax.OpPlus, op == syntax.OpRepeat && expression.Min > 0:
		return combineRelaxed(KindAnd, expression.Sub, convertToSubstrings)
	default:
		return nil
	}
}

// limitTerms omits the conjuncts that do not fit. f may be nil.
func limitTerms(f *Filter, maxTermCount int) (limited *Filter, termCount int) {
	if f == nil || maxTermCount == 0 {
		return nil, 0
	} else if len(f.Children) == 0 {
		return f, 1
	}
	limited = combineRelaxed(f.Kind, f.Children, func(child *Filter) *Filter {
		limitedChild, childTermCount := limitTerms(child, maxTermCount-termCount)
		termCount += childTermCount
		return limitedChild
	})
	if limited == nil {
		return nil, 0
	}
	return limited, termCount
}

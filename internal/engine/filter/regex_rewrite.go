package filter

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strconv"
	"strings"
	"unicode/utf8"
)

// maxRepetitionCount bounds each count of a pattern. In Go's parser it also bounds the product of nested counts.
const maxRepetitionCount = 1000

// Under the flag i, Go's parser visits each character of a range up to lastFoldedRune, and cannot yield.
// maxFoldedRuneCount takes it about 0.15 s.
const lastFoldedRune, maxFoldedRuneCount = 0x1E943, 32 * lastFoldedRune

const paddedCountPattern = `[` + spaceClass + `]*([0-9]+)[` + spaceClass + `]*`

var (
	repetitionPattern = regexp.MustCompile(`^(?:[*+?]|\{` + paddedCountPattern + `(,(?:` + paddedCountPattern + `)?)?\})\??`)
	groupNamePattern  = regexp.MustCompile(`^\?P?<([_\pL][_.\[\]\pL\pN]*)>`)
	groupFlagsPattern = regexp.MustCompile(`^\?([imsU]*(?:-[imsU]+)?)([:)])`)
	propertyPattern   = regexp.MustCompile(`^\\([pP])(?:\{([^}]*)\}|([^{]))`)
	surrogatePattern  = regexp.MustCompile(`^\\[xuU]\{?0*[dD][89a-fA-F][[:xdigit:]]{2}\}?$`)
	characterPattern  = regexp.MustCompile(`^(?s:\\[xuU]\{[[:xdigit:]]+\}|\\x[[:xdigit:]]{2}|\\u[[:xdigit:]]{4}|\\U[[:xdigit:]]{8}|\\[^xuUpP]|[^\\])`)
)

// patternRewriter parses a client's pattern by the grammar of Rust's regex-syntax crate. Its output is the stored
// pattern, to which translatePattern and Go's parser give the same meaning. Those two cannot change, because
// logged deletes and nodes of earlier releases depend on them.
type patternRewriter struct {
	remaining  string
	groupNames map[string]bool
	// hasCaseFlag is set while the flag i is in effect.
	hasCaseFlag     bool
	foldedRuneCount int
}

// patternFragment is a part of a stored pattern.
type patternFragment struct {
	text string
	// countProduct is the largest product of nested repetition counts in text, and at least 1.
	countProduct int
}

// rewritePattern returns the stored form of a client's pattern. Go's parser finds the errors that it leaves.
func rewritePattern(pattern string) (string, error) {
	if len(pattern) > MaxPatternBytes || !utf8.ValidString(pattern) {
		return "", fmt.Errorf("expected UTF-8 of at most %d bytes, got %d bytes", MaxPatternBytes, len(pattern))
	}
	r := patternRewriter{remaining: pattern, groupNames: map[string]bool{}}
	rewritten, err := r.readAlternatives()
	if err == nil && r.remaining != "" {
		err = errors.New("unexpected )")
	}
	return rewritten.text, err
}

func (r *patternRewriter) skipPrefix(prefix string) (isFound bool) {
	r.remaining, isFound = strings.CutPrefix(r.remaining, prefix)
	return isFound
}

// readMatch consumes a match of the anchored pattern and returns its submatches, or nil.
func (r *patternRewriter) readMatch(pattern *regexp.Regexp) []string {
	match := pattern.FindStringSubmatch(r.remaining)
	if match != nil {
		r.remaining = r.remaining[len(match[0]):]
	}
	return match
}

// readAlternatives reads up to a closing parenthesis or the end of the pattern.
func (r *patternRewriter) readAlternatives() (patternFragment, error) {
	var output strings.Builder
	countProduct := 1
	for r.remaining != "" && r.remaining[0] != ')' {
		operand, isRepeatable, err := r.readOperand()
		if err == nil && isRepeatable {
			operand, err = r.readRepetitions(operand)
		}
		output.WriteString(operand.text)
		if err = cmp.Or(err, checkRewrittenLength(output.Len())); err != nil {
			return patternFragment{}, err
		}
		countProduct = max(countProduct, operand.countProduct)
	}
	return patternFragment{output.String(), countProduct}, nil
}

func checkRewrittenLength(length int) error {
	if length > MaxPatternBytes {
		return fmt.Errorf("nested repetitions, script names and classes under the flag i expand to more than the limit of %d bytes", MaxPatternBytes)
	}
	return nil
}

func (r *patternRewriter) readOperand() (operand patternFragment, isRepeatable bool, err error) {
	operand.countProduct = 1
	switch {
	case r.skipPrefix("|"):
		return patternFragment{"|", 1}, false, nil
	case r.skipPrefix("("):
		return r.readGroup()
	case r.skipPrefix("["):
		operand.text, err = r.readClass()
	case strings.ContainsAny(r.remaining[:1], "*+?{"):
		err = fmt.Errorf(`expected an expression and then *, +, ?, {n}, {n,} or {n,m} at %.20q; write \%c for the character`, r.remaining, r.remaining[0])
	default:
		operand.text, _, err = r.readCharacter(false)
	}
	return operand, true, err
}

// readGroup reads a group or a change of flags, after its opening parenthesis. It drops the group's name.
func (r *patternRewriter) readGroup() (group patternFragment, isRepeatable bool, err error) {
	opening, hadCaseFlag := "(", r.hasCaseFlag
	if name := r.readMatch(groupNamePattern); name != nil {
		if r.groupNames[name[1]] {
			return group, false, fmt.Errorf("the group name %.40q occurs twice", name[1])
		}
		r.groupNames[name[1]] = true
	} else if text := r.remaining; strings.HasPrefix(text, "?") {
		flags := r.readMatch(groupFlagsPattern)
		if flags == nil || flags[0] == "?)" || strings.ContainsFunc(flags[1], func(flag rune) bool { return strings.Count(flags[1], string(flag)) > 1 }) {
			return group, false, fmt.Errorf("expected a group name or distinct flags of i, m, s and U at %.20q; lookaround is not supported", text)
		}
		setFlags, clearedFlags, _ := strings.Cut(flags[1], "-")
		r.hasCaseFlag = strings.Contains(setFlags, "i") || r.hasCaseFlag && !strings.Contains(clearedFlags, "i")
		if opening += flags[0]; flags[2] == ")" {
			return patternFragment{opening, 1}, false, nil
		}
	}
	if group, err = r.readAlternatives(); err == nil && !r.skipPrefix(")") {
		err = errors.New("missing closing )")
	}
	group.text, r.hasCaseFlag = opening+group.text+")", hadCaseFlag
	return group, true, err
}

// readRepetitions applies the operators that follow operand. Each further one repeats the preceding repetition.
func (r *patternRewriter) readRepetitions(operand patternFragment) (_ patternFragment, err error) {
	for isRepeated := false; err == nil; isRepeated = true {
		match := r.readMatch(repetitionPattern)
		if match == nil {
			break
		}
		if isRepeated {
			operand.text = "(?:" + operand.text + ")"
		}
		if match[1] == "" {
			operand.text += match[0]
			continue
		}
		// Atoi returns the largest int on overflow.
		minCount, _ := strconv.Atoi(match[1])
		maxCount, _ := strconv.Atoi(cmp.Or(match[3], match[1]))
		if minCount > maxCount || maxCount > maxRepetitionCount {
			return operand, fmt.Errorf("invalid repeat count %.40s: expected ascending counts of at most %d", match[0], maxRepetitionCount)
		}
		operand, err = repeatFragment(operand, minCount, maxCount, match[2] == ",")
	}
	return operand, err
}

// repeatFragment returns a counted repetition of operand. It concatenates several if the product of the counts would
// exceed maxRepetitionCount. If isUnbounded is set, maxCount equals minCount.
func repeatFragment(operand patternFragment, minCount, maxCount int, isUnbounded bool) (patternFragment, error) {
	var output strings.Builder
	partCount := min(max(maxCount, 1), maxRepetitionCount/operand.countProduct)
	for ; maxCount > partCount && output.Len() <= MaxPatternBytes; minCount, maxCount = max(minCount-partCount, 0), maxCount-partCount {
		fmt.Fprintf(&output, "%s{%d,%d}", operand.text, min(minCount, partCount), partCount)
	}
	switch {
	case isUnbounded:
		fmt.Fprintf(&output, "%s{%d,}", operand.text, minCount)
	case minCount == maxCount:
		fmt.Fprintf(&output, "%s{%d}", operand.text, minCount)
	default:
		fmt.Fprintf(&output, "%s{%d,%d}", operand.text, minCount, maxCount)
	}
	return patternFragment{output.String(), partCount * operand.countProduct}, checkRewrittenLength(output.Len())
}

// readCharacter reads a character or an escape sequence. isClass is set for a sequence such as \d or \pL.
func (r *patternRewriter) readCharacter(isInClass bool) (text string, isClass bool, err error) {
	if match := r.readMatch(propertyPattern); match != nil {
		text, err = rewriteProperty(match[2]+match[3], match[1] == "P", isInClass)
		// Go has no case folding table for this category, and would omit U+0345.
		if r.hasCaseFlag && strings.HasSuffix(text, "{LC}") {
			text = formatCasedLetters(text[1] == 'P', isInClass)
		}
		return text, true, err
	}
	match := r.readMatch(characterPattern)
	if match == nil {
		return "", false, fmt.Errorf("expected a character, a complete escape sequence or a closing ] at %.20q", r.remaining)
	}
	if text = match[0]; surrogatePattern.MatchString(text) {
		return "", false, fmt.Errorf("%.20s is a surrogate; write the code point of the whole character", text)
	}
	return text, text[0] == '\\' && strings.ContainsAny(text[1:2], "dDsSwW"), nil
}

// formatCasedLetters returns \p{LC} or its complement as categories that have case folding tables.
func formatCasedLetters(isNegated, isInClass bool) string {
	body := `\p{Lu}\p{Ll}\p{Lt}`
	if isNegated {
		body = `\PL\p{Lm}\p{Lo}`
	}
	if isInClass {
		return body
	}
	return "[" + body + "]"
}

// readClass reads a character class, after its opening bracket.
func (r *patternRewriter) readClass() (string, error) {
	var output strings.Builder
	if output.WriteByte('['); r.skipPrefix("^") {
		output.WriteByte('^')
	}
	// A leading bracket, or any number of leading hyphens, is literal and starts no range.
	if r.skipPrefix("]") {
		output.WriteByte(']')
	} else if r.skipPrefix("-") {
		output.WriteByte('-')
		r.remaining = strings.TrimLeft(r.remaining, "-")
	}
	countBeforeClass, hasNonSpace := r.foldedRuneCount, false
	for followsBracket := strings.HasSuffix(output.String(), "]"); !r.skipPrefix("]"); followsBracket = false {
		member, err := r.readClassMember()
		if err != nil {
			return "", err
		}
		if r.hasCaseFlag {
			r.countFoldedRunes(member)
		}
		// Go would read a range that starts at the bracket, and translatePattern one that ends at \W.
		if followsBracket && member[0] == '-' && !strings.HasPrefix(member[1:]+r.remaining, "]") || member == "-" && strings.HasPrefix(r.remaining, `\W`) {
			output.WriteByte('\\')
		}
		output.WriteString(member)
		hasNonSpace = hasNonSpace || member == `\S`
	}
	class := output.String() + "]"
	// \S has every cased character, so the flag changes nothing. Clearing it takes bytes, so the first classes keep it.
	if r.hasCaseFlag && hasNonSpace && r.foldedRuneCount > maxFoldedRuneCount/2 {
		if r.foldedRuneCount = countBeforeClass; class == `[\s\S]` || class == `[\S\s]` {
			return "(?s:.)", nil
		}
		return "(?-i:" + class + ")", nil
	}
	if r.foldedRuneCount > maxFoldedRuneCount {
		return "", fmt.Errorf("the ranges under the flag i span more than the limit of %d characters; write (?s:.) for any character", maxFoldedRuneCount)
	}
	return class, nil
}

func (r *patternRewriter) countFoldedRunes(member string) {
	if member == `\S` {
		r.foldedRuneCount += lastFoldedRune
	} else if strings.Contains(member, "-") {
		// NUL keeps a leading ^ from negating the class. buildRegex reports the errors.
		translated, _ := translatePattern("[\x00" + member + "]")
		if class, err := syntax.Parse(translated, syntax.Perl); err == nil && len(class.Rune) >= 2 {
			bounds := class.Rune[len(class.Rune)-2:]
			// Go does not fold a range that has every cased character.
			if bounds[0] > 'A' || bounds[1] < lastFoldedRune {
				r.foldedRuneCount += int(max(min(bounds[1], lastFoldedRune)-bounds[0], 0))
			}
		}
	}
}

func (r *patternRewriter) readClassMember() (string, error) {
	if match := r.readMatch(posixClassPattern); match != nil {
		return match[0], nil
	}
	if err := checkClassSyntax(r.remaining); err != nil {
		return "", err
	}
	first, isFirstClass, err := r.readCharacter(true)
	if err != nil || strings.HasPrefix(r.remaining, "-]") || strings.HasPrefix(r.remaining, "--") || !r.skipPrefix("-") {
		return first, err
	}
	last, isLastClass, err := r.readCharacter(true)
	if isFirstClass || isLastClass {
		return "", errors.New(`a range cannot start or end with a character class; write \- for a hyphen`)
	}
	if last == "[" {
		last = `\[`
	}
	return first + "-" + last, err
}

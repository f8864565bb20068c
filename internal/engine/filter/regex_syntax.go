package filter

import (
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"sync"
)

// The members of Rust's Unicode-aware \d, \s and \w, as the body of a Go character class. The
// explicit ranges of wordClass are Join_Control and the Alphabetic symbols.
const (
	digitClass = `\p{Nd}`
	spaceClass = `\t-\r\x{85}\p{Z}`
	wordClass  = `\pL\pM\p{Nd}\p{Nl}\p{Pc}\x{200C}-\x{200D}\x{24B6}-\x{24E9}\x{1F130}-\x{1F149}\x{1F150}-\x{1F169}\x{1F170}-\x{1F189}`
)

// nonWordCategories have most characters of \W. Unlike ranges, they take no time under the flag i.
const nonWordCategories = `\p{Cn}\p{Co}\p{Cs}\p{No}\p{Pd}\p{Pe}\p{Po}\p{Ps}\p{Sc}\p{Sk}\p{Sm}`

// Go cannot nest a negated class in a class, so the complements are lists of ranges.
var (
	getNonSpaceClass = sync.OnceValue(func() string { return formatComplementClass(spaceClass) })
	getNonWordClass  = sync.OnceValue(func() string {
		// The first and the last member are ranges, because an adjacent hyphen in a logged pattern depends on them.
		const first, last = `\x{0}-\x{2F}`, `\x{E01F0}-\x{10FFFF}`
		return first + nonWordCategories + formatComplementClass(wordClass+nonWordCategories) + last
	})
)

var (
	posixClassPattern   = regexp.MustCompile(`^\[:\^?[a-z]+:\]`)
	rangeFromNULPattern = regexp.MustCompile(`(?:\x00|00|0\})-$`)
	// unicodeDependencyPattern finds the Unicode classes, the word boundaries and the flag i.
	unicodeDependencyPattern = regexp.MustCompile(`\\[bBdDpPsSwW]|\(\?[msU]*i`)
	unicodeEscapePattern     = regexp.MustCompile(`^\\(?:u([0-9A-Fa-f]{4})|U([0-9A-Fa-f]{8})|[uU]\{([0-9A-Fa-f]+)\})`)
)

// parseClass returns the sorted pairs of first and last runes of a constant character class.
func parseClass(class string) []rune {
	parsed, err := syntax.Parse(class, syntax.Perl)
	if err != nil {
		panic(err)
	}
	return parsed.Rune
}

func formatComplementClass(classBody string) string {
	var output strings.Builder
	for bounds := parseClass("[^" + classBody + "]"); len(bounds) > 0; bounds = bounds[2:] {
		fmt.Fprintf(&output, `\x{%X}-\x{%X}`, bounds[0], bounds[1])
	}
	return output.String()
}

// translatePattern converts a stored pattern to Go syntax. It defines the meaning of logged deletes, so a
// difference from Rust must be corrected in rewritePattern instead.
func translatePattern(pattern string) (string, error) {
	var output strings.Builder
	isInClass := false
	for len(pattern) > 0 {
		length := 1
		switch {
		case pattern[0] == '\\' && len(pattern) > 1:
			replacement, escapeLength, err := translateEscape(pattern, isInClass)
			if err != nil {
				return "", err
			}
			// A logged range from NUL to \W takes its end from the first range of \W, and so lacks a part of nonWordCategories.
			if text := output.String(); isInClass && pattern[1] == 'W' && rangeFromNULPattern.MatchString(text[max(len(text)-3, 0):]) {
				replacement = formatComplementClass(wordClass)
			}
			output.WriteString(replacement)
			pattern = pattern[escapeLength:]
			continue
		case !isInClass && pattern[0] == '[':
			isInClass = true
			length = len(pattern) - len(strings.TrimPrefix(strings.TrimPrefix(pattern[1:], "^"), "]"))
		case !isInClass:
		case pattern[0] == '[' && posixClassPattern.MatchString(pattern):
			length = len(posixClassPattern.FindString(pattern))
		case pattern[0] == ']':
			isInClass = false
		default:
			if err := checkClassSyntax(pattern); err != nil {
				return "", err
			}
		}
		output.WriteString(pattern[:length])
		pattern = pattern[length:]
	}
	return output.String(), nil
}

// checkClassSyntax rejects a nested class or a class operator at the start of text, which is within a class.
func checkClassSyntax(text string) error {
	if strings.HasPrefix(text, "[") {
		return errors.New(`nested character classes are not supported; write \[ for a bracket`)
	}
	if strings.HasPrefix(text, "&&") || strings.HasPrefix(text, "--") || strings.HasPrefix(text, "~~") {
		return fmt.Errorf("the character class operator %s is not supported", text[:2])
	}
	return nil
}

// translateEscape returns the Go form and the length of the escape sequence that starts pattern.
func translateEscape(pattern string, isInClass bool) (string, int, error) {
	var classBody string
	switch pattern[1] {
	case 'd':
		classBody = digitClass
	case 'D':
		classBody = `\P{Nd}`
	case 's':
		classBody = spaceClass
	case 'S':
		if !isInClass {
			return "[^" + spaceClass + "]", 2, nil // Case folding of the list of ranges takes milliseconds.
		}
		classBody = getNonSpaceClass()
	case 'w':
		classBody = wordClass
	case 'W':
		if !isInClass {
			return "[^" + wordClass + "]", 2, nil
		}
		classBody = getNonWordClass()
	case 'u', 'U':
		if match := unicodeEscapePattern.FindStringSubmatch(pattern); match != nil {
			return `\x{` + match[1] + match[2] + match[3] + `}`, len(match[0]), nil
		}
	case 'b':
		if strings.HasPrefix(pattern, `\b{`) {
			return "", 0, errors.New(`the escape sequence \b{...} is not supported`)
		}
	case '0', '1', '2', '3', '4', '5', '6', '7', '8', '9', 'Q', '<', '>':
		return "", 0, fmt.Errorf("the escape sequence %s is not supported", pattern[:2])
	}
	switch {
	case classBody == "":
		return pattern[:2], 2, nil
	case isInClass:
		return classBody, 2, nil
	default:
		return "[" + classBody + "]", 2, nil
	}
}

package filter

import (
	"regexp/syntax"
	"unicode"
	"unicode/utf8"
)

// GetRequiredLiterals returns texts that a document contains if it matches the leaf f, apart from the case of ASCII
// letters. U+212A counts as a case of k, and U+017F as one of s.
func (f *Filter) GetRequiredLiterals() [][]byte {
	switch {
	case f.Kind == KindDocumentContains && !f.IsNegated:
		return [][]byte{f.Text}
	case f.Kind == KindDocumentRegex && !f.IsNegated:
		return appendRequiredLiterals(nil, f.regex.expression)
	default:
		return nil
	}
}

func appendRequiredLiterals(literals [][]byte, expression *syntax.Regexp) [][]byte {
	switch op := expression.Op; {
	case op == syntax.OpLiteral:
		var literal []byte
		for _, character := range expression.Rune {
			if expression.Flags&syntax.FoldCase != 0 && character >= utf8.RuneSelf && unicode.SimpleFold(character) != character {
				literals, literal = append(literals, literal), nil
			} else {
				literal = utf8.AppendRune(literal, character)
			}
		}
		return append(literals, literal)
	case op == syntax.OpConcat, op == syntax.OpCapture, op == syntax.OpPlus, op == syntax.OpRepeat && expression.Min > 0:
		for _, child := range expression.Sub {
			literals = appendRequiredLiterals(literals, child)
		}
	}
	return literals
}

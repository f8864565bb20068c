// Package jsoncodec reads JSON in one pass without allocating, and writes it by appending.
//
// The decoder accepts exactly RFC 8259 with valid UTF-8 and paired surrogates. Its errors name the
// path of the offending value. General tokenizers spend most of a query's CPU budget on its vector:
// see journal/decisions/http-and-json.md.
package jsoncodec

import (
	"fmt"
	"iter"
	"strings"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// Kind is the type of a JSON value, judged by its first byte.
type Kind uint8

// KindInvalid is the end of the input, a byte that starts no value, or any value after a failure.
const (
	KindInvalid Kind = iota
	KindNull
	KindBool
	KindNumber
	KindString
	KindArray
	KindObject
)

const (
	// maxDepth bounds recursion. Each level of a filter takes an object and an array.
	maxDepth = 256
	// maxExcerptBytes bounds the input that an error message quotes.
	maxExcerptBytes = 40
)

// Decoder reads one JSON document. After the first failure, reads return zero values and iterations
// end, so the caller checks only Finish. Returned slices are valid until the next Reset.
type Decoder struct {
	data     []byte
	position int
	depth    int
	// unescaped holds the strings that differ from their input.
	unescaped []byte
	failure   *errcode.Error
	// failurePath grows at its front as the enclosing iterations end.
	failurePath string
}

// Reset starts to decode data.
func (d *Decoder) Reset(data []byte) { *d = Decoder{data: data, unescaped: d.unescaped[:0]} }

// Failf rejects the current value with errcode.InvalidArgument, unless an earlier failure exists.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.failure == nil {
		d.Fail(errcode.Errorf(errcode.InvalidArgument, format, arguments...))
	}
}

// Fail rejects the current value with err, unless an earlier failure exists.
func (d *Decoder) Fail(err error) {
	if d.failure == nil {
		d.failure = &errcode.Error{Code: errcode.GetCode(err), Message: err.Error()}
		d.data, d.position = nil, 0
	}
}

// FailExpected rejects the next value, and quotes it.
func (d *Decoder) FailExpected(expected string) {
	if d.failure != nil {
		return
	}
	d.skipWhitespace()
	if d.position == len(d.data) {
		d.Failf("expected %s, got the end of the input", expected)
		return
	}
	excerpt := d.data[d.position:min(len(d.data), d.position+maxExcerptBytes)]
	// A failure inside the probe does not recurse further, because only a shorter input is probed.
	if len(excerpt) < len(d.data) {
		probe := Decoder{data: excerpt}
		if value := probe.SkipValue(); value != nil {
			excerpt = value
		}
	}
	d.Failf("expected %s, got %s at byte %d", expected, strings.ToValidUTF8(string(excerpt), "?"), d.position)
}

// HasFailed reports whether a failure exists.
func (d *Decoder) HasFailed() bool { return d.failure != nil }

// Finish checks that the input has ended, and returns the first failure.
func (d *Decoder) Finish() error {
	if d.skipWhitespace(); d.position < len(d.data) {
		d.FailExpected("the end of the input")
	}
	if d.failure == nil {
		return nil
	}
	path := strings.TrimPrefix(d.failurePath, ".")
	if path == "" {
		path = "request body"
	}
	return errcode.Errorf(d.failure.Code, "%s: %s", path, d.failure.Message)
}

// skipWhitespace returns the next byte that is not whitespace, or 0 at the end of the input.
func (d *Decoder) skipWhitespace() byte {
	for ; d.position < len(d.data); d.position++ {
		if next := d.data[d.position]; next > ' ' || (next != ' ' && next != '\n' && next != '\t' && next != '\r') {
			return next
		}
	}
	return 0
}

// SkipEmptyArray consumes the next value if it is [].
func (d *Decoder) SkipEmptyArray() bool {
	startPosition := d.position
	if d.skipByte('[') && d.skipByte(']') {
		return true
	}
	d.position = startPosition
	return false
}

func (d *Decoder) skipByte(expected byte) bool {
	if d.skipWhitespace() != expected {
		return false
	}
	d.position++
	return true
}

func (d *Decoder) skipLiteral(literal string) bool {
	if d.skipWhitespace() != literal[0] || len(d.data)-d.position < len(literal) ||
		string(d.data[d.position:d.position+len(literal)]) != literal {
		return false
	}
	d.position += len(literal)
	return true
}

// PeekKind returns the kind of the next value.
func (d *Decoder) PeekKind() Kind {
	switch next := d.skipWhitespace(); next {
	case '"':
		return KindString
	case '[':
		return KindArray
	case '{':
		return KindObject
	case 'n':
		return KindNull
	case 't', 'f':
		return KindBool
	default:
		if next == '-' || isDigit(next) {
			return KindNumber
		}
		return KindInvalid
	}
}

// SkipNull consumes the next value if it is null, and reports whether it was.
func (d *Decoder) SkipNull() bool { return d.skipLiteral("null") }

// ReadBool reads true or false.
func (d *Decoder) ReadBool() bool {
	if d.skipLiteral("true") {
		return true
	}
	if !d.skipLiteral("false") {
		d.FailExpected("a boolean")
	}
	return false
}

// enterContainer consumes the opening byte, and reports whether an element follows.
func (d *Decoder) enterContainer(opening, closing byte, description string) bool {
	switch {
	case !d.skipByte(opening):
		d.FailExpected(description)
	case d.depth == maxDepth:
		d.Failf("nesting exceeds the limit of %d levels", maxDepth)
	case !d.skipByte(closing):
		d.depth++
		return true
	}
	return false
}

// continueContainer consumes the separator or the closing byte, and reports whether an element follows.
func (d *Decoder) continueContainer(closing byte) bool {
	if d.skipByte(',') {
		return true
	}
	if d.depth--; !d.skipByte(closing) {
		d.FailExpected(fmt.Sprintf("',' or '%c'", closing))
	}
	return false
}

func (d *Decoder) prependIndex(index int) {
	d.failurePath = fmt.Sprintf("[%d]%s", index, d.failurePath)
}

func (d *Decoder) prependKey(key []byte) {
	d.failurePath = fmt.Sprintf(".%.*s%s", maxExcerptBytes, key, d.failurePath)
}

// IterateArray yields the index of each element. The loop body consumes the element or fails.
func (d *Decoder) IterateArray() iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, hasElement := 0, d.enterContainer('[', ']', "an array"); hasElement; index++ {
			if !yield(index) || d.failure != nil {
				d.prependIndex(index)
				return
			}
			hasElement = d.continueContainer(']')
		}
	}
}

// IterateObject yields each key. The loop body consumes the value or fails.
func (d *Decoder) IterateObject() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for hasField := d.enterContainer('{', '}', "an object"); hasField; hasField = d.continueContainer('}') {
			key := d.ReadString()
			if !d.skipByte(':') {
				d.FailExpected("':'")
				return
			}
			if !yield(key) || d.failure != nil {
				d.prependKey(key)
				return
			}
		}
	}
}

// SkipValue validates the next value and returns its text, or nil after a failure.
func (d *Decoder) SkipValue() []byte {
	kind := d.PeekKind()
	startPosition := d.position
	switch kind {
	case KindString:
		d.ReadString()
	case KindNumber:
		d.ReadNumber()
	case KindBool:
		d.ReadBool()
	case KindArray:
		d.IterateArray()(func(int) bool { return d.SkipValue() != nil })
	case KindObject:
		d.IterateObject()(func([]byte) bool { return d.SkipValue() != nil })
	default:
		if !d.SkipNull() {
			d.FailExpected("a JSON value")
		}
	}
	if d.failure != nil {
		return nil
	}
	return d.data[startPosition:d.position]
}

package jsoncodec

import "bytes"

// The forms in this file occur in imported files. Requests do not accept them.

// SkipNaN skips the literal with which Python's json module writes a missing value of a data frame.
func (d *Decoder) SkipNaN() bool { return d.skipLiteral("NaN") }

// SkipValueWithNaN is SkipValue that also accepts NaN, as the value or within it.
func (d *Decoder) SkipValueWithNaN() []byte {
	kind := d.PeekKind()
	startPosition := d.position
	switch {
	case kind == KindArray:
		d.IterateArray()(func(int) bool { return d.SkipValueWithNaN() != nil })
	case kind == KindObject:
		d.IterateObject()(func([]byte) bool { return d.SkipValueWithNaN() != nil })
	case !d.SkipNaN():
		d.SkipValue()
	}
	if d.failure != nil {
		return nil
	}
	return d.data[startPosition:d.position]
}

// IsDigitString reports whether text starts with a JSON string of binary or hexadecimal digits, which base64 would decode
// to arbitrary numbers. A string that consists mostly of A is not one: that is the base64 of a vector with many zeros.
func IsDigitString(text []byte) bool {
	content, isString := bytes.CutPrefix(text, []byte(`"`))
	if !isString {
		return false
	}
	rest := bytes.TrimLeft(content, "0123456789abcdefABCDEF")
	digits := content[:len(content)-len(rest)]
	return bytes.HasPrefix(rest, []byte(`"`)) && 2*bytes.Count(digits, []byte("A")) < len(digits)
}

// RejectDigitString fails if IsDigitString holds for the next value.
func (d *Decoder) RejectDigitString() {
	if d.PeekKind() == KindString && IsDigitString(d.data[d.position:]) {
		d.Failf("%.40q looks like bits or hexadecimal bytes, and not like base64; convert it to a list of numbers", d.ReadString())
	}
}

// ReadQuotedOrPlain calls read for the next value. If that is a string that starts with opening, read decodes its content instead.
func (d *Decoder) ReadQuotedOrPlain(opening byte, read func()) {
	if d.skipWhitespace() != '"' || d.position+1 == len(d.data) || d.data[d.position+1] != opening {
		read()
		return
	}
	content := d.ReadString()
	data, position := d.data, d.position
	d.data, d.position = content, 0
	read()
	if d.skipWhitespace(); d.position < len(d.data) {
		d.FailExpected("the end of the string")
	}
	if d.failure == nil {
		d.data, d.position = data, position
	}
}

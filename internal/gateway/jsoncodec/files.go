package jsoncodec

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

package jsoncodec

import (
	"bytes"
	"math"
	"strconv"
)

func isDigit(value byte) bool { return value-'0' <= 9 }

// skipDigits consumes decimal digits, and reports whether there was one.
func (d *Decoder) skipDigits() bool {
	startPosition := d.position
	for d.position < len(d.data) && isDigit(d.data[d.position]) {
		d.position++
	}
	return d.position > startPosition
}

// skipEither consumes the next byte if it is first or second. It does not skip whitespace.
func (d *Decoder) skipEither(first, second byte) bool {
	if d.position == len(d.data) || (d.data[d.position] != first && d.data[d.position] != second) {
		return false
	}
	d.position++
	return true
}

// ReadNumber returns the text of a number, and whether it has neither a fraction nor an exponent.
func (d *Decoder) ReadNumber() (text []byte, isInteger bool) {
	d.skipWhitespace()
	startPosition := d.position
	d.skipEither('-', '-')
	isValid := d.skipEither('0', '0') || d.skipDigits()
	integerEnd := d.position
	if isValid && d.skipEither('.', '.') {
		isValid = d.skipDigits()
	}
	if isValid && d.skipEither('e', 'E') {
		d.skipEither('+', '-')
		isValid = d.skipDigits()
	}
	if !isValid {
		d.position = startPosition
		d.FailExpected("a number")
		return nil, false
	}
	return d.data[startPosition:d.position], d.position == integerEnd
}

// ReadCount reads an integer from 0 to limit.
func (d *Decoder) ReadCount(limit int) int {
	text, _ := d.ReadNumber()
	count, err := strconv.Atoi(string(text))
	if err != nil || count < 0 || count > limit {
		d.Failf("expected an integer from 0 to %d, got %.*s", limit, maxExcerptBytes, text)
		return 0
	}
	return count
}

// AppendFloat appends the shortest text that parses to the finite value at bitSize 32 or 64. The text
// has a fraction or an exponent, so that clients do not read an integer.
func AppendFloat(destination []byte, value float64, bitSize int) []byte {
	if magnitude := math.Abs(value); magnitude != 0 && (magnitude < 1e-6 || magnitude >= 1e16) {
		return strconv.AppendFloat(destination, value, 'e', -1, bitSize)
	}
	startIndex := len(destination)
	destination = strconv.AppendFloat(destination, value, 'f', -1, bitSize)
	if bytes.IndexByte(destination[startIndex:], '.') < 0 {
		destination = append(destination, '.', '0')
	}
	return destination
}

package jsoncodec

import (
	"encoding/binary"
	"math/bits"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/nerola/logvec/internal/platform/wire"
)

// Multiplying a byte by everyByte repeats it in each byte of a word.
const (
	everyByte = 0x0101010101010101
	highBits  = 0x80 * everyByte
)

// findSpecialByte returns the index of the first quote, backslash or control character in text, or
// len(text).
func findSpecialByte(text []byte) int {
	index := skipPlainBlocks(text)
	for ; index+8 <= len(text); index += 8 {
		word := binary.LittleEndian.Uint64(text[index:])
		borrows := (word - ' '*everyByte) | ((word ^ '"'*everyByte) - everyByte) | ((word ^ '\\'*everyByte) - everyByte)
		if matches := borrows &^ word & highBits; matches != 0 {
			return index + bits.TrailingZeros64(matches)/8
		}
	}
	for index < len(text) && text[index] >= ' ' && text[index] != '"' && text[index] != '\\' {
		index++
	}
	return index
}

// ReadString reads a string. The result is nil only after a failure.
func (d *Decoder) ReadString() []byte {
	if d.skipWhitespace() != '"' {
		d.FailExpected("a string")
		return nil
	}
	remaining := d.data[d.position+1:]
	length := findSpecialByte(remaining)
	text := remaining[:length:length]
	if remaining = remaining[length:]; len(remaining) > 0 && remaining[0] == '\\' {
		text, remaining = d.unescapeString(text, remaining)
	}
	switch {
	case len(remaining) == 0:
		d.Failf("the string at byte %d is not terminated", d.position)
	case remaining[0] != '"':
		d.Failf("a string has the invalid escape sequence, unpaired surrogate or control character %.6q at byte %d",
			remaining, len(d.data)-len(remaining))
	case !utf8.Valid(text):
		d.Failf("the string %.*q is not valid UTF-8", maxExcerptBytes, text)
	default:
		d.position = len(d.data) - len(remaining) + 1
		return text
	}
	return nil
}

// unescapeString returns the text of a string that starts with prefix, and the input from the first
// byte that is not part of it.
func (d *Decoder) unescapeString(prefix, remaining []byte) (text, unread []byte) {
	d.unescaped = ContinueArena(d.unescaped)
	startIndex := len(d.unescaped)
	d.unescaped = wire.AppendLarge(d.unescaped, prefix)
	for len(remaining) > 0 && remaining[0] == '\\' {
		value, escapeLength := decodeEscape(remaining)
		if escapeLength == 0 {
			break
		}
		remaining = remaining[escapeLength:]
		length := findSpecialByte(remaining)
		d.unescaped = wire.AppendLarge(utf8.AppendRune(wire.GrowBytes(d.unescaped, utf8.UTFMax), value), remaining[:length])
		remaining = remaining[length:]
	}
	return d.unescaped[startIndex:len(d.unescaped):len(d.unescaped)], remaining
}

// escapeLetters and escapedBytes are the two-byte escape sequences and their values.
const (
	escapeLetters = `"\/bfnrt`
	escapedBytes  = "\"\\/\b\f\n\r\t"
)

// decodeEscape returns the value and length of the escape sequence that starts text, or length 0.
func decodeEscape(text []byte) (rune, int) {
	if len(text) > 1 {
		if index := strings.IndexByte(escapeLetters, text[1]); index >= 0 {
			return rune(escapedBytes[index]), 2
		}
	}
	first, isValid := decodeCodeUnit(text)
	if !isValid {
		return 0, 0
	}
	if !utf16.IsSurrogate(first) {
		return first, 6
	}
	second, _ := decodeCodeUnit(text[6:])
	if value := utf16.DecodeRune(first, second); value != utf8.RuneError {
		return value, 12
	}
	return 0, 0
}

func decodeCodeUnit(text []byte) (rune, bool) {
	if len(text) < 6 || text[0] != '\\' || text[1] != 'u' {
		return 0, false
	}
	value, err := strconv.ParseUint(string(text[2:6]), 16, 16)
	return rune(value), err == nil
}

// AppendString appends text, which is valid UTF-8, as a JSON string.
func AppendString(destination, text []byte) []byte {
	const hexDigits = "0123456789abcdef"
	destination = append(destination, '"')
	for {
		length := findSpecialByte(text)
		destination = append(destination, text[:length]...)
		if length == len(text) {
			return append(destination, '"')
		}
		special := text[length]
		if index := strings.IndexByte(escapedBytes, special); index >= 0 {
			destination = append(destination, '\\', escapeLetters[index])
		} else {
			destination = append(destination, '\\', 'u', '0', '0', hexDigits[special>>4], hexDigits[special&15])
		}
		text = text[length+1:]
	}
}

// CountEscapeBytes returns an upper bound of the bytes that AppendString adds between its quotes.
func CountEscapeBytes(text []byte) (byteCount int) {
	for length := findSpecialByte(text); length < len(text); length = findSpecialByte(text) {
		text, byteCount = text[length+1:], byteCount+len(`u0000`)
	}
	return byteCount
}

package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/nerola/logvec/internal/gateway/payload"
)

// startsWithArray reports whether the first JSON value of text is an array. It consumes nothing.
func startsWithArray(text *bufio.Reader) bool {
	for length := 1; ; length++ {
		prefix, err := text.Peek(length)
		if err != nil || !bytes.ContainsAny(prefix[length-1:], " \t\r\n") {
			return err == nil && prefix[length-1] == '['
		}
	}
}

// arrayReader splits a file that is one JSON array into its elements, and leaves their validation to the record parser.
// Package encoding/json would refuse NaN.
type arrayReader struct {
	text *bufio.Reader
	// delimiter is the last byte that was read at the array's own level: '[', an element's '}', ',' or ']'.
	delimiter byte
}

// createElementReader returns the Source.appendLine of text, for which startsWithArray holds.
func createElementReader(text *bufio.Reader) func(destination []byte) ([]byte, error) {
	reader := &arrayReader{text: text}
	reader.delimiter, _ = reader.readAfterWhitespace() // startsWithArray has seen the bracket.
	return reader.appendElement
}

func (r *arrayReader) readAfterWhitespace() (byte, error) {
	for {
		if next, err := r.text.ReadByte(); err != nil || !strings.ContainsRune(" \t\r\n", rune(next)) {
			return next, err
		}
	}
}

func (r *arrayReader) appendElement(destination []byte) ([]byte, error) {
	next, err := r.readAfterWhitespace()
	switch {
	case err != nil:
	case r.delimiter == ']':
		err = errors.New("expected the end of the file after the array")
	case next == ']' && r.delimiter != ',', next == ',' && r.delimiter == '}':
		r.delimiter = next
		return r.appendElement(destination)
	case r.delimiter == '}':
		err = fmt.Errorf("expected ',' or ']' after the previous element, got %q", next)
	case next != '{':
		err = fmt.Errorf("expected an object, got %q", next)
	default:
		r.delimiter = '}'
		destination, err = r.appendObject(append(destination, next))
	}
	if errors.Is(err, io.EOF) && r.delimiter != ']' {
		err = errors.New("the file ends inside the array")
	}
	return destination, err
}

// appendObject follows an opening brace, and appends the text through the matching one.
func (r *arrayReader) appendObject(destination []byte) ([]byte, error) {
	depth, isInString, isEscaped := 1, false, false
	for range payload.MaxBodyBytes {
		next, err := r.text.ReadByte()
		if err != nil {
			return destination, err
		}
		switch destination = append(destination, next); {
		case isEscaped:
			isEscaped = false
		case next == '"':
			isInString = !isInString
		case isInString:
			isEscaped = next == '\\'
		case next == '{':
			depth++
		case next == '}':
			if depth--; depth == 0 {
				return destination, nil
			}
		}
	}
	return destination, fmt.Errorf("the element exceeds the limit of %d bytes", payload.MaxBodyBytes)
}

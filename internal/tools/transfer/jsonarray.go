package transfer

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"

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

// errEndOfArrayFile replaces io.EOF, which encoding/json reports differently by position and by Go release.
var errEndOfArrayFile = errors.New("the file ends inside the array")

// createElementReader returns the Source.appendLine of a file that is one JSON array of records.
func createElementReader(text io.Reader) func(destination []byte) ([]byte, error) {
	limited := &io.LimitedReader{R: io.MultiReader(text, &countingReader{err: errEndOfArrayFile}), N: payload.MaxBodyBytes}
	decoder := json.NewDecoder(limited)
	_, _ = decoder.Token() // startsWithArray has seen the bracket.
	var element json.RawMessage
	return func(destination []byte) (_ []byte, err error) {
		limited.N = payload.MaxBodyBytes
		if decoder.More() {
			if err = decoder.Decode(&element); err == nil {
				return append(destination, element...), nil
			}
		} else if _, err = decoder.Token(); err == nil {
			if _, err = decoder.Token(); errors.Is(err, errEndOfArrayFile) {
				return destination, io.EOF
			}
			return destination, errors.Join(errors.New("expected the end of the file after the array"), err)
		}
		if limited.N == 0 {
			err = fmt.Errorf("the element exceeds the limit of %d bytes", payload.MaxBodyBytes)
		}
		return destination, err
	}
}

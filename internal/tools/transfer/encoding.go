package transfer

import (
	"bufio"
	"bytes"
	"fmt"
	"io"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

const byteOrderMark, replacementCharacter = "\ufeff", "\ufffd"

// decodeText converts input to UTF-8 from the encoding that its byte order mark names.
func decodeText(input *bufio.Reader) io.Reader {
	prefix, _ := input.Peek(4) // The next read reports an error.
	// The mark of UTF-32LE starts with that of UTF-16LE.
	for _, candidate := range []encoding.Encoding{
		utf32.UTF32(utf32.LittleEndian, utf32.IgnoreBOM), utf32.UTF32(utf32.BigEndian, utf32.IgnoreBOM),
		unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM), unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM),
	} {
		mark, _ := candidate.NewEncoder().Bytes([]byte(byteOrderMark))
		if bytes.HasPrefix(prefix, mark) {
			_, _ = input.Discard(len(mark)) // It is buffered.
			replacement, _ := candidate.NewEncoder().Bytes([]byte(replacementCharacter))
			return transform.NewReader(input, strictDecoder{candidate.NewDecoder(), replacement})
		}
	}
	if bytes.HasPrefix(prefix, []byte(byteOrderMark)) {
		_, _ = input.Discard(len(byteOrderMark)) // It is buffered.
	}
	return input
}

// strictDecoder fails where its Transformer substitutes U+FFFD for an invalid code unit.
type strictDecoder struct {
	transform.Transformer
	// replacementUnit is U+FFFD in the source's encoding.
	replacementUnit []byte
}

func (d strictDecoder) Transform(destination, source []byte, isEnd bool) (writtenBytes, readBytes int, err error) {
	writtenBytes, readBytes, err = d.Transformer.Transform(destination, source, isEnd)
	unitBytes := len(d.replacementUnit)
	for position, character := range string(destination[:writtenBytes]) {
		if string(character) == replacementCharacter && !bytes.HasPrefix(source, d.replacementUnit) {
			return position, readBytes, fmt.Errorf("the text is not valid UTF-%d", 8*unitBytes)
		} else if character > 0xffff {
			source = source[4:]
		} else {
			source = source[unitBytes:]
		}
	}
	return writtenBytes, readBytes, err
}

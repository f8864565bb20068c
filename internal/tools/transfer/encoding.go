package transfer

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/htmlindex"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/encoding/unicode/utf32"
	"golang.org/x/text/transform"
)

const byteOrderMark, replacementCharacter = "\ufeff", "\ufffd"

const encodingRemedy = "set --encoding to that of the file, such as windows-1252"

// SplitCompression returns path without the extension of a compression, and that extension in lower case or "".
func SplitCompression(path string) (plainPath, compression string) {
	extension := filepath.Ext(path)
	if compression = strings.ToLower(extension); !slices.Contains([]string{".gz", ".zst", ".bz2"}, compression) {
		return path, ""
	}
	return strings.TrimSuffix(path, extension), compression
}

// DecodeStream undoes a compression of SplitCompression, and converts the text from encodingName. Both may be empty.
func DecodeStream(input io.Reader, compression, encodingName string) (_ io.Reader, err error) {
	switch compression {
	case ".gz":
		if input, err = gzip.NewReader(input); err != nil {
			return nil, fmt.Errorf("read the gzip header: %w", err)
		}
	case ".zst":
		// The decoder takes 0 bytes for empty text, although that has a frame too.
		buffered := bufio.NewReader(input)
		if _, err := buffered.Peek(1); err != nil {
			return nil, fmt.Errorf("read the zstd header: %w", err)
		}
		// A decoder without concurrency has no goroutine, and so needs no Close.
		if input, err = zstd.NewReader(buffered, zstd.WithDecoderConcurrency(1)); err != nil {
			return nil, err
		}
	case ".bz2":
		input = bzip2.NewReader(input)
	}
	if encodingName == "" {
		return input, nil
	}
	selected, err := htmlindex.Get(encodingName)
	if err != nil {
		return nil, fmt.Errorf("--encoding=%s: expected a name such as windows-1252, shift_jis or utf-16le", encodingName)
	} else if selected == unicode.UTF8 {
		return input, nil // The readers validate it.
	}
	return transform.NewReader(input, replacementRejecter{selected.NewDecoder(), encodingName}), nil
}

// replacementRejecter fails at U+FFFD, which its Transformer substitutes for bytes that the encoding does not define.
type replacementRejecter struct {
	transform.Transformer
	encodingName string
}

func (r replacementRejecter) Transform(destination, source []byte, isEnd bool) (writtenBytes, readBytes int, err error) {
	writtenBytes, readBytes, err = r.Transformer.Transform(destination, source, isEnd)
	if position := bytes.Index(destination[:writtenBytes], []byte(replacementCharacter)); position >= 0 {
		return position, readBytes, fmt.Errorf("the text is not valid in --encoding=%s", r.encodingName)
	}
	return writtenBytes, readBytes, err
}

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

package transfer

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"github.com/nerola/logvec/internal/gateway/payload"
)

// Source is a file whose records are read as lines of JSON.
type Source struct {
	// Space is the distance function that the file names, or empty.
	Space string
	// GeneratedColumns are those of a dump's table whose values the dump omits.
	GeneratedColumns []string
	// settingsText is the value of settingsKey, or empty.
	settingsText   string
	hasSpaceColumn bool
	// fieldNames are the columns, or the fields of the first record.
	fieldNames []string
	// omittedIndex is a pandas index of another length than the file's, which pyarrow ignores too.
	omittedIndex rangeIndex
	// unit is what an error calls a record's position: "line" or "row".
	unit string
	// appendLine appends the next record, or returns io.EOF.
	appendLine func(destination []byte) ([]byte, error)
	// getPosition and total measure the progress.
	getPosition func() int64
	total       int64
}

type countingReader struct {
	io.Reader
	count int64
	// err is returned again by later reads, because bufio.Reader.Peek consumes it.
	err error
}

func (r *countingReader) Read(destination []byte) (int, error) {
	if r.err != nil {
		return 0, r.err
	}
	length, err := r.Reader.Read(destination)
	r.count, r.err = r.count+int64(length), err
	return length, err
}

// lineReader reads UTF-8, or the encoding that a byte order mark names.
type lineReader struct {
	text    *bufio.Reader
	counter countingReader
	// size is that of the input, or -1 if unknown.
	size int64
	// terminator is the last byte of a line.
	terminator byte
}

func newLineReader(input io.Reader, size int64) *lineReader {
	const bufferBytes = 1 << 20
	r := &lineReader{counter: countingReader{Reader: input}, size: size, terminator: '\n'}
	r.text = bufio.NewReaderSize(decodeText(bufio.NewReaderSize(&r.counter, bufferBytes)), bufferBytes)
	return r
}

// appendRawLine appends the next line with its line break, or returns io.EOF.
func (r *lineReader) appendRawLine(destination []byte) ([]byte, error) {
	for lineStart := len(destination); len(destination)-lineStart <= payload.MaxBodyBytes; {
		part, err := r.text.ReadSlice(r.terminator)
		if destination = append(destination, part...); err == nil || (errors.Is(err, io.EOF) && len(destination) > lineStart) {
			return destination, nil
		} else if !errors.Is(err, bufio.ErrBufferFull) {
			return destination[:lineStart], err
		}
	}
	return destination, fmt.Errorf("the line exceeds the limit of %d bytes; expected one record per line", payload.MaxBodyBytes)
}

// appendLine is appendRawLine without the line break.
func (r *lineReader) appendLine(destination []byte) ([]byte, error) {
	appended, err := r.appendRawLine(destination)
	return appended[:len(destination)+len(bytes.TrimRight(appended[len(destination):], "\r\n"))], err
}

func (r *lineReader) createSource(unit string, appendLine func(destination []byte) ([]byte, error)) *Source {
	return &Source{unit: unit, total: r.size, getPosition: func() int64 { return r.counter.count }, appendLine: appendLine}
}

// OpenJSONLines reads one record per line, or one array of records. size is -1 if unknown. It waits for the first line
// that is not blank, which gives the Source its settings.
func OpenJSONLines(input io.Reader, size int64) *Source {
	lines := newLineReader(input, size)
	source := lines.createSource("line", lines.appendLine)
	if startsWithArray(lines.text) {
		source.unit, source.appendLine = "element", createElementReader(lines.text)
	}
	source.peekCollectionFields()
	return source
}

// peekCollectionFields sets Space and settingsText from the first line that is not blank. appendLine then repeats it.
func (s *Source) peekCollectionFields() {
	appendNextLine, blankCount := s.appendLine, 0
	firstLine, err := appendNextLine(nil)
	for ; err == nil && len(bytes.TrimSpace(firstLine)) == 0; blankCount++ {
		firstLine, err = appendNextLine(nil)
	}
	hasNoRecord := s.readCollectionFields(firstLine)
	if hasNoRecord {
		firstLine = nil
	}
	isRepeated := false
	s.appendLine = func(destination []byte) ([]byte, error) {
		if isRepeated {
			return appendNextLine(destination)
		} else if blankCount > 0 {
			blankCount--
			return destination, nil
		}
		isRepeated = true
		return append(destination, firstLine...), err
	}
}

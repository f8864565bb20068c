package main

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/nerola/logvec/internal/tools/transfer"
)

// openSource returns its input too, which the caller closes.
func openSource(path, formatName string, options *transfer.ImportOptions) (*transfer.Source, io.Closer, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() && formatName != string(transfer.FormatJSONLines) {
		source, closer, err := transfer.OpenParquetDirectory(os.DirFS(path), options)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		return source, closer, nil
	}
	plainPath, isCompressed := strings.CutSuffix(path, ".gz")
	format, err := transfer.SelectFormat(formatName, plainPath)
	file, size := os.Stdin, int64(-1)
	if err == nil && path != "-" {
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && !isCompressed {
		size = info.Size()
	}
	if format == transfer.FormatJSONLines {
		input, err := openText(file, size >= 0, isCompressed, options)
		if err != nil {
			return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
		}
		return transfer.OpenJSONLines(input, size), input, nil
	}
	var source *transfer.Source
	if err = errors.New("a Parquet source must be one regular file, because its index is at its end"); size >= 0 {
		source, err = transfer.OpenParquet(file, size, options)
	}
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return source, file, nil
}

// textInput is a stream with the files that it reads.
type textInput struct {
	io.Reader
	files []*os.File
}

func (t textInput) Close() (err error) {
	for _, file := range t.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// openText runs transfer.CheckNamedFields, and returns the whole content of file, also what the check has read.
func openText(file *os.File, isSeekable, isCompressed bool, options *transfer.ImportOptions) (_ io.ReadCloser, err error) {
	var stream io.Reader = file
	if isCompressed {
		if stream, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("read the gzip header: %w", err)
		}
	}
	if len(options.NamedFields) == 0 {
		return textInput{stream, []*os.File{file}}, nil
	}
	if isSeekable {
		return file, transfer.CheckNamedFields(io.NewSectionReader(file, 0, math.MaxInt64), options)
	}
	spool, err := os.CreateTemp("", "logvec-import-")
	if err != nil {
		return nil, err
	}
	// The open file outlasts its name, so no copy remains after a kill.
	err = errors.Join(os.Remove(spool.Name()), transfer.CheckNamedFields(io.TeeReader(stream, spool), options))
	if err != nil {
		return nil, errors.Join(err, spool.Close())
	}
	return textInput{io.MultiReader(io.NewSectionReader(spool, 0, math.MaxInt64), stream), []*os.File{spool, file}}, nil
}

package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/nerola/logvec/internal/tools/transfer"
)

// openSource returns its input too, which the caller closes.
func openSource(path, formatName, encodingName string, options *transfer.ImportOptions) (*transfer.Source, io.Closer, error) {
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		source, closer, err := transfer.OpenDirectory(os.DirFS(path), formatName, encodingName, options)
		if err != nil {
			return nil, nil, fmt.Errorf("%s: %w", path, err)
		}
		return source, closer, nil
	}
	if len(options.DirectoryFields) > 0 {
		return nil, nil, errors.New("--directory-fields needs a directory")
	}
	plainPath, compression := transfer.SplitCompression(path)
	isCompressed := compression != ""
	format, err := transfer.SelectImportFormat(formatName, plainPath)
	file, size := os.Stdin, int64(-1)
	if err == nil && path != "-" {
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().IsRegular() && !isCompressed && encodingName == "" {
		size = info.Size()
	}
	var source *transfer.Source
	var stream io.Reader = file
	if err = options.CheckFormat(format, encodingName); err == nil && format != transfer.FormatParquet {
		stream, err = transfer.DecodeStream(file, compression, encodingName)
	}
	switch {
	case err != nil:
	case format == transfer.FormatCSV:
		source, err = transfer.OpenCSV(stream, size, options)
	case format == transfer.FormatPostgresDump:
		source, err = transfer.OpenPostgresDump(stream, size, options)
	case format == transfer.FormatJSONLines:
		var input io.ReadCloser
		if input, err = openText(file, stream, size >= 0, options); err == nil {
			return transfer.OpenJSONLines(input, size), input, nil
		}
	case size < 0:
		err = errors.New("a Parquet source must be one regular file, because its index is at its end")
	default:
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

// openText runs transfer.CheckNamedFields, and returns the whole stream of file, also what the check has read.
func openText(file *os.File, stream io.Reader, isSeekable bool, options *transfer.ImportOptions) (io.ReadCloser, error) {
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

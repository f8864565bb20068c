package transfer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// datasetReader reads the files of a directory in turn, and keeps one of them open.
type datasetReader struct {
	directory    fs.FS
	options      *ImportOptions
	format       Format
	encodingName string
	files        []datasetFile
	// file and current belong to files[0]. They are nil between two files.
	file     fs.File
	current  *Source
	rowCount int64
}

// OpenDirectory reads every file below directory, in the order of their paths. It skips documentation, and names that start
// with a period or an underscore. formatName and encodingName may be empty. Parquet files must implement io.ReaderAt.
func OpenDirectory(directory fs.FS, formatName, encodingName string, options *ImportOptions) (*Source, io.Closer, error) {
	reader := &datasetReader{directory: directory, options: options, encodingName: encodingName}
	files, err := listDatasetFiles(directory, options)
	if err == nil {
		err = addDirectoryFields(files, options)
	}
	if err == nil {
		err = selectPartitionFields(files, options)
	}
	if err == nil {
		reader.format, err = selectDatasetFormat(files, formatName)
	}
	if err = cmp.Or(err, options.CheckFormat(reader.format, encodingName)); err != nil {
		return nil, nil, err
	}
	var source Source
	var total int64
	var omittedIndex rangeIndex
	var settingsPath string
	// An invalid file fails before any record is written. The first file with content has the settings.
	for reader.files = files; len(reader.files) > 0; reader.files = reader.files[1:] {
		if err := reader.openFile(); err != nil {
			return nil, nil, errors.Join(err, reader.Close())
		}
		path, hasContent := reader.files[0].path, reader.probeContent()
		if settingsPath == "" {
			if source = *reader.current; hasContent {
				settingsPath = path
			}
		} else if first, other := cmp.Or(source.Space, "l2"), cmp.Or(reader.current.Space, "l2"); hasContent && first != other {
			return nil, nil, errors.Join(fmt.Errorf("%s has the space %s, and %s has %s; import them into separate collections. A file without %s has l2",
				settingsPath, first, path, other, spaceKey), reader.Close())
		}
		total, omittedIndex = total+reader.current.total, cmp.Or(omittedIndex, reader.current.omittedIndex)
		if err := reader.Close(); err != nil {
			return nil, nil, err
		}
	}
	// The order of the files need not be that of the data frame's rows.
	if err := omittedIndex.checkOmission(total, options); err != nil {
		return nil, nil, err
	}
	reader.files = files
	source.total, source.appendLine, source.getPosition = total, reader.appendLine, func() int64 { return reader.rowCount }
	if reader.format != FormatParquet {
		source.unit, source.total = "row", -1
	}
	if reader.format == FormatJSONLines {
		if err := errors.Join(source.checkNamedFields(options), reader.Close()); err != nil {
			return nil, nil, err
		}
		reader.files, reader.rowCount = files, 0
	}
	return &source, reader, nil
}

// probeContent reports whether the open file has a row or the settings of an empty collection. It may consume a row.
func (r *datasetReader) probeContent() bool {
	if r.format == FormatParquet {
		return r.current.total > 0
	}
	_, err := r.current.appendLine(nil)
	return !errors.Is(err, io.EOF) || r.current.Space != "" || r.current.settingsText != ""
}

// selectDatasetFormat takes a file with an unknown extension for Parquet, to which Hive gives none.
func selectDatasetFormat(files []datasetFile, formatName string) (selected Format, _ error) {
	for _, file := range files {
		plainPath, _ := SplitCompression(file.path)
		format, err := SelectImportFormat(formatName, plainPath)
		if err != nil && formatName != "" {
			return "", err
		}
		if format = cmp.Or(format, FormatParquet); format == FormatPostgresDump {
			return "", fmt.Errorf("%s: import each dump by itself", file.path)
		} else if selected = cmp.Or(selected, format); format != selected {
			return "", fmt.Errorf("%s has the format %s, and %s has %s; import a directory with files of one format", files[0].path, selected, file.path, format)
		}
	}
	return selected, nil
}

// openTextFile adds to each record those partition fields that it lacks.
func (r *datasetReader) openTextFile(size int64) (source *Source, _ error) {
	_, compression := SplitCompression(r.files[0].path)
	stream, err := DecodeStream(r.file, compression, r.encodingName)
	if err != nil {
		return nil, err
	}
	// Spark writes a file without a header for an empty partition.
	if r.format == FormatJSONLines || size == 0 {
		source = OpenJSONLines(stream, size)
	} else if source, err = OpenCSV(stream, size, r.options); err != nil {
		return nil, err
	}
	var decoder jsoncodec.Decoder
	fields, appendFileLine := r.files[0].fields, source.appendLine
	source.appendLine = func(destination []byte) ([]byte, error) {
		for {
			line, err := appendFileLine(destination)
			if err != nil {
				return destination, err
			}
			line = line[:len(destination)+len(bytes.TrimRight(line[len(destination):], " \t"))]
			if bytes.HasSuffix(line[len(destination):], []byte("}")) {
				object := line[len(destination):]
				return appendPartitionFields(line, len(object) == len("{}"), selectMissingFields(&decoder, object, fields)), nil
			} else if len(line) > len(destination) {
				return line, nil // The record parser reports it.
			}
		}
	}
	return source, nil
}

// selectMissingFields returns the fields that object lacks. The record parser reports invalid JSON.
func selectMissingFields(decoder *jsoncodec.Decoder, object []byte, fields []partitionField) []partitionField {
	if len(fields) == 0 {
		return nil
	}
	decoder.Reset(object)
	for name := range decoder.IterateObject() {
		if index := slices.IndexFunc(fields, func(field partitionField) bool { return field.name == string(name) }); index >= 0 {
			fields = slices.Concat(fields[:index], fields[index+1:])
		}
		decoder.SkipValueWithNaN()
	}
	return fields
}

func (r *datasetReader) openFile() (err error) {
	if r.file, err = r.directory.Open(r.files[0].path); err != nil {
		return err
	}
	info, err := r.file.Stat()
	if err == nil && r.format == FormatParquet {
		r.current, err = openParquetPartition(r.file.(io.ReaderAt), info.Size(), r.options, r.files[0].fields)
	} else if err == nil {
		r.current, err = r.openTextFile(info.Size())
	}
	if err != nil {
		return fmt.Errorf("%s: %w", r.files[0].path, err)
	}
	return nil
}

func (r *datasetReader) appendLine(destination []byte) ([]byte, error) {
	for ; len(r.files) > 0; r.files = r.files[1:] {
		if r.current == nil {
			if err := r.openFile(); err != nil {
				return destination, err
			}
		}
		if line, err := r.current.appendLine(destination); err == nil {
			r.rowCount++
			return line, nil
		} else if !errors.Is(err, io.EOF) {
			return destination, fmt.Errorf("%s: %w", r.files[0].path, err)
		}
		if err := r.Close(); err != nil {
			return destination, err
		}
	}
	return destination, io.EOF
}

// Close closes the open file, if any.
func (r *datasetReader) Close() (err error) {
	if r.file != nil {
		err = r.file.Close()
	}
	r.file, r.current = nil, nil
	return err
}

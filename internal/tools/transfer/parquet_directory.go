package transfer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/gateway/jsoncodec"
)

// PartitionValues is the type of the values in directory names such as year=2026, which do not state one.
type PartitionValues string

// The treatments of a partition key whose values are all numbers or booleans. The zero value refuses such a key.
const (
	StringPartitionValues  PartitionValues = "string"
	LiteralPartitionValues PartitionValues = "literal"
)

// nullPartitionValue is how Hive, Spark and pyarrow name the directory of a null.
const nullPartitionValue = "__HIVE_DEFAULT_PARTITION__"

// nullLiteral is how DuckDB names the directory of a null, or of that string.
const nullLiteral = "NULL"

// nonFiniteValue matches the other values that a numeric key can have.
var nonFiniteValue = regexp.MustCompile(`(?i)^-?(nan|inf)$`)

// partitionField is a field that a directory's name gives to each record below it.
type partitionField struct {
	name, value string
	isLiteral   bool
}

type datasetFile struct {
	path   string
	fields []partitionField
}

// datasetReader reads the files of a directory in turn, and keeps one of them open.
type datasetReader struct {
	directory fs.FS
	options   *ImportOptions
	files     []datasetFile
	// file and current belong to files[0]. They are nil between two files.
	file     fs.File
	current  *Source
	rowCount int64
}

// OpenParquetDirectory reads every file below directory as Parquet, in the order of their paths. It skips names that
// start with a period or an underscore. The files of directory must implement io.ReaderAt.
func OpenParquetDirectory(directory fs.FS, options *ImportOptions) (*Source, io.Closer, error) {
	files, err := listDatasetFiles(directory)
	if err == nil {
		err = selectPartitionFields(files, options)
	}
	if err != nil {
		return nil, nil, err
	}
	reader := &datasetReader{directory: directory, options: options}
	var source Source
	var total int64
	// An invalid file fails before any record is written. The first file with rows has the settings.
	for reader.files = files; len(reader.files) > 0; reader.files = reader.files[1:] {
		if err := reader.openFile(); err != nil {
			return nil, nil, errors.Join(err, reader.Close())
		}
		if total == 0 {
			source = *reader.current
		}
		total += reader.current.total
		if err := reader.Close(); err != nil {
			return nil, nil, err
		}
	}
	// The order of the files need not be that of the data frame's rows.
	if index := source.omittedIndex; index.Label != "" && index.hasLength(total) {
		return nil, nil, fmt.Errorf("the pandas index %q spans several files, which have no column for it; "+
			"write the data frame after reset_index(), or set --other-fields to ignore", index.Label)
	}
	reader.files = files
	source.total, source.appendLine, source.getPosition = total, reader.appendLine, func() int64 { return reader.rowCount }
	return &source, reader, nil
}

var digitRun = regexp.MustCompile(`\d+`)

func listDatasetFiles(directory fs.FS) (files []datasetFile, _ error) {
	err := fs.WalkDir(directory, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		// The key of a partition may start with an underscore.
		isHidden := entry.Name()[0] == '.' || entry.Name()[0] == '_' && (!entry.IsDir() || !strings.Contains(entry.Name(), "="))
		switch {
		case entry.Name() == "_delta_log" || entry.Name() == ".hoodie":
			return fmt.Errorf("%s: the files of a Delta Lake or Hudi table include deleted rows; export the table first", filePath)
		case isHidden && entry.IsDir():
			return fs.SkipDir
		case isHidden || entry.IsDir():
			return nil
		}
		file := datasetFile{path: filePath}
		for component := range strings.SplitSeq(path.Dir(filePath), "/") {
			if escapedName, escapedValue, isPartition := strings.Cut(component, "="); isPartition && escapedValue != nullPartitionValue {
				name, nameErr := url.PathUnescape(escapedName)
				value, valueErr := url.PathUnescape(escapedValue)
				if err := errors.Join(nameErr, valueErr); err != nil {
					return fmt.Errorf("%s: %w", filePath, err)
				}
				file.fields = append(file.fields, partitionField{name: name, value: value})
			}
		}
		files = append(files, file)
		return nil
	})
	if err == nil && len(files) == 0 {
		err = errors.New("the directory has no file")
	}
	// part-2 precedes part-10.
	sortKeys := map[string]string{}
	for _, file := range files {
		sortKeys[file.path] = digitRun.ReplaceAllStringFunc(file.path, func(digits string) string { return fmt.Sprintf("%020s", digits) })
	}
	slices.SortStableFunc(files, func(a, b datasetFile) int { return strings.Compare(sortKeys[a.path], sortKeys[b.path]) })
	return files, err
}

// selectPartitionFields removes the fields that the import ignores, and sets isLiteral of the others.
func selectPartitionFields(files []datasetFile, options *ImportOptions) error {
	hasText := map[string]bool{}
	for index := range files {
		files[index].fields = slices.DeleteFunc(files[index].fields, func(field partitionField) bool {
			return options.OtherFields == IgnoreOtherFields && !slices.Contains(options.Fields[:], field.name)
		})
		for _, field := range files[index].fields {
			isLiteral := json.Valid([]byte(field.value)) && strings.ContainsAny(field.value[:1], "-0123456789tf")
			if !isLiteral && field.value != nullLiteral && !nonFiniteValue.MatchString(field.value) {
				hasText[field.name] = true
			}
		}
	}
	for _, file := range files {
		for index, field := range file.fields {
			isAmbiguous := !hasText[field.name] || field.value == nullLiteral
			if isAmbiguous && options.PartitionValues == "" {
				return fmt.Errorf("the directory name %s=%s does not say whether its value is a string; set --partition-values to string or literal", field.name, field.value)
			}
			if !isAmbiguous || options.PartitionValues != LiteralPartitionValues {
				continue
			}
			file.fields[index].isLiteral = true
			if field.value == nullLiteral || strings.EqualFold(field.value, "nan") {
				file.fields[index].value = "null"
			} else if nonFiniteValue.MatchString(field.value) {
				return fmt.Errorf("the directory name %s=%s: expected a finite number", field.name, field.value)
			}
		}
	}
	return nil
}

// appendPartitionFields adds fields to the JSON object at the end of line.
func appendPartitionFields(line []byte, isEmptyObject bool, fields []partitionField) []byte {
	for _, field := range fields {
		if line = line[:len(line)-1]; !isEmptyObject {
			line = append(line, ',')
		}
		if line = append(jsoncodec.AppendString(line, []byte(field.name)), ':'); field.isLiteral {
			line = append(line, field.value...)
		} else {
			line = jsoncodec.AppendString(line, []byte(field.value))
		}
		line, isEmptyObject = append(line, '}'), false
	}
	return line
}

func (r *datasetReader) openFile() (err error) {
	if r.file, err = r.directory.Open(r.files[0].path); err != nil {
		return err
	}
	info, err := r.file.Stat()
	if err == nil {
		r.current, err = openParquetPartition(r.file.(io.ReaderAt), info.Size(), r.options, r.files[0].fields)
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

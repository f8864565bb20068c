package transfer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"path/filepath"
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
	// directoryNames are the components of its path that are not KEY=VALUE.
	directoryNames []string
}

var digitRun = regexp.MustCompile(`\d+`)

// documentationFile matches the files that accompany a data set, and markerFile those that its writer or a file manager adds.
var (
	documentationFile = regexp.MustCompile(`(?i)^(readme|licen[cs]e|notice|citation|dataset_(infos?|dict)\.json|state\.json)(\.\w+)?$|\.(md|rst|txt|pdf|html|png|jpe?g|svg|py|ipynb|ya?ml)$`)
	markerFile        = regexp.MustCompile(`^(_SUCCESS|_(common_)?metadata|_(started|committed)_\w+|\.git\w*|\.DS_Store|\..*\.crc)$`)
)

func listDatasetFiles(directory fs.FS, options *ImportOptions) (files []datasetFile, _ error) {
	err := fs.WalkDir(directory, ".", func(filePath string, entry fs.DirEntry, err error) error {
		if err != nil || filePath == "." {
			return err
		}
		// The key of a partition may start with an underscore.
		isHidden := entry.Name()[0] == '.' || entry.Name()[0] == '_' && (!entry.IsDir() || !strings.Contains(entry.Name(), "="))
		switch {
		case entry.Name() == "_delta_log" || entry.Name() == ".hoodie":
			return fmt.Errorf("%s: the files of a Delta Lake or Hudi table include deleted rows; export the table first", filePath)
		case isHidden || !entry.IsDir() && documentationFile.MatchString(entry.Name()):
			if !markerFile.MatchString(entry.Name()) {
				options.reportNotice("Skipped %q, which is hidden or is not a data file.", filePath)
			}
			if entry.IsDir() {
				return fs.SkipDir
			}
			return nil
		case entry.IsDir():
			return nil
		}
		file := datasetFile{path: filePath}
		for component := range strings.SplitSeq(path.Dir(filePath), "/") {
			if escapedName, escapedValue, isPartition := strings.Cut(component, "="); !isPartition && component != "." {
				file.directoryNames = append(file.directoryNames, component)
			} else if isPartition && escapedValue != nullPartitionValue {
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

// addDirectoryFields gives the names of subdirectories the keys options.DirectoryFields. Without those, the names must not
// distinguish files, because they may be the only place that has a record's user.
func addDirectoryFields(files []datasetFile, options *ImportOptions) error {
	for index, file := range files {
		switch names := file.directoryNames; {
		case len(options.DirectoryFields) > 0 && len(names) != len(options.DirectoryFields):
			return fmt.Errorf("%s: has the directory names %q, expected one for each of --directory-fields=%q", file.path, names, options.DirectoryFields)
		case len(options.DirectoryFields) > 0:
			for level, name := range names {
				// pyarrow decodes such a name as it does a value of Hive.
				if unescaped, err := url.PathUnescape(name); err == nil {
					name = unescaped
				}
				files[index].fields = append(files[index].fields, partitionField{name: options.DirectoryFields[level], value: name})
			}
		case options.OtherFields == IgnoreOtherFields:
		case !slices.Equal(names, files[0].directoryNames):
			return fmt.Errorf("the directories %q and %q may be the values of a partition key; set --directory-fields to a key for each level, "+
				"such as user, and list it in --ignore-fields too if it is not needed", path.Dir(files[0].path), path.Dir(file.path))
		case index == len(files)-1 && len(names) > 0:
			options.reportNotice("The directory name %q is not imported. If it is the value of a partition key, set --directory-fields.", path.Join(names...))
		}
	}
	return nil
}

// ReportEnclosingPartitions names each KEY=VALUE in the path of a source whose key is not one of its fields.
func (s *Source) ReportEnclosingPartitions(sourcePath string, options *ImportOptions) {
	for component := range strings.SplitSeq(filepath.ToSlash(sourcePath), "/") {
		if name, _, isPartition := strings.Cut(component, "="); isPartition && !slices.Contains(s.fieldNames, name) && !options.ignoresField(name) {
			options.reportNotice("The path has %q, which is not imported. If it is a partition, import the directory above it.", component)
		}
	}
}

// selectPartitionFields removes the fields that the import ignores, and sets isLiteral of the others.
func selectPartitionFields(files []datasetFile, options *ImportOptions) error {
	hasText := map[string]bool{}
	for index := range files {
		files[index].fields = slices.DeleteFunc(files[index].fields, func(field partitionField) bool { return options.ignoresField(field.name) })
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

// Package layers checks that imports between the packages below internal point down.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"testing"
)

const (
	sourceDirectory = "../../internal"
	importPrefix    = "github.com/nerola/logvec/internal/"
)

// layers lists the directories below internal from the bottom up, as docs/internals/architecture.md does from the top down.
var layers = []string{
	"platform", "model", "storage", "engine", "statemachine", "placement", "log",
	"state", "backup", "compactor", "query", "gateway", "node", "tools",
}

// findLayer returns an index in layers, or -1.
func findLayer(packagePath string) int {
	directory, _, _ := strings.Cut(packagePath, "/")
	return slices.Index(layers, directory)
}

func TestImportsPointDown(t *testing.T) {
	importCount := 0
	err := fs.WalkDir(os.DirFS(sourceDirectory), ".", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path.Join(sourceDirectory, filePath), nil, parser.ImportsOnly)
		if err != nil {
			return err
		}
		layer := findLayer(path.Dir(filePath))
		if layer < 0 {
			t.Errorf("%s is in no layer", filePath)
			return nil
		}
		for _, specification := range file.Imports {
			if imported, isInternal := strings.CutPrefix(strings.Trim(specification.Path.Value, `"`), importPrefix); isInternal {
				if importCount++; findLayer(imported) > layer {
					t.Errorf("%s, in layer=%s, imports %s from a higher layer", filePath, layers[layer], imported)
				}
			}
		}
		return nil
	})
	if err != nil || importCount == 0 {
		t.Fatalf("import_count=%d err=%v", importCount, err)
	}
}

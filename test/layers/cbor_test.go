package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

// The encoder omits all fields that share a key, and returns no error.
func TestCBORKeysAreUniqueInEachStruct(t *testing.T) {
	positions := token.NewFileSet()
	for path, listed := range listPackages(t) {
		if !strings.HasPrefix(path, importPrefix) {
			continue
		}
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(positions, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			for node := range ast.Preorder(file) {
				if structType, isStruct := node.(*ast.StructType); isStruct {
					requireUniqueKeys(t, positions, structType)
				}
			}
		}
	}
}

func requireUniqueKeys(t *testing.T, positions *token.FileSet, structType *ast.StructType) {
	isUsed := map[string]bool{}
	for _, field := range structType.Fields.List {
		if field.Tag == nil {
			continue
		}
		key, _, _ := strings.Cut(reflect.StructTag(strings.Trim(field.Tag.Value, "`")).Get("cbor"), ",")
		if isUsed[key] && key != "" && key != "-" {
			t.Errorf("%s: an earlier field has the CBOR key %q", positions.Position(field.Pos()), key)
		}
		isUsed[key] = true
	}
}

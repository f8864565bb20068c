package layers

import (
	"bytes"
	"encoding/json"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// applyRoot is the node of a referenceGraph that refers to every Apply method and registered command.
const applyRoot = "Apply"

var (
	clockFunctions      = []string{"time.Now", "time.Since", "time.Until"}
	registrationPattern = regexp.MustCompile(`(^|\.)[aA]dd\w*Command$`)
)

// referenceGraph maps a function's full name to the functions that it names. It omits calls through interfaces and fields.
type referenceGraph map[string][]string

type listedPackage struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func TestApplyReadsNoClock(t *testing.T) {
	graph := buildReferenceGraph(t)
	paths := map[string]string{applyRoot: applyRoot}
	for queue := []string{applyRoot}; len(queue) > 0; queue = queue[1:] {
		for _, callee := range graph[queue[0]] {
			if slices.Contains(clockFunctions, callee) {
				t.Errorf("%s calls %s; use Command.Time", strings.ReplaceAll(paths[queue[0]], importPrefix, ""), callee)
			} else if paths[callee] == "" {
				paths[callee], queue = paths[queue[0]]+" -> "+callee, append(queue, callee)
			}
		}
	}
	if expected := "(*" + importPrefix + "backup.registry).findEntry"; paths[expected] == "" {
		t.Errorf("the %d functions reached from Apply lack %s", len(paths), expected)
	}
}

func listPackages(t *testing.T) map[string]listedPackage {
	output, err := exec.CommandContext(t.Context(),
		"go", "list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", importPrefix+"node").Output()
	packages := map[string]listedPackage{}
	for decoder := json.NewDecoder(bytes.NewReader(output)); err == nil && decoder.More(); {
		var listed listedPackage
		err = decoder.Decode(&listed)
		packages[listed.ImportPath] = listed
	}
	if err != nil {
		t.Fatal(err)
	}
	return packages
}

func buildReferenceGraph(t *testing.T) referenceGraph {
	graph, packages, positions := referenceGraph{}, listPackages(t), token.NewFileSet()
	openExport := func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) }
	checker := types.Config{Importer: importer.ForCompiler(positions, "gc", openExport)}
	for path, listed := range packages {
		if !strings.HasPrefix(path, importPrefix) {
			continue
		}
		var files []*ast.File
		for _, name := range listed.GoFiles {
			file, err := parser.ParseFile(positions, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			files = append(files, file)
		}
		info := &types.Info{Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
		if _, err := checker.Check(path, positions, files, info); err != nil {
			t.Fatal(err)
		}
		for _, file := range files {
			for _, declaration := range file.Decls {
				if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
					graph.addFunction(function, info)
				}
			}
		}
	}
	return graph
}

func (g referenceGraph) addFunction(declaration *ast.FuncDecl, info *types.Info) {
	function := info.Defs[declaration.Name].(*types.Func)
	g.addReferences(function.FullName(), declaration, info)
	if function.Name() == "Apply" && strings.Contains(function.Signature().String(), "statemachine.Command") {
		g[applyRoot] = append(g[applyRoot], function.FullName())
	}
	for node := range ast.Preorder(declaration) {
		if call, isCall := node.(*ast.CallExpr); isCall && registrationPattern.MatchString(types.ExprString(call.Fun)) {
			g.addReferences(applyRoot, call, info)
		}
	}
}

func (g referenceGraph) addReferences(caller string, root ast.Node, info *types.Info) {
	for node := range ast.Preorder(root) {
		identifier, _ := node.(*ast.Ident)
		if callee, isFunction := info.Uses[identifier].(*types.Func); isFunction {
			g[caller] = append(g[caller], callee.Origin().FullName())
		}
	}
}

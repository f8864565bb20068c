package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// earlierVersions names the constants of package version between Base and Floor.
var earlierVersions = strings.Fields(`JoinCheck Histories IdempotencyKeys RecycleBin SegmentSections QuotaUpdates GroupedCounts QueryPlans
	Search ConditionalWrites SlotMoves PagedIndexes WriteOrder Expiry TextSections QuotaCopies ChangeFeed CoveringIndexes KeyRestrictions
	Usage PartialStandbys CreationFences StateValidation RecoveryEvidence`)

// No shard serves below version.Floor, so such a check elsewhere would be a state that cannot occur.
func TestOnlyReplayRulesAndRegistrationsNameAnEarlierVersion(t *testing.T) {
	positions, allowedFiles := token.NewFileSet(), []string{"replay.go", "earlierformats.go"}
	for path, listed := range listPackages(t) {
		for _, name := range listed.GoFiles {
			if !strings.HasPrefix(path, importPrefix) || slices.Contains(allowedFiles, name) {
				continue
			}
			file, err := parser.ParseFile(positions, filepath.Join(listed.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				t.Fatal(err)
			}
			ast.Inspect(file, func(node ast.Node) bool {
				if selector, isSelector := node.(*ast.SelectorExpr); isSelector && isEarlierVersion(selector) {
					t.Errorf("%s: version.%s is always active", positions.Position(node.Pos()), selector.Sel.Name)
				}
				return !isRegistration(node)
			})
		}
	}
}

func isEarlierVersion(selector *ast.SelectorExpr) bool {
	qualifier, isIdentifier := selector.X.(*ast.Ident)
	return isIdentifier && qualifier.Name == "version" && slices.Contains(earlierVersions, selector.Sel.Name)
}

// isRegistration reports whether node is a call that states the version of a command or a key type.
func isRegistration(node ast.Node) bool {
	call, isCall := node.(*ast.CallExpr)
	if !isCall {
		return false
	}
	function, isSelector := call.Fun.(*ast.SelectorExpr)
	return isSelector && slices.Contains([]string{"AddCommand", "AddKeyType", "AddLoader", "addEntryCommand"}, function.Sel.Name)
}

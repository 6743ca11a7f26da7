package layers

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"slices"
	"strings"
	"testing"
)

// anyOrder names the functions whose results do not depend on the order in which they go through a map.
var anyOrder = []string{"catalog.publish", "catalog.Operations", "files.Run", "compaction.addFreed"}

// Each replica would go through a map in another order, and could then write other rows.
func TestTheStateMachineGoesThroughNoMapUnsorted(t *testing.T) {
	t.Chdir("../..")
	code := loadProgram("./internal/catalog/...")
	var excused []string
	for _, pkg := range code.packages {
		path := pkg.path
		if !strings.HasPrefix(path, "granary/internal/catalog") || strings.HasPrefix(path, "granary/internal/catalog/remote") || strings.HasSuffix(path, "test") {
			continue
		}
		for _, file := range pkg.files {
			for _, declared := range file.Decls {
				f, isFunc := declared.(*ast.FuncDecl)
				for _, at := range unsortedWalks(declared, pkg.info) {
					if isFunc && slices.Contains(anyOrder, fmt.Sprint(pkg.name, ".", f.Name)) {
						excused = append(excused, f.Name.Name)
					} else {
						t.Errorf("%s goes through a map in random order", code.positions.Position(at))
					}
				}
			}
		}
	}
	if len(excused) != len(anyOrder) {
		t.Errorf("anyOrder should excuse one loop for each name, and excuses those in %v", excused)
	}
}

// unsortedWalks finds each range over a map, and each iterator of a map that does not go straight to slices.Sorted.
func unsortedWalks(root ast.Node, info *types.Info) (found []token.Pos) {
	ast.Inspect(root, func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.RangeStmt:
			if _, isMap := info.TypeOf(n.X).Underlying().(*types.Map); isMap {
				found = append(found, n.Pos())
			}
		case *ast.CallExpr:
			switch types.ExprString(n.Fun) {
			case "slices.Sorted", "slices.SortedFunc":
				return false
			case "maps.Keys", "maps.Values", "maps.All":
				found = append(found, n.Pos())
			}
		}
		return true
	})
	return found
}

package layers

import (
	"fmt"
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// anyOrder names the functions whose results do not depend on the order in which they go through a map.
var anyOrder = []string{"catalog.publish", "catalog.Operations", "files.Run", "compaction.addFreed", "retention.lastOfWeights"}

// Each replica would go through a map in another order, and could then write other rows.
func TestTheStateMachineGoesThroughNoMapUnsorted(t *testing.T) {
	t.Chdir("../..")
	exports := map[string]string{}
	for line := range strings.Lines(string(must.Get(exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", "./internal/catalog/...").Output()))) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[path] = file
	}
	positions := token.NewFileSet()
	checker := types.Config{Importer: importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	var excused []string
	for path := range exports {
		if !strings.HasPrefix(path, "granary/internal/catalog") || strings.HasPrefix(path, "granary/internal/catalog/remote") || strings.HasSuffix(path, "test") {
			continue
		}
		pkg := must.Get(build.ImportDir(strings.TrimPrefix(path, "granary/"), 0))
		var files []*ast.File
		for _, name := range pkg.GoFiles {
			files = append(files, must.Get(parser.ParseFile(positions, filepath.Join(pkg.Dir, name), nil, 0)))
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}}
		must.Get(checker.Check(path, positions, files, info))
		for _, file := range files {
			for _, declared := range file.Decls {
				f, isFunc := declared.(*ast.FuncDecl)
				for _, at := range unsortedWalks(declared, info) {
					if isFunc && slices.Contains(anyOrder, fmt.Sprint(pkg.Name, ".", f.Name)) {
						excused = append(excused, f.Name.Name)
					} else {
						t.Errorf("%s goes through a map in random order", positions.Position(at))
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

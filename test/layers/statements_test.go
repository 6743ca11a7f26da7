package layers

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"granary/internal/must"
)

// inspect calls visit with each node of each Go file under the roots.
func inspect(t *testing.T, roots []string, visit func(node ast.Node, at token.Position)) {
	t.Chdir("../..")
	positions := token.NewFileSet()
	for _, root := range roots {
		must.Do(filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, ".go") {
				for node := range ast.Preorder(must.Get(parser.ParseFile(positions, path, nil, 0))) {
					visit(node, positions.Position(node.Pos()))
				}
			}
			return err
		}))
	}
}

func TestAnIfHeaderSetsOnlyWhatItTests(t *testing.T) {
	inspect(t, []string{"bench", "cmd", "demo", "deploy", "internal", "test"}, func(node ast.Node, at token.Position) {
		if s, ok := node.(*ast.IfStmt); ok && s.Init != nil && !setsWhatIsTested(s) {
			t.Errorf("%s: give the statement before the condition a line of its own", at)
		}
	})
}

func setsWhatIsTested(s *ast.IfStmt) bool {
	assignment, ok := s.Init.(*ast.AssignStmt)
	if !ok || assignment.Tok != token.DEFINE && assignment.Tok != token.ASSIGN {
		return false
	}
	for node := range ast.Preorder(s.Cond) {
		name, ok := node.(*ast.Ident)
		if ok && slices.ContainsFunc(assignment.Lhs, func(set ast.Expr) bool { return types.ExprString(set) == name.Name }) {
			return true
		}
	}
	return false
}

// A check that names its behaviour can be found, and deleted once the floor has passed it.
func TestVersionsAreCheckedByTheNameOfABehaviour(t *testing.T) {
	numbered := regexp.MustCompile(`^(catalog\.)?V([2-9]|\d\d)$`)
	isNumbered := func(e ast.Expr) bool { return numbered.MatchString(types.ExprString(e)) }
	inspect(t, []string{"cmd", "internal"}, func(node ast.Node, at token.Position) {
		var checked []ast.Expr
		switch n := node.(type) {
		case *ast.BinaryExpr:
			checked = []ast.Expr{n.X, n.Y}
		case *ast.CallExpr:
			if name := types.ExprString(n.Fun); strings.HasSuffix(name, ".Has") || strings.HasSuffix(name, ".Allows") {
				checked = n.Args
			}
		}
		if !strings.HasSuffix(at.Filename, "test.go") && slices.ContainsFunc(checked, isNumbered) {
			t.Errorf("%s: ask for a behaviour from catalog/behaviours.go", at)
		}
	})
}

package layers

import (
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
	"strings"

	"granary/internal/must"
)

// program is some of the project's packages, with their types checked.
type program struct {
	positions *token.FileSet
	packages  []checkedPackage
}

type checkedPackage struct {
	path, name string
	files      []*ast.File
	info       *types.Info
}

// loadProgram loads the packages that match a pattern, and those of the project that they import.
func loadProgram(pattern string) program {
	exports := map[string]string{}
	for line := range strings.Lines(string(must.Get(exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", pattern).Output()))) {
		path, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		exports[path] = file
	}
	p := program{positions: token.NewFileSet()}
	checker := types.Config{Importer: importer.ForCompiler(p.positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })}
	for path := range exports {
		dir, ours := strings.CutPrefix(path, "granary/")
		if !ours {
			continue
		}
		pkg := must.Get(build.ImportDir(dir, 0))
		var files []*ast.File
		for _, name := range pkg.GoFiles {
			files = append(files, must.Get(parser.ParseFile(p.positions, filepath.Join(dir, name), nil, 0)))
		}
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}}
		must.Get(checker.Check(path, p.positions, files, info))
		p.packages = append(p.packages, checkedPackage{path, pkg.Name, files, info})
	}
	return p
}

// declaration is a function, method, type, constant or variable of a package.
type declaration struct {
	path, name string // see nameOf
	node       ast.Node
	info       *types.Info
}

func (p program) declarations() (all []declaration) {
	for _, pkg := range p.packages {
		for _, file := range pkg.files {
			ast.Inspect(file, func(node ast.Node) bool {
				var names []*ast.Ident
				switch n := node.(type) {
				case *ast.FuncDecl:
					names = append(names, n.Name)
				case *ast.TypeSpec:
					names = append(names, n.Name)
				case *ast.ValueSpec:
					names = n.Names
				}
				for _, name := range names {
					all = append(all, declaration{pkg.path, nameOf(pkg.info.Defs[name]), node, pkg.info})
				}
				return names == nil
			})
		}
	}
	return all
}

// nameOf returns a name such as "catalog.Refuse" or "catalog.View.Reply".
func nameOf(o types.Object) string {
	if named, ok := receiverOf(o).(*types.Named); ok {
		return nameOf(named.Obj()) + "." + o.Name()
	}
	return o.Pkg().Name() + "." + o.Name()
}

// receiverOf returns the type that has the method, or nil if o is no method.
func receiverOf(o types.Object) types.Type {
	f, ok := o.(*types.Func)
	if !ok || f.Signature().Recv() == nil {
		return nil
	}
	if pointer, ok := f.Signature().Recv().Type().(*types.Pointer); ok {
		return pointer.Elem()
	}
	return f.Signature().Recv().Type()
}

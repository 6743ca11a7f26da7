package layers

import (
	"go/ast"
	"go/types"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// steadyPackages give results that a specification fixes, so that no release of Go or of a library can change them.
// Each has a pattern for those of its functions that are not steady.
var steadyPackages = map[string]string{
	"strings": byUnicode, "bytes": byUnicode,
	"strconv": `Quote(Rune)?(ToGraphic)?$|^Is|^CanBackquote`,
	"slices":  `^Sort(ed)?Func$`, "sort": `^(Slice|Sort)$`,
	"time": `^(Now|Since|Until|Local|LoadLocation)$`,

	"cmp": "", "context": "", "errors": "", "fmt": "", "hash": "", "io": "", "iter": "", "maps": "", "math/bits": "", "path": "",
	"reflect": "", "regexp": "", "sync": "", "sync/atomic": "", "unicode/utf8": "",
	"crypto/sha1": "", "crypto/sha256": "", "crypto/hmac": "", "crypto/subtle": "", "hash/crc32": "",
	"encoding/base32": "", "encoding/base64": "", "encoding/binary": "", "encoding/hex": "",
	"github.com/cespare/xxhash/v2": "", "lukechampine.com/blake3/guts": "",
	"github.com/fxamacker/cbor/v2":     "",                                           // in its deterministic mode
	"github.com/cockroachdb/pebble/v2": "", "github.com/hashicorp/golang-lru/v2": "", // they give back what they were given
}

const byUnicode = `^(To(Lower|Upper|Title)|Title|EqualFold|TrimSpace|Fields(Seq)?$)`

// unsteadyText finds the verbs of package fmt, and the parts of a regular expression, that go by Unicode's tables.
var unsteadyText = regexp.MustCompile(`%[-# .\d\[\]]*q|%#[vU]|\\[pP][{A-Z]|\(\?[msU]*i`)

// outsideCommands names what a package of the state machine offers to others, and must not use itself.
var outsideCommands = []string{"storage.CanonicalDomain"}

// excusedUses says why each of these uses cannot make replicas differ.
var excusedUses = map[string]string{
	"storage.auditNodes uses url.Parse":                                    onlyBefore6,
	"storage.auditNodes uses the error of url.Parse":                       onlyBefore6,
	"storage.skipPastBackups uses slices.SortedFunc":                       onlyBefore6,
	"catalog.Tx.Prefetch uses slices.SortFunc":                             "it only orders reads",
	"catalog.Request.decode uses %q":                                       notAdmitted,
	"catalog.Request.decode uses the error of cbor.DecMode.Unmarshal":      notAdmitted,
	"catalog.newDecMode uses the error of cbor.DecOptions.DecMode":         "it panics",
	"catalog.get uses the error of io.Closer.Close":                        "it panics",
	"catalog.Marshal uses the error of cbor.EncMode.Marshal":               "it panics",
	"catalog.Unmarshal uses the error of cbor.DecMode.Unmarshal":           onlyDamage,
	"catalog.UnmarshalFirst uses the error of cbor.DecMode.UnmarshalFirst": onlyDamage,
	"fnmatch.Any uses the error of regexp.Compile":                         wordsUnused,
	"policies.matches uses the error of path.Match":                        wordsUnused,
	"revisions.tagInAct uses the error of hex.Decode":                      wordsUnused,
}

const (
	onlyBefore6 = "earlier versions must do what their releases did"
	notAdmitted = "the leader keeps such a request out of the log"
	onlyDamage  = "only a damaged row fails to decode"
	wordsUnused = "it is only compared with nil"
)

// Control nodes that were built with two versions of Go, or of a library, must store the same bytes, even in a refusal.
func TestTheStateMachineDependsOnNoToolchain(t *testing.T) {
	t.Chdir("../..")
	code := loadProgram("./internal/catalog/complete")
	unused := maps.Clone(excusedUses)
	for _, d := range reachable(code.declarations()) {
		if slices.Contains(outsideCommands, d.name) {
			t.Errorf("the state machine uses %s", d.name)
		}
		for node, what := range unsteadyUses(d.node, d.info) {
			use := d.name + " uses " + what
			delete(unused, use)
			if excusedUses[use] == "" {
				t.Errorf("%s: %s, which may differ between builds. Use package frozen, a stable sort, or words of our own", code.positions.Position(node.Pos()), use)
			}
		}
	}
	for use := range unused {
		t.Errorf("excusedUses no longer needs %q", use)
	}
}

// reachable returns the catalog's declarations, and all that they refer to. A type brings along the methods that can be called
// through an interface.
func reachable(all []declaration) (found []declaration) {
	used := map[string]bool{}
	dynamic := map[string]bool{"String": true, "Error": true, "Format": true}
	for grown := true; grown; {
		grown = false
		all = slices.DeleteFunc(all, func(d declaration) bool {
			isRoot := strings.HasPrefix(d.path, "granary/internal/catalog") && !slices.Contains(outsideCommands, d.name)
			dot := strings.LastIndex(d.name, ".")
			receiver, method := d.name[:dot], d.name[dot+1:]
			isDynamic := used[receiver] && (dynamic[method] || strings.Contains(method, "arshal"))
			if !isRoot && !used[d.name] && !isDynamic {
				return false
			}
			for node := range ast.Preorder(d.node) {
				if object := objectOf(node, d.info); object != nil {
					used[nameOf(object)] = true
					if recv := receiverOf(object); recv != nil && types.IsInterface(recv) {
						dynamic[object.Name()] = true
					}
				}
			}
			found, grown = append(found, d), true
			return true
		})
	}
	return found
}

// objectOf returns the method, or the member of a package, that an identifier refers to.
func objectOf(node ast.Node, info *types.Info) types.Object {
	name, _ := node.(*ast.Ident)
	if o := info.Uses[name]; o != nil && o.Pkg() != nil && (o.Parent() == o.Pkg().Scope() || receiverOf(o) != nil) {
		return o
	}
	return nil
}

func isLibrary(o types.Object) bool {
	return o != nil && !strings.HasPrefix(o.Pkg().Path(), "granary/")
}

func isSteady(o types.Object) bool {
	switch o.(type) {
	case *types.Const, *types.TypeName:
		return true
	}
	except, listed := steadyPackages[o.Pkg().Path()]
	return listed && (except == "" || receiverOf(o) != nil || !regexp.MustCompile(except).MatchString(o.Name()))
}

// unsteadyUses describes each place where a build's tables or words can get into a result.
func unsteadyUses(root ast.Node, info *types.Info) map[ast.Node]string {
	found, harmless := map[ast.Node]string{}, map[ast.Node]bool{}
	for node := range ast.Preorder(root) {
		switch n := node.(type) {
		case *ast.Ident:
			if o := objectOf(n, info); isLibrary(o) && !isSteady(o) && !harmless[n] {
				found[n] = nameOf(o)
			}
		case *ast.BasicLit:
			text, _ := strconv.Unquote(n.Value)
			for _, part := range unsteadyText.FindAllString(text, -1) {
				if !harmless[n] || strings.Contains(part, "#") {
					found[n] = part
				}
			}
		case *ast.AssignStmt:
			harmless[n.Rhs[0]] = types.ExprString(n.Lhs[len(n.Lhs)-1]) == "_"
		case *ast.ValueSpec:
			for _, value := range n.Values {
				harmless[value] = n.Names[len(n.Names)-1].Name == "_"
			}
		case *ast.ExprStmt:
			harmless[n.X] = true
		case *ast.CallExpr:
			markHarmless(n, info, harmless)
			if called, ok := n.Fun.(*ast.SelectorExpr); ok && !harmless[n] && wordsAnError(objectOf(called.Sel, info)) {
				found[n] = "the error of " + nameOf(info.Uses[called.Sel])
			}
		}
	}
	return found
}

// markHarmless marks the parts of a call that cannot bring a build's tables or words into a result.
func markHarmless(call *ast.CallExpr, info *types.Info, harmless map[ast.Node]bool) {
	switch types.ExprString(call.Fun) {
	case "must.Do", "must.Get":
		harmless[call.Args[0]] = true
	case "strings.Fields", "strings.FieldsSeq":
		harmless[call.Fun.(*ast.SelectorExpr).Sel] = info.Types[call.Args[0]].Value != nil
	case "Refuse", "catalog.Refuse", "frozen.Sprintf":
		for _, arg := range call.Args {
			for part := range ast.Preorder(arg) {
				harmless[part] = info.Types[arg].Value != nil
			}
		}
	}
}

// wordsAnError reports whether o is a function that returns an error in a library's words. Pebble's errors stop the replica.
func wordsAnError(o types.Object) bool {
	f, ok := o.(*types.Func)
	if !ok || !isLibrary(f) || f.Pkg().Path() == "errors" || f.Pkg().Name() == "pebble" || f.FullName() == "fmt.Errorf" {
		return false
	}
	results := f.Signature().Results()
	return results.Len() > 0 && results.At(results.Len()-1).Type().String() == "error"
}

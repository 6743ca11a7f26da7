package catalog_test

import (
	"bytes"
	"crypto/sha256"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// arguments makes values from a fuzzer's bytes. Most are ids and names that the catalog has, so that requests get past their first check.
type arguments struct {
	*bytes.Reader
	known  map[reflect.Type][]any
	now    time.Time
	lastID int64
}

func (a arguments) below(n int) int {
	b, _ := a.ReadByte() // zero at the end
	return int(b) % n
}

func (a arguments) fill(v reflect.Value) {
	switch known := a.known[v.Type()]; {
	case !v.CanSet():
	case known != nil:
		v.Set(reflect.ValueOf(known[a.below(len(known))]))
	case v.Type() == reflect.TypeFor[time.Time]():
		v.Set(reflect.ValueOf(a.now.Add(time.Duration(a.below(256)-128) * 24 * time.Hour)))
	case v.CanInt() || v.CanUint():
		numbers := []int64{0, 1, 1, 2, 3, int64(a.below(32)), a.lastID - 16 + int64(a.below(20)), 255, -1, 1 << 31, math.MaxInt64, math.MinInt64}
		v.Set(reflect.ValueOf(numbers[a.below(len(numbers))]).Convert(v.Type()))
	case v.Kind() == reflect.Bool:
		v.SetBool(a.below(2) == 1)
	case v.Kind() == reflect.String:
		names := a.known[reflect.TypeFor[string]()]
		v.SetString(names[a.below(len(names))].(string))
	case v.Kind() == reflect.Array:
		a.fill(v.Index(0))
	case v.Kind() == reflect.Slice:
		n := a.below(4)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			a.fill(v.Index(i))
		}
	case v.Kind() == reflect.Pointer && a.below(2) == 1:
		v.Set(reflect.New(v.Type().Elem()))
		a.fill(v.Elem())
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			a.fill(v.Field(i))
		}
	}
}

// populate makes a little of everything, and returns its ids and names by their types.
func populate(r *catalogtest.Rig) map[reflect.Type][]any {
	repo, other, ann := r.NewRepo("admin/model"), r.NewRepo("admin/gone"), r.NewUser("ann")
	org := catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "org", Kind: accounts.Organisation}).ID
	large, small := r.Put(repo, "a/w", trees.Large, "weights"), r.Put(repo, "a/b", trees.Inline, "text")
	first := r.Commit(repo, large, small)
	catalogtest.Do(r, branching.SetBranch{User: r.Admin, Repo: repo, Name: "a", From: "main"})
	catalogtest.Do(r, committing.MakeCommit{User: r.Admin, Repo: repo, Rev: "main", NewPull: true, Summary: "pull", Changes: []trees.Change{{Path: "a/b"}}})
	second := r.Commit(repo, r.Put(repo, "b", trees.Stored, "stored"))
	r.Commit(other, r.Put(other, "a", trees.Large, "weights"))
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: other})
	catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "b", From: first.String()})
	catalogtest.Do(r, branching.DeleteRef{User: r.Admin, Repo: repo, Name: "b"})
	var nodes []storage.Node
	var receipts []storage.Receipt
	for i, name := range []string{"stager-0", "stager-1", "stager-2"} {
		nodes = append(nodes, storage.Node{Name: name, Role: storage.Stager, URL: "http://" + name, BootID: 1})
		receipts = append(receipts, storage.Receipt{Node: catalog.NodeID(i + 1), BootID: 1, Index: storage.CopyIndex})
	}
	catalogtest.Do(r, storage.AddNodes{Nodes: append(nodes, storage.Node{Name: "host-0", Role: storage.Host, URL: "http://host-0", BootID: 1})})
	ref := bundle.Ref{Gen: catalogtest.Do(r, storage.OpenUpload{Hash: [32]byte{1}}).Gen, Hash: [32]byte{1}, BodyLen: 100, TableLen: uint32(bundle.TableLen(4))}
	catalogtest.Do(r, storage.RecordUpload{Ref: ref, Receipts: receipts})
	head := catalogtest.Ask(r, revisions.Resolve{Repo: repo, Rev: "main"})

	values := []any{r.Admin, r.Admin, r.Admin, ann, org, catalog.UserID(0), ann.WithScope(1), repo, repo, repo, other, catalog.RepoID(0), catalog.RepoID(r.View().Meta().LastID + 1),
		large.SHA256, catalog.SHA256(sha256.Sum256([]byte("stored"))), catalog.SHA256(sha256.Sum256(small.Content)), catalog.SHA256{},
		repos.Model, repos.Dataset, repos.RepoType(""), storage.Host, storage.Stager, storage.Gateway, first, second, large.Oid, head.Root, trees.PageID{},
		ref, bundle.Ref{}, ref.Hash, xet.Hash{2}, accounts.HashToken("admin"), accounts.HashToken("new"), []byte(nil), []byte("* -filter"), []byte("{}"),
		"main", "", first.String(), strings.Repeat("a", 300), "\xff\x00"}
	for name := range strings.FieldsSeq(`a a a/ a/b a/w b b/c .gitattributes README.md refs/pr/1 refs/heads/a refs/tags/a * [ admin ann org
		admin/model admin/gone org/model ann/a stager-0 host-0 open closed merged read write`) {
		values = append(values, name)
	}
	known := map[reflect.Type][]any{}
	for _, v := range values {
		known[reflect.TypeOf(v)] = append(known[reflect.TypeOf(v)], v)
	}
	return known
}

// checkRefs requires that every ref leads to a tree whose regular files are there.
func checkRefs(t *testing.T, v *catalog.View) {
	for _, repo := range must.Get(repos.ListRepos{}.Run(v)) {
		for _, ref := range must.Get(revisions.ListRefs{Repo: repo.ID}.Run(v)) {
			root := must.Get(revisions.Resolve{Repo: repo.ID, Rev: ref.Commit.String()}.Run(v)).Root
			for _, e := range must.Get(browsing.ListTree{Repo: repo.ID, Root: root, Recursive: true, Limit: 100}.Run(v)).Entries {
				var err error
				switch e.Kind {
				case trees.Inline:
					_, err = browsing.GetBlob{Repo: repo.ID, SHA256: e.SHA256}.Run(v)
				case trees.Stored:
					_, err = files.GetFile{Repo: repo.ID, SHA256: e.SHA256}.Run(v)
				}
				if err != nil || trees.CheckPath(e.Name) != nil {
					t.Fatalf("%s of %s has %+v: %v", ref.Name, repo.Name, e, err)
				}
			}
		}
	}
}

// A command that panics stops every replica, and one that depends on more than the state parts them.
func FuzzOperations(f *testing.F) {
	r := catalogtest.New(f)
	known, types, commands := populate(r), catalog.Operations(), catalog.Commands()
	delete(types, "RaiseVersion") // a replica is meant to stop at a version that it does not know
	names, lastID := slices.Sorted(maps.Keys(types)), int64(r.View().Meta().LastID)
	for i := range names {
		for _, rest := range []byte{0, 1} {
			f.Add(append([]byte{byte(i)}, bytes.Repeat([]byte{rest}, 8)...))
		}
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		a, plain, twin := arguments{bytes.NewReader(script), known, r.Now, lastID}, r.DB.NewIndexedBatch(), catalogtest.NewTwin(r.DB)
		defer plain.Close()
		defer twin.Batch.Close()
		for step := byte(1); a.Len() > 0 && step < 20; step++ {
			name := names[a.below(len(names))]
			args := reflect.New(types[name]).Elem()
			a.fill(args)
			t.Logf("%s %+v", name, args)
			request := catalog.NewRequest(args.Interface())
			if _, ok := commands[name]; !ok {
				catalog.Answer(catalog.NewView(plain), request)
				continue
			}
			a.now = a.now.Add(time.Duration(a.below(8)/7) * 100 * 24 * time.Hour)
			if _, err := twin.Apply(plain, catalog.Entry{Request: request, ID: [16]byte{15: step}, Time: a.now}); err != nil {
				t.Fatal(err)
			}
		}
		checkRefs(t, catalog.NewView(plain))
	})
}

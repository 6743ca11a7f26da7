package repos_test

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// plainCommit is a revision as a map, with no sharing and no counting.
type plainCommit struct {
	id     gitobj.Oid
	parent *plainCommit
	files  map[string]plainFile
}

// child allows for a commit that changed nothing. compare then checks that it did not.
func (c *plainCommit) child(id gitobj.Oid, files map[string]plainFile) *plainCommit {
	if id == c.id {
		return &plainCommit{id, c.parent, files}
	}
	return &plainCommit{id, c, files}
}

type plainFile struct {
	kind    repos.EntryKind
	content string
}

func (f plainFile) oid() gitobj.Oid {
	if f.kind == repos.Large {
		return gitobj.BlobOid(gitobj.Pointer(sha256.Sum256([]byte(f.content)), int64(len(f.content))))
	}
	return gitobj.BlobOid([]byte(f.content))
}

// plainTree hashes a folder the slow way.
func plainTree(files map[string]plainFile) gitobj.Oid {
	rows, folders := map[string]string{}, map[string]map[string]plainFile{}
	for path, f := range files {
		if name, rest, ok := strings.Cut(path, "/"); !ok {
			oid := f.oid()
			rows[name] = "100644 " + name + "\x00" + string(oid[:])
		} else if folders[name] == nil {
			folders[name] = map[string]plainFile{rest: f}
		} else {
			folders[name][rest] = f
		}
	}
	for name, below := range folders {
		oid := plainTree(below)
		rows[name+"/"] = "40000 " + name + "\x00" + string(oid[:])
	}
	var body []byte
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		body = append(body, rows[name]...)
	}
	return gitobj.TreeOid(body)
}

func plainConflict(files map[string]plainFile) bool {
	for path := range files {
		for i := range path {
			if _, ok := files[path[:i]]; ok && path[i] == '/' {
				return true
			}
		}
	}
	return false
}

type plainRepo struct {
	id     catalog.RepoID
	refs   map[string]*plainCommit
	bases  map[string]*plainCommit // of open pull requests
	merged []string
	purged map[catalog.SHA256]bool
}

type treeWorld struct {
	*catalogtest.Rig
	rng   *rand.Rand
	repos []*plainRepo
}

func pickOne[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (w *treeWorld) path() string {
	parts := make([]string, 1+w.rng.IntN(3))
	for i := range parts {
		parts[i] = pickOne(w.rng, []string{"a", "a.b", "a-", "a0", "step-1", "step-10", "é"})
	}
	if w.rng.IntN(8) > 0 {
		parts[len(parts)-1] += ".f"
	}
	return strings.Join(parts, "/")
}

func (w *treeWorld) refName(p *plainRepo, prefixes ...string) string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(p.refs)), func(name string) bool {
		return slices.Contains(p.merged, name) || !slices.ContainsFunc(prefixes, func(p string) bool { return strings.HasPrefix(name, p) })
	})
	return pickOne(w.rng, names)
}

func (w *treeWorld) commitSome(p *plainRepo) {
	cmd := repos.MakeCommit{User: w.Admin, Repo: p.id, Rev: w.refName(p, repos.BranchPrefix, repos.PullPrefix), Summary: fmt.Sprint(w.Sent)}
	cmd.NewPull = w.rng.IntN(5) == 0
	if cmd.NewPull {
		cmd.Rev = repos.MainRef
	}
	head := p.refs[cmd.Rev]
	files, added, want := maps.Clone(head.files), map[string]bool{}, catalog.Code("")
	add := func(path string, kind repos.EntryKind) {
		files[path], added[path] = plainFile{kind, fmt.Sprint("content ", w.rng.IntN(40))}, true
		cmd.Changes = append(cmd.Changes, w.Put(p.id, path, kind, files[path].content))
	}
	remove := func(path string) {
		cmd.Changes = append(cmd.Changes, repos.Change{Path: path})
		maps.DeleteFunc(files, func(name string, _ plainFile) bool { return name == path || strings.HasPrefix(name, path+"/") })
	}
	for range 1 + w.rng.IntN(5) {
		existing := slices.Sorted(maps.Keys(files))
		switch n := w.rng.IntN(40); {
		case n == 0:
			remove("missing")
			want = repos.EntryNotFound
		case n < 3:
			for range w.rng.IntN(1500) {
				add(fmt.Sprint("big/", w.rng.IntN(3000)), repos.Inline)
			}
		case n < 5:
			from := w.rng.IntN(len(existing) + 1)
			for _, path := range existing[from : from+w.rng.IntN(len(existing)-from+1)] {
				remove(path)
			}
		case n < 14 && len(existing) > 0:
			parts := strings.Split(pickOne(w.rng, existing), "/")
			remove(strings.Join(parts[:1+w.rng.IntN(len(parts))], "/"))
		default:
			add(w.path(), repos.Inline+repos.EntryKind(w.rng.IntN(3)))
		}
	}
	if want == "" && plainConflict(files) {
		want = catalog.Invalid
	}
	made, err := catalogtest.Try(w.Rig, cmd)
	if catalog.CodeOf(err) != want {
		w.T.Fatalf("commit: got %v, want %q", err, want)
	} else if err != nil {
		return
	}
	if cmd.NewPull {
		cmd.Rev = repos.PullRef(made.Pull)
		p.bases[cmd.Rev] = head
	}
	for path := range added {
		if f, ok := files[path]; ok && f.kind != repos.Inline {
			delete(p.purged, sha256.Sum256([]byte(f.content)))
		}
	}
	p.refs[cmd.Rev] = head.child(made.ID, files)
	w.compare(p, cmd.Rev)
}

func (w *treeWorld) merge(p *plainRepo) {
	if len(p.bases) == 0 {
		return
	}
	name := pickOne(w.rng, slices.Sorted(maps.Keys(p.bases)))
	base, pull, main := p.bases[name].files, p.refs[name].files, p.refs[repos.MainRef]
	same := func(a, b plainFile) bool {
		return (a.kind == repos.NoEntry) == (b.kind == repos.NoEntry) && a.oid() == b.oid()
	}
	files, paths, refusals := maps.Clone(main.files), maps.Clone(base), []catalog.Code{}
	maps.Copy(paths, pull)
	for path := range paths {
		switch f := pull[path]; {
		case same(base[path], f):
		case !same(main.files[path], base[path]) && !same(main.files[path], f):
			refusals = append(refusals, catalog.Exists)
		case f.kind == repos.NoEntry:
			delete(files, path)
		case f.kind != repos.Inline && p.purged[sha256.Sum256([]byte(f.content))]:
			return // whether it merges depends on who has uploaded the file since
		default:
			files[path] = f
		}
	}
	if plainConflict(files) {
		refusals = append(refusals, catalog.Invalid)
	}
	d, _ := repos.PullByRef(w.View(), p.id, name)
	id, err := catalogtest.Try(w.Rig, repos.Merge{User: w.Admin, Repo: p.id, Num: d.Num})
	if want := append(refusals, "")[0]; catalog.CodeOf(err) != want {
		w.T.Fatalf("merge: got %v, want %q", err, want)
	} else if err == nil {
		p.refs[repos.MainRef], p.merged = main.child(id, files), append(p.merged, name)
		delete(p.bases, name)
		w.compare(p, repos.MainRef)
	}
}

func (w *treeWorld) create() {
	id := w.NewRepo(fmt.Sprint("admin/r", w.Sent))
	first := &plainCommit{id: catalogtest.Ask(w.Rig, repos.Resolve{Repo: id}).ID, files: map[string]plainFile{}}
	w.repos = append(w.repos, &plainRepo{id, map[string]*plainCommit{repos.MainRef: first}, map[string]*plainCommit{}, nil, map[catalog.SHA256]bool{}})
}

func (w *treeWorld) step() {
	w.Now = w.Now.Add(time.Duration(w.rng.IntN(2)) * time.Second)
	if len(w.repos) == 0 {
		w.create()
	}
	p := pickOne(w.rng, w.repos)
	switch n := w.rng.IntN(100); {
	case n < 55:
		w.commitSome(p)
	case n < 63:
		w.merge(p)
	case n < 70:
		cmd := repos.CreateRef{User: w.Admin, Repo: p.id, Tag: n%2 == 0, Name: fmt.Sprint("ref", w.Sent)}
		from := p.refs[w.refName(p, "")]
		for from.parent != nil && w.rng.IntN(2) == 0 {
			from = from.parent
		}
		repo, _ := repos.ByID(w.View(), p.id)
		cmd.From, cmd.Purges = from.id.String()[:11], repo.Purges
		catalogtest.Do(w.Rig, cmd)
		name, _ := repos.RefName(cmd.Name, cmd.Tag)
		p.refs[name] = from
	case n < 77:
		if name := w.refName(p, repos.BranchPrefix, repos.TagPrefix); name != repos.MainRef {
			catalogtest.Do(w.Rig, repos.DeleteRef{w.Admin, p.id, strings.HasPrefix(name, repos.TagPrefix), name[strings.LastIndexByte(name, '/')+1:]})
			delete(p.refs, name)
		}
	case n < 83:
		name := w.refName(p, repos.BranchPrefix)
		p.refs[name] = &plainCommit{id: catalogtest.Do(w.Rig, repos.Squash{w.Admin, p.id, name, fmt.Sprint(w.Sent)}), files: p.refs[name].files}
		if name == repos.MainRef {
			maps.DeleteFunc(p.refs, func(name string, _ *plainCommit) bool { return slices.Contains(p.merged, name) })
		}
		w.compare(p, name)
	case n < 86:
		if large := catalogtest.Ask(w.Rig, repos.ListLargeFiles{Repo: p.id}).Files; len(large) > 0 {
			f := pickOne(w.rng, large)
			if got := catalogtest.Do(w.Rig, repos.PurgeChecked{repos.Purge{w.Admin, p.id, []catalog.SHA256{f.SHA256}}, w.View().Meta().LastCommand, 0}); got.Bytes != f.Size {
				w.T.Fatalf("purging %d bytes freed %d", f.Size, got.Bytes)
			}
			p.purged[f.SHA256] = true
		}
	case n < 88:
		id := catalogtest.Do(w.Rig, repos.BeginDuplicate{User: w.Admin, Source: p.id, Name: fmt.Sprint("admin/r", w.Sent)})
		for !catalogtest.Do(w.Rig, repos.ContinueDuplicate{w.Admin, id}).Done {
			catalogtest.Do(w.Rig, repos.Release{})
		}
		dup := &plainRepo{id, maps.Clone(p.refs), map[string]*plainCommit{}, nil, maps.Clone(p.purged)}
		maps.DeleteFunc(dup.refs, func(name string, _ *plainCommit) bool { return strings.HasPrefix(name, repos.PullPrefix) })
		w.repos = append(w.repos, dup)
	case n < 90:
		catalogtest.Do(w.Rig, repos.DeleteRepo{w.Admin, p.id})
		w.repos = slices.DeleteFunc(w.repos, func(other *plainRepo) bool { return other == p })
	case n < 97:
		catalogtest.Do(w.Rig, repos.Release{})
		repos.Recount(w.T, w.View(), p.id)
	default:
		w.settle()
	}
}

// compare checks one ref's tree, listing and last commits against the model.
func (w *treeWorld) compare(p *plainRepo, ref string) {
	want, got := p.refs[ref], catalogtest.Ask(w.Rig, repos.Resolve{p.id, ref})
	if got.ID != want.id || got.Tree != plainTree(want.files) {
		w.T.Fatalf("%s has the wrong commit or tree", ref)
	}
	entries := w.List(p.id, got.Root, 1+w.rng.IntN(3+len(want.files)))
	var names []string
	var size int64
	for _, e := range entries {
		if e.IsFile() {
			names, size = append(names, e.Name), size+e.Size
			if e.Oid != want.files[e.Name].oid() {
				w.T.Fatalf("%s has the wrong content", e.Name)
			}
		}
	}
	if !slices.Equal(names, slices.Sorted(maps.Keys(want.files))) || got.Size != size || got.Count != int64(len(entries)) {
		w.T.Fatalf("%s lists the wrong files, or has the wrong totals", ref)
	}
	if len(entries) == 0 {
		return
	}
	e := pickOne(w.rng, entries)
	if found := catalogtest.Ask(w.Rig, repos.Stat{p.id, got.Root, e.Name}); found != e {
		w.T.Fatalf("found %+v, but listed %+v", found, e)
	}
	if _, ok := catalogtest.Ask(w.Rig, repos.LastCommits{p.id, got.FirstSeq, []uint64{e.Seq}})[e.Seq]; !ok {
		w.T.Fatalf("%s has no last commit", e.Name)
	}
}

// settle releases everything, and checks that exactly what the refs reach is left.
func (w *treeWorld) settle() {
	for catalogtest.Do(w.Rig, repos.Release{}) {
		continue
	}
	var total int64
	for _, p := range w.repos {
		repos.Recount(w.T, w.View(), p.id)
		wantCommits, wantFiles, gotFiles := map[gitobj.Oid]bool{}, map[catalog.SHA256]bool{}, map[catalog.SHA256]bool{}
		for _, name := range slices.Sorted(maps.Keys(p.refs)) {
			w.compare(p, name)
			for c := p.refs[name]; c != nil && !wantCommits[c.id]; c = c.parent {
				wantCommits[c.id] = true
				for _, f := range c.files {
					if f.kind != repos.Inline {
						wantFiles[sha256.Sum256([]byte(f.content))] = true
					}
				}
			}
		}
		maps.DeleteFunc(wantFiles, func(sum catalog.SHA256, _ bool) bool { return p.purged[sum] })
		for _, c := range repos.CommitRows.Scan(w.View(), catalog.IDKey(p.id), nil) {
			if !wantCommits[c.ID] {
				w.T.Fatal("an unreachable commit is left")
			}
		}
		var size int64
		for _, f := range files.ListCommitted(w.View(), p.id, 0, catalog.SHA256{}) {
			gotFiles[f.SHA256], size = true, size+f.Size
		}
		if repo, _ := repos.ByID(w.View(), p.id); !maps.Equal(gotFiles, wantFiles) || repo.Bytes != size || repo.Refs != len(p.refs) {
			w.T.Fatalf("%d files of %d bytes are committed and %d bytes counted; want %d files", len(gotFiles), size, repo.Bytes, len(wantFiles))
		}
		total += size
	}
	if got := w.View().Meta().LogicalBytes; got != total {
		w.T.Fatalf("the hub counts %d bytes, want %d", got, total)
	}
}

func TestTreesAndCountsMatchAPlainModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &treeWorld{Rig: catalogtest.New(t), rng: rand.New(rand.NewPCG(seed, 0))}
			for range 100 {
				w.step()
			}
			w.settle()
			for _, p := range w.repos {
				catalogtest.Do(w.Rig, repos.DeleteRepo{w.Admin, p.id})
			}
			w.repos = nil
			w.settle()
			sweep(w.Rig, 0) // nothing can be undone any more
			w.settle()
			const firstRepoTable = 0x48
			it := must.Get(w.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{firstRepoTable}}))
			defer it.Close()
			const reassignments, changes = 0x78, 0x9a // their rows belong to no repository, and their number is bounded
			for it.First(); it.Valid(); it.Next() {
				if table := it.Key()[0]; table >= 0xb8 && table <= 0xbb || table == 0xd4 || table == 0xd5 || table == 0xe4 {
					continue // the audit trail outlives repositories, and so do what a commit id means and which repositories had a name
				}
				if table := it.Key()[0]; table == 0xd0 || table == 0xd2 {
					continue // so does the record of freed names, and sign-ins concern no repository
				}
				if table := it.Key()[0]; table >= 0xd9 && table <= 0xdb {
					continue // so does the record of who could read them lately
				}
				if it.Key()[0] != reassignments && it.Key()[0] != changes {
					t.Fatalf("rows are left in table %#x", it.Key()[0])
				}
			}
		})
	}
}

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
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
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
	kind    trees.EntryKind
	content string
}

func (f plainFile) oid() gitobj.Oid {
	if f.kind == trees.Large {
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
	cmd := committing.MakeCommit{User: w.Admin, Repo: p.id, Rev: w.refName(p, refname.BranchPrefix, refname.PullPrefix), Summary: fmt.Sprint(w.Sent)}
	cmd.NewPull = w.rng.IntN(5) == 0
	if cmd.NewPull {
		cmd.Rev = refname.MainRef
	}
	head := p.refs[cmd.Rev]
	files, added, want := maps.Clone(head.files), map[string]bool{}, catalog.Code("")
	add := func(path string, kind trees.EntryKind) {
		files[path], added[path] = plainFile{kind, fmt.Sprint("content ", w.rng.IntN(40))}, true
		cmd.Changes = append(cmd.Changes, w.Put(p.id, path, kind, files[path].content))
	}
	remove := func(path string) {
		cmd.Changes = append(cmd.Changes, trees.Change{Path: path})
		if files[path].kind != trees.NoEntry || head.files[path].kind != trees.NoEntry {
			delete(files, path)
			return
		}
		for name := range files {
			if strings.HasPrefix(name, path+"/") {
				delete(files, name)
				if added[name] {
					want = trees.EntryNotFound
				}
			}
		}
	}
	for range 1 + w.rng.IntN(5) {
		existing := slices.Sorted(maps.Keys(files))
		switch n := w.rng.IntN(40); {
		case n == 0:
			remove("missing")
			want = trees.EntryNotFound
		case n < 3:
			for range w.rng.IntN(1500) {
				add(fmt.Sprint("big/", w.rng.IntN(3000)), trees.Inline)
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
			add(w.path(), trees.Inline+trees.EntryKind(w.rng.IntN(3)))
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
		cmd.Rev = refname.PullRef(made.Pull)
		p.bases[cmd.Rev] = head
	}
	for path := range added {
		if f, ok := files[path]; ok && f.kind != trees.Inline {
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
	base, pull, main := p.bases[name].files, p.refs[name].files, p.refs[refname.MainRef]
	same := func(a, b plainFile) bool {
		return (a.kind == trees.NoEntry) == (b.kind == trees.NoEntry) && a.oid() == b.oid()
	}
	files, paths, refusals := maps.Clone(main.files), maps.Clone(base), []catalog.Code{}
	maps.Copy(paths, pull)
	for path := range paths {
		switch f := pull[path]; {
		case same(base[path], f):
		case !same(main.files[path], base[path]) && !same(main.files[path], f):
			refusals = append(refusals, catalog.Exists)
		case f.kind == trees.NoEntry:
			delete(files, path)
		case f.kind != trees.Inline && p.purged[sha256.Sum256([]byte(f.content))]:
			return // whether it merges depends on who has uploaded the file since
		default:
			files[path] = f
		}
	}
	if plainConflict(files) {
		refusals = append(refusals, catalog.Invalid)
	}
	d, _ := threads.ByRef(w.View(), p.id, name)
	id, err := catalogtest.Try(w.Rig, discussions.Merge{User: w.Admin, Repo: p.id, Num: d.Num})
	if want := append(refusals, "")[0]; catalog.CodeOf(err) != want {
		w.T.Fatalf("merge: got %v, want %q", err, want)
	} else if err == nil {
		p.refs[refname.MainRef], p.merged = main.child(id, files), append(p.merged, name)
		delete(p.bases, name)
		w.compare(p, refname.MainRef)
	}
}

func (w *treeWorld) create() {
	id := w.NewRepo(fmt.Sprint("admin/r", w.Sent))
	first := &plainCommit{id: catalogtest.Ask(w.Rig, revisions.Resolve{Repo: id}).ID, files: map[string]plainFile{}}
	w.repos = append(w.repos, &plainRepo{id, map[string]*plainCommit{refname.MainRef: first}, map[string]*plainCommit{}, nil, map[catalog.SHA256]bool{}})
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
		cmd := branching.CreateRef{User: w.Admin, Repo: p.id, Tag: n%2 == 0, Name: fmt.Sprint("ref", w.Sent)}
		from := p.refs[w.refName(p, "")]
		for from.parent != nil && w.rng.IntN(2) == 0 {
			from = from.parent
		}
		repo, _ := repos.ByID(w.View(), p.id)
		cmd.From, cmd.Purges = from.id.String()[:11], repo.Purges
		catalogtest.Do(w.Rig, cmd)
		name, _ := refname.Full(cmd.Name, cmd.Tag)
		p.refs[name] = from
	case n < 77:
		if name := w.refName(p, refname.BranchPrefix, refname.TagPrefix); name != refname.MainRef {
			catalogtest.Do(w.Rig, branching.DeleteRef{User: w.Admin, Repo: p.id, Tag: strings.HasPrefix(name, refname.TagPrefix), Name: name[strings.LastIndexByte(name, '/')+1:]})
			delete(p.refs, name)
		}
	case n < 83:
		name := w.refName(p, refname.BranchPrefix)
		p.refs[name] = &plainCommit{id: catalogtest.Do(w.Rig, branching.Squash{User: w.Admin, Repo: p.id, Branch: name, Summary: fmt.Sprint(w.Sent)}), files: p.refs[name].files}
		if name == refname.MainRef {
			maps.DeleteFunc(p.refs, func(name string, _ *plainCommit) bool { return slices.Contains(p.merged, name) })
		}
		w.compare(p, name)
	case n < 86:
		if large := catalogtest.Ask(w.Rig, largefiles.ListLargeFiles{Repo: p.id}).Files; len(large) > 0 {
			f := pickOne(w.rng, large)
			if got := catalogtest.Do(w.Rig, purging.PurgeChecked{Purge: purging.Purge{User: w.Admin, Repo: p.id, SHA256s: []catalog.SHA256{f.SHA256}}, Checked: w.View().Meta().LastCommand, Request: 0}); got.Bytes != f.Size {
				w.T.Fatalf("purging %d bytes freed %d", f.Size, got.Bytes)
			}
			p.purged[f.SHA256] = true
		}
	case n < 88:
		id := catalogtest.Do(w.Rig, lifecycle.BeginDuplicate{User: w.Admin, Source: p.id, Name: fmt.Sprint("admin/r", w.Sent)})
		for !catalogtest.Do(w.Rig, lifecycle.ContinueDuplicate{User: w.Admin, Repo: id}).Done {
			catalogtest.Do(w.Rig, lifecycle.Release{})
		}
		dup := &plainRepo{id, maps.Clone(p.refs), map[string]*plainCommit{}, nil, maps.Clone(p.purged)}
		maps.DeleteFunc(dup.refs, func(name string, _ *plainCommit) bool { return strings.HasPrefix(name, refname.PullPrefix) })
		w.repos = append(w.repos, dup)
	case n < 90:
		catalogtest.Do(w.Rig, lifecycle.DeleteRepo{User: w.Admin, Repo: p.id})
		w.repos = slices.DeleteFunc(w.repos, func(other *plainRepo) bool { return other == p })
	case n < 97:
		catalogtest.Do(w.Rig, lifecycle.Release{})
		repostest.Recount(w.Rig, p.id)
	default:
		w.settle()
	}
}

// compare checks one ref's tree, listing and last commits against the model.
func (w *treeWorld) compare(p *plainRepo, ref string) {
	want, got := p.refs[ref], catalogtest.Ask(w.Rig, revisions.Resolve{Repo: p.id, Rev: ref})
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
	if found := catalogtest.Ask(w.Rig, browsing.Stat{Repo: p.id, Root: got.Root, Path: e.Name}); found != e {
		w.T.Fatalf("found %+v, but listed %+v", found, e)
	}
	if _, ok := catalogtest.Ask(w.Rig, browsing.LastCommits{Repo: p.id, FirstSeq: got.FirstSeq, Seqs: []uint64{e.Seq}})[e.Seq]; !ok {
		w.T.Fatalf("%s has no last commit", e.Name)
	}
}

// settle releases everything, and checks that exactly what the refs reach is left.
func (w *treeWorld) settle() {
	catalogtest.Do(w.Rig, trash.LetGoOfTags{})
	for catalogtest.Do(w.Rig, lifecycle.Release{}) {
		continue
	}
	var total int64
	for _, p := range w.repos {
		repostest.Recount(w.Rig, p.id)
		wantCommits, wantFiles, gotFiles := map[gitobj.Oid]bool{}, map[catalog.SHA256]bool{}, map[catalog.SHA256]bool{}
		for _, name := range slices.Sorted(maps.Keys(p.refs)) {
			w.compare(p, name)
			for c := p.refs[name]; c != nil && !wantCommits[c.id]; c = c.parent {
				wantCommits[c.id] = true
				for _, f := range c.files {
					if f.kind != trees.Inline {
						wantFiles[sha256.Sum256([]byte(f.content))] = true
					}
				}
			}
		}
		maps.DeleteFunc(wantFiles, func(sum catalog.SHA256, _ bool) bool { return p.purged[sum] })
		for c := range revisions.Commits(w.View(), p.id) {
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
				catalogtest.Do(w.Rig, lifecycle.DeleteRepo{User: w.Admin, Repo: p.id})
			}
			w.repos = nil
			w.settle()
			repostest.Sweep(w.Rig, 0) // nothing can be undone any more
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

// mistakes makes some destructive changes to a repository, and leaves the model as it was.
func (w *treeWorld) mistakes(p *plainRepo) {
	left := &plainRepo{refs: maps.Clone(p.refs)}
	for range 1 + w.rng.IntN(5) {
		name := w.refName(left, refname.BranchPrefix, refname.TagPrefix)
		tag, short := strings.HasPrefix(name, refname.TagPrefix), name[strings.LastIndexByte(name, '/')+1:]
		large := catalogtest.Ask(w.Rig, largefiles.ListLargeFiles{Repo: p.id}).Files
		switch n := w.rng.IntN(4); {
		case n == 0 && len(large) > 0:
			repostest.Purge(w.Rig, p.id, 0, pickOne(w.rng, large).SHA256)
		case tag, n == 1 && name != refname.MainRef:
			catalogtest.Do(w.Rig, branching.DeleteRef{User: w.Admin, Repo: p.id, Tag: tag, Name: short})
			delete(left.refs, name)
		case n == 2:
			catalogtest.Do(w.Rig, branching.SetBranch{User: w.Admin, Repo: p.id, Name: short, Empty: true, Overwrite: true})
		default:
			catalogtest.Do(w.Rig, branching.Squash{User: w.Admin, Repo: p.id, Branch: name, Summary: "squash"})
		}
		if w.rng.IntN(2) == 0 {
			catalogtest.Do(w.Rig, lifecycle.Release{})
		}
	}
	if w.rng.IntN(3) == 0 {
		catalogtest.Do(w.Rig, lifecycle.DeleteRepo{User: w.Admin, Repo: p.id})
	}
}

func TestUndoingEveryMistakeGivesBackThePlainModel(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &treeWorld{Rig: catalogtest.New(t), rng: rand.New(rand.NewPCG(seed, 1))}
			for range 8 {
				for i := 0; i < 15 || len(w.repos) == 0; i++ {
					w.step()
				}
				p, before := pickOne(w.rng, w.repos), w.View().Meta().LastID
				w.mistakes(p)
				for range w.rng.IntN(3) {
					repostest.Sweep(w.Rig, time.Hour)
				}
				for id := w.View().Meta().LastID; id > before; id-- {
					undo := undoing.Undo{User: w.Admin, Repo: p.id, ID: id}
					for abandon := w.rng.IntN(2) == 0; !catalogtest.Do(w.Rig, undo).Done; abandon = false {
						if abandon {
							catalogtest.Do(w.Rig, trash.AbandonUndo{Repo: p.id, ID: id})
						}
						repostest.Sweep(w.Rig, time.Hour)
						repostest.Recount(w.Rig, p.id)
					}
				}
				w.settle()
			}
		})
	}
}

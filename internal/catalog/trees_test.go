package catalog

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// plainCommit is a revision as a map, with no sharing and no counting.
type plainCommit struct {
	id     Oid
	parent *plainCommit
	files  map[string]plainFile
}

// child allows for a commit that changed nothing. compare then checks that it did not.
func (c *plainCommit) child(id Oid, files map[string]plainFile) *plainCommit {
	if id == c.id {
		return &plainCommit{id, c.parent, files}
	}
	return &plainCommit{id, c, files}
}

type plainFile struct {
	kind    EntryKind
	content string
}

func (f plainFile) oid() Oid {
	if f.kind == Large {
		return BlobOid(Pointer(sha256.Sum256([]byte(f.content)), int64(len(f.content))))
	}
	return BlobOid([]byte(f.content))
}

// plainTree hashes a folder the slow way.
func plainTree(files map[string]plainFile) Oid {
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
	return gitHash("tree", body)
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
	id     RepoID
	refs   map[string]*plainCommit
	bases  map[string]*plainCommit // of open pull requests
	merged []string
	purged map[SHA256]bool
}

type treeWorld struct {
	*hubRig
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
	cmd := MakeCommit{User: w.admin, Repo: p.id, Rev: w.refName(p, BranchPrefix, PullPrefix), Summary: fmt.Sprint(w.sent)}
	if cmd.NewPull = w.rng.IntN(5) == 0; cmd.NewPull {
		cmd.Rev = MainRef
	}
	head := p.refs[cmd.Rev]
	files, added, want := maps.Clone(head.files), map[string]bool{}, Code("")
	add := func(path string, kind EntryKind) {
		files[path], added[path] = plainFile{kind, fmt.Sprint("content ", w.rng.IntN(40))}, true
		cmd.Changes = append(cmd.Changes, w.put(p.id, path, kind, files[path].content))
	}
	remove := func(path string) {
		cmd.Changes = append(cmd.Changes, Change{Path: path})
		maps.DeleteFunc(files, func(name string, _ plainFile) bool { return name == path || strings.HasPrefix(name, path+"/") })
	}
	for range 1 + w.rng.IntN(5) {
		existing := slices.Sorted(maps.Keys(files))
		switch n := w.rng.IntN(40); {
		case n == 0:
			remove("missing")
			want = EntryNotFound
		case n < 3:
			for range w.rng.IntN(1500) {
				add(fmt.Sprint("big/", w.rng.IntN(3000)), Inline)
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
			add(w.path(), Inline+EntryKind(w.rng.IntN(3)))
		}
	}
	if want == "" && plainConflict(files) {
		want = Invalid
	}
	made, err := hubTry(w.hubRig, cmd)
	if CodeOf(err) != want {
		w.t.Fatalf("commit: got %v, want %q", err, want)
	} else if err != nil {
		return
	}
	if cmd.NewPull {
		cmd.Rev = PullRef(made.Pull)
		p.bases[cmd.Rev] = head
	}
	for path := range added {
		if f, ok := files[path]; ok && f.kind != Inline {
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
	base, pull, main := p.bases[name].files, p.refs[name].files, p.refs[MainRef]
	same := func(a, b plainFile) bool { return (a.kind == NoEntry) == (b.kind == NoEntry) && a.oid() == b.oid() }
	files, paths, refusals := maps.Clone(main.files), maps.Clone(base), []Code{}
	maps.Copy(paths, pull)
	for path := range paths {
		switch f := pull[path]; {
		case same(base[path], f):
		case !same(main.files[path], base[path]) && !same(main.files[path], f):
			refusals = append(refusals, Exists)
		case f.kind == NoEntry:
			delete(files, path)
		case f.kind != Inline && p.purged[sha256.Sum256([]byte(f.content))]:
			return // whether it merges depends on who has uploaded the file since
		default:
			files[path] = f
		}
	}
	if plainConflict(files) {
		refusals = append(refusals, Invalid)
	}
	d, _ := w.view().pull(p.id, name)
	id, err := hubTry(w.hubRig, Merge{User: w.admin, Repo: p.id, Num: d.Num})
	if want := append(refusals, "")[0]; CodeOf(err) != want {
		w.t.Fatalf("merge: got %v, want %q", err, want)
	} else if err == nil {
		p.refs[MainRef], p.merged = main.child(id, files), append(p.merged, name)
		delete(p.bases, name)
		w.compare(p, MainRef)
	}
}

func (w *treeWorld) create() {
	id := w.repo(fmt.Sprint("admin/r", w.sent))
	first := &plainCommit{id: hubAsk(w.hubRig, Resolve{Repo: id}).ID, files: map[string]plainFile{}}
	w.repos = append(w.repos, &plainRepo{id, map[string]*plainCommit{MainRef: first}, map[string]*plainCommit{}, nil, map[SHA256]bool{}})
}

func (w *treeWorld) step() {
	if w.now = w.now.Add(time.Duration(w.rng.IntN(2)) * time.Second); len(w.repos) == 0 {
		w.create()
	}
	p := pickOne(w.rng, w.repos)
	switch n := w.rng.IntN(100); {
	case n < 55:
		w.commitSome(p)
	case n < 63:
		w.merge(p)
	case n < 70:
		cmd := CreateRef{User: w.admin, Repo: p.id, Tag: n%2 == 0, Name: fmt.Sprint("ref", w.sent)}
		from := p.refs[w.refName(p, "")]
		for from.parent != nil && w.rng.IntN(2) == 0 {
			from = from.parent
		}
		repo, _ := w.view().Repo(p.id)
		cmd.From, cmd.Purges = from.id.String()[:11], repo.Purges
		hubDo(w.hubRig, cmd)
		name, _ := refName(cmd.Name, cmd.Tag)
		p.refs[name] = from
	case n < 77:
		if name := w.refName(p, BranchPrefix, TagPrefix); name != MainRef {
			hubDo(w.hubRig, DeleteRef{w.admin, p.id, strings.HasPrefix(name, TagPrefix), name[strings.LastIndexByte(name, '/')+1:]})
			delete(p.refs, name)
		}
	case n < 83:
		name := w.refName(p, BranchPrefix)
		p.refs[name] = &plainCommit{id: hubDo(w.hubRig, Squash{w.admin, p.id, name, fmt.Sprint(w.sent)}), files: p.refs[name].files}
		if name == MainRef {
			maps.DeleteFunc(p.refs, func(name string, _ *plainCommit) bool { return slices.Contains(p.merged, name) })
		}
		w.compare(p, name)
	case n < 86:
		if large := hubAsk(w.hubRig, ListLargeFiles{Repo: p.id}).Files; len(large) > 0 {
			f := pickOne(w.rng, large)
			if got := hubDo(w.hubRig, PurgeChecked{Purge{w.admin, p.id, []SHA256{f.SHA256}}, w.view().Meta().Step}); got.Bytes != f.Size {
				w.t.Fatalf("purging %d bytes freed %d", f.Size, got.Bytes)
			}
			p.purged[f.SHA256] = true
		}
	case n < 88:
		id := hubDo(w.hubRig, BeginDuplicate{User: w.admin, Source: p.id, Name: fmt.Sprint("admin/r", w.sent)})
		for !hubDo(w.hubRig, ContinueDuplicate{w.admin, id}).Done {
			hubDo(w.hubRig, Release{})
		}
		dup := &plainRepo{id, maps.Clone(p.refs), map[string]*plainCommit{}, nil, maps.Clone(p.purged)}
		maps.DeleteFunc(dup.refs, func(name string, _ *plainCommit) bool { return strings.HasPrefix(name, PullPrefix) })
		w.repos = append(w.repos, dup)
	case n < 90:
		hubDo(w.hubRig, DeleteRepo{w.admin, p.id})
		w.repos = slices.DeleteFunc(w.repos, func(other *plainRepo) bool { return other == p })
	case n < 97:
		hubDo(w.hubRig, Release{})
		w.recount(p)
	default:
		w.settle()
	}
}

// compare checks one ref's tree, listing and last commits against the model.
func (w *treeWorld) compare(p *plainRepo, ref string) {
	want, got := p.refs[ref], hubAsk(w.hubRig, Resolve{p.id, ref})
	if got.ID != want.id || got.Tree != plainTree(want.files) {
		w.t.Fatalf("%s has the wrong commit or tree", ref)
	}
	entries := w.list(p.id, got.Root, 1+w.rng.IntN(3+len(want.files)))
	var names []string
	var size int64
	for _, e := range entries {
		if e.IsFile() {
			if names, size = append(names, e.Name), size+e.Size; e.Oid != want.files[e.Name].oid() {
				w.t.Fatalf("%s has the wrong content", e.Name)
			}
		}
	}
	if !slices.Equal(names, slices.Sorted(maps.Keys(want.files))) || got.Size != size || got.Count != int64(len(entries)) {
		w.t.Fatalf("%s lists the wrong files, or has the wrong totals", ref)
	}
	if len(entries) == 0 {
		return
	}
	e := pickOne(w.rng, entries)
	if found := hubAsk(w.hubRig, Stat{p.id, got.Root, e.Name}); found != e {
		w.t.Fatalf("found %+v, but listed %+v", found, e)
	}
	if _, ok := hubAsk(w.hubRig, LastCommits{p.id, got.FirstSeq, []uint64{e.Seq}})[e.Seq]; !ok {
		w.t.Fatalf("%s has no last commit", e.Name)
	}
}

// recount derives every count from the rows, whether or not releases are pending.
func (w *treeWorld) recount(p *plainRepo) {
	v, want, got := w.view(), map[string]int64{}, map[string]int64{}
	count := func(held ...object) {
		for _, o := range held {
			if o != nil {
				want[string(o)]++
			}
		}
	}
	var stored []object
	for _, ref := range refs.scan(v, idKey(p.id), nil) {
		count(ref.Commit.object())
	}
	for _, c := range commits.scan(v, idKey(p.id), nil) {
		count(c.held()...)
		stored = append(stored, c.ID.object())
	}
	for k, page := range pages.scan(v, idKey(p.id), nil) {
		count(page.held()...)
		stored = append(stored, newObject(pageObject, k[8:]))
	}
	for k := range blobs.scan(v, idKey(p.id), nil) {
		stored = append(stored, newObject(blobObject, k[8:]))
	}
	for k, n := range objectRefs.scan(v, idKey(p.id), nil) {
		got[string(k[8:])] = n
	}
	live := len(got)
	for k, n := range fileRefs.scan(v, idKey(p.id), nil) {
		got[string(newObject(fileObject, k[8:]))] = n
	}
	if !maps.Equal(got, want) {
		w.t.Fatal("the reference counts differ from the references")
	}
	for _, o := range stored {
		queued := unheld.has(v, idKey(p.id).bytes(o))
		if queued == (got[string(o)] > 0) {
			w.t.Fatalf("object %x has %d references and queued is %v", o, got[string(o)], queued)
		} else if !queued {
			live--
		}
	}
	if live != 0 {
		w.t.Fatalf("%d referenced objects are gone", live)
	}
}

// settle releases everything, and checks that exactly what the refs reach is left.
func (w *treeWorld) settle() {
	for hubDo(w.hubRig, Release{}) {
		continue
	}
	var total int64
	for _, p := range w.repos {
		w.recount(p)
		wantCommits, wantFiles, gotFiles := map[Oid]bool{}, map[SHA256]bool{}, map[SHA256]bool{}
		for _, name := range slices.Sorted(maps.Keys(p.refs)) {
			w.compare(p, name)
			for c := p.refs[name]; c != nil && !wantCommits[c.id]; c = c.parent {
				wantCommits[c.id] = true
				for _, f := range c.files {
					if f.kind != Inline {
						wantFiles[sha256.Sum256([]byte(f.content))] = true
					}
				}
			}
		}
		maps.DeleteFunc(wantFiles, func(sum SHA256, _ bool) bool { return p.purged[sum] })
		for _, c := range commits.scan(w.view(), idKey(p.id), nil) {
			if !wantCommits[c.ID] {
				w.t.Fatal("an unreachable commit is left")
			}
		}
		var size int64
		for _, f := range w.view().CommittedFiles(p.id, 0, SHA256{}) {
			gotFiles[f.SHA256], size = true, size+f.Size
		}
		if repo, _ := w.view().Repo(p.id); !maps.Equal(gotFiles, wantFiles) || repo.Bytes != size || repo.Refs != len(p.refs) {
			w.t.Fatalf("%d files of %d bytes are committed and %d bytes counted; want %d files", len(gotFiles), size, repo.Bytes, len(wantFiles))
		}
		total += size
	}
	if got := w.view().Meta().LogicalBytes; got != total {
		w.t.Fatalf("the hub counts %d bytes, want %d", got, total)
	}
}

func TestTreesAndCountsMatchAPlainModel(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			w := &treeWorld{hubRig: newHubRig(t), rng: rand.New(rand.NewPCG(seed, 0))}
			for range 100 {
				w.step()
			}
			w.settle()
			for _, p := range w.repos {
				hubDo(w.hubRig, DeleteRepo{w.admin, p.id})
			}
			w.repos = nil
			w.settle()
			for prefix := repos.prefix; prefix != 0; prefix++ {
				if _, ok := (table[struct{}]{prefix: prefix}).first(w.view(), nil); ok {
					t.Errorf("rows are left in table %#x", prefix)
				}
			}
		})
	}
}

package buckets_test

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
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/xet"
	"granary/internal/must"
)

// rig is a catalog with one bucket.
type rig struct {
	*catalogtest.Rig
	id catalog.RepoID
}

func newRig(t testing.TB) rig {
	r := catalogtest.New(t)
	catalogtest.Do(r, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 1 << 30})
	return rig{r, catalogtest.Do(r, lifecycle.CreateBucket{User: r.Admin, Name: "admin/runs", Private: true}).ID}
}

// put uploads a file, and returns the change that puts it at a path.
func (r rig) put(path, content string) buckets.Change {
	if content == "" {
		return buckets.Change{Path: path, SHA256: buckets.Empty}
	}
	return buckets.Change{Path: path, SHA256: r.Put(r.id, path, trees.Large, content).SHA256}
}

func (r rig) batch(changes ...buckets.Change) buckets.Batch {
	return buckets.Batch{User: r.Admin, Repo: r.id, Changes: changes}
}

func (r rig) apply(changes ...buckets.Change) {
	r.T.Helper()
	catalogtest.Do(r.Rig, r.batch(changes...))
}

// list reads every page. A folder's path ends in a slash.
func (r rig) list(q buckets.List) (paths []string) {
	for q.Repo = r.id; ; {
		page := catalogtest.Ask(r.Rig, q)
		for _, e := range page.Entries {
			if e.Folder {
				e.Path += "/"
			}
			paths = append(paths, e.Path)
		}
		q.From = page.Next
		if page.Next == "" {
			return paths
		}
	}
}

func (r rig) endOldHolds() (steps int) {
	for step := (buckets.EndOldHolds{Age: buckets.HoldFor}); steps == 0 || step.From != nil; steps++ {
		step.From = catalogtest.Do(r.Rig, step)
	}
	return steps
}

func (r rig) isReadable(content string) bool {
	return files.IsCommitted(r.View(), r.id, sha256.Sum256([]byte(content)))
}

func (r rig) deleteBucket() { catalogtest.Do(r.Rig, lifecycle.DeleteRepo{User: r.Admin, Repo: r.id}) }

// model is what a bucket should be like.
type model struct {
	paths map[string]string
	left  map[string]time.Time // when each content last left a path
}

func (m model) check(r rig) {
	r.T.Helper()
	var size, distinct int64
	for _, content := range m.paths {
		size += int64(len(content))
	}
	contents := slices.Compact(slices.Sorted(maps.Values(m.paths)))
	for _, content := range contents {
		distinct += int64(len(content))
	}
	got := catalogtest.Ask(r.Rig, buckets.List{Repo: r.id, Recursive: true})
	if len(got.Entries) != len(m.paths) || got.Of.Files != int64(len(m.paths)) || got.Of.Size != size {
		r.T.Fatalf("got %+v, want %v", got, m.paths)
	}
	for _, e := range got.Entries {
		if content := m.paths[e.Path]; e.File.SHA256 != sha256.Sum256([]byte(content)) || content != "" && !r.isReadable(content) {
			r.T.Fatalf("%s does not give %q", e.Path, content)
		}
	}
	for content, at := range m.left {
		if held := r.Now.Sub(at) < buckets.HoldFor; content != "" && !slices.Contains(contents, content) && r.isReadable(content) != held {
			r.T.Fatalf("%q left %v ago, and is readable: %v", content, r.Now.Sub(at), !held)
		}
	}
	repostest.WantUsed(r.Rig, r.Admin, distinct)
}

func TestRandomBatchesAgreeWithAMapAndLeaveNoRowBehind(t *testing.T) {
	for seed := range uint64(5) {
		r, rng, m := newRig(t), rand.New(rand.NewPCG(seed, 0)), model{map[string]string{}, map[string]time.Time{}}
		for range 100 {
			var changes []buckets.Change
			for range rng.IntN(5) {
				path, content := fmt.Sprint("dir/", rng.IntN(4)), strings.Repeat("x", rng.IntN(7))
				if old, had := m.paths[path]; had {
					m.left[old] = r.Now
				}
				if rng.IntN(3) == 0 {
					delete(m.paths, path)
					changes = append(changes, buckets.Change{Path: path})
				} else {
					m.paths[path], changes = content, append(changes, r.put(path, content))
				}
			}
			r.apply(changes...)
			deleted := rng.IntN(10) == 0
			if deleted {
				r.deleteBucket()
				clear(m.left) // which ends its holds
			}
			r.Now = r.Now.Add(time.Duration(rng.IntN(3)) * buckets.HoldFor / 2)
			r.endOldHolds()
			repostest.Sweep(r.Rig, 2*buckets.HoldFor)
			if deleted {
				repostest.Finish(r.Rig, repostest.UndoOfNewest(r.Rig))
			}
			m.check(r)
		}
		r.deleteBucket()
		for range 3 {
			r.Now = r.Now.Add(buckets.HoldFor)
			repostest.Sweep(r.Rig, time.Hour)
		}
		r.endOldHolds() // which here comes after the bucket has been erased
		rows := must.Get(r.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{0xf0}, UpperBound: []byte{0xf9}}))
		if rows.First() || r.View().Meta().LogicalBytes != 0 {
			t.Errorf("seed %d: left are the row %x, and %d bytes", seed, rows.Key(), r.View().Meta().LogicalBytes)
		}
		must.Do(rows.Close())
	}
}

func TestListingsByPrefixAndByFolder(t *testing.T) {
	r := newRig(t)
	for _, path := range strings.Fields("a logs logs.txt logs/b logs/deep/c logs/deep/d/e logs/f logs0 logs2/g") {
		r.apply(r.put(path, "x"))
	}
	for q, want := range map[buckets.List]string{
		{}:                                  "a logs logs.txt logs/ logs0 logs2/",
		{Prefix: "logs"}:                    "logs logs.txt logs/b logs/deep/ logs/f logs0 logs2/",
		{Prefix: "logs/"}:                   "logs/b logs/deep/ logs/f",
		{Prefix: "logs/deep/"}:              "logs/deep/c logs/deep/d/",
		{Prefix: "logs/d", Recursive: true}: "logs/deep/c logs/deep/d/e",
		{Prefix: "none"}:                    "",
	} {
		for q.Limit = range 4 {
			if got := strings.Join(r.list(q), " "); got != want {
				t.Errorf("%+v: got %q, want %q", q, got, want)
			}
		}
	}
}

func TestARefusedBatchChangesNothing(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("old", "0123456789"))
	catalogtest.Do(r.Rig, repos.SetQuota{By: r.Admin, Owner: "admin", Limit: 12})
	deletion, stranger := buckets.Change{Path: "old"}, r.NewUser("eve")
	theirs := files.FileInfo{SHA256: catalog.SHA256{1}, Hash: xet.Hash{1}, Size: 1}
	catalogtest.Do(r.Rig, files.RecordFiles{Repo: r.id, User: stranger, Files: []files.File{{FileInfo: theirs}}})

	catalogtest.Refuses(r.Rig, files.FileMissing, r.batch(deletion, buckets.Change{Path: "new", SHA256: theirs.SHA256}))
	catalogtest.Refuses(r.Rig, catalog.Invalid, r.batch(deletion, r.put("../new", "x")))
	catalogtest.Refuses(r.Rig, quotas.OverQuota, r.batch(deletion, r.put("new", "0123456789abc")))
	catalogtest.Refuses(r.Rig, repos.RepoNotFound, buckets.Batch{User: stranger, Repo: r.id, Changes: []buckets.Change{deletion}})
	catalogtest.Do(r.Rig, repos.SetPrivate{User: r.Admin, Repo: r.id})
	catalogtest.Refuses(r.Rig, catalog.Forbidden, buckets.Batch{User: stranger, Repo: r.id, Changes: []buckets.Change{deletion}})
	model{paths: map[string]string{"old": "0123456789"}}.check(r)

	r.apply(r.put("new", "abcdefghijkl"), deletion) // only what is left at the end must fit
}

func TestCommandsForCommitsRefuseABucketAndABatchRefusesAModel(t *testing.T) {
	r := newRig(t)
	file := r.put("a", "x")
	r.apply(file)
	catalogtest.Refuses(r.Rig, catalog.Invalid, committing.MakeCommit{User: r.Admin, Repo: r.id, Summary: "x"})
	catalogtest.Refuses(r.Rig, catalog.Invalid, branching.SetBranch{User: r.Admin, Repo: r.id, Name: "main", Empty: true})
	catalogtest.Refuses(r.Rig, catalog.Invalid, lifecycle.BeginDuplicate{User: r.Admin, Source: r.id, Name: "admin/copy"})
	catalogtest.Refuses(r.Rig, catalog.Invalid, purging.Purge{User: r.Admin, Repo: r.id, SHA256s: []catalog.SHA256{file.SHA256}})
	catalogtest.Refuses(r.Rig, catalog.Invalid, policies.SetRule{User: r.Admin, Repo: r.id, Rule: &policies.Rule{Last: 1}})
	catalogtest.Refuses(r.Rig, catalog.Invalid, buckets.Batch{User: r.Admin, Repo: r.NewRepo("admin/model")})
}

func TestARestoreDoesNotRepublishABucketThatHasChanged(t *testing.T) {
	r := newRig(t)
	catalogtest.Do(r.Rig, repos.SetPrivate{User: r.Admin, Repo: r.id})
	catalogtest.Do(r.Rig, repos.Withhold{})
	r.apply(r.put("secret", "x"))
	if out := catalogtest.Do(r.Rig, repos.Republish{By: r.Admin}); len(out.Public) > 0 || len(out.Changed) != 1 {
		t.Fatalf("got %+v", out)
	}
}

func TestAnUploadOutlastsTheEndOfItsFilesHold(t *testing.T) {
	r := newRig(t)
	r.apply(r.put("a", "x"))
	r.apply(buckets.Change{Path: "a"})
	again := r.put("a", "x")
	r.Now = r.Now.Add(buckets.HoldFor)
	r.endOldHolds()
	r.apply(again)
	model{paths: map[string]string{"a": "x"}}.check(r)
}

func TestTheSameBytesAreFoundUnderEitherXetHash(t *testing.T) {
	for _, committed := range []bool{false, true} {
		r, sum := newRig(t), catalog.SHA256{1}
		for hash := range byte(2) {
			catalogtest.Do(r.Rig, files.RecordFiles{Repo: r.id, User: r.Admin, Files: []files.File{{FileInfo: files.FileInfo{SHA256: sum, Hash: xet.Hash{1, hash}}}}})
			if committed {
				r.apply(buckets.Change{Path: "a", SHA256: sum})
			}
		}
		got := catalogtest.Ask(r.Rig, files.FindByHash{User: r.Admin, Repo: r.id, Hashes: []xet.Hash{{1, 0}, {1, 1}, {1, 2}}})
		if got[0].SHA256 != sum || got[1].SHA256 != sum || got[2] != (files.FileInfo{}) {
			t.Errorf("committed %v: got %+v", committed, got)
		}
	}
}

func TestAPathNeverSeemsToHaveHadNoOtherFile(t *testing.T) {
	r := newRig(t)
	sizes := func(want ...int64) {
		t.Helper()
		seq := catalogtest.Ask(r.Rig, buckets.GetPaths{Repo: r.id, Paths: []string{"a"}}).Entries[0].File.Seq
		got := catalogtest.Ask(r.Rig, buckets.GetEarlier{Repo: r.id, Path: "a", Seq: seq})
		if !slices.EqualFunc(got, want, func(e buckets.Earlier, size int64) bool { return e.Size == size && e.Until <= seq }) {
			t.Fatalf("got %+v, want the sizes %v", got, want)
		}
	}
	r.apply(r.put("a", "1"))
	r.apply(r.put("a", "1"))
	sizes()
	r.apply(r.put("a", "22"))
	r.apply(buckets.Change{Path: "a"})
	r.apply(r.put("a", "333"))
	sizes(2, 1)
	r.apply(buckets.Change{Path: "a"})
	r.Now = r.Now.Add(buckets.HoldFor)
	r.endOldHolds()
	r.apply(r.put("a", "4444"))
	sizes(buckets.AnySize)
}

func TestTheNewestLargeFilesStandInForTheHead(t *testing.T) {
	r := newRig(t)
	large := func(path, letter string) buckets.Change { return r.put(path, strings.Repeat(letter, 256<<10)) }
	latest, step := large("latest", "c"), large("step-1", "d")
	r.apply(large("step-0", "a"), large("latest", "b"))
	r.apply(latest, r.put("log", "x"))
	r.apply(step, buckets.Change{Path: "step-0"})
	if got := catalogtest.Ask(r.Rig, browsing.HeadFiles{Repo: r.id}); !slices.Equal(got, []catalog.SHA256{step.SHA256, latest.SHA256}) {
		t.Errorf("the head has %v", got)
	}
	if got := catalogtest.Ask(r.Rig, buckets.Recent{Repo: r.id, Held: true}); len(got) != 3 || got[1].SHA256 != latest.SHA256 || got[2].Name != "step-0" {
		t.Errorf("with the held files it has %+v", got)
	}
}

func TestNoStepGrowsWithTheBucket(t *testing.T) {
	r := newRig(t)
	fill := func(folder string, n int) (changes []buckets.Change) {
		for i := range n {
			changes = append(changes, r.put(fmt.Sprintf("%s/%04d", folder, i), ""))
		}
		r.apply(changes...)
		return changes
	}
	work := func() catalog.Work {
		v := r.View()
		must.Get(buckets.List{Repo: r.id}.Run(v))
		must.Get(buckets.List{Repo: r.id, Recursive: true, Limit: 5}.Run(v))
		return v.WorkDone()
	}
	fill("a", 10)
	small := work()
	changes := fill("a", 3000)
	if large := work(); large > small+1 {
		t.Errorf("listing took %d units of work, and now %d", small, large)
	}
	for i := range changes {
		changes[i].SHA256 = catalog.SHA256{}
	}
	r.apply(changes...)
	r.Now = r.Now.Add(buckets.HoldFor)
	if steps := r.endOldHolds(); steps < 10 {
		t.Errorf("3,000 holds ended in %d steps", steps)
	}
}

// A step that began at the first key would pass over all that the earlier steps have deleted. A row that is put back there shows it.
func TestErasingGoesOnWhereItStopped(t *testing.T) {
	r := newRig(t)
	var changes []buckets.Change
	for i := range 3 * catalog.StepWrites {
		changes = append(changes, r.put(fmt.Sprintf("%04d", i), ""))
	}
	r.apply(changes...)
	first := append([]byte{0xf1}, catalog.IDKey(r.id).Str("0000")...)
	isThere := func() bool {
		_, closer, err := r.DB.Get(first)
		return err == nil && closer.Close() == nil
	}
	r.deleteBucket()
	r.Now = r.Now.Add(time.Hour)
	catalogtest.Do(r.Rig, files.Sweep{})
	for isThere() {
		catalogtest.Do(r.Rig, lifecycle.Release{})
	}
	must.Do(r.DB.Set(first, catalog.Marshal(buckets.File{}), nil))
	repostest.ReleaseAll(r.Rig)
	rows := must.Get(r.DB.NewIter(&pebble.IterOptions{LowerBound: []byte{0xf0}, UpperBound: []byte{0xf9}}))
	defer rows.Close()
	if !isThere() || !rows.First() || rows.Next() {
		t.Errorf("the first key was passed over again: %v, or a row is left: %x", !isThere(), rows.Key())
	}
}

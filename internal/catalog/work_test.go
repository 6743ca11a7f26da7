package catalog_test

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/must"
)

const bundlesIn140GB = 2200

// storeBundles uploads bundles with three staged copies each, all in one batch.
func storeBundles(r *catalogtest.Rig, n int) []xet.Hash {
	var receipts []storage.Receipt
	for i := range storage.Copies {
		stager := storage.Node{Name: fmt.Sprint("stager-", i), Role: storage.Stager, URL: "http://stager.invalid", BootID: 1}
		receipts = append(receipts, storage.Receipt{Node: catalogtest.Do(r, storage.AddNodes{Nodes: []storage.Node{stager}})[0].ID, BootID: 1, Index: storage.CopyIndex})
	}
	hashes := make([]xet.Hash, n)
	catalog.WriteRows(r.DB, r.Now, func(tx *catalog.Tx) {
		for i := range hashes {
			hashes[i] = sha256.Sum256(catalog.IDKey(tx.Meta().LastID))
			gen := must.Get(storage.OpenUpload{Hash: hashes[i]}.Apply(tx)).Gen
			must.Get(storage.RecordUpload{Ref: bundle.Ref{Gen: gen, Hash: hashes[i], BodyLen: 1, TableLen: uint32(bundle.TableLen(1))}, Receipts: receipts}.Apply(tx))
		}
	})
	return hashes
}

// bigFile has a dedup sample for each bundle, as real files have.
func bigFile(name string, hashes []xet.Hash) files.File {
	f := files.File{FileInfo: files.FileInfo{SHA256: sha256.Sum256([]byte(name)), Hash: sha256.Sum256([]byte("xet" + name)), Size: int64(len(hashes)) << 26}, Recipe: files.Recipe{Bundles: hashes}}
	for i, hash := range hashes {
		if i < files.MaxSamples {
			f.Samples = append(f.Samples, files.Sample(hash))
		}
		if i < files.MaxInlineTerms {
			f.Terms = append(f.Terms, files.Term{Bundle: uint32(i), End: 1024, Size: 1 << 26})
		}
	}
	return f
}

func record(r *catalogtest.Rig, repo catalog.RepoID, path string, hashes []xet.Hash) trees.Change {
	f := bigFile(path, hashes)
	catalogtest.Do(r, files.RecordFiles{Repo: repo, User: r.Admin, Files: []files.File{f}})
	return trees.Change{Path: path, Kind: trees.Large, SHA256: f.SHA256, Size: -1}
}

func cost(r *catalogtest.Rig, cmd any) catalog.Work {
	r.T.Helper()
	start := time.Now()
	work, err := catalog.DryRun(r.DB, r.Now, cmd, func(*catalog.Tx) {})
	if err != nil {
		r.T.Fatalf("%T: %v", cmd, err)
	}
	r.T.Logf("%T: %d units in %v", cmd, work, time.Since(start).Round(time.Millisecond))
	return work
}

func duplicate(r *catalogtest.Rig, repo catalog.RepoID, name string) catalog.RepoID {
	id := catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: repo, Name: name})
	for !catalogtest.Do(r, lifecycle.ContinueDuplicate{User: r.Admin, Repo: id}).Done {
	}
	return id
}

// cleanUp runs cleanup until whatever nothing holds is gone.
func cleanUp(r *catalogtest.Rig) {
	for catalogtest.Do(r, lifecycle.Release{}) {
	}
	for range 2 {
		for step := (&files.Sweep{}); step != nil; step = catalogtest.Do(r, *step).Next {
		}
	}
}

func TestOneFileUnderManyPathsIsJudgedOnce(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	change := record(r, repo, "weights", storeBundles(r, bundlesIn140GB))
	r.Commit(repo, change)
	pull := committing.MakeCommit{User: r.NewUser("reader"), Repo: repo, NewPull: true, Summary: "copies"}
	for i := range 2000 {
		change.Path = fmt.Sprint("copy-", i)
		pull.Changes = append(pull.Changes, change)
	}
	if work := cost(r, pull); work > 2*bundlesIn140GB+2000*12 {
		t.Errorf("the pull request cost %d", work)
	}
	merge := discussions.Merge{User: r.Admin, Repo: repo, Num: catalogtest.Do(r, pull).Pull}
	if work := cost(r, merge); work > 2*bundlesIn140GB+2000*12 {
		t.Errorf("its merge cost %d", work)
	}
	same := make([]catalog.SHA256, 1000)
	for i := range same {
		same[i] = change.SHA256
	}
	catalogtest.Ask(r, files.LostFiles{Repo: repo, SHA256s: same})
	if _, err := catalog.Result[[]files.Located](catalog.Answer(r.View(), catalog.NewRequest(repos.FindFiles{User: r.Admin, Repo: repo, SHA256s: same}))); catalog.CodeOf(err) != catalog.TooLarge {
		t.Errorf("an answer of 1,000 recipes gave %v", err)
	}
}

// prepare runs the steps, and calls between after each.
func prepare(r *catalogtest.Rig, repo catalog.RepoID, sums []catalog.SHA256, between func(files.PrepareFiles)) {
	for step := (files.PrepareFiles{User: r.Admin, Repo: repo, SHA256s: sums}); len(step.SHA256s) > 0; {
		between(step)
		last := catalogtest.Do(r, step)
		step.SHA256s, step.Resume = step.SHA256s[last.Done:], last.Resume
	}
}

func TestAPreparedCommitOnlyConfirms(t *testing.T) {
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/model"), storeBundles(r, bundlesIn140GB)
	r.Commit(repo, record(r, repo, "old", hashes))
	a, b := record(r, repo, "a", hashes[:2000]), record(r, repo, "b", hashes[2000:])
	a.Size, b.Size = 2000<<26, 200<<26
	sums := []catalog.SHA256{a.SHA256, b.SHA256}
	prepare(r, repo, sums, func(step files.PrepareFiles) {
		if work := cost(r, step); work > 2000 {
			t.Errorf("a step cost %d", work)
		}
	})
	commit := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "new", Changes: []trees.Change{a, b}}
	if work := cost(r, commit); work > 500 {
		t.Errorf("the commit cost %d", work)
	}
	catalogtest.Do(r, commit)
	for len(sums) > 0 {
		sums = sums[catalogtest.Do(r, files.IndexFiles{Repo: repo, SHA256s: sums}).Done:]
	}
	for i, want := range map[int]trees.Change{0: a, 1999: a, 2000: b, 2199: b} {
		if found := catalogtest.Ask(r, repos.FindChunk{User: r.Admin, Repo: repo, Chunk: hashes[i]}); found.SHA256 != want.SHA256 {
			t.Errorf("chunk %d leads to the old file", i)
		}
	}
	catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo})
	cleanUp(r)
	if r.View().Meta().Bundles != 0 {
		t.Errorf("%d bundles are left", r.View().Meta().Bundles)
	}
}

// Whatever comes between two steps of a preparation, it ends, and the commit sees a loss in a bundle that it had passed.
func TestEventsBetweenTheStepsOfAPreparation(t *testing.T) {
	for name, event := range map[string]func(*catalogtest.Rig, catalog.RepoID, []xet.Hash){
		"nothing else":   func(*catalogtest.Rig, catalog.RepoID, []xet.Hash) {},
		"recorded again": func(r *catalogtest.Rig, repo catalog.RepoID, hashes []xet.Hash) { record(r, repo, "a", hashes) },
		"retired":        func(r *catalogtest.Rig, _ catalog.RepoID, _ []xet.Hash) { catalogtest.Do(r, files.Sweep{}) },
		"another begins": func(r *catalogtest.Rig, repo catalog.RepoID, hashes []xet.Hash) {
			catalogtest.Do(r, files.PrepareFiles{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{bigFile("a", hashes).SHA256}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := catalogtest.New(t)
			repo, hashes := r.NewRepo("admin/model"), storeBundles(r, 500)
			change, steps := record(r, repo, "a", hashes), 0
			prepare(r, repo, []catalog.SHA256{change.SHA256}, func(files.PrepareFiles) {
				steps++
				if steps == 3 {
					g := storage.CurrentGeneration(r.View(), hashes[0])
					catalogtest.Do(r, storage.MarkPieces{Missing: []storage.Location{{Node: g.Copies[0].Node, Gen: g.Ref.Gen, Attempt: g.Ref.Gen, Index: storage.CopyIndex}}})
					event(r, repo, hashes)
				}
			})
			catalogtest.Refuses(r, storage.NotDurable, committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "a", Changes: []trees.Change{change}})
			cleanUp(r)
			cleanUp(r)
			if r.View().Meta().Bundles != 0 {
				t.Errorf("%d bundles are left", r.View().Meta().Bundles)
			}
		})
	}
}

func TestCommandOverBudgetChangesNothingAndFitsInParts(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/model"), storeBundles(r, bundlesIn140GB)
	cmd := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "too much"}
	for i := range 160 {
		cmd.Changes = append(cmd.Changes, record(r, repo, fmt.Sprint("file-", i), hashes))
	}
	before := *r.View().Meta()
	catalogtest.Refuses(r, catalog.TooLarge, cmd)
	before.LastCommand++
	if held := storage.IsReferenced(r.View(), hashes[0]); held || *r.View().Meta() != before || files.IsCommitted(r.View(), repo, cmd.Changes[0].SHA256) {
		t.Fatalf("the refused commit left a reference (%v) and %+v", held, r.View().Meta())
	}
	r.Commit(repo, cmd.Changes[:80]...)
	r.Commit(repo, cmd.Changes[80:]...)
}

func TestWorkDoesNotDependOnWhatIsCached(t *testing.T) {
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/model"), storeBundles(r, 500)
	cmd := committing.MakeCommit{User: r.Admin, Repo: repo, Summary: "weights", Changes: []trees.Change{record(r, repo, "weights", hashes)}}
	cold := cost(r, cmd)
	must.Do(r.DB.Flush())
	warm, _ := catalog.DryRun(r.DB, r.Now, cmd, func(tx *catalog.Tx) {
		storage.AllStand(tx.View, hashes, storage.Gone)
		clear(catalog.Memo[catalog.NodeID, *storage.Node](tx.View))
	})
	if cold != warm || cold < 500*4 {
		t.Errorf("the commit cost %d from the disk and %d from its cache", cold, warm)
	}
}

func TestEntryOverItsAllowanceLeavesNoTraceAndRunsOnceLater(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	e := catalog.Entry{Request: catalog.NewRequest(committing.MakeCommit{User: r.Admin, Repo: repo, NewPull: true, Summary: "weights",
		Changes: []trees.Change{record(r, repo, "weights", storeBundles(r, 100))}}), ID: [16]byte{15: 1}, Time: r.Now}
	send := func(allowance catalog.Work) (committing.Committed, error) {
		e.Allowance = allowance
		b := r.DB.NewIndexedBatch()
		var reply catalog.Reply
		must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
		must.Do(b.Commit(pebble.NoSync))
		return catalog.Result[committing.Committed](reply)
	}
	before := *r.View().Meta()
	if _, err := send(500); catalog.CodeOf(err) != catalog.OverAllowance || *r.View().Meta() != before {
		t.Fatalf("got %v and %+v", err, r.View().Meta())
	}
	for _, allowance := range []catalog.Work{catalog.CommandBudget, 500} {
		if made, err := send(allowance); err != nil || made.Pull != 1 {
			t.Fatalf("with %d: %+v, %v", allowance, made, err)
		}
	}
}

// A step that only reads writes nothing by which to notice that it has run long.
func TestCopyOfWeakFilesStopsAtItsStep(t *testing.T) {
	t.Parallel()
	r := catalogtest.New(t)
	repo, hashes := r.NewRepo("admin/model"), storeBundles(r, bundlesIn140GB)
	var changes []trees.Change
	for i := range 20 {
		changes = append(changes, record(r, repo, fmt.Sprint("file-", i), hashes))
	}
	r.Commit(repo, changes...)
	g := storage.CurrentGeneration(r.View(), hashes[len(hashes)-1])
	for at := range g.Pieces() {
		catalogtest.Do(r, storage.MarkPieces{Missing: []storage.Location{at}})
	}
	step := lifecycle.ContinueDuplicate{User: r.Admin, Repo: catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: repo, Name: "admin/copy"})}
	if work := cost(r, step); work > catalog.StepWork+3*bundlesIn140GB || len(catalogtest.Do(r, step).Weak) == 0 {
		t.Errorf("the step cost %d, or found nothing weak", work)
	}
}

func TestFailedDuplicateLetsGoOfDeletedData(t *testing.T) {
	t.Parallel()
	const abandonIdle = 30 * time.Minute
	for name, end := range map[string]func(r *catalogtest.Rig, source, copied catalog.RepoID){
		"its gateway gives up": func(r *catalogtest.Rig, _, copied catalog.RepoID) {
			catalogtest.Do(r, lifecycle.AbandonDuplicate{User: r.Admin, Repo: copied})
		},
		"its gateway has gone": func(r *catalogtest.Rig, _, _ catalog.RepoID) { r.Now = r.Now.Add(abandonIdle + time.Second) },
		"its source is deleted": func(r *catalogtest.Rig, source, _ catalog.RepoID) {
			catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: source})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := catalogtest.New(t)
			repo := r.NewRepo("admin/model")
			r.Commit(repo, record(r, repo, "a", storeBundles(r, catalog.StepWrites)), record(r, repo, "b", storeBundles(r, catalog.StepWrites)))
			copied := catalogtest.Do(r, lifecycle.BeginDuplicate{User: r.Admin, Source: repo, Name: "admin/copy"})
			r.Now = r.Now.Add(abandonIdle)
			catalogtest.Do(r, lifecycle.ContinueDuplicate{User: r.Admin, Repo: copied})
			r.Now = r.Now.Add(abandonIdle)
			r.Commit(repo, trees.Change{Path: "a"}, trees.Change{Path: "b"})
			catalogtest.Do(r, branching.Squash{User: r.Admin, Repo: repo, Branch: "main", Summary: "squash"})
			cleanUp(r)
			if r.View().Meta().Bundles != catalog.StepWrites {
				t.Fatalf("a copy under way holds %d bundles", r.View().Meta().Bundles)
			}
			end(r, repo, copied)
			cleanUp(r)
			if r.View().Meta().Bundles != 0 {
				t.Errorf("%d bundles are left", r.View().Meta().Bundles)
			}
		})
	}
}

func TestPayer(t *testing.T) {
	for want, args := range map[uint64]any{1: committing.MakeCommit{User: 1, Repo: 9}, 2: accounts.CreateToken{By: 2, User: "ann"}, 3: browsing.Diff{Repo: 3}, 0: lifecycle.Release{}} {
		if got := catalog.NewRequest(args).Payer(); got != want {
			t.Errorf("%T is charged to %d, not %d", args, got, want)
		}
	}
}

// A replica of the fifth release reads no node's row then, and all replicas must run out of an allowance together.
func TestDemandingTopUpsReadsNoNodeWhileNoneIsDown(t *testing.T) {
	r := catalogtest.NewAt(t, catalog.V5)
	if work := cost(r, storage.DemandTopUps{Hashes: storeBundles(r, 1)}); work != 2 {
		t.Errorf("it cost %d, and not one unit each for the bundle and its generation", work)
	}
}

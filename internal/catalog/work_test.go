package catalog

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"granary/internal/format/bundle"
	"granary/internal/format/xet"
)

const bundlesIn140GB = 2200

// storeBundles writes bundles with three staged copies straight into the tables.
func (r *hubRig) storeBundles(n int) []xet.Hash {
	b := r.db.NewIndexedBatch()
	tx := &Tx{View: NewView(b), batch: b, Now: r.now}
	tx.rows = map[string][]byte{}
	tx.Meta()
	var copies Pieces
	for id := NodeID(1); id <= Copies; id++ {
		tx.putNode(Node{ID: id, Role: Stager, Verified: true})
		copies = append(copies, Piece{Node: id, Attempt: 1})
	}
	hashes := make([]xet.Hash, n)
	for i := range hashes {
		gen := tx.newID()
		hashes[i] = sha256.Sum256(idKey(gen))
		bundles.put(tx, hashes[i][:], bundleRow{Gen: gen})
		idleBundles.put(tx, hashes[i][:], idle{})
		tx.changeGeneration(Generation{}, Generation{Ref: bundle.Ref{Gen: gen, Hash: hashes[i], BodyLen: 1}, Copies: copies})
	}
	metas.put(tx, nil, *tx.meta)
	check(b.Commit(pebble.NoSync))
	return hashes
}

// bigFile has a dedup sample for each bundle, as real files have.
func bigFile(name string, hashes []xet.Hash) File {
	f := File{FileInfo{SHA256: sha256.Sum256([]byte(name)), Hash: sha256.Sum256([]byte("xet" + name)), Size: int64(len(hashes)) << 26}, Recipe{Bundles: hashes}}
	for i, hash := range hashes {
		if i < MaxSamples {
			f.Samples = append(f.Samples, Sample(hash))
		}
		if i < MaxInlineTerms {
			f.Terms = append(f.Terms, Term{Bundle: uint32(i), End: 1024, Size: 1 << 26})
		}
	}
	return f
}

func (r *hubRig) record(repo RepoID, path string, hashes []xet.Hash) Change {
	f := bigFile(path, hashes)
	hubDo(r, RecordFiles{repo, r.admin, []File{f}})
	return Change{Path: path, Kind: Large, SHA256: f.SHA256, Size: -1}
}

// try applies an entry without keeping its changes.
func (r *hubRig) try(cmd any, allowance Work, prepare func(*Tx)) (Work, error) {
	b := r.db.NewIndexedBatch()
	defer b.Close()
	tx := &Tx{View: NewView(b), batch: b, Now: r.now}
	tx.rows = map[string][]byte{}
	prepare(tx)
	e := Entry{Request: NewRequest(cmd), Allowance: allowance}
	op, args, _ := e.decode()
	_, err := tx.run(e, func(tx *Tx) (any, error) { return op.apply(tx, args) })
	return tx.done(), err
}

func (r *hubRig) cost(cmd any) Work {
	r.t.Helper()
	start := time.Now()
	work, err := r.try(cmd, 0, func(*Tx) {})
	if err != nil {
		r.t.Fatalf("%T: %v", cmd, err)
	}
	r.t.Logf("%T: %d units in %v", cmd, work, time.Since(start).Round(time.Millisecond))
	return work
}

func (r *hubRig) duplicate(repo RepoID, name string) RepoID {
	id := hubDo(r, BeginDuplicate{User: r.admin, Source: repo, Name: name})
	for !hubDo(r, ContinueDuplicate{r.admin, id}).Done {
	}
	return id
}

// cleanUp runs cleanup until whatever nothing holds is gone.
func (r *hubRig) cleanUp() {
	for hubDo(r, Release{}) {
	}
	for range 2 {
		for step := (&Sweep{}); step != nil; step = hubDo(r, *step).Next {
		}
	}
}

func TestOneFileUnderManyPathsIsJudgedOnce(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/model")
	change := r.record(repo, "weights", r.storeBundles(bundlesIn140GB))
	r.commit(repo, change)
	pull := MakeCommit{User: r.user("reader"), Repo: repo, NewPull: true, Summary: "copies"}
	for i := range 2000 {
		change.Path = fmt.Sprint("copy-", i)
		pull.Changes = append(pull.Changes, change)
	}
	if work := r.cost(pull); work > 2*bundlesIn140GB+2000*12 {
		t.Errorf("the pull request cost %d", work)
	}
	merge := Merge{User: r.admin, Repo: repo, Num: hubDo(r, pull).Pull}
	if work := r.cost(merge); work > 2*bundlesIn140GB+2000*12 {
		t.Errorf("its merge cost %d", work)
	}
	same := make([]SHA256, 1000)
	for i := range same {
		same[i] = change.SHA256
	}
	hubAsk(r, LostFiles{repo, same})
	if _, err := Result[[]Located](Answer(r.view(), NewRequest(FindFiles{User: r.admin, Repo: repo, SHA256s: same}))); CodeOf(err) != TooLarge {
		t.Errorf("an answer of 1,000 recipes gave %v", err)
	}
}

func TestCommandOverBudgetChangesNothingAndFitsInParts(t *testing.T) {
	t.Parallel()
	r := newHubRig(t)
	repo, hashes := r.repo("admin/model"), r.storeBundles(bundlesIn140GB)
	cmd := MakeCommit{User: r.admin, Repo: repo, Summary: "too much"}
	for i := range 160 {
		cmd.Changes = append(cmd.Changes, r.record(repo, fmt.Sprint("file-", i), hashes))
	}
	before := *r.view().Meta()
	hubRefuses(r, TooLarge, cmd)
	before.Step++
	if b, _ := bundles.get(r.view(), hashes[0][:]); b.Refs != 0 || *r.view().Meta() != before || r.view().committed(repo, cmd.Changes[0].SHA256) {
		t.Fatalf("the refused commit left %+v and %+v", b, r.view().Meta())
	}
	r.commit(repo, cmd.Changes[:80]...)
	r.commit(repo, cmd.Changes[80:]...)
}

func TestWorkDoesNotDependOnWhatIsCached(t *testing.T) {
	r := newHubRig(t)
	repo, hashes := r.repo("admin/model"), r.storeBundles(500)
	cmd := MakeCommit{User: r.admin, Repo: repo, Summary: "weights", Changes: []Change{r.record(repo, "weights", hashes)}}
	cold := r.cost(cmd)
	check(r.db.Flush())
	warm, _ := r.try(cmd, 0, func(tx *Tx) { tx.all(hashes, func(Health) bool { return true }); clear(tx.nodes) })
	if cold != warm || cold < 500*4 {
		t.Errorf("the commit cost %d from the disk and %d from its cache", cold, warm)
	}
}

func TestEntryOverItsAllowanceLeavesNoTraceAndRunsOnceLater(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/model")
	e := Entry{Request: NewRequest(MakeCommit{User: r.admin, Repo: repo, NewPull: true, Summary: "weights",
		Changes: []Change{r.record(repo, "weights", r.storeBundles(100))}}), ID: [16]byte{15: 1}, Time: r.now}
	send := func(allowance Work) (Committed, error) {
		e.Allowance = allowance
		b := r.db.NewIndexedBatch()
		var reply Reply
		check(Unmarshal(Machine{}.Apply(b, 0, Marshal(e)), &reply))
		check(b.Commit(pebble.NoSync))
		return Result[Committed](reply)
	}
	before := *r.view().Meta()
	if _, err := send(500); CodeOf(err) != OverAllowance || *r.view().Meta() != before {
		t.Fatalf("got %v and %+v", err, r.view().Meta())
	}
	for _, allowance := range []Work{CommandBudget, 500} {
		if made, err := send(allowance); err != nil || made.Pull != 1 {
			t.Fatalf("with %d: %+v, %v", allowance, made, err)
		}
	}
}

// Every step that handles a file whole must fit the largest, or cleanup would stop at it for good.
func TestLargestFileFitsEveryStep(t *testing.T) {
	t.Parallel()
	r := newHubRig(t)
	repo, hashes := r.repo("admin/model"), r.storeBundles(MaxFileBundles)
	change := r.record(repo, "weights", hashes)
	r.cost(MakeCommit{User: r.admin, Repo: repo, Summary: "weights", Changes: []Change{change}})
	r.commit(repo, change)
	hubAsk(r, GetFile{Repo: repo, SHA256: change.SHA256})
	hubAsk(r, FindFiles{User: r.admin, Repo: repo, SHA256s: []SHA256{change.SHA256}})
	hubAsk(r, WeakBundles{repo, []SHA256{change.SHA256}})
	copied := r.duplicate(repo, "admin/copy")

	// The last bundle is lost, and the file is uploaded again in other bundles.
	var lost MarkPieces
	g := r.view().current(hashes[len(hashes)-1])
	for at := range g.Pieces() {
		lost.Missing = append(lost.Missing, at)
	}
	hubDo(r, lost)
	heal := RecordFiles{repo, r.admin, []File{bigFile("weights", r.storeBundles(MaxFileBundles))}}
	if work := r.cost(heal); work > CommandBudget-4*stepWork {
		t.Errorf("healing costs %d, which leaves no room for the rest of its batch", work)
	}
	hubDo(r, heal)
	if len(hubAsk(r, LostFiles{repo, []SHA256{change.SHA256}})) != 0 {
		t.Error("the file is still lost")
	}

	r.commit(repo, Change{Path: "weights"})
	hubDo(r, Squash{User: r.admin, Repo: repo, Branch: "main", Summary: "squash"})
	for hubDo(r, Reclaim{r.admin, repo}).More {
	}
	hubDo(r, DeleteRepo{r.admin, copied})
	if r.cleanUp(); r.view().Meta().Bundles != 0 || r.view().Meta().LogicalBytes != 0 {
		t.Errorf("cleanup left %+v", r.view().Meta())
	}
}

func TestLargeHonestCommitsFit(t *testing.T) {
	t.Parallel()
	r := newHubRig(t)
	repo := r.repo("admin/model")
	checkpoints := MakeCommit{User: r.admin, Repo: repo, Summary: "ten of 140 GB"}
	for i := range 10 {
		checkpoints.Changes = append(checkpoints.Changes, r.record(repo, fmt.Sprint("checkpoint-", i), r.storeBundles(bundlesIn140GB)))
	}
	r.cost(MakeCommit{User: r.admin, Repo: repo, Summary: "one of 140 GB", Changes: checkpoints.Changes[:1]})
	r.cost(checkpoints)
	hubDo(r, checkpoints)

	// As many paths and folders as one commit can have, each path a file in a bundle of its own.
	pull, upload := MakeCommit{User: r.admin, Repo: repo, NewPull: true, Summary: "samples"}, RecordFiles{Repo: repo, User: r.admin}
	for i, hash := range r.storeBundles(MaxChanges) {
		path := fmt.Sprintf("sample-%d/%s/image.png", i, strings.Repeat("x", 40))
		upload.Files = append(upload.Files, bigFile(path, []xet.Hash{hash}))
		pull.Changes = append(pull.Changes, Change{Path: path, Kind: Large, SHA256: upload.Files[i].SHA256, Size: -1})
	}
	hubDo(r, upload)
	r.cost(pull)
	made := hubDo(r, pull)
	if thread := hubAsk(r, GetDiscussion{repo, made.Pull}); len(thread.Changes) != MaxChanges {
		t.Errorf("the pull request lists %d changes", len(thread.Changes))
	}
	r.cost(Merge{User: r.admin, Repo: repo, Num: made.Pull})
	hubDo(r, Merge{User: r.admin, Repo: repo, Num: made.Pull})
	for _, id := range []RepoID{r.duplicate(repo, "admin/copy"), repo} {
		hubDo(r, DeleteRepo{r.admin, id})
	}
	if r.cleanUp(); r.view().Meta().Bundles != 0 {
		t.Errorf("cleanup left %+v", r.view().Meta())
	}
}

// A step that only reads writes nothing by which to notice that it has run long.
func TestCopyOfWeakFilesStopsAtItsStep(t *testing.T) {
	r := newHubRig(t)
	repo, hashes := r.repo("admin/model"), r.storeBundles(bundlesIn140GB)
	var changes []Change
	for i := range 20 {
		changes = append(changes, r.record(repo, fmt.Sprint("file-", i), hashes))
	}
	r.commit(repo, changes...)
	g := r.view().current(hashes[len(hashes)-1])
	hubDo(r, MarkPieces{[]Location{g.locate(g.Copies[0], CopyIndex)}})
	step := ContinueDuplicate{r.admin, hubDo(r, BeginDuplicate{User: r.admin, Source: repo, Name: "admin/copy"})}
	if work := r.cost(step); work > stepWork+3*bundlesIn140GB || len(hubDo(r, step).Weak) == 0 {
		t.Errorf("the step cost %d, or found nothing weak", work)
	}
}

func TestFailedDuplicateLetsGoOfDeletedData(t *testing.T) {
	for name, end := range map[string]func(r *hubRig, source, copied RepoID){
		"its gateway gives up": func(r *hubRig, _, copied RepoID) { hubDo(r, AbandonDuplicate{r.admin, copied}) },
		"its gateway has gone": func(r *hubRig, _, _ RepoID) { r.now = r.now.Add(abandonIdle + time.Second) },
		"its source is deleted": func(r *hubRig, source, _ RepoID) {
			hubDo(r, DeleteRepo{r.admin, source})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newHubRig(t)
			repo := r.repo("admin/model")
			r.commit(repo, r.record(repo, "a", r.storeBundles(stepWrites)), r.record(repo, "b", r.storeBundles(stepWrites)))
			copied := hubDo(r, BeginDuplicate{User: r.admin, Source: repo, Name: "admin/copy"})
			r.now = r.now.Add(abandonIdle)
			hubDo(r, ContinueDuplicate{r.admin, copied})
			r.now = r.now.Add(abandonIdle)
			r.commit(repo, Change{Path: "a"}, Change{Path: "b"})
			hubDo(r, Squash{User: r.admin, Repo: repo, Branch: "main", Summary: "squash"})
			if r.cleanUp(); r.view().Meta().Bundles != stepWrites {
				t.Fatalf("a copy under way holds %d bundles", r.view().Meta().Bundles)
			}
			end(r, repo, copied)
			if r.cleanUp(); r.view().Meta().Bundles != 0 {
				t.Errorf("%d bundles are left", r.view().Meta().Bundles)
			}
		})
	}
}

func TestOneUserCannotUseUpDeviceLogins(t *testing.T) {
	r := newHubRig(t)
	greedy, accepted := r.user("greedy"), 0
	for i := range maxApprovals {
		if _, err := hubTry(r, ApproveDevice{User: greedy, Code: UserCode(fmt.Sprint(i))}); err == nil {
			accepted++
		}
	}
	hubDo(r, ApproveDevice{User: r.admin, Code: UserCode("laptop")})
	if accepted != maxUserApprovals {
		t.Errorf("one user has %d approvals waiting", accepted)
	}
	// Both a claim and an expiry give the user room again.
	hubDo(r, ClaimDevice{UserCode("0"), HashToken("device")})
	hubDo(r, ApproveDevice{User: greedy, Code: UserCode("next")})
	hubRefuses(r, Invalid, ApproveDevice{User: greedy, Code: UserCode("later")})
	r.now = r.now.Add(DeviceWindow + time.Second)
	hubDo(r, ApproveDevice{User: greedy, Code: UserCode("later")})
	if hubAsk(r, DeviceAnswered{UserCode("1")}) {
		t.Error("an expired approval was kept")
	}
}

func TestThreadStaysSmallEnoughToRead(t *testing.T) {
	r := newHubRig(t)
	repo, long := r.repo("admin/model"), strings.Repeat("x", maxComment)
	num := hubDo(r, OpenDiscussion{User: r.admin, Repo: repo, Title: "talk"}).Num
	comment := Discuss{User: r.admin, Repo: repo, Num: num, Type: Commented, Comment: long}
	for range maxThreadText / maxComment {
		hubDo(r, comment)
	}
	hubRefuses(r, Invalid, comment)
	hubRefuses(r, Invalid, EditComment{User: r.admin, Repo: repo, Num: num, Event: 1, Text: long})
	hubDo(r, EditComment{User: r.admin, Repo: repo, Num: num, Event: 2, Hide: true})
	hubDo(r, comment)
}

func TestListingOfLongPathsComesInSmallerPages(t *testing.T) {
	r := newHubRig(t)
	repo, folder := r.repo("admin/model"), strings.Repeat(strings.Repeat("x", 250)+"/", 4)
	var changes []Change
	for i := range 3000 {
		changes = append(changes, Change{Path: fmt.Sprint(folder, i), Kind: Inline})
	}
	r.commit(repo, changes...)
	root := hubAsk(r, Resolve{Repo: repo}).Root
	if first := hubAsk(r, ListTree{Repo: repo, Root: root, Recursive: true}); first.Next == "" || len(r.list(repo, root, 0)) != 3004 {
		t.Errorf("the first page has %d entries, and all have %d", len(first.Entries), len(r.list(repo, root, 0)))
	}
}

func TestPayer(t *testing.T) {
	for want, args := range map[uint64]any{1: MakeCommit{User: 1, Repo: 9}, 2: CreateToken{By: 2, User: "ann"}, 3: Diff{Repo: 3}, 0: Release{}} {
		if got := NewRequest(args).Payer(); got != want {
			t.Errorf("%T is charged to %d, not %d", args, got, want)
		}
	}
}

// A released replica applies the same log, and has no budget.
func TestNoBudgetBeforeVersion2(t *testing.T) {
	r := newHubRig(t)
	repo := r.repo("admin/model")
	cmd := MakeCommit{User: r.admin, Repo: repo, Summary: "weights", Changes: []Change{{Path: "a", Kind: Inline}}}
	for version, want := range map[Version]Code{V1: "", V2: TooLarge} {
		b := r.db.NewIndexedBatch()
		tx := &Tx{View: NewView(b), batch: b}
		tx.Meta().Version = version
		_, err := tx.run(Entry{Request: NewRequest(cmd)}, func(tx *Tx) (any, error) {
			for range CommandBudget {
				tx.charge(readPrice)
			}
			return nil, nil
		})
		if check(b.Close()); CodeOf(err) != want {
			t.Errorf("version %d gave %v", version, err)
		}
	}
}

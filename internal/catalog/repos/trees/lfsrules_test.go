package trees_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/must"
)

// ruledRepo is a repository whose commits add rules, as a gateway's do.
type ruledRepo struct {
	*catalogtest.Rig
	id catalog.RepoID
}

func newRuledRepo(t *testing.T) ruledRepo {
	r := catalogtest.New(t)
	return ruledRepo{r, r.NewRepo("admin/m")}
}

func (r ruledRepo) large(path string) trees.Change { return r.Put(r.id, path, trees.Large, path) }
func (r ruledRepo) own(text string) trees.Change {
	return r.Put(r.id, trees.AttributesPath, trees.Inline, text)
}
func (r ruledRepo) head() revisions.Commit {
	return catalogtest.Ask(r.Rig, revisions.Resolve{Repo: r.id})
}

func (r ruledRepo) command(changes ...trees.Change) committing.MakeCommit {
	return committing.MakeCommit{User: r.Admin, Repo: r.id, Summary: fmt.Sprint(r.Sent), Changes: changes, AddRules: true}
}

func (r ruledRepo) commit(changes ...trees.Change) { catalogtest.Do(r.Rig, r.command(changes...)) }

func (r ruledRepo) propose(changes ...trees.Change) discussions.Merge {
	commit := r.command(changes...)
	commit.NewPull = true
	return discussions.Merge{User: r.Admin, Repo: r.id, Num: catalogtest.Do(r.Rig, commit).Pull, AddRules: true}
}

// check wants a rule for every large file of main and no other, and `own` as the user's part. It returns the whole text.
func (r ruledRepo) check(own string) string {
	r.T.Helper()
	root := r.head().Root
	entry := catalogtest.Ask(r.Rig, browsing.Stat{Repo: r.id, Root: root, Path: trees.AttributesPath})
	text := string(catalogtest.Ask(r.Rig, browsing.GetBlob{Repo: r.id, SHA256: entry.SHA256}))
	rules := gitrules.Compile(gitrules.LFSRules(text))
	for _, e := range r.List(r.id, root, 0) {
		named := must.Get(rules.Match(e.Name, false, func(int) error { return nil })) == gitrules.Matched
		if e.IsFile() && named != (e.Kind == trees.Large) {
			r.T.Fatalf("%s has the wrong rule in %.500q", e.Name, text)
		}
	}
	if gitrules.WithoutAdded(gitrules.Exceptions{}.Cut(text)) != own {
		r.T.Fatalf("the user's part of %.500q is not %.500q", text, own)
	}
	repostest.Recount(r.Rig, r.id)
	return text
}

func TestRulesOutliveAReplacedOrDeletedFile(t *testing.T) {
	r := newRuledRepo(t)
	r.Commit(r.id, r.large("old/a"), r.large("old/gone"), r.large("deleted/a"), r.large("shrunk"))
	r.commit(trees.Change{Path: "old/gone"}, trees.Change{Path: "deleted"}, r.Put(r.id, "shrunk", trees.Inline, "s"), r.large("old/b"))
	if text := r.check(""); strings.Count(text, "\n") != 2 || !r.head().Covered {
		t.Errorf("two files have the rules %q", text)
	}
	r.commit(r.own("old/* -filter"))
	r.check("old/* -filter\n")
	before := r.head().ID
	r.commit(r.own("old/* -filter"))
	if r.head().ID != before {
		t.Error("the same file made another commit")
	}
	r.commit(trees.Change{Path: trees.AttributesPath})
	r.check("")

	dropped := r.large("old/a")
	catalogtest.Do(r.Rig, purging.DropFiles{User: r.Admin, Repo: r.id, Branch: "main", Files: []trees.Change{dropped}, Request: 7})
	repostest.Purge(r.Rig, r.id, 7, dropped.SHA256)
	r.commit(r.own("# new\n"))
	repostest.Finish(r.Rig, repostest.UndoOfNewest(r.Rig))
	if text := r.check("# new\n"); !strings.Contains(text, "/old/a ") {
		t.Errorf("the undo left %q", text)
	}
}

func TestRulesAreAddedToAFileInBundles(t *testing.T) {
	r, own := newRuledRepo(t), strings.Repeat("# long\n", 1000)
	r.Commit(r.id, r.Put(r.id, trees.AttributesPath, trees.Stored, own))
	r.commit(r.large("a"))
	if r.head().Covered {
		t.Error("a commit that could not read the rules claims to have them all")
	}
	commit := r.command(r.large("b"))
	commit.StoredAttributes = []byte(own)
	catalogtest.Do(r.Rig, commit)
	r.check(own)
}

func TestAddedRulesNeverConflict(t *testing.T) {
	r := newRuledRepo(t)
	r.commit(r.own("# base\n"), r.large("base"))
	a, b := r.propose(r.large("a")), r.propose(r.large("b"))
	edit, rival, late := r.propose(r.own("# edit\n"), r.large("c")), r.propose(r.own("# rival\n")), r.propose(r.large("d"))
	r.commit(r.large("main"))
	catalogtest.Do(r.Rig, a)
	catalogtest.Do(r.Rig, b)
	r.check("# base\n")
	catalogtest.Do(r.Rig, edit)
	catalogtest.Refuses(r.Rig, catalog.Exists, rival)
	catalogtest.Do(r.Rig, late)
	r.check("# edit\n")
}

func TestRulesOfTheLargestCommitsStaySmall(t *testing.T) {
	t.Parallel()
	r := newRuledRepo(t)
	file := r.large("f")
	many := func(format string) (changes []trees.Change) {
		for i := range trees.MaxChanges {
			file.Path = fmt.Sprintf(format, i%1000, i)
			changes = append(changes, file)
		}
		return changes
	}
	catalogtest.Do(r.Rig, r.propose(many("csv/%d/%d.csv")...))
	r.commit(many("hashes/%d/%x")...)
	r.commit(many("kinds/%d/data.%d")...)
	if text := r.check(""); len(text) > 80<<10 {
		t.Errorf("the rules have %d bytes", len(text))
	}
	// The tree is now too large to go through, so a new file keeps the old rules.
	r.commit(r.own("# mine\n"))
	before := r.head().ID
	r.commit(r.own("# mine\n"))
	if r.head().ID != before {
		t.Error("the same file made another commit")
	}
	r.commit(r.large("one more"))
	r.check("# mine\n")
}

func TestRegularFilesAreExceptedFromEveryRule(t *testing.T) {
	r, own := newRuledRepo(t), "*.csv filter=lfs\n"
	regular := func(path string) trees.Change { return r.Put(r.id, path, trees.Inline, path) }
	r.commit(regular("chunks/early"), regular("a.csv"))
	first, second := r.propose(regular("chunks/proposed")), r.propose(regular("chunks/also proposed"), r.large("other"))
	chunk, chunks := r.large("chunk"), []trees.Change{regular("chunks/along")}
	for i := range 2000 {
		chunk.Path = fmt.Sprint("chunks/", i)
		chunks = append(chunks, chunk)
	}
	r.commit(chunks...)
	r.check("")
	catalogtest.Do(r.Rig, first)
	catalogtest.Do(r.Rig, second)
	r.check("")
	r.commit(r.own(own))
	r.check(own)

	first, second = r.propose(regular("b.csv")), r.propose(regular("c.csv"))
	r.commit(r.large("chunks/early"), regular("chunks/7"))
	catalogtest.Do(r.Rig, first)
	catalogtest.Do(r.Rig, second)
	r.check(own)
}

func TestNoRulesMakeACommitTooLarge(t *testing.T) {
	r := newRuledRepo(t)
	r.commit(r.own(strings.Repeat("*"+strings.Repeat("?", 300)+"* filter=lfs\n", 500)))
	var changes []trees.Change
	for i := range 100 {
		changes = append(changes, r.large(fmt.Sprintf("%0200d", i)))
	}
	r.commit(changes...)
	if r.head().Covered {
		t.Error("a commit that gave up claims to have all its rules")
	}
}

func TestACommitPaysForThePathsThatItEscapes(t *testing.T) {
	const files, allowance = 500, 6000 // enough to walk the tree and match its paths
	folder := strings.Repeat(strings.Repeat("*", 245)+"/", 4)
	for version, want := range map[catalog.Version]catalog.Code{catalog.V4: "", catalog.EscapingIsCharged: catalog.OverAllowance} {
		rig := catalogtest.NewAt(t, version)
		r := ruledRepo{rig, rig.NewRepo("admin/m")}
		changes := slices.Repeat([]trees.Change{r.large("x")}, files)
		for i := range changes {
			changes[i].Path = fmt.Sprint(folder, i)
		}
		r.commit(changes...)
		e := catalog.Entry{Request: catalog.NewRequest(r.command(r.own("# none\n"))), After: r.View().Meta().LastCommand, Time: r.Now, Allowance: allowance}
		b := r.DB.NewIndexedBatch()
		var reply catalog.Reply
		must.Do(catalog.Unmarshal(catalog.Machine{}.Apply(b, 0, catalog.Marshal(e)), &reply))
		must.Do(b.Close())
		if _, err := catalog.Result[committing.Committed](reply); catalog.CodeOf(err) != want {
			t.Errorf("at version %d: %v", version, err)
		}
	}
}

func TestAMergeKeepsAUsersLineInTheFormOfAnAddedOne(t *testing.T) {
	const line = "*.jsonl -text filter=lfs diff=lfs merge=lfs\n"
	for _, sides := range []struct{ pull, target, own string }{{line, "", ""}, {line, "# edit\n", "# edit\n"}, {"# edit\n", line, "# edit\n"}} {
		r := newRuledRepo(t)
		r.commit(r.own("# base\n"))
		merge := r.propose(r.own("# base\n" + sides.pull))
		r.commit(r.own("# base\n"+sides.target), r.large("main"))
		catalogtest.Do(r.Rig, merge)
		if text := r.check("# base\n" + sides.own); !strings.Contains(text, line) {
			t.Errorf("merging %q into %q left %q", sides.pull, sides.target, text)
		}
	}
}

func TestAFileConflictsWithAFolderOfItsName(t *testing.T) {
	for _, sides := range [][2]string{{"w", "w/deep/0"}, {"w/deep/0", "w"}} {
		r := newRuledRepo(t)
		merge := r.propose(r.large(sides[0]))
		r.commit(r.large(sides[1]))
		catalogtest.Refuses(r.Rig, catalog.Exists, merge)
		catalogtest.Do(r.Rig, r.propose(trees.Change{Path: sides[1]}, r.large(sides[0])))
	}
}

func TestRegularFilesAreExceptedWhereGitIgnoresCase(t *testing.T) {
	const own = "*.bin filter=lfs\n*.CSV filter=lfs\n"
	for version, want := range map[catalog.Version]int{catalog.V6: 0, catalog.ExceptionsIgnoreCase: 2} {
		rig := catalogtest.NewAt(t, version)
		r := ruledRepo{rig, rig.NewRepo("admin/m")}
		r.commit(r.own(own), r.large("large.BIN"))
		for _, path := range []string{"TABLE.BIN", "rows.csv", "NOTES.TXT"} {
			r.commit(r.Put(r.id, path, trees.Inline, path))
		}
		exceptions := gitrules.Exceptions{}
		exceptions.Cut(r.check(own))
		if len(exceptions) != want {
			t.Errorf("version %d has the exceptions %v", version, exceptions)
		}
		r.commit(r.large("TABLE.BIN"))
		r.check(own)
	}
}

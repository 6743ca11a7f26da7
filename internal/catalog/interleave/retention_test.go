package interleave

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/discussions"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/threads"
	"granary/internal/catalog/repos/trees"
)

// run is a repository that keeps its last push, and has had files a, b and c at one path.
type run struct {
	*world
	repo    catalog.RepoID
	commits map[file]string
	closed  int // a closed pull request that adds file p
}

func newRun(t *testing.T) *run {
	w := script(t)
	r := &run{world: w, repo: w.repos[0], commits: map[file]string{}}
	for _, f := range []file{"a", "b", "p", "c"} {
		w.upload(rune(f[0]))
		w.refused(w.recordFile(r.repo, f), "")
		made := must(w, r.putting(f, "weights", f == "p"))
		r.commits[f], r.closed = made.ID.String(), max(r.closed, made.Pull)
	}
	must(w, r.setStatus(threads.Closed))
	must(w, policies.SetRule{User: w.user, Repo: r.repo, Rule: &policies.Rule{Last: 1}})
	return r
}

func (r *run) putting(f file, path string, pull bool) committing.MakeCommit {
	return committing.MakeCommit{User: r.user, Repo: r.repo, NewPull: pull, Summary: fmt.Sprint("add ", len(r.trace)),
		Changes: []trees.Change{{Path: path, Kind: trees.Large, SHA256: f.sum(), Size: -1}}}
}

func (r *run) setStatus(to threads.DiscussionStatus) discussions.Discuss {
	return discussions.Discuss{User: r.user, Repo: r.repo, Num: r.closed, Type: threads.StatusChanged, Value: string(to)}
}

// plan is the leader's half of a pass.
func (r *run) plan() purging.Expire {
	repo, _ := repos.ByID(r.view, r.repo)
	step := purging.Expire{Repo: r.repo, Checked: r.view.Meta().LastCommand}
	step.Rule, _ = policies.RuleOf(r.view, repo)
	doomed, err := retention.Expiry{Rule: step.Rule, Now: r.now}.Plan(r.t.Context(), r.view, repo)
	r.refused(err, "")
	for _, f := range doomed {
		step.SHA256s = append(step.SHA256s, f.SHA256)
	}
	return step
}

// leaves cleans up, and checks that exactly these files are left, with their pieces.
func (r *run) leaves(want string) {
	r.t.Helper()
	got := ""
	for _, f := range []file{"a", "b", "c", "p"} {
		if files.IsCommitted(r.view, r.repo, f.sum()) {
			got, r.saved[0][f] = got+string(f), true
		}
	}
	r.expect(got == want, "files %q are left, want %q", got, want)
	r.collect()
	r.collect()
	r.holds(3 * len(want))
}

func TestWhatHappensBetweenARetentionPlanAndItsStep(t *testing.T) {
	for name, c := range map[string]struct {
		race   func(*run)
		leaves string
	}{
		"nothing": {func(*run) {}, "c"},
		"a tag": {func(r *run) {
			must(r.world, branching.CreateRef{User: r.user, Repo: r.repo, Tag: true, Name: "v1", From: r.commits["a"]})
		}, "ac"},
		"a branch": {func(r *run) {
			must(r.world, branching.CreateRef{User: r.user, Repo: r.repo, Name: "stable", From: r.commits["b"]})
		}, "bc"},
		"main is set back": {func(r *run) {
			must(r.world, branching.SetBranch{User: r.user, Repo: r.repo, Name: "main", From: r.commits["a"], Overwrite: true})
		}, "a"},
		"a commit goes back to old weights": {func(r *run) { must(r.world, r.putting("a", "weights", false)) }, "a"},
		"a copy":                            {func(r *run) { must(r.world, r.putting("b", "best", false)) }, "bc"},
		"a pull request adds an old file":   {func(r *run) { must(r.world, r.putting("a", "best", true)) }, "ac"},
		"a pull request starts from an old commit": {func(r *run) {
			must(r.world, committing.MakeCommit{User: r.user, Repo: r.repo, NewPull: true, Parent: r.commits["a"], Summary: "note",
				Changes: []trees.Change{{Path: "note", Kind: trees.Inline, Content: []byte("x")}}})
		}, "ac"},
		"a pull request is reopened": {func(r *run) { must(r.world, r.setStatus(threads.Open)) }, "cp"},
		"a pull request is merged": {func(r *run) {
			must(r.world, discussions.Merge{User: r.user, Repo: r.repo, Num: must(r.world, r.putting("a", "best", true)).Pull})
		}, "ac"},
		"the rule is removed": {func(r *run) { must(r.world, policies.SetRule{User: r.user, Repo: r.repo}) }, "abcp"},
		"the rule keeps more": {func(r *run) {
			must(r.world, policies.SetRule{User: r.user, Repo: r.repo, Rule: &policies.Rule{Last: 2}})
		}, "bc"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRun(t)
			step := r.plan()
			r.expect(len(step.SHA256s) == 3, "the plan has %d files", len(step.SHA256s))
			c.race(r)
			if _, err := do(r.world, step); err != nil {
				r.refused(err, repos.StaleCheck)
			}
			if again := r.plan(); len(again.SHA256s) > 0 {
				must(r.world, again)
			}
			r.leaves(c.leaves)
		})
		t.Run(name+", and the plan is mended", func(t *testing.T) {
			r, rule := newRun(t), policies.Rule{Last: 1}
			repo, _ := repos.ByID(r.view, r.repo)
			planner, checked := retention.Expiry{Rule: rule, Now: r.now}.Planner(), r.view.Meta().LastCommand
			doomed, err := planner.Plan(t.Context(), r.view, repo)
			r.refused(err, "")
			c.race(r)
			repo, _ = repos.ByID(r.view, r.repo)
			if r.plan().Rule != rule {
				return // another rule gets a new plan
			}
			doomed, err = planner.Mend(t.Context(), r.view, repo, doomed, checked)
			r.refused(err, "")
			for _, f := range []file{"a", "b", "p"} {
				goes := slices.ContainsFunc(doomed, func(d largefiles.LargeFile) bool { return d.SHA256 == f.sum() })
				r.expect(goes != strings.Contains(c.leaves, string(f)), "file %s goes: %v", f, goes)
			}
		})
	}
}

func TestATagCheckedBeforeARetentionStepIsRefusedAfterIt(t *testing.T) {
	r := newRun(t)
	tag := branching.CreateRef{User: r.user, Repo: r.repo, Tag: true, Name: "v1", From: r.commits["a"]}
	must(r.world, r.plan())
	_, err := do(r.world, tag)
	r.refused(err, repos.StaleCheck)
	r.leaves("c")
}

func TestATagBetweenTwoRetentionSteps(t *testing.T) {
	r := newRun(t)
	first, second := r.plan(), r.plan()
	first.SHA256s = []catalog.SHA256{file("a").sum()}
	must(r.world, first)
	must(r.world, branching.CreateRef{User: r.user, Repo: r.repo, Tag: true, Name: "v2", From: r.commits["b"], Purges: 1})
	_, err := do(r.world, second)
	r.refused(err, repos.StaleCheck)
	must(r.world, r.plan())
	r.leaves("bc")
}

func TestCommitsDoNotStarveRetention(t *testing.T) {
	r := newRun(t)
	step := r.plan()
	must(r.world, r.putting("c", "best", false))
	must(r.world, r.putting("c", "proposed", true))
	must(r.world, step)
	r.leaves("c")
}

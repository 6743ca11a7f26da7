package retention_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/retention"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/must"
)

// releases is a repository whose commits 1 to 6 each have one file, of as many bytes as their number.
type releases struct {
	*catalogtest.Rig
	repo    catalog.RepoID
	commits []gitobj.Oid
}

func newReleases(t *testing.T, version catalog.Version) releases {
	r := releases{Rig: catalogtest.NewAt(t, version), commits: make([]gitobj.Oid, 1)}
	r.repo = r.NewRepo("admin/model")
	for n := 1; n <= 6; n++ {
		r.commits = append(r.commits, r.Commit(r.repo, r.Put(r.repo, "w", trees.Large, strings.Repeat("w", n))))
	}
	r.Now = r.Now.Add(24 * time.Hour)
	return r
}

// play runs steps. A number moves the tag prod to that commit, by deleting it first if need be.
func (r releases) play(steps string) {
	for step := range strings.FieldsSeq(steps) {
		switch step {
		case "delete":
			catalogtest.Do(r.Rig, branching.DeleteRef{User: r.Admin, Repo: r.repo, Tag: true, Name: "prod"})
		case "undo":
			undo := repostest.UndoOfNewest(r.Rig)
			undo.Force = true
			repostest.Finish(r.Rig, undo)
		case "squash":
			catalogtest.Do(r.Rig, branching.Squash{User: r.Admin, Repo: r.repo, Branch: "main", Summary: "squash"})
			catalogtest.Do(r.Rig, trash.Reclaim{User: r.Admin, Repo: r.repo})
		case "wait":
			r.Now = r.Now.Add(time.Hour)
		case "pass":
			catalogtest.Do(r.Rig, trash.LetGoOfTags{Age: time.Minute})
			repostest.ReleaseAll(r.Rig)
		case "upgrade":
			catalogtest.Do(r.Rig, catalog.RaiseVersion{To: catalog.V4})
		case "busy":
			for i := range 1200 {
				catalogtest.Do(r.Rig, branching.CreateRef{User: r.Admin, Repo: r.repo, Tag: true, Name: fmt.Sprint("t", i)})
				catalogtest.Do(r.Rig, branching.DeleteRef{User: r.Admin, Repo: r.repo, Tag: true, Name: fmt.Sprint("t", i)})
			}
		case "step":
			if !catalogtest.Do(r.Rig, lifecycle.Release{}) {
				r.T.Fatal("one step did all the work")
			}
		default:
			if revisions.HasRef(r.View(), r.repo, "refs/tags/prod") {
				r.play("delete")
			}
			repo, _ := repos.ByID(r.View(), r.repo)
			catalogtest.Do(r.Rig, branching.CreateRef{User: r.Admin, Repo: r.repo, Tag: true, Name: "prod", From: r.commits[step[0]-'0'].String(), Purges: repo.Purges})
		}
		repostest.Recount(r.Rig, r.repo)
	}
}

// whole lists the commits that exist, and whose file the rule keeps.
func (r releases) whole(x retention.Expiry) (numbers string) {
	repo, _ := repos.ByID(r.View(), r.repo)
	x.Now = r.Now
	taken := map[int]bool{}
	for _, f := range must.Get(x.Plan(r.T.Context(), r.View(), repo)) {
		taken[int(f.Size)] = true
	}
	for n, id := range r.commits {
		if revisions.HasCommit(r.View(), r.repo, id) && !taken[n] {
			numbers += fmt.Sprint(n)
		}
	}
	return numbers
}

// earlier lists the tag's history in order.
func (r releases) earlier() (numbers string) {
	for _, id := range revisions.EarlierCommits(r.View(), r.repo, "refs/tags/prod") {
		numbers += fmt.Sprint(slices.Index(r.commits, id))
	}
	return numbers
}

func TestWhatATagHolds(t *testing.T) {
	last, within := retention.Expiry{Rule: policies.Rule{Last: 1}}, retention.Expiry{Rule: policies.Rule{Within: 2 * time.Hour}}
	for name, c := range map[string]struct {
		x                     retention.Expiry
		steps, whole, earlier string
	}{
		"its last three commits":                   {last, "1 2 3 4 wait pass", "2346", "32"},
		"the same commit counts once":              {last, "1 2 3 3 2 3 wait pass", "1236", "21"},
		"a rollback":                               {last, "1 2 3 4 2 wait pass", "2346", "43"},
		"a move by an undo":                        {last, "1 2 3 4 undo wait pass", "236", "2"},
		"a pass before it is made again":           {last, "1 2 3 delete pass", "1236", "321"},
		"deleted for good":                         {last, "1 2 3 delete wait pass", "6", ""},
		"a dry run looks past the deletion":        {retention.Expiry{Rule: last.Rule, Eventually: true}, "1 2 delete", "6", "21"},
		"made again much later":                    {last, "1 2 3 delete wait pass 4", "2346", "32"},
		"made again once its commits are back":     {last, "1 2 delete wait pass squash undo 3", "1236", "21"},
		"a squash":                                 {last, "1 2 3 4 squash wait pass", "234", "32"},
		"a rollback after a squash":                {last, "1 2 3 squash delete pass 1 wait pass", "123", "32"},
		"a squash within a rollback":               {last, "1 2 3 squash delete squash 1 wait pass", "123", "32"},
		"a squash long after the deletion":         {last, "1 2 3 delete wait squash 2", "123", "31"},
		"a squash once it has let go":              {last, "1 2 3 delete wait pass squash", "", ""},
		"age counts from the move":                 {within, "1 wait wait 2 3 4 wait pass", "12346", "32"},
		"until it is too old":                      {within, "1 2 3 4 wait wait pass", "2346", "32"},
		"a deletion leaves all three":              {within, "1 2 3 wait wait delete wait pass", "1236", ""},
		"moves before the upgrade":                 {last, "1 2 3 4 upgrade pass", "2346", "32"},
		"moves on both sides of it":                {last, "1 2 3 upgrade 4 pass", "2346", "32"},
		"a deletion before it":                     {last, "1 2 3 delete upgrade pass 4", "2346", "32"},
		"an undo before it":                        {last, "1 2 3 4 undo upgrade pass", "2346", "42"},
		"a long trail":                             {last, "1 2 busy 3 upgrade step 4 pass", "2346", "32"},
		"age from a move before it":                {within, "1 wait wait 2 3 4 wait upgrade pass", "12346", "32"},
		"everything until the version has risen":   {last, "1 2 3 4 upgrade-later", "12346", ""},
		"everything until the trail has been read": {last, "1 2 3 4 upgrade", "12346", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			version := catalog.Latest
			if strings.Contains(c.steps, "upgrade") {
				version = catalog.V3
			}
			r := newReleases(t, version)
			r.play(strings.TrimSuffix(c.steps, "upgrade-later"))
			if whole, earlier := r.whole(c.x), r.earlier(); whole != c.whole || earlier != c.earlier {
				t.Errorf("commits %q stay whole, and the tag has left %q; want %q and %q", whole, earlier, c.whole, c.earlier)
			}
		})
	}
}

package remote_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/must"
)

// push commits a new large file, and returns its SHA-256.
func (r *twoRepos) push(repo int) catalog.SHA256 {
	r.commits++
	sum := catalog.SHA256{1, byte(r.commits), byte(r.commits >> 8)}
	do(r, files.RecordFiles{Repo: r.repos[repo], User: r.admin, Files: []files.File{{FileInfo: files.FileInfo{SHA256: sum, Hash: [32]byte(sum), Size: 1}}}})
	do(r, committing.MakeCommit{User: r.admin, Repo: r.repos[repo], Summary: "a push", Changes: []trees.Change{{Path: "a", Kind: trees.Large, SHA256: sum, Size: 1}}})
	return sum
}

func (r *twoRepos) lastCommand() uint64 { return must.Get(r.writer.Versions(r.Context())).LastCommand }

func (r *twoRepos) purge(repo int, sum catalog.SHA256) catalog.Command[purging.Purged] {
	return purging.PurgeChecked{Purge: purging.Purge{User: r.admin, Repo: r.repos[repo], SHA256s: []catalog.SHA256{sum}}, Checked: r.lastCommand()}
}

func TestQuotasAndRemovalsLeaveOtherRepositoriesCached(t *testing.T) {
	r := newTwoRepos(t, catalog.Latest)
	do(r, repos.SetQuota{By: r.admin, Owner: "admin", Limit: 100})
	removed := r.push(0)
	do(r, r.purge(0, removed))
	pull := func() int32 {
		return r.pull(0) + lookUp(r, browsing.FirstRemoved{Repo: r.repos[0], Rev: "main"}) +
			lookUp(r, largefiles.GetRemovals{Repo: r.repos[0], SHA256s: []catalog.SHA256{removed}})
	}
	pull()
	do(r, r.purge(1, r.push(1)))
	if pull() != 0 {
		t.Error("a push and a purge in another repository caused queries")
	}
}

func TestCachedLookupsFollowEveryStepOfPurgingUndoingAndCleanup(t *testing.T) {
	r, rng := newTwoRepos(t, catalog.Latest), rand.New(rand.NewPCG(3, 4))
	var sums [2][]catalog.SHA256
	var heads [2][]string
	worked := map[string]int{}
	check := func(cmd any, err error) {
		for i, id := range r.repos {
			r.pull(i)
			lookUp(r, revisions.ListRefs{Repo: id})
			lookUp(r, largefiles.ListLargeFiles{Repo: id})
			lookUp(r, largefiles.GetRemovals{Repo: id, SHA256s: sums[i]})
			for j, sum := range sums[i] {
				lookUp(r, browsing.FirstRemoved{Repo: id, Rev: heads[i][j]})
				q := files.GetFile{Repo: id, SHA256: sum}
				_, want := remote.Read(t.Context(), r.writer, q)
				_, stable := remote.Stable(t.Context(), r.reader, q)
				if _, granted := remote.Granted(t.Context(), r.reader, q); !reflect.DeepEqual([]error{stable, granted}, []error{want, want}) {
					t.Fatalf("after %T, a file gave %v and %v, and not %v", cmd, stable, granted, want)
				}
			}
		}
		lookUp(r, quotas.GetQuota{Owner: r.admin})
		lookUp(r, quotas.ListQuotas{})
		if err == nil {
			worked[fmt.Sprintf("%T", cmd)]++
		}
	}
	rule := policies.Rule{Last: 1}
	do(r, policies.SetRule{User: r.admin, Owner: r.admin, Rule: &rule})
	for range 200 {
		i := rng.IntN(2)
		id := r.repos[i]
		_, deleted := remote.Read(t.Context(), r.writer, revisions.Resolve{Repo: id})
		switch n := rng.IntN(12); {
		case deleted != nil || n < 3:
			if listed := must.Get(remote.Read(t.Context(), r.writer, trash.ListUndoable{User: r.admin})).Changes; len(listed) > 0 {
				u := listed[rng.IntN(min(len(listed), 3))]
				attempt(r, check, undoing.Undo{User: r.admin, Repo: u.RepoID, ID: u.ID, Force: true})
			}
		case n < 5 || len(sums[i]) == 0:
			sum := r.push(i)
			head := must.Get(remote.Read(t.Context(), r.writer, revisions.Resolve{Repo: id}))
			from := max(len(sums[i])-3, 0)
			sums[i], heads[i] = append(sums[i][from:], sum), append(heads[i][from:], head.ID.String())
			check(nil, nil)
		case n == 5:
			attempt(r, check, r.purge(i, sums[i][rng.IntN(len(sums[i]))]))
		case n == 6:
			attempt(r, check, purging.Expire{Repo: id, Rule: rule, Checked: r.lastCommand(), SHA256s: sums[i][:len(sums[i])-1]})
		case n == 7:
			attempt(r, check, branching.Squash{User: r.admin, Repo: id, Branch: "main", Summary: "a squash"})
		case n == 8:
			attempt(r, check, lifecycle.DeleteRepo{User: r.admin, Repo: id})
		case n == 9:
			attempt(r, check, repos.SetQuota{By: r.admin, Owner: "admin", Limit: 1000 * rng.Int64N(3)})
		case n == 10:
			attempt(r, check, files.Sweep{Grace: time.Hour})
		}
		if rng.IntN(2) == 0 {
			attempt(r, check, lifecycle.Release{})
		}
	}
	if len(worked) < 9 || worked["undoing.Undo"] < 20 {
		t.Errorf("too little was done: %v", worked)
	}
}

// attempt runs a command that may be refused.
func attempt[R any](r *twoRepos, then func(cmd any, err error), cmd catalog.Command[R]) {
	_, err := remote.Do(r.Context(), r.writer, cmd)
	then(cmd, err)
}

package remote_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"reflect"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// twoRepos is a gateway that counts its queries, and another that changes two repositories.
type twoRepos struct {
	*testing.T
	reader, writer *remote.Client
	queries        atomic.Int32
	admin          catalog.UserID
	repos          [2]catalog.RepoID
	commits        int
}

func newTwoRepos(t *testing.T, version catalog.Version) *twoRepos {
	control := remotetest.NewAt(t, version)
	r := &twoRepos{T: t, writer: control.Client(t, "gateway-1")}
	r.reader = through(t, control, func(w http.ResponseWriter, req *http.Request) {
		r.queries.Add(1)
		control.Mux.ServeHTTP(w, req)
	})
	do(r, accounts.Found{Token: accounts.HashToken("admin")})
	r.admin = must.Get(remote.Read(t.Context(), r.writer, accounts.GetAccount{Name: "admin"})).ID
	for i := range r.repos {
		r.repos[i] = do(r, lifecycle.CreateRepo{User: r.admin, Type: repos.Model, Name: fmt.Sprint("admin/model", i)}).ID
	}
	return r
}

func do[R any](r *twoRepos, cmd catalog.Command[R]) R {
	return must.Get(remote.Do(r.Context(), r.writer, cmd))
}

func (r *twoRepos) commit(repo int) {
	r.commits++
	do(r, committing.MakeCommit{User: r.admin, Repo: r.repos[repo], Summary: "a change",
		Changes: []trees.Change{{Path: "a", Kind: trees.Inline, Content: fmt.Append(nil, r.commits)}}})
}

// lookUp compares a cached answer with the catalog's, and returns how many queries it took.
func lookUp[R any](r *twoRepos, q catalog.Query[R]) int32 {
	r.Helper()
	confirmed := must.Get(r.reader.Confirm(r.Context()))
	before := r.queries.Load()
	got, gotErr := remote.Fresh(confirmed, r.reader, q)
	if want, wantErr := remote.Read(r.Context(), r.writer, q); !reflect.DeepEqual(got, want) || !reflect.DeepEqual(gotErr, wantErr) {
		r.Fatalf("%T%+v gave %+v, %v, and not %+v, %v", q, q, got, gotErr, want, wantErr)
	}
	return r.queries.Load() - before
}

// pull makes a download's lookups, and returns how many queries they took.
func (r *twoRepos) pull(repo int) int32 {
	r.Helper()
	id := r.repos[repo]
	return lookUp(r, accounts.Identify{Hash: accounts.HashToken("admin")}) +
		lookUp(r, repos.GetRepo{Type: repos.Model, Name: fmt.Sprint("admin/model", repo)}) +
		lookUp(r, repos.GetAccess{Repo: id}) +
		lookUp(r, revisions.Resolve{Repo: id, Rev: "main"}) +
		lookUp(r, revisions.Resolve{Repo: id, Rev: "work"}) +
		lookUp(r, browsing.GetPaths{Repo: id, Rev: "main", Paths: []string{"a"}})
}

func TestACommitLeavesOtherRepositoriesCached(t *testing.T) {
	r := newTwoRepos(t, catalog.Latest)
	r.pull(0)
	for range 3 {
		r.commit(1)
		r.commit(1)
		if n := r.pull(0); n != 0 {
			t.Errorf("commits to another repository caused %d queries", n)
		}
	}
	do(r, accounts.AddAccount{By: r.admin, Name: "lab", Kind: accounts.Organisation})
	r.commit(1)
	if n := r.pull(0); n != 6 {
		t.Errorf("a change to a table that names no repository caused %d queries of 6", n)
	}
}

func TestAChangeBehindMoreThanAConfirmationListsIsSeen(t *testing.T) {
	r := newTwoRepos(t, catalog.Latest)
	r.pull(0)
	r.commit(0)
	for range 300 {
		r.commit(1)
	}
	r.pull(0)
}

func TestCachedLookupsFollowEveryChangeThroughAnUpgrade(t *testing.T) {
	r, rng := newTwoRepos(t, catalog.V1), rand.New(rand.NewPCG(1, 2))
	var branched [2]bool
	for step := range 300 {
		if step == 50 {
			do(r, catalog.RaiseVersion{To: catalog.Latest})
		}
		switch i := rng.IntN(2); rng.IntN(6) {
		case 0:
			do(r, repos.SetPrivate{User: r.admin, Repo: r.repos[i], Private: rng.IntN(2) == 0})
		case 1:
			branched[i] = !branched[i]
			if branched[i] {
				do(r, branching.CreateRef{User: r.admin, Repo: r.repos[i], Name: "work"})
			} else {
				do(r, branching.DeleteRef{User: r.admin, Repo: r.repos[i], Name: "work"})
			}
		default:
			r.commit(i)
		}
		if rng.IntN(2) == 0 {
			r.pull(rng.IntN(2))
			lookUp(r, repos.ListRepos{})
		}
	}
}

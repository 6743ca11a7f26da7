package remote_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/remote/remotetest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/must"
)

// fenceRig has two gateways. The slow one's proposals wait for beforeProposal, as they
// would in a frozen gateway that has looked at its client, or in a frozen leader's socket.
type fenceRig struct {
	t              *testing.T
	slow, quick    *remote.Client
	beforeProposal func()
	admin          catalog.UserID
	repo           catalog.RepoID
}

func newFenceRig(t *testing.T, version catalog.Version) *fenceRig {
	control := remotetest.NewAt(t, version)
	r := &fenceRig{t: t, quick: control.Client(t, "gateway-1"), beforeProposal: func() {}}
	r.slow = through(t, control, func(w http.ResponseWriter, req *http.Request) {
		if req.URL.Path == string(remote.ProposeMethod) {
			req.Body = io.NopCloser(bytes.NewReader(must.Get(io.ReadAll(req.Body))))
			r.beforeProposal()
		}
		control.Mux.ServeHTTP(w, req)
	})
	must.Get(remote.Do(t.Context(), r.quick, accounts.Found{Token: accounts.HashToken("admin")}))
	r.admin = must.Get(remote.Read(t.Context(), r.quick, accounts.GetAccount{Name: "admin"})).ID
	r.repo = must.Get(remote.Do(t.Context(), r.quick, r.create("admin/model"))).ID
	must.Get(remote.Do(t.Context(), r.quick, accounts.AddAccount{By: r.admin, Name: "lab", Kind: accounts.Organisation}))
	must.Get(remote.Do(t.Context(), r.quick, accounts.AddAccount{By: r.admin, Name: "ann", Kind: accounts.Person}))
	return r
}

func (r *fenceRig) connected() context.Context {
	return remote.ForClient(r.t.Context(), func() bool { return false })
}

func (r *fenceRig) create(name string) lifecycle.CreateRepo {
	return lifecycle.CreateRepo{User: r.admin, Type: repos.Model, Name: name}
}

func (r *fenceRig) commit(text string) committing.MakeCommit {
	return committing.MakeCommit{User: r.admin, Repo: r.repo, Summary: text,
		Changes: []trees.Change{{Path: "config.json", Kind: trees.Inline, Content: []byte(text)}}}
}

func (r *fenceRig) head() revisions.Commit {
	return must.Get(remote.Read(r.t.Context(), r.quick, revisions.Resolve{Repo: r.repo}))
}

type change func(context.Context, *remote.Client) error

func changeOf[R any](cmd catalog.Command[R]) change {
	return func(ctx context.Context, c *remote.Client) error {
		_, err := remote.Do(ctx, c, cmd)
		return err
	}
}

func TestAProposalThatIsDelayedPastItsClientsNextChangeIsRefused(t *testing.T) {
	r := newFenceRig(t, catalog.Latest)
	member := accounts.SetMember{By: r.admin, Org: "lab", User: "ann", Access: accounts.Admin}
	noMember := member
	noMember.Access = accounts.NoAccess
	for name, c := range map[string]struct{ old, next change }{
		"commit, then commit":   {changeOf(r.commit("old")), changeOf(r.commit("new"))},
		"squash, then commit":   {changeOf(branching.Squash{User: r.admin, Repo: r.repo, Summary: "squash"}), changeOf(r.commit("newer"))},
		"deletion, then commit": {changeOf(lifecycle.DeleteRepo{User: r.admin, Repo: r.repo}), changeOf(r.commit("newest"))},
		"public, then private": {changeOf(repos.SetPrivate{User: r.admin, Repo: r.repo}),
			changeOf(repos.SetPrivate{User: r.admin, Repo: r.repo, Private: true})},
		"tag, then a deletion that finds none": {changeOf(branching.CreateRef{User: r.admin, Repo: r.repo, Tag: true, Name: "v1"}),
			changeOf(branching.DeleteRef{User: r.admin, Repo: r.repo, Tag: true, Name: "v1"})},
		"move, then creation":  {changeOf(lifecycle.MoveRepo{User: r.admin, Repo: r.repo, To: "admin/moved"}), changeOf(r.create("admin/other"))},
		"member, then removal": {changeOf(member), changeOf(noMember)},
	} {
		var hungUp atomic.Bool
		var names uint64
		r.beforeProposal = func() {
			hungUp.Store(true)
			if err := c.next(r.connected(), r.quick); err != nil && catalog.CodeOf(err) != trees.RevisionNotFound {
				t.Errorf("%s: %v", name, err)
			}
			names = must.Get(r.quick.Versions(t.Context())).Names
		}
		err := c.old(remote.ForClient(t.Context(), hungUp.Load), r.slow)
		if now := must.Get(r.quick.Versions(t.Context())).Names; !errors.Is(err, remote.ErrHungUp) || now != names {
			t.Errorf("%s: the old change gave %v, and names changed at step %d, after %d", name, err, now, names)
		}
	}
}

func TestAChangeToAnotherRepositoryCostsNoSecondProposal(t *testing.T) {
	r := newFenceRig(t, catalog.Latest)
	elsewhere, proposals := r.commit("elsewhere"), 0
	elsewhere.Repo = must.Get(remote.Do(t.Context(), r.quick, r.create("admin/other"))).ID
	r.beforeProposal = func() {
		proposals++
		must.Get(remote.Do(r.connected(), r.quick, elsewhere))
	}
	must.Get(remote.Do(r.connected(), r.slow, r.commit("here")))
	if proposals != 1 {
		t.Fatalf("%d proposals", proposals)
	}
}

func TestACommitThatIsAlwaysOvertakenStillSucceeds(t *testing.T) {
	r := newFenceRig(t, catalog.Latest)
	var others sync.WaitGroup
	var started atomic.Int32
	r.beforeProposal = func() {
		// A new commit arrives, and reaches the catalog first: it has run, or is looking at its connection again.
		text, looks, reached := fmt.Sprint("other ", started.Add(1)), 0, make(chan struct{})
		signal := sync.OnceFunc(func() { close(reached) })
		others.Go(func() {
			defer signal()
			must.Get(remote.Do(remote.ForClient(t.Context(), func() bool {
				looks++
				if looks > 1 {
					signal()
				}
				return false
			}), r.quick, r.commit(text)))
		})
		<-reached
	}
	must.Get(remote.Do(r.connected(), r.slow, r.commit("slow")))
	others.Wait()
	if depth := r.head().Depth; depth != int(started.Load())+2 || started.Load() < 2 {
		t.Fatalf("the history has %d commits after %d others", depth, started.Load())
	}
}

func TestConcurrentCommitsToOneBranchAllSucceed(t *testing.T) {
	const clients, each = 32, 10
	r := newFenceRig(t, catalog.Latest)
	var all sync.WaitGroup
	for i := range clients {
		all.Go(func() {
			for n := range each {
				must.Get(remote.Do(r.connected(), []*remote.Client{r.slow, r.quick}[i%2], r.commit(fmt.Sprint(i, " ", n))))
			}
		})
	}
	all.Wait()
	if depth := r.head().Depth; depth != clients*each+1 {
		t.Fatalf("the history has %d commits", depth)
	}
}

func TestAChangeNeedsItsTokenUntilItRuns(t *testing.T) {
	for version := catalog.Floor; version <= catalog.Latest; version++ {
		r, token := newFenceRig(t, version), accounts.HashToken("admin")
		ctx := remote.WithToken(r.connected(), token)
		made := must.Get(remote.Do(ctx, r.slow, r.commit("kept")))
		r.beforeProposal = func() {
			must.Get(remote.Do(t.Context(), r.quick, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{token}}))
		}
		if _, err := remote.Do(ctx, r.slow, r.commit("late")); catalog.CodeOf(err) != accounts.TokenEnded || r.head().ID != made.ID {
			t.Errorf("at version %d the late commit gave %v, and the head is %q", version, err, r.head().Summary)
		}
	}
}

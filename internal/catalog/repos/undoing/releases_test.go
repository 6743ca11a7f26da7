package undoing_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/releasing"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// prod is a released tag.
type prod struct {
	*catalogtest.Rig
	repo catalog.RepoID
}

func newProd(t *testing.T) prod {
	r := catalogtest.New(t)
	return prod{r, r.NewRepo("admin/model")}
}

func (p prod) tag() releasing.Tag {
	return catalogtest.Ask(p.Rig, releasing.GetTag{Repo: p.repo, Name: "prod"})
}

func (p prod) move(to gitobj.Oid, back bool) {
	repo, _ := repos.ByID(p.View(), p.repo)
	catalogtest.Do(p.Rig, releasing.ReleaseTag{User: p.Admin, Repo: p.repo, Tag: "prod", Commit: to, Back: back, Purges: repo.Purges,
		SeenCommit: p.tag().Commit, SeenSerial: p.tag().Serial})
}

func (p prod) release(weights string) gitobj.Oid {
	commit := p.Commit(p.repo, p.Put(p.repo, "weights", trees.Large, weights))
	p.move(commit, false)
	return commit
}

func TestAStaleUndoDoesNotBringBackADeletedTagWithoutForce(t *testing.T) {
	p := newProd(t)
	deletion := branching.DeleteRef{User: p.Admin, Repo: p.repo, Tag: true, Name: "prod"}
	first := p.release("first")
	p.release("second")
	ofMove := repostest.UndoOfNewest(p.Rig)
	catalogtest.Do(p.Rig, deletion)
	ofDeletion := repostest.UndoOfNewest(p.Rig)
	last := p.release("last")
	catalogtest.Do(p.Rig, deletion)

	catalogtest.Refuses(p.Rig, catalog.Exists, ofMove)
	catalogtest.Refuses(p.Rig, catalog.Exists, ofDeletion)
	repostest.Finish(p.Rig, repostest.UndoOfNewest(p.Rig))
	if p.tag().Commit != last {
		t.Errorf("the undo of the last deletion gave %+v", p.tag())
	}
	catalogtest.Do(p.Rig, deletion)
	ofMove.Force = true
	repostest.Finish(p.Rig, ofMove)
	if p.tag().Commit != first {
		t.Errorf("the forced undo gave %+v", p.tag())
	}
}

func TestARollbackNeverReturnsToAnUndoneRelease(t *testing.T) {
	p := newProd(t)
	first, second, bad := p.release("first"), p.release("second"), p.release("bad")
	undoGives := func(commit, before gitobj.Oid) {
		t.Helper()
		repostest.Finish(p.Rig, repostest.UndoOfNewest(p.Rig))
		if tag := p.tag(); tag.Commit != commit || tag.Before != before {
			t.Fatalf("the tag is at %s after %s, and not at %s after %s", tag.Commit, tag.Before, commit, before)
		}
		repostest.ReleaseAll(p.Rig)
	}
	undoGives(second, first)
	undoGives(bad, second) // the undo of that undo
	p.move(second, true)
	undoGives(bad, second) // the undo of a rollback
}

func TestAForcedUndoWithdrawsEveryLaterRelease(t *testing.T) {
	for _, later := range [][]string{{"3", "4", "5"}, nil} {
		p := newProd(t)
		first := p.release("1")
		p.release("2")
		undo := repostest.UndoOfNewest(p.Rig)
		for _, weights := range later {
			p.release(weights)
		}
		if later == nil {
			catalogtest.Do(p.Rig, branching.DeleteRef{User: p.Admin, Repo: p.repo, Tag: true, Name: "prod"})
		}
		undo.Force = true
		repostest.Finish(p.Rig, undo)
		if tag := p.tag(); tag.Commit != first || tag.Before != (gitobj.Oid{}) {
			t.Errorf("after the releases %v, the undo gave %+v", later, tag)
		}
	}
}

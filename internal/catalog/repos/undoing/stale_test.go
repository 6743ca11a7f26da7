package undoing_test

import (
	"slices"
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/repostest"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/format/gitobj"
)

// holds checks the tag's commit, and then those to which it can be rolled back.
func (p prod) holds(t *testing.T, want ...gitobj.Oid) {
	t.Helper()
	if got := append([]gitobj.Oid{p.tag().Commit}, revisions.EarlierCommits(p.View(), p.repo, "refs/tags/prod")...); !slices.Equal(got, want) {
		t.Errorf("the tag holds %v, and not %v", got, want)
	}
}

func (p prod) needsForce(undo undoing.Undo) {
	catalogtest.Refuses(p.Rig, catalog.Exists, undo)
	undo.Force = true
	repostest.Finish(p.Rig, undo)
}

func TestAStaleUndoKeepsATagsEarlierReleases(t *testing.T) {
	for rollbacks := 1; rollbacks <= 2; rollbacks++ {
		p := newProd(t)
		a, b, _ := p.release("a"), p.release("b"), p.release("c")
		undo := repostest.UndoOfNewest(p.Rig)
		for range rollbacks {
			p.move(p.tag().Before, true)
		}
		p.needsForce(undo)
		p.holds(t, b, a)
	}
}

func TestAStaleUndoOfARollbackKeepsTheReleaseThatItLedTo(t *testing.T) {
	p := newProd(t)
	a, b := p.release("a"), p.release("b")
	p.move(a, true)
	undo := repostest.UndoOfNewest(p.Rig)
	p.release("c")
	p.needsForce(undo)
	p.holds(t, b, a)
}

func TestAStaleUndoDoesNotOverrideALaterReleaseOfTheSameCommit(t *testing.T) {
	p := newProd(t)
	a, b := p.release("a"), p.release("b")
	undo := repostest.UndoOfNewest(p.Rig)
	p.move(a, true)
	p.move(b, false)
	p.needsForce(undo)
	p.holds(t, a)
}

func TestAStaleUndoDoesNotBringBackARefThatWasDeletedAgain(t *testing.T) {
	for _, isTag := range []bool{false, true} {
		p := newProd(t)
		var undos []undoing.Undo
		for range 2 {
			catalogtest.Do(p.Rig, branching.CreateRef{User: p.Admin, Repo: p.repo, Tag: isTag, Name: "v1", From: "main"})
			catalogtest.Do(p.Rig, branching.DeleteRef{User: p.Admin, Repo: p.repo, Tag: isTag, Name: "v1"})
			undos = append(undos, repostest.UndoOfNewest(p.Rig))
		}
		catalogtest.Refuses(p.Rig, catalog.Exists, undos[0])
		undos[1].As = "copy" // That leaves the second deletion standing.
		repostest.Finish(p.Rig, undos[1])
		p.needsForce(undos[0])
	}
}

func TestChangesAreUndoneOneAfterAnotherWithoutForce(t *testing.T) {
	p := newProd(t)
	first := p.release("0")
	var undos []undoing.Undo
	for _, weights := range []string{"1", "2", "3"} {
		p.release(weights)
		undos = append(undos, repostest.UndoOfNewest(p.Rig))
	}
	catalogtest.Do(p.Rig, branching.DeleteRef{User: p.Admin, Repo: p.repo, Tag: true, Name: "prod"})
	for _, undo := range slices.Backward(append(undos, repostest.UndoOfNewest(p.Rig))) {
		repostest.Finish(p.Rig, undo)
	}
	p.holds(t, first)
}

package faults

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"granary/internal/client/stockmimic"
	"granary/internal/gateway/admin"
)

// undoneKept is how many repositories stay after their undo, so that they meet later faults and the bad day.
const undoneKept = 4

// undoMistakes deletes, squashes or purges one new repository after another, and then asks for that to be
// undone, often just as cleanup is about to make it final. Every commit must come back, or the undo be refused.
func (u user) undoMistakes(ctx context.Context) {
	var kept, unwanted []string
	for i := 0; ctx.Err() == nil; i++ {
		repo := u.repo(organisation, fmt.Sprint("undone-", i))
		ctx, cancel := context.WithTimeout(context.Background(), atHome)
		if u.undoMistake(ctx, repo) {
			kept = append(kept, repo)
		} else {
			unwanted = append(unwanted, repo)
		}
		if len(kept) > undoneKept {
			unwanted, kept = append(unwanted, kept[0]), kept[1:]
		}
		unwanted = slices.DeleteFunc(unwanted, func(repo string) bool {
			return ctx.Err() == nil && u.History.delete(ctx, u.anyGateway(repo), repo).gone()
		})
		cancel()
		u.think(200 * time.Millisecond)
	}
}

// undoMistake reports whether it got as far as an undo that succeeded.
func (u user) undoMistake(ctx context.Context, repo string) bool {
	h, c, main := u.History, u.anyGateway(repo), mainOf(repo)
	if h.create(ctx, c, repo).Outcome != OK {
		return false
	}
	var pushes [2]Event
	for i := range pushes {
		pushes[i] = u.pushModel(ctx, c, main)
		if pushes[i].Kind != Commit || pushes[i].Outcome != OK {
			return false
		}
	}
	var mistake Event
	switch u.rng.IntN(3) {
	case 0:
		mistake = h.delete(ctx, c, repo)
	case 1:
		mistake = h.squash(ctx, c, repo)
	default:
		mistake = h.forget(ctx, c, pushes[0], weightsPath)
		h.pull(ctx, u.anyGateway(repo), main, pushes[1].Commit, false, nil)
	}
	if mistake.Outcome != OK || !u.undoAsGraceEnds(ctx, mistake, pushes[1]) {
		return false
	}
	h.head(ctx, u.anyGateway(repo), main, u.rng.IntN(3))
	for _, push := range pushes {
		h.pull(ctx, u.anyGateway(repo), main, push.Commit, u.rng.IntN(2) == 0, nil)
	}
	return true
}

// forget purges one file of a commit.
func (h *History) forget(ctx context.Context, c *stockmimic.Client, commit Event, path string) Event {
	return h.record(c, Event{Kind: Forget, Repo: commit.Repo, Loses: commit.Commit}, func(*Event) error {
		body := object{"deletions": object{"sha": []string{commit.Files[path]}}}
		return c.Do(ctx, c.API(stockmimic.StepRepo, http.MethodPost, "/api/models/"+commit.Repo+"/lfs-files/batch", body), nil)
	})
}

// undoAsGraceEnds waits for about a grace, and reports whether the mistake could then be undone. head is the last commit before it.
func (u user) undoAsGraceEnds(ctx context.Context, mistake, head Event) bool {
	h, repo, main := u.History, mistake.Repo, mistake.ref()
	h.head(ctx, u.anyGateway(repo), main, 2) // so that a gateway has the mistake in its cache
	u.think(leastGrace)

	c := u.anyGateway(repo)
	var listed struct{ Changes []struct{ ID uint64 } }
	if c.Do(ctx, c.API(stockmimic.StepRepo, http.MethodPost, admin.Prefix+string(admin.ListUndoableRoute), object{"type": "model", "repo": repo}), stockmimic.JSON(&listed)) != nil {
		return false
	}
	var undo admin.Undo // with nothing listed it is refused, which the history then shows
	if len(listed.Changes) > 0 {
		undo.ID = listed.Changes[0].ID
	}
	e := main.event(Undo)
	e.Commit, e.Marker, e.Files = head.Commit, head.Marker, head.Files
	e = h.record(c, e, func(e *Event) error {
		defer func() { e.InTime = now()-mistake.Call < int64(leastGrace) }()
		return c.Do(ctx, c.API(stockmimic.StepRepo, http.MethodPost, admin.Prefix+string(admin.UndoRoute), undo), nil)
	})
	return e.Outcome == OK
}

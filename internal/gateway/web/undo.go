package web

import (
	"cmp"
	"context"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/trash"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/format/refname"
	"granary/internal/gateway/admin"
	"granary/internal/gateway/api"
)

const undoPage = "/settings/undo/{id}"

// offer is a change that the caller can undo.
type offer struct {
	trash.Undoable
	Until time.Time // zero if the leader has not said how long the grace is
	// OnlyReleases says that it moved a tag which is protected for releases, and which no undo may move back.
	OnlyReleases bool
}

// offers adds their deadlines to some changes.
func (p *webPage) offers(changes ...trash.Undoable) (out []offer) {
	if len(changes) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(p.Request.Context(), 2*time.Second)
	defer cancel()
	grace, err := remote.Call(ctx, p.Cluster, leaderapi.GraceMethod, struct{}{})
	for i, change := range changes {
		out = append(out, offer{Undoable: change, OnlyReleases: p.operators.MovedReleaseTag(p.Request, change)})
		if err == nil {
			out[i].Until = change.Time.Add(grace)
		}
	}
	return out
}

// undoable lists up to 20 of the changes that the caller can undo and that keep accepts, the newest first. If there may be
// more, next is the Before that finds them.
func (p *webPage) undoable(q trash.ListUndoable, keep func(trash.Undoable) bool) (_ []offer, next uint64, _ error) {
	const mostShown, mostPages = 20, 20
	if p.Caller.ID == 0 {
		return nil, 0, nil
	}
	q.User, q.Now = p.Caller.ID, clock.Now()
	var found []trash.Undoable
	for range mostPages {
		page, err := api.Read(p.Lookup, q)
		found = append(found, slices.DeleteFunc(page.Changes, func(u trash.Undoable) bool { return !keep(u) })...)
		if len(found) > mostShown {
			return p.offers(found[:mostShown]...), found[mostShown-1].ID, nil
		}
		q.Before = page.Next
		if err != nil || q.Before == 0 {
			return p.offers(found...), 0, err
		}
	}
	return p.offers(found...), q.Before, nil
}

// deletions lists the deleted repositories that the caller can bring back, if the page has failed for want of one.
func (p *webPage) deletions(failure error) []offer {
	if catalog.CodeOf(failure) != repos.RepoNotFound || p.Request.PathValue("name") == "" {
		return nil
	}
	kind, _ := repos.SplitPath(strings.TrimPrefix(p.Request.URL.Path, "/"))
	found, _, _ := p.undoable(trash.ListUndoable{Type: kind, Repo: p.askedName()}, func(u trash.Undoable) bool { return u.Action == "repo.delete" })
	return found
}

// closings lists the closings of the page's pull request that the caller can undo.
func (p *webPage) closings() ([]offer, error) {
	found, _, err := p.undoable(trash.ListUndoable{Type: p.Repo.Type, Repo: p.Repo.Name}, func(u trash.Undoable) bool {
		return u.RepoID == p.Repo.ID && u.Action == "pull.close" && u.Ref == refname.PullRef(p.num())
	})
	return found, err
}

// askedChange finds the change that the URL names.
func (p *webPage) askedChange() (none offer, _ error) {
	id, _ := strconv.ParseUint(p.Request.PathValue("id"), 10, 64)
	found, _, err := p.undoable(trash.ListUndoable{ID: id}, func(u trash.Undoable) bool { return u.ID == id })
	if err != nil || len(found) == 0 {
		return none, cmp.Or(err, admin.ErrNothingToUndo)
	}
	return found[0], nil
}

func (p *webPage) undoForm() error {
	change, err := p.askedChange()
	if err != nil {
		return err
	}
	return p.show("undo", "Undo", fields{"Change": change, "As": p.Request.FormValue("as"), "Force": p.Request.FormValue("force") != ""})
}

// undo goes on to the pull request that it has restored, or else to the audit trail, which says what it did.
func (p *webPage) undo() error {
	change, err := p.askedChange()
	if err != nil {
		return err
	}
	typed, force := strings.TrimSpace(p.Request.PostFormValue("as")), p.Request.PostFormValue("force") != ""
	repo, as := repos.Repo{Type: change.RepoType, Name: change.Repo}, typed
	if change.Action == "repo.delete" {
		_, as = repos.SplitPath(typed)
		repo.Name = cmp.Or(as, repo.Name)
	}
	if _, err := p.operators.Undo(p.Request, p.Caller, admin.Undo{ID: change.ID, As: as, Force: force}); err != nil {
		return p.refuse(err, p.showing("undo", "Undo"), fields{"Change": change, "As": typed, "Force": force})
	}
	if change.Action == "pull.close" && as == "" {
		return p.redirect(repo.Path() + "/discussions/" + strconv.Itoa(refname.PullNumber(change.Ref)))
	}
	return p.redirect("/settings/audit?repo=" + url.QueryEscape(repo.DisplayName()))
}

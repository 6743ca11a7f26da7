package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/auditlog"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/undoing"
	"granary/internal/clock"
	"granary/internal/gateway/api"
)

// The routes that guard against mistakes. The catalog decides who may see and do what.
const (
	AuditRoute           Route[AuditFilter, AuditPage]      = "audit"
	ListUndoableRoute    Route[UndoFilter, trash.Undoables] = "undo/list"
	UndoRoute            Route[Undo, string]                = "undo/apply" // answers with what it did
	ProtectRoute         Route[Protect, struct{}]           = "protections/set"
	ListProtectionsRoute Route[Scope, []Protection]         = "protections/list"
)

// AuditFilter asks for a page of the audit trail. An empty field filters nothing out.
type AuditFilter struct {
	Type   repos.RepoType `json:"type"`
	Repo   string         `json:"repo"`
	User   string         `json:"user"`
	Since  time.Time      `json:"since,omitzero"`
	Until  time.Time      `json:"until,omitzero"`
	Before uint64         `json:"before"` // AuditPage.Next of the last page
}

// AuditPage is some entries, the newest first. It may be empty and yet not the last.
type AuditPage struct {
	Entries []auditlog.TrailEntry `json:"entries"`
	Next    uint64                `json:"next"` // zero at the end
}

// UndoFilter asks for a page of the changes that the caller can undo, in one repository if Repo is set.
type UndoFilter struct {
	Type   repos.RepoType `json:"type"`
	Repo   string         `json:"repo"`
	Before uint64         `json:"before"` // the last page's next
}

// Undo asks for a change to be undone. See undoing.Undo.
type Undo struct {
	ID    uint64 `json:"id"`
	As    string `json:"as"`
	Force bool   `json:"force"`
}

// Scope is a repository, or if Repo is empty all of an owner's.
type Scope struct {
	Type  repos.RepoType `json:"type"`
	Repo  string         `json:"repo"`
	Owner string         `json:"owner"`
}

// Protect sets or lifts a protection.
type Protect struct {
	Scope
	Tag      bool   `json:"tag"`
	Pattern  string `json:"pattern"`
	Lift     bool   `json:"lift"`
	Releases bool   `json:"releases"` // admins may still release to the tags
}

// Protection is a pattern that is in force.
type Protection struct {
	Kind      string `json:"kind"` // branch or tag
	Pattern   string `json:"pattern"`
	OwnerWide bool   `json:"owner_wide"`
	Releases  bool   `json:"releases"`
}

func (s *Server) registerSafeguards() {
	AuditRoute.handle(s, signedIn, func(r *http.Request, c api.Caller, in AuditFilter) (AuditPage, error) {
		return s.Audit(r.Context(), c, in)
	})
	ListUndoableRoute.handle(s, signedIn, func(r *http.Request, c api.Caller, in UndoFilter) (trash.Undoables, error) {
		return remote.Read(r.Context(), s.cluster, trash.ListUndoable{User: c.ID, Type: in.Type, Repo: in.Repo, Before: in.Before, Now: clock.Now()})
	})
	UndoRoute.handleSlow(s, writer, s.Undo)
	ForgetTagsRoute.handleSlow(s, writer, s.forgetTags)
	ProtectRoute.handle(s, writer, s.protect)
	ListProtectionsRoute.handle(s, signedIn, s.listProtections)
}

// Audit reads a page of the trail. It skips a limited number of pages that have nothing for the caller.
func (s *Server) Audit(ctx context.Context, c api.Caller, in AuditFilter) (AuditPage, error) {
	const mostSkipped = 20
	q := auditlog.ReadTrail{User: c.ID, Type: in.Type, Repo: in.Repo, Actor: in.User, Since: in.Since, Until: in.Until, Before: in.Before}
	for skipped := 0; ; skipped++ {
		page, err := remote.Read(ctx, s.cluster, q)
		q.Before = page.Next
		if len(page.Entries) > 0 || page.Next == 0 || skipped == mostSkipped {
			return AuditPage(page), err
		}
	}
}

// Undo runs the steps of an undo until it is done, and gives it up if one fails.
func (s *Server) Undo(r *http.Request, c api.Caller, in Undo) (string, error) {
	l := s.lookup(r)
	found, err := api.Read(l, trash.ListUndoable{User: c.ID, ID: in.ID})
	if err != nil || in.ID == 0 || len(found.Changes) == 0 {
		return "", cmp.Or(err, ErrNothingToUndo)
	}
	cmd := undoing.Undo{User: c.ID, Repo: found.Changes[0].RepoID, ID: in.ID, As: in.As, Force: in.Force}
	var step undoing.Undone
	// partly says that an earlier step has brought some files back. Only the undo of a purge does that before its last
	// step.
	var partly bool
	for err == nil && !step.Done {
		partly = partly || step.Result != ""
		step, err = api.Do(l, cmd)
	}
	if err != nil {
		api.Abandon(l, trash.AbandonUndo{Repo: cmd.Repo, ID: cmd.ID})
	}
	if catalog.CodeOf(err) == catalog.Forbidden && s.MovedReleaseTag(r, found.Changes[0]) {
		return "", api.Errorf(http.StatusForbidden, "%s. To take back a release, use `granary release --back`", api.Explain(err).Message)
	} else if catalog.CodeOf(err) != catalog.NotFound {
		return step.Result, err
	}
	// Another run of the same undo may have taken its last step.
	result, failure := api.Read(l, trash.FinishedUndo{Repo: cmd.Repo, ID: cmd.ID})
	if result != "" || failure != nil {
		return result, failure
	} else if partly {
		return "", api.Errorf(http.StatusConflict, "only some of the files came back: the change can no longer be undone, or no longer by you")
	} else if api.Explain(err).Message == api.Explain(undoing.ErrNotUndoable).Message {
		return "", ErrNothingToUndo
	}
	return "", err
}

// ErrNothingToUndo answers for a change that is not among those which the caller can undo. The hub forgets a change once
// it is undone, so it cannot tell which reason holds.
var ErrNothingToUndo = catalog.Refuse(catalog.NotFound, "there is nothing like that for you to undo. It may have been undone already, "+
	"which the audit trail shows. Otherwise it is older than --gc-grace, or it takes an admin of the repository. `granary undo list` shows what you can undo")

// MovedReleaseTag reports whether a change moved a tag that is protected for releases. If that cannot be looked up, it answers no.
func (s *Server) MovedReleaseTag(r *http.Request, change trash.Undoable) bool {
	if change.Action != "tag.move" {
		return false
	}
	l := s.lookup(r)
	repo, _ := api.Fresh(l, repos.GetRepo{Type: change.RepoType, Name: change.Repo})
	all, _ := api.Fresh(l, policies.ListProtections{Repo: change.RepoID, Owner: repo.Owner})
	return slices.ContainsFunc(all, func(p policies.Protection) bool { return p.Releases && policies.Protections{p}.Covers(change.Ref) })
}

func (s *Server) protect(r *http.Request, c api.Caller, in Protect) (none struct{}, _ error) {
	l := s.lookup(r)
	repo, owner, err := s.findScope(&l, c, in.Scope, true)
	if err != nil {
		return none, err
	}
	return remote.Do(l.Request.Context(), s.cluster, policies.Protect{User: c.ID, Repo: repo, Owner: owner, Tag: in.Tag, Pattern: in.Pattern, Lift: in.Lift, Releases: in.Releases})
}

func (s *Server) listProtections(r *http.Request, c api.Caller, in Scope) ([]Protection, error) {
	repo, owner, err := s.findScope(new(s.lookup(r)), c, in, false)
	if err != nil {
		return nil, err
	}
	all, err := remote.Read(r.Context(), s.cluster, policies.ListProtections{Repo: repo, Owner: owner})
	out := []Protection{}
	for _, p := range all {
		kind, pattern := p.Split()
		out = append(out, Protection{kind, pattern, p.Owner != 0, p.Releases})
	}
	return out, err
}

// findScope finds the repository or owner that a request names, if the caller may see its settings.
// If the request changes them, it also readies l for that.
func (s *Server) findScope(l *api.Lookup, c api.Caller, in Scope, changes bool) (catalog.RepoID, catalog.UserID, error) {
	if in.Repo != "" {
		repo, err := s.auth.Repo(l.Request, c, in.Type, in.Repo, accounts.Read)
		if role, _ := c.AccessTo(repo.Owner, repo.ID); err == nil && role == accounts.NoAccess && !c.Operator {
			err = hiddenSettings(repos.OwnerName(repo.Name))
		}
		if err == nil && changes {
			l.Request, err = s.auth.BeginChange(l.Request, repo, in.Repo)
		}
		return repo.ID, repo.Owner, err
	}
	owner, err := api.Fresh(*l, accounts.GetAccount{Name: in.Owner})
	if err == nil && c.AccessIn(owner.ID) == accounts.NoAccess {
		err = hiddenSettings(owner.Name)
	}
	return 0, owner.ID, err
}

func hiddenSettings(owner string) error {
	return api.Errorf(http.StatusForbidden, "only %s and its members may see its settings", owner)
}

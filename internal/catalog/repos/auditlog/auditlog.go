// Package auditlog reads the audit trail for users, and decides which entries each may see.
// The entries are written by the commands themselves: see catalog.Audited.
package auditlog

import (
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

func init() { catalog.RegisterQuery(catalog.V2, "ReadTrail", ReadTrail{}) }

const (
	// TrailPage is the most entries that one ReadTrail looks at.
	TrailPage = 1000
	// clockSkew is how far out of order the times of entries may be, since the cluster's time can be set back.
	clockSkew = time.Hour
)

// ReadTrail lists the audit entries that User may read, the newest first. Operators may read all. Others may read those about
// the repositories and accounts that they administer, and about deleted repositories that they used to administer.
type ReadTrail struct {
	User catalog.UserID
	// Repo, if set, selects the entries made under this name, and all those of the repository that had the name last.
	Type         repos.RepoType
	Repo         string
	Actor        string // if set, selects what this user did
	Since, Until time.Time
	Before       uint64 // Trail.Next of the last page
}

// Trail is one page of ReadTrail, perhaps empty.
type Trail struct {
	Entries []TrailEntry
	Next    uint64 // zero at the end
}

// TrailEntry is an audit entry as people and scripts see it.
type TrailEntry struct {
	ID       uint64         `json:"id"`
	Time     time.Time      `json:"time"`
	User     string         `json:"user"` // "" for the hub itself
	Token    uint64         `json:"token_id,omitempty"`
	Action   string         `json:"action"`
	Repo     string         `json:"repo"` // its name at the time
	RepoType repos.RepoType `json:"repo_type,omitempty"`
	Detail   string         `json:"detail"`
}

// Run implements Query.
func (q ReadTrail) Run(v *catalog.View) (out Trail, err error) {
	reader := accounts.IdentityOf(v, q.User)
	var subjects []catalog.Subject
	var actor accounts.Account
	if q.Actor != "" {
		if actor, err = accounts.ByName(v, q.Actor); err != nil {
			return out, err
		}
		subjects = []catalog.Subject{catalog.OfUser(actor.ID)}
	}
	if q.Repo != "" {
		if subjects, err = q.repoSubjects(v, reader); err != nil {
			return out, err
		}
	}
	page := catalog.Acts(v, q.Before, TrailPage, subjects...)
	for _, a := range page {
		switch {
		case a.Time.Add(clockSkew).Before(q.Since):
			return out, nil
		case a.Time.Before(q.Since), !q.Until.IsZero() && a.Time.After(q.Until), actor.ID != 0 && a.User != actor.ID, !mayRead(v, reader, a):
			continue
		}
		kind, name, _ := strings.Cut(a.RepoName, "/")
		out.Entries = append(out.Entries, TrailEntry{a.Number, a.Time.UTC(), accounts.ByID(v, a.User).Name, a.Token, a.Action, name, repos.RepoType(kind), a.Detail})
	}
	if len(page) == TrailPage {
		out.Next = page[TrailPage-1].Number
	}
	return out, nil
}

// repoSubjects returns the subjects under which the entries for q.Repo are indexed. It refuses a reader who may see none of them.
func (q ReadTrail) repoSubjects(v *catalog.View, reader accounts.Identity) ([]catalog.Subject, error) {
	name := catalog.OfRepoName(repos.Repo{Type: q.Type, Name: q.Repo}.TypedName())
	repo, missing := repos.GetRepo{Type: q.Type, Name: q.Repo}.Run(v)
	holder := repo.Act(0, "", "")
	if last := catalog.Acts(v, 0, 1, name); missing != nil && len(last) > 0 {
		holder = last[0]
	}
	owner, _ := accounts.ByName(v, repos.OwnerName(q.Repo))
	switch {
	case mayRead(v, reader, holder), holder.Owner != 0 && reader.AccessIn(owner.ID) == accounts.Admin:
		return []catalog.Subject{name, catalog.OfRepo(holder.Repo)}, nil
	case missing != nil:
		return nil, missing
	}
	return nil, repos.Require(reader, repo, accounts.Admin)
}

// mayRead reports whether the reader may see an entry.
func mayRead(v *catalog.View, reader accounts.Identity, a catalog.Act) bool {
	if reader.Operator {
		return true
	}
	if reader.ID.Scoped() && a.RepoName == "" {
		return false // it is about an account
	}
	repo, exists := repos.ByID(v, a.Repo)
	if !exists {
		repo = repos.Repo{ID: a.Repo, Owner: a.Owner, Creator: a.Creator}
	}
	return repos.AccessOf(reader, repo) == accounts.Admin
}

package trash

import (
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/mirrors"
	"granary/internal/format/refname"
)

func init() {
	catalog.RegisterQuery(catalog.V2, "ListUndoable", ListUndoable{})
	catalog.RegisterQuery(catalog.V4, "FindUndo", FindUndo{})
}

// ListUndoable lists the changes that User may undo, the newest first.
type ListUndoable struct {
	User catalog.UserID
	ID   uint64 // if set, keeps only this change
	// Repo, if set, keeps the changes to the repository of this name, and the deletions of those that had it.
	Type   repos.RepoType
	Repo   string
	Before uint64 // Undoables.Next of the last page
	// Now is the present time. After a restore, it is used to leave out the changes that can no longer be
	// undone: see files.MayHaveClosed.
	Now time.Time
}

// Undoables is one page of ListUndoable, perhaps empty.
type Undoables struct {
	Changes []Undoable `json:"changes"`
	Next    uint64     `json:"next"` // zero at the end
}

// Undoable is a change as people and scripts see it.
type Undoable struct {
	ID       uint64         `json:"id"`
	Time     time.Time      `json:"time"`
	User     string         `json:"user"` // "" for a retention rule
	Action   string         `json:"action"`
	Repo     string         `json:"repo"`
	RepoType repos.RepoType `json:"repo_type"`
	Detail   string         `json:"detail"`
	RepoID   catalog.RepoID `json:"-" cbor:"repo_id"`
	Ref      string         `json:"-" cbor:"ref,omitzero" since:"6"` // the full name of the ref that it changed, if any
}

// Run implements Query.
func (q ListUndoable) Run(v *catalog.View) (out Undoables, _ error) {
	const page = 200 // a page is small, because a change may include a tag's long message
	subjects, user := []catalog.Subject{everyChange}, accounts.IdentityOf(v, q.User)
	if q.Repo != "" {
		repo, _ := repos.GetRepo{Type: q.Type, Name: q.Repo}.Run(v)
		subjects = []catalog.Subject{catalog.OfRepo(repo.ID), catalog.OfRepoName(repos.Repo{Type: q.Type, Name: q.Repo}.TypedName())}
	}
	ids := []uint64{q.ID}
	if q.ID == 0 {
		ids = catalog.Newest(v, changeIndex, q.Before, page, subjects...)
	}
	for _, id := range ids {
		if c, open := OpenChange(v, id); open && !files.MayHaveClosed(v, id, q.Now) {
			// The undo of a change to a mirror's ref is refused. It is found only by its id, so that the refusal can say why.
			refused := c.Ref.Name != "" && mirrors.Is(v, c.Repo)
			if repo, may := c.RepoFor(v, user); may && (!refused || q.ID != 0) {
				out.Changes = append(out.Changes, c.listed(v, repo))
			}
		}
	}
	if len(ids) == page {
		out.Next = ids[page-1]
	}
	return out, nil
}

func (c Change) listed(v *catalog.View, repo repos.Repo) Undoable {
	return Undoable{ID: c.ID, Time: c.Time.UTC(), User: accounts.ByID(v, c.User).Name, Action: c.Action,
		Repo: repo.Name, RepoType: repo.Type, Detail: c.describe(), RepoID: repo.ID, Ref: c.Ref.Name}
}

// describe is the change's Detail in a listing.
func (c Change) describe() string {
	_, name := refname.Split(c.Ref.Name)
	switch {
	case c.Deleted != nil:
		return fmt.Sprintf("%s, bytes %d", repos.Visibility(c.Deleted.Private), c.Deleted.Bytes)
	case c.Action == PurgeAction:
		return fmt.Sprintf("files %d", c.Files)
	}
	return fmt.Sprintf("%s, was at %s", name, c.Ref.Commit)
}

// FindUndo finds the purge whose undo would bring a file back. It may be cached by Versions.Names.
type FindUndo struct {
	Repo   catalog.RepoID
	SHA256 catalog.SHA256
}

// Run answers with the change's ID, or with zero if there is none.
func (q FindUndo) Run(v *catalog.View) (uint64, error) {
	subject := catalog.OfRepo(q.Repo)
	for k := range changeIndex.Scan(v, catalog.Key(subject), nil) {
		id := ^k.U64At(len(subject))
		if savedRows.Has(v, noteKey(id, purgeNote).Bytes(q.SHA256[:])) && files.IsOpen(v, id) && !files.MayHaveClosed(v, id, v.Meta().Timeline.Latest) {
			return id, nil
		}
	}
	return 0, nil
}

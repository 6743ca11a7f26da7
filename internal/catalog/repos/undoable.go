package repos

// This file remembers the changes that can be undone. undo.go undoes them.
//
// Such a change takes effect as if it were final: its commits and files cannot be read, and count
// towards nothing. It also opens a window (see files.OpenWindow), which keeps the files' bytes. The
// commits, pages and blobs that are released meanwhile become scraps, by the same rule: a scrap
// stays while any window is open that was open when it was made. A deleted repository keeps its rows in place.

import (
	"fmt"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/format/gitobj"
)

// change is something that can be undone while its window is open.
type change struct {
	ID      uint64 // its window's number
	Command uint64 // the first that it took
	Time    time.Time
	User    catalog.UserID // zero for a retention rule
	Action  string         // as in the audit trail
	Repo    catalog.RepoID

	Deleted *Repo `cbor:",omitzero"` // a deleted repository's row

	Ref    Ref        `cbor:",omitzero"` // a branch or tag as it was
	Left   gitobj.Oid `cbor:",omitzero"` // where the change left it, if anywhere
	Purges int        `cbor:",omitzero"` // Repo.Purges at the time

	Request uint64 `cbor:",omitzero"` // tells the steps of one purge from those of another
	Files   int    `cbor:",omitzero"`
}

const purgeAction = "files.purge"

// A scrap is a released object's rows, or a note that an undo needs. It has only the fields of its kind.
type scrap struct {
	LastID uint64 // Meta.LastID when it was made

	Commit  *Commit    `cbor:",omitzero"`
	Page    *treePage  `cbor:",omitzero"`
	Blob    []byte     `cbor:",omitzero"`
	Large   *largeFile `cbor:",omitzero"`
	Removal *Removal   `cbor:",omitzero"`

	Object       object         `cbor:",omitzero"`
	Ref          Ref            `cbor:",omitzero"`
	File         catalog.SHA256 `cbor:",omitzero"`
	Branch, Path string         `cbor:",omitzero"`
}

// The kinds of scrap that are not objects. Each key starts with a change's ID, where an object's starts with its repository's.
const (
	pullScrap  = 'r' // then a name: the Ref of a pull request that a squash dropped
	purgeScrap = 'x' // then a SHA-256: a File that was purged
	pathScrap  = 'y' // then a branch and a path: a File that a purge deleted from there
	stackScrap = 's' // then a depth: an Object that an undo has yet to restore
)

func noteKey(id uint64, kind byte) catalog.Key { return catalog.IDKey(id).Bytes([]byte{kind}) }

var (
	changes     = catalog.NewTable[change](0xbd).AddedIn(catalog.V2)      // ID
	changeIndex = catalog.NewTable[struct{}](0xbe).AddedIn(catalog.V2)    // subject, inverted ID
	scraps      = catalog.NewTable[scrap](0xbf).AddedIn(catalog.V2)       // repository and object, or a noteKey
	scrapOrder  = catalog.NewTable[struct{}](0xc0).AddedIn(catalog.V2)    // LastID, then the same
	emptying    = catalog.NewTable[catalog.Key](0xc1).AddedIn(catalog.V2) // deleted repository: its first file still to purge
)

var everyChange = catalog.Subject{'a'}

func (c change) indexKeys() []catalog.Key {
	subject := catalog.OfRepo(c.Repo)
	if c.Deleted != nil {
		subject = catalog.OfRepoName(c.Deleted.typedName())
	}
	return []catalog.Key{everyChange.Key(c.ID), subject.Key(c.ID)}
}

// remember opens a window for the change, and stores it.
func remember(tx *catalog.Tx, c change) change {
	c.ID, c.Command, c.Time = files.OpenWindow(tx), tx.Meta().LastCommand, tx.Now
	changes.Put(tx, catalog.IDKey(c.ID), c)
	for _, k := range c.indexKeys() {
		changeIndex.Put(tx, k, struct{}{})
	}
	return c
}

func forget(tx *catalog.Tx, c change) {
	changes.Delete(tx, catalog.IDKey(c.ID))
	for _, k := range c.indexKeys() {
		changeIndex.Delete(tx, k)
	}
}

func putScrap(tx *catalog.Tx, k catalog.Key, s scrap) {
	s.LastID = tx.Meta().LastID
	scraps.Put(tx, k, s)
	scrapOrder.Put(tx, catalog.IDKey(s.LastID).Bytes(k), struct{}{})
}

// rowOrNil reads a row that may not exist.
func rowOrNil[V any](v *catalog.View, t catalog.Table[V], k catalog.Key) *V {
	if row, ok := t.Get(v, k); ok {
		return &row
	}
	return nil
}

// keepScrap saves the rows of an object that is about to be removed.
func keepScrap(tx *catalog.Tx, repo catalog.RepoID, o object) {
	if tx.Version() < catalog.V2 {
		return
	}
	var s scrap
	switch k := catalog.IDKey(repo).Bytes(o[1:]); o[0] {
	case commitObject:
		s.Commit = rowOrNil(tx.View, commits, k)
	case pageObject:
		s.Page = rowOrNil(tx.View, pages, k)
	case blobObject:
		s.Blob, _ = blobs.Get(tx.View, k)
	case fileObject:
		s.Large, s.Removal = rowOrNil(tx.View, largeFiles, k), rowOrNil(tx.View, removals, k)
	}
	putScrap(tx, catalog.IDKey(repo).Bytes(o), s)
}

// isTaken reports whether a commit has this id, or may have it again after an undo.
func isTaken(v *catalog.View, repo catalog.RepoID, id gitobj.Oid) bool {
	return commits.Has(v, catalog.IDKey(repo).Bytes(id[:])) ||
		v.Version() >= catalog.V2 && scraps.Has(v, catalog.IDKey(repo).Bytes(commitObjectOf(id)))
}

// settleRefs ends a command that may have deleted a branch or tag, or moved one other than by a commit.
// It refuses if that one is protected and loses history, and otherwise remembers where it was. moved is the verb for a move.
func settleRefs(tx *catalog.Tx, user catalog.UserID, id catalog.RepoID, moved string) error {
	if tx.Version() < catalog.V2 {
		return nil
	}
	repo, _ := ByID(tx.View, id)
	var pulls []Ref
	var made change
	for _, w := range refs.Written(tx) {
		if w.Old == nil || w.Now != nil && *w.Now == *w.Old {
			continue
		}
		kind, _ := splitRef(w.Old.Name)
		if kind == "pull" && w.Now == nil {
			pulls = append(pulls, *w.Old)
			continue
		}
		if err := protectionsOf(tx.View, repo).refuse(w.Old.Name); err != nil && !isFastForward(tx, id, *w.Old, w.Now) {
			return err
		}
		c := change{User: user, Action: kind + ".delete", Repo: id, Ref: *w.Old, Purges: repo.Purges}
		if w.Now != nil {
			c.Action, c.Left = kind+"."+moved, w.Now.Commit
		}
		made = remember(tx, c)
		if kind == "branch" {
			noteLeft(tx, id, w.Old.Commit)
		}
	}
	for _, pull := range pulls {
		putScrap(tx, noteKey(made.ID, pullScrap).Str(pull.Name), scrap{Ref: pull})
	}
	return nil
}

// purgeOf finds the change that earlier steps of a purge have made, or else makes one. A request of zero has only one step.
func purgeOf(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64) change {
	const mostBetweenSteps = 16
	for _, id := range catalog.Newest(tx.View, changeIndex, 0, mostBetweenSteps, catalog.OfRepo(repo)) {
		if c, ok := undoable(tx.View, id); ok && request != 0 && c.Request == request && c.User == user && !undoJobs.Has(tx.View, catalog.IDKey(repo)) {
			return c
		}
	}
	return remember(tx, change{User: user, Action: purgeAction, Repo: repo, Request: request})
}

// rememberPurged notes the files that the command has purged.
func rememberPurged(tx *catalog.Tx, user catalog.UserID, repo catalog.RepoID, request uint64) {
	var c change
	for k := range removals.Written(tx) {
		if c.ID == 0 {
			c = purgeOf(tx, user, repo, request)
		}
		c.Files++
		putScrap(tx, noteKey(c.ID, purgeScrap).Bytes(k[8:]), scrap{File: catalog.SHA256(k[8:])})
	}
	if c.ID != 0 {
		changes.Put(tx, catalog.IDKey(c.ID), c)
	}
}

// rememberDropped notes the paths that a purge has deleted from a branch.
func rememberDropped(tx *catalog.Tx, d DropFiles, branch string, dropped []Change) {
	if len(dropped) == 0 {
		return
	}
	c := purgeOf(tx, d.User, d.Repo, d.Request)
	for _, f := range dropped {
		putScrap(tx, noteKey(c.ID, pathScrap).Str(branch+"\x00"+f.Path), scrap{File: f.SHA256, Branch: branch, Path: f.Path})
	}
}

// bury gives up what a deleted repository holds, in the background.
func bury(tx *catalog.Tx, user catalog.UserID, repo Repo) {
	if k := catalog.IDKey(repo.ID); tx.Version() < catalog.V2 {
		deadRepos.Put(tx, k, struct{}{})
	} else {
		remember(tx, change{User: user, Action: "repo.delete", Repo: repo.ID, Deleted: &repo})
		undoJobs.Delete(tx, k)
		emptying.Put(tx, k, nil)
	}
}

// releaseUndone is the part of a Release that serves undoing. It gives up idle jobs, purges the files of deleted
// repositories, and clears away what closed windows have kept. It reports whether the step is spent.
func releaseUndone(tx *catalog.Tx) (spent bool) {
	if tx.Version() < catalog.V2 {
		return false
	}
	for k, job := range undoJobs.Scan(tx.View, nil, nil) {
		if tx.Spent() {
			return true
		}
		if job.isIdle(tx) {
			dropJob(tx, catalog.RepoID(k.U64At(0)))
		}
	}
	for k, from := range emptying.Scan(tx.View, nil, nil) {
		for file := range fileRefs.Scan(tx.View, k, k.Bytes(from)) {
			if tx.Spent() {
				emptying.Put(tx, k, file[8:])
				return true
			}
			files.Purge(tx, catalog.RepoID(k.U64At(0)), catalog.SHA256(file[8:]))
		}
		emptying.Delete(tx, k)
		if tx.Spent() {
			return true
		}
	}
	oldest := files.OldestWindow(tx.View)
	for _, c := range changes.Scan(tx.View, nil, nil) {
		if c.ID >= oldest || tx.Spent() {
			break
		}
		forget(tx, c)
		if c.Deleted != nil {
			undoJobs.Delete(tx, catalog.IDKey(c.Repo))
			deadRepos.Put(tx, catalog.IDKey(c.Repo), struct{}{})
		}
	}
	for k := range scrapOrder.Scan(tx.View, nil, nil) {
		if k.U64At(0) >= oldest || tx.Spent() {
			break
		}
		if s, _ := scraps.Get(tx.View, k[8:]); s.LastID < oldest {
			scraps.Delete(tx, k[8:])
		}
		scrapOrder.Delete(tx, k)
	}
	return tx.Spent()
}

// undoable finds a change whose window is open.
func undoable(v *catalog.View, id uint64) (change, bool) {
	c, ok := changes.Get(v, catalog.IDKey(id))
	return c, ok && files.IsOpen(v, id)
}

// repoFor finds the change's repository, if the user may undo the change now.
func (c change) repoFor(v *catalog.View, user accounts.Identity) (Repo, bool) {
	repo, ok := ByID(v, c.Repo)
	if c.Deleted != nil {
		repo, ok = *c.Deleted, true
	}
	return repo, ok && (user.Operator || AccessOf(user, repo) == accounts.Admin)
}

func (c change) describe() string {
	_, name := splitRef(c.Ref.Name)
	switch {
	case c.Deleted != nil:
		return fmt.Sprintf("%s, bytes %d", visibility(c.Deleted.Private), c.Deleted.Bytes)
	case c.Action == purgeAction:
		return fmt.Sprintf("files %d", c.Files)
	}
	return fmt.Sprintf("%s, was at %s", name, c.Ref.Commit)
}

func init() { catalog.RegisterQuery(catalog.V2, "ListUndoable", ListUndoable{}) }

// ListUndoable lists the changes that User may undo, the newest first.
type ListUndoable struct {
	User catalog.UserID
	ID   uint64 // if set, keeps only this change
	// Repo, if set, keeps the changes to the repository of this name, and the deletions of those that had it.
	Type   RepoType
	Repo   string
	Before uint64    // Undoables.Next of the last page
	Now    time.Time // by which a restored catalog leaves out what it will refuse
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
	RepoType RepoType       `json:"repo_type"`
	Detail   string         `json:"detail"`
	RepoID   catalog.RepoID `json:"-" cbor:"repo_id"`
}

// Run implements Query.
func (q ListUndoable) Run(v *catalog.View) (out Undoables, _ error) {
	const page = 200 // a tag's message can be long
	subjects, user := []catalog.Subject{everyChange}, accounts.IdentityOf(v, q.User)
	if q.Repo != "" {
		repo, _ := GetRepo{q.Type, q.Repo}.Run(v)
		subjects = []catalog.Subject{catalog.OfRepo(repo.ID), catalog.OfRepoName(Repo{Type: q.Type, Name: q.Repo}.typedName())}
	}
	ids := []uint64{q.ID}
	if q.ID == 0 {
		ids = catalog.Newest(v, changeIndex, q.Before, page, subjects...)
	}
	for _, id := range ids {
		if c, open := undoable(v, id); open && !files.MayHaveClosed(v, id, q.Now) {
			if repo, may := c.repoFor(v, user); may {
				out.Changes = append(out.Changes, Undoable{id, c.Time.UTC(), accounts.ByID(v, c.User).Name, c.Action, repo.Name, repo.Type, c.describe(), repo.ID})
			}
		}
	}
	if len(ids) == page {
		out.Next = ids[page-1]
	}
	return out, nil
}

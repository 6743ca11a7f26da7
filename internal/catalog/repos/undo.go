package repos

// This file undoes the changes that undoable.go remembers, in bounded steps.
//
// Objects come back from their scraps bottom up, so whatever exists is whole. Each waits unheld until what
// names it is back, and so nothing of the repository is released while its job lasts. A ref or a
// repository's name is set only in the last step. If the job is given up, what it restored is released again.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
	"granary/internal/format/xet"
)

// undoJob is how far the undoing of a change has come.
type undoJob struct {
	Change  uint64
	Stepped time.Time
	Depth   uint64      // of the stack of objects to restore
	From    catalog.Key // the next note of the change, or the next file of a deleted repository
	Bytes   int64       // of the files before From: a deleted repository's, or a purge's while they are counted
	Counted bool        // the owner had room for all of a purge's files

	// A ref's tree has been searched for purged files up to After, since Repo.Purges was Purges.
	Purges int
	After  string
}

// undoIdle is when a job whose gateway has gone is given up. Nothing is lost by that: the undo can start again.
const undoIdle = files.WindowExtension

func (j undoJob) isIdle(tx *catalog.Tx) bool {
	return tx.Now.Sub(j.Stepped).Abs() > undoIdle || !files.IsOpen(tx.View, j.Change)
}

var undoJobs = catalog.NewTable[undoJob](0xc2).AddedIn(catalog.V2) // repository

func init() {
	catalog.RegisterCommand(catalog.V2, "Undo", Undo{})
	catalog.RegisterCommand(catalog.V2, "AbandonUndo", AbandonUndo{})
}

func isBeingUndone(v *catalog.View, repo catalog.RepoID) bool {
	return v.Version() >= catalog.V2 && undoJobs.Has(v, catalog.IDKey(repo))
}

// nextUnheld finds a repository that has something to release, and may release it.
func nextUnheld(v *catalog.View) (catalog.RepoID, bool) {
	for from := catalog.Key(nil); ; {
		repo := catalog.RepoID(0)
		for k := range unheld.Scan(v, nil, from) {
			repo = catalog.RepoID(k.U64At(0))
			break
		}
		if repo == 0 || !isBeingUndone(v, repo) {
			return repo, repo != 0
		}
		from = catalog.IDKey(repo + 1)
	}
}

func dropJob(tx *catalog.Tx, repo catalog.RepoID) {
	undoJobs.Delete(tx, catalog.IDKey(repo))
	if !repoRows.Has(tx.View, catalog.IDKey(repo)) {
		emptying.Put(tx, catalog.IDKey(repo), nil)
	}
}

// AbandonUndo gives up an undo that has failed. The change can still be undone.
type AbandonUndo struct {
	Repo catalog.RepoID
	ID   uint64
}

// Apply implements Command.
func (c AbandonUndo) Apply(tx *catalog.Tx) (struct{}, error) {
	if job, ok := undoJobs.Get(tx.View, catalog.IDKey(c.Repo)); ok && job.Change == c.ID {
		dropJob(tx, c.Repo)
		tx.NamesChanged() // the leader looks for something to release whenever Versions.Names advances
	}
	return struct{}{}, nil
}

// Undo is one bounded step of undoing a change. The caller sends it again until it is Done.
type Undo struct {
	User catalog.UserID
	Repo catalog.RepoID
	ID   uint64
	// As is another name for the branch or tag, or for the repository under the same owner.
	As string
	// Force moves a branch or tag back although it has changed since. That can be undone in turn.
	Force bool
}

// ChangesRepoNames implements catalog.RepoNamer.
func (Undo) ChangesRepoNames() {}

// Undone says whether an undo is finished, and what it has done that shows.
type Undone struct {
	Done   bool
	Action string
	Result string
}

// ErrNotUndoable refuses a change that is unknown, hidden from the caller, undone already or too old.
var ErrNotUndoable = catalog.Refuse(catalog.NotFound,
	"there is nothing like that for you to undo: it takes an admin of the repository, and is possible for --gc-grace. `granary undo list` shows what is")

// undoer is one step of a job. Its methods report whether their part is finished, which it is not if the step is spent.
type undoer struct {
	Undo
	undoJob
	tx     *catalog.Tx
	change change
	repo   Repo
	result string
}

// Apply implements Command.
func (c Undo) Apply(tx *catalog.Tx) (Undone, error) {
	ch, open := undoable(tx.View, c.ID)
	repo, may := ch.repoFor(tx.View, accounts.IdentityOf(tx.View, c.User))
	if !open || !may || ch.Repo != c.Repo || files.MayHaveClosed(tx.View, c.ID, tx.Now) {
		return Undone{}, ErrNotUndoable
	}
	k := catalog.IDKey(c.Repo)
	job, busy := undoJobs.Get(tx.View, k)
	if job.Change != c.ID {
		if busy && !job.isIdle(tx) {
			return Undone{}, catalog.Refuse(catalog.Exists, "another change to %s is being undone: try again in a minute", repo.Name)
		}
		job = undoJob{Change: c.ID, Purges: ch.Purges}
	}
	// A file may have been uploaded since with another Xet hash than its entries give. Gateways look for that only after a purge.
	repo.Purges = max(repo.Purges, 1)
	u := &undoer{Undo: c, undoJob: job, tx: tx, change: ch, repo: repo}
	step := u.undoRef
	if ch.Deleted != nil {
		step = u.undelete
	} else if ch.Action == purgeAction {
		step = u.unpurge
	}
	done, err := step()
	if err != nil {
		return Undone{}, err
	}
	if ch.Deleted == nil || done {
		stored, _ := ByID(tx.View, c.Repo)
		if err := checkQuota(tx.View, repo.Owner, u.repo.Bytes-stored.Bytes); err != nil {
			return Undone{}, err
		}
		noteRefsChanged(tx, &u.repo)
		putRepo(tx, u.repo)
	}
	if !done {
		u.Stepped = tx.Now
		undoJobs.Put(tx, k, u.undoJob)
		files.ExtendWindow(tx, c.ID)
		if ch.Action == purgeAction && u.repo.Bytes > repo.Bytes { // they can be read already, and stay if no step follows
			return Undone{false, ch.Action, fmt.Sprintf("some of the purged files are back: bytes %d", u.repo.Bytes-repo.Bytes)}, nil
		}
		return Undone{}, nil
	}
	undoJobs.Delete(tx, k)
	files.CloseWindow(tx, c.ID)
	forget(tx, ch)
	return Undone{true, ch.Action, u.result}, nil
}

// RestsOn lists the bundles that the undo may bring back, if commands that have been lost may have deleted them.
// It does so once for all the steps of a job.
func (c Undo) RestsOn(v *catalog.View) []xet.Hash {
	ch, open := undoable(v, c.ID)
	job, _ := undoJobs.Get(v, catalog.IDKey(ch.Repo))
	begun := job.Change == c.ID && job.Stepped.After(storage.LastGap(v).Time)
	if !open || begun || !files.PrecedesGap(v, c.ID) {
		return nil
	}
	return files.RevivableBundles(v, ch.Repo, ch.Command)
}

// Audit implements catalog.Audited.
func (c Undo) Audit(tx *catalog.Tx, out Undone) {
	if out.Result != "" {
		record(tx, c.User, c.Repo, "undo."+out.Action, "%s", out.Result)
	}
}

// revive makes a file readable again, unless it was purged before the change.
func (u *undoer) revive(sum catalog.SHA256) error {
	before := u.tx.Meta().LogicalBytes
	err := files.Revive(u.tx, u.ID, u.Repo, sum, u.change.Command)
	u.repo.Bytes += u.tx.Meta().LogicalBytes - before
	return err
}

// undelete brings a repository back with the owner, creator and visibility that it had.
func (u *undoer) undelete() (done bool, _ error) {
	tx, k, name := u.tx, catalog.IDKey(u.Repo), cmp.Or(u.As, u.repo.Name)
	if !strings.EqualFold(OwnerName(name), OwnerName(u.repo.Name)) {
		return false, catalog.Refuse(catalog.Invalid, "the new name must start with %s/. Move the repository afterwards", OwnerName(u.repo.Name))
	}
	namer := u.repo.Owner
	if u.As != "" && u.User.Scoped() {
		namer = u.User // a new name must be within its scope
	}
	if err := nameRepo(tx.View, namer, &u.repo, name); catalog.CodeOf(err) == catalog.Exists {
		return false, catalog.Refuse(catalog.Exists, "%v: move it away first, or give another name with --as", err)
	} else if err = cmp.Or(err, checkQuota(tx.View, u.repo.Owner, u.repo.Bytes)); err != nil {
		return false, err
	}
	if err := refusePrivateName(tx.View, u.repo, "give another name with --as"); err != nil {
		return false, err
	}
	// Once nothing is unheld, fileRefs has all the files.
	emptying.Delete(tx, k)
	if reclaim(tx, u.Repo).More {
		return false, nil
	}
	for file := range fileRefs.Scan(tx.View, k, u.From) {
		u.From = file
		if tx.Spent() {
			return false, nil
		}
		if err := u.revive(catalog.SHA256(file[8:])); err != nil {
			return false, err
		}
		if info, ok := files.Committed(tx.View, u.Repo, catalog.SHA256(file[8:])); ok {
			u.Bytes += info.Size
		}
	}
	u.repo.Bytes = u.Bytes
	u.repo.Former = slices.DeleteFunc(u.repo.Former, func(name string) bool {
		return strings.EqualFold(name, u.repo.Name) || repoNames.Has(tx.View, repoNameKey(u.repo.Type, name)) || wouldPublish(tx.View, u.repo, name)
	})
	for _, name := range u.repo.Former {
		repoNames.Put(tx, repoNameKey(u.repo.Type, name), u.Repo)
	}
	publish(tx, u.repo)
	u.result = fmt.Sprintf("%s is back, and is %s", u.repo.Name, visibility(u.repo.Private))
	return true, nil
}

func (u *undoer) exists(o object) bool {
	t, k := o.counter(u.Repo)
	return t.Has(u.tx.View, k) || unheld.Has(u.tx.View, catalog.IDKey(u.Repo).Bytes(o))
}

func (u *undoer) push(o object) {
	u.Depth++
	putScrap(u.tx, noteKey(u.ID, stackScrap).U64(u.Depth), scrap{Object: o})
}

// restore makes an object exist, with all that it holds.
func (u *undoer) restore(target object) (done bool, _ error) {
	if u.Depth == 0 && !u.exists(target) {
		u.push(target)
	}
	for u.Depth > 0 && !u.tx.Spent() {
		top, _ := scraps.Get(u.tx.View, noteKey(u.ID, stackScrap).U64(u.Depth))
		if u.exists(top.Object) {
			u.Depth--
			continue
		}
		s, ok := scraps.Get(u.tx.View, catalog.IDKey(u.Repo).Bytes(top.Object))
		if !ok {
			return false, catalog.Refuse(RevisionNotFound, "part of the history is gone, though it should have been kept")
		}
		depth := u.Depth
		for _, below := range s.held() {
			if !u.exists(below) {
				u.push(below)
			}
		}
		if u.Depth == depth {
			if err := u.putBack(top.Object, s); err != nil {
				return false, err
			}
		}
	}
	return u.Depth == 0 && !u.tx.Spent(), nil
}

func (s scrap) held() []object {
	switch {
	case s.Commit != nil:
		return s.Commit.held()
	case s.Page != nil:
		return s.Page.held()
	}
	return nil
}

// putBack is the reverse of removeObject. All that the object holds must exist.
func (u *undoer) putBack(o object, s scrap) error {
	tx := u.tx
	for _, below := range s.held() {
		hold(tx, u.Repo, below)
	}
	unheld.Put(tx, catalog.IDKey(u.Repo).Bytes(o), struct{}{})
	switch k := catalog.IDKey(u.Repo).Bytes(o[1:]); o[0] {
	case commitObject:
		commits.Put(tx, k, *s.Commit)
		commitSeqs.Put(tx, catalog.IDKey(u.Repo).U64(s.Commit.Seq), s.Commit.ID)
	case pageObject:
		pages.Put(tx, k, *s.Page)
	case blobObject:
		blobs.Put(tx, k, s.Blob)
	case fileObject:
		if s.Large != nil {
			largeFiles.Put(tx, k, *s.Large)
		}
		if s.Removal != nil {
			removals.Put(tx, k, *s.Removal)
		}
		return u.revive(catalog.SHA256(o[1:]))
	}
	return nil
}

// eachNote visits the change's notes of one kind, from where the last step stopped. Kinds must be taken in the order of their bytes.
func (u *undoer) eachNote(kind byte, visit func(scrap) (done bool, _ error)) (done bool, _ error) {
	prefix := noteKey(u.ID, kind)
	for k, s := range scraps.Scan(u.tx.View, prefix, u.From) {
		u.From = k
		if done, err := visit(s); !done || err != nil {
			return false, err
		}
		u.From = k.Str("\x00")
	}
	return true, nil
}

// undoRef puts a branch or tag back where it was.
func (u *undoer) undoRef() (done bool, err error) {
	tx, ref := u.tx, u.change.Ref
	kind, name := splitRef(ref.Name)
	name = cmp.Or(u.As, name)
	var twin string
	if kind != "pull" || u.As != "" {
		ref.Name, twin = refName(name, kind == "tag")
		kind, _ = splitRef(ref.Name)
	}
	now, exists := refs.Get(tx.View, refKey(u.Repo, ref.Name))
	needsForce := kind != "tag" || tx.Version() >= catalog.V3
	switch {
	case kind != "pull" && !isValidRefName(name):
		return false, invalidRefName(name)
	case !exists && kind == "tag" && refs.Has(tx.View, refKey(u.Repo, twin)), exists && u.As != "":
		return false, catalog.Refuse(catalog.Exists, "the name %s is in use: give another with --as", name)
	case !exists && kind != "pull":
		if err := checkUsable(tx.View, u.Repo, name); err != nil {
			return false, catalog.Refuse(catalog.Exists, "%v. Give another name with --as", err)
		}
	case exists && needsForce && now.Commit != u.change.Left && now.Commit != ref.Commit && !u.Force:
		return false, catalog.Refuse(catalog.Exists, "the %s %s has changed since: give another name with --as, or move it back all the same with --force", kind, name)
	case exists && now != ref:
		if err := protectionsOf(tx.View, u.repo).refuse(ref.Name); err != nil {
			return false, err
		}
	}
	if done, err = u.restore(commitObjectOf(ref.Commit)); !done || err != nil {
		return false, err
	}
	if done, err = u.eachNote(pullScrap, u.restorePull); !done || err != nil {
		return false, err
	}
	head, _ := commitByID(tx.View, u.Repo, ref.Commit)
	if done, err = u.reviveTree(head.Root); !done || err != nil {
		return false, err
	}
	if exists {
		setRef(tx, u.Repo, ref)
	} else if err := addRef(tx, &u.repo, ref); err != nil {
		return false, err
	}
	noteMoved(tx, &u.repo, ref.Name, head)
	noteReassigned(tx, refKey(u.Repo, ref.Name))
	u.result = fmt.Sprintf("the %s %s is at %s", kind, name, ref.Commit)
	return true, settleRefs(tx, u.User, u.Repo, "move")
}

func (u *undoer) restorePull(s scrap) (done bool, err error) {
	if done, err = u.restore(commitObjectOf(s.Ref.Commit)); done && !refs.Has(u.tx.View, refKey(u.Repo, s.Ref.Name)) {
		err = addRef(u.tx, &u.repo, s.Ref)
	}
	return done, err
}

// reviveTree revives the files of a tree that have been purged since the change, which a tag would have prevented.
func (u *undoer) reviveTree(root PageID) (done bool, _ error) {
	if u.Purges != u.repo.Purges {
		u.Purges, u.After = u.repo.Purges, ""
	} else if u.Purges == u.change.Purges {
		return true, nil
	}
	for {
		list, err := ListTree{Repo: u.Repo, Root: root, Recursive: true, After: u.After, Limit: 64}.Run(u.tx.View)
		for _, e := range list.Entries {
			if err == nil && e.Kind.InBundles() {
				if u.tx.Spent() {
					return false, nil
				}
				err = u.revive(e.SHA256)
			}
		}
		u.After = list.Next
		if list.Next == "" || err != nil || u.tx.Spent() {
			return list.Next == "", err
		}
	}
}

// unpurge revives a purge's files, and then commits them to the paths from which it deleted them.
func (u *undoer) unpurge() (done bool, err error) {
	if u.As != "" {
		return false, catalog.Refuse(catalog.Invalid, "purged files come back under their own names")
	}
	if done, err = u.checkRoom(); !done || err != nil {
		return false, err
	}
	if done, err = u.eachNote(purgeScrap, u.restoreFile); !done || err != nil {
		return false, err
	}
	// One commit has a bounded number of paths and bundles, all for one branch.
	var branch string
	var adds []Change
	bundles := 0
	done, err = u.eachNote(pathScrap, func(s scrap) (bool, error) {
		bundles += len(files.BundlesOf(u.tx.View, u.Repo, s.File))
		if len(adds) > 0 && (s.Branch != branch || len(adds) == MaxLargeFiles || bundles > files.MaxFileBundles/4) {
			return false, nil
		}
		restored, err := u.restoreFile(s)
		if ref, ok := refs.Get(u.tx.View, refKey(u.Repo, s.Branch)); restored && ok && u.isVacant(ref, s.Path) {
			branch, adds = s.Branch, append(adds, Change{Path: s.Path, Kind: Large, SHA256: s.File, Size: -1})
		}
		return restored, err
	})
	if err == nil && len(adds) > 0 {
		ref, _ := refs.Get(u.tx.View, refKey(u.Repo, branch))
		head, _ := commitByID(u.tx.View, u.Repo, ref.Commit)
		_, err = commitChanges(u.tx, &u.repo, u.User, branch, head, Commit{Summary: "Restore deleted large files", Card: head.Card}, adds, nil, &covering{head: head})
	}
	u.result = fmt.Sprintf("the purged files are back: %d", u.change.Files)
	return done, err
}

// checkRoom refuses, before any file is back, if the owner's quota has no room for all.
func (u *undoer) checkRoom() (done bool, _ error) {
	if u.Counted {
		return true, nil
	}
	if done, _ = u.eachNote(purgeScrap, func(s scrap) (bool, error) {
		if u.tx.Spent() {
			return false, nil
		}
		u.Bytes += files.Revivable(u.tx.View, u.Repo, s.File, u.change.Command)
		return true, nil
	}); !done {
		return false, nil
	}
	u.Counted, u.From = true, nil
	return true, checkQuota(u.tx.View, u.repo.Owner, u.Bytes)
}

// restoreFile revives a purged file. If no commit names it any more, it is released again after the job,
// and so comes back with any earlier change that is undone.
func (u *undoer) restoreFile(s scrap) (done bool, err error) {
	if done, err = u.restore(newObject(fileObject, s.File[:])); done {
		err = u.revive(s.File)
	}
	return done, err
}

// isVacant reports whether a file can be put at the path without replacing anything.
func (u *undoer) isVacant(branch Ref, path string) bool {
	head, _ := commitByID(u.tx.View, u.Repo, branch.Commit)
	f := newForest(u.tx.View, u.Repo)
	for i, c := range path {
		if c == '/' && f.stat(head.Root, path[:i]).IsFile() {
			return false
		}
	}
	return f.stat(head.Root, path).Kind == NoEntry
}

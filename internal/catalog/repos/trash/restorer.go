package trash

import (
	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

// Restorer brings back what a change gave up, during one step of an undo. Each of its methods goes on from where
// the last step stopped, and reports whether it is done. If one is not, the step is spent, and the caller must Pause.
//
// Objects are restored from the bottom up, so everything below an existing object exists too. A restored object has no
// references until the object above it is back. To keep it from being released again meanwhile, nothing in the repository is
// released while the job lasts.
type Restorer struct {
	Job
	Undoing Change
	// Row is the repository's row as the step has changed it so far. The caller stores it.
	Row repos.Repo
	// ForPull is set by the caller if the files go back to a pull request. Those that counted as an outsider's then do so again.
	ForPull bool
	// Proposed is how many of the bytes that the step has brought back are such. The caller passes it to quotas.AdmitRestored.
	Proposed int64
	tx       *catalog.Tx
}

// Resume begins a step of undoing a change. It refuses while another change to the repository is being undone.
func Resume(tx *catalog.Tx, c Change, repo repos.Repo) (*Restorer, error) {
	job, busy := undoJobs.Get(tx.View, catalog.IDKey(c.Repo))
	if job.Change != c.ID {
		if busy && !job.isIdle(tx) {
			return nil, catalog.Refuse(catalog.Exists, "another change to %s is being undone: try again in a minute", repo.Name)
		}
		job = Job{Change: c.ID, Purges: c.Purges}
	}
	return &Restorer{Job: job, Undoing: c, Row: repo, tx: tx}, nil
}

// Pause stores the job's progress for the next step, and keeps the window open until then.
func (r *Restorer) Pause() {
	r.Stepped = r.tx.Now
	undoJobs.Put(r.tx, catalog.IDKey(r.Undoing.Repo), r.Job)
	files.ExtendWindow(r.tx, r.Undoing.ID)
}

// Finish ends the job, and forgets the change.
func (r *Restorer) Finish() {
	undoJobs.Delete(r.tx, catalog.IDKey(r.Undoing.Repo))
	files.CloseWindow(r.tx, r.Undoing.ID)
	forget(r.tx, r.Undoing)
}

// Revive makes a file readable again, unless it was purged before the change. Unlike the other methods, it always finishes.
func (r *Restorer) Revive(sum catalog.SHA256) error {
	before := r.tx.Meta().LogicalBytes
	err := files.Revive(r.tx, r.Undoing.ID, r.Undoing.Repo, sum, r.Undoing.Command)
	r.Row.Bytes += r.tx.Meta().LogicalBytes - before
	return err
}

// reviveFrom is Revive for a file that may have counted as an outsider's.
func (r *Restorer) reviveFrom(origin quotas.Origin, sum catalog.SHA256) error {
	before := r.Row.Bytes
	err := r.Revive(sum)
	size := r.Row.Bytes - before
	if r.ForPull && quotas.Repropose(r.tx, r.Undoing.Repo, quotas.File{SHA256: sum, Size: size, IsNew: size > 0}, origin) {
		r.Proposed += size
	}
	return err
}

// ReviveDeleted revives all the files of a deleted repository, and counts its size anew.
func (r *Restorer) ReviveDeleted() (done bool, _ error) {
	tx, repo := r.tx, r.Undoing.Repo
	emptying.Delete(tx, catalog.IDKey(repo))
	// objects.Files leaves out the files that wait to be released, so those must go first.
	if reclaim(tx, repo).More {
		return false, nil
	}
	for sum := range objects.Files(tx.View, repo, r.From) {
		r.From = files.Key(repo, sum)
		if tx.Spent() {
			return false, nil
		}
		if err := r.Revive(sum); err != nil {
			return false, err
		}
		if info, ok := files.Committed(tx.View, repo, sum); ok {
			r.Bytes += info.Size
		}
	}
	r.Row.Bytes = r.Bytes
	return true, nil
}

func (r *Restorer) exists(o objects.Object) bool { return objects.Exists(r.tx.View, r.Undoing.Repo, o) }

// push puts an object on the stack of those to restore, which is kept in the catalog so that it lasts between steps.
func (r *Restorer) push(o objects.Object) {
	r.Depth++
	save(r.tx, r.stackKey(), savedRow{Object: o})
}

// stackKey is the key of the top of the stack.
func (r *Restorer) stackKey() catalog.Key { return noteKey(r.Undoing.ID, stackNote).U64(r.Depth) }

// Restore makes an object exist, with everything below it.
func (r *Restorer) Restore(target objects.Object) (done bool, _ error) {
	if r.Depth == 0 && !r.exists(target) {
		r.push(target)
	}
	for r.Depth > 0 && !r.tx.Spent() {
		top, _ := savedRows.Get(r.tx.View, r.stackKey())
		if r.exists(top.Object) {
			r.Depth--
			continue
		}
		s, ok := savedRows.Get(r.tx.View, catalog.IDKey(r.Undoing.Repo).Bytes(top.Object))
		if !ok {
			return false, catalog.Refuse(trees.RevisionNotFound, "part of the history is gone, though it should have been kept")
		}
		depth := r.Depth
		for _, child := range s.children() {
			if !r.exists(child) {
				r.push(child)
			}
		}
		if r.Depth == depth {
			if err := r.putBack(top.Object, s); err != nil {
				return false, err
			}
		}
	}
	return r.Depth == 0 && !r.tx.Spent(), nil
}

// putBack is the reverse of removeObject, so a file that had been purged by then stays purged. All the object's children must exist.
func (r *Restorer) putBack(o objects.Object, s savedRow) error {
	tx, repo := r.tx, r.Undoing.Repo
	for _, child := range s.children() {
		objects.Retain(tx, repo, child)
	}
	objects.QueueForRelease(tx, repo, o)
	switch o.Kind() {
	case objects.Commit:
		revisions.RestoreCommit(tx, repo, *s.Commit)
		if s.Unfinished != nil {
			revisions.MarkUnfinished(tx, repo, s.Commit.ID, *s.Unfinished)
		}
	case objects.Page:
		trees.PutPage(tx, repo, trees.PageID(o.ID()), *s.Page)
		if tx.Has(catalog.UndosMarkRegularFiles) {
			return r.keepRegularFiles(*s.Page)
		}
	case objects.Blob:
		trees.PutBlob(tx, repo, catalog.SHA256(o.ID()), s.Blob)
	case objects.File:
		sum := catalog.SHA256(o.ID())
		largefiles.Restore(tx, repo, sum, s.Large, s.Removal)
		if !s.wasPurged(tx.View, repo, sum) {
			return r.reviveFrom(s.Origin, sum)
		}
	}
	return nil
}

// keepRegularFiles makes a restored page's regular files readable, and keeps them so. While the page was gone, the same
// bytes may have been committed as a large file, and even purged. git cannot clone a history that lacks a regular file.
func (r *Restorer) keepRegularFiles(page trees.Page) error {
	for _, e := range page.Entries {
		if e.Kind == trees.Stored {
			largefiles.NoteRegular(r.tx, r.Undoing.Repo, e.SHA256)
			if err := r.Revive(e.SHA256); err != nil {
				return err
			}
		}
	}
	return nil
}

// eachNote visits the change's notes of one kind, until a visit is not done. The job has only one position, From, for all
// kinds. So every step must ask for the kinds in the same order as their keys: pullNote, purgeNote, pathNote.
func (r *Restorer) eachNote(kind byte, visit func(savedRow) (done bool, _ error)) (done bool, _ error) {
	for k, s := range savedRows.Scan(r.tx.View, noteKey(r.Undoing.ID, kind), r.From) {
		r.From = k
		if done, err := visit(s); !done || err != nil {
			return false, err
		}
		r.From = k.Str("\x00")
	}
	return true, nil
}

// RestorePulls brings back the refs of the pull requests that a squash deleted, with their commits.
func (r *Restorer) RestorePulls() (done bool, _ error) {
	return r.eachNote(pullNote, func(s savedRow) (done bool, err error) {
		done, err = r.Restore(objects.OfCommit(s.Ref.Commit))
		if done && !revisions.HasRef(r.tx.View, r.Undoing.Repo, s.Ref.Name) {
			err = revisions.AddRef(r.tx, &r.Row, s.Ref)
		}
		return done, err
	})
}

// RestorePurged brings back all the files of a purge. It first adds up their sizes, and
// refuses before any is back if the owner's quota has no room for them all.
func (r *Restorer) RestorePurged() (done bool, err error) {
	if done, err = r.checkRoom(); !done || err != nil {
		return false, err
	}
	return r.eachNote(purgeNote, func(s savedRow) (bool, error) { return r.RestoreFile(s.File) })
}

func (r *Restorer) checkRoom() (done bool, _ error) {
	if r.Counted {
		return true, nil
	}
	done, _ = r.eachNote(purgeNote, func(s savedRow) (bool, error) {
		if r.tx.Spent() {
			return false, nil
		}
		r.Bytes += files.Revivable(r.tx.View, r.Undoing.Repo, s.File, r.Undoing.Command)
		return true, nil
	})
	if !done {
		return false, nil
	}
	r.Counted, r.From = true, nil
	return true, quotas.Check(r.tx.View, r.Row.Owner, r.Bytes)
}

// RestoreFile brings back one purged file. If no commit names the file any more, because another change has given those commits
// up since the purge, it is released again after the job. But it then counts as given up now and not by the purge, so undoing
// that other change makes it readable too.
func (r *Restorer) RestoreFile(sum catalog.SHA256) (done bool, err error) {
	if done, err = r.Restore(objects.OfFile(sum)); done {
		err = r.reviveFrom(r.originOfPurged(sum), sum)
	}
	return done, err
}

// originOfPurged is zero, which makes the file the owner's, if pull requests have no room for it any more. The owner was
// found to have room for all, and an outsider must not be able to stop the undo half way.
func (r *Restorer) originOfPurged(sum catalog.SHA256) quotas.Origin {
	v, repo := r.tx.View, r.Undoing.Repo
	if !v.Has(catalog.ProposalsFollowTheirFiles) {
		return 0
	}
	origin := largefiles.RemovalOf(v, repo, sum).Origin
	if origin == 0 {
		return 0
	}
	q, _ := quotas.GetQuota{Owner: r.Row.Owner}.Run(v)
	if !q.HasRoomForProposed(r.Proposed + files.Revivable(v, repo, sum, r.Undoing.Command)) {
		return 0
	}
	return origin
}

// EachDropped visits the paths that a purge deleted from branches, one branch after another,
// until a visit is not done. It must be called after RestorePurged.
func (r *Restorer) EachDropped(visit func(branch, path string, file catalog.SHA256) (done bool, _ error)) (done bool, _ error) {
	return r.eachNote(pathNote, func(s savedRow) (bool, error) { return visit(s.Branch, s.Path, s.File) })
}

package buckets

import (
	"crypto/sha256"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/committing"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/xet"
)

// MaxChanges is the most in one batch. The stock client sends a tenth as many.
const MaxChanges = 10_000

// Empty is the SHA-256 of a file with no bytes, which needs no upload.
var Empty catalog.SHA256 = sha256.Sum256(nil)

// Change puts a file at a path or, if SHA256 is zero, deletes whatever file is there.
type Change struct {
	_        struct{} `cbor:",toarray"`
	Path     string
	SHA256   catalog.SHA256
	Modified int64 // as in File
	Mode     uint32
}

func (c Change) deletes() bool { return c.SHA256 == catalog.SHA256{} }

// hasRecord reports whether a file with this SHA-256 has a record in package files, and is counted in package objects.
func hasRecord(sum catalog.SHA256) bool { return sum != Empty && sum != catalog.SHA256{} }

func init() { catalog.RegisterCommand(catalog.V6, "BucketBatch", Batch{}) }

// Batch applies Changes in order: all of them, or none. Its files must be the user's to commit, and as safely stored as those of a commit.
// Like a commit, a batch that comes twice or late undoes no later change.
type Batch struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	Changes []Change
	Sender  *committing.Sender `cbor:",omitzero" since:"7"`
	// FirstTry is set, with a Sender, if the hub has not asked for this request to be sent again.
	FirstTry *FirstTry `cbor:",omitzero" since:"7"`
}

// edit is a bucket during a batch. Its row and its summary are stored at the end.
type edit struct {
	tx      *catalog.Tx
	user    catalog.UserID
	repo    repos.Repo
	summary Summary
	checked map[catalog.SHA256]files.FileInfo // the files that files.Commit has accepted
}

// Apply implements Command.
func (c Batch) Apply(tx *catalog.Tx) (out committing.Outcome, err error) {
	e := edit{tx: tx, user: c.User, checked: map[catalog.SHA256]files.FileInfo{Empty: {SHA256: Empty}}}
	if e.repo, e.summary, err = openAs(tx.View, c.User, c.Repo, accounts.Write); err != nil {
		return out, err
	}
	if len(c.Changes) > MaxChanges {
		return out, catalog.Refuse(catalog.Invalid, "a batch can have at most %d operations", MaxChanges)
	}
	if out = c.admit(tx, e.repo, e.summary); !out.Lands() {
		return out, nil
	}
	before := e.repo.Bytes
	for change := range catalog.Prefetching(tx, c.Changes, c.rowKeys) {
		if change.deletes() {
			e.delete(change.Path)
		} else if err := e.put(change); err != nil {
			return out, err
		}
	}
	if e.summary.Seq != tx.Meta().LastCommand {
		return out, nil // it only deleted paths that were not there
	}
	if err := quotas.CheckUpload(tx.View, e.repo.Owner, e.repo.Bytes-before); err != nil {
		return out, err
	}
	e.repo.Modified, e.summary.Changed = tx.Now, tx.Now
	repos.Put(tx, e.repo)
	repos.NoteUsedInPrivate(tx, c.Repo)
	summaries.Put(tx, catalog.IDKey(c.Repo), e.summary)
	return out, nil
}

func (c Batch) admit(tx *catalog.Tx, bucket repos.Repo, summary Summary) committing.Outcome {
	if !tx.Has(catalog.BatchesLandOnce) {
		return committing.Outcome{}
	}
	request := committing.Batch{User: c.User, Bucket: bucket, Sender: c.Sender}
	if c.FirstTry != nil && c.Sender != nil {
		sender := *c.Sender
		sender.Seen = max(sender.Seen, files.RecordedBy(tx.View, c.Repo, c.FirstTry.Uploaded))
		request.Sender, request.Overtaken = &sender, c.replacesChangeAfter(tx, summary, sender.Seen)
	}
	for _, change := range c.Changes {
		request.Changes = append(request.Changes, trees.Change{Path: change.Path, SHA256: change.SHA256})
	}
	return request.Admit(tx, func() bool { return c.isApplied(tx.View) })
}

// isApplied reports whether each path has what the batch's last change of it would leave there.
func (c Batch) isApplied(v *catalog.View) bool {
	checked := map[string]bool{}
	for _, change := range slices.Backward(c.Changes) {
		if file, _ := paths.Get(v, pathKey(c.Repo, change.Path)); !checked[change.Path] && file.SHA256 != change.SHA256 {
			return false
		}
		checked[change.Path] = true
	}
	return true
}

// rowKeys lists the rows of a change that lie scattered over the disk.
func (c Batch) rowKeys(change Change) [][]byte {
	k := pathKey(c.Repo, change.Path)
	keys := [][]byte{paths.RowKey(k), earlierFiles.RowKey(k)}
	if hasRecord(change.SHA256) {
		keys = append(append(keys, files.RowKeys(c.Repo, change.SHA256)...), objects.CountKey(c.Repo, objects.OfFile(change.SHA256)))
	}
	return keys
}

func (e *edit) put(c Change) error {
	if err := trees.CheckPlainPath(c.Path); err != nil {
		return err
	}
	info, err := e.commit(c.SHA256)
	if err != nil {
		return catalog.Refuse(catalog.CodeOf(err), "%s: %v", c.Path, err)
	}
	k, now := pathKey(e.repo.ID, c.Path), e.tx.Meta().LastCommand
	old, replaces := paths.Get(e.tx.View, k)
	file := File{SHA256: info.SHA256, Hash: info.Hash, Size: info.Size, Modified: c.Modified, Mode: c.Mode, Uploaded: e.tx.Now, Seq: old.Seq}
	if file.SHA256 != old.SHA256 {
		file.Seq = now
		if replaces {
			e.release(c.Path, old)
		} else {
			e.noteNewPath(c.Path)
		}
		e.retain(c.Path, file)
	} else if e.tx.Has(catalog.FirstTriesUndoNothing) {
		e.summary.SavedAgain = now
	}
	paths.Put(e.tx, k, file)
	e.summary.Seq = now
	return nil
}

func (e *edit) delete(path string) {
	k := pathKey(e.repo.ID, path)
	if old, exists := paths.Get(e.tx.View, k); exists {
		e.release(path, old)
		paths.Delete(e.tx, k)
		e.summary.Seq = e.tx.Meta().LastCommand
	}
}

// commit has package files check that a file is the user's to use and is safely stored, and make it readable. Its hold may have
// ended since the user uploaded it again, and it is then theirs all the same.
func (e *edit) commit(sum catalog.SHA256) (files.FileInfo, error) {
	if info, checked := e.checked[sum]; checked {
		return info, nil
	}
	info, err := files.Commit(e.tx, e.user, e.repo.ID, sum, files.Uploaded)
	if catalog.CodeOf(err) == files.FileMissing && files.Readmit(e.tx, e.user, e.repo.ID, sum) {
		info, err = files.Commit(e.tx, e.user, e.repo.ID, sum, files.Uploaded)
	}
	e.checked[sum] = info
	return info, err
}

// retain counts a file that a path has gained. The quota counts it once, however many paths have it.
func (e *edit) retain(path string, f File) {
	e.summary.Files++
	e.summary.Size += f.Size
	if !hasRecord(f.SHA256) {
		return
	}
	if !objects.IsReferenced(e.tx.View, e.repo.ID, objects.OfFile(f.SHA256)) {
		e.repo.Bytes += f.Size
		files.Unhold(e.tx, e.repo.ID, f.SHA256)
	}
	objects.Retain(e.tx, e.repo.ID, objects.OfFile(f.SHA256))
	e.noteRecent(Entry{Path: path, File: f})
}

// release is the reverse of retain. A file that has no path left stops counting against the quota at once, although it is held.
func (e *edit) release(path string, f File) {
	e.summary.Files--
	e.summary.Size -= f.Size
	e.noteEarlier(path, f)
	last := hasRecord(f.SHA256) && objects.Drop(e.tx, e.repo.ID, objects.OfFile(f.SHA256))
	if last {
		e.repo.Bytes -= f.Size
	}
	e.hold(path, f.SHA256, last)
}

// Sums lists the files that the batch writes and that lie in bundles, once each.
func (c Batch) Sums() (sums []catalog.SHA256) {
	seen := map[catalog.SHA256]bool{}
	for _, change := range c.Changes {
		if hasRecord(change.SHA256) && !seen[change.SHA256] {
			seen[change.SHA256], sums = true, append(sums, change.SHA256)
		}
	}
	return sums
}

// RestsOn implements recovery.Resting. It lists the bundles of the batch's files, whose health decides whether it succeeds.
func (c Batch) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	for _, sum := range c.Sums() {
		hashes = append(hashes, files.BundlesOf(v, c.Repo, sum)...)
	}
	return hashes
}

// Audit implements catalog.Audited.
func (c Batch) Audit(tx *catalog.Tx, out committing.Outcome) {
	if !out.Lands() {
		return
	}
	deleted := 0
	for _, change := range c.Changes {
		if change.deletes() {
			deleted++
		}
	}
	repos.RecordRoutine(tx, c.User, c.Repo, "bucket.batch", "paths written %d, deleted %d", len(c.Changes)-deleted, deleted)
}

package lifecycle

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/objects"
	"granary/internal/catalog/repos/policies"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trash"
	"granary/internal/catalog/repos/trees"
	"granary/internal/catalog/storage"
	"granary/internal/format/gitobj"
	"granary/internal/format/refname"
	"granary/internal/format/xet"
)

// A repoCopy is a duplicate that is still being copied. It has no row and no name yet, so nothing can reach it.
//
// Its refs are copied first, and refer to commits that it does not have yet. Each step then copies some of the objects that
// are referred to and missing (see objects.CopyStep). Once none is missing, the repository is whole and gets its name.
// The source may change meanwhile. At worst an object is gone by the time it is needed, and the copy fails.
type repoCopy struct {
	Repo   repos.Repo
	Source catalog.RepoID
	// Stepped is when the copy last made a step, or zero if it has made none since version 2.
	Stepped time.Time `cbor:",omitzero" since:"2"`
}

const (
	// abandonIdle is how long after its last step a copy is given up, in case its gateway has gone. Between
	// two steps a gateway may wait 20 minutes for staging room.
	abandonIdle = 30 * time.Minute
	// abandonAfter does the same before version 2, counting from the copy's start.
	abandonAfter = 24 * time.Hour
	// copiesPerStep is how many of the oldest copies one Release looks at.
	copiesPerStep = 256
)

var repoCopies = catalog.NewTable[repoCopy](0x56) // new repository

func init() {
	catalog.RegisterCommand(catalog.V1, "BeginDuplicate", BeginDuplicate{})
	catalog.RegisterCommand(catalog.V1, "ContinueDuplicate", ContinueDuplicate{})
	catalog.RegisterCommand(catalog.V2, "AbandonDuplicate", AbandonDuplicate{})
}

// BeginDuplicate starts copying a repository's branches and tags with their history.
type BeginDuplicate struct {
	User    catalog.UserID
	Source  catalog.RepoID
	Name    string
	Private bool
}

// ChangesRepoNames implements catalog.RepoNamer.
func (BeginDuplicate) ChangesRepoNames() {}

// Apply returns the id for ContinueDuplicate.
func (c BeginDuplicate) Apply(tx *catalog.Tx) (catalog.RepoID, error) {
	src, err := repos.OpenAs(tx.View, c.User, c.Source, accounts.Read)
	if err != nil {
		return 0, err
	} else if trash.IsPurging(tx.View, src.ID) {
		return 0, errSourceChanged
	}
	repo := repos.Repo{
		ID: catalog.RepoID(tx.NewID()), Type: src.Type, Creator: accounts.Holder(tx.View, c.User), Private: c.Private, Created: tx.Now, Modified: tx.Now,
		Head: src.Head, Card: src.Card, Commits: src.Commits, Purges: src.Purges,
	}
	if err := repos.AssignName(tx.View, c.User, &repo, c.Name); err != nil {
		return 0, err
	}
	for _, prefix := range []string{refname.BranchPrefix, refname.TagPrefix} {
		for ref := range revisions.Refs(tx.View, src.ID, prefix) {
			revisions.CopyRef(tx, src.ID, &repo, ref)
		}
	}
	repoCopies.Put(tx, catalog.IDKey(repo.ID), repoCopy{Repo: repo, Source: src.ID})
	return repo.ID, nil
}

// Audit implements catalog.Audited. From version 3 on it records nothing, and the step that finishes the copy does.
func (c BeginDuplicate) Audit(tx *catalog.Tx, id catalog.RepoID) {
	if !tx.Has(catalog.TrailHasOnlyWhatHappened) {
		job, _ := repoCopies.Get(tx.View, catalog.IDKey(id))
		auditCopy(tx, c.User, job)
	}
}

// RestsOn implements recovery.Resting. It lists the bundles of all the source's files, so that the later
// steps of the copy need not.
func (c BeginDuplicate) RestsOn(v *catalog.View) (hashes []xet.Hash) {
	if _, err := repos.OpenAs(v, c.User, c.Source, accounts.Read); err != nil {
		return nil
	}
	seen := map[xet.Hash]bool{}
	for sum := range objects.Files(v, c.Source, nil) {
		for _, hash := range files.BundlesOf(v, c.Source, sum) {
			if !seen[hash] {
				seen[hash], hashes = true, append(hashes, hash)
			}
		}
	}
	return hashes
}

// ContinueDuplicate is one bounded step of a copy.
type ContinueDuplicate struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Duplicated is the state of a copy.
type Duplicated struct {
	Done bool
	Repo repos.Repo
	Weak []catalog.SHA256 // files with too few pieces to be copied, which the caller must mend before the next step
}

// Apply implements Command.
func (c ContinueDuplicate) Apply(tx *catalog.Tx) (out Duplicated, _ error) {
	job, ok := repoCopies.Get(tx.View, catalog.IDKey(c.Repo))
	if !ok || job.Repo.Creator != accounts.Holder(tx.View, c.User) {
		return out, catalog.Refuse(catalog.NotFound, "the copy was abandoned")
	}
	src, err := repos.OpenAs(tx.View, c.User, job.Source, accounts.Read)
	if err != nil {
		return out, err
	}
	before := tx.Meta().LogicalBytes
	more := objects.CopyStep(tx, c.Repo, func(o objects.Object) (_ []objects.Object, retry bool) {
		children, failure := copyObject(tx, job, o)
		if catalog.CodeOf(failure) == storage.NotDurable {
			out.Weak = append(out.Weak, catalog.SHA256(o.ID()))
			return nil, true
		}
		err = cmp.Or(err, failure)
		return children, false
	})
	job.Repo.Bytes += tx.Meta().LogicalBytes - before
	if err = cmp.Or(err, quotas.Check(tx.View, job.Repo.Owner, job.Repo.Bytes)); err != nil {
		return out, err
	}
	if more {
		if tx.Has(catalog.IdleCopiesAreAbandoned) {
			job.Stepped = tx.Now
		}
		repoCopies.Put(tx, catalog.IDKey(c.Repo), job)
		return out, nil
	}
	if job.Repo.Purges != src.Purges {
		return out, errSourceChanged
	}
	if err := repos.AssignName(tx.View, c.User, &job.Repo, job.Repo.Name); err != nil {
		return out, err
	}
	repoCopies.Delete(tx, catalog.IDKey(c.Repo))
	policies.InheritKeepAll(tx, src, job.Repo.ID)
	revisions.NoteCopied(tx, src, c.Repo)
	publish(tx, job.Repo)
	return Duplicated{Done: true, Repo: job.Repo}, nil
}

// Audit implements catalog.Audited.
func (c ContinueDuplicate) Audit(tx *catalog.Tx, out Duplicated) {
	if !out.Done {
		return
	}
	if tx.Has(catalog.TrailHasOnlyWhatHappened) {
		for _, job := range repoCopies.Written(tx) {
			auditCopy(tx, c.User, *job.Old)
		}
	}
	tx.Record(out.Repo.Act(c.User, "repo.create", repos.Visibility(out.Repo.Private)+", as a copy"))
}

// auditCopy lets a private repository's admins see where it has been copied to.
func auditCopy(tx *catalog.Tx, user catalog.UserID, job repoCopy) {
	if src, _ := repos.ByID(tx.View, job.Source); src.Private {
		repos.Record(tx, user, job.Source, "repo.copy", "to %s, which is %s", job.Repo.Name, repos.Visibility(job.Repo.Private))
	}
}

// RestsOn implements recovery.Resting. It lists the source's bundles again if the catalog may have lost
// commands since the copy began.
func (c ContinueDuplicate) RestsOn(v *catalog.View) []xet.Hash {
	job, ok := repoCopies.Get(v, catalog.IDKey(c.Repo))
	if !ok || uint64(c.Repo) > storage.LastGap(v).To {
		return nil
	}
	return BeginDuplicate{User: c.User, Source: job.Source}.RestsOn(v)
}

var errSourceChanged = catalog.Refuse(catalog.Invalid, "the repository's history was changed while it was being copied: try again")

// copyObject copies one object to the duplicate, and returns the objects that it refers to.
// If the source no longer has it, the command fails, which takes back whatever was stored here.
func copyObject(tx *catalog.Tx, job repoCopy, o objects.Object) (children []objects.Object, _ error) {
	from, to := job.Source, job.Repo.ID
	var found bool
	switch o.Kind() {
	case objects.Commit:
		var c revisions.Commit
		c, found = revisions.CopyCommit(tx, from, to, gitobj.Oid(o.ID()))
		children = c.Children()
	case objects.Page:
		var p trees.Page
		p, found = trees.ReadPage(tx.View, from, trees.PageID(o.ID()))
		trees.PutPage(tx, to, trees.PageID(o.ID()), p)
		children = p.Children()
	case objects.Blob:
		content, err := trees.ReadBlob(tx.View, from, catalog.SHA256(o.ID()))
		trees.PutBlob(tx, to, catalog.SHA256(o.ID()), content)
		found = err == nil
	case objects.File:
		if objects.IsReferenced(tx.View, from, o) {
			return nil, largefiles.Copy(tx, job.Repo.Creator, from, to, catalog.SHA256(o.ID()))
		}
	}
	if !found {
		return nil, errSourceChanged
	}
	return children, nil
}

// AbandonDuplicate gives up a copy that has failed, so that what it has copied is erased. It does nothing to one that is finished.
type AbandonDuplicate struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Apply implements Command.
func (c AbandonDuplicate) Apply(tx *catalog.Tx) (struct{}, error) {
	if job, ok := repoCopies.Get(tx.View, catalog.IDKey(c.Repo)); ok && job.Repo.Creator == accounts.Holder(tx.View, c.User) {
		abandonCopy(tx, job)
		tx.NamesChanged() // the leader looks for something to release whenever Versions.Names advances
	}
	return struct{}{}, nil
}

func abandonCopy(tx *catalog.Tx, job repoCopy) {
	repoCopies.Delete(tx, catalog.IDKey(job.Repo.ID))
	trash.Discard(tx, job.Repo.ID)
}

// abandonCopies gives up the copies that will never finish, and that their gateways have not given up.
func abandonCopies(tx *catalog.Tx) {
	seen := 0
	for _, job := range repoCopies.Scan(tx.View, nil, nil) {
		seen++
		if seen > copiesPerStep && tx.Has(catalog.IdleCopiesAreAbandoned) {
			return
		}
		if isHopeless(tx, job) && !tx.Spent() {
			abandonCopy(tx, job)
		}
	}
}

// isHopeless reports whether a copy can no longer finish, or nobody is finishing it.
func isHopeless(tx *catalog.Tx, job repoCopy) bool {
	if !tx.Has(catalog.IdleCopiesAreAbandoned) {
		return tx.Age(job.Repo.Created, tx.Now) > abandonAfter
	}
	src, exists := repos.ByID(tx.View, job.Source)
	return !exists || src.Purges != job.Repo.Purges || tx.Age(cmp.Or(job.Stepped, job.Repo.Created), tx.Now) > abandonIdle
}

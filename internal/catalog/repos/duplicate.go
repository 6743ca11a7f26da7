package repos

import (
	"cmp"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/catalog/storage"
)

// A repoCopy is a duplicate that is still being copied. It has no name, so nothing can reach it.
//
// Copying is releasing in reverse. The new refs hold commits that are not there
// yet and queue them; each step copies queued objects, holds what they name and
// queues that. When the queue is empty the repository is whole and gets its name.
// The source may change meanwhile: at worst an object is gone and the copy fails.
type repoCopy struct {
	Repo   Repo
	Source catalog.RepoID
	// Stepped is when the copy last made a step, or zero if it has made none since version 2.
	Stepped time.Time `cbor:",omitzero" since:"2"`
}

const (
	// abandonIdle is when cleanup gives up on a copy whose gateway has gone. Between
	// two steps a gateway may wait 20 minutes for staging room.
	abandonIdle = 30 * time.Minute
	// abandonAfter does the same before version 2, counting from the copy's start.
	abandonAfter = 24 * time.Hour
	// copiesPerStep is how many of the oldest copies one step of cleanup looks at.
	copiesPerStep = 256
)

var (
	repoCopies = catalog.NewTable[repoCopy](0x56) // new repository
	uncopied   = catalog.NewTable[struct{}](0x57) // new repository, object
)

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
	src, err := openRepo(tx.View, c.User, c.Source, accounts.Read)
	if err != nil {
		return 0, err
	}
	repo := Repo{
		ID: catalog.RepoID(tx.NewID()), Type: src.Type, Creator: accounts.Holder(tx.View, c.User), Private: c.Private, Created: tx.Now, Modified: tx.Now,
		Head: src.Head, Card: src.Card, Commits: src.Commits, Purges: src.Purges,
	}
	if err := nameRepo(tx.View, c.User, &repo, c.Name); err != nil {
		return 0, err
	}
	for _, prefix := range []string{BranchPrefix, TagPrefix} {
		for _, ref := range refs.Scan(tx.View, refKey(src.ID, prefix), nil) {
			repo.Refs++
			refs.Put(tx, refKey(repo.ID, ref.Name), ref)
			copyImported(tx, src.ID, repo, ref)
			hold(tx, repo.ID, commitObjectOf(ref.Commit))
			uncopied.Put(tx, catalog.IDKey(repo.ID).Bytes(commitObjectOf(ref.Commit)), struct{}{})
		}
	}
	repoCopies.Put(tx, catalog.IDKey(repo.ID), repoCopy{Repo: repo, Source: src.ID})
	return repo.ID, nil
}

// ContinueDuplicate is one bounded step of a copy.
type ContinueDuplicate struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Duplicated is the state of a copy.
type Duplicated struct {
	Done bool
	Repo Repo
	Weak []catalog.SHA256 // files of the source to stage again before the next step
}

// Apply implements Command.
func (c ContinueDuplicate) Apply(tx *catalog.Tx) (out Duplicated, _ error) {
	job, ok := repoCopies.Get(tx.View, catalog.IDKey(c.Repo))
	if !ok || job.Repo.Creator != accounts.Holder(tx.View, c.User) {
		return out, catalog.Refuse(catalog.NotFound, "the copy was abandoned")
	}
	src, err := openRepo(tx.View, c.User, job.Source, accounts.Read)
	if err != nil {
		return out, err
	}
	before, d := tx.Meta().LogicalBytes, newDescent(tx, c.Repo, uncopied)
	more := d.run(func(o object) bool {
		held, failure := copyObject(tx, job, o)
		if catalog.CodeOf(failure) == storage.NotDurable {
			out.Weak = append(out.Weak, catalog.SHA256(o[1:]))
			return true
		}
		for _, below := range held {
			if d.add(below, +1) == 1 {
				d.stack = append(d.stack, below)
			}
		}
		err = cmp.Or(err, failure)
		return false
	})
	job.Repo.Bytes += tx.Meta().LogicalBytes - before
	if err = cmp.Or(err, checkQuota(tx.View, job.Repo.Owner, job.Repo.Bytes)); err != nil {
		return out, err
	}
	if more {
		if tx.Version() >= catalog.V2 {
			job.Stepped = tx.Now
		}
		repoCopies.Put(tx, catalog.IDKey(c.Repo), job)
		return out, nil
	}
	if job.Repo.Purges != src.Purges {
		return out, errSourceChanged
	}
	if err := nameRepo(tx.View, c.User, &job.Repo, job.Repo.Name); err != nil {
		return out, err
	}
	repoCopies.Delete(tx, catalog.IDKey(c.Repo))
	if tx.Version() >= catalog.V2 {
		inheritKeepAll(tx, src, job.Repo.ID)
	}
	addForebear(tx, copyForebears, catalog.IDKey(c.Repo), src)
	publish(tx, job.Repo)
	return Duplicated{Done: true, Repo: job.Repo}, nil
}

var errSourceChanged = catalog.Refuse(catalog.Invalid, "the repository's history was changed while it was being copied: try again")

// copyObject copies one object to the duplicate, and returns the objects that it holds.
func copyObject(tx *catalog.Tx, job repoCopy, o object) (held []object, _ error) {
	repo := job.Repo.ID
	from, to := catalog.IDKey(job.Source).Bytes(o[1:]), catalog.IDKey(repo).Bytes(o[1:])
	var found bool
	switch o[0] {
	case commitObject:
		var c Commit
		c, found = commits.Get(tx.View, from)
		commits.Put(tx, to, c)
		commitSeqs.Put(tx, catalog.IDKey(repo).U64(c.Seq), c.ID)
		rememberOwn(tx, repo, c)
		held = c.held()
	case pageObject:
		var p treePage
		p, found = pages.Get(tx.View, from)
		pages.Put(tx, to, p)
		held = p.held()
	case blobObject:
		var content []byte
		content, found = blobs.Get(tx.View, from)
		blobs.Put(tx, to, content)
	case fileObject:
		if found = fileRefs.Has(tx.View, from); found {
			copied, err := files.Copy(tx, job.Repo.Creator, job.Source, repo, catalog.SHA256(o[1:]))
			if !copied {
				if why, ok := removals.Get(tx.View, from); ok {
					removals.Put(tx, to, why)
				}
				return nil, err
			}
			if large, ok := largeFiles.Get(tx.View, from); ok {
				largeFiles.Put(tx, to, large)
			}
			return nil, err
		}
	}
	if !found {
		return nil, errSourceChanged
	}
	return held, nil
}

// AbandonDuplicate gives up a copy that has failed, so that cleanup releases what
// it holds. It does nothing to one that is finished.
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
	deadRepos.Put(tx, catalog.IDKey(job.Repo.ID), struct{}{})
}

// abandonCopies gives up the hopeless copies that their gateways have not given up.
func abandonCopies(tx *catalog.Tx) {
	seen := 0
	for _, job := range repoCopies.Scan(tx.View, nil, nil) {
		seen++
		if seen > copiesPerStep && tx.Version() >= catalog.V2 {
			return
		}
		if isHopeless(tx, job) && !tx.Spent() {
			abandonCopy(tx, job)
		}
	}
}

// isHopeless reports whether a copy can no longer finish, or nobody is finishing it.
func isHopeless(tx *catalog.Tx, job repoCopy) bool {
	if tx.Version() < catalog.V2 {
		return tx.Age(job.Repo.Created, tx.Now) > abandonAfter
	}
	src, exists := ByID(tx.View, job.Source)
	return !exists || src.Purges != job.Repo.Purges || tx.Age(cmp.Or(job.Stepped, job.Repo.Created), tx.Now) > abandonIdle
}

package catalog

import (
	"cmp"
	"time"
)

// A repoCopy is a duplicate in the making. It has no name, so nothing can reach it.
//
// Copying is releasing in reverse. The new refs hold commits that are not there
// yet and queue them; each step copies queued objects, holds what they name and
// queues that. When the queue is empty the repository is whole and gets its name.
// The source may change meanwhile: at worst an object is gone and the copy fails.
type repoCopy struct {
	Repo   Repo
	Source RepoID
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
	repoCopies = newTable[repoCopy](0x56) // new repository
	uncopied   = newTable[struct{}](0x57) // new repository, object
)

func init() {
	registerCommand(V1, "BeginDuplicate", BeginDuplicate{})
	registerCommand(V1, "ContinueDuplicate", ContinueDuplicate{})
	registerCommand(V2, "AbandonDuplicate", AbandonDuplicate{})
}

// BeginDuplicate starts copying a repository's branches and tags with their history.
type BeginDuplicate struct {
	User    UserID
	Source  RepoID
	Name    string
	Private bool
}

// Apply returns the id for ContinueDuplicate.
func (c BeginDuplicate) Apply(tx *Tx) (RepoID, error) {
	src, err := tx.open(c.User, c.Source, Read)
	if err != nil {
		return 0, err
	}
	repo := Repo{
		ID: RepoID(tx.newID()), Type: src.Type, Creator: c.User, Private: c.Private, Created: tx.Now, Modified: tx.Now,
		Head: src.Head, Card: src.Card, Commits: src.Commits, Purges: src.Purges,
	}
	if err := tx.place(c.User, &repo, c.Name); err != nil {
		return 0, err
	}
	for _, prefix := range []string{BranchPrefix, TagPrefix} {
		for _, ref := range refs.scan(tx.View, idKey(src.ID).str(prefix), nil) {
			repo.Refs++
			refs.put(tx, idKey(repo.ID).str(ref.Name), ref)
			tx.hold(repo.ID, ref.Commit.object())
			uncopied.put(tx, idKey(repo.ID).bytes(ref.Commit.object()), struct{}{})
		}
	}
	repoCopies.put(tx, idKey(repo.ID), repoCopy{Repo: repo, Source: src.ID})
	return repo.ID, nil
}

// ContinueDuplicate is one bounded step of a copy.
type ContinueDuplicate struct {
	User UserID
	Repo RepoID
}

// Duplicated is the state of a copy.
type Duplicated struct {
	Done bool
	Repo Repo
	Weak []SHA256 // files of the source to stage again before the next step
}

// Apply implements Command.
func (c ContinueDuplicate) Apply(tx *Tx) (out Duplicated, _ error) {
	job, ok := repoCopies.get(tx.View, idKey(c.Repo))
	if !ok || job.Repo.Creator != c.User {
		return out, refuse(NotFound, "the copy was abandoned")
	}
	src, err := tx.open(c.User, job.Source, Read)
	if err != nil {
		return out, err
	}
	before, d := tx.meta.LogicalBytes, tx.descent(c.Repo, uncopied)
	more := d.run(func(o object) bool {
		held, failure := tx.copyObject(job, o)
		if CodeOf(failure) == NotDurable {
			out.Weak = append(out.Weak, SHA256(o[1:]))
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
	if err != nil {
		return out, err
	}
	if job.Repo.Bytes += tx.meta.LogicalBytes - before; more {
		if tx.Version() >= V2 {
			job.Stepped = tx.Now
		}
		repoCopies.put(tx, idKey(c.Repo), job)
		return out, nil
	}
	if job.Repo.Purges != src.Purges {
		return out, errSourceChanged
	}
	if err := tx.place(c.User, &job.Repo, job.Repo.Name); err != nil {
		return out, err
	}
	repoCopies.delete(tx, idKey(c.Repo))
	tx.publish(job.Repo)
	return Duplicated{Done: true, Repo: job.Repo}, nil
}

var errSourceChanged = refuse(Invalid, "the repository's history was changed while it was being copied: try again")

// copyObject returns what the object holds.
func (tx *Tx) copyObject(job repoCopy, o object) (held []object, _ error) {
	repo := job.Repo.ID
	from, to := idKey(job.Source).bytes(o[1:]), idKey(repo).bytes(o[1:])
	var found bool
	switch o[0] {
	case commitObject:
		var c Commit
		c, found = commits.get(tx.View, from)
		commits.put(tx, to, c)
		commitSeqs.put(tx, idKey(repo).u64(c.Seq), c.ID)
		held = c.held()
	case pageObject:
		var p page
		p, found = pages.get(tx.View, from)
		pages.put(tx, to, p)
		held = p.held()
	case blobObject:
		var content []byte
		content, found = blobs.get(tx.View, from)
		blobs.put(tx, to, content)
	case fileObject:
		if found = fileRefs.has(tx.View, from); found {
			return nil, tx.copyFile(job, SHA256(o[1:]))
		}
	}
	if !found {
		return nil, errSourceChanged
	}
	return held, nil
}

// copyFile leaves a purged file purged.
func (tx *Tx) copyFile(job repoCopy, sum SHA256) error {
	from := fileKey(job.Source, sum)
	row, _ := files.get(tx.View, from)
	if !row.Committed {
		return nil
	}
	recipe, _ := recipes.get(tx.View, from)
	if !tx.all(recipe.Bundles, Health.Durable) {
		return refuse(NotDurable, "file %s is short of copies", sum)
	}
	row.NewBytes = 0
	tx.recordFile(job.Repo.ID, job.Repo.Creator, File{row.FileInfo, recipe})
	if large, ok := largeFiles.get(tx.View, from); ok {
		largeFiles.put(tx, fileKey(job.Repo.ID, sum), large)
	}
	_, err := tx.commitFile(job.Repo.Creator, job.Repo.ID, sum)
	return err
}

// AbandonDuplicate gives up a copy that has failed, so that cleanup releases what
// it holds. It does nothing to one that is finished.
type AbandonDuplicate struct {
	User UserID
	Repo RepoID
}

// Apply implements Command.
func (c AbandonDuplicate) Apply(tx *Tx) (struct{}, error) {
	if job, ok := repoCopies.get(tx.View, idKey(c.Repo)); ok && job.Repo.Creator == c.User {
		tx.abandon(job)
		tx.namesChanged() // the keeper looks for something to release after each such change
	}
	return struct{}{}, nil
}

func (tx *Tx) abandon(job repoCopy) {
	repoCopies.delete(tx, idKey(job.Repo.ID))
	deadRepos.put(tx, idKey(job.Repo.ID), struct{}{})
}

// abandonCopies is for the copies that no gateway has given up itself.
func (tx *Tx) abandonCopies() {
	seen := 0
	for _, job := range repoCopies.scan(tx.View, nil, nil) {
		if seen++; seen > copiesPerStep && tx.Version() >= V2 {
			return
		}
		if tx.hopeless(job) && !tx.spent() {
			tx.abandon(job)
		}
	}
}

// hopeless reports whether a copy can no longer finish, or nobody is finishing it.
func (tx *Tx) hopeless(job repoCopy) bool {
	if tx.Version() < V2 {
		return tx.Now.Sub(job.Repo.Created) > abandonAfter
	}
	src, exists := tx.Repo(job.Source)
	return !exists || src.Purges != job.Repo.Purges || tx.Now.Sub(cmp.Or(job.Stepped, job.Repo.Created)) > abandonIdle
}

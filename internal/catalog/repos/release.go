package repos

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"

	"github.com/fxamacker/cbor/v2"
)

func init() {
	catalog.RegisterCommand(catalog.V1, "Release", Release{})
	catalog.RegisterCommand(catalog.V1, "Reclaim", Reclaim{})
}

// Release is one bounded step of dropping the references of deleted
// repositories and unreachable commits.
type Release struct{}

// Apply reports whether there is more to do.
func (Release) Apply(tx *catalog.Tx) (more bool, _ error) {
	if learnOldIDs(tx) {
		return true, nil
	}
	abandonCopies(tx)
	if releaseUndone(tx) {
		return true, nil
	}
	for k := range deadRepos.Scan(tx.View, nil, nil) {
		if eraseRepo(tx, catalog.RepoID(k.U64At(0))) {
			return true, nil
		}
		deadRepos.Delete(tx, k)
	}
	for {
		repo, ok := nextUnheld(tx.View)
		if !ok || reclaim(tx, repo).More {
			return ok, nil
		}
	}
}

// eraseRepo deletes a dead repository's rows until the step is spent, and reports whether any may be left.
// It ignores reference counts, since nothing outside a repository holds its rows.
func eraseRepo(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	for k := range fileRefs.Scan(tx.View, catalog.IDKey(repo), nil) {
		if tx.Spent() {
			return true
		}
		fileRefs.Delete(tx, k)
		files.Purge(tx, repo, catalog.SHA256(k[8:]))
	}
	for k := range unheld.Scan(tx.View, catalog.IDKey(repo).Bytes([]byte{fileObject}), nil) {
		if tx.Spent() {
			return true
		}
		unheld.Delete(tx, k)
		files.Purge(tx, repo, catalog.SHA256(k[9:]))
	}
	tables := []catalog.Table[cbor.RawMessage]{
		refs.Raw(), commits.Raw(), commitSeqs.Raw(), pages.Raw(), blobs.Raw(), objectRefs.Raw(), unheld.Raw(),
		largeFiles.Raw(), discussions.Raw(), events.Raw(), uncopied.Raw(), removals.Raw(), rules.Raw(), protectionRows.Raw(),
	}
	if tx.Version() >= catalog.V3 {
		tables = append(tables, copyForebears.Raw(), receipts.Raw(), proposals.Raw())
	}
	for _, t := range tables {
		for k := range t.Scan(tx.View, catalog.IDKey(repo), nil) {
			if tx.Spent() {
				return true
			}
			t.Delete(tx, k)
		}
	}
	return tx.Spent()
}

// Reclaim is one bounded step of releasing a repository's unreachable commits
// now, so that a user learns what a squash has freed.
type Reclaim struct {
	User catalog.UserID
	Repo catalog.RepoID
}

// Reclaimed is what one step did.
type Reclaimed struct {
	Freed
	More bool
}

// Apply implements Command.
func (c Reclaim) Apply(tx *catalog.Tx) (Reclaimed, error) {
	if _, err := openRepo(tx.View, c.User, c.Repo, accounts.Write); err != nil || isBeingUndone(tx.View, c.Repo) {
		return Reclaimed{}, err
	}
	return reclaim(tx, c.Repo), nil
}

func reclaim(tx *catalog.Tx, id catalog.RepoID) (out Reclaimed) {
	d := newDescent(tx, id, unheld)
	out.More = d.run(func(o object) bool {
		for _, below := range removeObject(tx, id, o, &out.Freed) {
			if d.add(below, -1) == 0 {
				d.stack = append(d.stack, below)
			}
		}
		return false
	})
	if repo, exists := ByID(tx.View, id); exists && out.Bytes > 0 {
		repo.Bytes -= out.Bytes
		updateQuotaUse(tx, id, repo)
		repoRows.Put(tx, catalog.IDKey(id), repo)
	}
	if !out.More {
		settleClosed(tx, id)
	}
	return out
}

// removeObject deletes an object that nothing holds, and returns what it held.
func removeObject(tx *catalog.Tx, repo catalog.RepoID, o object, freed *Freed) (held []object) {
	keepScrap(tx, repo, o)
	switch k := catalog.IDKey(repo).Bytes(o[1:]); o[0] {
	case commitObject:
		c, _ := commits.Get(tx.View, k)
		commits.Delete(tx, k)
		commitSeqs.Delete(tx, catalog.IDKey(repo).U64(c.Seq))
		return c.held()
	case pageObject:
		p, _ := pages.Get(tx.View, k)
		pages.Delete(tx, k)
		return p.held()
	case blobObject:
		blobs.Delete(tx, k)
	case fileObject:
		largeFiles.Delete(tx, k)
		forgetBrought(tx, repo, catalog.SHA256(o[1:]))
		if removals.Has(tx.View, k) {
			removals.Delete(tx, k)
		}
		freed.Add(purgeFile(tx, repo, catalog.SHA256(o[1:])))
	}
	return nil
}

// held lists the objects that the commit holds. The parent comes first, so that a descent visits it last.
func (c Commit) held() []object {
	return slices.DeleteFunc([]object{commitObjectOf(c.Parent), c.Root.object(), newObject(blobObject, c.Card.Data[:])},
		func(o object) bool { return o == nil })
}

func (p treePage) held() []object {
	out := make([]object, len(p.Entries))
	for i, e := range p.Entries {
		out[i] = e.target()
	}
	return out
}

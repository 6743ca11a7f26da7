package catalog

import (
	"slices"

	"github.com/fxamacker/cbor/v2"
)

func init() { registerCommand(V1, "Reclaim", Reclaim{}) }

// releaseSome drops references held by deleted repositories and unreachable
// commits until tx.spent, and reports whether any are left.
func (tx *Tx) releaseSome() (more bool) {
	tx.abandonCopies()
	for k := range deadRepos.scan(tx.View, nil, nil) {
		if tx.eraseRepo(RepoID(k.u64At(0))) {
			return true
		}
		deadRepos.delete(tx, k)
	}
	for {
		k, ok := unheld.first(tx.View, nil)
		if !ok || tx.reclaim(RepoID(k.u64At(0))).More {
			return ok
		}
	}
}

// eraseRepo needs no counting: nothing outside a repository holds its rows.
func (tx *Tx) eraseRepo(repo RepoID) (more bool) {
	if tx.releaseRepoFiles(repo) {
		return true
	}
	for k := range unheld.scan(tx.View, idKey(repo).bytes([]byte{fileObject}), nil) {
		if tx.spent() {
			return true
		}
		unheld.delete(tx, k)
		tx.purgeFile(repo, SHA256(k[9:]))
	}
	for _, t := range []table[cbor.RawMessage]{
		refs.raw(), commits.raw(), commitSeqs.raw(), pages.raw(), blobs.raw(), objectRefs.raw(), unheld.raw(),
		largeFiles.raw(), discussions.raw(), events.raw(), uncopied.raw(),
	} {
		for k := range t.scan(tx.View, idKey(repo), nil) {
			if tx.spent() {
				return true
			}
			t.delete(tx, k)
		}
	}
	return tx.spent()
}

// Reclaim is one bounded step of releasing a repository's unreachable commits
// now, so that a user learns what a squash has freed.
type Reclaim struct {
	User UserID
	Repo RepoID
}

// Reclaimed is what one step did.
type Reclaimed struct {
	Freed
	More bool
}

// Apply implements Command.
func (c Reclaim) Apply(tx *Tx) (Reclaimed, error) {
	if _, err := tx.open(c.User, c.Repo, Write); err != nil {
		return Reclaimed{}, err
	}
	return tx.reclaim(c.Repo), nil
}

func (tx *Tx) reclaim(id RepoID) (out Reclaimed) {
	d := tx.descent(id, unheld)
	out.More = d.run(func(o object) bool {
		for _, below := range tx.remove(id, o, &out.Freed) {
			if d.add(below, -1) == 0 {
				d.stack = append(d.stack, below)
			}
		}
		return false
	})
	if out.Bytes > 0 {
		repo, _ := repos.get(tx.View, idKey(id))
		repo.Bytes -= out.Bytes
		repos.put(tx, idKey(id), repo)
	}
	return out
}

// remove deletes an object that nothing holds, and returns what it held.
func (tx *Tx) remove(repo RepoID, o object, freed *Freed) (held []object) {
	switch k := idKey(repo).bytes(o[1:]); o[0] {
	case commitObject:
		c, _ := commits.get(tx.View, k)
		commits.delete(tx, k)
		commitSeqs.delete(tx, idKey(repo).u64(c.Seq))
		return c.held()
	case pageObject:
		p, _ := pages.get(tx.View, k)
		pages.delete(tx, k)
		return p.held()
	case blobObject:
		blobs.delete(tx, k)
	case fileObject:
		largeFiles.delete(tx, k)
		freed.Add(tx.purge(repo, SHA256(o[1:])))
	}
	return nil
}

// held puts the parent first, so that a descent visits it last.
func (c Commit) held() []object {
	return slices.DeleteFunc([]object{c.Parent.object(), c.Root.object(), newObject(blobObject, c.Card.Data[:])},
		func(o object) bool { return o == nil })
}

func (p page) held() []object {
	out := make([]object, len(p.Entries))
	for i, e := range p.Entries {
		out[i] = e.target()
	}
	return out
}

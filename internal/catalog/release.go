package catalog

import "github.com/fxamacker/cbor/v2"

func init() { registerCommand(Reclaim{}) }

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
	for found := true; found && !out.More; {
		found = false
		for k := range unheld.scan(tx.View, idKey(id), nil) {
			if found, out.More = true, tx.spent(); out.More {
				break
			}
			unheld.delete(tx, k)
			for _, below := range tx.remove(id, object(k[8:])) {
				out.Add(tx.release(id, below))
			}
		}
	}
	if out.Bytes > 0 {
		repo, _ := repos.get(tx.View, idKey(id))
		repo.Bytes -= out.Bytes
		repos.put(tx, idKey(id), repo)
	}
	return out
}

// remove deletes a commit or a page and returns what it held.
func (tx *Tx) remove(repo RepoID, o object) []object {
	k := idKey(repo).bytes(o[1:])
	if o[0] == commitObject {
		c, _ := commits.get(tx.View, k)
		commits.delete(tx, k)
		commitSeqs.delete(tx, idKey(repo).u64(c.Seq))
		return c.held()
	}
	p, _ := pages.get(tx.View, k)
	pages.delete(tx, k)
	return p.held()
}

func (c Commit) held() []object {
	return []object{c.Parent.object(), c.Root.object(), newObject(blobObject, c.Card.Data[:])}
}

func (p page) held() []object {
	out := make([]object, len(p.Entries))
	for i, e := range p.Entries {
		out[i] = e.target()
	}
	return out
}

package committing

// This file keeps the stock client's upload_large_folder from committing a file twice.
//
// That call puts the files of a commit whose answer it missed back into its queue, and later sends them in other groups, among
// new ones. It goes on through refusals, and it resumes in a new process, so neither receipts nor cookies can tell its repeats.
// But it asks about each file in a preupload before it first commits it, and never again. So the catalog keeps a row for each
// file that the call has committed, and counts its user's later preuploads of that path. A file that comes again with no
// preupload of its own has landed already, and is left out of the commit if the path has changed since.

import (
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
)

func init() {
	catalog.RegisterQuery(catalog.V5, "HasSentFiles", HasSentFiles{})
	catalog.RegisterCommand(catalog.V5, "AskAgainAbout", AskAgainAbout{})
}

// LargeFolderSummary is what upload_large_folder calls every commit.
const LargeFolderSummary = "Add files using upload-large-folder tool"

const (
	// mostAsked is the most files that the client has in one preupload, or in one commit of upload_large_folder.
	mostAsked = 1000
	// contentsKept is how many versions of one path are remembered, since a user may run several uploads at once.
	contentsKept = 8
)

// sentFile records what upload_large_folder has committed at one path of a ref. It counts for doubtFor.
type sentFile struct {
	Contents []sentContent // the newest last
	Time     time.Time     // of the newest
}

// sentContent is one version of a sentFile. Each has its own count, so that the commit of one upload does not make a repeat
// of another that has asked and has yet to commit.
type sentContent struct {
	Hash  uint64 // as in hashedChange
	Asked int    // the user's preuploads of the path since this was committed that have led to no commit yet
}

// count adds to every count, down to zero.
func (f sentFile) count(preuploads int) sentFile {
	f.Contents = slices.Clone(f.Contents)
	for i := range f.Contents {
		f.Contents[i].Asked = max(f.Contents[i].Asked+preuploads, 0)
	}
	return f
}

var sentFiles = catalog.NewTable[sentFile](0xd3).AddedIn(catalog.V5).ByRepo() // repository, user, hash of the ref and path

func sentFileKey(repo catalog.RepoID, user catalog.UserID, ref, path string) catalog.Key {
	return catalog.IDKey(repo).U64(uint64(user)).U64(shortHash([]byte(ref + "\x00" + path)))
}

// Preupload is a request of the stock client that asks about paths before it commits them.
type Preupload struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Rev   string
	Paths []string
}

// sentFileKeys returns the keys of those of the paths that have a row.
func (p Preupload) sentFileKeys(v *catalog.View) (keys []catalog.Key, _ error) {
	_, ref, err := Target(v, p.User, p.Repo, p.Rev, false)
	if _, has := sentFiles.First(v, catalog.IDKey(p.Repo).U64(uint64(p.User))); err != nil || !has {
		return nil, err
	}
	for _, path := range p.Paths[:min(len(p.Paths), mostAsked)] {
		if key := sentFileKey(p.Repo, p.User, ref.Name, path); sentFiles.Has(v, key) {
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// HasSentFiles asks whether a preupload needs an AskAgainAbout, which few do. It must not be cached.
type HasSentFiles Preupload

// Run implements Query.
func (q HasSentFiles) Run(v *catalog.View) (bool, error) {
	keys, err := Preupload(q).sentFileKeys(v)
	return len(keys) > 0, err
}

// AskAgainAbout counts a preupload of paths that upload_large_folder has committed, so that their next commit is no repeat.
type AskAgainAbout Preupload

// Apply implements Command.
func (c AskAgainAbout) Apply(tx *catalog.Tx) (none struct{}, _ error) {
	keys, err := Preupload(c).sentFileKeys(tx.View)
	for _, key := range keys {
		f, _ := sentFiles.Get(tx.View, key)
		sentFiles.Put(tx, key, f.count(1))
	}
	return none, err
}

// mayBeLargeFolder reports whether upload_large_folder could have sent the request. It names no parent, and neither deletes nor copies.
func (c MakeCommit) mayBeLargeFolder() bool {
	return c.Summary == LargeFolderSummary && c.Parent == "" && len(c.Changes) <= mostAsked &&
		!slices.ContainsFunc(c.Changes, func(change trees.Change) bool { return !followsPreupload(change) })
}

// followsPreupload is false for a deletion, and for a copy of a large file. A copy of a small one looks like an upload: see Sender.Copies.
func followsPreupload(change trees.Change) bool {
	return change.Kind != trees.NoEntry && change.Size >= 0
}

// settleSentFiles updates the rows of the request's paths, and returns its changes without those that have landed already.
func (c MakeCommit) settleSentFiles(tx *catalog.Tx, ref string, head revisions.Commit) []trees.Change {
	switch {
	case c.Sender == nil || c.Sender.Shared || !tx.Has(catalog.LargeFoldersLandOnce):
		return c.Changes
	case !c.mayBeLargeFolder():
		c.spendPreuploads(tx, ref)
		return c.Changes
	}
	c.dropOldSentFiles(tx, ref)
	forest := trees.NewForest(tx.View, c.Repo)
	return slices.DeleteFunc(slices.Clone(c.Changes), func(change trees.Change) bool {
		key, content := sentFileKey(c.Repo, c.User, ref, change.Path), sentContent{Hash: contentHash(change)}
		f, found := sentFiles.Get(tx.View, key)
		if !found || tx.Age(f.Time, tx.Now) >= doubtFor {
			f = sentFile{}
		}
		if slices.Contains(f.Contents, content) { // It has been committed, and not asked about since.
			return forest.File(head.Root, change.Path).SHA256 != change.ContentSum()
		}
		// This content's count starts again, or a preupload that was abandoned would let a repeat through. If another upload of
		// the same content loses its count so, leaving its file out is as if that had landed together with this one.
		others := slices.DeleteFunc(f.count(-1).Contents, func(other sentContent) bool { return other.Hash == content.Hash })
		sentFiles.Put(tx, key, sentFile{Contents: append(others[max(len(others)+1-contentsKept, 0):], content), Time: tx.Now})
		return false
	})
}

// spendPreuploads takes the preuploads that led to a commit of another kind out of the counts.
func (c MakeCommit) spendPreuploads(tx *catalog.Tx, ref string) {
	if _, has := sentFiles.First(tx.View, c.sentCommitsKey(c.Repo)); !has {
		return
	}
	limit := tx.WorkDone() + sentCommitWork
	for i, change := range c.Changes {
		if _, copied := slices.BinarySearch(c.Sender.Copies, i); copied || !followsPreupload(change) {
			continue
		}
		key := sentFileKey(c.Repo, c.User, ref, change.Path)
		if f, _ := sentFiles.Get(tx.View, key); slices.ContainsFunc(f.Contents, func(c sentContent) bool { return c.Asked > 0 }) {
			sentFiles.Put(tx, key, f.count(-1))
		}
		if tx.WorkDone() > limit {
			return
		}
	}
}

// dropOldSentFiles deletes the expired ones among some of the user's rows. It looks at twice as many as the request can add,
// from a place that differs between requests, so the rows stay in proportion to what the user commits in a day.
func (c MakeCommit) dropOldSentFiles(tx *catalog.Tx, ref string) {
	left := 2 * len(c.Changes)
	for key, f := range sentFiles.Scan(tx.View, c.sentCommitsKey(c.Repo), sentFileKey(c.Repo, c.User, ref, c.LastWritten())) {
		if left == 0 {
			return
		}
		left--
		if tx.Age(f.Time, tx.Now) >= doubtFor {
			sentFiles.Delete(tx, key)
		}
	}
}

// EraseSentFiles is EraseSentCommits for the rows of this file.
func EraseSentFiles(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return sentFiles.EraseRepo(tx, repo)
}

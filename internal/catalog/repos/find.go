package repos

import (
	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/files"
	"granary/internal/format/xet"
)

func init() {
	catalog.RegisterQuery(catalog.V1, "FindFiles", FindFiles{})
	catalog.RegisterQuery(catalog.V1, "FindChunk", FindChunk{})
	catalog.RegisterQuery(catalog.V1, "MayUseSingles", MayUseSingles{})
}

// FinderFor returns a finder that looks only among the files that the user can read or has uploaded.
func FinderFor(v *catalog.View, user catalog.UserID) *files.Finder {
	return files.NewFinder(v, user, func(repo catalog.RepoID) bool {
		_, err := OpenAnyAs(v, user, repo, accounts.Read)
		return err == nil
	})
}

// FindFiles looks for each SHA-256 among the files that User can read or has
// uploaded, in Repo first. One found elsewhere must be recorded in Repo before a commit.
type FindFiles struct {
	User    catalog.UserID
	Repo    catalog.RepoID
	SHA256s []catalog.SHA256
	// Retired includes those that a cleanup pass has retired, for an upload that was under way.
	Retired bool
}

// Run answers in order, with the zero Located where there is none.
func (q FindFiles) Run(v *catalog.View) ([]files.Located, error) {
	out, f := make([]files.Located, len(q.SHA256s)), FinderFor(v, q.User)
	f.WithRetired = q.Retired
	repo, exists := ByID(v, q.Repo)
	writes := exists && MayWrite(v, q.User, repo)
	for i, sum := range q.SHA256s {
		out[i], _ = f.BySHA256(q.Repo, sum)
		out[i].Unreadable = q.Retired && out[i].Repo == 0 && f.Sees(q.Repo, sum)
		out[i].Unheld = writes && out[i].Repo == q.Repo && f.LacksHold(q.Repo, sum)
	}
	return out, nil
}

// FindChunk looks for a file with a sampled chunk among those that User can
// read or has uploaded, in Repo first.
type FindChunk struct {
	User  catalog.UserID
	Repo  catalog.RepoID
	Chunk xet.Hash
}

// Run refuses with NotFound if there is none.
func (q FindChunk) Run(v *catalog.View) (files.Located, error) {
	if l, ok := FinderFor(v, q.User).ByChunk(q.Repo, q.Chunk); ok {
		return l, nil
	}
	return files.Located{}, catalog.Refuse(catalog.NotFound, "unknown chunk")
}

// MayUseSingles asks, for each of some bundles that have only one chunk, whether User has uploaded it or can read it.
type MayUseSingles struct {
	User   catalog.UserID
	Hashes []xet.Hash
}

// Run answers in order.
func (q MayUseSingles) Run(v *catalog.View) ([]bool, error) {
	out, f := make([]bool, len(q.Hashes)), FinderFor(v, q.User)
	for i, hash := range q.Hashes {
		out[i] = f.MayUseSingle(hash)
	}
	return out, nil
}

package dedup

import (
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/xet"
	"granary/internal/rpc"
	"granary/internal/upload"
)

// This file guesses which repositories an upload to an empty repository may be a fork of. They are called its sources.
//
// A fork's files often have new headers, so their first chunks match nothing. The client would then learn of the
// original only at the first sampled chunk, some 64 MB into each file, and would send all of that again. But to
// fork a repository, a user must have pulled or pushed it. So the upload is told about the openings (see openings.go)
// of the files in the repositories that its user has used last.

const (
	maxSources = 3
	maxUsers   = 1 << 14 // the most users whose repositories a gateway remembers
	// An answer describes the openings of this many files of each source.
	openingsPerSource = 32
	// These bound the waits for other gateways and for chunk tables. They are short, because an upload that gets no
	// sources only sends a little more.
	sourcesWithin  = 100 * time.Millisecond
	openingsWithin = time.Second
)

// use says when a user last pulled from a repository, or pushed to it.
type use struct {
	Repo catalog.RepoID
	At   time.Time
}

const usesMethod rpc.Method[catalog.UserID, []use] = "/v1/files/uses"

// Register adds the route that other gateways call.
func (d *Finder) Register(mux *http.ServeMux) {
	usesMethod.Handle(mux, func(_ context.Context, user catalog.UserID) ([]use, error) { return d.usesHere(user), nil })
}

// NoteUse records that a user is pulling from a repository or pushing to it. This is only a hint, and gives the
// user no access.
func (d *Finder) NoteUse(user catalog.UserID, repo catalog.RepoID) {
	d.noting.Lock()
	defer d.noting.Unlock()
	// Remember one more than is needed, since the newest may be the fork itself.
	d.uses.Add(user, latest(append(d.usesHere(user), use{repo, clock.Now()}), maxSources+1))
}

func (d *Finder) usesHere(user catalog.UserID) []use {
	uses, _ := d.uses.Get(user)
	return slices.Clone(uses)
}

// latest keeps the last use of each of the n repositories that were used last.
func latest(uses []use, n int) (kept []use) {
	slices.SortFunc(uses, func(a, b use) int { return b.At.Compare(a.At) })
	for _, u := range uses {
		if len(kept) < n && !slices.ContainsFunc(kept, func(k use) bool { return k.Repo == u.Repo }) {
			kept = append(kept, u)
		}
	}
	return kept
}

// sources asks every gateway which other repositories the target's user has used last.
func (d *Finder) sources(ctx context.Context, to upload.Target) []use {
	ctx, cancel := context.WithTimeout(ctx, sourcesWithin)
	defer cancel()
	uses := slices.Concat(rpc.Each(d.cluster.Roster().WithRole(storage.Gateway), func(m remote.Member) (theirs []use) {
		if m.Up && m.ID != d.cluster.Self().ID {
			theirs, _ = usesMethod.Call(ctx, d.cluster.RPC, m.Peer(), to.User)
		}
		return theirs
	})...)
	return latest(slices.DeleteFunc(append(uses, d.usesHere(to.User)...), func(u use) bool { return u.Repo == to.Repo }), maxSources)
}

// Sources lists the repositories that an upload may be a fork of, the likeliest first. The user may not be able to read them.
func (d *Finder) Sources(ctx context.Context, to upload.Target) (repos []catalog.RepoID) {
	for _, u := range d.sources(ctx, to) {
		repos = append(repos, u.Repo)
	}
	return repos
}

// preferSource looks for the chunk in the target's sources, the most recently used first, and returns the file that
// it finds. If there is none it returns found. A fork of a fork has more in common with its direct source than with
// the original, which is the one that the catalog's search finds first.
func (d *Finder) preferSource(ctx context.Context, to upload.Target, chunk xet.Hash, found files.Located) files.Located {
	for _, u := range d.sources(ctx, to) {
		if u.Repo == found.Repo {
			break
		}
		if f, err := d.FindChunk(ctx, upload.Target{User: to.User, Repo: u.Repo}, chunk); err == nil && f.Repo == u.Repo {
			return f
		}
	}
	return found
}

// sourceOpenings returns the shortest openings of the large files in the target's sources, as far as the user can read them.
func (d *Finder) sourceOpenings(ctx context.Context, to upload.Target) ([]files.Located, error) {
	ctx, cancel := context.WithTimeout(ctx, openingsWithin)
	defer cancel()
	var large []files.Located
	for _, head := range rpc.Each(d.sources(ctx, to), func(u use) []files.Located {
		// A repository that was deleted, or that the user may no longer read, gives an empty head.
		head, _ := d.Head(ctx, upload.Target{User: to.User, Repo: u.Repo})
		return slices.DeleteFunc(slices.Clone(head), func(f files.Located) bool { return f.Size < smallFile })
	}) {
		large = append(large, head[:min(len(head), openingsPerSource)]...)
	}
	return d.openings(ctx, large, 0)
}

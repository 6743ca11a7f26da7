package dedup

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
	"granary/internal/parallel"
	"granary/internal/rpc"
)

// This file guesses which repositories an upload to an empty repository may be a fork of. They are called its sources.
//
// A fork's files often have new headers, so their first chunks match nothing. The client would then learn of the
// original only at the first sampled chunk, some 64 MB into each file, and would send all of that again. But to
// fork a repository, a user must have pulled or pushed it. So the upload is told about the first parts, or
// openings, of the files in the repositories that its user has used last.

const (
	maxSources = 3
	maxUsers   = 1 << 14 // the most users whose repositories a gateway remembers
	// An answer describes the openings of this many files of each source. An opening has at most openingLen bytes.
	openingsPerSource = 32
	openingLen        = 192 << 20
	// After the stock client has asked about a chunk, such as a file's first, it asks about none of the next
	// querySpacing chunks.
	querySpacing = 256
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

// openings returns the openings of the large files in the target's sources, as far as the user can read them. Each
// opening ends just before a sampled chunk. The client will thus ask about that chunk, and be told the rest of the
// file.
func (d *Finder) openings(ctx context.Context, to upload.Target) ([]files.Located, error) {
	ctx, cancel := context.WithTimeout(ctx, openingsWithin)
	defer cancel()
	var starts []files.Located
	for _, head := range rpc.Each(d.sources(ctx, to), func(u use) []files.Located {
		// A repository that was deleted, or that the user may no longer read, gives an empty head.
		head, _ := d.Head(ctx, upload.Target{User: to.User, Repo: u.Repo})
		return slices.DeleteFunc(slices.Clone(head), func(f files.Located) bool { return f.Size < smallFile })
	}) {
		starts = append(starts, head[:min(len(head), openingsPerSource)]...)
	}
	if len(starts) == 0 {
		return nil, nil
	}
	// Files are handled in parallel, as many at once as have room for their chunk tables in one reservation of memory.
	var tables int64
	for _, f := range starts {
		tables = min(tables+fileread.TablesMemory(f.Refs), fileread.MostTablesMemory)
	}
	if err := memory.Use(ctx, tables); err != nil {
		return nil, err
	}
	defer memory.Done(ctx, tables)
	room := semaphore.NewWeighted(tables)
	return starts, parallel.For(ctx, len(starts), len(starts), func(ctx context.Context, i int) error {
		return d.endAtSample(ctx, &starts[i], room)
	})
}

// endAtSample cuts a file's terms short before the first sampled chunk that a client would ask about.
func (d *Finder) endAtSample(ctx context.Context, f *files.Located, room *semaphore.Weighted) error {
	l, err := d.files.Layout(ctx, *f)
	if err != nil {
		return err
	}
	l = l.Cover(0, openingLen).Layout
	refs := map[uint32]bundle.Ref{}
	for _, t := range l.Terms {
		refs[t.Bundle] = l.Refs[t.Bundle]
	}
	tables := fileread.TablesMemory(slices.Collect(maps.Values(refs)))
	if err := room.Acquire(ctx, tables); err != nil {
		return err
	}
	defer room.Release(tables)
	f.Terms, f.Indirect, f.Size = nil, false, 0
	chunks, ended := 0, false
	return d.files.EachTerm(ctx, l, func(i int, table bundle.Table) error {
		t := l.Terms[i]
		kept := files.Term{Bundle: t.Bundle, Start: t.Start, End: t.Start}
		for ; kept.End < t.End; kept.End, chunks = kept.End+1, chunks+1 {
			ended = ended || chunks >= querySpacing && table.Hash(int(kept.End)).Sampled()
			if ended {
				break
			}
			kept.Size += uint32(fileread.ChunkSize(table, int(kept.End)))
		}
		if kept.Size > 0 {
			f.Terms, f.Size = append(f.Terms, kept), f.Size+int64(kept.Size)
		}
		return nil
	})
}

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
	"granary/internal/format/bundle"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/memory"
	"granary/internal/gateway/upload"
	"granary/internal/rpc"
)

// A fork whose files have new headers shows where it came from only at its first sampled chunk, some
// 64 MB into each file. To fork a repository a user has to have pulled or pushed it. So an upload to an
// empty repository is offered the openings of the files of those that its user has used last.
const (
	maxSources = 3
	maxUsers   = 1 << 14 // whose sources a gateway remembers
	// A source is described by the openings of this many files, of at most openingLen each.
	openingsPerSource = 32
	openingLen        = 192 << 20
	// An upload that goes without sources only sends more, so neither a slow gateway nor a slow host is awaited for long.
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

// NoteUse records that a user is pulling from a repository, or pushing to it. It grants nothing.
func (d *Finder) NoteUse(user catalog.UserID, repo catalog.RepoID) {
	d.noting.Lock()
	defer d.noting.Unlock()
	// One more is kept, since the newest may be the fork itself.
	d.uses.Add(user, latest(append(d.usesHere(user), use{repo, time.Now()}), maxSources+1))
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

// openings describes the large files of the target's likely sources, as far as the user can read them. Each
// ends before its file's first sampled chunk. A client must not know that one, so that it asks about it and
// is told the rest.
func (d *Finder) openings(ctx context.Context, to upload.Target) ([]files.Located, error) {
	ctx, cancel := context.WithTimeout(ctx, openingsWithin)
	defer cancel()
	var starts []files.Located
	for _, head := range rpc.Each(d.sources(ctx, to), func(u use) []files.Located {
		head, _ := d.Head(ctx, upload.Target{User: to.User, Repo: u.Repo}) // one that is deleted or closed has none
		return slices.DeleteFunc(slices.Clone(head), func(f files.Located) bool { return f.Size < smallFile })
	}) {
		for _, f := range head[:min(len(head), openingsPerSource)] {
			l, err := d.files.Layout(ctx, f)
			if err != nil {
				return nil, err
			}
			f.Terms, f.Indirect = l.Cover(0, openingLen).Terms, false
			starts = append(starts, f)
		}
	}
	return starts, d.endAtSamples(ctx, starts)
}

// endAtSamples cuts each file's terms short before its first sampled chunk.
func (d *Finder) endAtSamples(ctx context.Context, starts []files.Located) error {
	all, err := d.files.Joined(ctx, starts)
	if err != nil {
		return err
	}
	if err := memory.Use(ctx, fileread.TablesMemory(all.Refs)); err != nil {
		return err
	}
	defer memory.Done(ctx, fileread.TablesMemory(all.Refs))
	cut := make([]files.Term, len(all.Terms)) // each term as far as its first sampled chunk
	err = d.files.EachTerm(ctx, all, func(i int, table bundle.Table) error {
		t, c := all.Terms[i], &cut[i]
		for c.End = t.Start; c.End < t.End && !table.Hash(int(c.End)).Sampled(); c.End++ {
			c.Size += uint32(fileread.ChunkSize(table, int(c.End)))
		}
		return nil
	})
	if err != nil {
		return err
	}
	for i, f := range starts {
		starts[i].Terms, starts[i].Size = nil, 0
		for j, t := range f.Terms {
			if kept := cut[j]; kept.End > t.Start {
				starts[i].Terms = append(starts[i].Terms, files.Term{Bundle: t.Bundle, Start: t.Start, End: kept.End, Size: kept.Size})
				starts[i].Size += int64(kept.Size)
			}
			if cut[j].End < t.End {
				break
			}
		}
		cut = cut[len(f.Terms):]
	}
	return nil
}

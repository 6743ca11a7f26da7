package reporead

import (
	"iter"
	"slices"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/memory"
)

// These estimate what one entry of a listing takes, in memory and as JSON together, apart from its path.
const (
	// EntryMemory is for an entry that is listed with its ids and sizes.
	EntryMemory = 1200
	// PathOnlyMemory is for an entry of which only the path is listed.
	PathOnlyMemory = 300
)

// usualPath is the length of path that AllFiles reserves memory for before it has seen any.
const usualPath = 50

// AllFiles fetches a revision's whole tree and yields its files. It asks for the same pages as a recursive listing
// does, so the two share the cache.
//
// It reserves perEntry bytes for each entry, and more as it meets long paths. The reservation stays with the request
// but counts as unused on return, so that a request which lists many trees in turn needs memory for only one.
func (r Reader) AllFiles(at revisions.Commit, perEntry int64) (iter.Seq[*trees.TreeEntry], error) {
	ctx, used := r.Request.Context(), at.Count*(perEntry+4*usualPath)
	// Begin leaves room beside the reservation for a page of the longest paths.
	if err := memory.Begin(ctx, used); err != nil {
		return nil, err
	}
	defer func() { memory.Done(ctx, used) }()
	var pages []trees.TreeEntries
	for q, more := (browsing.ListTree{Repo: r.Repo, Root: at.Root, Recursive: true, Limit: browsing.MaxTreePage}), true; more; {
		list, err := api.Forever(r.Lookup, q)
		if err != nil {
			return nil, err
		}
		extra := longPathMemory(list.Entries)
		if err := memory.Use(ctx, extra); err != nil {
			return nil, err
		}
		used += extra
		pages, q.After, more = append(pages, list.Entries), list.Next, list.Next != ""
	}
	return func(yield func(*trees.TreeEntry) bool) {
		for _, page := range pages {
			for i := range page {
				if page[i].IsFile() && !yield(&page[i]) {
					return
				}
			}
		}
	}, nil
}

// longPathMemory is what the parts of a page's paths beyond usualPath take.
func longPathMemory(page trees.TreeEntries) (n int64) {
	for i := range page {
		if name := page[i].Name; len(name) > usualPath {
			n += api.TextMemory(name[usualPath:])
		}
	}
	return n
}

// LastCommits finds the commit that last changed each of a revision's entries. The map's key is the entry's Seq.
func (r Reader) LastCommits(at revisions.Commit, entries []trees.TreeEntry) (map[uint64]revisions.Commit, error) {
	seqs := make([]uint64, len(entries))
	for i := range entries {
		seqs[i] = entries[i].Seq
	}
	slices.Sort(seqs)
	return api.Forever(r.Lookup, browsing.LastCommits{Repo: r.Repo, FirstSeq: at.FirstSeq, Seqs: slices.Compact(seqs)})
}

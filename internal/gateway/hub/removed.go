package hub

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/largefiles"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
)

// The Xet client shows no server's message. So a removed file is listed without its
// Xet hash, which makes a download ask for it by HTTP, and be told why it is gone.

// withoutRemovedHashes clears the Xet hash of removed files. It also returns their positions as text.
func (c *call) withoutRemovedHashes(entries []trees.TreeEntry) (_ []trees.TreeEntry, which string, _ error) {
	if c.repo.Purges == 0 || c.Cluster.Version() < catalog.V2 {
		return entries, "", nil
	}
	q := largefiles.GetRemovals{Repo: c.repo.ID}
	for _, e := range entries {
		if e.Kind == trees.Large {
			q.SHA256s = append(q.SHA256s, e.SHA256)
		}
	}
	removed, err := api.Fresh(c.Lookup, q)
	if len(removed) == 0 {
		return entries, "", err
	}
	entries = slices.Clone(entries) // they are shared with the cache
	var positions []int
	for i, e := range entries {
		if _, gone := removed[e.SHA256]; gone {
			entries[i].Xet, positions = xet.Hash{}, append(positions, i)
		}
	}
	return entries, fmt.Sprint(positions), nil
}

// tellOfRemoved is for a stock client that kept a commit's listing from before a removal. Its request
// for a Xet token is the last whose answer it can show. That is refused if the token could fetch none
// of the commit's files, and otherwise carries a warning.
func (c *call) tellOfRemoved() error {
	if _, stock := api.Stock(c.Request); !stock || c.repo.Purges == 0 || c.Cluster.Version() < catalog.V2 {
		return nil
	}
	// The token does not depend on the revision, so it is given even if this fails.
	gaps, _ := api.Fresh(c.Lookup, browsing.FirstRemoved{Repo: c.repo.ID, Rev: c.rev()})
	if gaps.All {
		return api.Errorf(http.StatusGone, "%s", gaps.Why)
	} else if gaps.Why != "" {
		c.w.Header().Set("X-Hf-Warning", "granary-removed; This revision is no longer whole. "+api.HeaderText(gaps.Why))
	}
	return nil
}

// rehashed gives purged files that have come back the Xet hash that they have now.
// It also returns the changes as text, which is empty if there are none.
func (c *call) rehashed(entries ...trees.TreeEntry) (_ []trees.TreeEntry, changes string, _ error) {
	if c.repo.Purges == 0 {
		return entries, "", nil
	}
	q := files.NewHashes{Repo: c.repo.ID, Listed: map[xet.Hash]catalog.SHA256{}}
	for _, e := range entries {
		if e.Kind == trees.Large {
			q.Listed[e.Xet] = e.SHA256
		}
	}
	now, err := api.Fresh(c.Lookup, q)
	if len(now) == 0 {
		return entries, "", err
	}
	entries = slices.Clone(entries) // they are shared with the cache
	for i, e := range entries {
		entries[i].Xet = cmp.Or(now[e.Xet], e.Xet)
	}
	return entries, fmt.Sprint(now), nil
}

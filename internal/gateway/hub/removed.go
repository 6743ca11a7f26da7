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

// This file adapts answers about revisions that still name a file whose bytes have been purged or have expired.

// withoutRemovedHashes clears the Xet hash of removed files. The Xet client never shows a server's message, whereas
// without the hash a download asks for the file by plain HTTP and is told why it is gone. The text that it also returns
// says which entries it changed, for use in a cache key.
func (c *call) withoutRemovedHashes(entries []trees.TreeEntry) (_ []trees.TreeEntry, which string, _ error) {
	if c.repo.Purges == 0 {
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

// tellOfRemoved warns a stock client that is downloading from a listing which it made before a removal. Its request for
// a Xet token is the last one whose answer it can show to the user. That request is refused if all of the commit's
// large files are gone, and otherwise the answer carries a warning.
func (c *call) tellOfRemoved() error {
	if _, stock := api.Stock(c.Request); !stock || c.repo.Purges == 0 {
		return nil
	}
	// The token does not depend on the revision, so it is given even if this fails.
	losses, _ := api.Fresh(c.Lookup, browsing.FirstRemoved{Repo: c.repo.ID, Rev: c.rev()})
	if losses.Path != "" {
		if why, err := api.WhyRemoved(c.Lookup, c.repo.ID, losses.SHA256); err == nil {
			losses.Why = why.Explain(losses.Path)
		}
	}
	if losses.All {
		return api.Errorf(http.StatusGone, "%s", losses.Why)
	} else if losses.Why != "" {
		c.w.Header().Set("X-Hf-Warning", "granary-removed; This revision is no longer whole. "+api.HeaderText(losses.Why))
	}
	return nil
}

// rehashed updates the Xet hash of files that were purged and then uploaded again, since a client may have cut them
// into other chunks the second time. The text that it also returns says what it changed, for use in a cache key.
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

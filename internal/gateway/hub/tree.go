package hub

import (
	"fmt"
	"mime"
	"net/url"
	"strings"

	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
)

type entryJSON struct {
	Type       string    `json:"type"`
	Oid        string    `json:"oid"`
	Size       int64     `json:"size"`
	Path       string    `json:"path"`
	LFS        *lfsJSON  `json:"lfs,omitempty"`
	XetHash    string    `json:"xetHash,omitempty"`
	SHA256     string    `json:"sha256,omitempty"`  // of a file that is not large, for `granary pull`
	Written    uint64    `json:"written,omitempty"` // the Seq of a file, for the same
	LastCommit *lastJSON `json:"lastCommit,omitempty"`
}

type lastJSON struct {
	ID    string `json:"id"`
	Title string `json:"title"`
	Date  string `json:"date"`
}

type lfsJSON struct {
	Oid         string `json:"oid"`
	Size        int64  `json:"size"`
	PointerSize int    `json:"pointerSize"`
}

// listingCacheSize is how many bytes of listings a gateway caches.
const listingCacheSize = 64 << 20

// listing returns the JSON of the slice that build makes, which must depend on nothing but the key.
func (s *Server) listing(key string, build func() any) ([]byte, error) {
	return s.listings.Get(key, func() ([]byte, error) { return marshalList(build()) })
}

// entries returns the JSON of some of a revision's entries, and if expand is set, with the commit that
// last changed each. selection says how the entries were chosen, and is part of the answer's key in the cache.
func (c *call) entries(at revisions.Commit, selection string, entries []trees.TreeEntry, expand bool) (body []byte, err error) {
	var commits map[uint64]revisions.Commit
	if expand {
		if commits, err = c.reader().LastCommits(at, entries); err != nil {
			return nil, err
		}
		if err := useSummaries(c.Request.Context(), entries, commits); err != nil {
			return nil, err
		}
	}
	entries, changes, err := c.rehashed(entries...)
	if err != nil {
		return nil, err
	}
	entries, removed, err := c.withoutRemovedHashes(entries)
	if err != nil {
		return nil, err
	}
	sums := c.flag("sha256")
	key := fmt.Sprintf("entries %d %x %d %t %t %q %s", c.repo.ID, at.Root, at.FirstSeq, expand, sums, changes+removed, selection)
	return c.listing(key, func() any { return entriesJSON(entries, commits, sums) })
}

func entriesJSON(entries []trees.TreeEntry, commits map[uint64]revisions.Commit, sums bool) []entryJSON {
	last := make(map[uint64]*lastJSON, len(commits))
	for seq, commit := range commits {
		last[seq] = &lastJSON{commit.ID.String(), commit.Summary, api.Time(commit.Time)}
	}
	out := make([]entryJSON, len(entries))
	for i, e := range entries {
		out[i] = entryJSON{Type: "file", Oid: e.Oid.String(), Size: e.Size, Path: e.Name, LastCommit: last[e.Seq]}
		if sums && e.IsFile() {
			out[i].Written = e.Seq
		}
		switch e.Kind {
		case trees.Folder:
			out[i].Type, out[i].Size = "directory", 0
		case trees.Large:
			out[i].LFS = &lfsJSON{e.SHA256.String(), e.Size, len(gitobj.Pointer(e.SHA256, e.Size))}
			if e.Xet != (xet.Hash{}) {
				out[i].XetHash = e.Xet.String()
			}
		default:
			if sums {
				out[i].SHA256 = e.SHA256.String()
			}
		}
	}
	return out
}

// tree lists one page of a folder. The link to the next page names the commit, so all pages are of the same one.
func (c *call) tree(at revisions.Commit) error {
	q := browsing.ListTree{
		Repo: c.repo.ID, Root: at.Root, Path: strings.Trim(c.Request.PathValue("path"), "/"),
		Recursive: c.flag("recursive"), After: c.Request.URL.Query().Get("cursor"), Limit: c.limit(browsing.MaxTreePage),
	}
	if err := expectPage(c.Request.Context(), at, q.Limit); err != nil {
		return err
	}
	list, err := api.Forever(c.Lookup, q)
	if err != nil {
		return err
	}
	if list.Next != "" {
		c.linkNext(c.repo.APIPath()+"/tree/"+at.ID.String()+"/"+url.PathEscape(q.Path), list.Next)
	}
	c.process().NoteListed(at, q.Path, q.Recursive)
	if q.Recursive {
		c.process().NoteSourceListed(at, list.Entries)
		if err := c.process().NoteIfUnfinished(at, list.Entries); err != nil {
			return err
		}
	}
	body, err := c.entries(at, fmt.Sprintf("%q %q %t %d", q.Path, q.After, q.Recursive, q.Limit), list.Entries, c.flag("expand"))
	if err != nil {
		return err
	}
	return c.replyParts(body)
}

// pathsInfo describes the given paths. The Python client sends them as a form, and the JavaScript client as JSON.
func (c *call) pathsInfo() error {
	var req struct {
		Paths  []string
		Expand bool
	}
	if kind, _, _ := mime.ParseMediaType(c.Request.Header.Get("Content-Type")); kind == "application/json" {
		if err := c.body(&req); err != nil {
			return err
		}
	} else {
		form, err := api.ReadForm(c.w, c.Request, maxJSON)
		if err != nil {
			return err
		}
		req.Paths, req.Expand = form["paths"], api.Flag(form.Get("expand"))
	}
	return atRevision(func(c *call, at revisions.Commit) error { return c.describePaths(at, req.Paths, req.Expand) })(c)
}

func (c *call) describePaths(at revisions.Commit, paths []string, expand bool) error {
	infos, err := api.Fresh(c.Lookup, browsing.GetPaths{Repo: c.repo.ID, Rev: at.ID.String(), Paths: paths})
	if err != nil {
		return err
	}
	var found []trees.TreeEntry
	for _, info := range infos {
		if info.Entry.Kind != trees.NoEntry {
			found = append(found, info.Entry)
		}
	}
	c.process().NoteLookedUp(at, paths, found)
	if err := c.process().NoteSourceLookedUp(at, paths, found); err != nil {
		return err
	} else if err := c.process().NoteIfUnfinished(at, found); err != nil {
		return err
	}
	// The answer is made first, since NoteDescribed may wait, and a squash may remove the commit meanwhile.
	body, err := c.entries(at, fmt.Sprintf("paths %q", paths), found, expand)
	if err != nil {
		return err
	}
	if len(found) == 1 && found[0].IsFile() { // This is how HfFileSystem looks up one file.
		c.process().NoteListed(at, found[0].Name, true)
		if expand && len(paths) == 1 {
			if err := c.process().NoteDescribed(found[0]); err != nil {
				return err
			}
		}
	}
	return c.replyParts(body)
}

package hub

import (
	"io"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

// Contents reads one repository's files for a request that may read them.
type Contents struct {
	api.Lookup
	Reader Reader
	Repo   catalog.RepoID
}

func (c *call) contents() Contents { return Contents{c.Lookup, c.Reader, c.repo.ID} }

// content writes part of a file.
type content func(w io.Writer, offset, length int64) error

// open returns a way to read a file. It refuses a file whose bytes have been purged.
func (c Contents) open(e trees.TreeEntry) (content, error) {
	if e.Kind == trees.Inline {
		blob, err := api.Forever(c.Lookup, browsing.GetBlob{Repo: c.Repo, SHA256: e.SHA256})
		return func(w io.Writer, offset, length int64) error {
			_, err := w.Write(blob[offset : offset+length])
			return err
		}, err
	}
	file, err := api.Stable(c.Lookup, files.GetFile{Repo: c.Repo, SHA256: e.SHA256})
	if catalog.CodeOf(err) == catalog.NotFound {
		return nil, api.Removed(c.Lookup, c.Repo, e.SHA256, e.Name)
	}
	return func(w io.Writer, offset, length int64) error {
		return c.Reader.Read(c.Request.Context(), w, file, offset, length)
	}, err
}

// Start returns the start of a file, up to limit bytes.
func (c Contents) Start(e trees.TreeEntry, limit int64) (string, error) {
	var b strings.Builder
	send, err := c.open(e)
	if err == nil {
		err = send(&b, 0, min(e.Size, limit))
	}
	return b.String(), err
}

// Stat finds a path in a revision.
func (c Contents) Stat(at revisions.Commit, path string) (trees.TreeEntry, error) {
	return api.Forever(c.Lookup, browsing.Stat{Repo: c.Repo, Root: at.Root, Path: path})
}

// Named is Start for a path. It returns the empty string if the revision has no such file.
func (c Contents) Named(at revisions.Commit, path string, limit int64) (string, error) {
	e, err := c.Stat(at, path)
	if err != nil || !e.IsFile() {
		return "", err
	}
	return c.Start(e, limit)
}

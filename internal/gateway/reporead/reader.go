// Package reporead reads a repository's files, trees and refs on behalf of one request. The Hub API, the web pages and
// git's protocol all read through it.
//
// It checks no access: its callers have already found that the request may read the repository.
package reporead

import (
	"context"
	"io"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/browsing"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitrules"
	"granary/internal/gateway/api"
)

// Source supplies the bytes of files that are stored in bundles. A gateway's is a fileread.Reader.
type Source interface {
	Read(ctx context.Context, w io.Writer, f files.Located, offset, length int64) error
}

// Reader reads one repository for one request.
type Reader struct {
	api.Lookup
	Source Source
	Repo   catalog.RepoID
}

// Content writes a range of an open file to w.
type Content func(w io.Writer, offset, length int64) error

// Open returns a way to read a file. It refuses a file whose bytes have been purged.
func (r Reader) Open(e trees.TreeEntry) (Content, error) {
	if e.Kind == trees.Inline {
		blob, err := api.Forever(r.Lookup, browsing.GetBlob{Repo: r.Repo, SHA256: e.SHA256})
		return func(w io.Writer, offset, length int64) error {
			_, err := w.Write(blob[offset : offset+length])
			return err
		}, err
	}
	file, err := api.Stable(r.Lookup, files.GetFile{Repo: r.Repo, SHA256: e.SHA256})
	if catalog.CodeOf(err) == catalog.NotFound {
		return nil, api.Removed(r.Lookup, r.Repo, e.SHA256, e.Name)
	}
	return func(w io.Writer, offset, length int64) error {
		return r.Source.Read(r.Request.Context(), w, file, offset, length)
	}, err
}

// Start returns the start of a file, up to limit bytes.
func (r Reader) Start(e trees.TreeEntry, limit int64) (string, error) {
	var b strings.Builder
	send, err := r.Open(e)
	if err == nil {
		err = send(&b, 0, min(e.Size, limit))
	}
	return b.String(), err
}

// Stat finds a path in a revision. The entry's kind is NoEntry if the revision has nothing there.
func (r Reader) Stat(at revisions.Commit, path string) (trees.TreeEntry, error) {
	return api.Forever(r.Lookup, browsing.Stat{Repo: r.Repo, Root: at.Root, Path: path})
}

// StartOfPath is Start for a path. It returns the empty string if the revision has no such file.
func (r Reader) StartOfPath(at revisions.Commit, path string, limit int64) (string, error) {
	e, err := r.Stat(at, path)
	if err != nil || !e.IsFile() {
		return "", err
	}
	return r.Start(e, limit)
}

// attributesWithin bounds the wait for a .gitattributes that is stored in bundles.
const attributesWithin = 3 * time.Second

// Attributes reads the start of a .gitattributes for a push, and reports whether it could. It gives up quickly,
// because a push must depend neither on the hosts nor on a damaged file that the push may be meant to replace.
func (r Reader) Attributes(e trees.TreeEntry) (text string, ok bool) {
	if e.Kind != trees.Inline {
		ctx, cancel := context.WithTimeout(r.Request.Context(), attributesWithin)
		defer cancel()
		r.Request = r.Request.WithContext(ctx)
	}
	text, err := r.Start(e, gitrules.MaxFile)
	return text, err == nil
}

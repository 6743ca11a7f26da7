package hub

import (
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/repos/buckets"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bucketapi"
	"granary/internal/gateway/pinning"
	"granary/internal/gateway/reporead"
)

// bucketTree lists one page of a bucket. As on the public Hub, it is recursive unless the request says otherwise.
func (c *call) bucketTree() error {
	query := c.Request.URL.Query()
	q := buckets.List{Repo: c.repo.ID, Prefix: c.Request.PathValue("path"), Recursive: !query.Has("recursive") || c.flag("recursive"),
		From: query.Get("cursor"), Limit: c.limit(buckets.MaxPage)}
	list, err := bucketapi.List(c.Lookup, q)
	if err != nil {
		return err
	}
	if list.Next != "" {
		c.linkNext(c.Request.URL.EscapedPath(), list.Next)
	}
	if q.From == "" { // later pages may show later batches, so the client's listing is only as new as its first page
		c.process().NoteListed(pinning.AsCommit(list.Of), strings.TrimSuffix(q.Prefix, "/"), q.Recursive)
		if q.Recursive {
			c.process().NoteSourceListed(pinning.AsCommit(list.Of), list.InTree())
		}
	}
	return c.replyEntries(list)
}

func (c *call) bucketPaths(req struct{ Paths []string }) error {
	list, err := api.Fresh(c.Lookup, buckets.GetPaths{Repo: c.repo.ID, Paths: req.Paths})
	if err != nil {
		return err
	}
	if err := c.process().NoteSourceLookedUp(pinning.AsCommit(list.Of), req.Paths, list.InTree()); err != nil {
		return err
	}
	if len(list.Entries) == 1 { // This is how HfFileSystem looks up one file.
		c.process().NoteListed(pinning.AsCommit(list.Of), list.Entries[0].Path, true)
	}
	return c.replyEntries(list)
}

func (c *call) replyEntries(list buckets.Listing) error {
	entries, err := bucketapi.Entries(c.Request.Context(), list)
	if err != nil {
		return err
	}
	body, err := marshalList(entries)
	if err != nil {
		return err
	}
	return c.replyParts(body)
}

func (c *call) bucketReadToken() error { return c.Xet.ReadToken(c.w, c.Request, c.caller, c.repo, "") }

// versionParameter has the SHA-256 of the file that a download URL is to give. It does for a bucket what a commit id does for a repository.
const versionParameter = "version"

// bucketFile answers the HEAD or the GET of a file's download URL.
func (c *call) bucketFile() error {
	name, query := c.Request.PathValue("path"), c.Request.URL.Query()
	list, err := api.Fresh(c.Lookup, buckets.GetPaths{Repo: c.repo.ID, Paths: []string{name}})
	if err != nil {
		return err
	}
	version := query.Get(versionParameter)
	if version != "" && (len(list.Entries) == 0 || list.Entries[0].File.SHA256.String() != version) {
		held, err := c.heldFile(name, version)
		if err != nil {
			return err
		}
		list.Entries = []buckets.Entry{held}
	} else if len(list.Entries) == 0 {
		return catalog.Refuse(trees.EntryNotFound, "there is no file %.1024q in this bucket", name)
	}
	at, e := pinning.AsCommit(list.Of), list.Entries[0].InTree()
	head := c.Request.Method == http.MethodHead
	switch {
	case version != "":
	case c.probesSize():
		if err := c.process().CheckRedirect(at, e); err != nil {
			return err
		}
		query.Set(versionParameter, e.SHA256.String())
		c.w.Header().Set("Location", "?"+query.Encode()) // relative, so that it holds behind any proxy
		c.w.WriteHeader(http.StatusTemporaryRedirect)
		return nil
	case head:
		err = c.process().NoteHead(at, e)
	default:
		err = c.process().CheckGet(at, e)
	}
	var send reporead.Content
	if err == nil && !head && e.Size > 0 {
		send, err = c.reader().Open(e)
	}
	if err != nil {
		return err
	}
	out := &api.Download{W: c.w, R: c.Request, Header: c.fileHeaderFor(e, "/xet-read-token"), Status: http.StatusOK}
	if mode := list.Entries[0].File.Mode; mode != 0 {
		out.Header.Set("X-File-Mode", strconv.FormatUint(uint64(mode), 10))
	}
	return c.sendRange(out, name, e.Size, send)
}

// heldFile finds a version that a path no longer has, for as long as the bucket keeps it readable.
func (c *call) heldFile(path, version string) (e buckets.Entry, _ error) {
	sum, err := hex.DecodeString(version)
	if err != nil || len(sum) != sha256.Size {
		return e, api.Invalid("the %s of a file is its SHA-256", versionParameter)
	}
	e = buckets.Entry{Path: path, File: buckets.File{SHA256: catalog.SHA256(sum)}}
	if e.File.SHA256 == buckets.Empty {
		return e, nil
	}
	file, err := api.Stable(c.Lookup, files.GetFile{Repo: c.repo.ID, SHA256: e.File.SHA256})
	if catalog.CodeOf(err) == catalog.NotFound {
		return e, api.Errorf(http.StatusPreconditionFailed, "%.1024q has changed since this read began: download it again", path)
	}
	e.File.Hash, e.File.Size = file.Hash, file.Size
	return e, err
}

package hub

import (
	"net/http"
	"strconv"
	"strings"

	"granary/internal/catalog"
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
	}
	return c.replyEntries(list)
}

func (c *call) bucketPaths(req struct{ Paths []string }) error {
	list, err := api.Fresh(c.Lookup, buckets.GetPaths{Repo: c.repo.ID, Paths: req.Paths})
	if err != nil {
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

// bucketFile answers the HEAD or the GET of a file's download URL.
func (c *call) bucketFile() error {
	name := c.Request.PathValue("path")
	list, err := api.Fresh(c.Lookup, buckets.GetPaths{Repo: c.repo.ID, Paths: []string{name}})
	if err != nil {
		return err
	} else if len(list.Entries) == 0 {
		return catalog.Refuse(trees.EntryNotFound, "there is no file %.1024q in this bucket", name)
	}
	at, e := pinning.AsCommit(list.Of), list.Entries[0].InTree()
	out := &api.Download{W: c.w, R: c.Request, Header: c.fileHeaderFor(e, "/xet-read-token"), Status: http.StatusOK}
	if mode := list.Entries[0].File.Mode; mode != 0 {
		out.Header.Set("X-File-Mode", strconv.FormatUint(uint64(mode), 10))
	}
	var send reporead.Content
	if c.Request.Method == http.MethodHead {
		err = c.process().NoteHead(at, e)
	} else if err = c.process().CheckGet(at, e); err == nil && e.Size > 0 {
		send, err = c.reader().Open(e)
	}
	if err != nil {
		return err
	}
	return c.sendRange(out, name, e.Size, send)
}

package hub

import (
	"cmp"
	"fmt"
	"log/slog"
	"mime"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/gateway/api"
)

func (c *call) readToken() error {
	c.noteXetUser()
	if err := c.tellOfRemoved(); err != nil {
		return err
	}
	return c.Xet.ReadToken(c.w, c.Request, c.caller, c.repo, c.rev())
}

// etag names a file in the client's cache.
func etag(e trees.TreeEntry) string {
	if e.Kind == trees.Large {
		return e.SHA256.String()
	}
	return e.Oid.String()
}

// entry finds the commit and the path that the URL names, and puts the commit's id in the answer.
func (c *call) entry() (at revisions.Commit, e trees.TreeEntry, err error) {
	if at, err = c.revision(); err != nil {
		return at, e, err
	}
	if e, err = c.contents().Stat(at, c.Request.PathValue("path")); err == nil {
		c.w.Header().Set("X-Repo-Commit", c.idOf(at))
	}
	return at, e, err
}

func (c *call) resolve() error {
	at, e, err := c.entry()
	if err != nil {
		return err
	}
	name := c.Request.PathValue("path")
	if !e.IsFile() {
		return catalog.Refuse(trees.EntryNotFound, "there is no file %.1024q in this revision", name)
	}
	client, stock := api.Stock(c.Request)
	head, purged := c.Request.Method == http.MethodHead, false
	var send content
	if !head || c.repo.Purges > 0 {
		send, err = c.contents().open(e)
		// A refused HEAD would make a download return an older version. So the HEAD of a purged file
		// succeeds, and its GET is refused.
		purged = err != nil && api.Explain(err).Status == http.StatusGone && head && stock && client.MayBeDownloading()
		if err != nil && !purged {
			return err
		}
	}
	now, _, err := c.rehashed(e)
	if err != nil {
		return err
	}
	out := &api.Download{W: c.w, R: c.Request, Header: c.fileHeader(at, now[0]), Status: http.StatusOK}
	switch moving := c.rev() != c.idOf(at); {
	case purged:
		c.pinByLocation(out.Header, at)
	case stock && moving && head:
		c.pin(client, out.Header, at, e)
	case stock && moving:
		if err := c.checkSameVersion(client, at, e); err != nil {
			return err
		}
	}
	return c.sendRange(out, name, e.Size, send)
}

// sendRange sends as much of a file as the request's range and conditions ask for.
func (c *call) sendRange(out *api.Download, name string, size int64, send content) error {
	offset, length, tag := int64(0), size, out.Header.Get("ETag")
	spec, ranged := strings.CutPrefix(c.Request.Header.Get("Range"), "bytes=")
	if wanted := c.Request.Header.Values("If-Match"); wanted != nil && !namesTag(wanted, tag) {
		return api.Errorf(http.StatusPreconditionFailed, "the file's ETag is now %s", tag)
	}
	if namesTag(c.Request.Header.Values("If-None-Match"), tag, "W/"+tag) {
		out.Status, length = http.StatusNotModified, 0
	} else if ranged && size == 0 {
		out.Header.Set("Content-Range", "bytes */0")
	} else if same := c.Request.Header.Get("If-Range"); ranged && (same == "" || same == tag) {
		if from, to, ok := api.ParseRange(spec, size); ok && from >= size {
			c.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", size))
			return api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the file has %d bytes", size)
		} else if ok {
			out.Status, offset, length = http.StatusPartialContent, from, to-from
			out.Header.Set("Content-Range", api.ContentRange(from, to, size))
		}
	}
	out.Header.Set("Content-Length", strconv.FormatInt(length, 10))
	if c.Request.Method == http.MethodHead || length == 0 {
		out.Start()
		return nil
	}
	err := send(out, offset, length)
	if err != nil && c.Request.Context().Err() == nil {
		slog.Warn("download failed", "request", api.RequestID(c.w), "repo", c.repo.Name, "path", name, "err", err)
	}
	return out.Finish(err)
}

// namesTag reports whether an If-Match or If-None-Match header is "*" or lists one of the tags.
func namesTag(header []string, tags ...string) bool {
	return slices.ContainsFunc(strings.Split(strings.Join(header, ","), ","), func(listed string) bool {
		listed = strings.TrimSpace(listed)
		return listed == "*" || slices.Contains(tags, listed)
	})
}

// imageTypes are what a model card can show.
var imageTypes = map[string]string{
	".png": "image/png", ".jpg": "image/jpeg", ".jpeg": "image/jpeg", ".gif": "image/gif", ".webp": "image/webp", ".svg": "image/svg+xml",
}

// IsImage reports whether a file is served as an image.
func IsImage(name string) bool { return imageTypes[strings.ToLower(path.Ext(name))] != "" }

func (c *call) fileHeader(at revisions.Commit, e trees.TreeEntry) http.Header {
	h := http.Header{}
	h.Set("ETag", `"`+etag(e)+`"`)
	h.Set("Accept-Ranges", "bytes")
	h.Set("Cache-Control", "private, no-cache")
	// A browser must never run a user's file as a page of the hub.
	h.Set("Content-Type", cmp.Or(imageTypes[strings.ToLower(path.Ext(e.Name))], "application/octet-stream"))
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": path.Base(e.Name)}))
	if e.Kind == trees.Large {
		h.Set("X-Linked-Etag", h.Get("ETag"))
		h.Set("X-Linked-Size", strconv.FormatInt(e.Size, 10))
		h.Set("X-Xet-Hash", e.Xet.String())
		h.Set("Link", "<"+c.url(c.repo.APIPath())+"/xet-read-token/"+at.ID.String()+`>; rel="xet-auth"`)
	}
	c.allowViewing(h)
	return h
}

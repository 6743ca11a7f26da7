package hub

import (
	"cmp"
	"encoding/base64"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/catalog/repos/trees"
	"granary/internal/client/hubapi"
	"granary/internal/format/gitobj"
	"granary/internal/gateway/api"
	"granary/internal/gateway/pinning"
	"granary/internal/gateway/reporead"
)

// readToken gives the caller a token for downloading by Xet.
func (c *call) readToken() error {
	c.process().NoteXetUser()
	if err := c.tellOfRemoved(); err != nil {
		return err
	}
	return c.Xet.ReadToken(c.w, c.Request, c.caller, c.repo, c.rev())
}

// entry finds the commit and the path that the URL names, and puts the commit's id in the answer.
func (c *call) entry() (at revisions.Commit, e trees.TreeEntry, err error) {
	if at, err = c.revision(); err != nil {
		return at, e, err
	}
	if e, err = c.reader().Stat(at, c.Request.PathValue("path")); err == nil {
		c.w.Header().Set("X-Repo-Commit", c.idOf(at))
	} else if c.retries(err) {
		return c.entry()
	}
	return at, e, err
}

// retries reports whether a failure to read from a commit calls for starting again, which it does only once. The commit may have been
// released since it was looked up. The answer then depends on what the revision names now, if anything.
func (c *call) retries(err error) bool {
	if err == nil || c.reread || catalog.CodeOf(err) != trees.RevisionNotFound && api.Explain(err).Status != http.StatusGone {
		return false
	}
	c.reread = true
	c.w.Header().Del("X-Repo-Commit")
	return true
}

// resolve answers the HEAD or the GET of a file's download URL.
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
	if c.probesSize() && !gitobj.IsOid(c.rev()) {
		return c.redirectToCommit("resolve", at, e)
	}
	if !head && e.Kind == trees.Large && c.Request.Header.Get("Accept") == xetFileInfo {
		return api.Errorf(http.StatusNotAcceptable, "this hub does not give %s: ask for the file itself, or send a HEAD for its X-Xet-Hash", xetFileInfo)
	}
	if head && api.IsRust(c.Request) {
		// After a 304 the crate links its file into whichever commit its cache names by then. With a 200 it uses the right one.
		c.Request.Header.Del("If-None-Match")
	}
	var send reporead.Content
	if !head || c.repo.Purges > 0 {
		if send, err = c.reader().Open(e); c.retries(err) {
			return c.resolve()
		}
		// If its HEAD is refused, the stock client returns the older version that it has cached. So the HEAD of a
		// purged file succeeds, and the GET that follows is refused.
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
	switch {
	case purged:
		c.process().PinByLocation(out.Header, at)
	case head:
		err = c.process().PinFile(out.Header, at, e)
	default:
		err = c.process().CheckGet(at, e)
	}
	if err != nil {
		return err
	}
	if c.Request.Header.Get(hubapi.OmitHeader) != "" {
		c.omitted = e.SHA256.String()
	}
	return c.sendRange(out, name, e.Size, send)
}

// xetFileInfo is a description of a large file, for which OpenDAL asks at the file's own URL. The JavaScript client asks
// for it too, but accepts any other type as well.
const xetFileInfo = "application/vnd.xet-fileinfo+json"

// probesSize reports whether a caller other than the stock client is asking for a file's size, and may fetch it where that leads.
func (c *call) probesSize() bool {
	_, stock := api.Stock(c.Request)
	return !stock && c.Request.Method != http.MethodHead && c.Request.Header.Get("Range") == pinning.SizeProbe
}

// redirectToCommit sends the caller to the same file in the commit at. The JavaScript client keeps no cookies, but it
// asks for the bytes at the URL to which its question about the size was redirected, so all come from one commit.
func (c *call) redirectToCommit(view string, at revisions.Commit, e trees.TreeEntry) error {
	if err := c.process().CheckRedirect(at, e); err != nil {
		return err
	}
	to := c.repo.Path() + "/" + view + "/" + at.ID.String() + "/" + api.EscapePath(c.Request.PathValue("path"))
	if query := c.Request.URL.RawQuery; query != "" {
		to += "?" + query
	}
	http.Redirect(c.w, c.Request, to, http.StatusTemporaryRedirect)
	return nil
}

// fileHeader is the header of an answer that has, or describes, a file's bytes.
func (c *call) fileHeader(at revisions.Commit, e trees.TreeEntry) http.Header {
	return c.fileHeaderFor(e, "/xet-read-token/"+at.ID.String())
}

// fileHeaderFor is fileHeader, given the end of the path at which the client gets its Xet token.
func (c *call) fileHeaderFor(e trees.TreeEntry, tokenRoute string) http.Header {
	h := http.Header{}
	h.Set("ETag", `"`+reporead.ETag(e)+`"`)
	// aria2c checks the finished file against this, also if an earlier run left some of its parts.
	h.Set("Digest", "SHA-256="+base64.StdEncoding.EncodeToString(e.SHA256[:]))
	h.Set("Accept-Ranges", "bytes")
	h.Set("Cache-Control", "private, no-cache")
	// A browser must never run a user's file as a page of the hub.
	h.Set("Content-Type", cmp.Or(reporead.ImageType(e.Name), "application/octet-stream"))
	h.Set("Content-Security-Policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'")
	h.Set("X-Content-Type-Options", "nosniff")
	h.Set("Content-Disposition", attachment(path.Base(e.Name)))
	if e.Kind == trees.Large {
		h.Set("X-Linked-Etag", h.Get("ETag"))
		h.Set("X-Linked-Size", strconv.FormatInt(e.Size, 10))
		h.Set("X-Xet-Hash", e.Xet.String())
		h.Set("Link", "<"+c.url(c.repo.APIPath())+tokenRoute+`>; rel="xet-auth"`)
	}
	c.allowViewing(h)
	return h
}

// attachment is the Content-Disposition that saves a file under its name. Browsers decode percent signs in a plain
// filename, so a name that has one is also given in the encoded form, which they prefer.
func attachment(name string) string {
	header := mime.FormatMediaType("attachment", map[string]string{"filename": name})
	if strings.Contains(name, "%") && strings.HasPrefix(header, "attachment; filename=") {
		header += "; filename*=utf-8''" + strings.ReplaceAll(url.QueryEscape(name), "+", "%20")
	}
	return header
}

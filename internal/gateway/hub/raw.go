package hub

import (
	"bytes"
	"net/http"
	"time"

	"granary/internal/catalog/repos/trees"
	"granary/internal/format/gitobj"
)

// raw serves a file as git stores it: a regular file's bytes, or a large file's pointer.
func (c *call) raw() error {
	at, e, err := c.entry()
	if err != nil {
		return err
	}
	h := c.w.Header()
	h.Set("Cache-Control", "private, no-cache")
	if e.IsFile() && c.rev() != at.ID.String() {
		if c.Request.Method == http.MethodGet {
			return c.redirectToCommit("raw", at, e)
		} else if err := c.process().NoteHead(at, e); err != nil {
			return err
		}
	}
	if e.Kind != trees.Large {
		c.asText = true
		c.Request.SetPathValue("rev", at.ID.String())
		return c.resolve()
	}
	h.Set("ETag", `"`+e.Oid.String()+`"`)
	h.Set("Content-Type", plainText)
	http.ServeContent(c.w, c.Request, "", time.Time{}, bytes.NewReader(gitobj.Pointer(e.SHA256, e.Size)))
	return nil
}

const plainText = "text/plain; charset=utf-8"

// allowViewing lets a browser show a file instead of saving it, if the request asks for that.
func (c *call) allowViewing(h http.Header) {
	if c.asText {
		h.Set("Content-Type", plainText)
	}
	if c.asText || c.flag("noContentDisposition") {
		h.Del("Content-Disposition")
	}
}

package hub

import (
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"granary/internal/client/hubapi"
	"granary/internal/gateway/api"
	"granary/internal/gateway/reporead"
)

// sendRange sends as much of a file as the request's range and conditions ask for.
func (c *call) sendRange(out *api.Download, name string, size int64, send reporead.Content) error {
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
		// HTTP allows the whole file in answer to a malformed range, but the JavaScript client would take that for the
		// empty slice that it asked for. A caller that sends several ranges knows to look at the status.
		if from, to, ok := api.ParseRange(spec, size); ok && from >= size || !ok && !strings.Contains(spec, ",") {
			c.w.Header().Set("Content-Range", fmt.Sprintf("bytes */%d", size))
			return api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range %.64q is malformed, empty or past the end: the file has %d bytes", spec, size)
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
	if c.omitted != "" {
		out.Header.Del("Content-Length")
		out.Header.Set(hubapi.OmitHeader, hubapi.Omitted{Status: out.Status, SHA256: c.omitted, Offset: offset, Length: length}.String())
		out.Status = http.StatusNoContent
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

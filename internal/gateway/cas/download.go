package cas

import (
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/gateway/api"
	"granary/internal/origin"
)

// dataPath starts every signed URL.
const dataPath = Prefix + "data/"

func (s *Server) registerPull(mux *http.ServeMux, base string) {
	mux.Handle("GET "+base+"/v1/reconstructions/{hash}", s.needs(catalog.Read, s.reconstruction((*plan).firstVersion)))
	mux.Handle("GET "+base+"/v2/reconstructions/{hash}", s.needs(catalog.Read, s.reconstruction(func(p *plan) any { return p })))
	mux.Handle("GET "+dataPath+"{grant}", api.Handler(s.download))
}

// download serves a signed URL. It refuses with 403 whenever a new
// reconstruction would help, because no other status makes the client ask for one.
func (s *Server) download(w http.ResponseWriter, r *http.Request) error {
	pass, ok := s.urls.Open(r.PathValue("grant"))
	if !ok || time.Now().Unix() > pass.Expires {
		return api.Errorf(http.StatusForbidden, "the URL is wrong or has expired")
	}
	size := int64(pass.Ref.BodyLen)
	ranges, err := parseRanges(r.Header.Get("Range"), size)
	if err != nil {
		return err
	}
	for i, wanted := range ranges {
		if !pass.covers(wanted) {
			return api.Errorf(http.StatusForbidden, "the URL does not cover bytes %d-%d", wanted.From, wanted.To-1)
		}
		if i > 0 && wanted.From < ranges[i-1].To {
			return api.Errorf(http.StatusBadRequest, "ranges must be in order and must not overlap")
		}
	}

	out := &lazyResponse{w: w, status: http.StatusPartialContent, header: http.Header{"Content-Type": {"application/octet-stream"}}}
	if r.Header.Get("Range") == "" {
		out.status = http.StatusOK
	}
	send := func(wanted byteRange, open func() (io.Writer, error)) error {
		var to io.Writer
		return s.cache.Bytes(r.Context(), pass.Ref, int(wanted.From), int(wanted.To), func(b []byte) (err error) {
			if to == nil {
				to, err = open()
			}
			if err == nil {
				_, err = to.Write(b)
			}
			return err
		})
	}
	if len(ranges) == 1 {
		out.header.Set("Content-Length", strconv.FormatInt(ranges[0].To-ranges[0].From, 10))
		out.header.Set("Content-Range", ranges[0].header(size))
		return out.finish(send(ranges[0], func() (io.Writer, error) { return out, nil }))
	}
	parts := multipart.NewWriter(out)
	out.header.Set("Content-Type", "multipart/byteranges; boundary="+parts.Boundary())
	for _, wanted := range ranges {
		if err := send(wanted, func() (io.Writer, error) {
			return parts.CreatePart(textproto.MIMEHeader{"Content-Range": {wanted.header(size)}})
		}); err != nil {
			return out.finish(err)
		}
	}
	return out.finish(parts.Close())
}

// stallLimit is how long a client may take over one page, which is about 10 KB/s.
const stallLimit = time.Minute

// lazyResponse sends its header with the first checked bytes, so that until then a failure can have a status.
type lazyResponse struct {
	w       http.ResponseWriter
	status  int
	header  http.Header
	started bool
}

func (l *lazyResponse) Write(b []byte) (int, error) {
	if !l.started {
		l.started = true
		for name, values := range l.header {
			l.w.Header()[name] = values
		}
		l.w.WriteHeader(l.status)
	}
	if err := http.NewResponseController(l.w).SetWriteDeadline(time.Now().Add(stallLimit)); err != nil {
		return 0, err
	}
	return l.w.Write(b)
}

// finish turns a failure into a refusal or, if it is too late for one, a broken connection.
func (l *lazyResponse) finish(err error) error {
	switch {
	case err == nil:
		return nil
	case l.started:
		panic(http.ErrAbortHandler)
	case errors.Is(err, origin.ErrGone):
		return api.Errorf(http.StatusForbidden, "%v", err)
	default:
		return api.Errorf(http.StatusServiceUnavailable, "%v", err)
	}
}

func (r byteRange) header(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", r.From, r.To-1, size)
}

// parseRanges reads a Range header for size bytes, and cuts each range to fit. No header means everything.
func parseRanges(header string, size int64) (ranges []byteRange, _ error) {
	if header == "" {
		return []byteRange{{To: size}}, nil
	}
	malformed := api.Errorf(http.StatusBadRequest, "the Range header must be bytes=FIRST-LAST, with at most %d ranges", rangesPerPass)
	list, ok := strings.CutPrefix(header, "bytes=")
	if !ok || strings.Count(list, ",") >= rangesPerPass {
		return nil, malformed
	}
	for one := range strings.SplitSeq(list, ",") {
		firstText, lastText, ok := strings.Cut(strings.TrimSpace(one), "-")
		first, firstErr := strconv.ParseUint(firstText, 10, 64)
		last, lastErr := strconv.ParseUint(lastText, 10, 64)
		end := uint64(size)
		switch {
		case ok && firstText == "" && lastErr == nil:
			first = end - min(last, end)
		case !ok || firstErr != nil || lastText != "" && (lastErr != nil || last < first):
			return nil, malformed
		case lastText != "" && last < end:
			end = last + 1
		}
		if first >= end {
			return nil, api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range starts after the last of %d bytes", size)
		}
		ranges = append(ranges, byteRange{From: int64(first), To: int64(end)})
	}
	return ranges, nil
}

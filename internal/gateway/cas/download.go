package cas

import (
	"context"
	"errors"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"
	"strings"
	"time"

	"granary/internal/bundle"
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
	if !ok {
		return api.Errorf(http.StatusForbidden, "the URL is wrong")
	}
	if time.Now().Unix() > pass.Expires {
		return s.askAgain(r, pass.Of, errors.New("the URL has expired"))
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

	s.expect(pass, ranges[0].From)
	out := &api.Download{W: w, R: r, Status: http.StatusPartialContent, Header: http.Header{"Content-Type": {"application/octet-stream"}}}
	if r.Header.Get("Range") == "" {
		out.Status = http.StatusOK
	}
	if len(ranges) > 1 {
		err = s.sendParts(r.Context(), out, pass.Ref, ranges)
	} else {
		out.Header.Set("Content-Length", strconv.FormatInt(ranges[0].To-ranges[0].From, 10))
		out.Header.Set("Content-Range", ranges[0].header(size))
		err = s.cache.Send(r.Context(), pass.Ref, int(ranges[0].From), int(ranges[0].To), out.Send)
	}
	switch err = out.Finish(err); {
	case err == nil:
		return nil
	case errors.Is(err, origin.ErrGone):
		return s.askAgain(r, pass.Of, err)
	}
	return api.Errorf(http.StatusServiceUnavailable, "%v", err)
}

// askAgain sends the client for a new reconstruction, if that will have the same
// terms. The client takes the new ranges for the old ones by position and checks
// at most their length, and a file that is healed or pushed again can get other
// terms. A lost file waits too, as its reconstruction would be retried until then.
func (s *Server) askAgain(r *http.Request, was source, why error) error {
	l := api.Lookup{Request: r, Cluster: s.cluster}
	file, err := api.Stable(l, catalog.GetFile{Repo: was.Repo, SHA256: was.File})
	if err != nil {
		return err
	}
	if sourceOf(file) != was {
		return errStoredAnew
	}
	lost, err := api.Read(l, catalog.LostFiles{Repo: was.Repo, SHA256s: []catalog.SHA256{was.File}})
	if err != nil {
		return err
	}
	if lost[was.File] {
		return api.Errorf(http.StatusServiceUnavailable, "%v", origin.ErrUnreadable)
	}
	// One promise serves a crowd, and an old URL cannot be used to fill the log.
	if at, _ := s.promised.Get(was); time.Since(at) > catalog.PromiseLife/10 {
		at = time.Now()
		if made, err := api.Do(l, catalog.PromiseTerms{Repo: was.Repo, SHA256: was.File, Terms: was.Terms}); err != nil {
			return err
		} else if !made {
			return errStoredAnew
		}
		s.promised.Add(was, at)
	}
	return api.Errorf(http.StatusForbidden, "%v", why)
}

var errStoredAnew = api.Errorf(http.StatusServiceUnavailable, "the file has been stored anew since this download began: run it again")

// expect starts loading the ranges of p that lie after from. A client asks for
// them a few at a time, and would otherwise wait for the hosts at each.
func (s *Server) expect(p pass, from int64) {
	s.cache.Expect(p.Ref, func(yield func(off, end int) bool) {
		for _, r := range p.Ranges {
			if r.From > from && !yield(int(r.From), int(r.To)) {
				return
			}
		}
	})
}

func (s *Server) sendParts(ctx context.Context, out *api.Download, ref bundle.Ref, ranges []byteRange) error {
	parts := multipart.NewWriter(out)
	out.Header.Set("Content-Type", "multipart/byteranges; boundary="+parts.Boundary())
	for _, r := range ranges {
		var part io.Writer // opened late, because that starts the response
		if err := s.cache.Bytes(ctx, ref, int(r.From), int(r.To), func(b []byte) (err error) {
			if part == nil {
				part, err = parts.CreatePart(textproto.MIMEHeader{"Content-Range": {r.header(int64(ref.BodyLen))}})
			}
			if err == nil {
				_, err = part.Write(b)
			}
			return err
		}); err != nil {
			return err
		}
	}
	return parts.Close()
}

func (r byteRange) header(size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", r.From, r.To-1, size)
}

// parseRanges reads a Range header for size bytes, and cuts each range to fit. No header means everything.
func parseRanges(header string, size int64) (ranges []byteRange, _ error) {
	if header == "" {
		return []byteRange{{To: size}}, nil
	}
	list, isBytes := strings.CutPrefix(header, "bytes=")
	for spec := range strings.SplitSeq(list, ",") {
		from, to, ok := api.ParseRange(spec, size)
		if !ok || !isBytes || len(ranges) == rangesPerPass {
			return nil, api.Errorf(http.StatusBadRequest, "the Range header must be bytes=FIRST-LAST, with at most %d ranges", rangesPerPass)
		}
		if from == size {
			return nil, api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range starts after the last of %d bytes", size)
		}
		ranges = append(ranges, byteRange{From: from, To: to})
	}
	return ranges, nil
}

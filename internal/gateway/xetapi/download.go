package xetapi

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"

	"granary/internal/bundleread"
	"granary/internal/catalog/files"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bulksend"
)

// download serves a signed URL, and never answers 403. On that status the stock client asks for a
// new reconstruction, and matches its ranges to the old ones by position. They may not match: the
// file may have been stored anew, or the repository's name, by which the client renews its token,
// may have passed to another. So a URL works for as long as its chunks may be read, and then the
// download fails.
func (s *Server) download(w http.ResponseWriter, r *http.Request) error {
	p, ok := s.openURL(r)
	if !ok {
		return api.Errorf(http.StatusUnauthorized, "the URL is wrong")
	}
	if err := s.stillAllowed(r, p); err != nil {
		return err
	}
	ranges, err := p.requested(r.Header.Get("Range"))
	if err != nil {
		return err
	}
	if r.Method == http.MethodHead { // this is how a caching proxy checks access
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	if p.redirected {
		return s.sendFromSuccessor(w, r, p, ranges, bundleread.ErrUnreadable)
	}
	s.expect(r.Context(), p, p.inBundle(ranges[0])[0].From)
	err = s.send(w, r, p, ranges)
	if goneOrUnreadable(err) {
		return s.sendFromSuccessor(w, r, p, ranges, err)
	}
	return err
}

// requested reads a Range header, and refuses bytes that the pass does not cover.
func (p urlPass) requested(header string) ([]byteRange, error) {
	_, size := p.places()
	ranges, err := parseRanges(header, size)
	for i, wanted := range ranges {
		if i > 0 && wanted.From < ranges[i-1].To {
			return nil, api.Invalid("ranges must be in order and must not overlap")
		}
	}
	return ranges, err
}

// send answers with ranges of what p serves. It returns an error only if it has written nothing.
func (s *Server) send(w http.ResponseWriter, r *http.Request, p urlPass, ranges []byteRange) error {
	readBody := s.cache.Send
	if p.Scattered {
		readBody = s.cache.SendFrames
	}
	read := func(wanted byteRange, send func([]byte, bulksend.Extent) error) error {
		for _, part := range p.inBundle(wanted) {
			if err := readBody(r.Context(), p.Ref, int(part.From), int(part.To), send); err != nil {
				return err
			}
		}
		return nil
	}
	_, size := p.places()
	out := &api.Download{W: w, R: r, Status: http.StatusPartialContent, Header: http.Header{"Content-Type": {"application/octet-stream"}}}
	if r.Header.Get("Range") == "" {
		out.Status = http.StatusOK
	}
	if len(ranges) > 1 {
		return out.Finish(sendParts(out, read, ranges, size))
	}
	out.Header.Set("Content-Length", strconv.FormatInt(ranges[0].To-ranges[0].From, 10))
	out.Header.Set("Content-Range", api.ContentRange(ranges[0].From, ranges[0].To, size))
	return out.Finish(read(ranges[0], out.Send))
}

var errStoredAnew = api.Errorf(http.StatusGone, "the file has been stored anew since this download began: run it again")

// sendFromSuccessor sends the same chunks from the generation that has replaced the
// pass's, or returns failure if none has. They may be compressed differently there,
// and so have another length than was asked for. The stock client decodes what it gets.
func (s *Server) sendFromSuccessor(w http.ResponseWriter, r *http.Request, p urlPass, ranges []byteRange, failure error) error {
	file, err := api.Stable(api.Lookup{Request: r, Cluster: s.cluster}, files.GetFile{Repo: p.Holder.Repo, SHA256: p.File})
	if err != nil {
		return err
	}
	i := slices.Index(file.Bundles, p.Ref.Hash)
	if i < 0 {
		return errStoredAnew
	}
	ref := file.Refs[i]
	if ref == p.Ref {
		return failure
	}
	next := p
	next.Ref = ref
	if ref.TableSum != p.Ref.TableSum {
		table, err := s.cache.Table(r.Context(), ref)
		if err != nil {
			return err
		}
		if next, ranges, err = p.moved(ranges, ref, table); err != nil {
			return err
		}
	}
	if s.redirected(w, r, p, ref) {
		return nil
	}
	return s.send(w, r, next, ranges)
}

// moved finds the pass's chunks, and the ranges', in another generation. Each range must be one of
// the pass's spans exactly, since the client would join a part of one to bytes of the old encoding.
func (p urlPass) moved(ranges []byteRange, ref bundle.Ref, table bundle.Table) (next urlPass, moved []byteRange, _ error) {
	var chunks []interval
	for _, s := range p.Spans {
		chunks = append(chunks, interval{s.Start, s.End})
	}
	next = p
	next.Ref, next.Spans = ref, spansOf(table, chunks)
	before, _ := p.places()
	after, _ := next.places()
	for _, r := range ranges {
		i := slices.Index(before, r)
		if i < 0 || table.Lacks(chunks[i].Start, chunks[i].End) {
			return p, nil, errStoredAnew
		}
		moved = append(moved, after[i])
	}
	return next, moved, nil
}

// expect starts loading the ranges of p that lie after from in the bundle. A client asks for
// them a few at a time, and would otherwise wait for the hosts at each.
func (s *Server) expect(ctx context.Context, p urlPass, from int64) {
	later := func(yield func(off, end int) bool) {
		for _, r := range p.Spans {
			if r.From > from && !yield(int(r.From), int(r.To)) {
				return
			}
		}
	}
	if p.Scattered {
		s.cache.ExpectFrames(ctx, p.Ref, later)
	} else {
		s.cache.Expect(p.Ref, later)
	}
}

// rangeReader passes on a range of what a URL serves.
type rangeReader func(wanted byteRange, send func([]byte, bulksend.Extent) error) error

func sendParts(out *api.Download, read rangeReader, ranges []byteRange, size int64) error {
	parts := multipart.NewWriter(out)
	out.Header.Set("Content-Type", "multipart/byteranges; boundary="+parts.Boundary())
	for _, r := range ranges {
		var part io.Writer // opened late, because that starts the response
		if err := read(r, func(b []byte, _ bulksend.Extent) (err error) {
			if part == nil {
				part, err = parts.CreatePart(textproto.MIMEHeader{"Content-Range": {api.ContentRange(r.From, r.To, size)}})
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

// parseRanges reads a Range header for size bytes, and cuts each range to fit. No header means everything.
func parseRanges(header string, size int64) (ranges []byteRange, _ error) {
	if header == "" {
		return []byteRange{{To: size}}, nil
	}
	list, isBytes := strings.CutPrefix(header, "bytes=")
	for spec := range strings.SplitSeq(list, ",") {
		from, to, ok := api.ParseRange(spec, size)
		if !ok || !isBytes || len(ranges) == rangesPerPass {
			return nil, api.Invalid("the Range header must be bytes=FIRST-LAST, with at most %d ranges", rangesPerPass)
		}
		if from == size {
			return nil, api.Errorf(http.StatusRequestedRangeNotSatisfiable, "the range starts after the last of %d bytes", size)
		}
		ranges = append(ranges, byteRange{From: from, To: to})
	}
	return ranges, nil
}

func goneOrUnreadable(err error) bool {
	return errors.Is(err, bundleread.ErrGone) || errors.Is(err, bundleread.ErrUnreadable)
}

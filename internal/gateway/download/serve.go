package download

import (
	"context"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/textproto"
	"strconv"

	"granary/internal/bundleread"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/cache"
)

// serve answers a request for a signed URL.
//
// It never answers 403. On that status the stock client asks for a new reconstruction, and matches its ranges to
// the old ones by position. They may not match, and the client would then write wrong bytes: the file may have been
// stored anew, or the repository's name, by which the client renews its token, may now belong to another
// repository. So a URL works for as long as the caller may read its chunks, and after that the download fails.
func (s *Server) serve(w http.ResponseWriter, r *http.Request) error {
	c, ok := s.openURL(r)
	if !ok {
		return api.Errorf(http.StatusUnauthorized, "the URL is wrong")
	}
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	confirmed, err := s.stillAllowed(ctx, c)
	if err != nil {
		return err
	}
	ranges, err := c.requested(r.Header.Get("Range"))
	if err != nil {
		return err
	}
	if r.Method == http.MethodHead { // this is how a caching proxy checks access
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	if c.redirected || s.wouldBreakOff(confirmed, c) {
		return s.sendFromSuccessor(w, r, c, ranges, bundleread.ErrUnreadable)
	}
	s.expect(r.Context(), c, ranges[0].From)
	err = s.send(w, r, c, ranges)
	if goneOrUnreadable(err) {
		return s.sendFromSuccessor(w, r, c, ranges, err)
	}
	return err
}

// requested returns the ranges of the URL that a Range header asks for.
func (c urlClaims) requested(header string) ([]byteRange, error) {
	_, size := c.places()
	ranges, err := parseRanges(header, size)
	for i, wanted := range ranges {
		if i > 0 && wanted.From < ranges[i-1].To {
			return nil, api.Invalid("ranges must be in order and must not overlap")
		}
	}
	return ranges, err
}

// send answers with ranges of the URL. It returns an error only if it has written nothing.
func (s *Server) send(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange) error {
	read := s.cache.Send
	if c.Scattered {
		read = s.cache.SendFrames
	}
	return sendBody(w, r, c, ranges, expanding(read, func() (bundle.Table, error) { return s.cache.Table(r.Context(), c.Ref) }))
}

func sendBody(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange, readBody cache.BodyReader) error {
	read := func(wanted byteRange, send func([]byte, bulksend.Extent) error) error {
		for _, part := range c.inBundle(wanted) {
			if err := readBody(r.Context(), c.Ref, int(part.From), int(part.To), send); err != nil {
				return err
			}
		}
		return nil
	}
	_, size := c.places()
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

// expect starts loading the URL's spans that start after its offset from. A client asks for them a few at a
// time, and would otherwise wait for the hosts each time.
func (s *Server) expect(ctx context.Context, c urlClaims, from int64) {
	places, _ := c.places()
	later := func(yield func(off, end int) bool) {
		for i, span := range c.Spans {
			if places[i].From <= from {
				continue
			}
			if off, end, err := s.stored(ctx, c.Ref, span); err != nil || !yield(off, end) { // the read that follows will report the error
				return
			}
		}
	}
	if c.Scattered {
		s.cache.ExpectFrames(ctx, c.Ref, later)
	} else {
		s.cache.Expect(c.Ref, later)
	}
}

// A rangeReader calls send with the bytes of one range of a URL.
type rangeReader func(wanted byteRange, send func([]byte, bulksend.Extent) error) error

// sendParts answers a request for several ranges with a multipart body.
func sendParts(out *api.Download, read rangeReader, ranges []byteRange, size int64) error {
	parts := multipart.NewWriter(out)
	out.Header.Set("Content-Type", "multipart/byteranges; boundary="+parts.Boundary())
	for _, r := range ranges {
		var part io.Writer // created only once there are bytes to send, because that commits the response to success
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

func goneOrUnreadable(err error) bool {
	return errors.Is(err, bundleread.ErrGone) || errors.Is(err, bundleread.ErrUnreadable)
}

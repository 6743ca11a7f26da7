package download

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
)

var errStoredAnew = api.Errorf(http.StatusGone, "the file has been stored anew since this download began: run it again")

// wouldBreakOff reports whether the URL's generation is gone, and this gateway has cached only some of the bytes. An answer
// would then start well and break off, and so would each of the client's retries.
func (s *Server) wouldBreakOff(ctx context.Context, c urlClaims) bool {
	if !slices.ContainsFunc(c.Spans, func(r chunkRange) bool {
		off, end, err := s.stored(ctx, c.Ref, r)
		return err != nil || !s.cache.Has(c.Ref, off, end)
	}) {
		return false
	}
	return s.isGone(ctx, c.Ref)
}

// isGone reports whether cleanup has deleted a generation. Without an answer from the catalog it reports false.
func (s *Server) isGone(ctx context.Context, ref bundle.Ref) bool {
	gone, _ := remote.Stable(ctx, s.cluster, storage.FilterGone{Gens: []uint64{ref.Gen}})
	return len(gone) > 0
}

// sendFromSuccessor is for a URL whose generation cannot be read. It sends the same chunks from the generation that
// has replaced it, or returns failure if none has. The chunks may be compressed differently there, and so have
// another length than the client asked for. That works because the stock client decodes whatever it gets.
func (s *Server) sendFromSuccessor(w http.ResponseWriter, r *http.Request, c urlClaims, ranges []byteRange, failure error) error {
	file, err := api.Stable(api.Lookup{Request: r, Cluster: s.cluster}, files.GetFile{Repo: c.Caller.Repo, SHA256: c.File})
	if err != nil {
		return err
	}
	i := slices.Index(file.Bundles, c.Ref.Hash)
	if i < 0 {
		return s.sendFromOtherBundles(w, r, c, ranges, file)
	}
	ref := file.Refs[i]
	if ref == c.Ref {
		return failure
	}
	next := c
	next.Ref = ref
	if ref.TableSum != c.Ref.TableSum {
		table, err := s.cache.Table(r.Context(), ref)
		if err != nil {
			return err
		}
		if next, ranges, err = c.moved(ranges, ref, table); err != nil {
			return err
		}
	}
	if s.redirected(w, r, c, ref) {
		return nil
	}
	return s.send(w, r, next, ranges)
}

// moved translates the claims and the requested ranges to another generation of the bundle, whose chunks lie at
// other offsets. Each range must be exactly one of the spans. If it were only part of one, the client would join it
// to bytes of the old encoding.
func (c urlClaims) moved(ranges []byteRange, ref bundle.Ref, table bundle.Table) (next urlClaims, moved []byteRange, _ error) {
	var chunks []interval
	for _, s := range c.Spans {
		chunks = append(chunks, interval{s.Start, s.End})
	}
	next = c
	next.Ref, next.Spans = ref, spansOf(table, chunks)
	before, _ := c.places()
	after, _ := next.places()
	for _, r := range ranges {
		i := slices.Index(before, r)
		if i < 0 || table.Lacks(chunks[i].Start, chunks[i].End) {
			return c, nil, errStoredAnew
		}
		moved = append(moved, after[i])
	}
	return next, moved, nil
}

// redirected redirects the client to the path that names the bytes of generation sent, and reports true. It does
// nothing if the request is for that path already.
func (s *Server) redirected(w http.ResponseWriter, r *http.Request, c urlClaims, sent bundle.Ref) bool {
	_, encoding, other := strings.Cut(r.PathValue("bundle"), "-") // openURL has checked the first part
	named := !other && sent.TableSum == c.Ref.TableSum || other && sent.TableSum != c.Ref.TableSum && slices.Contains(s.namesOf(c, sent), encoding)
	if named {
		return false
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, dataPath+s.contentName(c, sent)+"?"+r.URL.RawQuery, http.StatusTemporaryRedirect)
	return true
}

package download

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
	"granary/internal/format/bundle"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
)

// dataPath starts every signed URL. It is followed by the name of the URL's content. The signed claims are in the
// query.
const dataPath = "/api/xet/data/"

// content is what a URL's path stands for: some chunks of a bundle, end to end. The path is the same whoever asks,
// and whoever may read some of it may read all of it. So a caching proxy can ignore the query, and fetch any range.
//
// The name in the path is a keyed hash of the content. Otherwise someone who knows only a bundle's hash could work
// out the path, and read the bytes from such a proxy.
type content struct {
	_        struct{} `cbor:",toarray"`
	Hash     xet.Hash
	TableSum [16]byte // tells apart two generations that compress the same chunks differently
	Spans    []chunkRange
}

// namesOf returns the name of the claims' chunks as one generation encodes them. It returns two names while the
// cluster's key is being rotated, and the first is the one to give out.
func (s *Server) namesOf(c urlClaims, in bundle.Ref) []string {
	return s.paths.Names(content{Hash: in.Hash, TableSum: in.TableSum, Spans: c.Spans})
}

// contentName returns the last segment of the path under which the claims' chunks are sent from a generation. If
// that generation is encoded differently from the one in the claims, a second name is appended, so that a proxy
// never caches two encodings under one path.
func (s *Server) contentName(c urlClaims, sent bundle.Ref) string {
	name := s.namesOf(c, c.Ref)[0]
	if sent.TableSum != c.Ref.TableSum {
		name += "-" + s.namesOf(c, sent)[0]
	}
	return name
}

// urlClaims is what a signed URL carries. It says that one caller may read some chunks of a file, and where those
// chunks lay in the bundle's generation when the URL was made. Gateways of other releases decode it, so its fields
// and their order must not change.
type urlClaims struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Caller  api.Admission
	File    catalog.SHA256
	Ref     bundle.Ref
	Spans   []chunkRange
	// Scattered makes the cache read the chunks as frames. See cache.Scattered.
	Scattered bool

	redirected bool // the URL's path names the encoding of a later generation; this field is not signed or sent
}

// chunkRange is chunks [Start, End) of a bundle, which are bytes [From, To) of one generation's body, but see expandedFrom.
type chunkRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int
	From, To   int64
}

const (
	// urlLifetime limits how long a leaked URL is of use. A download that takes longer fails.
	urlLifetime = 7 * 24 * time.Hour
	// rangesPerURL is the most spans in one URL, which keeps it under 3 KiB.
	rangesPerURL = 100
)

// signedURL returns the URL for the claims, without the hub's address.
func (s *Server) signedURL(c urlClaims) string {
	return dataPath + s.contentName(c, c.Ref) + "?pass=" + s.urls.Sign(c)
}

// openURL is the reverse of signedURL. It reports false unless the claims are authentic and the path is theirs.
func (s *Server) openURL(r *http.Request) (urlClaims, bool) {
	c, ok := s.urls.Open(r.URL.Query().Get("pass"))
	asked, _, redirected := strings.Cut(r.PathValue("bundle"), "-")
	c.redirected = redirected
	return c, ok && slices.Contains(s.namesOf(c, c.Ref), asked)
}

// stillAllowed refuses a URL that has expired, or whose token, access or file is gone. It costs one confirmation
// from the leader, which concurrent requests share. The answers to its queries are cached until some right is
// withdrawn. It returns a context that has the confirmation.
func (s *Server) stillAllowed(ctx context.Context, c urlClaims) (context.Context, error) {
	if clock.Now().Unix() > c.Expires {
		return nil, api.Errorf(http.StatusGone, "the URL has expired: run the download again")
	}
	ctx, err := s.cluster.Confirm(ctx)
	if err != nil {
		return nil, err
	}
	if c.Caller.User == 0 && !s.anonymousRead {
		return nil, ErrNoAnonymous
	}
	if err := c.Caller.Holds(ctx, s.cluster); err != nil {
		return nil, err
	}
	_, err = remote.Granted(ctx, s.cluster, files.GetFile{Repo: c.Caller.Repo, SHA256: c.File})
	return ctx, err
}

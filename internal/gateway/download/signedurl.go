package download

import (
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

// dataPath starts every signed URL. The name of its content follows, and the pass is in the query.
const dataPath = "/api/xet/data/"

// content is what a URL's path stands for: some chunks of a bundle, end to end. It is the same
// whoever asks, and a pass opens all of it, so a caching proxy may ignore the query and fetch any
// range. Its name is keyed, because such a proxy must not open it to someone who knows only a hash.
type content struct {
	_        struct{} `cbor:",toarray"`
	Hash     xet.Hash
	TableSum [16]byte // it differs between two encodings of the same chunks
	Spans    []chunkRange
}

// namesOf names p's chunks as a generation encodes them. It gives one name, or two while the
// cluster's key is being rotated.
func (s *Server) namesOf(c urlClaims, in bundle.Ref) []string {
	return s.paths.Names(content{Hash: in.Hash, TableSum: in.TableSum, Spans: c.Spans})
}

// contentName names p's chunks as a generation sends them. It has a second part if that is encoded
// differently from p's own.
func (s *Server) contentName(c urlClaims, sent bundle.Ref) string {
	name := s.namesOf(c, c.Ref)[0]
	if sent.TableSum != c.Ref.TableSum {
		name += "-" + s.namesOf(c, sent)[0]
	}
	return name
}

// urlPass is what a signed URL carries: one caller's permission to read some chunks of a file, and
// where they lay in the bundle's generation when the URL was made.
type urlClaims struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Caller  api.Pass
	File    catalog.SHA256
	Ref     bundle.Ref
	Spans   []chunkRange
	// Scattered is what cache.Scattered says of all that the file uses of the bundle.
	Scattered bool

	redirected bool // its URL names the encoding of a later generation
}

// chunkRange is chunks [Start, End) of a bundle, which are bytes [From, To) of one generation's body.
type chunkRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int
	From, To   int64
}

const (
	// passLifetime limits how long a leaked URL is of use. A download that outlasts it fails.
	urlLifetime = 7 * 24 * time.Hour
	// rangesPerPass keeps a URL under 3 KiB.
	rangesPerURL = 100
)

// signedURL is the URL of a pass, without the hub's address.
func (s *Server) signedURL(c urlClaims) string {
	return dataPath + s.contentName(c, c.Ref) + "?pass=" + s.urls.Sign(c)
}

// openURL is the reverse of signedURL. It also takes a URL of the first release.
func (s *Server) openURL(r *http.Request) (urlClaims, bool) {
	c, ok := s.urls.Open(r.URL.Query().Get("pass"))
	asked, _, redirected := strings.Cut(r.PathValue("bundle"), "-")
	c.redirected = redirected
	return c, ok && slices.Contains(s.namesOf(c, c.Ref), asked)
}

// stillAllowed refuses a pass whose token, access or file is gone. It needs one confirmation,
// which requests share, and queries the leader only after some right has been withdrawn.
func (s *Server) stillAllowed(r *http.Request, c urlClaims) error {
	if clock.Now().Unix() > c.Expires {
		return api.Errorf(http.StatusGone, "the URL has expired: run the download again")
	}
	ctx, cancel := api.Hold(r)
	defer cancel()
	ctx, err := s.cluster.Confirm(ctx)
	if err != nil {
		return err
	}
	if c.Caller.User == 0 && !s.anonymousRead {
		return ErrNoAnonymous
	}
	if err := c.Caller.Holds(ctx, s.cluster); err != nil {
		return err
	}
	_, err = remote.Granted(ctx, s.cluster, files.GetFile{Repo: c.Caller.Repo, SHA256: c.File})
	return err
}

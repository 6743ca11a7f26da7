package xetapi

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
const dataPath = Prefix + "data/"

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
func (s *Server) namesOf(p urlPass, in bundle.Ref) []string {
	return s.paths.Names(content{Hash: in.Hash, TableSum: in.TableSum, Spans: p.Spans})
}

// contentName names p's chunks as a generation sends them. It has a second part if that is encoded
// differently from p's own.
func (s *Server) contentName(p urlPass, sent bundle.Ref) string {
	name := s.namesOf(p, p.Ref)[0]
	if sent.TableSum != p.Ref.TableSum {
		name += "-" + s.namesOf(p, sent)[0]
	}
	return name
}

// urlPass is what a signed URL carries: one caller's permission to read some chunks of a file, and
// where they lay in the bundle's generation when the URL was made.
type urlPass struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Holder  api.Pass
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

// byteRange is bytes [From, To) of a file, a bundle's body or what a URL serves.
type byteRange struct {
	_        struct{} `cbor:",toarray"`
	From, To int64
}

const (
	// passLifetime limits how long a leaked URL is of use. A download that outlasts it fails.
	passLifetime = 7 * 24 * time.Hour
	// rangesPerPass keeps a URL under 3 KiB.
	rangesPerPass = 100
)

// signedURL is the URL of a pass, without the hub's address.
func (s *Server) signedURL(p urlPass) string {
	return dataPath + s.contentName(p, p.Ref) + "?pass=" + s.urls.Sign(p)
}

// openURL is the reverse of signedURL. It also takes a URL of the first release.
func (s *Server) openURL(r *http.Request) (urlPass, bool) {
	p, ok := s.urls.Open(r.URL.Query().Get("pass"))
	asked, _, redirected := strings.Cut(r.PathValue("bundle"), "-")
	p.redirected = redirected
	return p, ok && slices.Contains(s.namesOf(p, p.Ref), asked)
}

// redirected sends the client to the path that names sent's bytes, unless it has asked for that. A
// path of the first release is left alone: reconstructions seldom share one, and a gateway
// of that release would not know the new one.
func (s *Server) redirected(w http.ResponseWriter, r *http.Request, p urlPass, sent bundle.Ref) bool {
	_, encoding, other := strings.Cut(r.PathValue("bundle"), "-") // openURL has checked the first part
	named := !other && sent.TableSum == p.Ref.TableSum || other && sent.TableSum != p.Ref.TableSum && slices.Contains(s.namesOf(p, sent), encoding)
	if named {
		return false
	}
	w.Header().Set("Cache-Control", "no-store")
	http.Redirect(w, r, dataPath+s.contentName(p, sent)+"?"+r.URL.RawQuery, http.StatusTemporaryRedirect)
	return true
}

// stillAllowed refuses a pass whose token, access or file is gone. It needs one confirmation,
// which requests share, and queries the leader only after some right has been withdrawn.
func (s *Server) stillAllowed(r *http.Request, p urlPass) error {
	if clock.Now().Unix() > p.Expires {
		return api.Errorf(http.StatusGone, "the URL has expired: run the download again")
	}
	ctx, cancel := api.Hold(r)
	defer cancel()
	ctx, err := s.cluster.Confirm(ctx)
	if err != nil {
		return err
	}
	if p.Holder.User == 0 && !s.AnonymousRead {
		return errNoLongerOpen
	}
	if err := p.Holder.Holds(ctx, s.cluster); err != nil {
		return err
	}
	_, err = remote.Granted(ctx, s.cluster, files.GetFile{Repo: p.Holder.Repo, SHA256: p.File})
	return err
}

package xetapi

import (
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/files"
	"granary/internal/catalog/remote"
	"granary/internal/format/bundle"
	"granary/internal/gateway/api"
)

// dataPath starts every signed URL. The bundle's hash follows, and the pass is in the query.
const dataPath = Prefix + "data/"

// urlPass is what a signed URL carries: one caller's permission to read some chunks of a file, and
// where they lay in the bundle's generation when the URL was made.
type urlPass struct {
	_       struct{} `cbor:",toarray"`
	Expires int64    // Unix time
	Holder  api.Pass
	File    catalog.SHA256
	Ref     bundle.Ref
	Spans   []chunkRange

	released bool // it was made by the first release, and names neither a user nor chunks
}

// chunkRange is chunks [Start, End) of a bundle, which are bytes [From, To) of one generation's body.
type chunkRange struct {
	_          struct{} `cbor:",toarray"`
	Start, End int
	From, To   int64
}

// byteRange is bytes [From, To) of a bundle's body.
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

func (p urlPass) covers(r byteRange) bool {
	return slices.ContainsFunc(p.Spans, func(own chunkRange) bool { return own.From <= r.From && r.To <= own.To })
}

// signedURL is the URL of a pass, without the hub's address.
func (s *Server) signedURL(p urlPass) string {
	name := p.Ref.Hash.String()
	if s.cluster.Version() < catalog.V2 {
		name = s.releasedURLs.Sign(p.forReleasedGateway())
	}
	return dataPath + name + "?pass=" + s.urls.Sign(p)
}

// openURL is the reverse of signedURL. It also takes a URL of the first release.
func (s *Server) openURL(r *http.Request) (urlPass, bool) {
	name, query := r.PathValue("bundle"), r.URL.Query()
	old, isReleased := s.releasedURLs.Open(name)
	if !query.Has("pass") {
		return old.upgraded(), isReleased
	}
	p, ok := s.urls.Open(query.Get("pass"))
	return p, ok && (isReleased || name == p.Ref.Hash.String())
}

// stillAllowed refuses a pass whose token, access or file is gone. It needs one confirmation,
// which requests share, and queries the leader only after some right has been withdrawn.
func (s *Server) stillAllowed(r *http.Request, p urlPass) error {
	if time.Now().Unix() > p.Expires {
		return api.Errorf(http.StatusGone, "the URL has expired: run the download again")
	}
	ctx, cancel := api.Hold(r)
	defer cancel()
	ctx, err := s.cluster.Confirm(ctx)
	if err != nil {
		return err
	}
	if !p.released {
		if p.Holder.User == 0 && !s.AnonymousRead {
			return errNoLongerOpen
		}
		if err := p.Holder.Holds(ctx, s.cluster); err != nil {
			return err
		}
	}
	_, err = remote.Granted(ctx, s.cluster, files.GetFile{Repo: p.Holder.Repo, SHA256: p.File})
	return err
}

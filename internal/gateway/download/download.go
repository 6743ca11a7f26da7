// Package download serves stored files to Xet clients.
//
// A client first asks for a file's reconstruction, which lists the chunks that make up the file and gives
// signed URLs for them (reconstruction.go). It then fetches byte ranges of those URLs from any gateway
// (serve.go), and decodes the chunks itself. A URL needs no token, because it carries signed claims that say
// who asked for it and which chunks it covers (signedurl.go). The caller's access is checked again at each use.
package download

import (
	"net/http"

	"granary/internal/catalog/remote"
	"granary/internal/gateway/api"
	"granary/internal/gateway/cache"
	"granary/internal/gateway/fileread"
	"granary/internal/gateway/signed"
	"granary/internal/rpc"
)

// ErrNoAnonymous refuses a token or URL that was given to an anonymous caller, once the hub has stopped serving those.
var ErrNoAnonymous = api.Errorf(http.StatusUnauthorized, "this hub no longer serves callers without a token")

// Config is what a gateway gives its Server.
type Config struct {
	Cluster *remote.Client
	Secret  *rpc.Signing
	Cache   *cache.Cache
	Reader  *fileread.Reader
	// AnonymousRead admits the URLs of callers who had no Hub token.
	AnonymousRead bool
}

// Server serves one gateway's reconstructions and signed URLs.
type Server struct {
	cluster       *remote.Client
	cache         *cache.Cache
	reader        *fileread.Reader
	anonymousRead bool

	urls  signed.Codec[urlClaims]
	paths signed.Codec[content]
}

// New returns a Server.
func New(cfg Config) *Server {
	return &Server{
		cluster: cfg.Cluster, cache: cfg.Cache, reader: cfg.Reader, anonymousRead: cfg.AnonymousRead,
		urls:  signed.New[urlClaims](cfg.Secret, "bundle url with holder"),
		paths: signed.New[content](cfg.Secret, "bundle path"),
	}
}

// Register adds the signed URLs to a gateway's public routes. Reconstructions need a Xet token, so
// package xetapi has their routes.
func (s *Server) Register(mux api.Router) {
	mux.Handle("GET "+dataPath+"{bundle}", api.Handler(s.serve))
}

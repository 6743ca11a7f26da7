// Package xetapi serves the Xet API's routes: tokens, uploads of bundles and manifests, dedup queries and
// reconstructions. Packages ingest, dedup and download do the work behind them.
//
// Tokens are signed, so any gateway accepts them. Each names the Hub token that it came from, which is checked at
// every use, so revoking that takes effect at once.
//
// A token comes with the address to use it at, its casUrl. The last segment of that names the cluster, the user and a
// number called the epoch. The routes call that segment {era}, which has nothing to do with the catalog's eras. The
// stock client keeps one cache of known bundles for each casUrl, and never sends a bundle that is in it. So the epoch
// changes before cleanup takes bundles that the user has sent lately, when a user's manifest names one that is gone, and
// when the cache has grown large. See epochs.go in package storage.
//
// While staging is full, uploads of bundles have to wait, and so do their senders' requests for write tokens. A request that
// has waited for ten seconds gets a 200, followed by spaces until the real answer is ready. A refused token would break the
// client's process, and the client drops a connection that stays silent.
package xetapi

import (
	"net/http"
	"time"

	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/format/xet"
	"granary/internal/gateway/api"
	"granary/internal/gateway/dedup"
	"granary/internal/gateway/download"
	"granary/internal/gateway/ingest"
	"granary/internal/gateway/pushedblocks"
	"granary/internal/gateway/signed"
	"granary/internal/rpc"
	"granary/internal/upload"
)

// Prefix starts every path of the Xet API.
const Prefix = "/api/xet/"

const upgradeAdvice = "this-hf_xet-is-too-old--install-1.3.2-or-later"

// Config is what a gateway gives its Server.
type Config struct {
	Cluster   *remote.Client
	Secret    *rpc.Signing
	Uploads   *ingest.Store
	Dedup     *dedup.Finder
	Downloads *download.Server
	Notices   *pushedblocks.Notices
	// AnonymousRead admits the tokens of callers who had no Hub token.
	AnonymousRead bool
}

// Server is the Xet API of one gateway.
type Server struct {
	cluster       *remote.Client
	uploads       *ingest.Store
	finder        *dedup.Finder
	downloads     *download.Server
	notices       *pushedblocks.Notices
	anonymousRead bool

	clusterID []byte
	tokens    signed.Codec[grant]
	offers    *offers
	senders   senders
	crowds    api.Crowds

	keepAliveEvery time.Duration
}

// New returns a Server.
func New(cfg Config) *Server {
	return &Server{
		cluster: cfg.Cluster, uploads: cfg.Uploads, finder: cfg.Dedup, downloads: cfg.Downloads, notices: cfg.Notices, anonymousRead: cfg.AnonymousRead,
		clusterID: cfg.Secret.Seed[:4], tokens: signed.New[grant](cfg.Secret, "xet token"), offers: newOffers(),
		senders: senders{requests: map[*http.Request]upload.Flow{}}, keepAliveEvery: keepAliveEvery,
	}
}

// Register adds the API to a gateway's public routes. A casUrl is Prefix and one more segment.
func (s *Server) Register(mux api.Router) {
	const base = Prefix + "{era}"
	mux.Handle("POST "+base+"/v1/xorbs/{prefix}/{hash}", s.needs(accounts.Write, s.senders.during(s.putBundle)))
	mux.Handle("POST "+base+"/v1/patched/{hash}", s.inCrowds(s.needs(accounts.Write, s.senders.during(s.putPatched))))
	mux.Handle("POST "+base+"/v1/starts", s.needs(accounts.Write, s.putStart))
	mux.Handle("POST "+base+"/v1/shards", s.needs(accounts.Write, s.putManifestV1))
	mux.Handle("POST "+base+"/v2/shards", s.needs(accounts.Write, s.putManifestV2))
	mux.Handle("GET "+base+"/v1/chunks/{prefix}/{hash}", s.signedFor(accounts.Read, s.dedup))
	mux.Handle("GET "+base+"/v1/reconstructions/{hash}", s.needs(accounts.Read, s.reconstruction(download.URLPerRange)))
	mux.Handle("GET "+base+"/v2/reconstructions/{hash}", s.needs(accounts.Read, s.reconstruction(download.RangesPerURL)))
	s.downloads.Register(mux)
	mux.Handle("POST "+base+"/v1/telemetry", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusNoContent)
	}))
	// hf_xet 1.2 uses routes that have no version. It must not be served, because it writes a file's parts out of
	// order, and huggingface_hub 0.36 then takes an interrupted download of the right length for a complete one.
	// The only part of a failure that it shows its user is the last URL, so it is redirected to a URL that spells
	// out the advice.
	for _, route := range []string{"/reconstructions/", "/xorbs/"} {
		mux.Handle(base+route, http.RedirectHandler(Prefix+upgradeAdvice, http.StatusSeeOther))
	}
	// Other routes get a 404, on which clients fall back to the routes above.
	mux.Handle(Prefix, api.Handler(func(http.ResponseWriter, *http.Request) error {
		return api.Errorf(http.StatusNotFound, "Granary does not serve this part of the Xet API")
	}))
}

// reconstruction returns the handler that gives a file's reconstruction in one form.
func (s *Server) reconstruction(form download.Form) func(http.ResponseWriter, *http.Request, grant) error {
	return func(w http.ResponseWriter, r *http.Request, g grant) error {
		hash, err := pathHash(r)
		if err != nil {
			return err
		}
		return s.downloads.Reconstruct(w, r, g.Caller, hash, form)
	}
}

func pathHash(r *http.Request) (xet.Hash, error) {
	hash, err := xet.ParseHash(r.PathValue("hash"))
	if err != nil {
		return hash, api.Invalid("%v", err)
	}
	return hash, nil
}

// keepAliveEvery is far below the clients' limit of 300 s, and below the idle limits of load balancers.
const keepAliveEvery = 10 * time.Second

// keepAlive is api.KeepAlive for an answer in JSON.
func (s *Server) keepAlive(w http.ResponseWriter) (stop func() (started bool)) {
	w.Header().Set("X-Accel-Buffering", "no")
	return api.KeepAlive(w, s.keepAliveEvery, "application/json", func() string { return " " })
}

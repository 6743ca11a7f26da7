package node

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"time"

	"granary/internal/catalog/storage"
	"granary/internal/gateway"
	"granary/internal/gateway/mirror"
	"granary/internal/signin"
)

// MinGatewayMemory leaves room for two full bundles beside the cache.
const MinGatewayMemory = 768 << 20

// Gateway holds the flags of a gateway.
type Gateway struct {
	Common
	Member
	PublicListen  string        `default:":443" help:"Where clients call. Except on loopback it needs --tls-cert, or a prefix of http:// for plain HTTP."`
	TLSCert       string        `name:"tls-cert" placeholder:"FILE" help:"Certificate chain, in PEM, to serve clients over TLS. SIGHUP reads it again."`
	TLSKey        string        `name:"tls-key" placeholder:"FILE" help:"Its private key."`
	AnonymousRead bool          `help:"Let callers with no token read public repositories."`
	CacheSize     Size          `default:"32GiB" help:"The most that the cache may take, in memory and on disk together."`
	Memory        Size          `default:"8GiB" help:"Memory to stay within: up to half for the cache and pushed patches, a quarter for uploads, and at least 512MiB for the rest."`
	PlacementWait time.Duration `default:"${placement_wait}" help:"The longest that an upload waits for its bundles to reach the hosts. The wait never adds more than 2% to its time."`
	StopNotice    time.Duration `default:"10s" help:"On SIGTERM, how long /readyz fails before the gateway may stop, for a load balancer to notice."`
	StopWait      time.Duration `default:"5m" help:"How long requests under way may then go on."`

	TrustedProxy []netip.Prefix `placeholder:"CIDR" help:"Load balancers whose X-Forwarded-For says where a server running granary pull is."`

	OIDC signin.Config `embed:"" prefix:"oidc-"`

	Mirror          mirror.Config `embed:""`
	MirrorTokenFile string        `placeholder:"FILE" help:"With --upstream: has a token of the service account that is to own the mirrors."`
}

// mirrorMemory is the part of --memory that imports from the upstream take.
func (f *Gateway) mirrorMemory() int64 {
	if f.Mirror.Upstream == "" {
		return 0
	}
	return mirror.Memory
}

// Run serves until ctx ends.
func (f *Gateway) Run(ctx context.Context) error {
	if least := MinGatewayMemory + f.mirrorMemory(); int64(f.Memory) < least {
		return fmt.Errorf("--memory must be at least %dMiB", least>>20)
	}
	if err := f.Mirror.Check(); err != nil {
		return err
	} else if (f.Mirror.Upstream == "") != (f.MirrorTokenFile == "") {
		return errors.New("--upstream and --mirror-token-file go together")
	}
	f.Mirror.TokenFile = f.MirrorTokenFile
	_, _, heap := gateway.SplitMemory(int64(f.Memory)-f.mirrorMemory(), int64(f.CacheSize))
	heap += f.mirrorMemory()
	return f.run(ctx, "gateway", f.Key, Size(heap), func(keys *Keyring) (service, error) { return f.guarded("gateway", keys, f.build) })
}

func (f *Gateway) build(keys *Keyring) (service, error) {
	m, err := f.link(f.Common, storage.Gateway, keys)
	if err != nil {
		return service{}, err
	}
	addr, clientTLS, err := clientListener(f.PublicListen, f.TLSCert, f.TLSKey)
	if err != nil {
		return service{}, err
	}
	provider, err := NewProvider(f.OIDC)
	if err != nil {
		return service{}, err
	}
	g, err := gateway.New(gateway.Config{Self: m.self, Dir: f.Dir, Secret: &keys.Signing, Cluster: m.client,
		AnonymousRead: f.AnonymousRead, CacheSize: int64(f.CacheSize), Memory: int64(f.Memory) - f.mirrorMemory(), PlacementWait: f.PlacementWait,
		TrustedProxies: f.TrustedProxy, Provider: provider, Mirror: f.Mirror})
	if err != nil {
		return service{}, err
	}
	s := m.service(f.Common, g.Register, g.Run)
	s.ready = func(ctx context.Context) error {
		if self := m.client.Listed(); !self.TakesClients() {
			return fmt.Errorf("this gateway cannot reach %v, but another can", self.CutFrom)
		}
		return m.ready(ctx)
	}
	s.stopping = g.Stopping
	s.public = &public{listen: addr, handler: g, tls: clientTLS, notice: f.StopNotice, wait: f.StopWait}
	return s, nil
}

// NewProvider is signin.New for an issuer that nobody on the network can pose as.
func NewProvider(cfg signin.Config) (*signin.Provider, error) {
	issuer, err := url.Parse(cfg.Issuer)
	if cfg.Issuer != "" && (err != nil || issuer.Host == "" || issuer.Scheme != "https" && (issuer.Scheme != "http" || !isLoopback(issuer.Hostname()))) {
		return nil, errors.New("--oidc-issuer must be a URL that starts with https://, or with http:// on loopback")
	}
	return signin.New(cfg)
}

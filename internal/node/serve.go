package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"os/signal"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/sync/errgroup"

	"granary/internal/gateway/api"
	"granary/internal/gateway/bulksend"
	"granary/internal/gateway/memory"
	"granary/internal/linux"
	"granary/internal/tlsrecord"
)

// closeTime is how long calls from other nodes may go on once a node stops.
// Callers retry elsewhere, so it is short.
const closeTime = 2 * time.Second

// service is the routes and the background work of one role.
type service struct {
	routes   http.Handler                // for other nodes
	work     func(context.Context) error // in the background, until the node stops; may be nil
	ready    func(context.Context) error // nil if listening is enough
	stopping func()                      // called when the node is told to stop; may be nil
	public   *public                     // only on a gateway
}

// public is what a gateway serves to clients.
type public struct {
	listen  string
	handler http.Handler
	tls     *tls.Config
	// A stopping gateway fails its readiness check for notice, and then lets requests go on for wait.
	notice, wait time.Duration
	// Each request locks this for reading, so that stop can wait for them by locking it.
	underWay sync.RWMutex
}

// routes adds the health checks, which a load balancer makes on the clients' port.
func (p *public) routes(ops http.Handler, stopping *atomic.Bool) http.Handler {
	ops = api.Accept(memory.NewBudget(0), ops) // health checks need no memory, but a body that stalls must still be cut off
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if stopping.Load() {
			// The client then reconnects, to another gateway, before its connection is closed under it.
			w.Header().Set("Connection", "close")
		}
		if r.URL.Path == "/healthz" || r.URL.Path == "/readyz" {
			ops.ServeHTTP(w, r)
			return
		}
		if p.underWay.TryRLock() {
			defer p.underWay.RUnlock()
		}
		p.handler.ServeHTTP(w, r)
	})
}

// stop waits out the notice, and then for the requests that are under way. It accepts new clients all that time,
// because a refused connection makes the stock client use its old copy of a file.
func (p *public) stop(srv *http.Server) {
	time.Sleep(p.notice)
	deadline, finished := time.Now().Add(p.wait), make(chan struct{})
	go func() {
		p.underWay.Lock() // it is never unlocked, so requests that arrive later are served but not waited for
		close(finished)
	}()
	select {
	case <-finished:
	case <-time.After(p.wait):
	}
	shutDown(srv, time.Until(deadline))
}

// run builds a role on the locked folder, and serves it until ctx ends.
func (c Common) run(ctx context.Context, role, keyFile string, heap Size, build func(*Keyring) (service, error)) error {
	c.setUpProcess(heap)
	return c.runNode(ctx, role, keyFile, build)
}

func (c Common) setUpProcess(heap Size) {
	c.setUpLog()
	signal.Ignore(syscall.SIGHUP) // SIGHUP asks for a reload, which only a gateway with a certificate does
	debug.SetMemoryLimit(int64(heap))
}

func (c Common) runNode(ctx context.Context, role, keyFile string, build func(*Keyring) (service, error)) error {
	if err := cmp.Or(linux.Require(), CheckName(role, c.Name)); err != nil {
		return err
	}
	if !c.inObjectStorage() {
		release, err := keepDirLocked(ctx, c.Dir)
		if err != nil {
			return err
		}
		defer release()
	}
	keys, err := OpenKeyring(keyFile, c.Name)
	if err != nil {
		return err
	}
	s, err := build(keys)
	if err != nil {
		return err
	}
	return c.serve(ctx, s, keys)
}

// serve stops in the order that fails no client: it lets clients finish while
// everything else still works, then ends the background work, in which a leader
// hands over, and only then stops answering other nodes.
func (c Common) serve(ctx context.Context, s service, keys *Keyring) error {
	group, working := errgroup.WithContext(context.WithoutCancel(ctx))
	working, stopWork := context.WithCancel(working)
	defer stopWork()
	go keys.Follow(working)

	var nodeTLS func(net.Listener) net.Listener
	scheme, addr := splitListen(c.Listen)
	if scheme == "https" {
		nodeTLS = func(l net.Listener) net.Listener { return tlsrecord.Listener{Listener: l, Config: keys.Gate.TLS()} }
	}
	nodes, err := listen(addr, keys.guard(s.routes), nodeTLS)
	if err != nil {
		return err
	}
	defer nodes.Close()
	var stopping atomic.Bool
	ops := opsRoutes(s.ready, &stopping)
	var clients *http.Server
	if p := s.public; p != nil {
		var clientTLS func(net.Listener) net.Listener
		if p.tls != nil {
			clientTLS = func(l net.Listener) net.Listener { return tls.NewListener(l, p.tls) }
		}
		if clients, err = listen(p.listen, p.routes(ops, &stopping), clientTLS); err != nil {
			return err
		}
		defer clients.Close()
	}
	if c.OpsListen != "" {
		srv, err := listen(c.OpsListen, ops, nil)
		if err != nil {
			return err
		}
		defer srv.Close()
	}
	if s.work != nil {
		group.Go(func() error { return s.work(working) })
	}
	slog.Info("started", "listen", c.Listen, "tls", nodeTLS != nil)

	select {
	case <-working.Done():
	case <-ctx.Done():
		slog.Info("stopping")
		stopping.Store(true)
		if s.stopping != nil {
			s.stopping()
		}
		if clients != nil {
			s.public.stop(clients)
		}
	}
	stopWork()
	err = group.Wait()
	shutDown(nodes, closeTime)
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// listen serves HTTP/1.1 in the background. It sets no timeout on bodies, since uploads are made to wait on purpose.
// Each handler sets its own. addTLS may be nil.
func listen(addr string, handler http.Handler, addTLS func(net.Listener) net.Listener) (*http.Server, error) {
	l, err := net.Listen("tcp", addr)
	if err != nil {
		return nil, err
	}
	l = bulksend.Listener{Listener: l}
	if addTLS != nil {
		l = addTLS(l)
	}
	srv := &http.Server{Handler: handler, ConnContext: bulksend.ConnContext, ReadHeaderTimeout: 30 * time.Second, IdleTimeout: 5 * time.Minute,
		MaxHeaderBytes: 64 << 10, ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn)}
	go func() {
		if err := srv.Serve(l); !errors.Is(err, http.ErrServerClosed) {
			slog.Error("stopped listening", "address", addr, "err", err)
			os.Exit(1)
		}
	}()
	return srv, nil
}

func shutDown(srv *http.Server, limit time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	if srv.Shutdown(ctx) != nil {
		slog.Info("cutting off the requests that are left")
	}
}

// opsRoutes have no access check, so they get a listener of their own.
func opsRoutes(ready func(context.Context) error, stopping *atomic.Bool) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		if stopping.Load() {
			fmt.Fprintln(w, "stopping")
		} else {
			fmt.Fprintln(w, "ok")
		}
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), 3*time.Second)
		defer cancel()
		var err error
		if ready != nil && !stopping.Load() {
			err = ready(ctx)
		}
		if stopping.Load() { // It may have begun meanwhile, and its notice is running out.
			err = errors.New("stopping")
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ready")
	})
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

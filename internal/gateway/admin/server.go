package admin

import (
	"context"
	"errors"
	"net/http"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/control/consensus"
	"granary/internal/gateway/api"
	"granary/internal/gateway/rollout"
	"granary/internal/rpc"
)

// leaderWait is longer than an election takes. After it, the operator is told why there is no
// leader.
const leaderWait = 15 * time.Second

// Server serves every path under Prefix.
type Server struct {
	// Releases, if set, reports how far servers have come with their pulls. The status includes its answer.
	Releases func(context.Context, *remote.Client) ([]rollout.Release, error)
	Tags     func(context.Context, *remote.Client) ([]rollout.TagStatus, error)

	auth    *api.Auth
	cluster *remote.Client
	mux     api.Mux
}

// New returns the API.
func New(auth *api.Auth) *Server {
	s := &Server{auth: auth, cluster: auth.Cluster, mux: api.NewMux()}
	s.registerInspectGCAndFsck()
	s.registerNodes()
	s.registerAccounts()
	s.registerProvider()
	s.registerSafeguards()
	s.registerWebhooks()
	s.registerRetentionSpaceAndQuotas()
	StatusRoute.handle(s, observer, func(r *http.Request, _ api.Caller, _ struct{}) (Status, error) { return s.Status(r.Context()) })
	s.mux.Handle("/", api.Handler(func(http.ResponseWriter, *http.Request) error {
		return api.Errorf(http.StatusNotFound, "this gateway has no such operator route; it may be older than your granary command")
	}))
	return s
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

func (s *Server) lookup(r *http.Request) api.Lookup {
	return api.Lookup{Request: r, Cluster: s.cluster}
}

// admit identifies the caller, and refuses one whom the guard does not accept.
func (s *Server) admit(r *http.Request, may api.Guard) (*http.Request, api.Caller, error) {
	if err := s.AwaitLeader(r.Context(), leaderWait); err != nil {
		return r, api.Caller{}, err
	}
	r, caller, err := s.auth.Authenticate(r)
	if err == nil {
		err = may(caller)
	}
	return r, caller, err
}

// AwaitLeader returns once the catalog answers, or after the wait says why it does not.
func (s *Server) AwaitLeader(ctx context.Context, wait time.Duration) error {
	waiting, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	if _, err := s.cluster.Versions(waiting); err != nil {
		return s.explain(ctx, err)
	}
	return nil
}

// explain adds to an error why there is no leader, if that is the cause. No token can be checked
// then, so anyone may read the answer. It therefore gives nodes' names but not their addresses.
func (s *Server) explain(ctx context.Context, err error) error {
	if status := rpc.Status(err); status >= 400 && status < 500 && status != http.StatusUnauthorized && !errors.Is(err, remote.ErrUnavailable) {
		return api.Errorf(status, "%v", err)
	}
	if !errors.Is(err, remote.ErrUnavailable) {
		return err
	}
	why := "This gateway reaches no control node."
	for _, st := range consensus.ReadStatuses(ctx, s.cluster.RPC, s.cluster.Controls()) {
		if why = st.Waiting; why != "" {
			break
		}
		why = "This gateway gets no answer from the leader, " + st.Leader + "."
	}
	return api.Errorf(http.StatusServiceUnavailable, "the catalog is not available. %s", why)
}

package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/api"
)

// The operators' routes for adding, draining and removing nodes. Only hosts are added here, since stagers and gateways
// add themselves.
const (
	AddHostsRoute Route[[]Host, struct{}]  = "nodes/add-hosts"
	DrainRoute    Route[Drain, struct{}]   = "nodes/drain"
	RemoveRoute   Route[Removal, struct{}] = "nodes/remove"
)

// Host is a host to add, or a new address and domain for one that is known.
type Host struct {
	Name   string `json:"name"`
	URL    string `json:"url"`
	Domain string `json:"domain"` // if empty, a known host keeps the one that it has

	NoDomain bool `json:"no_domain,omitempty"` // makes the host a domain of its own
}

// Drain starts emptying a node, or with Cancel stops.
type Drain struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel"`
}

// Removal forgets a node. Force gives up whatever data the node still has.
type Removal struct {
	Name  string `json:"name"`
	Force bool   `json:"force"`
}

func (s *Server) registerNodes() {
	AddHostsRoute.handle(s, operator, s.addHosts)
	DrainRoute.handle(s, operator, s.drain)
	RemoveRoute.handle(s, operator, s.remove)
}

func (s *Server) addHosts(r *http.Request, _ api.Caller, hosts []Host) (none struct{}, _ error) {
	known, err := remote.Read(r.Context(), s.cluster, storage.ListNodes{})
	if err != nil {
		return none, err
	}
	// The first release stored domains as they were typed, and the leader makes them canonical in the background some
	// time after the upgrade. Until then a new host must join a domain under its stored spelling.
	domainOf, spelling := map[string]string{}, map[string]string{}
	for _, n := range slices.Backward(known) {
		domainOf[n.Name], spelling[storage.CanonicalDomain(n.Domain)] = n.Domain, n.Domain
	}
	var add storage.AddNodes
	for _, h := range hosts {
		domain := storage.CanonicalDomain(h.Domain)
		switch {
		case h.Domain != "" && (domain == "" || h.NoDomain):
			return none, api.Invalid("give either a domain's name that is not blank, or --no-domain")
		case h.Domain != "":
			domain = cmp.Or(spelling[domain], domain)
		case !h.NoDomain:
			domain = domainOf[h.Name]
		}
		add.Nodes = append(add.Nodes, storage.Node{Name: h.Name, Role: storage.Host, URL: h.URL, Domain: domain})
	}
	_, err = remote.Do(r.Context(), s.cluster, add)
	return none, err
}

// drain starts or cancels a drain. It refuses one that would leave too few nodes, since that could
// never finish and would stop uploads.
func (s *Server) drain(r *http.Request, _ api.Caller, in Drain) (none struct{}, _ error) {
	n, all, err := s.findNode(r, in.Name)
	if err != nil {
		return none, err
	}
	others := 0
	for _, o := range all {
		if o.Role == n.Role && o.Name != n.Name && !o.Draining && o.State != leaderapi.Lost {
			others++
		}
	}
	need := map[storage.Role]int{storage.Host: storage.Shards, storage.Stager: storage.Copies}[n.Role]
	switch {
	case n.Role == storage.Gateway:
		return none, api.Invalid("a gateway holds only a cache: stop it, and it lets its clients finish")
	case !in.Cancel && others < need:
		return none, api.Errorf(http.StatusConflict, "that would leave %d %ss, and a bundle needs %d: add one first", others, n.Role, need)
	}
	_, err = remote.Do(r.Context(), s.cluster, storage.DrainNode{Name: in.Name, Draining: !in.Cancel})
	return none, err
}

func (s *Server) remove(r *http.Request, _ api.Caller, in Removal) (none struct{}, _ error) {
	n, err := awaitRemovable(r.Context(), in, func() (leaderapi.NodeStatus, error) {
		n, _, err := s.findNode(r, in.Name)
		return n, err
	})
	switch {
	case err != nil:
		return none, err
	case in.Force:
	case n.State == leaderapi.WrongFolder:
		return none, api.Errorf(http.StatusConflict, "the folder of %s may hold another's data: put it back where it belongs, or empty it, first", n.Name)
	case n.Role == storage.Gateway && n.State != leaderapi.Down && n.State != leaderapi.Lost:
		return none, api.Errorf(http.StatusConflict, "%s is running: stop it first", n.Name)
	case n.Role != storage.Gateway && (!n.Draining || n.PiecesLeft != 0):
		return none, api.Errorf(http.StatusConflict, "%s may still hold data: run `granary drain %[1]s` first, which works on a dead node too", n.Name)
	}
	return remote.Do(r.Context(), s.cluster, storage.RemoveNode{Name: in.Name})
}

// latePieceWait is how long a removal waits for a draining node's pieces to move.
const latePieceWait = 10 * time.Second

// awaitRemovable returns the status by which to judge a removal. An upload that chose a node before its drain began may record a piece
// there after the node was found empty. That piece moves like any other, so the removal waits briefly while all that are left can move.
func awaitRemovable(ctx context.Context, in Removal, status func() (leaderapi.NodeStatus, error)) (leaderapi.NodeStatus, error) {
	for giveUpAt := time.Now().Add(latePieceWait); ; {
		n, err := status()
		if moving := n.Draining && n.PiecesLeft > 0 && n.PiecesStuck == 0; err != nil || in.Force || !moving || time.Now().After(giveUpAt) {
			return n, err
		}
		if err := clock.Sleep(ctx, 500*time.Millisecond); err != nil {
			return n, err
		}
	}
}

func (s *Server) findNode(r *http.Request, name string) (n leaderapi.NodeStatus, all []leaderapi.NodeStatus, _ error) {
	st, err := remote.Call(r.Context(), s.cluster, leaderapi.StatusMethod, struct{}{})
	if err != nil {
		return n, nil, err
	}
	i := slices.IndexFunc(st.Nodes, func(n leaderapi.NodeStatus) bool { return n.Name == name })
	if i < 0 {
		return n, nil, api.Errorf(http.StatusNotFound, "no host, stager or gateway is named %.100q", name)
	}
	return st.Nodes[i], st.Nodes, nil
}

package rpc

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// Party is a caller that a Gate has admitted.
type Party struct {
	Name string // proven, unless Role is Control
	Role Role
}

type partyKey struct{}

// From is the caller of the request that ctx belongs to. A call within the process counts as Control's.
func From(ctx context.Context) Party {
	if p, ok := ctx.Value(partyKey{}).(Party); ok {
		return p
	}
	return Party{Role: Control}
}

// Forbid is the refusal of something that the caller's role may not do.
func (p Party) Forbid(format string, args ...any) error {
	return Errorf(http.StatusForbidden, "the key of a %s may not %s", p.Role, fmt.Sprintf(format, args...))
}

// Gate authenticates a node's callers, and proves the node's name to them. It has one
// Identity, or during a rotation one from each Secret.
type Gate struct{ guards atomic.Pointer[[]*guard] }

// Set replaces the identities, also for connections that are open. They differ only in the Secret that issued them.
func (g *Gate) Set(ids ...Identity) {
	var guards []*guard
	for _, id := range ids {
		issuer, _ := id.Issuer() // it fails only for a damaged certificate, which callers refuse anyway
		guards = append(guards, &guard{id: id, tokenSum: id.tokenSum(), protocol: protocol(issuer),
			cert: tls.Certificate{Certificate: [][]byte{id.Cert}, PrivateKey: id.private()}})
	}
	g.guards.Store(&guards)
}

// protocol is what a caller offers in ALPN to ask for the certificate of one issuer. So a caller trusts only the
// Secret that it calls with, and a holder of an old Secret is never shown a credential of the new.
func protocol(issuer string) string { return "granary-" + issuer }

// TLS is the configuration with which the node accepts other nodes.
func (g *Gate) TLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		guards := *g.guards.Load()
		asked := slices.IndexFunc(guards, func(g *guard) bool { return slices.Contains(hello.SupportedProtos, g.protocol) })
		return &guards[max(asked, 0)].cert, nil
	}}
}

// Guard checks callers as Gate.Guard does, for a node that has only this identity.
func (id Identity) Guard(next http.Handler) http.Handler {
	var g Gate
	g.Set(id)
	return g.Guard(next)
}

// Guard admits a holder of this node's token to every route, and a holder of a proof to the routes of its role.
func (g *Gate) Guard(next http.Handler) http.Handler {
	open := map[Role]*http.ServeMux{}
	for _, role := range []Role{Stager, Gateway} {
		open[role] = routesFor(role, RoleOf((*g.guards.Load())[0].id.Name), next)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		guards := *g.guards.Load()
		id, role := &guards[0].id, guards[0].identify(r)
		for i := 1; role == "" && i < len(guards); i++ {
			role = guards[i].identify(r)
		}
		r = r.WithContext(context.WithValue(r.Context(), partyKey{}, Party{Caller(r), role}))
		switch {
		case role == Control:
			next.ServeHTTP(w, r)
		case open[role] != nil:
			open[role].ServeHTTP(w, r)
		default:
			w.Header().Set(keyHeader, keyName(id.Name, id.Serial))
			http.Error(w, "wrong credentials for "+id.Name, http.StatusUnauthorized)
		}
	})
}

// guard checks callers against one identity.
type guard struct {
	id       Identity
	cert     tls.Certificate
	protocol string
	tokenSum []byte
	accepted sync.Map // a caller's name to the hash of its proof, which is slow to check
}

// identify returns the role that the request proves, if any.
func (g *guard) identify(r *http.Request) Role {
	header := r.Header.Get("Authorization")
	if token, ok := strings.CutPrefix(header, tokenScheme); ok {
		if sum := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(sum[:], g.tokenSum) == 1 {
			return Control
		}
	}
	if proof, ok := strings.CutPrefix(header, proofScheme); ok {
		caller, sum := Caller(r), sha256.Sum256([]byte(proof))
		if known, _ := g.accepted.Load(caller); known != sum {
			if !g.id.accepts(proof, caller) {
				return ""
			}
			g.accepted.Store(caller, sum)
		}
		if role := RoleOf(caller); role != Control {
			return role
		}
	}
	return ""
}

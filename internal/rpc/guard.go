package rpc

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"
	"sync"
)

// Party is a caller that a Guard has admitted.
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

// Guard admits a holder of this node's token to every route, and a holder of a pass to the routes of its role.
func (id Identity) Guard(next http.Handler) http.Handler {
	g := &guard{id: id, tokenSum: id.tokenSum()}
	open := map[Role]*http.ServeMux{}
	for _, role := range []Role{Stager, Gateway} {
		open[role] = routesFor(role, RoleOf(id.Name), next)
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		role := g.identify(r)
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
	tokenSum []byte
	accepted sync.Map // a caller's name to the hash of its pass, which is slow to check
}

// identify returns the role that the request proves, if any.
func (g *guard) identify(r *http.Request) Role {
	header := r.Header.Get("Authorization")
	if token, ok := strings.CutPrefix(header, tokenScheme); ok {
		if sum := sha256.Sum256([]byte(token)); subtle.ConstantTimeCompare(sum[:], g.tokenSum) == 1 {
			return Control
		}
	}
	if pass, ok := strings.CutPrefix(header, passScheme); ok {
		caller, sum := Caller(r), sha256.Sum256([]byte(pass))
		if known, _ := g.accepted.Load(caller); known != sum {
			if !g.id.accepts(pass, caller) {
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

package control

import (
	"context"
	"net/http"
	"reflect"
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/storage"
	"granary/internal/clock"
	"granary/internal/control/leaderapi"
	"granary/internal/rpc"
)

// A gateway's key makes no change in a user's name by itself: the leader also wants the hash of that user's token.
// No query gives such hashes out, so a gateway knows only those of the clients that it has served.

// checkUser checks the user's token that comes with a gateway's command. It returns nil if the command may be proposed,
// and otherwise the reply to give instead.
func (n *Node) checkUser(ctx context.Context, e catalog.Entry) (reply *catalog.Reply, _ error) {
	from := rpc.From(ctx)
	if from.Role != rpc.Gateway || !forUser(from, e.Request) {
		return nil, nil
	}
	err := n.withBearer(ctx, e.Token, func(v *catalog.View, bearer accounts.Bearer) {
		var refusal error
		switch actor, named := actorOf(e.Decoded()); {
		case bearer.ID == 0 && e.Token != [32]byte{}:
			if first, ran := v.ReplyTo(e); ran { // the entry is being sent again, and may itself have revoked the token
				reply = &first
				return
			}
			refusal = accounts.ErrTokenEnded
		case bearer.ID == 0, bearer.Token.ReadOnly, named && actor != bearer.ID, slices.Contains(forOperators, e.Op) && !bearer.Operator:
			refusal = catalog.Refuse(catalog.Forbidden, "%v", from.Forbid("ask for %s without the token of a user who may", e.Op))
		default:
			return
		}
		reply = new(v.Reply(nil, refusal))
	})
	return reply, err
}

// forUser reports whether a gateway's command needs a token.
func forUser(from rpc.Party, r catalog.Request) bool {
	switch c := r.Decoded().(type) {
	case storage.AddNodes:
		return slices.ContainsFunc(c.Nodes, func(n storage.Node) bool { return n.Name != from.Name })
	case accounts.SignIn: // to sign in to an account that is linked already, the provider's proof is enough: see checkSignIn
		return c.LinkTo != 0
	}
	return slices.Contains(forUsers, r.Op) || slices.Contains(forOperators, r.Op)
}

// actorOf finds the user in whose name a command acts. By convention that is its field By, or else User.
func actorOf(command any) (_ catalog.UserID, named bool) {
	switch c := command.(type) {
	case repos.CreateScopedToken:
		return c.Token.By, true
	case accounts.SignIn:
		return c.LinkTo, true
	}
	if v := reflect.ValueOf(command); v.Kind() == reflect.Struct {
		for _, name := range []string{"By", "User"} {
			if f := v.FieldByName(name); f.IsValid() && f.Type() == reflect.TypeFor[catalog.UserID]() {
				return catalog.UserID(f.Uint()), true
			}
		}
	}
	return 0, false
}

// withBearer calls f with the token's user, or with the zero Bearer if the token is unknown. Before it calls a token
// unknown, it makes sure that this node's catalog is the latest, since the token may have just been made.
func (n *Node) withBearer(ctx context.Context, token accounts.TokenHash, f func(*catalog.View, accounts.Bearer)) error {
	var unknown error
	err := n.viewAsLeader(func(v *catalog.View) error {
		var bearer accounts.Bearer
		if bearer, unknown = (accounts.Identify{Hash: token}).Run(v); unknown == nil {
			f(v, bearer)
		}
		return nil
	})
	if err == nil && unknown != nil {
		if err = n.Raft.Confirm(ctx); err == nil {
			err = n.viewAsLeader(func(v *catalog.View) error {
				bearer, _ := accounts.Identify{Hash: token}.Run(v)
				f(v, bearer)
				return nil
			})
		}
	}
	return elsewhere(err)
}

// checkOperators refuses a gateway that starts a cleanup or a check without an operator's token.
func (n *Node) checkOperators(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		from, allowed, err := rpc.From(r.Context()), true, error(nil)
		if from.Role != rpc.Control && (r.URL.Path == string(leaderapi.GCMethod) || r.URL.Path == string(leaderapi.FsckMethod)) {
			err = n.withBearer(r.Context(), rpc.UserToken(r), func(_ *catalog.View, bearer accounts.Bearer) {
				allowed = bearer.Operator && !bearer.Token.ExpiredAt(clock.Now())
			})
		}
		switch {
		case err != nil:
			rpc.WriteError(w, err)
		case !allowed:
			rpc.WriteError(w, from.Forbid("call %s without an operator's token", r.URL.Path))
		default:
			next.ServeHTTP(w, r)
		}
	})
}

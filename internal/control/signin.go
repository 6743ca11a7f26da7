package control

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/clock"
)

// Provider is the OpenID Connect provider that the control node trusts.
type Provider struct {
	// Check verifies a sign-in's proof, and fills the command in from it. It is nil if there is no provider.
	Check func(context.Context, accounts.SignIn) (accounts.SignIn, error)
	// RoleLife is how long after a person's last sign-in the roles from their groups last.
	RoleLife time.Duration
}

// DefaultRoleLife is the default of --oidc-token-life. Roles from earlier sign-ins end even if no provider is configured now.
const DefaultRoleLife = 90 * 24 * time.Hour

// checkSignIn replaces what a gateway says about a person by what the provider says. It leaves other commands alone.
// The catalog refuses a sign-in that was not checked here.
func (n *Node) checkSignIn(ctx context.Context, r catalog.Request) (catalog.Request, error) {
	if r.Op != "SignIn" {
		return r, nil
	}
	if n.provider.Check == nil {
		return r, catalog.Refuse(catalog.Forbidden, "Nobody can sign in with a provider until an operator gives the control nodes "+
			"--oidc-issuer and --oidc-client-id. Tokens still work.")
	}
	asked, _ := r.Decoded().(accounts.SignIn)
	checked, err := n.provider.Check(ctx, asked)
	switch {
	case err == nil:
		return catalog.NewRequest(checked), nil
	case catalog.CodeOf(err) != "" || ctx.Err() != nil:
		return r, err
	}
	slog.Warn("a sign-in could not be verified", "err", err)
	return r, catalog.Refuse(catalog.Forbidden, "The hub could not verify this sign-in with the provider. The leader's log says why. Tokens still work.")
}

// lapseGroupRoles ends the roles of people who have not signed in lately.
func (n *Node) lapseGroupRoles(ctx context.Context) {
	life := cmp.Or(n.provider.RoleLife, DefaultRoleLife)
	for ; ctx.Err() == nil; clock.Sleep(ctx, min(life/20, time.Minute)) {
		var due []accounts.LapseGroupRoles
		_ = n.view(func(v *catalog.View) error { // the next round makes up for any failure in this one
			due = accounts.DueLapses(v, life, clock.Now())
			return nil
		})
		for _, lapse := range due {
			_, _ = remote.Do(ctx, n.client, lapse)
		}
	}
}

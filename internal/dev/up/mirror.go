package up

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/gateway/api"
	"granary/internal/node"
)

// The account that owns the mirrors, and its first quota.
const (
	mirrorAccount = "mirror"
	mirrorQuota   = 100e9
)

func (s *supervisor) mirrorTokenFile() string { return filepath.Join(s.Dir, "config", "mirror.token") }

// addMirrorAccount does once what the operator of a deployment does by hand for --upstream.
func (s *supervisor) addMirrorAccount(ctx context.Context, client *remote.Client) error {
	if _, err := os.Stat(s.mirrorTokenFile()); err == nil || s.Mirror.Upstream == "" {
		return nil
	}
	admin, err := remote.Read(ctx, client, accounts.GetAccount{Name: node.Admin})
	if err != nil {
		return err
	}
	_, err = remote.Do(ctx, client, accounts.AddAccount{By: admin.ID, Name: mirrorAccount, Kind: accounts.Service})
	if err != nil && catalog.CodeOf(err) != catalog.Exists {
		return err
	}
	if owner, err := remote.Read(ctx, client, accounts.GetAccount{Name: mirrorAccount}); err != nil {
		return err
	} else if owner.Kind != accounts.Service {
		return fmt.Errorf("the name %s is taken, so --upstream needs a token of a service account that has a quota, in %s", mirrorAccount, s.mirrorTokenFile())
	}
	for counted := false; !counted; {
		quota, err := remote.Do(ctx, client, repos.SetQuota{By: admin.ID, Owner: mirrorAccount, Limit: mirrorQuota})
		if err != nil {
			return err
		}
		counted = quota.Uncounted == 0
	}
	token := api.NewToken()
	if _, err := remote.Do(ctx, client, accounts.CreateToken{By: admin.ID, User: mirrorAccount, Hash: accounts.HashToken(token), Name: "gateways"}); err != nil {
		return err
	}
	return os.WriteFile(s.mirrorTokenFile(), []byte(token), 0o600)
}

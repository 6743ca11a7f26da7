package repos_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
)

// The command line refuses an empty argument itself, so only other clients can send these.
func TestAnEmptyScopeGivesNoToken(t *testing.T) {
	r := catalogtest.New(t)
	r.NewUser("ann")
	token := accounts.CreateToken{By: r.Admin, User: "ann", Name: "fleet", Hash: accounts.HashToken("fleet")}
	catalogtest.Refuses(r, catalog.NotFound, repos.CreateScopedToken{Token: token, Scope: []string{""}})
	catalogtest.Refuses(r, catalog.Invalid, repos.CreateScopedToken{Token: token})
	catalogtest.Do(r, repos.CreateScopedToken{Token: token, Scope: []string{"ann"}})
}

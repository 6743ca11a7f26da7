package catalog_test

import (
	"testing"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/branching"
	"granary/internal/catalog/repos/lifecycle"
	"granary/internal/catalog/repos/purging"
	"granary/internal/catalog/repos/trees"
)

func TestOnlyWithdrawalsMakeGatewaysCheckRightsAgain(t *testing.T) {
	r := catalogtest.New(t)
	repo := r.NewRepo("admin/model")
	r.NewUser("ann")
	catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: "lab", Kind: accounts.Organisation})
	withdraws := func(what string, want bool, step func()) {
		t.Helper()
		before := r.View().Meta().Withdrawn
		step()
		if (r.View().Meta().Withdrawn > before) != want {
			t.Errorf("%s: a withdrawal is %v, want %v", what, !want, want)
		}
	}
	weights := r.Put(repo, "weights", trees.Large, "1")
	withdraws("a commit", false, func() { r.Commit(repo, weights, r.Put(repo, "other", trees.Large, "2")) })
	withdraws("a branch", false, func() { catalogtest.Do(r, branching.CreateRef{User: r.Admin, Repo: repo, Name: "work"}) })
	withdraws("a new token", false, func() {
		catalogtest.Do(r, accounts.CreateToken{By: r.Admin, User: "ann", Hash: accounts.HashToken("ann")})
	})
	withdraws("a new member", false, func() {
		catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann", Access: accounts.Read})
	})
	withdraws("a member's removal", true, func() { catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: "lab", User: "ann"}) })
	withdraws("a revocation", true, func() {
		catalogtest.Do(r, accounts.RevokeSecrets{Hashes: []accounts.TokenHash{accounts.HashToken("ann")}})
	})
	withdraws("going private", true, func() { catalogtest.Do(r, repos.SetPrivate{User: r.Admin, Repo: repo, Private: true}) })
	withdraws("a purge", true, func() {
		catalogtest.Do(r, purging.Purge{User: r.Admin, Repo: repo, SHA256s: []catalog.SHA256{weights.SHA256}})
	})
	withdraws("a deletion", true, func() { catalogtest.Do(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo}) })
}

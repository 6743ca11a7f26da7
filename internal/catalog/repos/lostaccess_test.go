package repos_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/catalogtest"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/lifecycle"
)

// The test asks after every command who can read what, and expects the catalog to remember the same.
func TestTheCatalogKnowsExactlyWhoCouldReadLately(t *testing.T) {
	t.Parallel()
	names := []string{"admin/a", "admin/b", "lab/a", "lab/b", "team/a"}
	for seed := range uint64(10) {
		r, rng := catalogtest.New(t), rand.New(rand.NewPCG(seed, 0))
		pick := func(from ...string) string { return from[rng.IntN(len(from))] }
		for _, org := range []string{"lab", "team"} {
			catalogtest.Do(r, accounts.AddAccount{By: r.Admin, Name: org, Kind: accounts.Organisation})
		}
		users := []catalog.UserID{0, r.Admin, r.NewUser("user0")}
		for _, scope := range []string{"lab", "admin"} {
			token := accounts.CreateToken{By: r.Admin, User: "user0", Name: scope, Hash: accounts.HashToken("for " + scope)}
			users = append(users, catalogtest.Do(r, repos.CreateScopedToken{Token: token, Scope: []string{scope}}).ScopedID)
		}
		added, readUntil, reading := 1, map[repos.LastReadable]time.Time{}, map[repos.LastReadable]bool{}
		for step := range 300 {
			r.Now = r.Now.Add(time.Duration(1+rng.IntN(48)) * time.Hour)
			repo, _ := repos.GetRepo{Type: repos.Model, Name: pick(names...)}.Run(r.View())
			// Many of these are refused, which must leave no trace.
			switch n := rng.IntN(20); {
			case n < 4:
				_, _ = catalogtest.Try(r, lifecycle.CreateRepo{User: r.Admin, Type: repos.Model, Name: pick(names...), Private: n > 0})
			case n < 7:
				_, _ = catalogtest.Try(r, lifecycle.DeleteRepo{User: r.Admin, Repo: repo.ID})
			case n < 10:
				_, _ = catalogtest.Try(r, lifecycle.MoveRepo{User: r.Admin, Repo: repo.ID, To: pick(names...)})
			case n < 13:
				_, _ = catalogtest.Try(r, repos.SetPrivate{User: r.Admin, Repo: repo.ID, Private: n > 10})
			case n < 19:
				user := fmt.Sprint("user", rng.IntN(added))
				catalogtest.Do(r, accounts.SetMember{By: r.Admin, Org: pick("lab", "team"), User: user, Access: accounts.Access(max(n-16, 0))})
			case added < 4:
				users = append(users, r.NewUser(fmt.Sprint("user", added)))
				added++
			}
			for _, name := range names {
				repo, missing := repos.GetRepo{Type: repos.Model, Name: name}.Run(r.View())
				for _, user := range users {
					q := repos.LastReadable{User: user, Type: repos.Model, Name: name}
					if reading[q] {
						readUntil[q] = r.Now
					}
					reading[q] = missing == nil && repos.AccessOf(accounts.IdentityOf(r.View(), user), repo) != accounts.NoAccess
					if reading[q] {
						continue
					}
					got, want := catalogtest.Ask(r, q), readUntil[q]
					forgotten := got.IsZero() && r.Now.Sub(want) > catalog.PastKept
					if !got.Equal(want) && !forgotten {
						t.Fatalf("seed %d, step %d: %+v is %v, want %v", seed, step, q, got, want)
					}
				}
			}
		}
	}
}

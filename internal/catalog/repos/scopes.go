package repos

import (
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/frozen"
)

func init() {
	catalog.RegisterCommand(catalog.V2, "CreateScopedToken", CreateScopedToken{})
	catalog.RegisterQuery(catalog.V2, "NameScopes", NameScopes{})
}

// CreateScopedToken makes a token that gives access only to certain owners and repositories.
// The names are looked up now, and the token goes on meaning the same ones if they are renamed.
type CreateScopedToken struct {
	Token accounts.CreateToken
	Scope []string // OWNER, OWNER/NAME, datasets/OWNER/NAME or buckets/OWNER/NAME
}

// Apply implements Command.
func (c CreateScopedToken) Apply(tx *catalog.Tx) (accounts.Token, error) {
	return c.Token.WithScope(tx, func(user catalog.UserID) (scope accounts.Scope, _ error) {
		if len(c.Scope) == 0 || len(c.Scope) > accounts.MaxScope {
			return scope, catalog.Refuse(catalog.Invalid, "a scope has 1 to %d owners and repositories", accounts.MaxScope)
		}
		holder := accounts.IdentityOf(tx.View, user)
		for _, path := range slices.Compact(slices.Sorted(slices.Values(c.Scope))) {
			if !strings.Contains(path, "/") {
				owner, err := accounts.ByName(tx.View, path)
				if err != nil {
					return scope, err
				}
				scope.Owners = append(scope.Owners, owner.ID)
				continue
			}
			kind, name := SplitPath(path)
			if kind == Bucket && !tx.Has(catalog.BucketsExist) {
				kind, name = Model, path
			}
			repo, err := GetRepo{kind, name}.Run(tx.View)
			if err != nil || !frozen.EqualFold(repo.Name, name) || AccessOf(holder, repo) == accounts.NoAccess {
				return scope, catalog.Refuse(catalog.NotFound, "there is no %s %.200q that %s can read. "+
					"A scope names a repository that exists, and a dataset as datasets/OWNER/NAME", kind, name, holder.Name)
			}
			scope.Repos = append(scope.Repos, repo.ID)
		}
		return scope, nil
	})
}

// Audit implements catalog.Audited.
func (c CreateScopedToken) Audit(tx *catalog.Tx, t accounts.Token) { c.Token.Audit(tx, t) }

// NameScopes gives the present names of the owners and repositories in the scopes of some tokens,
// which are given by their scoped ids. The caller checks who may know them.
type NameScopes struct{ IDs []catalog.UserID }

// Run answers in order.
func (q NameScopes) Run(v *catalog.View) ([][]string, error) {
	out := make([][]string, len(q.IDs))
	for i, id := range q.IDs {
		who := accounts.IdentityOf(v, id)
		for _, owner := range who.Scope.Owners {
			out[i] = append(out[i], accounts.ByID(v, owner).Name)
		}
		for _, repoID := range who.Scope.Repos {
			name := "(a repository that is gone or hidden)"
			if repo, ok := ByID(v, repoID); ok && AccessOf(who, repo) != accounts.NoAccess {
				name = repo.DisplayName()
			}
			out[i] = append(out[i], name)
		}
	}
	return out, nil
}

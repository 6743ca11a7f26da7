package repos

import (
	"fmt"
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos/quotas"
)

func init() { catalog.RegisterCommand(catalog.V2, "SetQuota", SetQuota{}) }

func (r Repo) usage() quotas.Usage { return quotas.Usage{Owner: r.Owner, Bytes: r.Bytes} }

// ForQuota is the repository as package quotas knows it.
func (r Repo) ForQuota() quotas.Repo { return quotas.Repo{ID: r.ID, Owner: r.Owner} }

// SetQuota is one bounded step of setting an owner's quota. It is for operators. A Limit of zero removes the quota.
type SetQuota struct {
	By       catalog.UserID
	Owner    string
	Limit    int64
	OnStored bool `cbor:",omitzero" since:"8"` // as in quotas.Quota
}

// Apply returns the quota. While its Uncounted is set it is not in force yet, and the caller sends the command again.
func (c SetQuota) Apply(tx *catalog.Tx) (quotas.Quota, error) {
	if !accounts.IdentityOf(tx.View, c.By).Operator {
		return quotas.Quota{}, catalog.Refuse(catalog.Forbidden, "only an operator may set a quota")
	}
	owner, err := accounts.ByName(tx.View, c.Owner)
	if err != nil {
		return quotas.Quota{}, err
	}
	return quotas.Set(tx, owner, c.Limit, c.OnStored, usageFrom)
}

// usageFrom yields the usage of every repository, by id, from the given one on.
func usageFrom(v *catalog.View, from catalog.RepoID) iter.Seq2[catalog.RepoID, quotas.Usage] {
	return func(yield func(catalog.RepoID, quotas.Usage) bool) {
		for _, repo := range repoRows.Scan(v, nil, catalog.IDKey(from)) {
			if !yield(repo.ID, repo.usage()) {
				return
			}
		}
	}
}

// Audit implements catalog.Audited.
func (c SetQuota) Audit(tx *catalog.Tx, q quotas.Quota) {
	owner, _ := accounts.ByName(tx.View, c.Owner)
	detail := fmt.Sprintf("bytes %d", q.Limit)
	if q.OnStored {
		detail = "stored " + detail
	}
	if q.Uncounted == 0 {
		RecordForRepoOrOwner(tx, c.By, 0, owner.ID, "quota.set", detail)
	}
}

// OwnerOf is the account that a repository counts against, or zero if the repository does not exist.
func OwnerOf(v *catalog.View, id catalog.RepoID) catalog.UserID {
	repo, _ := ByID(v, id)
	return repo.Owner
}

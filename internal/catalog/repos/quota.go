package repos

import (
	"github.com/dustin/go-humanize"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
)

// Quota caps the sum of Repo.Bytes over an owner's repositories. Only an owner
// with a quota has that sum kept, so setting one begins by counting it, in steps.
type Quota struct {
	Owner string
	Limit int64 // zero for none
	Used  int64
	// Proposed is the part of Used that outsiders have brought in pull requests. See proposals.go.
	Proposed int64 `cbor:",omitzero" since:"3"`
	// Uncounted is the first repository that Used does not cover yet, or zero once it covers all.
	Uncounted catalog.RepoID
}

// OverQuota refuses a change that would take an owner past their quota.
const OverQuota catalog.Code = "OverQuota"

// quotas is not a names table, or each push under a quota would empty every gateway's cache. Cached
// answers stay right, since Used changes only with a repository's row, which advances Versions.Names.
var quotas = catalog.NewTable[Quota](0xb2).AddedIn(catalog.V2) // owner

func init() {
	catalog.RegisterCommand(catalog.V2, "SetQuota", SetQuota{})
	catalog.RegisterQuery(catalog.V2, "GetQuota", GetQuota{})
	catalog.RegisterQuery(catalog.V2, "ListQuotas", ListQuotas{})
}

// Admit refuses unless there is room for more bytes. It does not say how many are used,
// since anyone who can open a pull request may get the refusal.
func (q Quota) Admit(more int64) error {
	if q.Limit == 0 || more <= max(q.Limit-max(q.Used-q.Proposed, 0), 0) {
		return nil
	}
	return catalog.Refuse(OverQuota, "%s's quota of %s has no room for %s more: free some by purging old files, squashing history or "+
		"deleting repositories (see `granary space` and `granary retain`), or ask an operator to raise it",
		q.Owner, humanize.Bytes(uint64(q.Limit)), humanize.Bytes(uint64(more)))
}

func checkQuota(v *catalog.View, owner catalog.UserID, more int64) error {
	q, _ := quotas.Get(v, catalog.IDKey(owner))
	return q.Admit(more)
}

// updateQuotaUse keeps Quota.Used right when a repository's size or owner changes. Call it before
// now replaces the stored row, or with the zero Repo before the row is deleted.
func updateQuotaUse(tx *catalog.Tx, id catalog.RepoID, now Repo) {
	old, _ := ByID(tx.View, id)
	if old.Owner == now.Owner && old.Bytes == now.Bytes {
		return
	}
	proposed := proposedIn(tx.View, id)
	addToQuota(tx, old.Owner, id, -old.Bytes, -proposed)
	addToQuota(tx, now.Owner, id, now.Bytes, proposed)
}

// addToQuota counts a change in one repository, unless SetQuota has yet to count that repository.
func addToQuota(tx *catalog.Tx, owner catalog.UserID, repo catalog.RepoID, used, proposed int64) {
	if q, ok := quotas.Get(tx.View, catalog.IDKey(owner)); ok && (q.Uncounted == 0 || repo < q.Uncounted) {
		q.Used += used
		q.Proposed += proposed
		quotas.Put(tx, catalog.IDKey(owner), q)
	}
}

// SetQuota is an operator's command, and one bounded step. A Limit of zero removes the quota.
type SetQuota struct {
	By    catalog.UserID
	Owner string
	Limit int64
}

// Apply returns the quota. While its Uncounted is set, it is not in force, and the caller sends the command again.
func (c SetQuota) Apply(tx *catalog.Tx) (Quota, error) {
	if !accounts.IdentityOf(tx.View, c.By).Operator {
		return Quota{}, catalog.Refuse(catalog.Forbidden, "only an operator may set a quota")
	}
	owner, err := accounts.ByName(tx.View, c.Owner)
	if err != nil {
		return Quota{}, err
	}
	k := catalog.IDKey(owner.ID)
	tx.NamesChanged()
	if c.Limit < 0 {
		return Quota{}, catalog.Refuse(catalog.Invalid, "a quota cannot be negative")
	} else if c.Limit == 0 {
		quotas.Delete(tx, k)
		return Quota{Owner: owner.Name}, nil
	}
	q, exists := quotas.Get(tx.View, k)
	if from := q.Uncounted; !exists || from != 0 {
		q.Owner, q.Uncounted = owner.Name, 0
		for _, repo := range repoRows.Scan(tx.View, nil, catalog.IDKey(from)) {
			if tx.Spent() && repo.ID > from {
				q.Uncounted = repo.ID
				break
			}
			if repo.Owner == owner.ID {
				q.Used += repo.Bytes
				q.Proposed += proposedIn(tx.View, repo.ID)
			}
		}
	}
	if q.Uncounted == 0 {
		q.Limit = c.Limit
	}
	quotas.Put(tx, k, q)
	return q, nil
}

// GetQuota reads an owner's quota, or the zero Quota. It may be cached by Versions.Names.
type GetQuota struct{ Owner catalog.UserID }

// Run implements Query.
func (q GetQuota) Run(v *catalog.View) (Quota, error) {
	quota, _ := quotas.Get(v, catalog.IDKey(q.Owner))
	return quota, nil
}

// ListQuotas reads every quota that is in force. The caller checks access. It may be cached by Versions.Names.
type ListQuotas struct{}

// Run implements Query.
func (ListQuotas) Run(v *catalog.View) (map[catalog.UserID]Quota, error) {
	out := map[catalog.UserID]Quota{}
	for k, q := range quotas.Scan(v, nil, nil) {
		if q.Limit > 0 {
			out[catalog.UserID(k.U64At(0))] = q
		}
	}
	return out, nil
}

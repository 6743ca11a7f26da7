// Package quotas counts how many bytes each owner's repositories take, and refuses what would exceed the owner's quota.
// It counts apart the bytes that outsiders bring in pull requests, so that they cannot use up an owner's room.
package quotas

import (
	"iter"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/frozen"
)

// Quota limits the total size of an owner's repositories. That total is kept only for
// an owner who has a quota, so setting a quota begins by adding it up, in steps.
type Quota struct {
	Owner string
	Limit int64 // zero for none
	Used  int64
	// Proposed is the part of Used that outsiders have brought in pull requests. See proposals.go.
	Proposed int64 `cbor:",omitzero" since:"3"`
	// Uncounted is the first repository that Used does not cover yet, or zero once it covers all.
	Uncounted catalog.RepoID
	// OnStored says that Limit is on Stored, which the leader counts from time to time. See stored.go.
	OnStored bool  `cbor:",omitzero" since:"8"`
	Stored   int64 `cbor:",omitzero" since:"8"`
}

// OverQuota refuses a change that would take an owner past their quota.
const OverQuota catalog.Code = "OverQuota"

// This is not a names table, because each push under a quota would then empty every gateway's cache. Cached answers stay
// right all the same: Used changes only together with a repository's row, and writing that advances Versions.Names.
var quotaRows = catalog.NewTable[Quota](0xb2).AddedIn(catalog.V2) // owner

func init() {
	catalog.RegisterQuery(catalog.V2, "GetQuota", GetQuota{})
	catalog.RegisterQuery(catalog.V2, "ListQuotas", ListQuotas{})
}

// Admit refuses unless there is room for more bytes. Its refusal is for the owner's writers.
func (q Quota) Admit(more int64) error {
	if q.OnStored {
		return q.admitStored(more)
	} else if q.Limit == 0 || more <= max(q.Limit-max(q.Used-q.Proposed, 0), 0) {
		return nil
	}
	return catalog.Refuse(OverQuota, "%s's quota of %s has no room for %s more: free some by purging old files, squashing history or "+
		"deleting repositories (see `granary space` and `granary retain`), or ask an operator to raise it",
		q.Owner, frozen.Bytes(uint64(q.Limit)), frozen.Bytes(uint64(more)))
}

// Check refuses unless the owner has room for more bytes.
func Check(v *catalog.View, owner catalog.UserID, more int64) error {
	q, _ := quotaRows.Get(v, catalog.IDKey(owner))
	return q.Admit(more)
}

// Usage is the size of one repository, and whom it counts against. It is zero for a repository that does not exist.
type Usage struct {
	Owner catalog.UserID
	Bytes int64
}

// Update keeps the totals right when a repository's size or owner changes, or when it is created or deleted.
func Update(tx *catalog.Tx, repo catalog.RepoID, old, now Usage) {
	if old == now {
		return
	}
	proposed := proposedIn(tx.View, repo)
	addToQuota(tx, old.Owner, repo, -old.Bytes, -proposed)
	addToQuota(tx, now.Owner, repo, now.Bytes, proposed)
}

// addToQuota counts a change in one repository, unless Set has yet to reach that repository and will count it then.
func addToQuota(tx *catalog.Tx, owner catalog.UserID, repo catalog.RepoID, used, proposed int64) {
	if q, ok := quotaRows.Get(tx.View, catalog.IDKey(owner)); ok && (q.Uncounted == 0 || repo < q.Uncounted) {
		q.Used += used
		q.Proposed += proposed
		quotaRows.Put(tx, catalog.IDKey(owner), q)
	}
}

// UsageScan yields the usage of every repository in the hub, by id, from the given one on.
type UsageScan func(v *catalog.View, from catalog.RepoID) iter.Seq2[catalog.RepoID, Usage]

// Set is one bounded step of setting an owner's quota. A limit of zero removes it. The quota is in force once its Uncounted is zero.
func Set(tx *catalog.Tx, owner accounts.Account, limit int64, onStored bool, usageFrom UsageScan) (Quota, error) {
	k := catalog.IDKey(owner.ID)
	tx.NamesChanged()
	if limit < 0 {
		return Quota{}, catalog.Refuse(catalog.Invalid, "a quota cannot be negative")
	} else if limit == 0 {
		quotaRows.Delete(tx, k)
		return Quota{Owner: owner.Name}, nil
	}
	q, exists := quotaRows.Get(tx.View, k)
	if from := q.Uncounted; !exists || from != 0 {
		q.Owner, q.Uncounted = owner.Name, 0
		for repo, usage := range usageFrom(tx.View, from) {
			if tx.Spent() && repo > from {
				q.Uncounted = repo
				break
			}
			if usage.Owner == owner.ID {
				q.Used += usage.Bytes
				q.Proposed += proposedIn(tx.View, repo)
			}
		}
	}
	if q.Uncounted == 0 {
		q.Limit, q.OnStored = limit, onStored
	}
	quotaRows.Put(tx, k, q)
	return q, nil
}

// GetQuota reads an owner's quota, or the zero Quota. It may be cached by Versions.Names.
type GetQuota struct{ Owner catalog.UserID }

// Run implements Query.
func (q GetQuota) Run(v *catalog.View) (Quota, error) {
	quota, _ := quotaRows.Get(v, catalog.IDKey(q.Owner))
	return quota, nil
}

// ListQuotas reads every quota that is in force. The caller checks access. It may be cached by Versions.Names.
type ListQuotas struct{}

// Run implements Query.
func (ListQuotas) Run(v *catalog.View) (map[catalog.UserID]Quota, error) {
	out := map[catalog.UserID]Quota{}
	for k, q := range quotaRows.Scan(v, nil, nil) {
		if q.Limit > 0 {
			out[catalog.UserID(k.U64At(0))] = q
		}
	}
	return out, nil
}

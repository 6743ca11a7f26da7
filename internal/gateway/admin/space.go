package admin

import (
	"cmp"
	"net/http"
	"slices"
	"time"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/quotas"
	"granary/internal/control/leaderapi"
	"granary/internal/gateway/api"
)

// SpaceRoute takes an owner's name, or "" for all. SetQuotaRoute is for operators.
const (
	SpaceRoute    Route[string, Space]      = "space"
	SetQuotaRoute Route[NewQuota, NewQuota] = "quotas/set"
)

// Space says who uses the hub's space, the largest first.
type Space struct {
	// Counted is the time at which FreedBytes was counted. It is zero until the first count has ended.
	Counted time.Time `json:"counted,omitzero"`
	Owners  []Usage   `json:"owners"`
	Repos   []Usage   `json:"repos"`
}

// Usage is a repository's or an owner's. Operators and the owner's members get all of it. Others get
// only the logical bytes of what they can read, since the rest tells of private repositories.
type Usage struct {
	Name         string `json:"name"`
	LogicalBytes int64  `json:"logical_bytes"`
	// FreedBytes is what deleting it would free, before erasure coding. It is null if it is hidden or not yet counted.
	FreedBytes *int64 `json:"freed_bytes"`
	QuotaBytes int64  `json:"quota_bytes,omitempty"`
	// StoredBytes is what counts against a quota on stored bytes. It is null without one.
	StoredBytes *int64 `json:"stored_bytes,omitempty"`
}

// NewQuota sets an owner's quota, or with zero removes it. The reply adds what is used.
type NewQuota struct {
	Owner  string `json:"owner"`
	Bytes  int64  `json:"bytes"`
	Used   int64  `json:"used_bytes"`       // logical
	Stored bool   `json:"stored,omitempty"` // the quota is on stored bytes
}

func (s *Server) registerRetentionSpaceAndQuotas() {
	RetainRoute.handleSlow(s, signedIn, s.retain)
	SpaceRoute.handle(s, signedIn, s.Space)
	SetQuotaRoute.handle(s, operator, func(r *http.Request, c api.Caller, in NewQuota) (NewQuota, error) {
		for {
			q, err := remote.Do(r.Context(), s.cluster, repos.SetQuota{By: c.ID, Owner: in.Owner, Limit: in.Bytes, OnStored: in.Stored})
			if err != nil || q.Uncounted == 0 {
				return NewQuota{q.Owner, q.Limit, q.Used, q.OnStored}, err
			}
		}
	})
}

// Space answers SpaceRoute.
func (s *Server) Space(r *http.Request, c api.Caller, only string) (out Space, _ error) {
	ctx, cancel := api.LimitWait(r)
	defer cancel()
	var wanted accounts.Profile
	quotas, err := remote.Fresh(ctx, s.cluster, quotas.ListQuotas{})
	if err == nil && only != "" {
		wanted, err = remote.Fresh(ctx, s.cluster, accounts.GetAccount{Name: only})
	}
	if err != nil {
		return out, err
	}
	freeable, err := remote.CallLong(ctx, s.cluster, leaderapi.FreeableMethod, struct{}{})
	if err != nil {
		return out, err
	}
	if !c.Operator {
		freeable.Repos, freeable.Owners = freeable.DiscreetRepos, freeable.DiscreetOwners
	}
	out = Space{freeable.Counted, []Usage{}, []Usage{}}
	listed := func(owner catalog.UserID) bool { return only == "" || owner == wanted.ID }
	inside := func(owner catalog.UserID) bool { return c.Operator || c.AccessIn(owner) >= accounts.Read }
	owners := map[catalog.UserID]Usage{}
	for id, q := range quotas {
		if listed(id) && inside(id) {
			u := Usage{Name: q.Owner, QuotaBytes: q.Limit}
			if q.OnStored {
				u.StoredBytes = new(q.Charged())
			}
			owners[id] = u
		}
	}
	err = api.EachRepo(ctx, s.cluster, func(repo *repos.Repo) {
		readable := repos.AccessOf(c.Identity, *repo) >= accounts.Read
		if !listed(repo.Owner) || !readable && !inside(repo.Owner) {
			return
		}
		u, owner := Usage{Name: repo.DisplayName(), LogicalBytes: repo.Bytes}, owners[repo.Owner]
		owner.Name = repos.OwnerName(repo.Name)
		owner.LogicalBytes += repo.Bytes
		if freed, counted := freeable.Repos[repo.ID]; counted && inside(repo.Owner) {
			u.FreedBytes, owner.FreedBytes = &freed, new(freeable.Owners[repo.Owner])
		}
		owners[repo.Owner] = owner
		if readable {
			out.Repos = append(out.Repos, u)
		}
	})
	for _, u := range owners {
		out.Owners = append(out.Owners, u)
	}
	for _, list := range [][]Usage{out.Owners, out.Repos} {
		slices.SortFunc(list, func(a, b Usage) int {
			return cmp.Or(cmp.Compare(b.LogicalBytes, a.LogicalBytes), cmp.Compare(a.Name, b.Name))
		})
	}
	return out, err
}

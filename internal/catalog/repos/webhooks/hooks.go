// Package webhooks stores the addresses that are told when a ref changes, and the events that wait for each of them.
//
// The command that changes a ref also queues its event, so an event is saved exactly if its change is, and no command waits for
// a receiver. The leader sends the events: see package notify.
package webhooks

import (
	"fmt"
	"iter"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/repos"
)

// The limits of webhooks.
const (
	MaxHooks   = 1000
	MaxInScope = 8    // of one repository, or of one owner
	MaxText    = 2000 // the bytes of an address or a secret
)

// Hook is one receiver, which watches a repository or, if Repo is zero, all of Owner's.
type Hook struct {
	ID    uint64
	Repo  catalog.RepoID
	Owner catalog.UserID
	Target
	// Its events are numbered from 1. Those after Done and up to Last are waiting.
	Done, Last uint64
	Dropped    uint64 // how many have been given up to make room
}

// Target is where a hook's events go. No query gives out URL or Secret.
type Target struct {
	URL, Secret string
	Host        string // the part of URL that may be shown, since the rest may hold a secret
	Hub         string // this hub's address, with which an event's links start
}

// Repositories and accounts draw their ids from one counter, so they can share byScope.
var (
	hooks   = catalog.NewTable[Hook](0xf9).AddedIn(catalog.V6)     // id
	byScope = catalog.NewTable[[]uint64](0xfa).AddedIn(catalog.V6) // repository or owner
)

func init() {
	catalog.RegisterCommand(catalog.V6, "AddWebhook", Add{})
	catalog.RegisterCommand(catalog.V6, "RemoveWebhook", Remove{})
	catalog.RegisterQuery(catalog.V6, "ListWebhooks", List{})
}

// Waiting is how many events its receiver has yet to accept.
func (h Hook) Waiting() uint64 { return h.Last - h.Done }

func (h Hook) scope() catalog.Key {
	if h.Repo != 0 {
		return catalog.IDKey(h.Repo)
	}
	return catalog.IDKey(h.Owner)
}

// ByID finds a hook.
func ByID(v *catalog.View, id uint64) (Hook, bool) { return hooks.Get(v, catalog.IDKey(id)) }

// All yields every hook, the oldest first.
func All(v *catalog.View) iter.Seq2[catalog.Key, Hook] { return hooks.Scan(v, nil, nil) }

func inScope(v *catalog.View, scope catalog.Key) (all []Hook) {
	ids, _ := byScope.Get(v, scope)
	for _, id := range ids {
		h, _ := ByID(v, id)
		all = append(all, h)
	}
	return all
}

// Add adds a hook, for operators. If its repository or owner has one with this URL, that gets the new secret and keeps its events.
type Add struct {
	By     catalog.UserID
	Repo   catalog.RepoID
	Owner  catalog.UserID
	Target Target
}

// Apply returns the hook's id.
func (c Add) Apply(tx *catalog.Tx) (uint64, error) {
	if err := c.check(tx.View); err != nil {
		return 0, err
	}
	h := Hook{Repo: c.Repo, Owner: c.Owner}
	others := inScope(tx.View, h.scope())
	if i := slices.IndexFunc(others, func(o Hook) bool { return o.URL == c.Target.URL }); i >= 0 {
		h = others[i]
	} else if len(others) >= MaxInScope || len(slices.Collect(hooks.IDsFrom(tx.View, 0))) >= MaxHooks {
		return 0, catalog.Refuse(catalog.Invalid, "a repository or an owner can have at most %d webhooks, and a hub %d", MaxInScope, MaxHooks)
	} else {
		h.ID = tx.NewID()
		ids, _ := byScope.Get(tx.View, h.scope())
		byScope.Put(tx, h.scope(), append(ids, h.ID))
	}
	h.Target = c.Target
	hooks.Put(tx, catalog.IDKey(h.ID), h)
	return h.ID, nil
}

func (c Add) check(v *catalog.View) error {
	t := c.Target
	repo, exists := repos.ByID(v, c.Repo)
	switch err := accounts.RequireOperator(v, c.By); {
	case err != nil:
		return err
	case !exists && (c.Repo != 0 || accounts.ByID(v, c.Owner).Name == ""):
		return catalog.Refuse(catalog.NotFound, "there is no such repository or owner")
	case repo.Type == repos.Bucket:
		return repo.HasNoHistory()
	case max(len(t.URL), len(t.Secret), len(t.Host), len(t.Hub)) > MaxText:
		return catalog.Refuse(catalog.Invalid, "a webhook's address and its secret can each have at most %d bytes", MaxText)
	case t.Secret == "" || strings.ContainsFunc(t.Secret, func(r rune) bool { return r <= ' ' || r > '~' }):
		return catalog.Refuse(catalog.Invalid, "a webhook needs a secret, of ASCII characters with no spaces")
	}
	return nil
}

// Audit implements catalog.Audited.
func (c Add) Audit(tx *catalog.Tx, id uint64) {
	repos.RecordForRepoOrOwner(tx, c.By, c.Repo, c.Owner, "webhook.add", fmt.Sprintf("%d to %s", id, c.Target.Host))
}

// Remove is one bounded step of removing a hook with its waiting events. It is for operators.
type Remove struct {
	By catalog.UserID
	ID uint64
}

// Apply returns true if another step is needed.
func (c Remove) Apply(tx *catalog.Tx) (more bool, _ error) {
	if err := accounts.RequireOperator(tx.View, c.By); err != nil {
		return false, err
	}
	h, exists := ByID(tx.View, c.ID)
	if !exists {
		return false, catalog.Refuse(catalog.NotFound, "there is no webhook %d: see `granary webhook list`", c.ID)
	}
	return h.remove(tx), nil
}

// Audit implements catalog.Audited.
func (c Remove) Audit(tx *catalog.Tx, more bool) {
	for _, w := range hooks.Written(tx) {
		if !more {
			h := w.Old
			repos.RecordForRepoOrOwner(tx, c.By, h.Repo, h.Owner, "webhook.remove", fmt.Sprintf("%d to %s", h.ID, h.Host))
		}
	}
}

func (h Hook) remove(tx *catalog.Tx) (more bool) {
	for h.Waiting() > 0 {
		if tx.Spent() {
			hooks.Put(tx, catalog.IDKey(h.ID), h)
			return true
		}
		h.forgetOldest(tx)
	}
	hooks.Delete(tx, catalog.IDKey(h.ID))
	ids, _ := byScope.Get(tx.View, h.scope())
	if ids = slices.DeleteFunc(ids, func(id uint64) bool { return id == h.ID }); len(ids) > 0 {
		byScope.Put(tx, h.scope(), ids)
	} else {
		byScope.Delete(tx, h.scope())
	}
	return false
}

// Erase removes the hooks of a repository that is gone for good. It returns true if the step was spent first.
func Erase(tx *catalog.Tx, repo catalog.RepoID) (more bool) {
	return slices.ContainsFunc(inScope(tx.View, catalog.IDKey(repo)), func(h Hook) bool { return h.remove(tx) })
}

// Listed is what an operator sees of a hook.
type Listed struct {
	ID      uint64 `json:"id"`
	Watches string `json:"watches"`
	Host    string `json:"host"`
	Events  uint64 `json:"events"` // how many it has ever had
	Waiting uint64 `json:"waiting"`
	Dropped uint64 `json:"dropped"`
}

// List lists every hook. The caller checks access.
type List struct{}

// Run implements Query.
func (List) Run(v *catalog.View) (out []Listed, _ error) {
	for _, h := range All(v) {
		watches := "(a deleted repository)"
		if repo, exists := repos.ByID(v, h.Repo); exists {
			watches = repo.DisplayName()
		} else if h.Repo == 0 {
			watches = accounts.ByID(v, h.Owner).Name
		}
		out = append(out, Listed{h.ID, watches, h.Host, h.Last, h.Waiting(), h.Dropped})
	}
	return out, nil
}

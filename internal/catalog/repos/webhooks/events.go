package webhooks

// This file keeps each hook's queue of events.

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/repos"
	"granary/internal/catalog/repos/revisions"
	"granary/internal/format/gitobj"
)

const (
	// MaxWaiting is the most events that wait for one receiver. Past that, each new one pushes out the oldest.
	MaxWaiting = 10_000
	// MaxRefs is the most refs in an event. Only a squash changes more, by deleting those of closed pull requests.
	MaxRefs = 32
)

// Event is one command's changes to a repository's refs, with the repository as that command left it.
type Event struct {
	// ID is what a receiver knows a repeat by. It is from the catalog's counter, which never goes back, as a hook's own count
	// does when a backup is restored.
	ID uint64

	Repo    catalog.RepoID
	Type    repos.RepoType
	Name    string
	Owner   catalog.UserID
	Private bool
	Head    gitobj.Oid
	Refs    []Update
}

// Update is a change of one ref. Old is zero if it was made, and New if it was deleted.
type Update struct {
	Ref      string
	Old, New gitobj.Oid
}

var events = catalog.NewTable[Event](0xfb).AddedIn(catalog.V6) // hook, number

func init() {
	catalog.AfterEachCommand(catalog.V6, queueEvents)
	catalog.RegisterCommand(catalog.V6, "NoteDelivered", NoteDelivered{})
}

// queueEvents looks at the rows that a command has written, so that no way of changing a ref can be overlooked. The refs with
// which a repository is created, duplicated or undeleted are no change.
func queueEvents(tx *catalog.Tx) {
	for _, id := range revisions.WithWrittenRefs(tx) {
		repo, exists := repos.ByID(tx.View, id)
		if !exists || repos.IsNew(tx, id) {
			continue
		}
		watching := slices.Concat(inScope(tx.View, catalog.IDKey(repo.Owner)), inScope(tx.View, catalog.IDKey(id)))
		if len(watching) == 0 {
			continue
		}
		e := Event{Repo: id, Type: repo.Type, Name: repo.Name, Owner: repo.Owner, Private: repo.Private, Head: repo.Head, Refs: updates(tx, id)}
		if len(e.Refs) == 0 {
			continue
		}
		e.ID = tx.NewID()
		for _, h := range watching {
			h.queue(tx, e)
		}
	}
}

// updates lists the changes to a repository's refs, with the deletions last.
func updates(tx *catalog.Tx, repo catalog.RepoID) []Update {
	var set, deleted []Update
	for w := range revisions.WrittenRefsOf(tx, repo) {
		switch {
		case w.Now != nil && w.Old == nil:
			set = append(set, Update{Ref: w.Now.Name, New: w.Now.Commit})
		case w.Now != nil && w.Now.Commit != w.Old.Commit:
			set = append(set, Update{Ref: w.Now.Name, Old: w.Old.Commit, New: w.Now.Commit})
		case w.Now == nil && w.Old != nil:
			deleted = append(deleted, Update{Ref: w.Old.Name, Old: w.Old.Commit})
		}
	}
	all := slices.Concat(set, deleted)
	return all[:min(len(all), MaxRefs)]
}

func (h *Hook) queue(tx *catalog.Tx, e Event) {
	if h.Waiting() >= MaxWaiting {
		h.forgetOldest(tx)
		h.Dropped++
	}
	h.Last++
	events.Put(tx, catalog.IDKey(h.ID).U64(h.Last), e)
	hooks.Put(tx, catalog.IDKey(h.ID), *h)
}

// forgetOldest deletes the event that has waited longest. The caller stores the hook.
func (h *Hook) forgetOldest(tx *catalog.Tx) {
	h.Done++
	events.Delete(tx, catalog.IDKey(h.ID).U64(h.Done))
}

// Oldest returns the event that has waited longest, whose number is Done+1.
func (h Hook) Oldest(v *catalog.View) (Event, bool) {
	return events.Get(v, catalog.IDKey(h.ID).U64(h.Done+1))
}

// NoteDelivered says that a receiver has accepted an event.
type NoteDelivered struct{ Hook, Number uint64 }

// Apply does nothing unless that is still the hook's oldest.
func (c NoteDelivered) Apply(tx *catalog.Tx) (struct{}, error) {
	if h, _ := ByID(tx.View, c.Hook); h.Waiting() > 0 && c.Number == h.Done+1 {
		h.forgetOldest(tx)
		hooks.Put(tx, catalog.IDKey(h.ID), h)
	}
	return struct{}{}, nil
}

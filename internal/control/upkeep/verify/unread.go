package verify

// If neither the stagers nor the leader can read some shards, the fault may lie with their hosts or with the hub's own link.
// When nothing shows which, no shard is marked, since that would write off sound shards and put their hosts on trial. But the
// shards are not within reach either. So the leader records them, leaves them out of its census, and has them read again.

import (
	"maps"
	"slices"
	"sync"

	"granary/internal/catalog"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
	"granary/internal/control/upkeep/dispatch"
	"granary/internal/control/upkeep/tenure"
)

// maxUnread is the most generations whose unread shards are remembered.
const maxUnread = 1 << 14

// unreadShards has, by generation, the shards that could not be read at their last check and are not marked.
type unreadShards struct {
	mu      sync.Mutex
	byGen   storage.Unread  // a list is replaced, and never modified
	changed map[uint64]bool // the generations whose lists the catalog lacks

	storing sync.Mutex // keeps an older list from being stored after a newer one
}

// lockUnread locks the shards, which at first are those that the last leader has recorded.
func (m *Marker) lockUnread() {
	m.unread.mu.Lock()
	if m.unread.byGen == nil {
		m.unread.byGen, m.unread.changed = storage.Unread{}, map[uint64]bool{}
		_ = m.tenure.Read(func(v *catalog.View) { m.unread.byGen = storage.UnreadShards(v) }) // it fails only when the tenure ends
	}
}

// storeUnread tells the catalog of the lists that have changed, or of as many as fit into one command.
func (m *Marker) storeUnread() error {
	m.unread.storing.Lock()
	defer m.unread.storing.Unlock()
	lists := storage.Unread{}
	m.lockUnread()
	for gen := range m.unread.changed {
		if len(lists) < tenure.StepItems {
			lists[gen] = m.unread.byGen[gen]
		}
	}
	m.unread.mu.Unlock()
	if len(lists) == 0 {
		return nil
	}
	if _, err := remote.Do(m.tenure.Context(), m.tenure.Cluster, storage.NoteUnread{Shards: lists}); err != nil {
		return err
	}
	m.lockUnread()
	defer m.unread.mu.Unlock()
	for gen, stored := range lists {
		if slices.Equal(stored, m.unread.byGen[gen]) {
			delete(m.unread.changed, gen)
		}
	}
	return nil
}

// Unread returns, by generation, the shards that nobody could read at their last check, although their hosts answer probes.
// The catalog may have marked or replaced some since. The caller must not change the lists.
func (m *Marker) Unread() map[uint64][]storage.Location {
	m.lockUnread()
	defer m.unread.mu.Unlock()
	if len(m.unread.byGen) == 0 {
		return nil
	}
	return maps.Clone(m.unread.byGen)
}

func (m *Marker) noteUnread(shards []storage.Location) {
	m.lockUnread()
	defer m.unread.mu.Unlock()
	for _, at := range shards {
		known := m.unread.byGen[at.Gen]
		if !slices.Contains(known, at) && (len(known) > 0 || len(m.unread.byGen) < maxUnread) {
			m.unread.byGen[at.Gen] = append(slices.Clip(known), at)
			m.unread.changed[at.Gen] = true
			m.NoteChange()
		}
	}
}

func (m *Marker) forgetUnread(shards []storage.Location) {
	m.lockUnread()
	defer m.unread.mu.Unlock()
	for _, at := range shards {
		known := m.unread.byGen[at.Gen]
		i := slices.Index(known, at)
		if i < 0 {
			continue
		}
		if len(known) == 1 {
			delete(m.unread.byGen, at.Gen)
		} else {
			m.unread.byGen[at.Gen] = slices.Concat(known[:i], known[i+1:])
		}
		m.unread.changed[at.Gen] = true
		m.NoteChange()
	}
}

// RetryUnread has stagers read the Marker's Unread shards again, and waits for that. It forgets those that the catalog has
// marked or no longer lists.
func (a *Auditor) RetryUnread() error {
	var tasks []*dispatch.Task
	var settled []storage.Location
	p, unread := a.picture(), a.marker.Unread()
	if len(unread) == 0 {
		return nil
	}
	if err := a.tenure.Read(func(v *catalog.View) {
		for gen, shards := range unread {
			var due []storage.Location
			for _, at := range shards {
				if piece, listed := storage.PieceAt(v, at); !listed || piece.Missing {
					settled = append(settled, at)
				} else if p.Reaches(piece) {
					due = append(due, at)
				}
			}
			if len(due) > 0 {
				g, _ := storage.GenerationByID(v, gen)
				tasks = append(tasks, dispatch.NewCheck(p, &g, leaderapi.Audit, due, dispatch.WholePiece))
			}
		}
	}); err != nil {
		return err
	}
	a.marker.forgetUnread(settled)
	a.dispatcher.RunAll(a.tenure.Context(), tasks, forRoutine, func(*dispatch.Task, leaderapi.Result) {})
	return nil
}

package backup

import (
	"slices"

	"granary/internal/catalog"
	"granary/internal/catalog/storage"
	"granary/internal/control/leaderapi"
)

// layout is where one backup's shards lie.
type layout struct {
	storage.Backup
	segments []storage.Pieces        // none if no host gives its index
	holders  map[catalog.NodeID]bool // the hosts that list any piece of it
	stuck    bool                    // it could not be mended
}

// Report is what the last mending found. It is never modified. A nil *Report may be used, and knows nothing.
type Report struct {
	layouts  []layout
	hosts    []storage.Node // as the roster had them
	draining map[catalog.NodeID]Drain
}

// Drain counts the shards of backups that have to be written elsewhere before a draining host can go.
type Drain struct{ Left, Stuck int64 }

// next makes the report that follows r, from all the hosts and which of them answered. settled says that the mending
// has ended, and has covered every backup. Only then can a draining host be called empty for the first time. It then
// stays empty, since new backups avoid it.
func (r *Report) next(layouts []layout, hosts []storage.Node, answered map[string]bool, settled bool) *Report {
	next := &Report{hosts: hosts, draining: map[catalog.NodeID]Drain{}}
	for _, l := range layouts {
		l.segments = slices.Clone(l.segments)
		next.layouts = append(next.layouts, l)
	}
	silent := len(slices.DeleteFunc(slices.Clone(hosts), func(n storage.Node) bool { return answered[n.Name] }))
	for _, host := range hosts {
		if !host.Draining {
			continue
		}
		var d Drain
		for _, l := range layouts {
			left := l.shardsOn(host.ID, answered[host.Name], silent)
			d.Left += left
			if l.stuck {
				d.Stuck += left
			}
		}
		if before, known := r.drain(host.ID); d.Left > 0 || settled || known && before.Left == 0 {
			next.draining[host.ID] = d
		}
	}
	return next
}

func (r *Report) drain(host catalog.NodeID) (d Drain, known bool) {
	if r != nil {
		d, known = r.draining[host]
	}
	return d, known
}

// shardsOn counts the segments of which this host may have a shard that is needed. If the host has not answered, it may
// have any shard that was not found elsewhere. silent is how many hosts have not answered.
func (l layout) shardsOn(host catalog.NodeID, answered bool, silent int) (n int64) {
	switch {
	case !answered && len(l.holders)+silent < storage.ShardsNeeded: // lost commands have deleted it, or it is beyond saving
		return 0
	case len(l.segments) == 0 && (l.holders[host] || !answered):
		return 1
	}
	for _, shards := range l.segments {
		if slices.ContainsFunc(shards, func(p storage.Piece) bool { return p.Node == host || p.Node == 0 && !answered }) {
			n++
		}
	}
	return n
}

func (r *Report) find(id uint64) (layout, bool) {
	if r != nil {
		if i := slices.IndexFunc(r.layouts, func(l layout) bool { return l.ID == id }); i >= 0 {
			return r.layouts[i], true
		}
	}
	return layout{}, false
}

// Shards is how many shards the weakest segment of a backup has on hosts that meet the test. The test is given each host
// as it was when its shards were found.
func (r *Report) Shards(id uint64, reaches func(then storage.Node) bool) (fewest int, known bool) {
	l, known := r.find(id)
	if !known {
		return 0, false
	}
	reached := map[catalog.NodeID]bool{}
	for _, host := range r.hosts {
		reached[host.ID] = reaches(host)
	}
	for i, shards := range l.segments {
		n := 0
		for _, p := range shards {
			if reached[p.Node] {
				n++
			}
		}
		if i == 0 || n < fewest {
			fewest = n
		}
	}
	return fewest, true
}

// Report returns the latest report, at once.
func (w *Writer) Report() *Report { return w.report.Load() }

// Health says how many shards each kept backup has on hosts that meet the test. It leaves out the backups that the
// latest report does not know.
func (w *Writer) Health(v *catalog.View, reaches func(then storage.Node) bool) (all []leaderapi.BackupHealth) {
	for _, b := range storage.ReadBackups(v).Kept {
		if shards, known := w.Report().Shards(b.ID, reaches); known {
			all = append(all, leaderapi.BackupHealth{ID: b.ID, Time: b.Time, Shards: shards})
		}
	}
	return all
}

// Drain says what keeps a draining host from going, given the catalog's list of backups.
func (w *Writer) Drain(host catalog.NodeID, state storage.Backups) (d Drain, known bool) {
	if len(state.Kept) == 0 {
		return d, !w.writing.Load() && state.Unsearched == 0
	}
	return w.Report().drain(host)
}

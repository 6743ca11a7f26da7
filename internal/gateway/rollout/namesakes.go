package rollout

// This file keeps sight of followers whose repository has been deleted, or has lost its name to another.
//
// A follower asks for a name, so it follows whichever repository has that now. Until it has reported there, its rows are those of
// the earlier one, which is the new one's *namesake*.

import (
	"cmp"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/format/progress"
)

// namesakesFollower is all that a repository's writers learn of such a follower, since they may have had no role in the namesake.
const namesakesFollower = "(a follower of an earlier repository of this name)"

// asksFor reports whether the row's server calls its repository by this name.
func (r *row) asksFor(repo string) bool { return strings.EqualFold(cmp.Or(r.Alias, r.Repo), repo) }

// latest returns the row that was heard last.
func (p *process) latest() *row {
	if p.live == nil || p.preparing != nil && p.preparing.Heard > p.live.Heard {
		return p.preparing
	}
	return p.live
}

// followersOfNamesakes returns those that follow a tag under the repository's name, are not gone, and have not reported to it yet.
func (t *table) followersOfNamesakes(repo catalog.RepoID, name, tag string, now int64) (all []*process) {
	for _, a := range t.accounts {
		elsewhere := map[string][]*process{} // by server id
		for key, known := range a.followers {
			for _, p := range known {
				if key.repo != repo && key.repo != 0 && p.latest().asksFor(name) && p.latest().followsTag(tag) {
					elsewhere[key.server] = append(elsewhere[key.server], p)
				}
			}
		}
		for server, known := range elsewhere {
			all = append(all, notYetCome(known, a.followers[serverKey{repo: repo, server: server}], now)...)
		}
	}
	return all
}

// notYetCome returns those of a server id's processes that are known only elsewhere, and have neither gone nor been restarted.
// A name can have had several repositories, so one process may be known in each.
func notYetCome(elsewhere, here []*process, now int64) (awaited []*process) {
	slices.SortFunc(elsewhere, func(a, b *process) int { return cmp.Compare(a.heard(), b.heard()) })
	all := slices.Concat(elsewhere, here)
	areNamed := !slices.ContainsFunc(all, func(p *process) bool { return p.Started == 0 })
	last, newest := map[progress.Process]int{}, newestOfEachSeat(all)
	for i, p := range all {
		if areNamed {
			last[progress.Process{Seat: p.Seat, Started: p.Started}] = i
		} else {
			last[progress.Process{}] = i
		}
	}
	for _, i := range last {
		if p := all[i]; i < len(elsewhere) && !p.isGone(now) && !newest[p.Seat].succeeds(p) {
			awaited = append(awaited, p)
		}
	}
	return awaited
}

// addNamesakes counts a follower of a namesake.
func (f *Fleet) addNamesakes(p *process, now int64) {
	f.Followers++
	f.States[Behind]++
	f.Stragglers = append(f.Stragglers, Straggler{Name: namesakesFollower, State: Behind, SilentSeconds: float64(max(now-p.heard(), 0)) / 1000})
}

// putLateStop applies a row with IsLateStop to each repository in which its process is known. It adds no follower.
func (t *table) putLateStop(a *account, stop *row) (isNews bool) {
	var stopped []*row
	for key, known := range a.followers {
		if key.server != stop.Report.Server {
			continue
		}
		if p := senderOf(stop, known); p != nil && p.latest().asksFor(stop.Repo) {
			r := *p.latest()
			r.Heard, r.Report = stop.Heard, stop.Report
			stopped = append(stopped, &r)
		}
	}
	for _, r := range stopped {
		isNews = t.put(r) || isNews
	}
	return isNews
}

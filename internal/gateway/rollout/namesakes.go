package rollout

// This file keeps sight of followers whose repository has been deleted, or has lost its name to another.
//
// A follower asks for a name, so it follows whichever repository has that now. Until it has reported there, its rows are those of
// the earlier one, which is the new one's *namesake*.

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"granary/internal/catalog"
	"granary/internal/catalog/accounts"
	"granary/internal/catalog/remote"
	"granary/internal/catalog/repos"
	"granary/internal/format/progress"
	"granary/internal/parallel"
)

// namesakesFollower is all that a repository's writers learn of such a follower, since they may have had no role in the namesake.
const namesakesFollower = "(a follower of an earlier repository of this name)"

// awaited is a follower of a namesake. Whether it counts depends on its user's standing in the repository that has the name now.
type awaited struct {
	User          string
	SilentSeconds float64
	IsDoubtful    bool // as in splitDoubtful
}

// standing is what a user is to a repository.
type standing int

const (
	shutOut  standing = iota // cannot read it, so their followers do not count
	outsider                 // can read it only because it is public
	insider
)

// askedFor is the name by which the row's server calls its repository.
func (r *row) askedFor() string { return cmp.Or(r.Alias, r.Repo) }

func (r *row) asksFor(repo string) bool { return strings.EqualFold(r.askedFor(), repo) }

// latest returns the row that was heard last.
func (p *process) latest() *row {
	if p.live == nil || p.preparing != nil && p.preparing.Heard > p.live.Heard {
		return p.preparing
	}
	return p.live
}

// followersOfNamesakes returns those that follow a tag under the repository's name, are not gone, and have not reported to it yet.
func (t *table) followersOfNamesakes(repo catalog.RepoID, name, tag string, now int64) (all []awaited) {
	for user, a := range t.accounts {
		elsewhere := map[string][]*process{} // by server id
		for key, known := range a.followers {
			for _, p := range known {
				if key.repo != repo && key.repo != 0 && p.latest().asksFor(name) && p.latest().followsTag(tag) {
					elsewhere[key.server] = append(elsewhere[key.server], p)
				}
			}
		}
		for server, known := range elsewhere {
			all = append(all, notYetCome(user, known, a.followers[serverKey{repo: repo, server: server}], now)...)
		}
	}
	return all
}

// notYetCome returns those of a server id's processes that are known only elsewhere, and have neither gone nor been restarted.
// A name can have had several repositories, so one process may be known in each.
func notYetCome(user string, elsewhere, here []*process, now int64) (found []awaited) {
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
			found = append(found, awaited{user, float64(max(now-p.heard(), 0)) / 1000, newest[p.Seat].maySucceed(p)})
		}
	}
	return found
}

// countNamesakes adds to each of the tags' statuses the followers of namesakes whose users can read the repository.
func (b *Board) countNamesakes(ctx context.Context, all []TagStatus, outsidersApart bool) {
	for i := range all {
		var users []string
		for _, f := range all[i].Awaited {
			users = append(users, f.User)
		}
		slices.Sort(users)
		users = slices.Compact(users)
		standings := make([]standing, len(users))
		err := parallel.For(ctx, len(users), lookupsAtOnce, func(ctx context.Context, u int) (err error) {
			standings[u], err = b.standing(ctx, users[u], all[i].Repo)
			return err
		})
		if err != nil && len(users) > 0 {
			all[i].Live.Doubt = "the catalog has not said whether the followers of an earlier repository of this name can read this one"
		}
		all[i].addAwaited(outsidersApart, func(user string) standing {
			u, _ := slices.BinarySearch(users, user)
			return standings[u]
		})
	}
}

// readStanding looks up a user's standing. The user is empty for callers with no token.
func readStanding(ctx context.Context, cluster *remote.Client, user, path string) (standing, error) {
	kind, name := repos.SplitPath(path)
	repo, err := remote.Fresh(ctx, cluster, repos.GetRepo{Type: kind, Name: name})
	if err != nil {
		return shutOut, err
	}
	var profile accounts.Profile
	if user != "" {
		if profile, err = remote.Fresh(ctx, cluster, accounts.GetAccount{Name: user}); catalog.CodeOf(err) == catalog.NotFound {
			return shutOut, nil
		} else if err != nil {
			return shutOut, err
		}
	}
	switch who := (accounts.Identity{Account: profile.Account, Orgs: profile.Orgs}); {
	case who.Disabled || repos.AccessOf(who, repo) == accounts.NoAccess:
		return shutOut, nil
	case IsOutsider(who, repo):
		return outsider, nil
	}
	return insider, nil
}

// addAwaited moves the followers in Awaited to the fleets.
func (s *TagStatus) addAwaited(outsidersApart bool, standingOf func(user string) standing) {
	for _, f := range s.Awaited {
		stands := standingOf(f.User)
		live, prepared := s.fleetsOf(stands == outsider && outsidersApart)
		switch {
		case stands == shutOut:
		case f.IsDoubtful:
			live.doubt(mayBeAClone(namesakesFollower), 1)
		default:
			live.addNamesakes(f)
			if prepared.Commit != "" {
				prepared.addNamesakes(f)
			}
		}
	}
	s.Awaited = nil
}

// addNamesakes counts a follower of a namesake.
func (f *Fleet) addNamesakes(follower awaited) {
	f.Followers++
	f.States[Behind]++
	f.Stragglers = append(f.Stragglers, Straggler{Name: namesakesFollower, State: Behind, SilentSeconds: follower.SilentSeconds})
}

// noteName adds a follower's repository to those that are known by the name which it asks for.
func (a *account) noteName(r *row) {
	name := strings.ToLower(r.askedFor())
	if r.RepoID != 0 && !slices.Contains(a.reposNamed[name], r.RepoID) {
		a.reposNamed[name] = append(a.reposNamed[name], r.RepoID)
	}
}

// keysByName returns where the processes of a row's server may be known under the name that it asks for.
func (a *account) keysByName(r *row) (keys []serverKey) {
	for _, repo := range a.reposNamed[strings.ToLower(r.askedFor())] {
		keys = append(keys, serverKey{repo: repo, server: r.Report.Server})
	}
	return keys
}

// leaveNamesakes forgets a process of the row's server in one repository once it, or its restart, has reported to another by the same name.
// Otherwise it would be awaited again when that other has no more use for its rows.
func (t *table) leaveNamesakes(a *account, r *row) {
	keys := a.keysByName(r)
	if len(keys) < 2 {
		return
	}
	isNamed := func(p *process) bool { return p.Started != 0 && p.latest().asksFor(r.askedFor()) }
	for _, key := range keys {
		var elsewhere []*process
		for _, other := range keys {
			if other != key {
				elsewhere = append(elsewhere, a.followers[other]...)
			}
		}
		left := slices.DeleteFunc(slices.Clone(a.followers[key]), func(p *process) bool {
			return !isNamed(p) || !slices.ContainsFunc(elsewhere, func(later *process) bool {
				return isNamed(later) && (later.succeeds(p) || later.Seat == p.Seat && later.Started == p.Started && later.Sent > p.Sent)
			})
		})
		t.forget(a, key, func(p *process, _ *row) bool { return slices.Contains(left, p) })
	}
}

// putLateStop marks the process of a row with IsLateStop as stopped, in each repository in which it is known. The hub has refused that
// report, so it is no sign of life, and nothing else of it is kept but its place in the order of reports.
func (t *table) putLateStop(a *account, stop *row) (isNews bool) {
	for _, key := range a.keysByName(stop) {
		switch p := senderOf(stop, a.followers[key]); {
		case p == nil || !p.latest().asksFor(stop.Repo) || p.isStopped() || !stop.isLater(cmp.Or(p.live, p.preparing)):
			continue
		case p.live == nil:
			t.forget(a, key, func(other *process, _ *row) bool { return other == p })
		default:
			r := *p.live
			r.Report.Stopped = true
			r.Report.Sent, r.Report.Millis = max(r.Report.Sent, stop.Report.Sent), max(r.Report.Millis, stop.Report.Millis)
			p.live = &r
		}
		isNews = true
	}
	return isNews
}
